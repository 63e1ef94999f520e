//! What the watches and replays of one node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use logkv_protocol::limits::MAX_FEEDS_PER_NODE;
use logkv_runtime::Environment;
use tokio::sync::Semaphore;

use super::budget::BufferBudget;
use super::page_store::PageStore;
use super::relay::Relays;
use super::wake_queue::WakeQueue;
use crate::memory::FairSemaphore;

/// The pages that all replays of a node read at once, and that they may read ahead.
const MAX_PAGE_READS: usize = 256;
const MAX_READ_AHEAD_PAGES: usize = 64;
/// The limit on undelivered pages, as a multiple of one watch's buffer.
const PAGE_BUFFER_MULTIPLE: usize = 32;

pub(crate) struct ChangeResources {
    pub(super) buffers: Arc<BufferBudget>,
    pub(super) wake_queue: Arc<WakeQueue>,
    pub(super) relays: Relays,
    pub(super) page_reads: FairSemaphore,
    pub(super) pages: Arc<PageStore>,
    pub(super) read_ahead_pages: Arc<Semaphore>,
    pub(super) outbox_count: AtomicU64,
    /// A permit for each open feed of all tenants.
    pub(super) feeds: Arc<Semaphore>,
}

impl ChangeResources {
    pub fn new(environment: &Environment, watch_buffer_bytes: usize) -> Self {
        Self {
            buffers: Arc::new(BufferBudget::new(watch_buffer_bytes)),
            wake_queue: WakeQueue::new(environment),
            relays: Relays::default(),
            page_reads: FairSemaphore::new(MAX_PAGE_READS),
            pages: PageStore::new(PAGE_BUFFER_MULTIPLE * watch_buffer_bytes),
            read_ahead_pages: Arc::new(Semaphore::new(MAX_READ_AHEAD_PAGES)),
            outbox_count: 0.into(),
            feeds: Arc::new(Semaphore::new(MAX_FEEDS_PER_NODE)),
        }
    }

    pub fn count_feeds(&self) -> usize {
        MAX_FEEDS_PER_NODE - self.feeds.available_permits()
    }

    /// Returns the bytes of the pages that were read and are not delivered yet.
    pub fn get_undelivered_size(&self) -> usize {
        self.pages.get_size()
    }

    pub(super) fn create_outbox_id(&self) -> u64 {
        self.outbox_count.fetch_add(1, Relaxed) + 1
    }
}
