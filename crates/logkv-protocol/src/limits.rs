//! The limits of the public interface. All maximums are inclusive.

use std::time::Duration;

/// The longest tenant name.
pub const MAX_TENANT_BYTES: usize = 63;
/// The longest stored name of a tenant: a name, a separator and a 32-bit incarnation.
pub const MAX_STORED_TENANT_BYTES: usize = MAX_TENANT_BYTES + 11;
/// The longest key.
pub const MAX_KEY_BYTES: usize = 1024;
/// The longest value.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// The most mutations plus conditions in a transaction.
pub const MAX_TRANSACTION_OPERATIONS: usize = 1000;
/// The most bytes of keys and values in a transaction.
pub const MAX_TRANSACTION_BYTES: usize = 4 << 20;
/// The longest time to live, which is 100 years.
pub const MAX_TTL_MS: u64 = 36_525 * 24 * 3_600_000;
/// The most keys in a batch get.
pub const MAX_BATCH_GET_KEYS: usize = 1000;
/// The most bytes of keys and values that a batch get returns, so it can read any one transaction.
pub const MAX_BATCH_GET_BYTES: usize = MAX_TRANSACTION_BYTES;
/// The highest txid, which a JSON number holds exactly.
pub const MAX_TXID: u64 = (1 << 53) - 1;
/// The rows in a page whose request names no limit.
pub const DEFAULT_PAGE_ROWS: u32 = 100;
/// The most rows in a page.
pub const MAX_PAGE_ROWS: u32 = 10_000;
/// A page ends at the first row that takes it past this size.
pub const PAGE_SIZE_BYTES: usize = 1 << 20;
/// The most member names and array indexes in the JSON pointer of a sum.
pub const MAX_POINTER_TOKENS: usize = 64;
/// The most digits of a summed number on each side of its point, once its exponent is applied. Every 64-bit float
/// has fewer.
pub const MAX_NUMBER_DIGITS: usize = 400;
/// The largest gRPC message. A sender ends a batch at [`BATCH_SIZE_BYTES`].
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// The most fields and list items in a gRPC message, including those of the transactions in a
/// batch. A batch that ends at [`BATCH_SIZE_BYTES`] has fewer.
pub const MAX_MESSAGE_FIELDS: usize = 200_000;
/// A batch of requests, responses or updates ends at the first item that takes it past this size.
pub const BATCH_SIZE_BYTES: usize = 256 << 10;
/// The HTTP/2 window of a stream, which sustains 1 GB/s at a round trip of 8 ms.
pub const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// The received bytes that a bidirectional call can leave unread: its window, and a buffer of the node.
pub const MAX_UNREAD_INPUT_BYTES: usize = STREAM_WINDOW_BYTES as usize + (4 << 20);
/// The HTTP/2 window of a connection, which bounds the received bytes that are not read yet.
pub const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
/// The largest HTTP/2 frame. It holds a whole batch, which the default would split into 16 frames.
pub const MAX_FRAME_BYTES: u32 = 1 << 20;
/// The credit with which a multiplexed watch opens.
pub const INITIAL_WATCH_CREDIT_BYTES: u64 = 256 << 10;
/// The most partitions into which consumers divide the feed of all tenants.
pub const MAX_PARTITION_COUNT: u32 = 256;
/// The most feeds of all tenants that are open on one node.
pub const MAX_FEEDS_PER_NODE: usize = 256;
/// The oldest request ID that is accepted, unless the retention is shorter.
pub const MAX_REQUEST_ID_AGE: Duration = Duration::from_secs(60);
/// How far in the future a request ID may be.
pub const MAX_REQUEST_ID_LEAD: Duration = Duration::from_secs(5);
/// How long a node waits for a handoff or a shard before it answers `unavailable`.
pub const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(10);
/// A request that an outage has held for this long is part of a backlog, which yields to new requests.
pub const MIN_BACKLOG_AGE: Duration = Duration::from_secs(1);
/// How long backpressure delays a write before it is `throttled`.
pub const MAX_BACKPRESSURE_DELAY: Duration = Duration::from_secs(1);
/// The retention of a new store.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(90 * 24 * 3600);
/// A shorter retention would expire a read's snapshot before it is served.
pub const MIN_RETENTION: Duration = Duration::from_secs(1);

/// No host's monotonic clock runs faster than another's by more than this, unless one is faulty.
pub const MAX_CLOCK_DRIFT_PERCENT: u64 = 5;
