//! Bytes from a disk or the bucket never cause a panic, even if their checksums match.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use logkv_log::record::{encode_transaction, stamp_transaction};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{HashRange, RequestId, Tenant, Timestamp, Txid};
use logkv_runtime::Environment;
use logkv_storage::envelope::{FormatVersion, PREAMBLE_BYTES, Stored};
use logkv_storage::{
    Bucket, BucketClient, CacheConfig, CacheDirectory, MemoryBucket, ObjectCache, Priority,
};
use proptest::prelude::*;
use proptest::sample::Index;
use xxhash_rust::xxh3::xxh3_64;

use super::block::BlockBuilder;
use super::state_index::StateIndex;
use super::version_index::VersionIndex;
use super::*;
use crate::manifest::{Manifest, RunMeta, WindowMeta};
use crate::{IndexConfig, IndexContext};

type Edits = Vec<(Index, u8)>;

fn generate_edits() -> impl Strategy<Value = Edits> {
    prop::collection::vec((any::<Index>(), prop_oneof![Just(0), Just(255), any::<u8>()]), 1..4)
}

fn apply_edits(bytes: &mut [u8], edits: &Edits) {
    edits.iter().for_each(|(index, byte)| *index.get_mut(bytes) = *byte);
}

/// Changes an envelope's body, and makes its checksum match.
fn edit_envelope(envelope: &mut [u8], edits: &Edits) {
    let version = FormatVersion(u32::from_le_bytes(envelope[4..8].try_into().unwrap()));
    let (preamble, body) = envelope.split_at_mut(PREAMBLE_BYTES);
    apply_edits(body, edits);
    preamble[PREAMBLE_BYTES - 8..].copy_from_slice(&version.compute_checksum(body).to_le_bytes());
}

fn build_sample_delta() -> (RunMeta, Vec<NewFile>) {
    let create_slice = |txid: u64| {
        let (name, mut record) = (format!("tenant-{}", txid % 3), Vec::new());
        let mutations = [
            Mutation::put(format!("key-{}", txid % 5), vec![1; txid as usize * 7]),
            Mutation::delete("gone"),
        ];
        encode_transaction(
            &mut record,
            Tenant::parse(&name).unwrap(),
            RequestId([0; 16]),
            "",
            &mutations,
        );
        stamp_transaction(&mut record, Txid(txid), Timestamp(txid));
        Bytes::from(record)
    };
    let config = IndexConfig {
        block_size_bytes: 200,
        key_file_entry_count: 16,
        flush_file_size_bytes: 1500,
        ..IndexConfig::default()
    };
    let (mut run, mut sink) = (
        RunMeta { through_txid: Txid(20), ..RunMeta::default() },
        FileSink::new("index/1/1-0".into()),
    );
    build_delta(&Vec::from_iter((1..=20).map(create_slice)), &config, &mut run, &mut sink);
    (run, sink.files)
}

/// Reads the run in every way, and returns its entry count if nothing failed.
async fn read_run(run: Run) -> Option<usize> {
    let (key, mut failure_count) = (SortKey::new(Tenant::parse("tenant-1").unwrap(), b"key-1"), 0);
    let position = (&key[..], Txid(10));
    if let Ok(Some((_, Some(StoredValue::InSource(read))))) =
        run.find_version(position, xxh3_64(&key)).await
    {
        failure_count += usize::from(read.read(Priority::Foreground).await.is_err());
    }
    if let Ok(mut cursor) = RunCursor::open(&run, position, Priority::Foreground).await {
        failure_count += usize::from(cursor.move_backward().await.is_err());
        failure_count += usize::from(cursor.find_max_txid(1..cursor.get_rank()).await.is_err());
    }
    for source in &run.sources {
        let chunks = source.load_chunks(HashRange::ALL, Priority::CatchUp).await.ok()?;
        read_extents(
            chunks.iter().map(|chunk| source.locate_chunk(chunk)).collect(),
            Priority::CatchUp,
        )
        .await
        .ok()?;
    }
    let (runs, mut entry_count) = ([run], 0);
    let mut merger = EntryMerger::open(&runs, HashRange::ALL).await.ok()?;
    while let Some((_, entry)) = merger.next_entry().await.ok()? {
        runs[0].locate_transaction(&entry).ok()?.read(Priority::CatchUp).await.ok()?;
        entry_count += 1;
    }
    (failure_count == 0).then_some(entry_count)
}

