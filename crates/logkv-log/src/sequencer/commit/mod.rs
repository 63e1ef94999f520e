//! Ordering writes, uploading segments and committing them.

pub mod admission;
pub mod appender;
mod deletions;
mod evaluation;
pub mod quotas;
mod recent_keys;
pub mod request_loader;
pub mod uploads;
pub mod weights;
pub mod window;
