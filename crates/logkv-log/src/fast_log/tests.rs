//! Reads a fast epoch whose objects each test stores itself.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{HashRange, RequestId, Tenant, TenantHash, Timestamp};
use logkv_runtime::testing::TestNetwork;
use logkv_storage::envelope::Stored;
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{Bucket, BucketClient, BucketError, MemoryBucket};

use super::*;
use crate::copy::{CopyBase, CopyRecord};
use crate::format::{
    CHECKPOINT_PREFIX, EpochClaim, PendingTransaction, RequestIdentity, SEAL, Segment,
    SegmentHeader, SegmentLink,
};
use crate::reader::LogReader;
use crate::record::encode_transaction;
use crate::state::{ControlRecord, LogState};
use crate::zonal::IDENTITY_NAME;

const STORE_ID: u128 = 7;
const EPOCH: Epoch = Epoch(1);

struct Fixture {
    standard: Arc<TestBucket>,
    client: BucketClient,
    zones: [Arc<TestBucket>; 3],
    fast_epoch: FastEpoch,
    /// By slot. Only the first is stored at the start.
    segments: Vec<Segment>,
}

fn build_segment(
    position: Position,
    previous: SegmentLink,
    records: Vec<ControlRecord>,
    value_size_bytes: usize,
) -> Segment {
    let time = Timestamp(previous.commit_time.0 + 1);
    let mut header = SegmentHeader::new(STORE_ID, position, previous, time);
    header.control_records = records;
    let transactions = ["a", "b", "c", "d"].map(|name| {
        let (tenant, mut record) = (Tenant::parse(name).unwrap(), Vec::new());
        let request_id = RequestId(u128::from(time.0).to_le_bytes());
        let mutations = [Mutation::put("key", vec![time.0 as u8; value_size_bytes])];
        encode_transaction(&mut record, tenant, request_id, "admin", &mutations);
        let request = RequestIdentity::new(tenant.hash, request_id, 0);
        PendingTransaction { record: record.into(), tenant_hash: tenant.hash, request }
    });
    Segment::build(header, &transactions)
}

impl Fixture {
    async fn new(segment_count: u64, value_size_bytes: usize) -> Self {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let [standard, zones @ ..]: [_; 4] = std::array::from_fn(|_| {
            let objects = Arc::new(MemoryBucket::new(environment.clone()));
            Arc::new(TestBucket::new(environment.clone(), objects, true))
        });
        let (client, mut buckets) = (BucketClient::new(environment, standard.clone()), Vec::new());
        for (url, zone) in ["a", "b", "c"].into_iter().zip(&zones) {
            standard.add_zonal_bucket(url, zone.clone());
            buckets.push(ZonalBucket::join(&client, url, STORE_ID).await.unwrap());
        }
        let fast_epoch = FastEpoch { buckets: buckets.try_into().unwrap(), directory_id: 9 };
        let mut records = vec![
            ControlRecord::CreateStore { shard_count: 2, retention: Duration::from_secs(60) },
            ControlRecord::StartFastLog(fast_epoch.clone()),
        ];
        let mut segments = Vec::<Segment>::new();
        for position in (0..segment_count).map(|slot| EPOCH.get_position(slot)) {
            let previous = segments.last().map(|last| last.header.get_link()).unwrap_or_default();
            let records = std::mem::take(&mut records);
            segments.push(build_segment(position, previous, records, value_size_bytes));
        }
        let fixture = Self { standard, client, zones, fast_epoch, segments };
        fixture.store_own_object(&fixture.segments[0]).await;
        fixture
    }

    fn create_reader(&self) -> LogReader {
        LogReader::new(self.client.clone(), STORE_ID)
    }

    async fn store_own_object(&self, segment: &Segment) {
        let name = segment.header.position.get_object_name();
        self.standard.create(&name, segment.bytes.clone()).await.unwrap();
    }

    async fn store_pack(&self, slots: Range<usize>) -> String {
        let (name, bytes) = encode_pack(&self.segments[slots]);
        self.standard.create(&name, bytes).await.unwrap();
        name
    }