/// Stores a manifest and its files, and reads its delta.
fn read_manifest(manifest: Vec<u8>, files: Vec<NewFile>) -> Option<usize> {
    open_delta(manifest, files, read_run)
}

/// Stores a manifest and its files, and calls `read` with its delta, of which nothing is cached.
fn open_delta<T>(
    manifest: Vec<u8>,
    files: Vec<NewFile>,
    read: impl AsyncFnOnce(Run) -> Option<T>,
) -> Option<T> {
    let directory = tempfile::tempdir().unwrap();
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
        let environment = Environment::from_system();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        for NewFile { name, bytes } in
            files.into_iter().chain([NewFile { name: "manifest".into(), bytes: manifest.into() }])
        {
            objects.create(&name, bytes).now_or_never().unwrap().unwrap();
        }
        let bucket = BucketClient::new(environment, objects);
        let cache = CacheConfig {
            directories: vec![CacheDirectory::new(directory.path(), 1 << 20)],
            memory_capacity_bytes: 1 << 20,
            chunk_size_bytes: 1 << 20,
        };
        let context = IndexContext::new(
            bucket.clone(),
            ObjectCache::open(bucket.clone(), cache),
            IndexConfig::default(),
        );
        let manifest = Manifest::read(&bucket, Some("manifest"), None).await.ok()?;
        read(Run::open(&context, manifest.open_window.deltas.first()?)).await
    })
}

fn encode_manifest(run: RunMeta) -> Vec<u8> {
    let open_window = WindowMeta { deltas: vec![Arc::new(run)], ..WindowMeta::default() };
    Manifest { open_window, ..Manifest::default() }.encode(0)
}

#[test]
fn intact_delta_is_read_completely() {
    let (run, files) = build_sample_delta();
    assert_eq!(read_manifest(encode_manifest(run), files), Some(40));
}

#[test]
fn concurrent_cold_reads_share_one_index_and_one_block() {
    let (run, files) = build_sample_delta();
    let parts = open_delta(encode_manifest(run), files, async |run| {
        let load_parts = async |_| {
            let index = run.key_files[0].load_index(Priority::Foreground).await?;
            let block = run.key_files[0].load_block(&index, 0, Priority::Foreground).await?;
            Ok::<_, logkv_storage::BucketError>((index, block))
        };
        futures::future::try_join_all((0..2).map(load_parts)).await.ok()
    });
    let parts = parts.unwrap();
    assert!(Arc::ptr_eq(&parts[0].0, &parts[1].0) && Arc::ptr_eq(&parts[0].1, &parts[1].1));
}

