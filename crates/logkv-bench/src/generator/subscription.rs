//! Checks what one watch or replay delivers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use logkv_check::{Record, Rule};
use logkv_client::{Error, Result, Txid, v1};
use logkv_runtime::prefetch_value;

use super::inbox::StreamOutput;
use super::state::{Snapshot, ThreadHandle, ThreadState};
use crate::clock::Clock;
use crate::dataset::Tenant;
use crate::history;
use crate::measurement::Metric;
use crate::plan::StreamPlan;
use crate::store::Store;
use crate::verifier::{Cursor, Observation, Version};

/// The key and version of one change, or what is wrong with it.
pub type Event = Result<(u32, Version), String>;

/// One watch or replay. Dropping it completes its history record.
pub struct Subscription {
    pub thread: Arc<ThreadHandle>,
    pub clock: Clock,
    tenants: Arc<[Tenant]>,
    plan: StreamPlan,
    cursor: u32,
    scheduled_us: u64,
    /// Where the request starts, or `None` for the latest txid.
    after_txid: Option<u64>,
    /// What had been seen when the stream was scheduled.
    visible_txid: u64,
    /// Everything through this txid has been delivered. `None` until the first batch.
    position_txid: Option<u64>,
    /// The position at which a watch becomes live, until it is.
    catch_up_txid: Option<u64>,
    /// Whether it is counted in `awaited_stream_count`.
    is_awaited: bool,
    size_bytes: usize,
    record: Option<Box<Record>>,
}

impl Subscription {
    pub fn new(thread: Arc<ThreadHandle>, plan: StreamPlan, scheduled_us: u64) -> Self {
        let mut state = thread.lock_state();
        let is_watch = plan.replay_metric.is_none();
        let cursor = Cursor::new(plan.tenant, plan.selection.keys.clone(), is_watch);
        let cursor = state.verifier.cursors.insert(cursor) as u32;
        let now_us = state.clock.get_time_us();
        state.frontier.synchronize_txid(now_us);
        // A replay without an age starts where the model does.
        let after_txid = (plan.age_us.map(|age_us| state.frontier.find_txid(scheduled_us, age_us)))
            .or((!is_watch).then_some(state.frontier.initial_txid));
        let catch_up_txid = is_watch.then(|| find_catch_up_txid(&state, &plan, after_txid));
        let visible_txid = state.frontier.visible_txid;
        let is_awaited = plan.consume_per_s.is_none();
        state.started_stream_count += 1;
        state.awaited_stream_count += usize::from(is_awaited);
        let (tenants, clock) = (state.tenants.clone(), state.clock);
        drop(state);
        Self {
            thread,
            clock,
            tenants,
            plan,
            cursor,
            scheduled_us,
            after_txid,
            visible_txid,
            position_txid: None,
            catch_up_txid,
            is_awaited,
            size_bytes: 0,
            record: None,
        }
    }

    /// Must precede the first request.
    pub fn record_invocation(&mut self) {
        let (tenant, now_us) = (&self.tenants[self.plan.tenant as usize], self.clock.get_time_us());
        self.visible_txid = self.visible_txid.max(self.thread.visible_txid.load(Ordering::Acquire));
        self.record = tenant.is_sampled.then(|| {
            let name = format!("{}-{now_us}", self.cursor);
            Box::new(history::begin_stream(tenant, &self.plan, name, self.after_txid, now_us))
        });
    }

    /// Makes the next connection continue where this one is, and catch up again.
    pub fn prepare_resume(&mut self, now_us: u64) {
        self.after_txid = self.position_txid.or(self.after_txid);
        self.scheduled_us = now_us;
        let state = self.thread.lock_state();
        self.catch_up_txid = Some(find_catch_up_txid(&state, &self.plan, self.after_txid));
    }

    /// Returns whether this is a watch that consumes each batch at once.
    pub fn is_prompt_watch(&self) -> bool {
        self.plan.replay_metric.is_none() && self.plan.consume_per_s.is_none()
    }

    /// Returns whether a batch has the same events for this subscription and for `other`.
    pub fn has_same_keys(&self, other: &Self) -> bool {
        self.plan.tenant == other.plan.tenant
            && self.plan.selection.keys == other.plan.selection.keys
    }

    pub fn prefetch_tenant(&self) {
        prefetch_value(&self.tenants[self.plan.tenant as usize]);
    }

    pub fn create_watch_request(&self) -> v1::WatchRequest {
        v1::WatchRequest {
            tenant: self.tenants[self.plan.tenant as usize].name.clone(),
            selector: Some(self.plan.selection.selector.clone().into()),
            after: self.after_txid.map(|txid| Txid(txid).into()),
        }
    }

