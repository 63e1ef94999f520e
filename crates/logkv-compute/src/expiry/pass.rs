//! One pass over the timers of one tenant.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use logkv_feed::{KeyRead, KeyRule, KeyState, ReadSet, WriteBatch};
use logkv_index::{RangeQuery, ShardIndex};
use logkv_log::record::Contents;
use logkv_log::timer::{EXPIRY_WRITER, TIMER_PREFIX, Timer, TimerTenant};
use logkv_protocol::limits::MAX_TRANSACTION_OPERATIONS;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Tenant, Timestamp, Txid};

use crate::node::NodeState;
use crate::write::convert_outcome;

/// Most passes find few timers that are due, so their pages start small and grow by this factor.
const PAGE_GROWTH_FACTOR: usize = 4;

#[derive(Clone)]
pub(super) struct Pass {
    pub state: Arc<NodeState>,
    pub index: Arc<ShardIndex>,
    pub tenant: String,
}

fn decode_timer(key: &str) -> Result<Timer<'_>> {
    Timer::decode(key)
        .ok_or_else(|| Error::new(ErrorCode::DataCorrupt, format!("timer {key:?} is malformed")))
}

impl Pass {
    /// A deleted tenant's timers leave the index with its keys.
    fn is_tenant_deleted(&self) -> bool {
        let owner = Tenant::from_stored_name(&self.tenant);
        let state = self.state.find_tenant_state(owner);
        state.is_some_and(|state| state.incarnation > owner.get_incarnation())
    }

    /// Removes the timers whose versions are no longer current. Those can never become current again.
    pub async fn remove_stale_timers(self) -> Result<()> {
        let timer_tenant = TimerTenant::new(Tenant::from_stored_name(&self.tenant));
        let (mut next_start, mut limit) = (Some(Vec::from(TIMER_PREFIX)), 1);
        while let Some(start) = next_start.filter(|_| !self.is_tenant_deleted()) {
            limit = (limit * PAGE_GROWTH_FACTOR).min(MAX_TRANSACTION_OPERATIONS);
            let _permits = self.state.timer_cleanup_permits.acquire_many(limit as u32).await;
            let (tenant, at) = (timer_tenant.as_tenant(), self.index.get_applied_txid());
            let query = RangeQuery::new(tenant, TIMER_PREFIX.as_bytes(), &start, limit);
            let page = self.index.scan(query, at, "", true).await?;
            let timers: Vec<_> = page.items.into_iter().map(|entry| entry.key).collect();
            let (_, stale_timers) = self.partition_timers(&timers, at).await?;
            if !stale_timers.is_empty() {
                let timers: Vec<_> = stale_timers.into_iter().map(Timer::encode).collect();
                // It expires no version, so it is due at any time.
                let read_set = ReadSet {
                    snapshot_txid: at,
                    reads: Vec::new(),
                    due_time: Some(Timestamp(0)),
                    ..ReadSet::default()
                };
                self.submit_removal(&timers, &[], read_set).await?;
            }
            next_start = page.next_start;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns the `timers` whose versions are current at `at`, and then the others.
    async fn partition_timers<'a>(
        &self,
        timers: &'a [String],
        at: Txid,
    ) -> Result<(Vec<Timer<'a>>, Vec<Timer<'a>>)> {
        let timers: Vec<_> = timers.iter().map(|key| decode_timer(key)).collect::<Result<_>>()?;
        let keys: Vec<_> = timers.iter().map(|timer| timer.key.as_bytes()).collect();
        let tenant = Tenant::from_stored_name(&self.tenant);
        let mut last_txids = self.index.find_last_writes(tenant, &keys, at).await?.into_iter();
        Ok(timers.into_iter().partition(|timer| last_txids.next() == Some(Some(timer.txid))))
    }

    /// Fires the timers from `start_time` to `end_time`, inclusive, and returns the time of the next.
    pub async fn fire_timers(
        &self,
        start_time: Timestamp,
        end_time: Timestamp,
    ) -> Result<Option<Timestamp>> {
        let owner = Tenant::from_stored_name(&self.tenant);
        if self.is_tenant_deleted() {
            return Ok(None);
        }
        let (timer_tenant, mut commits) = (TimerTenant::new(owner), VecDeque::new());
        let mut start = Timer { time: start_time, txid: Txid::ZERO, key: "" }.encode().into_bytes();
        let mut limit = 1;
        let next_time = loop {
            limit = (limit * PAGE_GROWTH_FACTOR).min(MAX_TRANSACTION_OPERATIONS);
            let permits = self.state.expiry_permits.clone().acquire_many_owned(limit as u32).await;
            let (tenant, at) = (timer_tenant.as_tenant(), self.index.get_applied_txid());
            let query = RangeQuery::new(tenant, TIMER_PREFIX.as_bytes(), &start, limit);
            let page = self.index.scan(query, at, "", true).await?;
            let (mut due_timers, mut next_time) = (Vec::new(), None);
            for entry in page.items {
                match decode_timer(&entry.key)?.time {
                    time if time > end_time => next_time = next_time.or(Some(time)),
                    _ => due_timers.push(entry.key),
                }
            }
            if !due_timers.is_empty() {
                let permits = permits.ok().and_then(|mut permits| permits.split(due_timers.len()));
                let commit = self.clone().commit_expiry(due_timers, at).inspect(|_| drop(permits));
                commits.push_back(self.state.environment.spawn_task(commit));
            }
            while let Some(outcome) = commits.front_mut().and_then(FutureExt::now_or_never) {
                commits.pop_front();
                outcome?;
            }
            match page.next_start {
                Some(next_start) if next_time.is_none() => start = next_start,
                _ => break next_time,
            }
            tokio::task::yield_now().await;
        };
        try_join_all(commits).await.map(|_| next_time)
    }

    /// Removes `fired_timers`, and deletes those of their versions that are current.
    async fn commit_expiry(self, fired_timers: Vec<String>, snapshot_txid: Txid) -> Result<()> {
        let last_timer = fired_timers.last().map(|key| decode_timer(key)).transpose()?;
        let (mut reads, mut mutations) = (Vec::new(), Vec::new());
        for Timer { txid, key, .. } in self.partition_timers(&fired_timers, snapshot_txid).await?.0
        {
            let state = KeyState { txid, number: None };
            reads.push(KeyRead { key: key.into(), state, rule: KeyRule::Expire });
            mutations.push(Mutation::delete(key));
        }
        let read_set = ReadSet {
            snapshot_txid,
            reads,
            due_time: last_timer.map(|timer| timer.time),
            ..ReadSet::default()
        };
        self.submit_removal(&fired_timers, &mutations, read_set).await
    }

    async fn submit_removal(
        &self,
        fired_timers: &[String],
        mutations: &[Mutation],
        read_set: ReadSet,
    ) -> Result<()> {
        let tenant = Tenant::from_stored_name(&self.tenant);
        let (state, mut batch) = (&self.state, WriteBatch::default());
        let request_id = RequestId::new(state.get_time(), state.environment.get_random_u128());
        let clock_offset = state.log.get_view().settings.clock_offset;
        let contents = Contents { mutations, fired_timers, clock_offset };
        batch.add_write(0, tenant, (request_id, 0), EXPIRY_WRITER, contents, Some(read_set));
        convert_outcome(state.submit_write(batch, request_id).await).map(drop)
    }
}
