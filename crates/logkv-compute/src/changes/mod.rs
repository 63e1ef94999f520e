//! Watches and replays.
//!
//! A *topic* is a tenant and a selector. Its transactions come from this node's replica, through the
//! [`Dispatcher`], or from another node's, through one relay that all its watches here share. A watch
//! subscribes to its topic, replays the transactions before the subscription, and then reads its
//! mailbox. Whenever the subscription is lost, it repeats these steps from its last txid.

mod budget;
mod dispatcher;
mod encoding;
mod mailbox;
mod multiplexer;
mod outbox;
mod page_store;
mod read_ahead;
mod relay;
mod remote_replay;
mod replay;
mod subscribers;
mod topics;
mod watch;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use logkv_protocol::v1::{self, Scope};
use logkv_protocol::validation::validate_selector;
use logkv_protocol::{KeySelector, Result, Tenant, TenantHash};
use tokio::sync::Semaphore;

use self::budget::BufferBudget;
pub(crate) use self::dispatcher::Dispatcher;
pub use self::encoding::EncodedBatch;
pub(crate) use self::mailbox::SubscriptionEnd;
use self::page_store::PageStore;
use self::relay::Relays;
use crate::Session;

/// The pages that all replays of a node read at once, and that they may read ahead.
const MAX_PAGE_READS: usize = 256;
const MAX_READ_AHEAD_PAGES: usize = 64;
/// The limit on undelivered pages, as a multiple of one watch's buffer.
const PAGE_BUFFER_MULTIPLE: usize = 32;

/// The transactions that a watch or a replay follows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Topic {
    tenant_hash: TenantHash,
    /// The stored name.
    tenant: Box<str>,
    selector: KeySelector,
}

impl Topic {
    fn get_tenant(&self) -> Tenant<'_> {
        Tenant { hash: self.tenant_hash, name: &self.tenant }
    }
}

/// What the watches and replays of one node share.
pub(crate) struct ChangeResources {
    buffers: Arc<BufferBudget>,
    relays: Relays,
    page_reads: Semaphore,
    pages: Arc<PageStore>,
    read_ahead_pages: Arc<Semaphore>,
    outbox_count: AtomicU64,
}

impl ChangeResources {
    pub fn new(watch_buffer_bytes: usize) -> Self {
        Self {
            buffers: Arc::new(BufferBudget::new(watch_buffer_bytes)),
            relays: Relays::default(),
            page_reads: Semaphore::new(MAX_PAGE_READS),
            pages: PageStore::new(PAGE_BUFFER_MULTIPLE * watch_buffer_bytes),
            read_ahead_pages: Arc::new(Semaphore::new(MAX_READ_AHEAD_PAGES)),
            outbox_count: 0.into(),
        }
    }

    /// Returns the bytes of the pages that were read and are not delivered yet.
    pub fn get_undelivered_size(&self) -> usize {
        self.pages.get_size()
    }

    fn create_outbox_id(&self) -> u64 {
        self.outbox_count.fetch_add(1, Relaxed) + 1
    }
}

impl Session {
    fn authorize_topic(&self, tenant: &str, selector: Option<v1::Selector>) -> Result<Arc<Topic>> {
        self.check_token()?;
        let selector = KeySelector::from(selector);
        validate_selector(&selector)?;
        let tenant = self.authorize_keys(tenant, Scope::Read, [selector.as_str()])?;
        let stored_name = self.find_stored_name(tenant)?.unwrap_or_else(|| tenant.name.into());
        Ok(Arc::new(Topic { tenant_hash: tenant.hash, tenant: stored_name, selector }))
    }
}
