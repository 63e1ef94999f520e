//! Sequencers and nodes that are started one by one with the TLS flags.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime};

use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};

use crate::support::{Cluster, Process, run_with_timeout, wait_for_value, wait_until};

/// A second store in the bucket of a cluster, with a self-signed certificate for 127.0.0.1.
struct Deployment {
    cluster: Cluster,
    certificate_path: PathBuf,
}

impl Deployment {
    async fn create() -> Self {
        let cluster = Cluster::start(&["--sequencers=1", "--compute-nodes=1"]).await;
        let deployment = Self { certificate_path: cluster.get_path("certificate.pem"), cluster };
        deployment.write_certificate("127.0.0.1");
        deployment
    }

    fn write_certificate(&self, host: &str) {
        self.write_custom_certificate(host, |_| {});
    }

    fn write_custom_certificate(&self, host: &str, customize: impl FnOnce(&mut CertificateParams)) {
        let mut parameters = CertificateParams::new([host.to_owned()]).unwrap();
        customize(&mut parameters);
        let signing_key = KeyPair::generate().unwrap();
        let cert = parameters.self_signed(&signing_key).unwrap();
        std::fs::write(&self.certificate_path, cert.pem()).unwrap();
        std::fs::write(self.cluster.get_path("key.pem"), signing_key.serialize_pem()).unwrap();
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let description = self.cluster.read_description();
        let mut command = self.cluster.create_command(arguments);
        command
            .env_remove("LOGKV_CLUSTER")
            .env("LOGKV_BUCKET_URL", format!("{}/tls", description.bucket.store_url))
            .env("LOGKV_TOKEN", description.admin_token)
            .envs([("LOGKV_LISTEN", "127.0.0.1:0"), ("LOGKV_THREADS", "2")])
            .env("LOGKV_TLS_KEY", self.cluster.get_path("key.pem"));
        for name in ["LOGKV_TLS_CERTIFICATE", "LOGKV_TLS_CA_CERTIFICATE", "LOGKV_CA_CERTIFICATE"] {
            command.env(name, &self.certificate_path);
        }
        command
    }

    fn start_process(&self, name: &str, arguments: &[&str]) -> Process {
        let output_path = self.cluster.get_path(&format!("logs/tls-{name}.log"));
        Process::start(&mut self.create_command(arguments), &output_path)
    }

    /// Returns the output of a command that must exit as `is_success` says.
    async fn run_command(&self, mut command: Command, is_success: bool) -> String {
        let output_path = self.cluster.get_path("command-output");
        std::fs::write(&output_path, "").unwrap();
        let mut process = Process::start(&mut command, &output_path);
        assert_eq!(
            process.wait_for_exit().await.success(),
            is_success,
            "{}",
            process.read_output()
        );
        process.read_output()
    }

    async fn fetch_text(&self, url: String) -> String {
        let pem = std::fs::read(&self.certificate_path).unwrap();
        let authorities = [reqwest::Certificate::from_pem(&pem).unwrap()];
        let client = reqwest::Client::builder().no_proxy().tls_certs_only(authorities).build();
        let response = run_with_timeout("HTTPS answers", client.unwrap().get(url).send()).await;
        response.unwrap().error_for_status().unwrap().text().await.unwrap()
    }
}

#[tokio::test]
async fn roles_serve_clients_peers_and_metrics_over_tls() {
    let deployment = Deployment::create().await;
    let arguments = ["sequencer", "--replicas=1", "--metrics-listen=127.0.0.1:0"];
    let sequencer = deployment.start_process("sequencer", &arguments);
    let mut nodes =
        ["a", "b"].map(|name| deployment.start_process(name, &["compute", "--cache-dir", name]));
    let urls = [nodes[0].wait_for_address().await, nodes[1].wait_for_address().await];
    let put = deployment.create_command(&["put", "key", "value", "--endpoint", &urls[0]]);
    deployment.run_command(put, true).await;
    for url in &urls {
        assert!(url.starts_with("https://"), "{url}");
        let get = deployment.create_command(&["get", "key", "--direct", "--endpoint", url]);
        assert_eq!(deployment.run_command(get, true).await.trim(), "value");
        assert_eq!(deployment.fetch_text(format!("{url}/readyz")).await, "ok\n");
    }
    deployment.run_command(deployment.create_command(&["rebuild-index"]), true).await;
    let log = sequencer.read_output();
    let line = log.lines().find(|line| line.contains("serving metrics")).unwrap();
    let event: serde_json::Value = serde_json::from_str(line).unwrap();
    let metrics_url = format!("https://{}/metrics", event["address"].as_str().unwrap());
    wait_for_value("the sequencer reports that it is active", async || {
        deployment.fetch_text(metrics_url.clone()).await.find("\nlogkv_sequencer_active 1")
    })
    .await;
    // Without a sequencer, the command runs its own on an address that no certificate names.
    drop((sequencer, nodes));
    deployment.write_certificate("node.example");
    deployment.run_command(deployment.create_command(&["rebuild-index"]), true).await;
}

