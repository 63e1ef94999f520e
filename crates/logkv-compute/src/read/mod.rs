//! Gets, batch gets, and the pages of scans, diffs, aggregates and histories in reverse.
//!
//! A request becomes a [`Read`] once it is validated and authorized. [`orchestration`] serves it.

mod aggregate;
mod bounds;
mod cursor;
mod forwarding;
mod get_query;
mod orchestration;
mod points;
mod reverse_history;

use std::pin::pin;

use futures::FutureExt;
use logkv_index::{RangeQuery, ShardIndex};
use logkv_protocol::limits::MAX_PAGE_ROWS;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::v1::{self, Scope, point};
use logkv_protocol::validation::{
    parse_page_limit, validate_batch_keys, validate_key, validate_key_part,
};
use logkv_protocol::{Error, ErrorCode, Result, Tenant, TenantHash, Txid};
use prost::Message;

use self::aggregate::AggregateQuery;
use self::cursor::Continuation;
pub(crate) use self::cursor::create_cursor_after;
pub use self::cursor::expand_scan_cursor;
use self::forwarding::ForwardedContext;
use self::get_query::GetQuery;
pub(crate) use self::orchestration::{Progress, SnapshotSource};
pub(crate) use self::points::get_point_kind;
use crate::Session;
use crate::cpu_shares::Metering;
use crate::node::NodeState;
use crate::statistics::OperationKind;
use crate::usage::{BilledRead, UncountedAnswer};

/// A read of more rows counts against its tenant's CPU share.
const MAX_SHORT_READ_ROWS: usize = 64;

/// A read that is valid and that its session may do.
pub(crate) struct Read {
    pub tenant_hash: TenantHash,
    /// See [`Session::find_stored_name`].
    stored_name: Option<Box<str>>,
    /// Present if it reads the key of a condition or an add: how many reads it counts against
    /// `reads_per_s`. A transaction is admitted as a whole, so its first read counts all, and the
    /// others 0. No queue of the cache refuses it.
    pub condition_count: Option<u32>,
    query: Query,
}

enum Query {
    Get(GetQuery),
    BatchGet(Box<v1::BatchGetRequest>),
    Scan(Box<(v1::ScanRequest, Continuation)>),
    Diff(Box<(v1::DiffRequest, Continuation)>),
    Aggregate(Box<AggregateQuery>),
    ReverseHistory(Box<v1::ReverseHistoryRequest>),
}

/// The txids of a diff's two sides, or the ends of a history's range. Other reads have one snapshot, which is in both.
pub(crate) type Snapshots = [Txid; 2];

impl Session {
    /// Reads one key.
    pub async fn get(&self, request: v1::GetRequest) -> Result<v1::GetResponse> {
        let read = self.prepare_get(&request.tenant, &request.key, request.as_of);
        self.run_read(OperationKind::Get, read).await
    }

    /// Reads several keys at one snapshot.
    pub async fn batch_get(&self, request: v1::BatchGetRequest) -> Result<v1::BatchGetResponse> {
        self.run_read(OperationKind::BatchGet, self.prepare_batch_get(request)).await
    }

    /// Reads one page of the keys under a prefix.
    pub async fn scan(&self, request: v1::ScanRequest) -> Result<v1::ScanResponse> {
        self.run_read(OperationKind::Scan, self.prepare_scan(request)).await
    }

    /// Reads one page of the keys whose values differ between two points.
    pub async fn diff(&self, request: v1::DiffRequest) -> Result<v1::DiffResponse> {
        self.run_read(OperationKind::Diff, self.prepare_diff(request)).await
    }

