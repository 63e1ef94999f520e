//! `logkv up`, and how the roles start.

use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;

use crate::support::{
    Cluster, Description, create_command, create_get_request, is_running, read_history,
    send_signal, wait_until,
};

fn list_addresses(description: Description) -> Vec<String> {
    let sequencer_addresses = description.sequencers.into_iter().map(|sequencer| sequencer.address);
    let node_urls = description.compute_nodes.into_iter().map(|node| node.url);
    sequencer_addresses.chain(node_urls).chain(description.bucket.url).collect()
}

#[tokio::test]
async fn each_process_restarts_at_its_address_and_all_stop_on_sigint() {
    let mut cluster = Cluster::start(&[]).await;
    let original = cluster.read_description();
    assert_eq!((original.sequencers.len(), original.compute_nodes.len()), (2, 3));
    cluster.create_client().put("acme", "key", "value").await.unwrap();
    for process_id in original.list_process_ids() {
        cluster.restart_process(process_id, Signal::KILL).await;
    }
    assert_eq!(list_addresses(cluster.read_description()), list_addresses(original));
    for client in cluster.create_node_clients() {
        assert_eq!(
            client.get(create_get_request("acme", "key", None)).await.unwrap().value.unwrap(),
            "value"
        );
    }
    send_signal(cluster.get_node(0).pid, Signal::STOP);
    send_signal(cluster.supervisor.get_id(), Signal::INT);
    assert!(cluster.supervisor.wait_for_exit().await.success());
    assert!(!cluster.read_description().list_process_ids().into_iter().any(is_running));
}

#[tokio::test]
async fn children_exit_when_the_supervisor_is_killed() {
    let mut cluster = Cluster::start(&[]).await;
    let process_ids = cluster.read_description().list_process_ids();
    if cfg!(target_os = "linux") {
        send_signal(process_ids[0], Signal::STOP);
    }
    cluster.supervisor.kill_and_wait();
    wait_until("the children have exited", async || !process_ids.iter().copied().any(is_running))
        .await;
}

#[tokio::test]
async fn admin_token_is_only_in_private_files() {
    let cluster = Cluster::start(&[]).await;
    let description = cluster.read_description();
    cluster.create_client().put("acme", "key", "value").await.unwrap();
    for name in ["cluster.json", "admin-token"] {
        assert_eq!(cluster.get_path(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let mut texts: Vec<_> = cluster.read_logs().into_values().collect();
    if cfg!(target_os = "linux") {
        let read_arguments = |id| std::fs::read_to_string(format!("/proc/{id}/cmdline")).unwrap();
        texts.extend(description.list_process_ids().into_iter().map(read_arguments));
    }
    assert!(texts.iter().all(|text| !text.contains(&description.admin_token)));
}

#[tokio::test]
async fn up_names_why_it_cannot_start_and_leaves_the_running_cluster_alone() {
    let cluster = Cluster::start(&[]).await;
    let same_directory = cluster.get_path("");
    cluster
        .assert_failure(
            create_command(&["up", "--port=0", "--data-dir"]).arg(same_directory),
            "another process is using",
        )
        .await;
    let url = cluster.get_node(0).url;
    let port = url.rsplit(':').next().unwrap();
    cluster
        .assert_failure(&mut cluster.create_command(&["up", "--port", port]), "pass another --port")
        .await;
    let arguments = ["up", "--port=0", "--bucket-profile=zonal"];
    cluster.assert_failure(&mut cluster.create_command(&arguments), "cannot hold a store").await;
    let arguments = ["up", "--port=0", "--threads=2", "--bucket-url=s3://absent"];
    cluster.assert_failure(&mut cluster.create_command(&arguments), "NoSuchBucket").await;
    cluster.create_client().put("acme", "key", "value").await.unwrap();
}

#[tokio::test]
async fn role_with_a_wrong_setting_exits_with_the_cause() {
    let cluster = Cluster::start(&["--compute-nodes=0"]).await;
    // Bound but not listening, so that a connection to it is refused.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let closed_url = format!("http://{}", socket.local_addr().unwrap());
    for role in ["sequencer", "compute"] {
        for (name, value, expected) in [
            ("LOGKV_BUCKET_URL", "logkv", "does not start with s3://"),
            ("LOGKV_BUCKET_URL", "s3://absent", "NoSuchBucket"),
            ("AWS_SECRET_ACCESS_KEY", "wrong", "SignatureDoesNotMatch"),
            ("AWS_ENDPOINT_URL", &closed_url, &closed_url),
            ("LOGKV_LISTEN", "0.0.0.0:0", "--allow-plaintext"),
        ] {
            let mut command = cluster.create_command(&[role, "--threads=1"]);
            cluster
                .assert_failure(
                    command.env("LOGKV_LISTEN", "127.0.0.1:0").env(name, value),
                    expected,
                )
                .await;
        }
    }
    let mut command = cluster.create_command(&["bucket", "--listen=127.0.0.1:0"]);
    cluster
        .assert_failure(command.env_remove("LOGKV_ADMIN_TOKEN"), "LOGKV_ADMIN_TOKEN is not set")
        .await;
    for role in ["bucket", "compute"] {
        for (token, expected) in [
            ("fifteen-letters", "LOGKV_ADMIN_TOKEN has 15 bytes; expected at least 16"),
            ("\u{feff}0123456789abcdef", "LOGKV_ADMIN_TOKEN has a character that is not printable"),
        ] {
            let mut command = cluster.create_command(&[role, "--listen=127.0.0.1:0"]);
            cluster.assert_failure(command.env("LOGKV_ADMIN_TOKEN", token), expected).await;
        }
    }
}

#[tokio::test]
async fn demo_has_history_and_live_traffic_in_each_tenant() {
    let cluster = Cluster::start(&["--demo"]).await;
    let client = cluster.create_client();
    for tenant in ["shop", "fleet", "config"] {
        let history = read_history(&client, tenant, "", 0).await.unwrap();
        assert!(history.len() > 10, "{tenant} has {} transactions", history.len());
        let last_txid = history.last().unwrap().0;
        let has_new_writes =
            async || !read_history(&client, tenant, "", last_txid).await.unwrap().is_empty();
        wait_until("the demo has written again", has_new_writes).await;
    }
}

#[tokio::test]
async fn verify_reaches_the_stand_in_without_the_configured_proxy() {
    let cluster = Cluster::start(&[]).await;
    // It is bound but does not listen, so it refuses connections.
    let proxy = tokio::net::TcpSocket::new_v4().unwrap();
    proxy.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut command = cluster.create_command(&["verify", "--data-dir=."]);
    command.env("HTTP_PROXY", format!("http://{}", proxy.local_addr().unwrap()));
    let output = tokio::process::Command::from(command).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
