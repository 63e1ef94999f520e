//! A connection to one source of slices, which all of a node's shards share.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::wire::{Credentials, Purpose, SliceOutcome, SliceReply, open_connection};
use logkv_runtime::{Environment, Task};
use tokio::sync::{mpsc, oneshot};

use super::lanes::SliceQuery;

/// The connection closes after a period of this length in which it had no request.
const IDLE_PERIOD: Duration = Duration::from_secs(5);

type Reply<Q> = Result<(<Q as SliceQuery>::Summary, Bytes), SliceOutcome>;
type Request<Q> = (Q, oneshot::Sender<Reply<Q>>);

pub(super) struct SourceConnection<Q: SliceQuery> {
    requests: mpsc::UnboundedSender<Request<Q>>,
    _task: Task,
}

impl<Q: SliceQuery> SourceConnection<Q> {
    pub fn open(
        environment: Environment,
        credentials: Credentials,
        (address, purpose): (String, Purpose),
        write_interval: Duration,
    ) -> Self {
        let (requests, queue) = mpsc::unbounded_channel();
        let _task = environment.clone().spawn_task(async move {
            if let Err(error) = run_connection(
                &environment,
                &credentials,
                (&address, purpose),
                write_interval,
                queue,
            )
            .await
            {
                tracing::debug!(%error, address, "lost a source of slices");
            }
        });
        Self { requests, _task }
    }

    pub fn is_closed(&self) -> bool {
        self.requests.is_closed()
    }

    /// Returns the unverified reply. The channel closes if the connection does.
    pub fn request_slice(&self, query: Q) -> oneshot::Receiver<Reply<Q>> {
        let (reply_sender, reply) = oneshot::channel();
        drop(self.requests.send((query, reply_sender)));
        reply
    }
}

async fn run_connection<Q: SliceQuery>(
    environment: &Environment,
    credentials: &Credentials,
    (address, purpose): (&str, Purpose),
    write_interval: Duration,
    mut requests: mpsc::UnboundedReceiver<Request<Q>>,
) -> io::Result<()> {
    let (sender, mut receiver) =
        open_connection::<(u64, Q)>(environment, credentials, address, purpose).await?;
    sender.set_write_interval(write_interval);
    let (mut pending, mut last_id, mut idle_id) = (BTreeMap::new(), 0, 0);
    let mut period = environment.sleep(IDLE_PERIOD);
    loop {
        tokio::select! {
            biased;
            Some((query, reply_sender)) = requests.recv() => {
                last_id += 1;
                sender.send(&(last_id, query));
                pending.insert(last_id, reply_sender);
            }
            outcome = receiver.wait_for_message() => {
                outcome?;
                let (((id, outcome), summary), bytes) =
                    receiver.receive::<(SliceReply, Q::Summary)>().await?;
                let reply = (outcome == SliceOutcome::Found).then_some((summary, bytes)).ok_or(outcome);
                drop(pending.remove(&id).map(|reply_sender| reply_sender.send(reply)));
            }
            () = &mut period => {
                pending.retain(|_, reply_sender| !reply_sender.is_closed());
                if std::mem::replace(&mut idle_id, last_id) == last_id && pending.is_empty() {
                    return Ok(());
                }
                period = environment.sleep(IDLE_PERIOD);
            }
        }
    }
}
