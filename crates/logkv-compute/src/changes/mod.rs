//! Watches, replays and the [feed of all tenants](all_tenants).
//!
//! A *topic* is a tenant and a selector. Its transactions come from this node's replica, through the
//! [`Dispatcher`], or from another node's, through one relay that all its watches here share. A watch
//! subscribes to its topic, replays the transactions before the subscription, and then reads its
//! mailbox. Whenever the subscription is lost, it repeats these steps from its last txid.

mod all_tenants;
mod budget;
mod digests;
mod dispatcher;
mod encoding;
mod history;
mod mailbox;
mod multiplexer;
mod outbox;
mod page_store;
mod prefix_conditions;
mod read_ahead;
mod relay;
mod remote_replay;
mod replay;
mod resources;
mod subscribers;
mod topics;
mod upstream;
mod wake_queue;
mod watch;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use logkv_protocol::Result;
use logkv_protocol::v1;

pub(crate) use self::digests::{DigestKeys, record_public_keys};
pub(crate) use self::dispatcher::Dispatcher;
pub use self::encoding::EncodedBatch;
pub(crate) use self::history::resolve_range;
use self::mailbox::Mailbox;
pub(crate) use self::mailbox::SubscriptionEnd;
use self::replay::BatchStream;
pub(crate) use self::resources::ChangeResources;
use crate::Session;
use crate::statistics::record_error;

impl Session {
    /// Follows the transactions after a point. The first batch has none, and names that point.
    pub async fn watch(&self, request: v1::WatchRequest) -> Result<BatchStream> {
        let mailbox = Mailbox::new(self.get_state().changes.buffers.clone(), None);
        record_stream_errors(watch::open_watch(self, request, mailbox).await)
    }

    /// Runs the watches that `commands` open, each with its own flow control. Returns
    /// [`v1::WatchUpdateBatch`] messages in gRPC's framing.
    pub fn multiplex_watches(
        &self,
        commands: BoxStream<'static, Result<v1::WatchCommandBatch>>,
    ) -> BoxStream<'static, Result<Bytes>> {
        multiplexer::multiplex_watches(self, commands)
    }

    /// Returns `progress_mark` to be sent again, or the error that ends its stream instead.
    pub fn create_heartbeat(&self, progress_mark: &EncodedBatch) -> Result<EncodedBatch> {
        self.check_token().map_err(|error| error.with_resume_txid(progress_mark.resume_txid))?;
        Ok(progress_mark.clone())
    }

    /// Follows one partition of the transactions of all tenants. The first batch has none, and names the range.
    pub async fn changes(&self, request: v1::ChangesRequest) -> Result<BatchStream> {
        record_stream_errors(all_tenants::open_feed(self, request).await)
    }

    /// Replays the transactions of a txid range. The first batch has none, and names the range.
    pub async fn history(&self, request: v1::HistoryRequest) -> Result<BatchStream> {
        record_stream_errors(history::open_history(self, request, None).await)
    }
}

/// Counts the error that refuses a stream or ends it.
fn record_stream_errors(outcome: Result<BatchStream>) -> Result<BatchStream> {
    Ok(outcome.inspect_err(record_error)?.inspect_err(record_error).boxed())
}
