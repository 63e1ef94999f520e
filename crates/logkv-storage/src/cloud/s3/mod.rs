//! What only S3 needs.

mod deletions;
mod signing;
mod variables;
mod versions;
mod zonal;

pub(super) use self::deletions::{detect_delete_marker, is_deletion};
pub(super) use self::signing::S3Signer;
pub(super) use self::variables::S3Variables;

/// Ends the name of every S3 Express One Zone bucket.
pub(super) const DIRECTORY_BUCKET_SUFFIX: &str = "--x-s3";
