//! Sequencers fail, pause, hand over and are cut off while clients write, read and watch.

use rustix::process::Signal;

use crate::support::{
    Cluster, Process, Proxy, Workload, send_signal, sleep_ms, wait_for_value, wait_until,
};

#[tokio::test]
async fn client_hides_a_kill_a_sigterm_and_a_requested_handoff() {
    let cluster = Cluster::start_with_profile("reference", &[]).await;
    let mut workload = Workload::start(&cluster).await;
    for signal in [Some(Signal::KILL), Some(Signal::TERM), None] {
        let before = cluster.wait_for_standby().await;
        match signal {
            Some(signal) => {
                cluster.restart_process(cluster.get_active_sequencer().await.pid, signal).await
            }
            None => drop(cluster.check_command(&["handoff"]).await),
        }
        workload.wait_for_progress().await;
        let after = cluster.get_status().await;
        assert!(after.epoch > before.epoch, "{signal:?} left epoch {} active", after.epoch);
        assert!(signal.is_some() || after.sequencer_address != before.sequencer_address);
    }
    assert_eq!(workload.finish_and_verify(&cluster).await.list_write_errors(), []);
}

#[tokio::test]
async fn sequencer_that_resumes_after_10_seconds_is_fenced_and_stands_by() {
    let cluster = Cluster::start_with_profile("reference", &[]).await;
    let mut workload = Workload::start(&cluster).await;
    cluster.wait_for_standby().await;
    let paused = cluster.get_active_sequencer().await;
    send_signal(paused.pid, Signal::STOP);
    tokio::join!(workload.wait_for_progress(), sleep_ms(10_000));
    send_signal(paused.pid, Signal::CONT);
    cluster
        .wait_for_status("it stands by", |status| {
            status.standby_addresses.contains(&paused.address)
        })
        .await;
    assert_eq!(workload.finish_and_verify(&cluster).await.list_write_errors(), []);
}

/// The node and the sequencer resume together, both still in the old epoch, with reads waiting.
#[tokio::test]
async fn node_that_is_paused_with_its_sequencer_returns_no_stale_value() {
    let cluster = Cluster::start(&[]).await;
    let mut workload = Workload::start(&cluster).await;
    for node_index in 0..2 {
        cluster.wait_for_standby().await;
        let process_ids =
            [cluster.get_active_sequencer().await.pid, cluster.get_node(node_index).pid];
        process_ids.iter().for_each(|id| send_signal(*id, Signal::STOP));
        workload.wait_for_progress().await;
        workload.add_reader(cluster.create_node_clients().swap_remove(node_index));
        workload.wait_for_progress().await;
        process_ids.iter().for_each(|id| send_signal(*id, Signal::CONT));
        workload.wait_for_progress().await;
    }
    workload.finish_and_verify(&cluster).await;
}

/// Three standbys compete for each epoch, and each winner is stopped at another step of its takeover.
#[tokio::test]
async fn chain_of_interrupted_takeovers_loses_nothing() {
    let cluster = Cluster::start_with_profile("reference", &["--sequencers=4"]).await;
    let workload = Workload::start(&cluster).await;
    let count_claims = || -> Vec<usize> {
        let logs = cluster.read_logs();
        (0..4)
            .map(|index| {
                logs[&format!("sequencer-{index}.log")].matches("claimed an epoch").count()
            })
            .collect()
    };
    let (mut victim_id, mut paused_ids) = (cluster.get_active_sequencer().await.pid, Vec::new());
    for (round, delay_ms) in [0, 60, 150, 250, 400, 600].into_iter().enumerate() {
        let counts = count_claims();
        if round % 3 == 1 {
            send_signal(victim_id, Signal::STOP);
            paused_ids.push(victim_id);
        } else {
            cluster.restart_process(victim_id, Signal::KILL).await;
        }
        let find_claimant =
            async || count_claims().iter().zip(&counts).position(|(new, old)| new > old);
        let index = wait_for_value("a standby claims an epoch", find_claimant).await;
        victim_id = cluster.read_description().sequencers[index].pid;
        sleep_ms(delay_ms).await;
    }
    paused_ids.into_iter().for_each(|id| send_signal(id, Signal::CONT));
    workload.finish_and_verify(&cluster).await;
    assert!(cluster.get_status().await.epoch >= 7);
}

/// An active sequencer whose links to the bucket and from its peers can be blocked separately.
struct ProxiedSequencer {
    bucket_proxy: Proxy,
    peer_proxy: Proxy,
    bucket_url: String,
    address: String,
    process: Process,
}

impl ProxiedSequencer {
    async fn start(cluster: &Cluster) -> Self {
        let (bucket_proxy, peer_proxy) = (Proxy::start().await, Proxy::start().await);
        let bucket_url = cluster.read_description().bucket.environment["AWS_ENDPOINT_URL"].clone();
        bucket_proxy.forward_to(&bucket_url);
        // On Linux, this socket keeps other tests from taking the port until the process binds it.
        let reservation = tokio::net::TcpSocket::new_v4().unwrap();
        reservation.set_reuseaddr(true).unwrap();
        reservation.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = reservation.local_addr().unwrap().to_string();
        let _reservation = cfg!(target_os = "linux").then_some(reservation);
        peer_proxy.forward_to(&address);
        let mut command =
            cluster.create_command(&["sequencer", "--threads=2", "--listen", &address]);
        command
            .args(["--advertise", &peer_proxy.address])
            .env("AWS_ENDPOINT_URL", bucket_proxy.get_url());
        let mut process =
            Process::start(&mut command, &cluster.get_path("logs/proxied-sequencer.log"));
        process.wait_for_address().await;
        wait_until("the proxied sequencer is active", async || {
            let is_active =
                cluster.wait_for_standby().await.sequencer_address == peer_proxy.address;
            if !is_active {
                cluster.check_command(&["handoff"]).await;
            }
            is_active
        })
        .await;
        Self { bucket_proxy, peer_proxy, bucket_url, address, process }
    }
}

async fn check_partition(select_proxy: fn(&ProxiedSequencer) -> (&Proxy, &str)) {
    let cluster = Cluster::start_with_profile("reference", &["--sequencers=1"]).await;
    let mut sequencer = ProxiedSequencer::start(&cluster).await;
    let mut workload = Workload::start(&cluster).await;
    let ((proxy, target), advertised) = (select_proxy(&sequencer), &sequencer.peer_proxy.address);
    proxy.block_traffic();
    workload.wait_for_progress().await;
    let successor = cluster.get_status().await;
    assert_ne!(successor.sequencer_address, *advertised);
    // What the partition held back, uploads included, arrives after the takeover.
    proxy.forward_to(target);
    cluster
        .wait_for_status("it stands by", |status| status.standby_addresses.contains(advertised))
        .await;
    workload.finish_and_verify(&cluster).await;
    sequencer.process.assert_running();
}

#[tokio::test]
async fn sequencer_that_is_cut_off_from_the_bucket_is_replaced() {
    check_partition(|sequencer| (&sequencer.bucket_proxy, &sequencer.bucket_url)).await;
}

#[tokio::test]
async fn sequencer_that_is_cut_off_from_its_peers_is_replaced() {
    check_partition(|sequencer| (&sequencer.peer_proxy, &sequencer.address)).await;
}
