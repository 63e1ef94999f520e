//! The rotations of the admin token and of the cluster secret that `docs/security.md` describes.

use object_store::ObjectStoreExt;
use reqwest::Method;
use rustix::process::Signal;

use crate::support::{CLUSTER_SECRET, Cluster, Process, send_signal, wait_until};

#[tokio::test]
async fn admin_token_that_is_not_utf_8_ends_the_node() {
    use std::os::unix::ffi::OsStrExt;
    let cluster = Cluster::start(&["--compute-nodes=1"]).await;
    for name in ["LOGKV_ADMIN_TOKEN", "LOGKV_SECONDARY_ADMIN_TOKEN"] {
        let mut command = cluster.create_command(&["compute", "--listen=127.0.0.1:0"]);
        command.env(name, std::ffi::OsStr::from_bytes(b"0123456789abcdef\xe9"));
        let expected = format!("{name} has a character that is not printable");
        cluster.assert_failure(&mut command, &expected).await;
    }
}

#[tokio::test]
async fn node_accepts_both_admin_tokens_until_the_old_one_is_removed() {
    const NEW_TOKEN: &str = "new-admin-token-of-the-rotation";
    let cluster = Cluster::start(&["--compute-nodes=1"]).await;
    for (variable_name, old_status) in
        [("LOGKV_SECONDARY_ADMIN_TOKEN", 200), ("LOGKV_ADMIN_TOKEN", 401)]
    {
        let mut command =
            cluster.create_command(&["compute", "--listen=127.0.0.1:0", "--threads=2"]);
        command.env(variable_name, NEW_TOKEN);
        let mut node = Process::start(&mut command, &cluster.get_path("logs").join(variable_name));
        let url = node.wait_for_address().await;
        let request = cluster.create_http_request(Method::GET, &format!("{url}/v1/status"));
        assert_eq!(request.send().await.unwrap().status(), old_status);
        cluster.check_command(&["tenant", "list", "--endpoint", &url, "--token", NEW_TOKEN]).await;
    }
}

#[tokio::test]
async fn process_without_a_valid_cluster_secret_does_not_start() {
    let cluster = Cluster::start(&["--compute-nodes=0"]).await;
    // Without nodes, the cluster is ready before a sequencer has created the store.
    wait_until("the store exists", async || {
        cluster.open_store().head(&"store".into()).await.is_ok()
    })
    .await;
    let listen = "--listen=127.0.0.1:0";
    for arguments in [&["compute", listen][..], &["sequencer", listen], &["rebuild-index"]] {
        let mut command = cluster.create_command(arguments);
        command.env_remove("LOGKV_CLUSTER_SECRETS");
        cluster.assert_failure(&mut command, "LOGKV_CLUSTER_SECRETS is not set").await;
        for secrets in ["", "short", "none", "cluster-secret-of-the-tests,"] {
            let mut command = cluster.create_command(arguments);
            command.env("LOGKV_CLUSTER_SECRETS", secrets);
            cluster.assert_failure(&mut command, "LOGKV_CLUSTER_SECRETS has").await;
        }
    }
}

#[tokio::test]
async fn cluster_secret_rotates_one_process_at_a_time() {
    const NEW_SECRET: &str = "new-cluster-secret-of-the-rotation";
    let cluster = Cluster::start(&["--compute-nodes=0", "--sequencers=1"]).await;
    let start_process = |role: &str, secrets: &str, step_index: usize| {
        let mut command = cluster.create_command(&[role, "--listen=127.0.0.1:0", "--threads=2"]);
        let log_path = cluster.get_path(&format!("logs/{role}-of-step-{step_index}"));
        Process::start(command.env("LOGKV_CLUSTER_SECRETS", secrets), &log_path)
    };
    // A paused supervisor restarts no sequencer.
    send_signal(cluster.supervisor.get_id(), Signal::STOP);
    let mut sequencer_id = cluster.read_description().sequencers[0].pid;
    let (mut sequencers, mut tokens) = (Vec::new(), Vec::new());
    for (secrets, expected) in [
        (format!("none,{CLUSTER_SECRET},{NEW_SECRET}"), &[true][..]),
        (format!("{NEW_SECRET}, {CLUSTER_SECRET}"), &[true, true]),
        (format!("{NEW_SECRET}\n"), &[false, true, true]),
    ] {
        // The sequencer still has the secrets of the previous step.
        let mut node = start_process("compute", &secrets, tokens.len() + 1);
        let endpoint = format!("--endpoint={}", node.wait_for_address().await);
        let admin = format!("--token={}", cluster.read_description().admin_token);
        let arguments = ["token", "create", "--tenant=acme", "--scope=read", &endpoint, &admin];
        tokens.push(cluster.check_command(&arguments).await);
        for (token, is_valid) in tokens.iter().zip(expected) {
            let output =
                cluster.run_command(&["scan", "--tenant=acme", &endpoint, "--token", token]).await;
            let is_refused = String::from_utf8_lossy(&output.stderr).contains("unauthenticated");
            assert_eq!([output.status.success(), !is_refused], [*is_valid; 2], "{output:?}");
        }
        send_signal(sequencer_id, Signal::KILL);
        sequencer_id =
            sequencers.push_mut(start_process("sequencer", &secrets, tokens.len())).get_id();
    }
}
