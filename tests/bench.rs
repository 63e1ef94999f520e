//! Runs `logkv bench` and `logkv check` against real processes.

mod support;

use std::path::Path;
use std::process::Output;

use logkv_protocol::cluster_file::ClusterFile;
use rustix::process::Signal;
use serde_json::{Value, json};
use support::{Cluster, Process, create_command, run_with_timeout, send_signal, wait_until};

/// Has no limit on speed.
const WORKLOAD: &str = r#"
duration = "3s"
settle_time = "0s"
operations = [
    { kind = "write", rate_per_s = 200, delete_fraction = 0.1 },
    { kind = "get", rate_per_s = 400 },
    { kind = "get", rate_per_s = 50, age = "0s", max_age = "2s" },
    { kind = "scan", rate_per_s = 20, key_count = 20 },
]
watches = [{ count = 20, tenants = "uniform" }]
cluster = { bucket_profile = "instant" }
data = { tenant_count = 20, key_count = 1000, value_size_bytes = 100 }
"#;

fn write_workload(directory: &Path, extra_fields: &str) -> String {
    let path = directory.join("workload.toml");
    std::fs::write(&path, format!("{WORKLOAD}{extra_fields}")).unwrap();
    path.display().to_string()
}

async fn run_logkv(arguments: &[&str]) -> Output {
    let mut command = tokio::process::Command::from(create_command(arguments));
    run_with_timeout("the command ends", command.output()).await.unwrap()
}

#[track_caller]
fn parse_passed_report(output: &Output) -> Value {
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    let report: Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!((&report["passed"], &report["violation_count"]), (&json!(true), &json!(0)));
    report
}

#[tokio::test]
async fn faults_cause_no_violation_and_an_altered_history_fails() {
    let directory = tempfile::tempdir().unwrap();
    let faults = r#"faults = [
        { at = "1s", action = "kill", target = "active_sequencer" },
        { at = "2s", action = "cold_restart", target = "compute_node" },
        { at = "3s", action = "pause", target = "compute_node", duration = "1s" },
        { at = "4s", action = "bucket", duration = "1s", bucket_faults = [{ method = "PUT", action = "drop_response", probability = 0.2 }] },
    ]"#;
    let workload = write_workload(directory.path(), faults);
    let history = directory.path().join("history.jsonl").display().to_string();
    let arguments =
        ["bench", "--workload", &workload, "--duration=8", "--history", &history, "--json"];
    let report = parse_passed_report(&run_logkv(&arguments).await);
    assert_eq!(report["faults"].as_array().unwrap().len(), 4);
    assert!(report["faults"][0]["recovery_ms"]["write"].is_u64());
    assert_eq!(report["cluster"]["roles"]["compute"]["process_count"], 3);
    assert!(report["cluster"]["disk"]["max_stored_bytes"].is_u64());
    assert!(!Path::new(report["cluster"]["data_directory"].as_str().unwrap()).exists());

    let check = parse_passed_report(&run_logkv(&["check", &history, "--json"]).await);
    assert_eq!(
        (&check["tenant_count"], &check["record_count"]),
        (&json!(20), &report["history"]["record_count"])
    );
    let text = std::fs::read_to_string(&history).unwrap();
    std::fs::write(&history, text.replacen("\"value_hash\":\"", "\"value_hash\":\"altered", 1))
        .unwrap();
    let output = run_logkv(&["check", &history]).await;
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("FAILED"));
}

#[tokio::test]
async fn tenants_are_deleted_and_reused_across_a_takeover() {
    let directory = tempfile::tempdir().unwrap();
    let fields = r#"deleted_tenant_count = 20
        faults = [{ at = "3s", action = "kill", target = "active_sequencer" }]"#;
    let workload = write_workload(directory.path(), fields);
    let history = directory.path().join("history.jsonl").display().to_string();
    let arguments =
        ["bench", "--workload", &workload, "--duration=8", "--history", &history, "--json"];
    parse_passed_report(&run_logkv(&arguments).await);
    assert!(std::fs::read_to_string(history).unwrap().matches("delete_tenant").count() >= 20);
}