    /// Runs the read in `operation`. The caller passes the answer to [`Self::count_answer`] if it sends it.
    pub async fn read_uncounted<T: TryFrom<Outcome>>(
        &self,
        operation: Operation,
    ) -> Result<(T, UncountedAnswer)> {
        let (kind, read) = match operation {
            Operation::Get(v1::GetRequest { tenant, key, as_of }) => {
                (OperationKind::Get, self.prepare_get(&tenant, &key, as_of))
            }
            Operation::BatchGet(request) => {
                (OperationKind::BatchGet, self.prepare_batch_get(request))
            }
            Operation::Scan(request) => (OperationKind::Scan, self.prepare_scan(request)),
            Operation::Diff(request) => (OperationKind::Diff, self.prepare_diff(request)),
            Operation::Aggregate(request) => {
                (OperationKind::Aggregate, self.prepare_aggregate(request))
            }
            Operation::ReverseHistory(request) => {
                (OperationKind::ReverseHistory, self.prepare_reverse_history(request))
            }
            Operation::Put(_) | Operation::Delete(_) | Operation::Transact(_) => {
                return Err(Error::invalid_argument("operation is a write; expected a read"));
            }
        };
        self.run_uncounted_read(kind, read).await
    }

    pub(crate) fn prepare_get(
        &self,
        tenant: &str,
        key: &str,
        as_of: Option<v1::Point>,
    ) -> Result<Read> {
        validate_key(key)?;
        let (tenant, context) = self.parse_forwarded_name(tenant);
        let tenant = self.authorize_keys(tenant, Scope::Read, [key])?;
        let query = Query::Get(GetQuery::new(tenant, key, as_of));
        self.create_read(tenant.hash, query, context)
    }

    pub(crate) fn prepare_scan(&self, mut request: v1::ScanRequest) -> Result<Read> {
        let context = self.take_forwarded_context(&mut request.tenant);
        let continuation = cursor::continue_scan(&mut request)?;
        validate_key_part("start_after", &request.start_after)?;
        validate_key_part("end_before", &request.end_before)?;
        validate_key_part("delimiter", &request.delimiter)?;
        let tenant_hash = self.authorize_page(&request.tenant, &request.prefix, request.limit)?;
        let continuation = continuation.unwrap_or_else(|| {
            let mut first = Continuation::default();
            first.start = bounds::get_start(&request);
            first
        });
        self.create_read(tenant_hash, Query::Scan(Box::new((request, continuation))), context)
    }

    pub(crate) fn prepare_diff(&self, mut request: v1::DiffRequest) -> Result<Read> {
        let context = self.take_forwarded_context(&mut request.tenant);
        let continuation = cursor::continue_diff(&mut request)?.unwrap_or_default();
        let tenant_hash = self.authorize_page(&request.tenant, &request.prefix, request.limit)?;
        if get_point_kind(&request.from).is_none() {
            return Err(Error::invalid_argument("from is absent; expected a txid or a time"));
        }
        self.create_read(tenant_hash, Query::Diff(Box::new((request, continuation))), context)
    }

    #[inline]
    fn create_read(
        &self,
        tenant_hash: TenantHash,
        query: Query,
        context: ForwardedContext,
    ) -> Result<Read> {
        let mut read = Read {
            tenant_hash,
            stored_name: None,
            condition_count: context.condition_count,
            query,
        };
        read.stored_name = self.find_stored_name(read.get_tenant())?;
        context.check_incarnation(read.get_tenant())?;
        Ok(read)
    }

    pub(crate) fn prepare_batch_get(&self, mut request: v1::BatchGetRequest) -> Result<Read> {
        let context = self.take_forwarded_context(&mut request.tenant);
        validate_batch_keys(&request.keys)?;
        let keys = request.keys.iter().map(String::as_str);
        let tenant_hash = self.authorize_keys(&request.tenant, Scope::Read, keys)?.hash;
        self.create_read(tenant_hash, Query::BatchGet(Box::new(request)), context)
    }

    fn authorize_page(&self, tenant: &str, prefix: &str, limit: Option<u32>) -> Result<TenantHash> {
        validate_key_part("prefix", prefix)?;
        parse_page_limit(limit)?;
        Ok(self.authorize_keys(tenant, Scope::Read, [prefix])?.hash)
    }

    async fn run_read<T: TryFrom<Outcome>>(
        &self,
        kind: OperationKind,
        read: Result<Read>,
    ) -> Result<T> {
        let (response, answer) = self.run_uncounted_read(kind, read).await?;
        self.count_answer(&answer, true);
        Ok(response)
    }

