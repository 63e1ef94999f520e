//! The pacer that a write passes: that of this node's replica, or that for the other nodes' replicas.

use std::sync::Arc;

use logkv_protocol::Result;

use super::write_pacer::WritePacer;
use super::{RemotePacer, Replica};
use crate::Session;
use crate::routing::Location;
use crate::write::Write;

pub(crate) enum ShardPacer {
    Local(Arc<Replica>),
    Remote(Arc<RemotePacer>),
}

impl ShardPacer {
    pub fn get_pacer(&self) -> &WritePacer {
        match self {
            Self::Local(replica) => &replica.write_pacer,
            Self::Remote(remote) => &remote.pacer,
        }
    }
}

impl Session {
    /// Admits `write`, or else returns the pacer to pass to [`Self::wait_for_pacer`].
    pub(crate) fn find_pacer(&self, write: &Write) -> Option<ShardPacer> {
        let (state, hash) = (self.get_state(), write.tenant_hash);
        let table = state.routing.get_table();
        let (shard, get_size) =
            (table.find_shard(hash)?, || write.get_encoded_size(self.get_writer()));
        let pacer = match &shard.replica {
            Some(replica) if replica.write_pacer.is_active() => ShardPacer::Local(replica.clone()),
            _ if shard.location == Location::Remote => {
                let remote = &shard.remote_pacer;
                remote.record_write(state, write.get_tenant(), get_size());
                remote.pacer.is_active().then(|| ShardPacer::Remote(remote.clone()))?
            }
            _ => return None,
        };
        let now = state.environment.get_instant();
        (!pacer.get_pacer().try_admit_write(hash, get_size(), now)).then_some(pacer)
    }

    /// Waits until `writes`, of which there is at least one, may be sent.
    pub(crate) async fn wait_for_pacer(
        &self,
        pacer: &ShardPacer,
        writes: Vec<&Write>,
    ) -> Result<()> {
        let state = self.get_state();
        let size_bytes = writes.iter().map(|write| write.get_encoded_size(self.get_writer())).sum();
        let catch_up = async {
            match pacer {
                ShardPacer::Local(replica) => {
                    drop(replica.wait_for_txid(state.log.get_committed_txid()).await);
                }
                ShardPacer::Remote(remote) => {
                    remote.wait_for_catch_up(state, writes[0].get_tenant()).await;
                }
            }
        };
        let turn = pacer.get_pacer().wait_for_turn(&state.environment, size_bytes, catch_up);
        let outcome = state.limit_wait(turn).await;
        if outcome.is_err() {
            writes
                .iter()
                .for_each(|write| state.log.get_activity().count_refusal(write.get_tenant()));
        }
        outcome
    }
}
