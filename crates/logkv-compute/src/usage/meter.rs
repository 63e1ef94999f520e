//! Counts the reads and watch events that this node sends to clients.
//!
//! The node that has the client's request counts it, so a forwarded read counts once however often it is
//! repeated or hedged between nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use arrayvec::ArrayString;
use logkv_log::usage::{UsageEvents, UsageKind, UsageRows};
use logkv_protocol::limits::MAX_STORED_TENANT_BYTES;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::v1::{Difference, Entry};
use logkv_protocol::{Result, Tenant, TenantHash};
use logkv_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::counters::UsageCounters;
use crate::Session;
use crate::access::tokens::ALL_TENANTS;
use crate::read::Read;

const STRIPE_COUNT: usize = 64;
/// Adding up this many bytes of events takes about 0.1 ms.
const MAX_STRIPE_BYTES: usize = 64 << 10;

static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static STRIPE_INDEX: usize = THREAD_COUNT.fetch_add(1, Relaxed) % STRIPE_COUNT;
}

/// The events of a thread, in cache lines of their own.
#[derive(Default)]
#[repr(align(128))]
struct Stripe(Mutex<UsageEvents>);

pub(crate) struct UsageMeter {
    stripes: Box<[Stripe]>,
    /// Notified when a stripe is full.
    signal: Notify,
    /// The sum of the events that have left the stripes, since the last report.
    counters: Mutex<UsageCounters>,
    /// Whether a report waits for its commit.
    pub(super) has_pending_report: AtomicBool,
}

impl UsageMeter {
    pub fn new(environment: &Environment) -> Arc<Self> {
        Arc::new(Self {
            stripes: (0..STRIPE_COUNT).map(|_| Stripe::default()).collect(),
            signal: Notify::new(),
            counters: Mutex::new(UsageCounters::new(environment)),
            has_pending_report: false.into(),
        })
    }

    #[inline]
    fn add_events(&self, name: &str, kind: UsageKind, count: usize, size_bytes: usize) {
        let mut events = self.stripes[STRIPE_INDEX.with(|index| *index)].0.lock();
        let had_capacity = events.get_size() < MAX_STRIPE_BYTES;
        events.add_events(name, kind, count, size_bytes);
        if had_capacity && events.get_size() >= MAX_STRIPE_BYTES {
            self.signal.notify_one();
        }
    }

    /// Moves the events of each stripe that has at least `min_size_bytes` to the counters.
    fn drain_stripes(&self, min_size_bytes: usize, spare_events: &mut UsageEvents) {
        for stripe in &self.stripes {
            let mut events = stripe.0.lock();
            if events.get_size() >= min_size_bytes {
                std::mem::swap(&mut *events, spare_events);
                drop(events);
                self.counters.lock().add_events(spare_events);
                spare_events.clear_events();
            }
        }
    }

    pub(super) async fn run_aggregation(&self) {
        let mut spare_events = UsageEvents::default();
        loop {
            self.signal.notified().await;
            self.drain_stripes(MAX_STRIPE_BYTES, &mut spare_events);
        }
    }

    /// Returns everything that was counted since the last call, if there is anything.
    pub(super) fn take_rows(&self, environment: &Environment) -> Option<UsageRows> {
        self.drain_stripes(1, &mut UsageEvents::default());
        let counters =
            std::mem::replace(&mut *self.counters.lock(), UsageCounters::new(environment));
        counters.into_rows(environment)
    }
}

/// Counts the transactions that one watch of a client delivers.
pub(crate) struct WatchMeter {
    meter: Arc<UsageMeter>,
    stored_name: Box<str>,
}

impl WatchMeter {
    pub fn count_transactions(&self, transaction_count: usize) {
        if transaction_count > 0 {
            self.meter.add_events(&self.stored_name, UsageKind::WatchEvent, transaction_count, 0);
        }
    }
}

/// What the usage needs of a read once that has its result.
#[derive(Clone)]
pub(crate) struct BilledRead {
    tenant_hash: TenantHash,
    stored_name: ArrayString<MAX_STORED_TENANT_BYTES>,
    /// That of a get.
    key_length: usize,
    /// The read of a condition or an add is part of its write.
    is_condition: bool,
}

