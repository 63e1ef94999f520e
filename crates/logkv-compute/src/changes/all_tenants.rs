//! The feed of all tenants: one partition's transactions, straight from the committed log.
//!
//! A segment still has what no read may return any more. So each batch is encoded only when the consumer asks for
//! it, with the deletions and floors of the view at that time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use logkv_feed::{PartitionReader, PartitionSlice};
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_protocol::limits::{AVAILABILITY_TIMEOUT, BATCH_SIZE_BYTES, MAX_FEEDS_PER_NODE};
use logkv_protocol::{
    Error, ErrorCode, HashRange, KeySelector, Result, Tenant, Txid, parse_partition, v1,
};
use logkv_runtime::Instant;
use logkv_storage::BucketError;
use tokio::sync::OwnedSemaphorePermit;

use super::encoding::{BatchBuilder, EncodedBatch};
use super::history::{check_access, check_batch_retention, resolve_range};
use super::replay::{BYTES_PER_USAGE_UNIT, BatchStream};
use super::topics::Topic;
use crate::access::tokens::ALL_TENANTS;
use crate::read::get_point_kind;
use crate::{MemoryAccount, MemoryPurpose, Reservation, Session};

/// Heartbeats normally name the end of the log. After this long without a commit, a feed asks the sequencer.
const BARRIER_INTERVAL: Duration = Duration::from_millis(250);
/// A partition without transactions gets a progress mark this often, and one at the end of the log.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// What one feed reads ahead, and what all feeds of a node do.
const MAX_WINDOW_BYTES: usize = 96 << 20;
const NODE_WINDOW_BYTES: usize = 192 << 20;

/// The undelivered transactions of one slice.
struct PendingSlice {
    bytes: Bytes,
    /// Each txid with its range of `bytes`, the highest txid first.
    transactions: Vec<(Txid, Range<usize>)>,
    /// The feed's position after them.
    end_txid: Txid,
}

impl PendingSlice {
    /// Selects the transactions above `after` and up to `through`.
    fn new(slice: PartitionSlice, after: Txid, through: Option<Txid>) -> Self {
        let end_txid = slice.last_txid.min(through.unwrap_or(Txid::MAX)).max(after);
        let (bytes, mut offset) = (slice.transactions, 0);
        let ranges = iterate_transactions(&bytes).map(|transaction| {
            let transaction = transaction.expect("the slice is verified");
            offset += transaction.as_bytes().len();
            (transaction.get_txid(), offset - transaction.as_bytes().len()..offset)
        });
        let mut transactions: Vec<_> =
            ranges.filter(|(txid, _)| after < *txid && *txid <= end_txid).collect();
        transactions.sort_unstable_by_key(|(txid, _)| std::cmp::Reverse(*txid));
        Self { bytes, transactions, end_txid }
    }
}

struct FeedCursor {
    session: Session,
    /// Has the name [`ALL_TENANTS`], whose floor is the store's.
    topic: Topic,
    range: HashRange,
    through: Option<Txid>,
    /// Every transaction up to this txid, inclusive, has been encoded.
    position: Txid,
    /// The `resume_txid` of the last batch that was returned, and when that was.
    last_return: (Txid, Instant),
    start: Instant,
    /// `None` until the first read, and after a failure.
    reader: Option<PartitionReader>,
    /// The position at which a segment was last found missing or corrupt.
    damage_txid: Option<Txid>,
    slice: Option<PendingSlice>,
    batch_memory: MemoryAccount,
    read_ahead_memory: Reservation,
    _permit: OwnedSemaphorePermit,
}

