//! The placement of request threads on cores.

use crate::support::{Cluster, Process, create_get_request, wait_until};

/// Returns the name of each thread of a process, and its allowed cores as the kernel formats them.
fn list_affinities(process_id: u32) -> Vec<(String, String)> {
    let read_affinity = |entry: std::fs::DirEntry| {
        let status = std::fs::read_to_string(entry.path().join("status")).ok()?;
        let get_field =
            |name| Some(status.lines().find_map(|line| line.strip_prefix(name))?.trim().into());
        get_field("Name:").zip(get_field("Cpus_allowed_list:"))
    };
    let entries = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    entries.flatten().filter_map(read_affinity).collect()
}

#[tokio::test]
async fn node_with_a_request_core_pins_one_thread_and_serves_requests() {
    let cluster = Cluster::start(&["--compute-nodes=0"]).await;
    let create_command = |cores: &str| {
        let mut command =
            cluster.create_command(&["compute", "--threads=2", "--listen=127.0.0.1:0"]);
        command.args(["--request-cores", cores, "--cache-dir"]).arg(cluster.get_path("pinned"));
        command
    };
    cluster.assert_failure(&mut create_command("4000"), "core 4000 is not among").await;
    let (_, allowed) = list_affinities(std::process::id()).remove(0);
    let Some((core, _)) = allowed.split_once(['-', ',']) else {
        return cluster.assert_failure(&mut create_command(&allowed), "no core is left").await;
    };
    let mut node = Process::start(&mut create_command(core), &cluster.get_path("logs/pinned.log"));
    let client = cluster.create_direct_client(&node.wait_for_address().await);
    client.put("acme", "key", "value").await.unwrap();
    let response = client.get(create_get_request("acme", "key", None)).await.unwrap();
    assert_eq!(response.value.unwrap(), "value");
    wait_until("only one worker and the control thread have the request core", async || {
        let threads = list_affinities(node.get_id()).into_iter();
        let mut names: Vec<_> =
            threads.filter(|(_, cores)| cores == core).map(|(name, _)| name).collect();
        names.sort();
        names == ["control", "worker"]
    })
    .await;
}
