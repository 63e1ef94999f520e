//! Stored objects: round trips, damage, and the probe of a new bucket.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use logkv_log::format::{
    Epoch, PendingTransaction, RequestIdentity, Segment, SegmentHeader, StoreDescriptor,
};
use logkv_log::record::{encode_transaction, iterate_transactions};
use logkv_log::state::{ControlRecord, LogState};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{HashRange, RequestId, Tenant, TenantHash, Timestamp};
use logkv_storage::envelope::{PREAMBLE_BYTES, Preamble, Stored};
use logkv_storage::{Bucket, BucketClient, BucketError, MemoryBucket, ObjectInfo};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::Store;

/// A tenant's hash and name, and the value of its one change. Few hashes make tenants collide.
type Input = (u64, String, Option<Vec<u8>>);

fn generate_inputs() -> impl Strategy<Value = Vec<Input>> {
    vec((0..6u64, "[ab]{1,2}", proptest::option::of(vec(any::<u8>(), 0..30))), 0..30)
}

fn build_segment(inputs: &[Input]) -> Segment {
    let encode = |(hash, name, value): &Input| {
        let (tenant, id) =
            (Tenant { hash: TenantHash(*hash), name }, RequestId::new(Timestamp(5), 1));
        let mutation = Mutation::put_or_delete("key", value.clone().map(Into::into));
        let mut record = Vec::new();
        encode_transaction(&mut record, tenant, id, "writer", &[mutation]);
        let request = RequestIdentity::new(tenant.hash, id, 9);
        PendingTransaction { record: record.into(), tenant_hash: tenant.hash, request }
    };
    let mut header = SegmentHeader::new(7, Epoch(1).get_position(0), <_>::default(), Timestamp(99));
    let retention = std::time::Duration::from_secs(60);
    header.control_records.push(ControlRecord::CreateStore { shard_count: 2, retention });
    Segment::build(header, &inputs.iter().map(encode).collect::<Vec<_>>())
}

fn decode_segment(bytes: &[u8]) -> Result<Segment, BucketError> {
    Segment::verify_bytes(
        SegmentHeader::parse("name", bytes)?.into(),
        Bytes::copy_from_slice(bytes),
    )
}

proptest! {
    #[test]
    fn slice_holds_its_tenants_in_order(inputs in generate_inputs(), first in 0..7u64, width in 0..7u64) {
        let range = HashRange { first: TenantHash(first), last: TenantHash(first + width) };
        let slice = decode_segment(&build_segment(&inputs).bytes).unwrap().get_slice(range);
        let actual: Vec<_> = iterate_transactions(&slice).map(Result::unwrap).map(|view| {
            let (tenant, change) = (view.get_tenant(), view.iterate_changes().next().unwrap());
            (tenant.hash.0, tenant.name.to_owned(), view.get_txid().0, change.value.map(Vec::from))
        }).collect();
        let rows = inputs.into_iter().zip(1..).map(|((hash, name, value), txid)| (hash, name, txid, value));
        let mut expected: Vec<_> = rows.filter(|row| range.contains(TenantHash(row.0))).collect();
        expected.sort();
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn any_damage_or_truncation_is_detected(inputs in generate_inputs(), index: Index, mask in 1..=255u8) {
        let mut bytes = build_segment(&inputs).bytes.to_vec();
        let index = index.index(bytes.len());
        prop_assert!(decode_segment(&bytes[..index]).is_err());
        bytes[index] ^= mask;
        prop_assert!(decode_segment(&bytes).is_err());
    }

    /// A faulty writer computes a valid checksum over an inconsistent header.
    #[test]
    fn inconsistent_header_causes_no_panic(inputs in generate_inputs(), edits in vec(any::<(Index, u8)>(), 1..4)) {
        let original = build_segment(&inputs);
        let mut bytes = original.bytes.to_vec();
        let body = PREAMBLE_BYTES..Preamble::parse::<SegmentHeader>("name", &bytes).unwrap().size_bytes;
        edits.iter().for_each(|(index, byte)| bytes[body.start + index.index(body.len())] = *byte);
        let checksum = SegmentHeader::FORMAT_VERSION.compute_checksum(&bytes[body]);
        bytes[PREAMBLE_BYTES - 8..PREAMBLE_BYTES].copy_from_slice(&checksum.to_le_bytes());
        if let Ok(header) = SegmentHeader::parse("name", &bytes) {
            drop(LogState::default().apply_segment(&header.into()));
        }
        if let Ok(segment) = decode_segment(&bytes) {
            for hash in (0..6).map(TenantHash) {
                let range = HashRange { first: hash, last: hash };
                prop_assert_eq!(segment.get_slice(range), original.get_slice(range));
            }
        }
    }
}

/// A change of this value needs a new format version.
#[test]
fn encoding_is_stable() {
    let segment = build_segment(&[(2, "b".into(), Some(vec![1, 2])), (1, "a".into(), None)]);
    assert_eq!(xxhash_rust::xxh3::xxh3_64(&segment.bytes), 1_868_842_421_811_815_477);
}

/// A bucket that ignores `If-None-Match`.
struct OverwritingBucket(Arc<MemoryBucket>);

#[async_trait]
impl Bucket for OverwritingBucket {
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        self.0.delete(&[name.into()]).await?;
        self.0.create(name, payload).await
    }

    async fn get(&self, name: &str, _: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        Err(BucketError::NotFound(name.into()))
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        Err(BucketError::NotFound(name.into()))
    }

    async fn list(&self, _: &str, _: &str, _: usize) -> Result<Vec<ObjectInfo>, BucketError> {
        Ok(Vec::new())
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        self.0.delete(names).await
    }
}

#[tokio::test(start_paused = true)]
async fn store_is_not_created_on_a_bucket_without_atomic_creates() {
    let store = Store::new(1);
    let bucket = Arc::new(OverwritingBucket(store.objects.clone()));
    let bucket = BucketClient::new(store.environment.clone(), bucket);
    let outcome = StoreDescriptor::read_or_create(&bucket).await;
    assert!(matches!(outcome, Err(BucketError::Refused(_))));
    assert_eq!(store.list_names("").await, Vec::<String>::new());
}