pub(super) async fn open_feed(
    session: &Session,
    request: v1::ChangesRequest,
) -> Result<BatchStream> {
    session.check_token()?;
    session.authorize_all_tenants().map_err(|_| {
        let id = session.get_writer();
        let message =
            format!("token {id} cannot read every key of all tenants, as the feed requires");
        Error::new(ErrorCode::PermissionDenied, message)
    })?;
    let (state, range) = (session.get_state(), parse_partition(&request.partition)?);
    let _permit = Arc::clone(&state.changes.feeds).try_acquire_owned().map_err(|_| {
        let message = format!("the node is at its limit of {MAX_FEEDS_PER_NODE} feeds");
        Error::throttled(message, Duration::from_secs(1))
    })?;
    let tenant = Tenant::from_stored_name(ALL_TENANTS);
    let (after, through) = (get_point_kind(&request.after), get_point_kind(&request.through));
    let resolve_points = async {
        // The feed needs a sequencer, so it must not make the node read the log itself.
        state.request_barrier().await?;
        if through.is_some() {
            let (after, through) = resolve_range(state, tenant, after, through).await?;
            return Ok((after, Some(through)));
        }
        let position = state.resolve_tenant_point(tenant, "after", after).await?;
        state.check_point_retention(tenant, after, position).await.map(|()| (position, None))
    };
    let (position, through) = state.limit_wait(resolve_points).await?;
    let (start, selector) = (state.environment.get_instant(), KeySelector::Prefix(String::new()));
    let get_account = |purpose| session.get_memory_account(purpose, ALL_TENANTS);
    let cursor = FeedCursor {
        session: session.clone(),
        topic: Topic { tenant_hash: tenant.hash, tenant: ALL_TENANTS.into(), selector },
        range,
        through,
        position,
        last_return: (position, start),
        start,
        reader: None,
        damage_txid: None,
        slice: None,
        batch_memory: get_account(MemoryPurpose::Changes),
        read_ahead_memory: get_account(MemoryPurpose::Forwarding).reserve_bytes(0),
        _permit,
    };
    let batches = stream::try_unfold(cursor, async |mut cursor| {
        if cursor.through == Some(cursor.last_return.0) {
            return Ok(None);
        }
        match cursor.read_batch().await {
            Ok(batch) => Ok(Some((batch, cursor))),
            Err(error) => Err(error.with_resume_txid(cursor.last_return.0)),
        }
    });
    let first =
        EncodedBatch { through_txid: through, ..EncodedBatch::create_progress_mark(position) };
    Ok(stream::iter([Ok(first)]).chain(batches).boxed())
}

impl FeedCursor {
    async fn read_batch(&mut self) -> Result<EncodedBatch> {
        let state = self.session.get_state().clone();
        loop {
            if state.shutdown.is_cancelled() {
                return Err(Error::unavailable("the node is shutting down"));
            }
            if self.slice.is_none() {
                self.slice = self.read_slice().await?;
            }
            self.batch_memory.wait_for_capacity(&state.environment).await;
            check_access(&self.session, &self.topic, self.position)?;
            let is_at_end = self.slice.is_none();
            let batch = self.encode_batch();
            let (now, (last_txid, last_instant)) =
                (state.environment.get_instant(), self.last_return);
            let is_due = batch.first_txid.is_some()
                || is_at_end
                || self.through == Some(self.position)
                || now - last_instant >= PROGRESS_INTERVAL;
            if is_due && self.position > last_txid {
                check_batch_retention(&self.session, &self.topic, &batch, self.start)?;
                self.last_return = (self.position, now);
                return Ok(batch);
            }
        }
    }

    /// Returns the next slice, or `None` if none is committed within [`BARRIER_INTERVAL`].
    async fn read_slice(&mut self) -> Result<Option<PendingSlice>> {
        let state = self.session.get_state().clone();
        let Some(mut reader) = self.reader.take() else {
            let may_use_hint = self.damage_txid.is_none();
            let reader = state.log.open_partition(self.range, self.position, may_use_hint);
            self.reader = Some(self.limit_stall(reader).await?.map_err(convert_bucket_error)?);
            return Ok(None);
        };
        if !reader.wait_for_segment(BARRIER_INTERVAL).await {
            self.reader = Some(reader);
            return state.request_barrier().await.map(|_| None);
        }
        // Like a replay, a feed that is behind yields while the node's requests are late.
        while reader.is_behind()
            && let Some(delay) = state.admission.get_retry_delay(self.topic.tenant_hash)
        {
            state.environment.sleep(delay).await;
        }
        let window_bytes = self.wait_for_window(&reader).await;
        let read = async {
            reader.request_slices(window_bytes).await?;
            self.read_ahead_memory.set_size(reader.estimate_pending_size());
            reader.take_slice().await
        };
        let slice = match self.limit_stall(read).await? {
            Ok(slice) => slice,
            Err(error) => return self.handle_read_error(error).await.map(|()| None),
        };
        let Some(slice) = slice else {
            self.reader = Some(reader);
            return Ok(None);
        };
        // It is lower only once the node has withdrawn its log.
        if slice.last_txid > state.log.get_settings_txid() {
            return Err(Error::unavailable("the node has lost the end of its log"));
        }
        if reader.is_behind() {
            let usage = 1 + slice.transactions.len() / BYTES_PER_USAGE_UNIT;
            state.admission.add_usage(self.topic.tenant_hash, usage);
        }
        self.reader = Some(reader);
        Ok(Some(PendingSlice::new(slice, self.position, self.through)))
    }