    pub fn open_stream(&self, store: &dyn Store) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        let v1::WatchRequest { tenant, selector, after } = self.create_watch_request();
        match self.plan.replay_metric {
            Some(_) => {
                store.history(v1::HistoryRequest { tenant, selector, after, ..Default::default() })
            }
            None => store.watch(v1::WatchRequest { tenant, selector, after }),
        }
    }

    pub async fn receive_batches(
        &mut self,
        mut batches: BoxStream<'static, Result<v1::ChangeBatch>>,
    ) -> Result<()> {
        let thread = self.thread.clone();
        while let Some(batch) = batches.next().await.transpose()? {
            let received_us = self.clock.get_time_us();
            let mut events = Vec::new();
            self.parse_events(&batch, &mut events);
            self.record_batch(&batch, received_us);
            self.check_batch(
                &mut StreamOutput::new(&thread, events.len() + 1),
                &batch,
                &events,
                received_us,
            );
            let transaction_count = batch.transactions.len();
            drop(batch);
            if let Some(rate) = self.plan.consume_per_s {
                let delay = Duration::from_secs_f64(transaction_count as f64 / rate);
                Box::pin(tokio::time::sleep(delay)).await;
            } else if transaction_count > 16 {
                // A long backlog must not delay the thread's requests.
                tokio::task::yield_now().await;
            }
        }
        match self.plan.replay_metric {
            Some(_) => Ok(()),
            None => Err(Error::unavailable("the watch ended without an error")),
        }
    }

    /// Adds `batch` to the stream's size, and to the history if its tenant is sampled.
    pub fn record_batch(&mut self, batch: &v1::ChangeBatch, received_us: u64) {
        // A watch reports only the size of its catch-up.
        if self.plan.replay_metric.is_some() || self.catch_up_txid.is_some() {
            for v1::Mutation { key, value, .. } in
                batch.transactions.iter().flat_map(|item| &item.changes)
            {
                self.size_bytes += key.len() + value.as_ref().map_or(0, |value| value.len());
            }
        }
        if let Some(record) = &mut self.record {
            history::append_batch(record, batch, received_us);
        }
    }

    /// Checks the keys and values of `batch`, which is most of the work and needs no lock.
    pub fn parse_events(&self, batch: &v1::ChangeBatch, events: &mut Vec<Event>) {
        let (tenant, selection) = (&self.tenants[self.plan.tenant as usize], &self.plan.selection);
        for v1::Transaction { txid, changes, .. } in &batch.transactions {
            let first_index = events.len();
            for v1::Mutation { key, value, .. } in changes {
                let index =
                    tenant.keys.find_index(key).filter(|index| selection.keys.contains(index));
                let index = index.ok_or_else(|| {
                    format!("a stream of {:?} delivered key {key:?}", selection.selector)
                });
                events.push(index.and_then(|index| {
                    let value = tenant.identify_value(index, value.as_deref())?;
                    Ok((index, Version { txid: *txid, value }))
                }));
            }
            events[first_index..]
                .sort_unstable_by_key(|event| event.as_ref().ok().map(|event| event.0));
        }
    }

    pub fn check_batch(
        &mut self,
        output: &mut StreamOutput<'_>,
        batch: &v1::ChangeBatch,
        events: &[Event],
        now_us: u64,
    ) {
        let tenant = self.plan.tenant;
        let mut events = events.iter();
        let mut position_txid = match self.position_txid {
            Some(txid) => txid,
            None => self.start_stream(output, batch, now_us),
        };
        for transaction in &batch.transactions {
            if transaction.txid <= position_txid {
                let message =
                    format!("txid {} was delivered after txid {position_txid}", transaction.txid);
                output.lock_state().recorder.add_violation(Rule::StreamOrder, tenant, &message);
            }
            let is_new = transaction.txid > position_txid;
            for event in events.by_ref().take(transaction.changes.len()).filter(|_| is_new) {
                match event {
                    &Ok((key, version)) => {
                        let (cursor, received_us) = (self.cursor, now_us);
                        output.observations.push(Observation::Event {
                            cursor,
                            key,
                            version,
                            received_us,
                        });
                    }
                    Err(message) => output.lock_state().recorder.add_violation(
                        Rule::WrongEvent,
                        tenant,
                        message,
                    ),
                }
            }
            position_txid = position_txid.max(transaction.txid);
        }
        let txid = batch.resume_txid;
        if txid < position_txid {
            let message = format!("resume_txid {txid} came after txid {position_txid}");
            output.lock_state().recorder.add_violation(Rule::StreamOrder, tenant, &message);
        } else if txid > position_txid || batch.through_txid.is_some() {
            output.observations.push(Observation::Progress { cursor: self.cursor, txid });
        }
        self.position_txid = Some(position_txid.max(txid));
        if self.plan.replay_metric.is_none() {
            output.visible_txid = output.visible_txid.max(txid);
        }
        if self.catch_up_txid.take_if(|catch_up_txid| *catch_up_txid <= txid).is_some() {
            self.finish_catch_up(output, now_us);
        }
    }

    /// Handles the first batch, and returns the txid after which the stream starts.
    fn start_stream(
        &self,
        output: &mut StreamOutput<'_>,
        batch: &v1::ChangeBatch,
        now_us: u64,
    ) -> u64 {
        let txid = self.after_txid.unwrap_or(batch.resume_txid);
        output.observations.push(Observation::Start { cursor: self.cursor, txid });
        // A replay ends at the latest txid, and a watch without `after_txid` starts there.
        let latest_txid = batch.through_txid.or(self.after_txid.is_none().then_some(txid));
        if let Some(latest_txid) = latest_txid {
            let (tenant, snapshot) =
                (self.plan.tenant, Snapshot::Latest { min_txid: self.visible_txid });
            output.queue_update(move |state| state.check_snapshot(tenant, snapshot, latest_txid));
        }
        if self.plan.replay_metric.is_none() {
            output.queue_update(self.create_success_update(Metric::WATCH_OPEN, now_us));
        }
        txid
    }

    fn finish_catch_up(&mut self, output: &mut StreamOutput<'_>, now_us: u64) {
        if self.plan.consume_per_s.is_some() {
            return;
        }
        let (cursor, was_awaited) = (self.cursor as usize, std::mem::take(&mut self.is_awaited));
        output.queue_update(move |state| {
            state.awaited_stream_count -= usize::from(was_awaited);
            let cursor = &mut state.verifier.cursors[cursor];
            cursor.live_since_us = cursor.live_since_us.min(now_us);
        });
        if self.after_txid.is_some() {
            output.queue_update(self.create_success_update(Metric::WATCH_CATCH_UP, now_us));
        }
    }

    pub fn finish_stream(&mut self, error: Option<&Error>) {
        let thread = self.thread.clone();
        let state = &mut *thread.lock_state();
        let metric = self.plan.replay_metric.unwrap_or(Metric::WATCH_OPEN);
        match error {
            None => self.create_success_update(metric, state.clock.get_time_us())(state),
            Some(error) => {
                let origin =
                    state.recorder.create_origin(metric, self.plan.tenant, self.scheduled_us);
                state.recorder.record_error(origin, error);
            }
        }
        self.stop_awaiting(state);
        if let Some(record) = &mut self.record {
            history::end_stream(record, error);
        }
    }

    fn create_success_update(
        &self,
        metric: Metric,
        now_us: u64,
    ) -> impl FnOnce(&mut ThreadState) + use<> {
        let (tenant, &Self { scheduled_us, size_bytes, .. }) = (self.plan.tenant, self);
        move |state| {
            let origin = state.recorder.create_origin(metric, tenant, scheduled_us);
            let latency_us = now_us.saturating_sub(scheduled_us);
            state.recorder.timeline.record_success(origin, latency_us, size_bytes);
        }
    }

    fn stop_awaiting(&mut self, state: &mut ThreadState) {
        state.awaited_stream_count -= usize::from(std::mem::take(&mut self.is_awaited));
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let thread = self.thread.clone();
        let state = &mut *thread.lock_state();
        if self.is_awaited && self.scheduled_us <= state.clock.get_time_us() {
            let metric = self.plan.replay_metric.unwrap_or(Metric::WATCH_CATCH_UP);
            let origin = state.recorder.create_origin(metric, self.plan.tenant, self.scheduled_us);
            state.recorder.timeline.record_failure(
                origin,
                "timeout",
                "the stream was behind when the run ended",
            );
        }
        self.stop_awaiting(state);
        state.verifier.add_observation(Observation::End { cursor: self.cursor });
        if let Some(mut record) = self.record.take() {
            history::complete_stream(&mut record, self.visible_txid, state.clock.get_time_us());
            state.recorder.history.push(*record);
        }
    }
}

/// Returns the txid of the last acknowledged change above `after_txid` that `plan` selects, or 0.
fn find_catch_up_txid(state: &ThreadState, plan: &StreamPlan, after_txid: Option<u64>) -> u64 {
    (state.verifier.models[plan.tenant].changes.iter().rev())
        .take_while(|change| after_txid.is_some_and(|after_txid| change.txid > after_txid))
        .find(|change| plan.selection.keys.contains(&change.key))
        .map_or(0, |change| change.txid)
}
