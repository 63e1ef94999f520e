//! Describes gRPC messages as records.

use logkv_protocol::v1;

use crate::{Add, Condition, KeyValue, Transaction};

impl Transaction {
    /// Describes `request`, before its answer.
    pub fn from_request(
        request: &v1::TransactRequest,
        compute_digest: fn(&[u8]) -> String,
    ) -> Self {
        let mut transaction = Self::default();
        for v1::Condition { key, txid, prefix, unchanged_since } in
            request.conditions.iter().cloned()
        {
            match prefix.zip(unchanged_since) {
                Some((prefix, txid)) => {
                    let since_txid = transaction.unchanged_since.entry(prefix).or_insert(txid);
                    *since_txid = txid.min(*since_txid);
                }
                None => transaction.conditions.push(Condition { key, txid }),
            }
        }
        for mutation in &request.mutations {
            let key = mutation.get_key().to_owned();
            transaction.ttl_ms.extend(mutation.ttl_ms.map(|ttl_ms| (key.clone(), ttl_ms)));
            if let Some(&v1::Add { delta, min, max, .. }) = mutation.add.as_deref() {
                transaction.adds.push(Add { key, delta, min, max, value: None });
            } else {
                let value_hash = mutation.value.as_deref().map(compute_digest);
                transaction.mutations.push(KeyValue { key, value_hash });
            }
        }
        transaction
    }

    /// Adds the acknowledgement.
    pub fn record_response(&mut self, response: &v1::WriteResponse) {
        self.txid = Some(response.txid);
        for (add, result) in self.adds.iter_mut().zip(&response.results) {
            add.value = (add.key == result.key).then_some(result.value);
        }
    }
}
