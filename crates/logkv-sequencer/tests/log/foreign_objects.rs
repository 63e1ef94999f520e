//! Objects that hold the bytes of another, or that hide a directory as they do on MinIO.

use logkv_log::audit::RetainedLog;
use logkv_log::format::{Epoch, EpochClaim, Position};
use logkv_log::state::{TimeChunk, TimeEntry};
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::BucketError;
use logkv_storage::envelope::{OTHER_OBJECT_CAUSE, Stored};

use crate::support::{Store, sleep_ms};

fn assert_other_object<T>(outcome: Result<T, BucketError>, name: &str) {
    assert_eq!(outcome.err(), Some(BucketError::corrupt(name, OTHER_OBJECT_CAUSE)));
}

#[tokio::test(start_paused = true)]
async fn time_chunk_with_the_bytes_of_an_earlier_one_is_corrupt() {
    let (bucket, mut chunk) = (Store::new(1).get_client(), TimeChunk::default());
    let position = Position::default();
    chunk.push_entry(TimeEntry { position, commit_time: Timestamp(10), last_txid: Txid(1) });
    let name = TimeChunk::get_object_name(Timestamp(20));
    bucket.create(&name, chunk.encode().into()).await.unwrap();
    assert_other_object(TimeChunk::read(&bucket, Timestamp(15)).await, &name);
}

#[tokio::test(start_paused = true)]
async fn claim_or_checkpoint_with_the_bytes_of_an_earlier_one_is_corrupt() {
    let store = Store::new(2);
    let (active, standby, _node) = store.start_cluster().await;
    sleep_ms(5000).await;
    [active, standby].iter().for_each(|sequencer| sequencer.host.kill_process());
    sleep_ms(1000).await;
    let bucket = store.get_client();
    let copy_first_object = async |prefix, name: &str| {
        let bytes = bucket.get(&store.list_names(prefix).await[0], 0).await.unwrap();
        bucket.create(name, bytes).await.unwrap();
    };
    let name = Epoch(1).get_position(1000).get_descending_name("checkpoints/state/");
    copy_first_object("checkpoints/state/", &name).await;
    assert_other_object(RetainedLog::open(bucket.clone()).await.unwrap().read_state().await, &name);
    let name = EpochClaim::get_object_name(Epoch(2));
    copy_first_object("epochs/", &name).await;
    assert_other_object(EpochClaim::find_newest(&bucket, Epoch(0)).await, &name);
}

#[tokio::test(start_paused = true)]
async fn store_starts_beside_an_object_that_hides_the_claims() {
    let (store, mut writes) = (Store::new(3), Vec::new());
    store.objects.hide_directories();
    for index in 0..7 {
        let sequencer = store.start_sequencer(&format!("sequencer-{index}"));
        let node = store.start_node(&format!("node-{index}")).await;
        writes.extend(node.put_keys(&format!("key-{index}"), 1).await);
        sequencer.host.kill_process();
        store.get_client().create("epochs", "foreign bytes".into()).await.unwrap();
        assert_eq!(store.list_names("epochs/").await, [""; 0]);
        assert_eq!(store.get_newest_epoch().await, Epoch(index + 1));
    }
    store.get_client().delete(&["epochs".into()]).await.unwrap();
    store.assert_log(writes).await;
}

#[tokio::test(start_paused = true)]
async fn node_does_not_take_hidden_segments_for_a_halted_log() {
    let store = Store::new(4);
    store.objects.hide_directories();
    let (active, standby, node) = store.start_cluster().await;
    sleep_ms(5000).await;
    node.put_key("last").await;
    [active, standby].iter().for_each(|sequencer| sequencer.host.kill_process());
    store.get_client().delete(&store.list_names("checkpoints/state/").await).await.unwrap();
    let is_halted = async |name| {
        let reader = store.start_node(name).await;
        for _ in 0..20 {
            reader.client.is_log_halted();
            sleep_ms(1000).await;
        }
        reader.client.is_log_halted()
    };
    assert!(is_halted("before").await);
    store.get_client().create("log/0000000001", "foreign bytes".into()).await.unwrap();
    assert!(!is_halted("after").await);
}

#[tokio::test(start_paused = true)]
async fn status_names_a_missing_manifest() {
    let store = Store::new(5);
    let (_active, _standby, node) = store.start_cluster().await;
    let shard_id = node.client.get_view().shards[0].id;
    let _indexer = crate::support::start_indexer(&node, shard_id);
    node.put_key("key").await;
    sleep_ms(10_000).await;
    let state = node.client.get_control_state().await.unwrap();
    let name = state.shards[0].manifest_name.clone().unwrap();
    // The test's indexer uploads nothing.
    assert!(node.has_problem(&format!("the manifest {name} is missing")).await);
    store.get_client().create(&name, "manifest".into()).await.unwrap();
    sleep_ms(10_000).await;
    assert!(!node.has_problem("is missing").await);
}