#[tokio::test]
async fn generators_share_a_cluster_without_process_ids() {
    let cluster = Cluster::start(&[]).await;
    let description = cluster.read_description();
    let nodes: Vec<_> =
        description.compute_nodes.iter().map(|node| json!({"url": node.url})).collect();
    let get_path = |name: &str| cluster.get_path(name).display().to_string();
    let file = get_path("remote.json");
    std::fs::write(
        &file,
        json!({"admin_token": description.admin_token, "compute_nodes": nodes}).to_string(),
    )
    .unwrap();
    let workload = write_workload(&cluster.get_path(""), "");
    let run_generator = async |index: &str| {
        let measurement = get_path(&format!("{index}.bin"));
        let arguments = [
            ["bench", "--json"],
            ["--workload", &workload],
            ["--cluster", &file],
            ["--generator-count", "2"],
            ["--generator-index", index],
            ["--rendezvous", "generators"],
            ["--measurement", &measurement],
        ];
        parse_passed_report(&run_logkv(arguments.as_flattened()).await)
    };
    let reports = tokio::join!(run_generator("0"), run_generator("1"));
    let (first, second) = (get_path("0.bin"), get_path("1.bin"));
    let merged =
        parse_passed_report(&run_logkv(&["bench", "--json", "--merge", &first, &second]).await);
    let count_gets =
        |report: &Value| report["operations"]["get"]["success_count"].as_u64().unwrap();
    assert_eq!(count_gets(&merged), count_gets(&reports.0) + count_gets(&reports.1));
    assert_eq!(
        (&merged["history"]["tenant_count"], &merged["cluster"]["roles"]),
        (&json!(20), &json!({}))
    );
    for files in [&[first.as_str()][..], &[&first, &first]] {
        assert!(!run_logkv(&[&["bench", "--merge"], files].concat()).await.status.success());
    }

    let repeated =
        ["bench", "--workload", &workload, "--cluster", &file, "--rendezvous=generators"];
    assert!(String::from_utf8_lossy(&run_logkv(&repeated).await.stderr).contains("an earlier run"));
    let past_start = "--start-time=2001-01-01T00:00:00Z";
    let late = run_logkv(&["bench", "--workload", &workload, "--cluster", &file, past_start]).await;
    let text = String::from_utf8([late.stdout, late.stderr].concat()).unwrap();
    assert!(!late.status.success() && text.contains("after --start-time"), "{text}");

    write_workload(
        &cluster.get_path(""),
        r#"faults = [{ at = "1s", action = "kill", target = "compute_node" }]"#,
    );
    let output = run_logkv(&["bench", "--workload", &workload, "--cluster", &file]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("on this machine"));
}

/// Starts a long run that pauses `target` and opens its watches afterwards. Returns its process, and
/// the IDs of its compute nodes.
async fn start_long_run(directory: &Path, target: &str) -> (Process, Vec<u32>) {
    let fault = format!(
        "faults = [{{ at = '0s', action = 'pause', target = '{target}', duration = '1h' }}]"
    );
    let (workload, data) = (directory.join("workload.toml"), directory.join("data"));
    let text = WORKLOAD.replace("{ count = 20,", "{ count = 20, from = '1s',") + &fault;
    std::fs::write(&workload, text).unwrap();
    let mut command = create_command(&["bench", "--duration=1h"]);
    command.arg("--workload").arg(workload).arg("--data-dir").arg(&data);
    command.arg("--history").arg(directory.join("history.jsonl"));
    let bench = Process::start(&mut command, &directory.join("output"));
    wait_until("the run has started", async || bench.read_output().contains("run: ")).await;
    let file = ClusterFile::read(&data.join("cluster.json")).unwrap();
    (bench, file.compute_nodes.iter().map(|node| node.pid.unwrap()).collect())
}

#[tokio::test]
async fn signal_stops_the_run_and_its_paused_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let (mut bench, node_ids) = start_long_run(directory.path(), "compute_node").await;
    send_signal(bench.get_id(), Signal::TERM);
    assert_eq!(bench.wait_for_exit().await.code(), Some(1));
    assert!(
        bench.read_output().contains("the run was stopped: received SIGTERM"),
        "{}",
        bench.read_output()
    );
    assert!(!node_ids.into_iter().any(support::is_running));
}

#[tokio::test]
async fn stopped_run_collects_its_logs() {
    let directory = tempfile::tempdir().unwrap();
    let (mut bench, _) = start_long_run(directory.path(), "standby_sequencer").await;
    send_signal(bench.get_id(), Signal::TERM);
    bench.wait_for_exit().await;
    let history = directory.path().join("history.jsonl").display().to_string();
    let check = parse_passed_report(&run_logkv(&["check", &history, "--json"]).await);
    assert_eq!(check["tenant_count"], 20);
}

#[tokio::test]
async fn stopped_run_completes_the_records_of_unanswered_requests_and_watches() {
    let directory = tempfile::tempdir().unwrap();
    let (mut bench, _) = start_long_run(directory.path(), "all_compute_nodes").await;
    let has_opened_watches = async || bench.read_output().matches("run: ").count() > 1;
    wait_until("the run has lasted for one period of its progress lines", has_opened_watches).await;
    send_signal(bench.get_id(), Signal::TERM);
    bench.wait_for_exit().await;
    let history = std::fs::read_to_string(directory.path().join("history.jsonl")).unwrap();
    let mut unanswered_watch_count = 0;
    for line in history.lines() {
        let record: Value = serde_json::from_str(line).unwrap();
        assert!(record["complete_us"].is_u64(), "{line}");
        if record["op"] == "watch" {
            assert!(record["after_txid"].is_u64() && record["resume_txid"].is_u64(), "{line}");
            unanswered_watch_count += usize::from(record["outcome"] != "ok");
        }
    }
    assert!(unanswered_watch_count > 0);
}

#[tokio::test]
async fn cluster_does_not_outlive_a_killed_run() {
    let directory = tempfile::tempdir().unwrap();
    let (bench, node_ids) = start_long_run(directory.path(), "compute_node").await;
    send_signal(bench.get_id(), Signal::KILL);
    let has_exited = async || !node_ids.iter().copied().any(support::is_running);
    wait_until("the nodes have exited", has_exited).await;
}
