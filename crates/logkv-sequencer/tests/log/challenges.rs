//! Partitions in which the two sequencers reach only the bucket.

use bytes::Buf;
use logkv_log::format::{Epoch, EpochClaim, StoreDescriptor};
use logkv_runtime::Environment;
use logkv_runtime::testing::TestHost;
use logkv_storage::envelope::{FormatVersion, Stored, VersionRange};
use logkv_storage::testing::Fault;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{Store, sleep_ms, wait_until};

#[tokio::test(start_paused = true)]
async fn nodes_that_start_in_a_partition_find_the_standby() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    node.put_key("before").await;
    let names = ["new-1", "new-2", "new-3"];
    for name in names.into_iter().chain(["b"]) {
        store.network.partition_hosts(name, "a");
        store.network.partition_hosts(name, "node");
    }
    sleep_ms(5000).await;
    assert_eq!(store.get_newest_epoch().await, Epoch(1));
    let nodes = futures::future::join_all(names.map(|name| store.start_node(name))).await;
    wait_until(30, || nodes.iter().all(|node| node.client.is_connected())).await;
    nodes[0].put_key("after").await;
}

#[tokio::test(start_paused = true)]
async fn holder_keeps_its_epoch_while_deletions_fail() {
    let store = Store::new(2);
    let (active, standby, node) = store.start_cluster().await;
    for sequencer in [&active, &standby] {
        sequencer.bucket.set_faults(|request| (request.method == "DELETE").then_some(Fault::Fail));
    }
    store.network.partition_hosts("b", "a");
    store.network.partition_hosts("b", "node");
    sleep_ms(60_000).await;
    assert_eq!(store.get_newest_epoch().await, Epoch(1));
    node.put_key("key").await;
    active.bucket.set_faults(|_| None);
    sleep_ms(60_000).await;
    assert!(store.list_names("checkpoints/probes/challenge").await.len() <= 2);
    active.host.kill_process();
    sleep_ms(5000).await;
    assert_eq!(store.get_newest_epoch().await, Epoch(2));
}

/// Refuses each handshake as a sequencer of release 0.3 does.
async fn refuse_handshakes(environment: Environment) {
    let mut listener = environment.get_network().listen("").await.unwrap();
    // The frame's two lengths, and then a nonce, a proof and the caller's protocol version.
    let reply = [&34_u32.to_le_bytes()[..], &[0; 4], &[0; 33], &[4]].concat();
    while let Ok(mut connection) = listener.accept().await {
        let reply = reply.clone();
        environment.spawn(async move {
            drop(connection.write_all(&reply).await);
            drop(connection.read_to_end(&mut Vec::new()).await);
        });
    }
}

/// Returns the host of a sequencer of another release, which holds epoch 1.
async fn start_holder_of_other_release(store: &Store) -> TestHost {
    let bucket = store.get_client();
    StoreDescriptor::read_or_create(&bucket).await.unwrap();
    let (epoch, max_lease) = (Epoch(1), store.config.lease);
    let claim = EpochClaim {
        epoch,
        claimant_id: 1,
        address: "old".into(),
        max_lease,
        ..EpochClaim::default()
    };
    bucket.create(&EpochClaim::get_object_name(epoch), claim.encode().into()).await.unwrap();
    let holder = store.network.create_host("old");
    holder.get_environment().spawn(refuse_handshakes(holder.get_environment()));
    holder
}

#[tokio::test(start_paused = true)]
async fn standby_leaves_the_epoch_to_another_release_that_has_fewer_nodes() {
    let store = Store::new(4);
    let holder = start_holder_of_other_release(&store).await;
    let (bucket, name) = (store.get_client(), "checkpoints/probes/challenge-0000000001");
    // An earlier process at the standby's address has left a challenge that counts two nodes.
    let challenge = [&2_u64.to_le_bytes()[..], &[0; 9], b"new"].concat();
    bucket.create(name, challenge.into()).await.unwrap();
    let standby = store.start_sequencer("new");
    let nodes = [store.start_node("new-1").await, store.start_node("new-2").await];
    // The holder has one node, so it answers each challenge that counts at most one.
    for _ in 0..600 {
        sleep_ms(200).await;
        if bucket.get(name, 0).await.is_ok_and(|mut challenge| challenge.get_u64_le() <= 1) {
            bucket.delete(&[name.into()]).await.unwrap();
        }
    }
    assert_eq!(store.get_newest_epoch().await, Epoch(1));
    let problems = standby.environment.list_problems().concat();
    assert!(problems.contains("the sequencer at old runs an older release"), "{problems}");
    holder.kill_process();
    wait_until(30, || nodes.iter().all(|node| node.client.is_connected())).await;
}

/// The claims of a copy name the original's sequencer, which answers no challenge in the copy.
#[tokio::test(start_paused = true)]
async fn standby_replaces_a_reachable_release_only_if_that_ignores_the_bucket_while_nodes_wait() {
    for has_node_at_start in [false, true] {
        let store = Store::new(5);
        let _holder = start_holder_of_other_release(&store).await;
        let standby = store.start_sequencer("new");
        if !has_node_at_start {
            sleep_ms(600_000).await;
            assert_eq!(store.get_newest_epoch().await, Epoch(1));
        }
        let node = store.start_node("node").await;
        if has_node_at_start {
            sleep_ms(25_000).await;
            assert_eq!(store.get_newest_epoch().await, Epoch(1));
        }
        wait_until(15, || node.client.is_connected()).await;
        [standby.host, node.host].iter().for_each(TestHost::kill_process);
    }
}

/// The refusal keeps the node unready in an idle store too, which stops a rolling upgrade at its first node.
#[tokio::test(start_paused = true)]
async fn node_reports_a_store_in_format_4_until_a_sequencer_upgrades_it() {
    let (store, version) = (Store::new(1), FormatVersion::V4);
    store.create_in_format(version).await;
    let previous =
        store.start_release("a", VersionRange { newest: FormatVersion::V5, oldest: version });
    let node = store.start_node("node").await;
    sleep_ms(30_000).await;
    assert!(!node.client.is_connected() && node.client.has_recent_refusal());
    previous.host.kill_process();
    let _sequencer = store.start_sequencer("a");
    node.put_key("key").await;
    assert_eq!(node.client.get_status().await.unwrap().format_version, 5);
    wait_until(5, || !node.client.has_recent_refusal()).await;
}