impl BilledRead {
    pub fn new(read: &Read) -> Self {
        let Tenant { hash: tenant_hash, name } = read.get_tenant();
        Self {
            tenant_hash,
            stored_name: ArrayString::from(name).expect("a tenant's length is validated"),
            key_length: read.get_key().map_or(0, <[u8]>::len),
            is_condition: read.condition_count.is_some(),
        }
    }
}

/// An answer that is counted only if its caller sends it.
#[derive(Clone)]
#[must_use]
pub struct UncountedAnswer {
    read: BilledRead,
    size_bytes: usize,
}

impl UncountedAnswer {
    pub(crate) fn new(read: BilledRead, outcome: &Outcome) -> Self {
        Self { size_bytes: get_outcome_size(outcome, read.key_length), read }
    }
}

/// Returns the bytes of the keys and values in `outcome`. A get's key has `key_length` bytes.
fn get_outcome_size(outcome: &Outcome, key_length: usize) -> usize {
    let get_entry_size = |entry: &Entry| entry.key.len() + entry.value.len();
    let get_difference_size = |Difference { key, from, to }: &Difference| {
        key.len() + from.iter().chain(to).map(|version| version.value.len()).sum::<usize>()
    };
    match outcome {
        Outcome::Get(get) => get.value.as_ref().map_or(0, |value| key_length + value.len()),
        Outcome::BatchGet(batch) => batch.items.iter().map(get_entry_size).sum(),
        Outcome::Scan(page) => {
            page.items.iter().map(get_entry_size).chain(page.prefixes.iter().map(String::len)).sum()
        }
        Outcome::Diff(page) => page.items.iter().map(get_difference_size).sum(),
        // A sum reads what a scan would return, and a count no value.
        Outcome::Aggregate(page) if page.sum.is_some() => page.size_bytes as usize,
        Outcome::ReverseHistory(page) => {
            page.transactions.iter().map(prost::Message::encoded_len).sum()
        }
        _ => 0,
    }
}

impl Session {
    /// Counts `read_count` answered reads of the stored `tenant`, if they are billed.
    #[inline]
    pub(crate) fn count_reads(&self, tenant: Tenant<'_>, read_count: usize, size_bytes: usize) {
        self.count_bytes(tenant, size_bytes);
        // Rows are permanent, and a read token for all tenants can name any number that do not exist.
        let is_tentative = size_bytes == 0 && self.get_token_tenant() == Some(ALL_TENANTS);
        let kind = if is_tentative { UsageKind::TentativeRead } else { UsageKind::Read };
        if self.is_billed() {
            self.get_state().usage.add_events(tenant.name, kind, read_count, size_bytes);
        }
    }

    /// Counts `read` if it has succeeded.
    pub(crate) fn count_result(&self, read: &BilledRead, result: &Result<Outcome>) {
        if let Ok(outcome) = result {
            self.count_read(read, get_outcome_size(outcome, read.key_length));
        }
    }

    /// Counts `answer`, and its keys and values if the response `has_body`.
    pub fn count_answer(&self, answer: &UncountedAnswer, has_body: bool) {
        self.count_read(&answer.read, if has_body { answer.size_bytes } else { 0 });
    }

    #[inline]
    fn count_read(&self, read: &BilledRead, size_bytes: usize) {
        if !read.is_condition {
            let tenant = Tenant { hash: read.tenant_hash, name: &read.stored_name };
            self.count_reads(tenant, 1, size_bytes);
        }
    }

    /// Counts a transaction of the stored `tenant` that the feed of all tenants delivers, like one of a watch.
    pub(crate) fn count_feed_transaction(&self, tenant: Tenant<'_>) {
        if self.is_billed() {
            self.get_state().usage.add_events(tenant.name, UsageKind::WatchEvent, 1, 0);
        }
    }

    /// Returns the meter for a watch of the stored `tenant`, if it is billed.
    pub(crate) fn create_watch_meter(&self, tenant: Tenant<'_>) -> Option<WatchMeter> {
        let meter = self.is_billed().then(|| self.get_state().usage.clone())?;
        Some(WatchMeter { meter, stored_name: tenant.name.into() })
    }
}
