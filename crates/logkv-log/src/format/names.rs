//! Tells the log's objects from foreign ones, such as directory markers and an operator's copies.
//! Every listing skips a foreign object, and nothing deletes one.

use futures::future::try_join_all;
use logkv_storage::{BucketClient, BucketError};

use super::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, CLAIM_PREFIX, LOG_PREFIX, TIME_INDEX_PREFIX, USAGE_PREFIX,
    WATERMARK_PREFIX,
};
use crate::fast_log::{END_PREFIX, PACK_PREFIX};

const CHECKPOINT_PATTERN: &str = "ffffffffffffffff-ffffffffffffffff";
/// `9` matches a decimal digit, and `f` a lowercase hexadecimal one.
const PATTERNS: [(&str, &str); 5] = [
    (LOG_PREFIX, "9999999999/999999999999"),
    (CLAIM_PREFIX, "9999999999"),
    (TIME_INDEX_PREFIX, "99999999999999999999"),
    (CHECKPOINT_PREFIX, CHECKPOINT_PATTERN),
    (BOUNDARY_PREFIX, CHECKPOINT_PATTERN),
];

/// Returns whether `name` is that of a segment, a seal, a claim, a checkpoint, a time chunk, a watermark hint,
/// an archive of the usage, a pack, an end record or its segments.
pub fn is_log_object(name: &str) -> bool {
    let matches_byte = |(byte, expected): (u8, u8)| match expected {
        b'9' => byte.is_ascii_digit(),
        b'f' => matches!(byte, b'0'..=b'9' | b'a'..=b'f'),
        _ => byte == expected,
    };
    // These alone are no sign of a store, so they are not among the patterns that `find_log_object` lists.
    let other_patterns = [
        (WATERMARK_PREFIX, CHECKPOINT_PATTERN),
        (USAGE_PREFIX, "9999999999-999999999999"),
        (PACK_PREFIX, "9999999999/999999999999-999999999999"),
        (END_PREFIX, "9999999999"),
        (END_PREFIX, "9999999999-ffffffffffffffff"),
    ];
    PATTERNS.iter().chain(&other_patterns).any(|(prefix, pattern)| {
        name.strip_prefix(prefix).is_some_and(|suffix| {
            suffix.len() == pattern.len() && suffix.bytes().zip(pattern.bytes()).all(matches_byte)
        })
    })
}

/// Returns the name of an object of the log, unless `bucket` has none.
pub async fn find_log_object(bucket: &BucketClient) -> Result<Option<String>, BucketError> {
    let listings = PATTERNS.map(|(prefix, _)| bucket.find_first(prefix, "", is_log_object));
    Ok(try_join_all(listings).await?.into_iter().flatten().next().map(|object| object.name))
}

/// Returns the name of the *terminator* of the checkpoint `name`: a copy that sorts directly after it.
///
/// A bucket looks for one more object than a listing returns, to report whether it is truncated. Without
/// a terminator, a versioned bucket would scan the delete markers of all earlier checkpoints.
pub fn get_terminator_name(name: &str) -> String {
    format!("{name}.end")
}
