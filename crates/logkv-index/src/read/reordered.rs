//! Local copies, in key order, of the scattered values that scans have read (journal/state-layout.md).

use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use logkv_protocol::{HashRange, Txid};
use logkv_storage::BucketError;
use quick_cache::UnitWeighter;
use quick_cache::sync::Cache;

use super::merge::{is_worth_caching, read_values};
use crate::IndexContext;
use crate::layer::{Extent, ExtentRead, SourceFile, StoredValue};
use crate::manifest::{ObjectMeta, SourceMeta};
use crate::memory::FileId;

const MAX_VALUE_COUNT: usize = 1 << 20;
/// A page whose values are in fewer files is not copied.
const MIN_FILE_COUNT: usize = 2;

/// The location of each value's copy, by its file and offset in a delta.
pub(crate) struct ReorderedValues(
    Cache<(FileId, u32), (Arc<SourceFile>, Extent), UnitWeighter, FixedState>,
);

impl Default for ReorderedValues {
    fn default() -> Self {
        Self(Cache::with(
            MAX_VALUE_COUNT,
            MAX_VALUE_COUNT as u64,
            UnitWeighter,
            FixedState::default(),
            <_>::default(),
        ))
    }
}

/// Reads `values` from their copies where those exist, and copies them if they are still scattered.
pub(super) async fn read_reordered_values(
    context: &Arc<IndexContext>,
    values: Vec<StoredValue<'_>>,
) -> Result<Vec<Bytes>, BucketError> {
    let get_key = |value: &StoredValue<'_>| {
        let read = value.get_read().filter(|_| is_worth_caching(value))?;
        Some((read.source.id, read.extent.offset))
    };
    let find_copy = |value: &StoredValue<'_>| {
        context
            .reordered_values
            .0
            .get(&get_key(value)?)
            .filter(|(file, _)| file.object.is_complete())
    };
    let copies: Vec<_> = values.iter().map(find_copy).collect();
    let (mut redirected, mut file_ids) = (Vec::new(), Vec::new());
    for (value, copy) in values.iter().zip(&copies) {
        redirected.push(match (value, copy) {
            (StoredValue::Loaded(bytes), _) => StoredValue::Loaded(bytes.clone()),
            (StoredValue::InSource(read), None) => StoredValue::InSource(*read),
            (StoredValue::InSource(read), Some((source, extent))) => {
                StoredValue::InSource(ExtentRead { source, extent: *extent, ..*read })
            }
        });
        file_ids
            .extend(get_key(value).map(|(id, _)| copy.as_ref().map_or(id, |(file, _)| file.id)));
    }
    // The cache may have evicted a copy, which the bucket does not have.
    let Ok(output) = read_values(redirected).await else { return read_values(values).await };
    file_ids.sort_unstable();
    file_ids.dedup();
    if file_ids.len() >= MIN_FILE_COUNT {
        let (mut bytes, mut extents) = (Vec::new(), Vec::new());
        for (key, value) in values.iter().zip(&output).filter_map(|(a, b)| Some((get_key(a)?, b))) {
            extents.push((key, Extent { offset: bytes.len() as u32, length: value.len() as u32 }));
            bytes.extend_from_slice(value);
        }
        let (name, size_bytes) = (
            format!("local/{:032x}.values", context.environment.get_random_u128()),
            bytes.len() as u64,
        );
        let object = ObjectMeta { name, size_bytes, footer_offset: size_bytes };
        let meta = SourceMeta { object, tenants: HashRange::ALL, through_txid: Txid::ZERO };
        let (file, owner) = (Arc::new(SourceFile::open(context, &meta)), context.clone());
        let store = move || {
            file.object.insert(&bytes.into());
            for (key, extent) in extents {
                owner.reordered_values.0.insert(key, (file.clone(), extent));
            }
        };
        let environment = context.environment.clone();
        context.environment.spawn(async move { environment.run_blocking(store).await });
    }
    Ok(output)
}
