//! Partitions in which the two sequencers reach only the bucket.

use bytes::Buf;
use logkv_log::format::{Epoch, EpochClaim, StoreDescriptor};
use logkv_runtime::Environment;
use logkv_storage::envelope::Stored;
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

/// A standby of release 0.1 or 0.2 knows only the first challenge's name, and no answer.
#[tokio::test(start_paused = true)]
async fn holder_deletes_the_challenges_of_an_earlier_release_after_a_slow_deletion() {
    for address in ["", "standby-of-this-release"] {
        let store = Store::new(3);
        let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.put_key("key").await;
        let (bucket, name) = (store.get_client(), "checkpoints/probes/challenge-0000000001");
        let delay = Fault::Delay(std::time::Duration::from_millis(600));
        active.bucket.set_faults(move |request| (request.method == "DELETE").then_some(delay));
        for address in [address, "", ""] {
            let challenge = [&[0; 17], address.as_bytes()].concat();
            bucket.create(name, challenge.into()).await.unwrap();
            sleep_ms(3000).await;
            assert!(bucket.head(name).await.is_err());
        }
    }
}

/// Refuses each handshake as a sequencer of release 0.2 does.
async fn refuse_handshakes(environment: Environment) {
    let mut listener = environment.get_network().listen("").await.unwrap();
    // The frame's two lengths, and then a nonce, a proof and protocol version 2.
    let reply = [&34_u32.to_le_bytes()[..], &[0; 4], &[0; 33], &[2]].concat();
    while let Ok(mut connection) = listener.accept().await {
        let reply = reply.clone();
        environment.spawn(async move {
            drop(connection.write_all(&reply).await);
            drop(connection.read_to_end(&mut Vec::new()).await);
        });
    }
}

#[tokio::test(start_paused = true)]
async fn standby_leaves_the_epoch_to_another_release_that_has_fewer_nodes() {
    let store = Store::new(4);
    let (bucket, name) = (store.get_client(), "checkpoints/probes/challenge-0000000001");
    StoreDescriptor::read_or_create(&bucket).await.unwrap();
    let (epoch, max_lease) = (Epoch(1), store.config.lease);
    let claim = EpochClaim { epoch, claimant_id: 1, address: "old".into(), max_lease };
    bucket.create(&EpochClaim::get_object_name(epoch), claim.encode().into()).await.unwrap();
    let holder = store.network.create_host("old");
    holder.get_environment().spawn(refuse_handshakes(holder.get_environment()));
    let _standby = store.start_sequencer("new");
    let nodes = [store.start_node("new-1").await, store.start_node("new-2").await];
    // The holder has one node, so it answers each challenge that counts at most one.
    for _ in 0..150 {
        sleep_ms(200).await;
        if bucket.get(name, 0).await.is_ok_and(|mut challenge| challenge.get_u64_le() <= 1) {
            bucket.delete(&[name.into()]).await.unwrap();
        }
    }
    assert_eq!(store.get_newest_epoch().await, epoch);
    holder.kill_process();
    wait_until(30, || nodes.iter().all(|node| node.client.is_connected())).await;
}
