//! Indexing may happen at any time between appends, trims and discards.

use logkv_log::record::{encode_transaction, stamp_transaction};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{RequestId, Timestamp};
use proptest::prelude::*;

use super::*;

const KEYS: [&str; 3] = ["a", "b", "c"];

fn create_slice(tenant: Tenant<'_>, key: &str, txid: Txid) -> Bytes {
    let mut bytes = Vec::new();
    let mutations = [Mutation::put(key, txid.0.to_string())];
    encode_transaction(&mut bytes, tenant, RequestId([0; 16]), "", &mutations);
    stamp_transaction(&mut bytes, txid, Timestamp(0));
    bytes.into()
}

/// `writes` has the key of each txid from 1 on. Those up to `watermark` may be missing.
fn check_lookups(tail: &Tail, tenant: Tenant<'_>, writes: &[&str], watermark: Txid) {
    for (key, at) in KEYS.iter().flat_map(|key| (0..=writes.len()).map(move |at| (key, at))) {
        let index = writes[..at].iter().rposition(|other| other == key);
        let expected =
            index.map(|index| (Txid(index as u64 + 1), Some((index + 1).to_string().into())));
        let actual = tail.find_version(&RowKey::new(0, tenant, key.as_bytes()), Txid(at as u64));
        let is_flushed = expected.as_ref().is_none_or(|(txid, _)| *txid <= watermark);
        assert!(
            actual == expected || actual.is_none() && is_flushed,
            "{key} at {at} is {actual:?}"
        );
    }
    let txids =
        tail.iterate_transactions(tenant.name, (watermark, Txid::MAX)).map(|(txid, _)| txid.0);
    assert!(txids.eq(watermark.0 + 1..=writes.len() as u64));
}

#[test]
fn measured_keys_include_the_keys_of_timers() {
    let mut tail = Tail::new(0);
    let (tenant, mut bytes) = (Tenant::parse("acme").unwrap(), Vec::new());
    let mutations = [Mutation { ttl_ms: Some(1000), ..Mutation::put("k".repeat(1000), "value") }];
    encode_transaction(&mut bytes, tenant, RequestId([0; 16]), "", &mutations);
    stamp_transaction(&mut bytes, Txid(1), Timestamp(0));
    tail.append_slice(bytes.into(), Txid::ZERO);
    let measured_bytes = tail.measure_slices(Txid::ZERO, Txid::MAX).key_bytes;
    tail.index_slices();
    let keys =
        tail.keys.iterate_items().map(|(hash, item)| RowKey::decode(*hash, &item.encoded_key).key);
    assert_eq!(measured_bytes, keys.map(|key| key.len() as u64).sum::<u64>());
    assert!(measured_bytes > 3000, "{measured_bytes}");
}

proptest! {
    #[test]
    fn lookups_are_right_whenever_slices_are_indexed(steps in prop::collection::vec((0..9, 0..3usize), 0..60)) {
        let (mut tail, tenant) = (Tail::new(0), Tenant::parse("acme").unwrap());
        let (mut writes, mut watermark) = (Vec::new(), Txid::ZERO);
        for (step, choice) in steps {
            let recent_txid = watermark.max(Txid(writes.len().saturating_sub(choice) as u64));
            match step {
                0..=2 => {
                    writes.push(KEYS[choice]);
                    tail.append_slice(create_slice(tenant, KEYS[choice], Txid(writes.len() as u64)), Txid::ZERO);
                }
                3 => watermark = recent_txid,
                4 | 5 => drop(tail.pop_flushed_slice(watermark)),
                6 => {
                    tail.discard_after(recent_txid);
                    writes.truncate(recent_txid.0 as usize);
                }
                7 => {
                    let expected = tail.get_unindexed_record_count().min(choice as u64);
                    tail.index_oldest_slices(choice as u64);
                    assert_eq!(tail.get_unindexed_record_count(), expected);
                }
                _ => tail.index_slices(),
            }
            assert_eq!(tail.measure_slices(watermark, Txid::MAX).key_bytes, writes[watermark.0 as usize..].concat().len() as u64);
            let sizes = Vec::from_iter(tail.iterate_slices(Txid::ZERO, recent_txid).map(|slice| slice.bytes.len() as u64));
            let TailSize { record_count, size_bytes, .. } = tail.measure_slices(Txid::ZERO, recent_txid);
            assert_eq!((record_count, size_bytes), (sizes.len() as u64, sizes.iter().sum()));
            if tail.get_unindexed_record_count() == 0 {
                check_lookups(&tail, tenant, &writes, watermark);
            }
        }
        while tail.pop_flushed_slice(Txid::MAX).is_some() {}
        assert!(tail.keys.is_empty() && tail.tenants.is_empty() && tail.get_unindexed_record_count() == 0);
    }
}
