//! The log's objects in the bucket. `docs/storage-format.md` describes them.

mod builder;
mod challenge;
mod claim;
mod clock_probe;
mod epoch_end;
pub mod legacy;
mod names;
mod origin;
mod position;
mod probe;
mod segment;
mod store;
mod watermark;

pub use builder::PendingTransaction;
pub use builder::{SegmentPlan, SummarizedTransaction, WriteSource};
pub use challenge::Challenge;
pub use claim::{ClaimReference, EpochClaim};
pub use clock_probe::{ClockReading, create_timed_object, probe_clock};
pub use epoch_end::EpochEnd;
pub use names::is_log_object;
pub use names::{find_log_object, get_terminator_name};
pub use origin::{
    COPY_MARKER_NAME, ORIGIN_MARKER_NAME, create_partial_root_refusal, has_later_log,
    has_store_evidence, is_store, mark_copy,
};
pub use position::{Epoch, Position};
pub use probe::{find_bucket_defect, find_create_defect};
pub use segment::{DirectoryEntry, RequestIdentity, SEAL, Segment, SegmentHeader, SegmentLink};
pub use store::{StoreDescriptor, decode_store_id};
pub use watermark::WatermarkHint;

/// The prefix of epoch claims.
pub const CLAIM_PREFIX: &str = "epochs/";
/// The prefix of segments and seals.
pub const LOG_PREFIX: &str = "log/";
/// The prefix of checkpoints, whose names sort newest first.
pub const CHECKPOINT_PREFIX: &str = "checkpoints/state/";
/// The prefix of the archived parts of the time index.
pub const TIME_INDEX_PREFIX: &str = "checkpoints/times/";
/// The prefix of the checkpoints that were current when segments were deleted. Unlike those under
/// [`CHECKPOINT_PREFIX`], they cannot be derived from the log that remains.
pub const BOUNDARY_PREFIX: &str = "snapshots/log/";
/// The prefix of the archived [`crate::usage::UsageTotals`].
pub const USAGE_PREFIX: &str = "snapshots/usage/";
/// The prefix of each [`WatermarkHint`]. The names sort newest first.
pub const WATERMARK_PREFIX: &str = "watermarks/";
