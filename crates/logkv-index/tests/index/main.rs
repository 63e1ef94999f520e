//! Tests of the index through its public interface.

mod properties;
mod support;
