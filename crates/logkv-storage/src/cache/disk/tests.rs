//! The cache on real devices, which may stop completing their reads or their writes.
#![cfg(target_os = "linux")]

use std::io;
use std::os::unix::fs::FileExt;

use futures::FutureExt;
use logkv_runtime::QueuedRequest;
use tempfile::TempDir;
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};

use super::*;
use crate::{
    Bucket, BucketClient, CacheConfig, CacheDirectory, CachedObject, MemoryBucket, ObjectCache,
    Priority, Residency, Urgency,
};

const PAYLOAD: Bytes = Bytes::from_static(&[7; 5000]);
/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct Fixture {
    environment: Environment,
    cache: Arc<ObjectCache>,
    /// In the bucket and on the disk.
    object: Arc<CachedObject>,
    _directory: TempDir,
}

impl Fixture {
    async fn new(device_count: usize) -> Self {
        let environment = Environment::from_system();
        let bucket = Arc::new(MemoryBucket::new(environment.clone()));
        bucket.create("stored", PAYLOAD).await.unwrap();
        // The test's executable is on a device, unlike a temporary directory on tmpfs.
        let directory =
            TempDir::new_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let config = CacheConfig {
            directories: vec![CacheDirectory::new(directory.path(), 32 << 20); device_count],
            memory_capacity_bytes: 0,
            chunk_size_bytes: 16 << 10,
        };
        let cache = ObjectCache::open(BucketClient::new(environment.clone(), bucket), config);
        let object = cache.get_object("stored", PAYLOAD.len() as u64);
        object.insert(&PAYLOAD);
        Self { environment, cache, object, _directory: directory }
    }