proptest! {
    #[test]
    fn each_row_of_a_state_file_is_found_and_shares_no_page_boundary(
        rows in prop::collection::btree_map("[ab]{1,12}", prop_oneof![0..40usize, 0..3000usize], 1..300),
    ) {
        let config = IndexConfig { state_inline_value_bytes: 2500, ..IndexConfig::default() };
        let (mut run, mut sink) = (RunMeta::default(), FileSink::new("index/1/1-0".into()));
        let mut builder = StateFileBuilder::new(&config, config.file_size_bytes, true);
        for (key, length) in &rows {
            let value = Vec::from_iter((0..*length).map(|index| xxh3_64(format!("{key}{index}").as_bytes()) as u8));
            builder.add_row((key.as_bytes(), Txid(1)), Some(&value), &mut run, &mut sink);
        }
        builder.finish_file(&mut run, &mut sink);
        let NewFile { name, bytes } = &sink.files[0];
        let index = StateIndex::parse(name, &bytes[run.key_files[0].object.footer_offset as usize..]).unwrap();
        for (key, rank) in rows.keys().map(String::as_bytes).zip(0..) {
            let block_index = index.find_block(key).now_or_never().unwrap();
            prop_assert_eq!(index.find_block_by_rank(rank), block_index);
            let range = index.get_block_range(block_index).unwrap();
            let compressed = index.verify_block(block_index, &bytes[range.start as usize..range.end as usize]);
            let block = Block::decode(compressed.unwrap()).unwrap();
            let entry = block.get_entry((rank - index.get_block_start(block_index).1) as usize);
            prop_assert_eq!(entry.sort_key, key);
            prop_assert!(block.get_entry_count() == 1 || range.start / 4096 == (range.end - 1) / 4096);
        }
    }

    #[test]
    fn entry_round_trips(sort_key: Vec<u8>, value: Vec<u8>, numbers: [u32; 3], txid: u64, kind in 0..3usize) {
        let extent = Extent { offset: numbers[1], length: numbers[2] };
        let value = [ValueLocation::Deleted, ValueLocation::Inline(&value), ValueLocation::Source { extent, checksum: !txid }][kind];
        let entry = Entry { sort_key: &sort_key, txid: Txid(txid), source_index: numbers[0], transaction: extent, value };
        let mut builder = BlockBuilder::default();
        builder.add_entry(&entry);
        let block = Block::decode(&builder.finish_block()).unwrap();
        prop_assert_eq!(block.get_entry(0), entry);
    }

    #[test]
    fn edited_block_is_refused_or_fully_readable(edits in generate_edits(), edits_compressed: bool) {
        let (_, files) = build_sample_delta();
        let file = files.iter().find(|file| file.name.ends_with(".keys")).unwrap();
        let footer_offset = file.bytes.windows(4).position(|bytes| bytes == VersionIndex::MAGIC).unwrap();
        let index = VersionIndex::parse(&file.name, &file.bytes[footer_offset..]).unwrap();
        let mut bytes = file.bytes[..index.blocks[0].extent.length as usize].to_vec();
        if edits_compressed {
            apply_edits(&mut bytes, &edits);
        } else {
            let mut plain = lz4_flex::decompress_size_prepended(&bytes).unwrap();
            apply_edits(&mut plain, &edits);
            bytes = lz4_flex::compress_prepend_size(&plain);
        }
        if let Some(block) = Block::decode(&bytes) {
            for index in 0..block.get_entry_count() {
                let entry = block.get_entry(index);
                prop_assert_eq!(block.get_position(index), (entry.sort_key, entry.txid));
                prop_assert!(block.find_entry(0..block.get_entry_count(), block.get_position(index)) <= block.get_entry_count());
            }
        }
    }

    #[test]
    fn edited_footer_gives_an_error_or_every_entry(file: Index, edits in generate_edits()) {
        let (run, mut files) = build_sample_delta();
        let file = file.get_mut(&mut files);
        let (_, object) = run.iterate_files().find(|(_, object)| object.name == file.name).unwrap();
        let mut bytes = file.bytes.to_vec();
        edit_envelope(&mut bytes[object.footer_offset as usize..], &edits);
        file.bytes = bytes.into();
        prop_assert!(read_manifest(encode_manifest(run), files).is_none_or(|count| count == 40));
    }

    #[test]
    fn edited_manifest_gives_an_error_or_every_entry(edits in generate_edits()) {
        let (run, files) = build_sample_delta();
        let mut manifest = encode_manifest(run);
        edit_envelope(&mut manifest, &edits);
        prop_assert!(read_manifest(manifest, files).is_none_or(|count| count == 40));
    }
}
