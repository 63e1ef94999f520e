//! The rows that the feed keeps current.

use bytes::Bytes;
use logkv_index::ShardIndex;
use logkv_log::record::{encode_transaction, stamp_transaction};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{RequestId, Tenant, Timestamp, Txid};

use crate::fixture::{Fixture, TENANT, create_small_config};
use crate::support::platform::run_on_virtual_time;

fn append_mutations(index: &ShardIndex, txid: u64, mutations: &[Mutation]) {
    let (mut bytes, tenant) = (Vec::new(), Tenant::parse(TENANT).unwrap());
    encode_transaction(&mut bytes, tenant, RequestId([0; 16]), "", mutations);
    stamp_transaction(&mut bytes, Txid(txid), Timestamp(0));
    index.append_slice(bytes.into());
}

/// Commits `txid`, and returns the cached value of `key` at it, which is `Some(None)` after a delete.
fn commit_and_find_row(index: &ShardIndex, txid: u64, key: &str) -> Option<Option<Bytes>> {
    index.commit_through(Txid(txid));
    index.renew_committed_rows();
    let mut row = None;
    index.get_cached((Tenant::parse(TENANT).unwrap(), key.as_bytes()), Txid(txid), |version| {
        row = Some(version.map(|(_, value)| Bytes::copy_from_slice(value)))
    });
    row
}

#[test]
fn commit_replaces_the_row_of_a_key_that_was_read_and_adds_no_other() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let state = fixture.store.get_control().shards[0].clone();
        let index = &ShardIndex::new(fixture.start_cold_node().context, &state);
        let put_both =
            |value: &'static str| ["read", "unread"].map(|key| Mutation::put(key, value));
        append_mutations(index, 1, &put_both("1"));
        assert_eq!(commit_and_find_row(index, 1, "read"), None);
        index.get(Tenant::parse(TENANT).unwrap(), b"read", Txid(1)).await.unwrap();
        append_mutations(index, 2, &put_both("2"));
        append_mutations(index, 3, &[Mutation::delete("read")]);
        append_mutations(index, 4, &put_both("discarded"));
        assert_eq!(commit_and_find_row(index, 1, "read"), Some(Some("1".into())));
        assert_eq!(commit_and_find_row(index, 2, "read"), Some(Some("2".into())));
        assert_eq!(commit_and_find_row(index, 3, "read"), Some(None));
        index.discard_uncommitted();
        append_mutations(index, 4, &put_both("4"));
        assert_eq!(commit_and_find_row(index, 4, "read"), Some(Some("4".into())));
        assert_eq!(commit_and_find_row(index, 4, "unread"), None);
    });
}