    async fn wait_for_problem(&self, is_expected: bool) {
        let wait = async {
            while self.environment.list_problems().is_empty() == is_expected {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TEST_TIMEOUT, wait).await.expect("the problem must follow the disk's state");
    }
}

/// Occupies every thread of `device` until the result is dropped, and makes its reads use them.
async fn stall_device(device: &Device) -> impl Sized + use<> {
    let (queue, lock) = (&device.get_file().unwrap().queue, Arc::new(RwLock::new(())));
    let stall = lock.clone().write_owned().await;
    queue.rings.is_refused.store(true, Relaxed);
    for lock in vec![lock; scheduler::MAX_RUNNING_COUNT] {
        queue.get_threads().spawn_work(move || drop(lock.blocking_read()));
    }
    stall
}

#[tokio::test(flavor = "multi_thread")]
async fn rings_and_threads_return_each_range_and_fail_beyond_the_end() {
    let pool = logkv_runtime::RequestThreads::start(2, &tokio::runtime::Handle::current()).unwrap();
    let (task, handle) = read_ranges().remote_handle();
    pool.spawn(task);
    timeout(TEST_TIMEOUT, handle).await.expect("the reads must end");
}

async fn read_ranges() {
    for is_ring_refused in [false, true] {
        let fixture = Fixture::new(1).await;
        let queue = &fixture.cache.disk.devices[0].get_file().unwrap().queue;
        queue.rings.is_refused.store(is_ring_refused, Relaxed);
        let payload: Bytes = (0..1 << 20).map(|index: u32| (index % 251) as u8).collect();
        let object = fixture.cache.get_object("not in the bucket", payload.len() as u64);
        object.insert(&payload);
        let get_range = |index: u64| index * 397..index * 397 + 1 + index.pow(2) % 150_000;
        let read = |index| object.read(get_range(index), Priority::Foreground, Some);
        // A cancelled read disturbs no other.
        (0..256).for_each(|index| drop(read(index).now_or_never()));
        for (index, bytes) in (0..).zip(batch_disk_reads(join_all((0..600).map(read))).await) {
            let Range { start, end } = get_range(index);
            assert!(bytes.unwrap() == payload[start as usize..end as usize], "{index}");
        }
        let read = Read { offset: 1 << 30, length: PAGE_BYTES, result_start: 0, result_end: 1 };
        let request = QueuedRequest::new(0, false, fixture.environment.get_instant());
        let error = queue.start_read(Class::Foreground(request), read).await.unwrap_err();
        assert_eq!(io::Error::from(error).kind(), io::ErrorKind::UnexpectedEof);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_reads_use_the_bucket_and_are_reported_until_they_end() {
    let fixture = Fixture::new(1).await;
    let stall = stall_device(&fixture.cache.disk.devices[0]).await;
    let mut probe = fixture.cache.probe_disk().boxed();
    for _ in 0..2 {
        assert_eq!((&mut probe).now_or_never(), None);
        // More than the disk's queue admits.
        let reads = [Priority::Foreground, Priority::Background].repeat(200).into_iter();
        let reads = reads.map(|priority| fixture.object.read(0..10, priority, Some));
        let outcomes = timeout(TEST_TIMEOUT, join_all(reads)).await.expect("the reads must end");
        assert!(outcomes.into_iter().all(|outcome| outcome == Ok(PAYLOAD.slice(..10))));
    }
    fixture.wait_for_problem(true).await;
    drop(stall);
    probe.await;
    fixture.wait_for_problem(false).await;
    assert!(fixture.object.is_complete(), "a stall must not discard the disk's contents");
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_writes_block_no_upload_and_the_disk_is_used_again_after_them() {
    let fixture = Fixture::new(1).await;
    let stall = stall_device(&fixture.cache.disk.devices[0]).await;
    let insert_object = |index: u32| {
        let object = fixture.cache.get_object(&index.to_string(), PAYLOAD.len() as u64);
        fixture.environment.run_blocking(move || {
            object.insert(&PAYLOAD);
            object
        })
    };
    let objects = timeout(TEST_TIMEOUT, join_all((0..8).map(insert_object))).await;
    assert!(!objects.expect("the writers must be released").iter().any(|each| each.is_complete()));
    fixture.wait_for_problem(true).await;
    drop(stall);
    fixture.wait_for_problem(false).await;
    let object = insert_object(0).await;
    assert_eq!(object.read(0..5000, Priority::Foreground, Some).await, Ok(PAYLOAD));
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_device_leaves_the_other_one_readable_and_writable() {
    let fixture = Fixture::new(2).await;
    let _stall = stall_device(&fixture.object.disk_copy.load_full().unwrap().device).await;
    let store_and_read = async |name| {
        let object = fixture.cache.get_object(name, PAYLOAD.len() as u64);
        object.insert(&PAYLOAD);
        assert_eq!(object.read(0..5000, Priority::Foreground, Some).await, Ok(PAYLOAD));
    };
    store_and_read("before the stall is detected").await;
    assert_eq!(fixture.object.read(0..5000, Priority::Foreground, Some).await, Ok(PAYLOAD));
    fixture.wait_for_problem(true).await;
    store_and_read("afterwards").await;
    fixture.object.set_residency(Residency::Pinned);
    fixture.object.prefetch_object(Urgency::Read).await.unwrap();
    assert!(fixture.object.is_complete());
}

#[tokio::test(flavor = "multi_thread")]
async fn piece_on_another_device_serves_reads_while_the_whole_copy_is_stalled() {
    let (fixture, payload) = (Fixture::new(2).await, Bytes::from(vec![7; 1 << 20]));
    fixture.cache.bucket.create("large", payload.clone()).await.unwrap();
    let object = fixture.cache.get_object("large", payload.len() as u64);
    object.insert(&payload);
    object.set_residency(Residency::Pinned);
    let _stall = stall_device(&object.disk_copy.load_full().unwrap().device).await;
    for _ in 0..2 {
        assert_eq!(object.read(0..10, Priority::Foreground, Some).await, Ok(payload.slice(..10)));
        let wait_for_piece = async {
            while object.find_piece(&(0..10)).is_none() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TEST_TIMEOUT, wait_for_piece).await.expect("the piece must be stored");
    }
    assert_eq!(fixture.cache.get_statistics().miss_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn short_write_leaves_no_earlier_bytes_in_its_allocation() {
    const SIZE_BYTES: usize = 16 << 10;
    let fixture = Fixture::new(1).await;
    let cache = fixture.cache.clone();
    let write = move || {
        let write_bytes = |allocation, bytes: &[u8]| {
            cache
                .disk
                .write_bytes(allocation, Bytes::copy_from_slice(bytes), BackgroundCause::Write)
                .unwrap()
        };
        let allocation = cache.disk.allocate_bytes(SIZE_BYTES as u64).unwrap();
        let allocation = Arc::into_inner(write_bytes(allocation, &[9; SIZE_BYTES])).unwrap();
        write_bytes(allocation, &[1; 10])
    };
    let allocation = fixture.environment.run_blocking(write).await;
    let mut buffer = file::AlignedBuffer::copy_from(&[], SIZE_BYTES);
    let (file, bytes) =
        (&allocation.device.get_file().unwrap().queue.file, buffer.get_prefix_mut(SIZE_BYTES));
    file.read_exact_at(bytes, allocation.extents[0].start).unwrap();
    assert!(*bytes == [&[1; 10][..], &[0; SIZE_BYTES - 10]].concat());
}

#[test]
fn aligned_and_unaligned_pieces_are_written_with_their_padding() {
    let file = tempfile::tempfile_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    file::enable_direct_io(&file).unwrap();
    let payload = Vec::from_iter((0..3 * PAGE_BYTES).map(|index| 1 + (index % 251) as u8));
    let mut source = file::AlignedBuffer::copy_from(&payload, payload.len());
    let length = 2 * PAGE_BYTES;
    for range in [0..length, 1..length + 1, 0..length - 1, 5..10] {
        file::write_aligned(&file, 0, &source.get_prefix_mut(payload.len())[range.clone()], length)
            .unwrap();
        let read = Read { offset: 0, length, result_start: 0, result_end: length };
        let expected = [&payload[range.clone()], &vec![0; length - range.len()]].concat();
        assert!(read.read_from(&file).unwrap() == expected, "{range:?}");
    }
}
