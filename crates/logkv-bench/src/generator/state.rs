//! The state of one thread, which its tasks share.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};

use logkv_check::{Record, Rule};
use logkv_client::v1::WriteResponse;
use logkv_client::v1::request::Operation;
use logkv_client::v1::response::Outcome;
use logkv_client::{Error, ResponseSink, Result};
use logkv_runtime::SlotTable;
use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use smallvec::SmallVec;

use super::frontier::Frontier;
use super::inbox::Message;
use super::scans::ScanProgress;
use super::{Recorder, Settings, Shared};
use crate::clock::Clock;
use crate::dataset::{Tenant, ValueEncoder, ValueId, ValueSizes};
use crate::history::HistorySender;
use crate::measurement::Metric;
use crate::plan::{Step, Write};
use crate::verifier::{Peers, Verifier, Version};

/// An operation, which may take several requests.
#[derive(Clone, Copy)]
pub struct Call {
    pub scheduled_us: u64,
    pub tenant: u32,
    pub metric: Metric,
}

/// Which txid a read must name.
#[derive(Clone, Copy)]
pub enum Snapshot {
    Latest { min_txid: u64 },
    AsOf(u64),
}

pub struct PendingWrite {
    pub write: Write,
    pub values: SmallVec<[ValueId; 4]>,
    pub size_bytes: usize,
    /// The version that the key must have immediately before the write.
    pub condition: Option<Version>,
    /// Its txid must be above this one.
    pub visible_txid: u64,
    pub round: u64,
}

pub enum Work {
    Write(PendingWrite),
    Get { key: u32, snapshot: Snapshot },
    GetAbsent { key: u32, snapshot: Snapshot },
    Update { key: u32, snapshot: Snapshot, is_conditional: bool },
    BatchGet { keys: std::ops::Range<u32>, snapshot: Snapshot },
    Scan(Box<ScanProgress>),
    CompanionWrite { size_bytes: usize },
}

pub struct PendingRequest {
    pub call: Call,
    pub work: Work,
    /// `Some` for a sampled tenant.
    pub record: Option<Box<Record>>,
}

/// The progress of the load phase.
#[derive(Default)]
pub struct LoadState {
    pub request_count: u64,
    pub pending_key_count: usize,
    pub pending_size_bytes: usize,
    /// Since the last tick.
    pub written_key_count: u64,
    /// Failed writes, which are sent again.
    pub retries: Vec<Step>,
    /// The first error since the last success, and its time.
    pub failure: Option<(Error, u64)>,
}

pub struct ThreadState {
    pub clock: Clock,
    pub tenants: Arc<[Tenant]>,
    pub has_txids: bool,
    pub encoder: ValueEncoder,
    pub value_sizes: ValueSizes,
    pub random: SmallRng,
    pub frontier: Frontier,
    pub verifier: Verifier,
    pub recorder: Recorder,
    /// By tag.
    pub pending: SlotTable<PendingRequest>,
    /// The tag, the response and its time, for the writes that the model does not have yet.
    pub acknowledgements: Vec<(u64, WriteResponse, u64)>,
    /// The same, for the other responses that are not checked yet.
    pub responses: Vec<(u64, Result<Outcome>, u64)>,
    /// The requests that the next tick submits.
    pub outbox: Vec<(u64, Operation)>,
    pub load: LoadState,
    pub started_stream_count: usize,
    /// Watches that are not live yet and replays in progress, except for slow subscribers.
    pub awaited_stream_count: usize,
    published_violation_count: u64,
}

/// Besides its own thread, only a stream that is created or ends locks the state.
pub struct ThreadHandle {
    state: Mutex<ThreadState>,
    /// See [`Shared::visible_txid`].
    pub visible_txid: Arc<AtomicU64>,
    pub inbox: Sender<Message>,
    messages: Mutex<Receiver<Message>>,
}

impl ThreadHandle {
    pub fn new(state: ThreadState, shared: &Shared) -> Self {
        let (inbox, messages) = channel();
        Self {
            state: Mutex::new(state),
            visible_txid: shared.visible_txid.clone(),
            inbox,
            messages: Mutex::new(messages),
        }
    }

