//! The rotation of the admin token that `docs/security.md` describes.

use reqwest::Method;

use crate::support::{Cluster, Process};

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
