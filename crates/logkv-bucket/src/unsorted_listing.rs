//! The listings of a directory bucket, which are unsorted and always cover a whole directory.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use s3s::dto::ListObjectsV2Input;
use s3s::{S3Result, s3_error};

use crate::store::Listing;

/// Refuses the parameters that a directory bucket does not support.
pub(crate) fn validate_parameters(input: &ListObjectsV2Input) -> S3Result<()> {
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let delimiter = input.delimiter.as_deref().unwrap_or_default();
    if input.start_after.is_some() {
        Err(s3_error!(InvalidRequest, "the profile zonal does not support start-after"))
    } else if !prefix.is_empty() && !prefix.ends_with('/') {
        Err(s3_error!(
            InvalidRequest,
            "the profile zonal requires a prefix that ends with /; got {prefix:?}"
        ))
    } else if !matches!(delimiter, "" | "/") {
        Err(s3_error!(
            InvalidRequest,
            "the profile zonal supports only the delimiter /; got {delimiter:?}"
        ))
    } else {
        Ok(())
    }
}

/// Returns the `limit` entries of the complete `listing` that follow `last_name` in the order of their names'
/// hashes. `last_name` is empty for the first page. The order is fixed, so the pages have each lasting key once.
pub(crate) fn select_page(listing: Listing, last_name: &str, limit: usize) -> Listing {
    let compute_hash = |name: &str| BuildHasherDefault::<DefaultHasher>::new().hash_one(name);
    let objects = listing.objects.into_iter().map(|(key, metadata)| (key, Some(metadata)));
    let mut entries: Vec<_> = objects
        .chain(listing.common_prefixes.into_iter().map(|prefix| (prefix, None)))
        .filter(|(name, _)| {
            last_name.is_empty()
                || (compute_hash(name), &**name) > (compute_hash(last_name), last_name)
        })
        .collect();
    entries.sort_by_cached_key(|(name, _)| (compute_hash(name), name.clone()));
    let is_truncated = entries.len() > limit;
    entries.truncate(limit);
    let next_start_after = entries.last().filter(|_| is_truncated).map(|(name, _)| name.clone());
    let mut page = Listing { next_start_after, ..Listing::default() };
    for (name, metadata) in entries {
        match metadata {
            Some(metadata) => page.objects.push((name, metadata)),
            None => page.common_prefixes.push(name),
        }
    }
    page
}
