//! The files of a run: how they are built and read. `docs/index.md` describes their format.

mod block;
mod block_buffer;
mod block_index;
mod builder;
mod candidates;
mod changes;
mod cursor;
mod entry;
mod filter;
mod footer;
mod key_file;
mod key_range;
mod liveness;
mod liveness_builder;
mod lookup;
mod merger;
mod newest_transactions;
mod prefetch;
mod run;
mod run_reader;
mod seek_prediction;
mod source;
mod state_file;
mod state_index;
#[cfg(test)]
mod tests;
mod version_index;

pub(crate) use block::Block;
pub(crate) use block_index::KeyFileIndex;
pub(crate) use builder::{
    FileSink, KEY_FILE_KIND, KeyFileBuilder, NewFile, SOURCE_FILE_KIND, STATE_FILE_KIND,
    SourceBuilder, build_delta,
};
pub(crate) use candidates::{Candidates, KeySearch};
pub(crate) use cursor::RunCursor;
pub(crate) use entry::{
    Entry, Extent, SortKey, ValueLocation, compare_positions, compute_digest,
    compute_value_checksum, parse_sort_key, parse_tenant_hash,
};
pub(crate) use key_range::KeyRange;
pub(crate) use liveness_builder::{KeyGroup, LivenessBuilder, get_group_key_count};
pub(crate) use lookup::{KeyLookup, LookupStep, prefetch_filters};
pub(crate) use merger::{EntryMerger, check_digest};
pub(crate) use newest_transactions::NewestTransactions;
pub(crate) use run::{Run, StoredValue, StoredVersion};
pub(crate) use source::{
    ExtentRead, MAX_UNCACHED_GAP_BYTES, SourceDirectory, SourceFile, gather_extents,
    prefetch_extents, read_extents,
};
pub(crate) use state_file::StateFileBuilder;
