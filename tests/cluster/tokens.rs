//! The rotations of the admin token and of the token secret that `docs/security.md` describes.

use reqwest::Method;

use crate::support::{Cluster, Process};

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
async fn token_secret_ends_the_tokens_that_the_bucket_alone_can_sign() {
    const SECRET: &str = "token-secret-outside-the-bucket";
    let cluster = Cluster::start(&["--compute-nodes=0"]).await;
    let create_node_command = |secrets: &str| {
        let mut command =
            cluster.create_command(&["compute", "--listen=127.0.0.1:0", "--threads=2"]);
        command.env("LOGKV_TOKEN_SECRETS", secrets);
        command
    };
    for secrets in ["", "short", "none,"] {
        cluster.assert_failure(&mut create_node_command(secrets), "LOGKV_TOKEN_SECRETS has").await;
    }
    let mut tokens = Vec::new();
    for (secrets, expected) in [
        (format!("none,{SECRET}"), &[true][..]),
        (format!("{SECRET}, none"), &[true, true]),
        (format!("{SECRET}\n"), &[false, true, true]),
    ] {
        let log_path = cluster.get_path(&format!("logs/node-{}", tokens.len()));
        let mut node = Process::start(&mut create_node_command(&secrets), &log_path);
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
    }
}
