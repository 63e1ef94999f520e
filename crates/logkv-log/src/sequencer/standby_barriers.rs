//! A prototype in which a standby answers the barriers, so that they avoid the sequencer's link.
//!
//! The sequencer commits a segment only after the standby has confirmed its txid, or the standby's
//! lease has ended. That lease starts with a *grant* from the sequencer and a probe of the bucket.
//! The sequencer answers a barrier itself only once it has committed what the standby knows.
//!
//! It supports one standby, and does not order replies after the views that revoke tokens.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Txid;
use logkv_runtime::Instant;
use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Process;
use super::active::ActiveSequencer;
use super::leadership::lease::LeaseState;
use super::replication::barriers::{BarrierContext, BarrierResponder};
use crate::format::{Epoch, EpochClaim, SegmentHeader};
use crate::wire::{Head, NodeMessage, Purpose, Receiver, Sender, open_connection};

const GRANT_INTERVAL: Duration = Duration::from_millis(50);

/// The number of a grant, or 0, and the durable txid that the sender knows.
type Confirmation = (u64, Txid);

/// The sequencer's side.
#[derive(Default)]
pub(super) struct Confirmations {
    /// The first slot that is not durable, and the last txids of the durable slots above it.
    slots: Mutex<(u64, BTreeMap<u64, Txid>)>,
    pub durable_txid: watch::Sender<Txid>,
    confirmed_txid: watch::Sender<Txid>,
    lease_end: Mutex<Instant>,
}

/// The standby's side.
#[derive(Clone, Copy, Default)]
pub(super) struct StandbyHead {
    epoch: Epoch,
    txid: Txid,
    granted_number: u64,
    lease_state: LeaseState,
}

/// Waits until the durable segment of `header` may be committed.
pub(super) async fn confirm_segment(active: &ActiveSequencer, header: &SegmentHeader) {
    let (state, environment) = (&active.confirmations, &active.process.environment);
    let mut txid = Txid::ZERO;
    {
        let (next_slot, txids) = &mut *state.slots.lock();
        txids.insert(header.position.slot, header.get_link().last_txid);
        while let Some(last_txid) = txids.remove(next_slot) {
            (txid, *next_slot) = (last_txid, *next_slot + 1);
            state.durable_txid.send_replace(txid);
        }
    }
    let mut confirmed = state.confirmed_txid.subscribe();
    while *confirmed.borrow_and_update() < txid {
        let lease_end = *state.lease_end.lock();
        if environment.get_instant() >= lease_end {
            return;
        }
        drop(environment.timeout_at(lease_end, confirmed.changed()).await);
    }
}

pub(super) async fn serve_confirmations(
    active: &ActiveSequencer,
    sender: Sender<Confirmation>,
    mut receiver: Receiver,
) -> io::Result<()> {
    let (state, process) = (&active.confirmations, &active.process);
    let (mut txids, txid_sender) = (state.durable_txid.subscribe(), sender.clone());
    let _proposals = process.request_environment.spawn_task(async move {
        while txids.changed().await.is_ok() {
            txid_sender.send(&(0, *txids.borrow_and_update()));
        }
    });
    loop {
        let (number, txid): Confirmation = receiver.receive().await?.0;
        state.confirmed_txid.send_modify(|confirmed| *confirmed = txid.max(*confirmed));
        if number > 0 {
            *state.lease_end.lock() =
                process.environment.get_instant() + process.config.lease.mul_f64(1.05);
            sender.send(&(number, *state.durable_txid.borrow()));
        }
    }
}

/// Keeps `process.standby_head` current for the sequencer at `address`.
async fn follow_sequencer(process: Arc<Process>, epoch: Epoch, address: String) -> io::Result<()> {
    let (environment, purpose) = (&process.request_environment, Purpose::Confirmations(epoch));
    let (sender, mut receiver) =
        open_connection(environment, &process.credentials, &address, purpose).await?;
    let _grants = environment.spawn_task(request_grants(process.clone(), epoch, sender.clone()));
    loop {
        let (number, txid): Confirmation = receiver.receive().await?.0;
        process.standby_head.send_modify(|head| {
            if head.epoch == epoch {
                (head.txid, head.granted_number) =
                    (head.txid.max(txid), head.granted_number.max(number));
            }
        });
        sender.send(&(0, txid));
    }
}

async fn request_grants(process: Arc<Process>, epoch: Epoch, sender: Sender<Confirmation>) {
    let environment = process.request_environment.clone();
    for number in 1.. {
        let (process, start) = (process.clone(), environment.get_instant());
        process
            .standby_head
            .send_modify(|head| head.lease_state.started_count += u64::from(head.epoch == epoch));
        sender.send(&(number, Txid::ZERO));
        environment.spawn(async move {
            let name = EpochClaim::get_object_name(epoch.get_next());
            let Err(BucketError::NotFound(_)) =
                process.bucket.get_probe_bucket().get(&name, None).await
            else {
                return;
            };
            let is_settled =
                |head: &StandbyHead| head.epoch != epoch || head.granted_number >= number;
            drop(process.standby_head.subscribe().wait_for(is_settled).await);
            process.standby_head.send_modify(|head| {
                if head.epoch == epoch {
                    head.lease_state.confirm_probe(number, start);
                }
            });
        });
        environment.sleep(GRANT_INTERVAL).await;
    }
}

/// Answers the barriers of a node whose sequencer has `epoch` and `address`.
pub(super) async fn serve_barriers(
    process: Arc<Process>,
    (epoch, address, clock_id): (Epoch, String, String),
    sender: Sender<()>,
    mut receiver: Receiver,
) -> io::Result<()> {
    let is_new_epoch = process.standby_head.send_if_modified(|head| {
        let is_new = head.epoch < epoch;
        if is_new {
            *head = StandbyHead { epoch, ..StandbyHead::default() };
        }
        is_new
    });
    if is_new_epoch {
        let follower = follow_sequencer(process.clone(), epoch, address);
        process.request_environment.spawn(async { drop(follower.await) });
    }
    let shares_clock = clock_id == process.environment.get_clock_id();
    let create_context = |head: &StandbyHead| BarrierContext {
        now: process.environment.get_instant(),
        lease_state: head.lease_state,
        lease: process.config.lease,
        horizon_length: Duration::ZERO,
        shares_clock,
        spans_hosts: !process.config.is_single_host,
    };
    let (mut responder, mut heads) =
        (BarrierResponder::default(), process.standby_head.subscribe());
    while let NodeMessage::Barrier(barrier) = receiver.receive().await?.0 {
        let barrier = responder.record_barrier(barrier, &create_context(&heads.borrow()));
        loop {
            let state = *heads.borrow_and_update();
            if state.epoch != epoch {
                return Ok(());
            }
            let head = Head { committed_txid: state.txid, floor_txid: Txid::ZERO };
            if let Ok(reply) =
                responder.try_answer(&barrier, &create_context(&state), &mut <_>::default(), head)
            {
                break sender.cast_message_type().send(&reply);
            }
            drop(
                process
                    .environment
                    .timeout(process.config.lease, heads.changed())
                    .await
                    .map_err(io::Error::other)?,
            );
        }
    }
    Ok(())
}
