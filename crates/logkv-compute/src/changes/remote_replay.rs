//! The catch-up of a watch from another node's replica.
//!
//! Each history stream takes a connection, so their number is limited. A task reads one chunk and then
//! releases its permit, so a watch whose consumer does not read blocks no other watch.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::{Error, Result, Txid};
use logkv_runtime::Environment;
use tokio::sync::Semaphore;

use super::encoding::EncodedBatch;
use super::replay::BatchStream;

const CHUNK_SIZE_BYTES: usize = 4 << 20;

/// Replays `(after, through]`. `open_stream` replays from its argument, exclusive, to `through`.
pub(super) fn replay_in_chunks(
    environment: Environment,
    permits: Arc<Semaphore>,
    (after, through): (Txid, Txid),
    open_stream: impl Fn(Txid) -> BatchStream + Clone + Send + 'static,
) -> BatchStream {
    let chunks = stream::try_unfold(after, move |after| {
        let (permits, open_stream) = (permits.clone(), open_stream.clone());
        let read = async move {
            let _permit = permits.acquire().await;
            read_chunk(open_stream(after), (after, through)).await
        };
        let task = (after < through).then(|| environment.spawn_task(read));
        async move {
            let Some(task) = task else { return Ok::<_, Error>(None) };
            let batches = task.await?;
            let end = batches.last().map(|batch| batch.resume_txid);
            Ok(end.map(|end| (stream::iter(batches).map(Ok::<_, Error>), end)))
        }
    });
    chunks.try_flatten().boxed()
}

/// Returns the first batches that advance beyond `after`.
async fn read_chunk(
    mut source: BatchStream,
    (after, through): (Txid, Txid),
) -> Result<Vec<EncodedBatch>> {
    let (mut batches, mut size_bytes) = (Vec::new(), 0);
    while let Some(batch) = source.try_next().await? {
        size_bytes += batch.get_size();
        // A stream that is read to its end leaves its connection for reuse.
        let is_full = size_bytes >= CHUNK_SIZE_BYTES && batch.resume_txid < through;
        batches.extend((batch.resume_txid > after).then_some(batch));
        if is_full {
            break;
        }
    }
    Ok(batches)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use logkv_protocol::v1;
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn open_streams_are_limited_and_an_unread_replay_holds_no_permit() {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let (permits, connections) = (Arc::new(Semaphore::new(2)), Arc::new(Semaphore::new(2)));
        let open_stream = move |after: Txid| {
            let connection = connections.clone().try_acquire_owned().expect("over 2 open streams");
            let batches = stream::iter(after.0..=10).then(async |resume_txid| {
                tokio::time::sleep(Duration::from_millis(10)).await;
                let changes = vec![v1::Mutation::put("k", "v".repeat(1 << 20))];
                let transactions = vec![v1::Transaction { changes, ..Default::default() }];
                Ok(v1::ChangeBatch { resume_txid, transactions, ..Default::default() }.into())
            });
            batches.inspect(move |_| assert_eq!(connection.num_permits(), 1)).boxed()
        };
        let start_replay = || {
            let range = (Txid(0), Txid(10));
            replay_in_chunks(environment.clone(), permits.clone(), range, open_stream.clone())
        };
        let mut unread = [start_replay(), start_replay()];
        assert!(
            unread
                .iter_mut()
                .all(|replay| futures::FutureExt::now_or_never(replay.next()).is_none())
        );
        let read_txids =
            |_| start_replay().map_ok(|batch| batch.resume_txid.0).try_collect::<Vec<_>>();
        let replays = futures::future::try_join_all((0..8).map(read_txids));
        let actual = tokio::time::timeout(Duration::from_secs(60), replays).await.unwrap().unwrap();
        assert_eq!(actual, vec![Vec::from_iter(1..=10); 8]);
    }
}
