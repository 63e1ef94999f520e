//! The connection that carries one shard's slices.
//!
//! It is ordered and belongs to one epoch, and the sequencer sends a mark only after the slices that
//! it covers. A new connection starts from the last mark, so no slice is missed or applied twice.

use std::io;
use std::sync::Arc;

use logkv_protocol::Txid;
use parking_lot::Mutex;

use super::{Link, Shared};
use crate::record::verify_slice;
use crate::shard::{ShardId, ShardSink};
use crate::wire::{Head, Purpose, ShardMessage, open_connection};

pub(super) async fn run_subscription(
    shared: Arc<Shared>,
    shard_id: ShardId,
    sink: Arc<dyn ShardSink>,
) {
    let applied_txid = Mutex::new(None);
    shared.follow_link(|link| receive_shard(&shared, link, shard_id, &*sink, &applied_txid)).await;
}

async fn receive_shard(
    shared: &Shared,
    link: Link,
    shard_id: ShardId,
    sink: &dyn ShardSink,
    applied: &Mutex<Option<Txid>>,
) -> io::Result<()> {
    let applied_txid = *applied.lock();
    if applied_txid.is_some() {
        sink.discard_uncommitted();
    }
    let purpose = Purpose::Shard { epoch: link.epoch, shard_id, applied_txid };
    let (_, mut receiver) =
        open_connection::<()>(&shared.environment, &shared.credentials, &link.address, purpose)
            .await?;
    loop {
        match receiver.receive().await? {
            (ShardMessage::Reset(state, floor_txid), _) => {
                shared.record_head(Head { committed_txid: state.watermark, floor_txid });
                sink.reset(&state);
                *applied.lock() = Some(state.watermark);
            }
            (ShardMessage::Slice, slice) => {
                verify_slice(&slice).map_err(io::Error::other)?;
                sink.append_slice(slice);
            }
            (ShardMessage::Commit(txid), _) => {
                shared.record_head(Head { committed_txid: txid, floor_txid: Txid::ZERO });
                sink.commit(txid);
                *applied.lock() = Some(txid);
            }
            (ShardMessage::State(state, floor_txid), _) => {
                shared.record_head(Head { committed_txid: floor_txid, floor_txid });
                sink.update_state(&state);
            }
            (ShardMessage::End, _) => return Ok(()),
        }
    }
}
