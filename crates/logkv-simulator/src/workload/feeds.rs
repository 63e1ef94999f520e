//! Consumers of the feed of all tenants. Each batch is compared with the committed log.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use logkv_client::v1::{ChangeBatch, ChangesRequest, Transaction};
use logkv_client::{Error, Txid};
use logkv_log::admin_event::ALL_TENANTS;
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_protocol::{Tenant, TenantHash, Timestamp};

use super::streams::has_reached;
use super::{Snapshot, Workload};
use crate::checks::CommittedLog;

/// An index and a count.
type Partition = (u64, u64);

/// A batch, and what its consumer knew.
struct Delivery {
    partition: Partition,
    after_txid: u64,
    batch: ChangeBatch,
    /// It was committed before the request.
    known_txid: u64,
    time: Timestamp,
}

impl Delivery {
    fn includes_tenant(&self, name: &str) -> bool {
        let (index, count) = self.partition;
        (u128::from(TenantHash::from_name(name.as_bytes()).0) * u128::from(count)) >> 64
            == index.into()
    }

    fn check_batch(&self, log: &CommittedLog, tenants: &[String]) -> Result<()> {
        let (mut txid, resume_txid) = (self.after_txid, self.batch.resume_txid);
        for event in &self.batch.transactions {
            ensure!(txid < event.txid, "a feed has txid {} after {txid}", event.txid);
            let is_own =
                Tenant::parse(&event.tenant).is_ok() && self.includes_tenant(&event.tenant);
            ensure!(is_own, "partition {:?} has {event:?}", self.partition);
            txid = event.txid;
        }
        ensure!(txid <= resume_txid, "a feed has resume_txid {resume_txid} after txid {txid}");
        let mut own_tenants = tenants.iter().filter(|tenant| self.includes_tenant(tenant));
        own_tenants.try_for_each(|tenant| self.check_tenant(log, tenant))
    }

    fn check_tenant(&self, log: &CommittedLog, tenant: &str) -> Result<()> {
        let resume_txid = self.batch.resume_txid;
        let events = self.batch.transactions.iter().filter(|event| event.tenant == tenant);
        let mut events = events.peekable();
        let floors = log.list_floors(tenant)[1].iter();
        let floors = Vec::from_iter(floors.filter(|floor| floor.storage_time <= self.time));
        let txids = self.after_txid + 1..=resume_txid;
        for logged in log.tenants.get(tenant).into_iter().flatten() {
            let Transaction { txid, commit_time_us, .. } = *logged;
            if !txids.contains(&txid) {
                continue;
            }
            let event = events.next_if(|event| event.txid == txid);
            let named = Transaction { tenant: tenant.into(), ..logged.clone() };
            let deletions = floors.iter().filter(|floor| floor.retention.is_zero());
            let deletion_txid =
                deletions.map(|floor| floor.entry.last_txid.0).find(|deletion| *deletion > txid);
            let expected = if logged.changes[0].key == TENANT_DELETION_KEY {
                Some(Transaction { changes: Vec::new(), is_tenant_deletion: true, ..named })
            } else if deletion_txid.is_some_and(|deletion_txid| {
                // A deletion that the consumer cannot know yet may hide the transaction or not.
                event.is_none() || deletion_txid <= self.known_txid.max(resume_txid)
            }) {
                None
            } else if event.is_some_and(|event| event.is_expired)
                && floors.iter().any(|floor| floor.entry.last_txid.0 >= txid)
            {
                let (tenant, request_id) = (tenant.into(), vec![0; 16].into());
                let notice = Transaction { txid, commit_time_us, request_id, ..Default::default() };
                Some(Transaction { tenant, is_expired: true, ..notice })
            } else {
                Some(named)
            };
            ensure!(event == expected.as_ref(), "a feed has {event:?}; expected {expected:?}");
        }
        let surplus = events.next();
        ensure!(surplus.is_none(), "a feed has {surplus:?}, which is not in the log");
        Ok(())
    }
}

impl Workload {
    /// Runs one consumer after another, until one reaches the final txid.
    pub(super) async fn run_feeds(self: Arc<Self>) {
        let random = &self.random;
        loop {
            let count = random.choose_item(&[1, 1, 2, 3]);
            let partition = (random.draw_integer(0..=count - 1), count);
            let mut position = self.choose_snapshot();
            loop {
                let lifetimes_ms = [0..=1000, 0..=8000, 900_000..=900_000];
                let lifetime = random.draw_duration(random.choose_item(&lifetimes_ms));
                let connection = self.follow_feed(partition, &mut position);
                let error = self.world.run_with_timeout(lifetime, connection).await.flatten();
                if has_reached(position, *self.final_txid.borrow()) {
                    return;
                }
                self.world
                    .sleep(random.draw_duration(random.choose_item(&[0..=50, 0..=3000])))
                    .await;
                if error.is_some_and(|error| self.is_start_refused(&error)) || random.draw_bool(0.3)
                {
                    break;
                }
            }
        }
    }

    /// Advances `position` through any client, until the feed fails, ends or reaches the final txid.
    async fn follow_feed(&self, partition: Partition, position: &mut Snapshot) -> Option<Error> {
        let (random, invocation) = (&self.random, self.create_invocation());
        let known_txid = invocation.committed_txid;
        let has_end = matches!(*position, Snapshot::Txid(txid) if txid <= known_txid);
        let through_txid = (has_end && random.draw_bool(0.3)).then_some(known_txid);
        let mut batches = random.choose_item(&self.clients).changes(ChangesRequest {
            partition: format!("{}/{}", partition.0, partition.1),
            after: position.to_point(),
            through: through_txid.map(|txid| Txid(txid).into()),
        });
        let read_delay = Duration::from_millis(random.choose_item(&[0, 0, 0, 50, 5000]));
        let (mut final_txids, mut last_txid) = (self.final_txid.subscribe(), None);
        loop {
            let start = *position;
            let item = tokio::select! {
                biased;
                _ = final_txids.wait_for(|final_txid| has_reached(start, *final_txid)) => return None,
                item = batches.next() => item,
            };
            let batch = match item {
                Some(Ok(batch)) => batch,
                Some(Err(error)) => {
                    self.check_error(ALL_TENANTS, invocation, [start], &error);
                    return Some(error);
                }
                None => {
                    self.defer_check(move |_| {
                        let is_complete = last_txid.is_some() && last_txid == through_txid;
                        ensure!(
                            is_complete,
                            "a feed through {through_txid:?} ends at {last_txid:?}"
                        );
                        Ok(())
                    });
                    return None;
                }
            };
            let resume_txid = batch.resume_txid;
            self.check_snapshot(
                if last_txid.is_none() { start } else { Snapshot::Latest },
                resume_txid,
            );
            for event in &batch.transactions {
                self.count_event(match (event.is_tenant_deletion, event.is_expired) {
                    (true, _) => "tenant deletions in feeds",
                    (_, true) => "expired transactions in feeds",
                    _ => "transactions in feeds",
                });
            }
            let after_txid = if let Snapshot::Txid(txid) = start { txid } else { resume_txid };
            let (time, tenants) = (self.world.get_wall_time().into(), self.tenants.clone());
            let delivery = Delivery { partition, after_txid, batch, known_txid, time };
            self.defer_check(move |log| delivery.check_batch(log, &tenants));
            (*position, last_txid) = (Snapshot::Txid(resume_txid), Some(resume_txid));
            self.stop.run_until_cancelled(self.world.sleep(read_delay)).await;
        }
    }
}