async fn wait_for_output(process: &Process, excerpt: &str) {
    wait_until(excerpt, async || process.read_output().contains(excerpt)).await;
}

#[tokio::test]
async fn roles_report_an_expired_certificate_and_reload_its_successor() {
    let deployment = Deployment::create().await;
    let mut sequencer = deployment.start_process("sequencer", &["sequencer"]);
    let mut node = deployment.start_process("a", &["compute", "--cache-dir=a"]);
    let (_, url) = (sequencer.wait_for_address().await, node.wait_for_address().await);
    let create_status_command = || deployment.create_command(&["status", "--endpoint", &url]);

    std::fs::write(deployment.cluster.get_path("key.pem"), "").unwrap();
    wait_until("status names the unusable key of both processes", async || {
        let output = deployment.run_command(create_status_command(), true).await;
        output.matches("stays in use: the private key is invalid").count() == 2
    })
    .await;

    let expiry_time = SystemTime::now() + Duration::from_secs(6);
    deployment.write_custom_certificate("127.0.0.1", |each| each.not_after = expiry_time.into());
    for process in [&sequencer, &node] {
        wait_for_output(process, "the TLS certificate or its authority expired").await;
    }
    let output = deployment.run_command(create_status_command(), false).await;
    assert!(output.contains("renew the certificate"), "{output}");

    let expiry_time = rcgen::date_time_ymd(2100, 1, 1);
    deployment.write_custom_certificate("127.0.0.1", |each| each.not_after = expiry_time);
    wait_until("the node has reloaded again", async || {
        node.read_output().matches("reloaded the TLS files").count() == 2
    })
    .await;
    // It trusts only the new certificate, and is ready once the sequencer presents that.
    deployment.start_process("b", &["compute", "--cache-dir=b"]).wait_for_address().await;
    // The node must trust the new certificate to reach another sequencer.
    drop(sequencer);
    let _successor = deployment.start_process("successor", &["sequencer"]);
    deployment.run_command(create_status_command(), true).await;
    let expected = format!("_expiry_timestamp_seconds {}\n", expiry_time.unix_timestamp());
    assert!(deployment.fetch_text(format!("{url}/metrics")).await.contains(&expected));
}

#[tokio::test]
async fn wrong_scheme_and_authority_as_certificate_name_the_remedy() {
    let deployment = Deployment::create().await;
    let _sequencer = deployment.start_process("sequencer", &["sequencer"]);
    let mut node = deployment.start_process("a", &["compute", "--cache-dir=a"]);
    for (url, excerpt) in [
        (node.wait_for_address().await.replace("https", "http"), "it requires TLS; use an https"),
        (deployment.cluster.get_node(0).url.replace("http", "https"), "does not use TLS; use http"),
    ] {
        for arguments in [&["status"][..], &["put", "key", "value"], &["watch"]] {
            let mut command = deployment.create_command(arguments);
            command.args(["--endpoint", &url]);
            let output = deployment.run_command(command, false).await;
            assert!(output.contains(excerpt) && output.contains("invalid_argument"), "{output}");
        }
    }
    wait_for_output(&node, "the TLS handshake with a client failed").await;
    let is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    deployment.write_custom_certificate("127.0.0.1", |each| each.is_ca = is_ca);
    let output = deployment.run_command(deployment.create_command(&["compute"]), false).await;
    assert!(output.contains("CA:FALSE"), "{output}");
}

#[tokio::test]
async fn unsafe_or_inconsistent_network_flags_fail_at_once() {
    let deployment = Deployment::create().await;
    for role in ["sequencer", "compute"] {
        for (flag, excerpt) in [
            ("--advertise=localhost:1", "not valid for name"),
            ("--advertise=http://127.0.0.1:1", "https://HOST:PORT"),
            ("--tls-key=absent.pem", "cannot read --tls-key absent.pem"),
        ] {
            let output =
                deployment.run_command(deployment.create_command(&[role, flag]), false).await;
            assert!(output.contains(excerpt), "{role} {flag}: {output}");
        }
    }
    for arguments in [
        &["compute", "--listen=0.0.0.0:0", "--advertise=127.0.0.1:1"][..],
        &["sequencer", "--listen=[::]:0", "--advertise=127.0.0.1:1"],
        &["sequencer", "--listen=127.0.0.1:0", "--metrics-listen=0.0.0.0:0"],
    ] {
        let output =
            deployment.run_command(deployment.cluster.create_command(arguments), false).await;
        assert!(output.contains("--allow-plaintext"), "{arguments:?}: {output}");
    }
}
