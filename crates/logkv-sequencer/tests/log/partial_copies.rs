//! Roots that lack a copy's records, and the objects that a copy leaves in its store.

use std::time::Duration;

use logkv_log::audit::RetainedLog;
use logkv_log::copy::{COPY_BASE_PREFIX, CopyBase, CopyRecord, CopyStatus};
use logkv_log::format::{COPY_MARKER_NAME, Epoch, EpochClaim, StoreDescriptor};
use logkv_protocol::Txid;
use logkv_storage::envelope::Stored;

use crate::support::{Store, sleep_ms, start_indexer};

/// Returns a stopped store with one write, a manifest and a checkpoint.
async fn create_stopped_store() -> Store {
    fill_store(Store::new(1)).await
}

/// Like [`create_stopped_store`], but an earlier release has created it, without the origin marker.
async fn create_earlier_store() -> Store {
    let (store, descriptor) = (Store::new(1), StoreDescriptor { store_id: 1 });
    let bucket = store.get_client();
    bucket.create(StoreDescriptor::OBJECT_NAME, descriptor.encode().into()).await.unwrap();
    fill_store(store).await
}

async fn fill_store(store: Store) -> Store {
    let (sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("key").await;
    let indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    sleep_ms(15_000).await;
    drop(indexer);
    [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
    sleep_ms(1000).await;
    store
}

async fn delete_prefixes(store: &Store, prefixes: &[&str]) {
    for prefix in prefixes {
        store.get_client().delete(&store.list_names(prefix).await).await.unwrap();
    }
}

async fn append_records(store: &Store, statuses: &[CopyStatus]) {
    let bucket = store.get_client();
    let log = RetainedLog::open(bucket.clone()).await.unwrap();
    let state = log.update_state(None).await.unwrap().create_checkpoint();
    let (head, base) = (state.head, CopyBase::store(&bucket, state, 1, <_>::default()).await.ok());
    for (index, &status) in (0..).zip(statuses) {
        let record =
            CopyRecord { index, copy_id: 1, status, head, base: base.clone(), ..<_>::default() };
        record.append(&bucket).await.unwrap();
    }
}

/// Adds a terminal claim, and one after it.
async fn append_former_fence(store: &Store) {
    let bucket = store.get_client();
    let mut claim = EpochClaim::read(&bucket, Epoch(1)).await.unwrap();
    claim.promotion_epoch = Epoch(2);
    for successor in [Some("s3://successor".into()), None] {
        (claim.epoch, claim.successor) = (claim.epoch.get_next(), successor);
        let name = EpochClaim::get_object_name(claim.epoch);
        bucket.create(&name, claim.encode().into()).await.unwrap();
    }
}

async fn assert_write(store: &Store, case: &str) {
    let (_sequencer, node) = (store.start_sequencer("b"), store.start_node("later").await);
    let write = store.environment.timeout(Duration::from_secs(30), node.put_key("later"));
    assert!(write.await.is_ok(), "{case}");
}

async fn assert_no_claim(store: &Store, case: &str) {
    let claim_names = store.list_names("epochs/").await;
    let sequencer = store.start_sequencer("b");
    sleep_ms(30_000).await;
    assert_eq!(store.list_names("epochs/").await, claim_names, "{case}");
    let problems = format!("{:?}", sequencer.environment.list_problems());
    assert!(problems.contains("partly deleted copy"), "{case}: {problems}");
}

/// The objects that `logkv backup` omits.
const OWN_PREFIXES: [&str; 3] = ["origin", "checkpoints/state/", "watermarks/"];

#[tokio::test(start_paused = true)]
async fn starting_sequencer_opens_no_copy_without_records() {
    // A root is emptied in the order of its listing.
    for prefixes in [&[][..], &["epochs/"], &["epochs/", "index/", "log/", "snapshots/"]] {
        let store = create_stopped_store().await;
        delete_prefixes(&store, &OWN_PREFIXES).await;
        delete_prefixes(&store, prefixes).await;
        assert_no_claim(&store, &format!("without {prefixes:?}")).await;
        delete_prefixes(&store, &[""]).await;
        sleep_ms(10_000).await;
        assert_eq!(store.list_names("").await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn starting_node_reads_no_copy_without_records() {
    for is_copy in [false, true] {
        let store = create_stopped_store().await;
        if is_copy {
            delete_prefixes(&store, &OWN_PREFIXES).await;
        }
        let node = store.start_node("later").await;
        let confirmation = node.client.confirm_txid(Txid(1));
        let outcome = store.environment.timeout(Duration::from_secs(30), confirmation).await;
        assert_eq!(matches!(outcome, Ok(Ok(_))), !is_copy, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn starting_sequencer_opens_no_former_source_without_its_newest_records() {
    for statuses in [&[][..], &[CopyStatus::Backup], &[CopyStatus::Backup, CopyStatus::Opened]] {
        let store = create_stopped_store().await;
        append_records(&store, statuses).await;
        // The bucket was fenced, and has since received a claim of its successor.
        append_former_fence(&store).await;
        assert_no_claim(&store, &format!("with {statuses:?}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn store_opens_with_any_object_that_no_copy_has() {
    for kept_prefix in OWN_PREFIXES {
        let store = create_stopped_store().await;
        let prefixes = Vec::from_iter(OWN_PREFIXES.into_iter().filter(|each| *each != kept_prefix));
        delete_prefixes(&store, &prefixes).await;
        assert_write(&store, &format!("with {kept_prefix}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn opened_copy_deletes_its_bases_once_it_can_start_without_them() {
    let store = create_stopped_store().await;
    append_records(&store, &[CopyStatus::Backup]).await;
    delete_prefixes(&store, &OWN_PREFIXES).await;
    let (sequencer, node) = (store.start_sequencer("b"), store.start_node("later").await);
    node.put_key("later").await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    sleep_ms(10_000).await;
    assert_eq!(store.list_names(COPY_BASE_PREFIX).await.len(), 1);
    let change = logkv_log::state::SettingsChange::SetRetention(Duration::from_secs(10));
    node.client.change_settings(change).await.unwrap();
    sleep_ms(150_000).await;
    assert_eq!(store.list_names(COPY_BASE_PREFIX).await, [""; 0]);
    sequencer.host.kill_process();
    delete_prefixes(&store, &["checkpoints/"]).await;
    let _restarted = store.start_sequencer("b");
    node.put_key("restarted").await;
}

#[tokio::test(start_paused = true)]
async fn earlier_store_opens_without_its_derived_objects() {
    // The last store was killed before its first claim.
    for prefixes in [&[][..], &["index/"], &["epochs/", "index/", "log/", "snapshots/"]] {
        let store = create_earlier_store().await;
        delete_prefixes(&store, &["checkpoints/", "watermarks/"]).await;
        delete_prefixes(&store, prefixes).await;
        assert_write(&store, &format!("without {prefixes:?}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn starting_sequencer_opens_no_copy_of_an_earlier_store_with_evidence_of_a_deletion() {
    for evidence in ["a base", "the marker", "a former fence", "a log without claims"] {
        let store = create_earlier_store().await;
        match evidence {
            "a base" => append_records(&store, &[]).await,
            "the marker" => {
                store.get_client().create(COPY_MARKER_NAME, <_>::default()).await.unwrap();
            }
            "a former fence" => append_former_fence(&store).await,
            _ => delete_prefixes(&store, &["epochs/"]).await,
        }
        delete_prefixes(&store, &OWN_PREFIXES).await;
        assert_no_claim(&store, evidence).await;
        // The deletion continues, and removes the evidence.
        delete_prefixes(&store, &["copy/", "epochs/", "log/"]).await;
        sleep_ms(30_000).await;
        assert_eq!(store.list_names("epochs/").await, [""; 0], "{evidence}");
    }
}

#[tokio::test(start_paused = true)]
async fn backup_opens_after_an_interrupted_run_has_copied_a_terminal_claim() {
    let store = create_stopped_store().await;
    append_records(&store, &[CopyStatus::Backup]).await;
    delete_prefixes(&store, &OWN_PREFIXES).await;
    let bucket = store.get_client();
    let mut record = CopyRecord::read_newest(&bucket).await.unwrap().unwrap();
    (record.index, record.source_head.end) = (1, Epoch(4).get_position(1));
    record.append(&bucket).await.unwrap();
    append_former_fence(&store).await;
    assert_write(&store, "the backup").await;
}