    async fn run_uncounted_read<T: TryFrom<Outcome>>(
        &self,
        kind: OperationKind,
        read: Result<Read>,
    ) -> Result<(T, UncountedAnswer)> {
        let run = async {
            self.check_token()?;
            let read = read?;
            Ok((BilledRead::new(&read), self.answer_read(read, Progress::New).await?))
        };
        let (read, outcome) = self.get_state().measure_request(kind, pin!(run)).await?;
        let answer = UncountedAnswer::new(read, &outcome);
        let message = "the replica's response is of another operation's type";
        Ok((outcome.try_into().map_err(|_| Error::unavailable(message))?, answer))
    }
}

impl Read {
    /// Returns the tenant with its stored name.
    pub fn get_tenant(&self) -> Tenant<'_> {
        let name = match &self.query {
            Query::Get(get) => get.tenant.as_str(),
            Query::BatchGet(batch) => &batch.tenant,
            Query::Scan(scan) => &scan.0.tenant,
            Query::Diff(diff) => &diff.0.tenant,
            Query::Aggregate(aggregate) => &aggregate.request.tenant,
            Query::ReverseHistory(history) => &history.tenant,
        };
        Tenant { hash: self.tenant_hash, name: self.stored_name.as_deref().unwrap_or(name) }
    }

    /// Returns the key of a get.
    pub fn get_key(&self) -> Option<&[u8]> {
        if let Query::Get(get) = &self.query { Some(&get.key) } else { None }
    }

    pub fn get_max_row_count(&self) -> usize {
        let limit = match &self.query {
            Query::Get(_) => Some(1),
            Query::BatchGet(batch) => return batch.keys.len().max(1),
            Query::Scan(scan) => scan.0.limit,
            Query::Diff(diff) => diff.0.limit,
            Query::Aggregate(_) => Some(MAX_PAGE_ROWS),
            Query::ReverseHistory(history) => history.limit,
        };
        parse_page_limit(limit).unwrap_or_default()
    }

    /// Returns whether it may compute for long.
    fn is_long(&self) -> bool {
        self.is_search() || self.get_max_row_count() > MAX_SHORT_READ_ROWS
    }

    /// Returns whether it may examine many keys or transactions for each row that it returns.
    fn is_search(&self) -> bool {
        matches!(self.query, Query::Diff(_) | Query::Aggregate(_) | Query::ReverseHistory(_))
    }

    pub fn get_kind(&self) -> OperationKind {
        match self.query {
            Query::Get(_) => OperationKind::Get,
            Query::BatchGet(_) => OperationKind::BatchGet,
            Query::Scan(_) => OperationKind::Scan,
            Query::Diff(_) => OperationKind::Diff,
            Query::Aggregate(_) => OperationKind::Aggregate,
            Query::ReverseHistory(_) => OperationKind::ReverseHistory,
        }
    }

    /// Returns its point, or the second of two. `None` is the latest txid.
    pub fn get_point(&self) -> Option<&point::Kind> {
        get_point_kind(match &self.query {
            Query::Get(get) => &get.as_of,
            Query::BatchGet(batch) => &batch.as_of,
            Query::Scan(scan) => &scan.0.as_of,
            Query::Diff(diff) => &diff.0.to,
            Query::Aggregate(aggregate) => &aggregate.request.as_of,
            Query::ReverseHistory(history) => &history.through,
        })
    }

    /// Returns the first of two points.
    fn get_first_point(&self) -> Option<&point::Kind> {
        match &self.query {
            Query::Diff(diff) => get_point_kind(&diff.0.from),
            Query::ReverseHistory(history) => get_point_kind(&history.after),
            _ => None,
        }
    }

    /// Returns about the bytes that it holds outside of itself.
    pub fn get_heap_size(&self) -> usize {
        match &self.query {
            Query::Get(get) => get.key.len() + get.as_of.as_ref().map_or(0, Message::encoded_len),
            Query::BatchGet(batch) => size_of_val(&batch.keys[..]) + batch.encoded_len(),
            Query::Scan(scan) => size_of_val(&**scan) + scan.0.encoded_len(),
            Query::Diff(diff) => size_of_val(&**diff) + diff.0.encoded_len(),
            Query::Aggregate(aggregate) => {
                size_of_val(&**aggregate) + aggregate.request.encoded_len()
            }
            Query::ReverseHistory(history) => size_of_val(&**history) + history.encoded_len(),
        }
    }

    /// Returns the request that another node serves in the same way as this one would for `session`.
    pub fn into_operation(self, session: &Session) -> Operation {
        let tenant = session.format_forwarded_name(self.get_tenant(), self.condition_count);
        match self.query {
            Query::Get(get) => Operation::Get(get.into_request(tenant)),
            Query::BatchGet(batch) => Operation::BatchGet(v1::BatchGetRequest { tenant, ..*batch }),
            Query::Scan(scan) => Operation::Scan(v1::ScanRequest { tenant, ..scan.0 }),
            Query::Diff(diff) => Operation::Diff(v1::DiffRequest { tenant, ..diff.0 }),
            Query::Aggregate(aggregate) => {
                Operation::Aggregate(v1::AggregateRequest { tenant, ..aggregate.request })
            }
            Query::ReverseHistory(history) => {
                Operation::ReverseHistory(v1::ReverseHistoryRequest { tenant, ..*history })
            }
        }
    }

    /// Counts it against its tenant's `reads_per_s`.
    pub fn check_rate(&self, state: &NodeState) -> Result<()> {
        state.check_read_rate(self.get_tenant(), self.condition_count.unwrap_or(1).into())
    }

    /// Reads `index`, which has applied `snapshots`. It is ready at once if the data is cached.
    pub async fn execute(
        &self,
        state: &NodeState,
        index: &ShardIndex,
        snapshots: Snapshots,
    ) -> Result<Outcome> {
        let read = async {
            state.check_retention(self.get_tenant(), snapshots[0].min(snapshots[1]))?;
            match &self.query {
                Query::Get(get) => self.execute_get(index, &get.key, snapshots[0]).await,
                Query::BatchGet(batch) => {
                    Box::pin(self.execute_batch_get(state, index, &batch.keys, snapshots[0])).await
                }
                Query::Scan(scan) => {
                    Box::pin(self.execute_scan(state, index, scan, snapshots[0])).await
                }
                Query::Diff(diff) => {
                    Box::pin(self.execute_diff(state, index, diff, snapshots)).await
                }
                Query::Aggregate(aggregate) => {
                    self.execute_aggregate(state, index, aggregate, snapshots[0]).boxed().await
                }
                Query::ReverseHistory(history) => {
                    self.execute_reverse_history(state, index, history, snapshots).boxed().await
                }
            }
        };
        let is_latest = self.get_point().is_none() && self.get_first_point().is_none();
        let metering = if self.is_long() { Metering::Shared } else { Metering::Sampled };
        match state.meter_work(self.get_tenant(), metering, pin!(read)).await {
            Ok(outcome) => Ok(outcome),
            Err(error) if is_latest && error.get_code() == ErrorCode::HistoryExpired => {
                Err(Error::unavailable("the latest snapshot expired before it was read"))
            }
            Err(error) if error.get_code() == ErrorCode::Throttled => {
                state.log.get_activity().count_refusal(self.get_tenant());
                Err(error)
            }
            Err(error) => Box::pin(state.confirm_corruption(index, error)).await,
        }
    }

    async fn execute_get(&self, index: &ShardIndex, key: &[u8], at: Txid) -> Result<Outcome> {
        let version = index.get(self.get_tenant(), key, at).await?;
        let (value, txid) =
            version.map_or((None, 0), |version| (Some(version.value), version.txid));
        Ok(Outcome::Get(v1::GetResponse { value, txid, read_txid: at.0 }))
    }

    async fn execute_batch_get(
        &self,
        state: &NodeState,
        index: &ShardIndex,
        keys: &[String],
        at: Txid,
    ) -> Result<Outcome> {
        let items = index.batch_get(self.get_tenant(), keys, at).await;
        state.admission.add_usage(self.tenant_hash, keys.len());
        Ok(Outcome::BatchGet(v1::BatchGetResponse { read_txid: at.0, items: items? }))
    }

    /// Returns the history ID in its cursor.
    fn get_history_id(&self) -> Option<u64> {
        match &self.query {
            Query::Scan(scan) => scan.1.history_id,
            Query::Diff(diff) => diff.1.history_id,
            Query::Aggregate(aggregate) => aggregate.continuation.history_id,
            Query::Get(_) | Query::BatchGet(_) | Query::ReverseHistory(_) => None,
        }
    }

    /// Returns the next cursor's history ID at the highest snapshot `txid`, unless this one has another.
    fn check_history_id(&self, state: &NodeState, txid: Txid) -> Result<u64> {
        let history_id = state.log.get_history_id(txid);
        if self.get_history_id().is_some_and(|expected| expected != history_id) {
            return Err(self.create_foreign_cursor_error(state));
        }
        Ok(history_id)
    }

    /// It is `history_expired`, after which a program takes a new snapshot.
    fn create_foreign_cursor_error(&self, state: &NodeState) -> Error {
        let mut error = Error::history_expired("cursor", state.get_floor_txid(self.get_tenant()));
        error.message = "cursor is from another store, or its snapshot was lost in a restore; \
                         start again without it"
            .into();
        error
    }

    fn create_range_query<'a>(
        &'a self,
        prefix: &'a str,
        limit: Option<u32>,
        continuation: &'a Continuation,
    ) -> Result<RangeQuery<'a>> {
        let (tenant, limit) = (self.get_tenant(), parse_page_limit(limit)?);
        Ok(RangeQuery::new(tenant, prefix.as_bytes(), &continuation.start, limit))
    }

    async fn execute_scan(
        &self,
        state: &NodeState,
        index: &ShardIndex,
        (request, continuation): &(v1::ScanRequest, Continuation),
        at: Txid,
    ) -> Result<Outcome> {
        let history_id = self.check_history_id(state, at)?;
        let query = self.create_range_query(&request.prefix, request.limit, continuation)?;
        let (end, direction) = (bounds::get_end(request), bounds::get_direction(request));
        let query = RangeQuery { end: end.as_deref(), direction, ..query };
        let mut page = if request.cursor.is_empty() {
            index.scan(query, at, &request.delimiter, request.keys_only).await?
        } else {
            Box::pin(index.continue_scan(query, at, &request.delimiter, request.keys_only)).await?
        };
        state.admission.add_usage(self.tenant_hash, page.items.len() + page.prefixes.len());
        if request.with_ttl {
            let items = page.items.iter_mut();
            let versions = items.map(|item| (&*item.key, Txid(item.txid), &mut item.ttl_ms));
            Box::pin(index.fill_ttls(query.tenant, versions.collect(), at)).await?;
        }
        let create_cursor =
            |start| cursor::create_scan_cursor(history_id, request, continuation, at, start);
        Ok(Outcome::Scan(v1::ScanResponse {
            read_txid: at.0,
            items: page.items,
            prefixes: page.prefixes,
            next_cursor: page.next_start.map(create_cursor).unwrap_or_default(),
        }))
    }

    async fn execute_diff(
        &self,
        state: &NodeState,
        index: &ShardIndex,
        (request, continuation): &(v1::DiffRequest, Continuation),
        snapshots @ [from, to]: Snapshots,
    ) -> Result<Outcome> {
        let history_id = self.check_history_id(state, from.max(to))?;
        let query = self.create_range_query(&request.prefix, request.limit, continuation)?;
        let page = match request.with_ttl {
            true => index.diff_with_ttls(query, from, to).await?,
            false => index.diff(query, from, to).await?,
        };
        state.admission.add_usage(self.tenant_hash, 2 * query.limit);
        let create_cursor =
            |start| cursor::create_diff_cursor(history_id, request, continuation, snapshots, start);
        Ok(Outcome::Diff(v1::DiffResponse {
            from_txid: from.0,
            to_txid: to.0,
            items: page.items,
            next_cursor: page.next_start.map(create_cursor).unwrap_or_default(),
        }))
    }
}
