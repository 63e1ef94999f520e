//! Ordering writes, uploading segments and committing them.

pub mod admission;
pub mod appender;
pub mod conflicts;
pub mod quotas;
pub mod request_loader;
pub mod uploads;
pub mod weights;
pub mod window;
