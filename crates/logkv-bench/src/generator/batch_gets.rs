//! Sends a batch get, and checks its response as a get of each key.

use std::ops::Range;

use logkv_check::Rule;
use logkv_client::v1;
use logkv_client::v1::request::Operation;

use super::state::{Call, Snapshot, ThreadState, Work};

impl ThreadState {
    /// Requests the highest of `keys` first, so that the request's order differs from key order.
    pub fn begin_batch_get(&mut self, call: Call, keys: Range<u32>, snapshot: Snapshot) {
        let tenant = &self.tenants[call.tenant as usize];
        let request = v1::BatchGetRequest {
            tenant: tenant.name.clone(),
            keys: keys.clone().rev().map(|key| tenant.keys.get_key(key)).collect(),
            as_of: snapshot.get_point(),
        };
        self.queue_request(call, Work::BatchGet { keys, snapshot }, Operation::BatchGet(request));
    }

    /// Returns the size of the values.
    pub fn check_batch_get(
        &mut self,
        call: Call,
        keys: Range<u32>,
        snapshot: Snapshot,
        v1::BatchGetResponse { read_txid, items }: v1::BatchGetResponse,
    ) -> usize {
        let size_bytes = items.iter().map(|item| item.value.len()).sum();
        let mut items = items.into_iter().peekable();
        for key in keys.rev() {
            let tenant = &self.tenants[call.tenant as usize];
            let item = items.next_if(|item| tenant.keys.find_index(&item.key) == Some(key));
            let (value, txid) = item.map_or((None, 0), |item| (Some(item.value), item.txid));
            self.check_get(call, key, snapshot, &v1::GetResponse { value, txid, read_txid });
        }
        if let Some(item) = items.next() {
            let message = format!("item {:?} was not requested or is out of order", item.key);
            self.recorder.add_violation(Rule::WrongGet, call.tenant, &message);
        }
        size_bytes
    }
}
