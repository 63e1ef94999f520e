//! Replaces the processes of an earlier release under load, in the order of `docs/operations.md`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use logkv_client::v1;
use reqwest::Method;
use rustix::process::Signal;

use crate::support::{Cluster, Process, Workload, is_running, send_signal, sleep_ms, wait_until};

/// Several times the timeout of a challenge, after which a standby would take over.
const MIXED_DURATION_MS: u64 = 6000;

/// One process's part in the cluster, which any release can take.
struct Role {
    arguments: Vec<String>,
    process_id: u32,
    /// Absent while the process is the one that `logkv up` started.
    process: Option<Process>,
}

impl Role {
    async fn restart_process(&mut self, cluster: &Cluster, program: &Path) {
        send_signal(self.process_id, Signal::TERM);
        wait_until("the process has exited", async || !is_running(self.process_id)).await;
        let template = cluster.create_command(&[]);
        let variables = template.get_envs().map(|(name, value)| (name, value.unwrap()));
        let mut command = Command::new(program);
        command.args(&self.arguments).arg("--threads=2").env_clear().envs(variables);
        let log_path = cluster.get_path(&format!("logs/after-{}.log", self.process_id));
        self.process_id = self.process.insert(Process::start(&mut command, &log_path)).get_id();
    }

    async fn wait_for_output(&self, expected: &str) {
        let process = self.process.as_ref().unwrap();
        wait_until(expected, async || process.read_output().contains(expected)).await;
    }
}

struct Deployment {
    active: Role,
    standby: Role,
    nodes: Vec<Role>,
    cluster: Cluster,
}

impl Deployment {
    async fn start(program: &Path) -> Self {
        let cluster = Cluster::start_program(program, &["--compute-nodes=4"]).await;
        let active_address = cluster.wait_for_standby().await.sequencer_address;
        // A paused supervisor restarts nothing, and keeps the ports reserved.
        send_signal(cluster.supervisor.get_id(), Signal::STOP);
        let description = cluster.read_description();
        let [active, standby] = [true, false].map(|is_active| {
            let mut sequencers = description.sequencers.iter();
            let found = sequencers.find(|each| (each.address == active_address) == is_active);
            let sequencer = found.unwrap();
            let arguments = vec!["sequencer".into(), format!("--listen={}", sequencer.address)];
            Role { arguments, process_id: sequencer.pid, process: None }
        });
        let nodes = description.compute_nodes.iter().map(|node| {
            let listen = node.url.replace("http://", "--listen=");
            let cache = format!("--cache-dir={}", node.cache_dir.display());
            let arguments = vec!["compute".into(), "--memory-size=256MiB".into(), listen, cache];
            Role { arguments, process_id: node.pid, process: None }
        });
        Self { active, standby, nodes: nodes.collect(), cluster }
    }

    /// Restarts the standby and half of the nodes, which then wait.
    async fn replace_first_half(&mut self, program: &Path, workload: &mut Workload) {
        let claim_count = self.count_claims().await;
        for role in [&mut self.standby].into_iter().chain(&mut self.nodes[..2]) {
            role.restart_process(&self.cluster, program).await;
        }
        self.assert_stable_epoch(claim_count, workload).await;
    }

    /// Restarts the active sequencer, after which the processes that waited serve.
    async fn replace_active_sequencer(&mut self, program: &Path, workload: &mut Workload) {
        let start = Instant::now();
        self.active.restart_process(&self.cluster, program).await;
        workload.wait_for_progress().await;
        eprintln!("every writer resumed within {:?}", start.elapsed());
        self.assert_stable_epoch(self.count_claims().await, workload).await;
        if self.standby.arguments[1].ends_with(&self.get_status().await.sequencer_address) {
            std::mem::swap(&mut self.active, &mut self.standby);
        }
    }

    async fn replace_other_nodes(&mut self, program: &Path) {
        for role in &mut self.nodes[2..] {
            role.restart_process(&self.cluster, program).await;
            role.wait_for_output(" is ready at ").await;
        }
        wait_until("no problem remains", async || self.get_status().await.problems.is_empty())
            .await;
    }

    async fn replace_all_processes(&mut self, program: &Path, workload: &mut Workload) {
        self.replace_first_half(program, workload).await;
        self.replace_active_sequencer(program, workload).await;
        self.replace_other_nodes(program).await;
    }

    async fn assert_stable_epoch(&self, claim_count: usize, workload: &mut Workload) {
        sleep_ms(MIXED_DURATION_MS).await;
        workload.wait_for_progress().await;
        assert_eq!(self.count_claims().await, claim_count, "a sequencer took over");
    }

    async fn count_claims(&self) -> usize {
        self.cluster.list_objects("epochs").await.len()
    }