    /// Returns the bytes that `reader` may have pending. A wait for memory ends the feeds that their clients do not read.
    async fn wait_for_window(&self, reader: &PartitionReader) -> usize {
        let (state, memory) = (self.session.get_state(), self.read_ahead_memory.get_account());
        self.read_ahead_memory.set_size(reader.estimate_pending_size());
        if self.read_ahead_memory.get_size() == 0 {
            memory.wait_for_capacity(&state.environment).await;
        }
        match memory.has_capacity() {
            true => MAX_WINDOW_BYTES.min(NODE_WINDOW_BYTES / state.changes.count_feeds()),
            false => 0,
        }
    }

    async fn limit_stall<T>(&self, read: impl Future<Output = T>) -> Result<T> {
        let bucket = self.session.get_state().index_context.get_bucket();
        bucket.limit_stall(AVAILABILITY_TIMEOUT, read).await.map_err(|_| {
            Error::unavailable(format!("the bucket sent no segment for {AVAILABILITY_TIMEOUT:?}"))
        })
    }

    /// Fails unless another search may help: segments without transactions can expire ahead of a retained position.
    async fn handle_read_error(&mut self, error: BucketError) -> Result<()> {
        self.read_ahead_memory.set_size(0);
        if error.get_damaged_name().is_some() {
            // The sequencer commits a floor before it deletes the segments below it.
            let state = self.session.get_state();
            state.request_barrier().await?;
            state.check_retention(self.topic.get_tenant(), self.position)?;
            if self.damage_txid.replace(self.position) != Some(self.position) {
                return Ok(());
            }
        }
        Err(convert_bucket_error(error))
    }

    /// Encodes the next transactions of `slice`, and advances `position`.
    fn encode_batch(&mut self) -> EncodedBatch {
        let mut batch = BatchBuilder::default();
        if let Some(slice) = &mut self.slice {
            batch.transactions.reserve(slice.bytes.len().min(2 * BATCH_SIZE_BYTES));
            while batch.transactions.len() < BATCH_SIZE_BYTES
                && let Some((txid, range)) = slice.transactions.pop()
            {
                let transaction = TransactionView::parse(&slice.bytes[range]);
                push_event(&self.session, &mut batch, transaction.expect("the slice is verified"));
                self.position = txid;
            }
        }
        if let Some(slice) = self.slice.take_if(|slice| slice.transactions.is_empty()) {
            self.position = slice.end_txid;
        }
        batch.transactions.shrink_to_fit();
        let statistics = &self.session.get_state().statistics;
        statistics.feed_transaction_count.increment(batch.transaction_count as u64);
        EncodedBatch { resume_txid: self.position, through_txid: self.through, ..batch.into() }
    }
}

/// Appends what a consumer may see of `transaction`.
fn push_event(session: &Session, batch: &mut BatchBuilder, transaction: TransactionView<'_>) {
    let (tenant, txid) = (transaction.get_tenant(), transaction.get_txid());
    // A transaction without changes has only removed timers.
    if tenant.is_system() || transaction.iterate_changes().next().is_none() {
        return;
    }
    let create_notice = || v1::Transaction {
        txid: txid.0,
        commit_time_us: transaction.get_commit_time().0,
        request_id: Bytes::from_static(&[0; 16]),
        tenant: tenant.get_public_name().into(),
        ..Default::default()
    };
    if transaction.is_tenant_deletion() {
        return batch.push_message(&v1::Transaction {
            request_id: transaction.get_request_id().to_bytes(),
            writer: String::from_utf8_lossy(transaction.get_writer()).into_owned(),
            is_tenant_deletion: true,
            ..create_notice()
        });
    }
    let log = &session.get_state().log;
    let filter = log.get_tenant_filter();
    if filter.may_have_generation(tenant.hash) || filter.may_be_expired(Txid(txid.0 - 1)) {
        let settings = &log.get_view().settings;
        let tenant_state = settings.get_tenant_state(tenant);
        if tenant_state.incarnation != tenant.get_incarnation() {
            return;
        }
        if txid <= settings.get_tenant_floor(tenant_state) {
            return batch.push_message(&v1::Transaction { is_expired: true, ..create_notice() });
        }
    }
    batch.push_named_transaction(transaction, Some(tenant.get_public_name()), |_| true);
    session.count_feed_transaction(tenant);
}

fn convert_bucket_error(error: BucketError) -> Error {
    tracing::warn!(%error, "cannot read the log for a feed");
    let is_damage = error.get_damaged_name().is_some();
    let code = if is_damage { ErrorCode::DataCorrupt } else { ErrorCode::Unavailable };
    Error::new(code, error.get_public_message())
}
