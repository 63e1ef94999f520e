//! The slices that the shards' connections have received ahead of their commit.
//!
//! A latest read needs the shard's slices up to its barrier's txid. They arrive an upload's time before
//! that txid is committed, so the barrier's reply makes them readable. Otherwise the read would wait
//! for the shard's own commit mark, which is behind other slices and watches (journal/thread-pools.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use logkv_log::format::Epoch;
use logkv_log::shard::ShardSink;
use logkv_protocol::Txid;

struct Connection {
    epoch: Epoch,
    sink: Arc<dyn ShardSink>,
    /// The sink has every slice of `epoch`'s log up to this txid.
    received_txid: Txid,
    /// The highest txid that was passed to [`ShardSink::mark_durable`].
    durable_txid: Txid,
}

#[derive(Default)]
pub(super) struct ReceivedSlices {
    connections: BTreeMap<u64, Connection>,
    last_id: u64,
}

impl ReceivedSlices {
    /// Returns the ID of a new connection to the sequencer of `epoch`.
    pub fn add_connection(&mut self, epoch: Epoch, sink: Arc<dyn ShardSink>) -> u64 {
        let (received_txid, durable_txid) = Default::default();
        self.last_id += 1;
        self.connections
            .insert(self.last_id, Connection { epoch, sink, received_txid, durable_txid });
        self.last_id
    }

    /// Returns the txid up to which the connection's slices were marked as durable.
    pub fn remove_connection(&mut self, id: u64) -> Txid {
        self.connections.remove(&id).map_or(Txid::ZERO, |connection| connection.durable_txid)
    }

    /// Records that the sink has every slice up to `txid`, which is 0 before a reset.
    pub fn set_received_txid(&mut self, id: u64, txid: Txid) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.received_txid = txid;
            connection.durable_txid = connection.durable_txid.min(txid);
        }
    }

    /// Marks the slices up to `txid`, which the sequencer of `epoch` has committed. Another epoch's
    /// slices may hold other transactions under the same txids.
    pub fn mark_committed(&mut self, epoch: Epoch, txid: Txid) {
        for connection in self.connections.values_mut().filter(|other| other.epoch == epoch) {
            let txid = txid.min(connection.received_txid);
            if txid > connection.durable_txid {
                connection.durable_txid = txid;
                connection.sink.mark_durable(txid);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;
    use logkv_log::shard::ShardState;

    #[derive(Default)]
    struct Sink(Mutex<Vec<u64>>);

    impl ShardSink for Sink {
        fn reset(&self, _: &ShardState) {}
        fn append_slice(&self, _: bytes::Bytes) {}
        fn commit_through(&self, _: Txid) {}
        fn discard_uncommitted(&self) {}
        fn update_state(&self, _: &ShardState) {}
        fn mark_durable(&self, txid: Txid) {
            self.0.lock().push(txid.0);
        }
    }

    #[test]
    fn commit_marks_only_received_slices_of_its_own_epoch() {
        let (mut slices, sink) = (ReceivedSlices::default(), Arc::new(Sink::default()));
        let id = slices.add_connection(Epoch(2), sink.clone());
        slices.mark_committed(Epoch(2), Txid(5));
        slices.set_received_txid(id, Txid(20));
        slices.mark_committed(Epoch(2), Txid(10));
        slices.mark_committed(Epoch(3), Txid(15));
        slices.mark_committed(Epoch(2), Txid(30));
        assert_eq!(slices.remove_connection(id), Txid(20));
        assert_eq!(*sink.0.lock(), [10, 20]);
    }
}
