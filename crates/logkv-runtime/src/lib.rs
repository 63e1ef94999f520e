//! The injected environment.
