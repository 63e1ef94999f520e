//! Watches and replays, which resume on any node after the last txid that the caller received.

mod multiplexer;
mod replay;
mod resume;

use futures::stream::BoxStream;
use logkv_protocol::{Result, v1};
pub(crate) use multiplexer::Multiplexer;
use resume::{ChangeRequest, ChangeStream};

use crate::Client;

impl Client {
    /// Follows the transactions after a point, without end, and without gaps or repeats.
    ///
    /// The watch opens when the stream is first polled. The first batch has no transactions, and
    /// its `resume_txid` is the starting point. Opening is subject to the timeout; after that the
    /// watch resumes for as long as it takes, also after `slow_subscriber`. An error, such as
    /// `history_expired`, is the last item.
    pub fn watch(&self, request: v1::WatchRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        ChangeStream::start(self, ChangeRequest::Watch(request))
    }

    /// Like [`Self::watch`], but the first failure of any kind ends the stream with an error.
    pub fn watch_once(
        &self,
        request: v1::WatchRequest,
    ) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        ChangeStream::start(self, ChangeRequest::WatchOnce(request))
    }

    /// Replays the transactions of a txid range. The stream ends without an error only if it is
    /// complete. It fails if its retries make no progress within the timeout.
    pub fn history(
        &self,
        request: v1::HistoryRequest,
    ) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        ChangeStream::start(self, ChangeRequest::History(request))
    }
}
