//! Watches and replays, which resume on any node after the last txid that the caller received.

mod multiplexer;
mod multiplexer_state;
mod relocation;
mod replay;
mod resume;
mod subscribers;

use std::sync::Arc;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use logkv_protocol::{Error, Result, v1};
pub(crate) use multiplexer_state::Multiplexer;
use resume::{ChangeRequest, ChangeStream};
pub use subscribers::WatchSink;

use crate::Client;

impl Client {
    /// Follows the transactions after a point, without end, and without gaps or repeats.
    ///
    /// The watch opens when the stream is first polled. The first batch has no transactions, and
    /// its `resume_txid` is the starting point. Opening is subject to the timeout; after that the
    /// watch resumes for as long as it takes, also after `slow_subscriber`, and follows its
    /// shard to another node. An error, such as `history_expired`, is the last item.
    pub fn watch(&self, request: v1::WatchRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        ChangeStream::start(self, ChangeRequest::Watch(request))
    }

    /// Like [`Self::watch`], but passes each batch to `sink` with `tag`, and returns the error that ends
    /// the watch. Once the future is dropped, `sink` receives no more of its batches.
    ///
    /// One call of `sink` carries the batches of many watches, and no task wakes for them. That takes
    /// less processor time for thousands of watches, but a slow sink delays all of them.
    pub fn run_watch(
        &self,
        request: v1::WatchRequest,
        tag: u64,
        sink: Arc<dyn WatchSink>,
    ) -> impl Future<Output = Error> + Send + use<> {
        ChangeStream::new(self, ChangeRequest::Watch(request)).feed_sink(tag, sink)
    }

    /// Like [`Self::watch`], but the first failure of any kind ends the stream with an error.
    pub fn watch_once(
        &self,
        request: v1::WatchRequest,
    ) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        ChangeStream::start(self, ChangeRequest::WatchOnce(request))
    }

    /// Follows the transactions of all tenants in one partition, without gaps or repeats. It needs a token for all
    /// tenants.
    ///
    /// It resumes like [`Self::watch`], or with `through` like [`Self::history`].
    pub fn changes(
        &self,
        request: v1::ChangesRequest,
    ) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        ChangeStream::start(self, ChangeRequest::Feed(request))
    }

    /// Replays the transactions of a txid range. The stream ends without an error only if it is
    /// complete. It fails if its retries make no progress within the timeout.
    pub fn history(
        &self,
        request: v1::HistoryRequest,
    ) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        ChangeStream::start(self, ChangeRequest::History(request))
    }

    /// Returns the signed digest of the transactions that [`Self::history`] would replay.
    pub async fn get_digest(&self, mut request: v1::HistoryRequest) -> Result<v1::Digest> {
        request.digest.get_or_insert_default().omits_transactions = true;
        let digest =
            self.history(request).try_fold(None, async |_, batch| Ok(batch.digest)).await?;
        let message = "a node of release 0.5 has served the range, and signs no digest";
        digest.map(|digest| *digest).ok_or_else(|| Error::unavailable(message))
    }
}
