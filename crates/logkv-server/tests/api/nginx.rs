//! Nodes behind a real nginx with its default settings.

use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use logkv_client::{Client, ClientConfig};
use logkv_protocol::{ErrorCode, v1};
use logkv_runtime::{Environment, bind_socket};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::support::*;

struct Nginx {
    url: String,
    _process: Child,
    _directory: TempDir,
}

impl Nginx {
    /// Returns `None` if nginx is not installed, except in CI.
    async fn start(upstream_servers: &str, settings: &str) -> Option<Self> {
        let reservation = bind_socket("127.0.0.1:0".parse().unwrap()).unwrap();
        let (address, directory) = (reservation.local_addr().unwrap(), TempDir::new().unwrap());
        let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let paths = paths.map(|name| format!("{name}_temp_path {name};")).concat();
        let protocol = if settings.contains("grpc_pass") { "http2" } else { "" };
        let listener = format!("listen {address} {protocol}; location / {{ {settings} }}");
        let config = format!(
            "daemon off; master_process off; pid pid; error_log stderr crit; events {{}} http {{ \
             access_log off; {paths} upstream nodes {{ {upstream_servers} }} server {{ {listener} }} }}"
        );
        std::fs::write(directory.path().join("nginx.conf"), config).unwrap();
        let mut command = Command::new("nginx");
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(directory.path());
        let process = command.stdin(Stdio::null()).kill_on_drop(true).spawn();
        assert!(process.is_ok() || std::env::var_os("CI").is_none(), "nginx: {process:?}");
        // The test harness would discard the output of `eprintln!`, since the test passes.
        let report_skip = |error: &_| drop(writeln!(std::io::stderr(), "skipped: nginx: {error}"));
        let _process = process.inspect_err(report_skip).ok()?;
        wait_until(async || TcpStream::connect(address).await.is_ok()).await;
        Some(Self { url: format!("http://{address}"), _process, _directory: directory })
    }

    fn create_api(&self, interface: Interface) -> Api {
        Api::new(
            Environment::from_system(),
            interface,
            self.url.clone(),
            ADMIN_TOKEN,
            "acme".into(),
        )
    }
}

/// Acts as a node that is killed between a commit and its response.
async fn drop_responses(listener: TcpListener, node_address: String) {
    while let Ok((mut client, _)) = listener.accept().await {
        let (mut reader, mut writer) =
            TcpStream::connect(&node_address).await.unwrap().into_split();
        tokio::select! {
            _ = tokio::io::copy(&mut client, &mut writer) => {}
            _ = reader.read_u8() => {}
        }
    }
}

#[tokio::test]
async fn put_that_nginx_repeats_is_applied_at_most_once() {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (failing, node) = (listener.local_addr().unwrap(), &cluster.nodes[0].address);
    tokio::spawn(drop_responses(listener, node.clone()));
    let servers = format!("server {failing} max_fails=0; server {node} backup;");
    for (index, (setting, library_header)) in [
        ("", None),
        ("proxy_http_version 1.1;", Some(("user-agent", "curl"))),
        ("proxy_set_header Host $host;", Some(("accept-encoding", "identity"))),
    ]
    .into_iter()
    .enumerate()
    {
        let settings = format!("proxy_pass http://nodes; {setting}");
        let Some(nginx) = Nginx::start(&servers, &settings).await else { return };
        let (http, path) =
            (nginx.create_api(Interface::Http).http, format!("/v1/tenants/t{index}/keys/k"));

        let refusal = http.send("PUT", &path, library_header.as_slice(), "without an ID").await;
        let request_id = create_request_id(SystemTime::now()).to_string();
        let headers = [("idempotency-key", &*request_id), ("if-none-match", "*")];
        let reply = http.send("PUT", &path, &headers, "with an ID").await;

        let history = http.get(&format!("/v1/tenants/t{index}/history")).await;
        assert_eq!(history.get_text().matches("commit_time").count(), 1, "{setting} {history:?}");
        refusal.expect_error(400, "invalid_argument", "Idempotency-Key");
        assert_eq!(reply.status, 200, "{reply:?}");
    }
}

#[tokio::test]
async fn grpc_write_through_nginx_needs_a_request_id() {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let servers = format!("server {};", cluster.nodes[0].address);
    let Some(nginx) = Nginx::start(&servers, "grpc_pass nodes;").await else { return };
    let api = nginx.create_api(Interface::Unary);
    let error = expect_error(api.put("k", "").await, ErrorCode::InvalidArgument, "unary put");
    assert!(error.request_id.is_some(), "{error}");

    let delete = v1::DeleteRequest { tenant: "acme".into(), key: "k".into(), ..Default::default() };
    let requests =
        vec![v1::Request { id: 1, operation: Some(v1::request::Operation::Delete(delete)) }];
    let input = api.create_authorized_request(futures::stream::iter([v1::RequestBatch {
        requests,
        ..Default::default()
    }]));
    let mut output = api.create_grpc_client().pipeline(input).await.unwrap().into_inner();
    let outcome = output.message().await.unwrap().unwrap().responses.remove(0).outcome;
    assert!(
        matches!(outcome, Some(v1::response::Outcome::Error(error)) if error.request_id.is_some())
    );
}

#[tokio::test]
async fn pipeline_past_the_body_limit_names_the_setting_that_removes_it() {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let servers = format!("server {};", cluster.nodes[0].address);
    for (setting, timeout) in
        [("", Duration::from_secs(3)), ("client_max_body_size 0;", TEST_TIMEOUT)]
    {
        let Some(nginx) = Nginx::start(&servers, &format!("grpc_pass nodes; {setting}")).await
        else {
            return;
        };
        let config = ClientConfig::new(vec![nginx.url.clone()], ADMIN_TOKEN.into());
        let config = ClientConfig { is_direct: true, timeout, ..config };
        let client = Client::connect(Environment::from_system(), config).unwrap();
        for result in
            join_all(["a", "b"].map(|key| client.put("acme", key, vec![0; 1 << 20]))).await
        {
            match setting {
                "" => {
                    assert!(format!("{result:?}").contains("client_max_body_size 0"), "{result:?}")
                }
                _ => assert!(result.is_ok(), "{result:?}"),
            }
        }
    }
}
