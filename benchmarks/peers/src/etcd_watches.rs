//! Carries a connection's watches on one etcd stream, as etcd's own client does.

use std::collections::HashMap;
use std::sync::Arc;

use etcd_client::{EventType, WatchClient, WatchOptions, WatchResponse, WatchResponseStream};
use futures::StreamExt;
use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::stream::BoxStream;
use logkv_client::{Error, KeySelector, Result, v1};
use parking_lot::Mutex;

use crate::etcd::get_revision;
use crate::requests::{convert_error, get_txid, join_key, strip_tenant};

struct Subscriber {
    batches: UnboundedSender<Result<v1::ChangeBatch>>,
    after_txid: Option<u64>,
}

/// By watch ID. A stream that has failed drops them, which ends their watches.
type Subscribers = Mutex<HashMap<i64, Subscriber>>;
type OpenRequest = (Vec<u8>, WatchOptions, Subscriber);

pub struct WatchMultiplexer(UnboundedSender<OpenRequest>);

impl WatchMultiplexer {
    pub fn start(client: WatchClient) -> Self {
        let (sender, requests) = mpsc::unbounded();
        tokio::spawn(async {
            if let Err(error) = run_stream(client, requests).await {
                eprintln!("warning: an etcd watch stream failed: {error}");
            }
        });
        Self(sender)
    }

    /// A watch that is dropped stays open in etcd until the run ends.
    pub fn open_watch(
        &self,
        request: v1::WatchRequest,
    ) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        let (after_txid, selector) =
            (get_txid(request.after.as_ref()), KeySelector::from(request.selector));
        let mut options =
            WatchOptions::new().with_start_revision(after_txid.map_or(0, |txid| txid as i64 + 1));
        if matches!(selector, KeySelector::Prefix(_)) {
            options = options.with_prefix();
        }
        let (batches, receiver) = mpsc::unbounded();
        let key = join_key(&request.tenant, selector.as_str());
        self.0.unbounded_send((key, options, Subscriber { batches, after_txid })).ok();
        receiver.boxed()
    }
}

async fn run_stream(
    mut client: WatchClient,
    requests: UnboundedReceiver<OpenRequest>,
) -> Result<()> {
    let subscribers = Arc::new(Subscribers::default());
    let mut requests =
        requests.zip(futures::stream::iter(1..)).map(|((key, options, subscriber), id)| {
            subscribers.lock().insert(id, subscriber);
            (key, options.with_watch_id(id))
        });
    let Some((key, options)) = requests.next().await else { return Ok(()) };
    let (mut sender, responses) =
        client.watch(key, Some(options)).await.map_err(convert_error)?.split();
    let send_requests = async {
        while let Some((key, options)) = requests.next().await {
            sender.watch(key, Some(options)).await.map_err(convert_error)?;
        }
        Ok(())
    };
    tokio::select! {
        result = send_requests => result,
        result = deliver_responses(responses, &subscribers) => result,
    }
}

async fn deliver_responses(
    mut responses: WatchResponseStream,
    subscribers: &Subscribers,
) -> Result<()> {
    while let Some(response) = responses.message().await.map_err(convert_error)? {
        if let Some(subscriber) = subscribers.lock().get(&response.watch_id()) {
            subscriber
                .batches
                .unbounded_send(convert_response(&response, subscriber.after_txid))
                .ok();
        }
    }
    Ok(())
}

fn convert_response(response: &WatchResponse, after_txid: Option<u64>) -> Result<v1::ChangeBatch> {
    if response.canceled() {
        return Err(Error::unavailable(format!(
            "etcd cancelled the watch: {}",
            response.cancel_reason()
        )));
    }
    let mut transactions = Vec::<v1::Transaction>::new();
    for (event, row) in response.events().iter().filter_map(|event| Some((event, event.kv()?))) {
        let value = (event.event_type() == EventType::Put).then(|| row.value().to_vec().into());
        let (txid, change) = (
            row.mod_revision() as u64,
            v1::Mutation::put_or_delete(strip_tenant(row.key()), value),
        );
        match transactions.last_mut().filter(|last| last.txid == txid) {
            Some(last) => last.changes.push(change),
            None => transactions.push(v1::Transaction {
                txid,
                changes: vec![change],
                ..Default::default()
            }),
        }
    }
    // Only the response that confirms a watch has no events.
    let start_txid = after_txid.unwrap_or(get_revision(response.header()));
    let resume_txid = transactions.last().map_or(start_txid, |last| last.txid);
    Ok(v1::ChangeBatch { transactions, resume_txid, ..Default::default() })
}