    /// Locks the state, with every message of the inbox and every response to a read applied.
    pub fn lock_state(&self) -> MutexGuard<'_, ThreadState> {
        let mut state = self.state.lock();
        state.apply_responses();
        for message in self.messages.lock().try_iter() {
            match message {
                Message::Observations(observations) => {
                    state.verifier.add_observations(observations)
                }
                Message::Update(update) => update(&mut state),
            }
        }
        state
    }
}

impl ResponseSink for ThreadHandle {
    fn complete_request(&self, tag: u64, result: Result<Outcome>) {
        self.state.lock().receive_response(tag, result);
    }
}

impl ThreadState {
    pub fn new(
        owned_tenants: Range<u32>,
        peers: Option<Peers>,
        settings: &Settings,
        shared: &Shared,
        has_txids: bool,
    ) -> Self {
        let tenants = settings.tenants.clone();
        let (peer_index, peer_count) =
            peers.as_ref().map_or((0, 1), |peers| (peers.own_index, peers.count_threads()));
        let thread_id = u64::from(owned_tenants.start) << 32 | peer_index as u64;
        Self {
            clock: settings.clock,
            has_txids,
            encoder: ValueEncoder::new(peer_index, peer_count),
            value_sizes: settings.value_sizes,
            random: SmallRng::seed_from_u64(settings.seed ^ thread_id),
            frontier: Frontier::new(
                settings.initial_txid,
                settings.max_age_us,
                shared.visible_txid.clone(),
            ),
            verifier: Verifier::new(tenants.clone(), owned_tenants, peers, settings.clock),
            recorder: Recorder::new(tenants.clone(), settings.duration_us),
            tenants,
            pending: SlotTable::default(),
            acknowledgements: Vec::new(),
            responses: Vec::new(),
            outbox: Vec::new(),
            load: LoadState::default(),
            started_stream_count: 0,
            awaited_stream_count: 0,
            published_violation_count: 0,
        }
    }

    /// Does one tick's part of the comparison of the answers with the acknowledged writes.
    pub fn verify_answers(&mut self) {
        self.apply_acknowledgements();
        self.verifier.exchange_outcomes(self.frontier.get_oldest_txid());
        self.verifier.verify_rounds(&mut self.recorder);
    }

    /// Hands the results over to the coordinator, without waiting for it unless `is_final`.
    pub fn publish_results(&mut self, shared: &Shared, history: &HistorySender, is_final: bool) {
        let key_count = std::mem::take(&mut self.load.written_key_count);
        shared.loaded_key_count.fetch_add(key_count, Ordering::Relaxed);
        let count = self.recorder.findings.count_violations();
        let new_count = count - std::mem::replace(&mut self.published_violation_count, count);
        shared.violation_count.fetch_add(new_count, Ordering::Relaxed);
        history.send_records(std::mem::take(&mut self.recorder.history));
        let timeline =
            if is_final { Some(shared.timeline.lock()) } else { shared.timeline.try_lock() };
        if let Some(mut timeline) = timeline {
            timeline.merge_from(&std::mem::take(&mut self.recorder.timeline));
        }
    }

    /// Returns the ID of `value`, or `None` after reporting that no write produced it.
    pub fn identify_value(
        &mut self,
        tenant: u32,
        key: u32,
        value: Option<&[u8]>,
        rule: Rule,
    ) -> Option<ValueId> {
        let id = self.tenants[tenant as usize].identify_value(key, value);
        id.map_err(|message| self.recorder.add_violation(rule, tenant, &message)).ok()
    }

    pub fn check_snapshot(&mut self, tenant: u32, snapshot: Snapshot, read_txid: u64) {
        match snapshot {
            _ if !self.has_txids => {}
            Snapshot::Latest { min_txid } if read_txid < min_txid => {
                let message = format!(
                    "a latest read was answered at txid {read_txid}, but txid {min_txid} had been \
                     seen before it began"
                );
                self.recorder.add_violation(Rule::StaleRead, tenant, &message);
            }
            Snapshot::Latest { .. } => self.frontier.observe_txid(read_txid),
            Snapshot::AsOf(txid) if txid != read_txid => {
                let message = format!("a read as of txid {txid} was answered at txid {read_txid}");
                self.recorder.add_violation(Rule::WrongSnapshot, tenant, &message);
            }
            Snapshot::AsOf(_) => {}
        }
    }
}