    async fn get_status(&self) -> v1::Status {
        self.cluster.create_node_clients()[0].get_status().await.unwrap()
    }

    async fn create_token(&self) -> String {
        let arguments = ["token", "create", "--tenant=acme", "--scope=read"];
        self.cluster.check_command(&arguments).await.trim().to_owned()
    }

    async fn is_token_valid(&self, token: &str) -> bool {
        self.cluster
            .run_command(&["scan", "--tenant=acme", "--token", token])
            .await
            .status
            .success()
    }
}

/// Returns the binaries of the release that introduced `format_version`, and of this tree.
fn get_programs(format_version: u32) -> [PathBuf; 2] {
    let directory =
        std::env::var_os("LOGKV_RELEASE_DIRECTORY").expect("LOGKV_RELEASE_DIRECTORY is unset");
    let name = ["logkv-a88f8ca", "logkv-d08c5ed"][format_version as usize - 1];
    [Path::new(&directory).join(name), env!("CARGO_BIN_EXE_logkv").into()]
}

#[tokio::test]
#[ignore = "scripts/test-upgrade runs it with the earlier releases"]
async fn upgrade_of_release_0_1_under_load_keeps_the_history_and_ends_with_the_new_format() {
    check_upgrade(1).await;
}

#[tokio::test]
#[ignore = "scripts/test-upgrade runs it with the earlier releases"]
async fn upgrade_of_release_0_2_under_load_keeps_the_history_and_ends_with_the_new_format() {
    check_upgrade(2).await;
}

#[tokio::test]
#[ignore = "scripts/test-upgrade runs it with the earlier releases"]
async fn rollback_to_release_0_1_keeps_the_history_and_the_tokens() {
    check_rollback(1).await;
}

#[tokio::test]
#[ignore = "scripts/test-upgrade runs it with the earlier releases"]
async fn rollback_to_release_0_2_keeps_the_history_and_the_tokens() {
    check_rollback(2).await;
}

async fn check_upgrade(previous_format: u32) {
    let [previous, current] = get_programs(previous_format);
    let mut deployment = Deployment::start(&previous).await;
    let mut workload = Workload::start(&deployment.cluster).await;
    let previous_token = deployment.create_token().await;

    deployment.replace_first_half(&current, &mut workload).await;
    for role in [&deployment.standby, &deployment.nodes[0]] {
        role.wait_for_output("runs an older release of logkv").await;
    }
    deployment.replace_active_sequencer(&current, &mut workload).await;
    let (problems, cluster) = (deployment.get_status().await.problems, &deployment.cluster);
    assert!(problems.iter().any(|text| text.contains("an older release")), "{problems:?}");
    let url = format!("{}/v1/format", cluster.get_node(0).url);
    let request = cluster.create_http_request(Method::PUT, &url).body(r#"{"format_version": 3}"#);
    let response = request.send().await.unwrap().text().await.unwrap();
    assert!(response.contains("another release is still connecting"), "{response}");

    deployment.replace_other_nodes(&current).await;
    assert_eq!(deployment.get_status().await.format_version, previous_format);
    deployment.cluster.check_command(&["upgrade-format", "3"]).await;
    assert_eq!(deployment.get_status().await.format_version, 3);
    assert!(deployment.is_token_valid(&previous_token).await);

    // A process that is started by mistake refuses the store, and disturbs nothing.
    let claim_count = deployment.count_claims().await;
    deployment.standby.restart_process(&deployment.cluster, &previous).await;
    deployment.assert_stable_epoch(claim_count, &mut workload).await;
    deployment.standby.restart_process(&deployment.cluster, &previous).await;
    deployment.standby.wait_for_output("format version is 3; this release reads 1").await;
    deployment.standby.restart_process(&deployment.cluster, &current).await;

    deployment.replace_active_sequencer(&current, &mut workload).await;
    workload.finish_and_verify(&deployment.cluster).await;
    deployment.cluster.check_command(&["verify"]).await;
}

async fn check_rollback(previous_format: u32) {
    let [previous, current] = get_programs(previous_format);
    let mut deployment = Deployment::start(&previous).await;
    let mut workload = Workload::start(&deployment.cluster).await;
    deployment.replace_all_processes(&current, &mut workload).await;
    let (valid, revoked) = (deployment.create_token().await, deployment.create_token().await);
    deployment.cluster.check_command(&["token", "revoke", &revoked]).await;
    deployment.replace_all_processes(&previous, &mut workload).await;
    deployment.cluster.check_command(&["tenant", "limits", "other", "--watch-count=9"]).await;
    assert!(deployment.is_token_valid(&valid).await && !deployment.is_token_valid(&revoked).await);
    workload.finish_and_verify(&deployment.cluster).await;
}
