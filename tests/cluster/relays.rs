//! Nodes send their traffic to the sequencer through relays, whose failures lose nothing.

use logkv_client::v1;
use rustix::process::Signal;

use crate::support::{Cluster, Workload, send_signal};

const NODE_COUNT: usize = 5;

/// Starts a cluster with two relays.
async fn start_cluster() -> Cluster {
    let node_option = format!("--compute-nodes={NODE_COUNT}");
    Cluster::start_with_variables("instant", &[&node_option], &[("LOGKV_RELAY_GROUP_SIZE", "3")])
        .await
}

/// Waits until each of `node_count` nodes has a relay, and returns the status.
async fn wait_until_relayed(cluster: &Cluster, node_count: usize) -> v1::Status {
    let is_relayed = |status: &v1::Status| {
        status.nodes.len() == node_count && status.nodes.iter().all(|it| !it.relay_url.is_empty())
    };
    cluster.wait_for_status("every node has a relay", is_relayed).await
}

#[tokio::test]
async fn killed_or_paused_relay_fails_no_write_and_no_member() {
    let cluster = start_cluster().await;
    let mut workload = Workload::start(&cluster).await;
    let mut failed_urls = Vec::new();
    for signal in [Signal::STOP, Signal::KILL] {
        let url = wait_until_relayed(&cluster, NODE_COUNT).await.nodes[0].relay_url.clone();
        let mut nodes = cluster.read_description().compute_nodes.into_iter();
        let relay = nodes.find(|node| node.url == url).unwrap();
        if signal == Signal::KILL {
            cluster.restart_process(relay.pid, signal).await;
        } else {
            send_signal(relay.pid, signal);
            wait_until_relayed(&cluster, NODE_COUNT - 1).await;
            workload.wait_for_progress().await;
            send_signal(relay.pid, Signal::CONT);
        }
        failed_urls.push(url);
        workload.wait_for_progress().await;
    }
    let losses = wait_until_relayed(&cluster, NODE_COUNT).await.node_losses;
    assert!(losses.iter().all(|loss| failed_urls.contains(&loss.url)), "{losses:?} has a member");
    assert_eq!(workload.finish_and_verify(&cluster).await.list_write_errors(), []);
}

#[tokio::test]
async fn nodes_have_relays_after_a_handoff_and_a_takeover_and_the_status_names_them() {
    let cluster = start_cluster().await;
    let mut workload = Workload::start(&cluster).await;
    for signal in [Signal::TERM, Signal::KILL] {
        wait_until_relayed(&cluster, NODE_COUNT).await;
        let epoch = cluster.wait_for_standby().await.epoch;
        cluster.restart_process(cluster.get_active_sequencer().await.pid, signal).await;
        cluster.wait_for_status("the epoch has ended", |status| status.epoch > epoch).await;
        workload.wait_for_progress().await;
    }
    wait_until_relayed(&cluster, NODE_COUNT).await;
    assert!(cluster.check_command(&["status"]).await.contains("RELAY"));
    assert!(cluster.sum_metric("logkv_relay_changes_total").await >= 3.0);
    workload.finish_and_verify(&cluster).await;
}
