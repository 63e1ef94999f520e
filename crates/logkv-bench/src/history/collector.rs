//! Collects the sampled tenants' logs as `final_replay` records, before they expire.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use logkv_check::{Operation, Stream};
use logkv_client::{Result, Txid, v1};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::HistorySender;
use super::records::{append_batch, create_record, end_stream};
use crate::clock::Clock;
use crate::dataset::Tenant;
use crate::generator::Settings;
use crate::store::Store;

/// A pass over the tenants must take less than the retention. Each replay holds a connection.
const MIN_CONCURRENT_REPLAY_COUNT: usize = 8;
const MAX_CONCURRENT_REPLAY_COUNT: usize = 256;
const TENANTS_PER_CONCURRENT_REPLAY: usize = 128;
/// A replay that still fails leaves its tenant's history incomplete, which the check reports.
const LAST_ATTEMPT_COUNT: usize = 3;

/// A tenant, and the txid through which its log is collected if any part of it is.
type Position = (String, Option<u64>);

pub struct LogCollector {
    finish: oneshot::Sender<()>,
    task: AbortOnDropHandle<Result<()>>,
}

struct Replayer {
    store: Arc<dyn Store>,
    clock: Clock,
    initial_txid: u64,
    history: HistorySender,
}

impl LogCollector {
    pub fn start(
        tenants: &[Tenant],
        store: Arc<dyn Store>,
        settings: &Settings,
        history: HistorySender,
    ) -> Self {
        let sampled = tenants.iter().filter(|tenant| tenant.is_sampled);
        let companions = sampled.clone().filter(|_| settings.has_companions);
        let names = sampled.map(|tenant| tenant.name.clone());
        let names = names.chain(companions.map(Tenant::get_companion_name));
        let mut positions: Vec<Position> = names.map(|name| (name, None)).collect();
        let Settings { clock, initial_txid, replay_period, .. } = *settings;
        let replayer = Replayer { store, clock, initial_txid, history };
        let (finish, mut finished) = oneshot::channel();
        let task = settings.replay_runtime.spawn(async move {
            let mut next_pass = Instant::now() + replay_period;
            while tokio::time::timeout_at(next_pass, &mut finished).await.is_err() {
                next_pass = Instant::now() + replay_period;
                // The next pass covers the txids of a replay that fails.
                replayer.replay_all(&mut positions, 1).await.ok();
            }
            replayer.replay_all(&mut positions, LAST_ATTEMPT_COUNT).await
        });
        Self { finish, task: AbortOnDropHandle::new(task) }
    }

    /// Collects the rest of each log. Every other record of the tenants must be complete.
    pub async fn collect_rest(self) -> Result<()> {
        self.finish.send(()).ok();
        self.task.await.expect("the collector is not aborted and does not panic")
    }
}

impl Replayer {
    /// Tries every tenant, and returns an error of one whose attempts all failed.
    async fn replay_all(&self, positions: &mut [Position], attempt_count: usize) -> Result<()> {
        let concurrent_count = (positions.len() / TENANTS_PER_CONCURRENT_REPLAY)
            .clamp(MIN_CONCURRENT_REPLAY_COUNT, MAX_CONCURRENT_REPLAY_COUNT);
        let last_result = &Mutex::new(Ok(()));
        let replays = futures::stream::iter(positions);
        let replays = replays.for_each_concurrent(concurrent_count, |position| async move {
            for attempt in 1..=attempt_count {
                match self.replay_tenant(position).await {
                    Ok(()) => return,
                    Err(error) if attempt == attempt_count => *last_result.lock() = Err(error),
                    Err(_) => {}
                }
            }
        });
        replays.await;
        last_result.lock().clone()
    }

    async fn replay_tenant(&self, (tenant, through_txid): &mut Position) -> Result<()> {
        // The tenant had no write before `initial_txid`, and older txids may have expired.
        let after = Some(Txid(through_txid.unwrap_or(self.initial_txid)).into());
        let stream = Stream { after_txid: Some(through_txid.unwrap_or(0)), ..Default::default() };
        let mut record =
            create_record(tenant, Operation::FinalReplay(stream), self.clock.get_time_us());
        let request = v1::HistoryRequest { tenant: tenant.clone(), after, ..Default::default() };
        let (mut batches, mut last_txid) = (self.store.history(request), None);
        while let Some(batch) = batches.try_next().await? {
            append_batch(&mut record, &batch, 0);
            last_txid = batch.through_txid;
        }
        end_stream(&mut record, None);
        record.complete_us = Some(self.clock.get_time_us());
        self.history.send_records(vec![record]);
        *through_txid = last_txid;
        Ok(())
    }
}