    async fn store_in_zones(&self, slots: Range<usize>, zone_indexes: &[usize]) {
        for Segment { header, bytes } in &self.segments[slots] {
            let name = self.fast_epoch.get_slot_name(header.position);
            for index in zone_indexes {
                self.zones[*index].create(&name, bytes.clone()).await.unwrap();
            }
        }
    }

    async fn replay_log(&self, end_slot: u64) -> LogState {
        let mut state = LogState::default();
        self.create_reader().advance_state(&mut state, EPOCH.get_position(end_slot)).await.unwrap();
        state
    }

    async fn find_end(&self, reader: LogReader) -> Result<u64, BucketError> {
        Ok(reader.find_verified_end(Position::default(), EPOCH).await?.slot)
    }

    async fn find_zonal_end(&self) -> Result<u64, BucketError> {
        self.find_end(self.create_reader().with_zonal_end()).await
    }

    /// Reads the first `count` segments in each way, with a new reader.
    async fn check_reads(&self, count: usize) {
        let (reader, range) =
            (self.create_reader(), HashRange { first: TenantHash(1 << 62), ..HashRange::ALL });
        for segment @ Segment { header, bytes } in &self.segments[..count] {
            let position = header.position;
            assert_eq!(reader.read_header(position).await.unwrap().get_link(), header.get_link());
            assert_eq!(reader.read_segment_at(position).await.unwrap().bytes, bytes);
            assert_eq!(reader.read_segment(header).await.unwrap().bytes, bytes);
            assert_eq!(reader.read_slice(header, range).await, Ok(segment.get_slice(range)));
            assert_eq!(reader.verify_head(header.get_link()).await, Ok(()));
        }
        let end = EPOCH.get_position(count as u64);
        assert_eq!(reader.verify_segments_after_checkpoint(end).await, Ok(()));
        let absence = BucketError::NotFound(end.get_object_name());
        assert_eq!(reader.read_header(end).await.map(drop), Err(absence));
    }

    fn count_zonal_reads(&self) -> usize {
        let count_reads = |zone: &Arc<TestBucket>| {
            zone.count_requests("GET", "") + zone.count_requests("HEAD", "")
        };
        self.zones.iter().map(count_reads).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn segments_are_read_from_overlapping_packs_zonal_buckets_and_the_end_object() {
    let fixture = Fixture::new(12, 100_000).await;
    fixture.store_pack(1..6).await;
    fixture.store_pack(4..8).await;
    fixture.store_in_zones(8..11, &[0, 2]).await;
    fixture.check_reads(11).await;
    assert_eq!(fixture.find_end(fixture.create_reader()).await, Ok(8));
    assert_eq!(fixture.find_zonal_end().await, Ok(11));

    let create_record = |end: usize| {
        EndRecord::create(
            &fixture.client,
            EPOCH.get_position(end as u64),
            &fixture.segments[8..end],
            std::future::ready(Ok(())),
        )
    };
    let record = create_record(11).await.unwrap();
    assert_eq!(create_record(12).await, Ok(record));
    let read_count = fixture.count_zonal_reads();
    fixture.check_reads(11).await;
    assert_eq!(fixture.find_zonal_end().await, Ok(11));
    assert_eq!(fixture.count_zonal_reads(), read_count);
}

#[tokio::test(start_paused = true)]
async fn bulk_reads_take_requests_for_packs_and_not_for_segments() {
    let fixture = Fixture::new(1001, 100).await;
    for index in 0..20 {
        fixture.store_pack(1 + 50 * index..51 + 50 * index).await;
    }
    let reader = fixture.create_reader();
    let headers = reader.read_headers(Position::default(), EPOCH.get_position(1001)).await.unwrap();
    let headers: Vec<_> = headers.try_collect().await.unwrap();
    try_join_all(headers.iter().map(|header| reader.read_slice(header, HashRange::ALL)))
        .await
        .unwrap();
    assert_eq!(headers.len(), 1001);
    assert_eq!(fixture.standard.count_requests("GET", PACK_PREFIX), 20);
    assert_eq!(fixture.standard.count_requests("LIST", PACK_PREFIX), 1);
}

#[tokio::test(start_paused = true)]
async fn reader_follows_a_segment_from_the_zonal_buckets_to_its_pack() {
    let fixture = Fixture::new(3, 10).await;
    fixture.store_in_zones(1..2, &[1]).await;
    let reader = fixture.create_reader();
    reader.read_header(EPOCH.get_position(1)).await.unwrap();
    // The reader's listing has no pack, and no zonal bucket responds.
    fixture.store_pack(1..3).await;
    for zone in &fixture.zones {
        zone.set_faults(|_| Some(Fault::Delay(Duration::from_secs(3600))));
    }
    let read = reader.read_header(EPOCH.get_position(2));
    fixture.client.get_environment().timeout(Duration::from_secs(1), read).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn lost_or_corrupt_pack_is_reported_unless_another_has_the_segment() {
    let fixture = Fixture::new(5, 10).await;
    let (name, reader) = (fixture.store_pack(1..4).await, fixture.create_reader());
    let head = fixture.segments[3].header.get_link();
    reader.verify_head(head).await.unwrap();
    let mut bytes = fixture.standard.get(&name, None).await.unwrap().to_vec();
    fixture.standard.delete(std::slice::from_ref(&name)).await.unwrap();
    assert!(matches!(reader.verify_head(head).await, Err(BucketError::Corrupt { .. })));

    *bytes.last_mut().unwrap() ^= 1;
    fixture.standard.create(&name, bytes.into()).await.unwrap();
    let position = EPOCH.get_position(3);
    let error = fixture.create_reader().read_segment_at(position).await.unwrap_err();
    assert_eq!(error.get_damaged_name(), Some(&*position.get_object_name()));
    assert!(error.to_string().contains(&name), "{error}");
    fixture.store_pack(3..5).await;
    fixture.create_reader().read_segment_at(position).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn end_needs_two_buckets_that_agree_and_have_their_identity() {
    let fixture = Fixture::new(80, 10).await;
    let is_undecided = |outcome| matches!(outcome, Err(BucketError::Transient(_)));
    fixture.store_in_zones(1..70, &[0, 1]).await;
    fixture.store_in_zones(70..71, &[0]).await;
    let name = fixture.fast_epoch.get_slot_name(EPOCH.get_position(70));
    fixture.zones[1].create(&name, SEAL.into()).await.unwrap();
    assert_eq!(fixture.find_zonal_end().await, Ok(70));
    // Slot 70 may have committed in the first and the third bucket.
    fixture.zones[2].set_faults(|_| Some(Fault::Fail));
    assert!(is_undecided(fixture.find_zonal_end().await));
    fixture.zones[2].set_faults(|_| None);
    fixture.zones[2].delete(&[IDENTITY_NAME.into()]).await.unwrap();
    assert!(is_undecided(fixture.find_zonal_end().await));
}

#[tokio::test(start_paused = true)]
async fn late_uploads_are_not_read_during_a_takeover_without_seals() {
    let fixture = Fixture::new(4, 10).await;
    fixture.store_in_zones(1..3, &[0, 1, 2]).await;
    let environment = fixture.client.get_environment();
    let claim = EpochClaim { epoch: EPOCH, ..EpochClaim::default() };
    let name = EpochClaim::get_object_name(EPOCH);
    fixture.standard.create(&name, claim.encode().into()).await.unwrap();
    let name = EndRecord::get_object_name(EPOCH);
    let delay = Fault::Delay(Duration::from_secs(4));
    fixture.standard.set_faults(move |request| {
        (request.method == "PUT" && request.name == name).then_some(delay)
    });
    let location = fixture.standard.get_location();
    fixture.standard.set_location("moved");
    let reader = fixture.create_reader();
    let takeover = recovery::end_fast_epoch(&reader, &fixture.fast_epoch, EPOCH.get_position(1));
    let read = async {
        environment.sleep(Duration::from_secs(2)).await;
        fixture.standard.set_location(&location);
        fixture.store_in_zones(3..4, &[0, 1, 2]).await;
        fixture.find_zonal_end().await
    };
    let (end, read_end) = futures::join!(takeover, read);
    assert_eq!(end, Ok(EPOCH.get_position(3)));
    assert_eq!(read_end, Ok(3));
}

#[tokio::test(start_paused = true)]
async fn commit_bound_covers_every_slot_that_may_have_two_copies() {
    let fixture = Fixture::new(30, 10).await;
    let find_bound = async |slot| {
        let bound = fixture.fast_epoch.find_commit_bound(&fixture.client, EPOCH.get_position(slot));
        bound.await.map(|bound| bound.slot)
    };
    assert_eq!(find_bound(1).await, Ok(1));
    // The zonal buckets have released these.
    fixture.store_pack(1..10).await;
    assert_eq!((find_bound(1).await, find_bound(10).await), (Ok(16), Ok(10)));
    fixture.store_in_zones(10..20, &[0, 1]).await;
    fixture.zones[0].set_faults(|_| Some(Fault::Fail));
    assert_eq!(find_bound(10).await, Ok(25));
    fixture.zones[1].delete(&[IDENTITY_NAME.into()]).await.unwrap();
    find_bound(10).await.unwrap_err();
    recovery::record_end(&fixture.client, EPOCH.get_position(20), &fixture.segments[10..20])
        .await
        .unwrap();
    assert_eq!(find_bound(10).await, Ok(20));
}

#[tokio::test(start_paused = true)]
async fn missing_pack_before_a_later_one_is_no_end() {
    let fixture = Fixture::new(9, 10).await;
    fixture.store_pack(1..3).await;
    fixture.store_pack(6..9).await;
    let ends = fixture.create_reader().find_packed_ends(EPOCH).await.unwrap();
    assert_eq!((ends.contiguous.slot, ends.highest.slot), (3, 9));
    fixture.find_zonal_end().await.unwrap_err();
    fixture.store_in_zones(3..9, &[0, 1, 2]).await;
    assert_eq!(fixture.find_zonal_end().await, Ok(9));
}

#[tokio::test(start_paused = true)]
async fn checkpoint_has_the_mode_of_an_epoch_whose_first_segment_has_expired() {
    let fixture = Fixture::new(3, 10).await;
    fixture.store_in_zones(1..3, &[0, 1]).await;
    let checkpoint = fixture.replay_log(2).await.create_checkpoint();
    let name = checkpoint.head.end.get_descending_name(CHECKPOINT_PREFIX);
    fixture.standard.create(&name, checkpoint.encode().into()).await.unwrap();
    fixture.standard.delete(&[EPOCH.get_position(0).get_object_name()]).await.unwrap();
    fixture.create_reader().read_header(EPOCH.get_position(2)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn copy_has_only_its_own_fast_epochs() {
    let fixture = Fixture::new(3, 10).await;
    fixture.store_in_zones(1..3, &[0, 1, 2]).await;
    let find_fast_epoch =
        async |epoch| fixture.create_reader().find_fast_epoch(Epoch(epoch)).await.unwrap();
    let (bucket, read_count) = (&fixture.client, fixture.count_zonal_reads());
    CopyRecord::default().append(bucket).await.unwrap();
    assert_eq!(fixture.find_zonal_end().await, Ok(1));

    let state = fixture.replay_log(1).await.create_checkpoint();
    let base = CopyBase::store(bucket, state, 5, Timestamp(0)).await.unwrap();
    CopyRecord { index: 1, base: Some(base), ..<_>::default() }.append(bucket).await.unwrap();
    let start = ControlRecord::StartFastLog(fixture.fast_epoch.clone());
    let mut head = fixture.segments[0].header.get_link();
    for (epoch, record) in [(2, start.clone()), (3, ControlRecord::OpenCopy(5)), (4, start)] {
        let segment = build_segment(Epoch(epoch).get_position(0), head, vec![record], 10);
        fixture.store_own_object(&segment).await;
        head = segment.header.get_link();
    }
    for epoch in 1..=4 {
        assert_eq!(find_fast_epoch(epoch).await.is_some(), epoch == 4, "epoch {epoch}");
    }
    let reader = fixture.create_reader();
    let mut state = reader.load_state(None, false).await.unwrap();
    reader.advance_state(&mut state, head.end).await.unwrap();
    assert_eq!(Vec::from_iter(state.committed.control.fast_epochs.into_keys()), [Epoch(4)]);
    assert_eq!(fixture.count_zonal_reads(), read_count);
}
