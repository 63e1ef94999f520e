//! Runs the generator against an in-memory store: a right store passes, and every defect is found.

mod memory_store;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use clap::Parser;
use logkv_bench::{ExternalStore, LoadArguments, measure_store};
use memory_store::{Defect, MemoryStore};
use serde_json::{Value, json};

const WORKLOAD: &str = r#"
duration = "1s"
settle_time = "0s"
history_tenant_count = 0
operations = [
    { kind = "write", rate_per_s = 400, delete_fraction = 0.2 },
    { kind = "write", name = "transaction", rate_per_s = 50, key_count = 2, max_key_count = 4 },
    { kind = "write", name = "insert", rate_per_s = 20, keys = "new" },
    { kind = "conditional_update", rate_per_s = 200, keys = "first" },
    { kind = "get", rate_per_s = 600 },
    { kind = "get", name = "absent_get", rate_per_s = 50, keys = "absent" },
    { kind = "get", rate_per_s = 100, age = "0s", max_age = "500ms" },
    { kind = "scan", rate_per_s = 200, key_count = 20 },
    { kind = "reverse_scan", rate_per_s = 50, key_count = 20 },
    { kind = "batch_get", rate_per_s = 50, key_count = 5 },
]
watches = [
    { count = 4, tenants = "uniform" },
    { count = 4, selector = "key", resume_at = "300ms" },
    { count = 4, selector = "directory", from = "500ms", age = "400ms" },
]
replays = [{ concurrency = 1, age = "200ms" }]
limits = [{ operation = "write", min_success_ratio = 0.999 }]

[data]
tenant_count = 4
key_count = 160
value_size_bytes = 64
"#;

/// Returns [`WORKLOAD`] with two tenants that get all requests in turn. Each thread owns one of them,
/// and sends requests of both.
fn create_hot_workload() -> String {
    let fields =
        r#"{ tenants = "largest", rotation = { period = "200ms", tenant_count = 2 }, kind"#;
    (WORKLOAD.replace("{ kind", fields).replace("= 160", "= 80"))
        .replace("tenant_count = 4", "tenant_count = 2")
}

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    load: LoadArguments,
}

async fn run_file(
    path: &Path,
    option: &str,
    defect: Defect,
    options: &[&str],
) -> anyhow::Result<Value> {
    let arguments = [&["bench", option, path.to_str().unwrap(), "--threads=2"], options].concat();
    let store = Arc::new(MemoryStore::new(defect));
    let connector = Arc::new(move || Ok(store.clone() as _));
    let store =
        ExternalStore { connector, initial_txid: 0, process_ids: Vec::new(), data_directory: None };
    let report = measure_store(&Command::try_parse_from(arguments)?.load, store).await?;
    Ok(serde_json::to_value(report)?)
}

async fn run_text(
    text: &str,
    option: &str,
    defect: Defect,
    options: &[&str],
) -> anyhow::Result<Value> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    run_file(file.path(), option, defect, options).await
}

async fn run_workload(defect: Defect, options: &[&str]) -> Value {
    run_text(WORKLOAD, "--workload", defect, options).await.unwrap()
}

fn count_operations(report: &Value, name: &str) -> u64 {
    let figures = &report["operations"][name];
    let failure_counts = figures["failure_counts"].as_object().unwrap().values();
    failure_counts.chain([&figures["success_count"]]).map(|count| count.as_u64().unwrap()).sum()
}

#[tokio::test]
async fn right_store_passes_and_its_history_does() {
    let history = tempfile::NamedTempFile::new().unwrap();
    let report = run_workload(Defect::None, &["--history", history.path().to_str().unwrap()]).await;
    assert_eq!((&report["passed"], &report["checks"]["violations"]), (&json!(true), &json!([])));
    assert_eq!(report["checks"]["unverified_count"], 0);
    // Six standard deviations of a Poisson count.
    assert!((280..520).contains(&count_operations(&report, "write")));
    assert!(count_operations(&report, "watch_delivery") > count_operations(&report, "write"));
    assert_eq!(count_operations(&report, "watch_catch_up"), 8);
    let check = logkv_check::check_reader(std::io::BufReader::new(history)).unwrap();
    assert!(check.passed && check.tenant_count == 4, "{check}");
    assert_eq!(report["history"]["record_count"], check.record_count);
}

#[tokio::test]
async fn every_answer_from_an_aged_state_is_verified() {
    let workload = format!("{WORKLOAD}overwrite_ratio = 3\noverwrite_keys = 'zipf'");
    let report = run_text(&workload, "--workload", Defect::None, &["--history-tenants=4"]);
    let report = report.await.unwrap();
    assert_eq!([&report["checks"]["violations"], &report["problems"]], [&json!([]); 2]);
    assert_eq!(report["checks"]["unverified_count"], 0);
    assert_eq!(report["generator"]["processes"][0]["load_request_count"], 4 * 160);
}

#[tokio::test]
async fn failures_miss_the_success_limit_without_a_violation() {
    for (defect, code) in
        [(Defect::UnknownOutcome, "outcome_unknown"), (Defect::Refusal, "unavailable")]
    {
        let report = run_workload(defect, &["--history-tenants=4"]).await;
        assert_eq!(
            (&report["passed"], &report["checks"]["violations"]),
            (&json!(false), &json!([]))
        );
        assert!(report["operations"]["write"]["failure_counts"][code].as_u64() > Some(0));
        assert_eq!(report["limits"][0]["verdict"], "missed");
    }
}

#[tokio::test]
async fn hot_tenants_on_several_threads_have_no_false_violation() {
    // The second thread of a single tenant owns none.
    for workload in
        [create_hot_workload(), WORKLOAD.replace("tenant_count = 4", "tenant_count = 1")]
    {
        for defect in [Defect::None, Defect::UnknownOutcome] {
            let report = run_text(&workload, "--workload", defect, &["--history-tenants=2"]);
            let report = report.await.unwrap();
            assert_eq!([&report["checks"]["violations"], &report["problems"]], [&json!([]); 2]);
            assert_eq!(report["generator"]["processes"][0]["thread_count"], 2);
            assert_eq!(report["checks"]["unverified_count"], 0);
            assert!((280..520).contains(&count_operations(&report, "write")));
        }
    }
}

#[tokio::test]
async fn every_defect_is_found_without_a_history() {
    assert_defects_are_found(WORKLOAD).await;
}

#[tokio::test]
async fn every_defect_is_found_in_hot_tenants() {
    assert_defects_are_found(&create_hot_workload()).await;
}

async fn assert_defects_are_found(workload: &str) {
    for (defect, rule) in [
        (Defect::LostWrite, "stream_gap"),
        (Defect::RefusedWriteApplied, "wrong_event"),
        (Defect::IgnoredCondition, "wrong_get"),
        (Defect::StaleSnapshot, "stale_read"),
        (Defect::StaleVersion, "wrong_get"),
        (Defect::CorruptValue, "wrong_get"),
        (Defect::MissingRow, "wrong_get"),
        (Defect::TruncatedScan, "wrong_get"),
        (Defect::MissingEvent, "stream_gap"),
        (Defect::RepeatedEvent, "stream_order"),
    ] {
        let report = run_text(workload, "--workload", defect, &[]).await.unwrap();
        let counts = &report["checks"]["violation_counts"];
        assert!(
            counts[rule].as_u64() > Some(0) && report["passed"] == false,
            "{defect:?}: {counts}"
        );
    }
}

#[tokio::test]
async fn sampled_history_names_a_lost_write() {
    let report = run_workload(Defect::LostWrite, &["--history-tenants=2"]).await;
    assert!(report["checks"]["violation_counts"]["lost_write"].as_u64() > Some(0));
}

#[tokio::test]
async fn latency_limit_applies_to_both_tenant_groups() {
    // The store never acknowledges within 10 ms.
    let workload = WORKLOAD.replace("min_success_ratio = 0.999", "p99 = \"5ms\"");
    let report = run_text(&workload, "--workload", Defect::None, &[]).await.unwrap();
    let limits = report["limits"].as_array().unwrap().iter();
    let verdicts: Vec<_> = limits.map(|limit| json!([limit["name"], limit["verdict"]])).collect();
    assert_eq!(
        verdicts,
        [json!(["write p99_ms", "missed"]), json!(["write p99_ms, least active half", "missed"])]
    );
}

#[tokio::test]
async fn seed_repeats_the_requests() {
    let count_gets =
        async |seed| count_operations(&run_workload(Defect::None, &["--seed", seed]).await, "get");
    let counts = [count_gets("1").await, count_gets("1").await, count_gets("2").await];
    assert!(counts[0] == counts[1] && counts[0] != counts[2], "{counts:?}");
}

fn create_line(phase: &str, at_ms: u64, op: &str, mut fields: Value) -> String {
    let common = json!({"phase": phase, "at_us": at_ms * 1000, "op": op, "tenant": "acme"});
    fields.as_object_mut().unwrap().extend(common.as_object().unwrap().clone());
    format!("{fields}\r\n")
}

#[tokio::test]
async fn every_answer_of_a_queue_trace_is_verified_on_several_threads() {
    let create_key = |index: u64| json!({"key": format!("queue/{index:04}"), "value_size": 8});
    let mut trace = String::new();
    for index in (0..400).rev() {
        trace += &create_line("run", 2 * index, "put", create_key(index));
        trace += &create_line("run", 2 * index + 20, "delete", create_key(index));
        trace += &create_line("run", 2 * index + 1, "get", create_key(index));
    }
    let run_trace = async |trace: &str, defect| {
        run_text(trace, "--trace", defect, &["--history-tenants=0"]).await.unwrap()
    };
    let report = run_trace(&trace, Defect::None).await;
    assert_eq!([&report["checks"]["verified_count"], &report["violation_count"]], [400, 0]);
    assert_eq!(report["generator"]["processes"][0]["thread_count"], 2);
    // Each of these scans crosses more than 256 deleted keys.
    trace.extend((600..900).map(|at_ms| create_line("run", at_ms, "scan", json!({}))));
    assert_eq!(run_trace(&trace, Defect::None).await["violation_count"], 0);
    assert_ne!(run_trace(&trace, Defect::MissingRow).await["violation_count"], 0);
}

#[tokio::test]
async fn trace_is_replayed_exactly() {
    let mut trace = String::from("\u{feff}");
    for index in 0..150 {
        trace += &create_line(
            "load",
            0,
            "put",
            json!({"key": format!("é/{index}"), "value_size": index}),
        );
    }
    trace += &create_line("load", 0, "watch", json!({"prefix": "é/1"}));
    trace += &create_line("run", 10, "put", json!({"key": "é/10"}));
    trace += &create_line("run", 10, "delete", json!({"key": "é/11"}));
    trace += &create_line("run", 10, "put", json!({"key": "other"}));
    trace += &create_line("run", 100, "get", json!({"key": "never written"}));
    trace += &create_line("run", 100, "get", json!({"key": "é/11", "age_ms": 95}));
    trace += &create_line("run", 100, "scan", json!({"prefix": "é/", "limit": 120}));
    trace += &create_line("run", 100, "replay", json!({}));
    trace += &create_line(
        "run",
        0,
        "watch",
        json!({"key": "é/10", "age_ms": 60_000, "consume_per_s": 100}),
    );
    let report = run_text(&trace, "--trace", Defect::None, &["--history-tenants=1"]).await.unwrap();
    assert_eq!((&report["checks"]["violations"], &report["problems"]), (&json!([]), &json!([])));
    let names = ["write", "get", "as_of_get", "large_scan", "replay", "watch_delivery"];
    assert_eq!(names.map(|name| count_operations(&report, name)), [3, 1, 1, 1, 1, 2]);
}

#[tokio::test]
async fn invalid_input_is_an_error_that_names_the_value() {
    let line = r#"{"phase": "run", "at_us": 0, "op": "get", "tenant": "a", "key": "k"}"#;
    for (option, text, expected) in [
        ("--workload", WORKLOAD.replace("rate_per_s = 600", "rate = 600"), "unknown field `rate`"),
        ("--workload", format!("{WORKLOAD}overwrite_keys = 'new'"), "data.overwrite_keys is New"),
        ("--workload", WORKLOAD.replace("= 160", "= 3"), "data.key_count is 3; expected 4 to"),
        (
            "--workload",
            WORKLOAD.replace("= 0.2", "= nan"),
            "delete_fraction of operation \"write\" is NaN",
        ),
        (
            "--workload",
            WORKLOAD.replace("operation = \"write\"", "operation = \"put\""),
            "operation \"put\"",
        ),
        (
            "--workload",
            create_hot_workload().replace("largest", "uniform"),
            "rotation of operation \"write\" needs tenants to name one tenant",
        ),
        ("--workload", WORKLOAD.replace("\"first\"", "{ hottest = 0 }"), "keys.hottest"),
        ("--workload", "faults = [{ at = \"1s\", action = \"kill\" }]".into(), "needs a target"),
        (
            "--workload",
            "faults = [{ at = \"1s\", action = \"drain\", target = \"bucket\" }]".into(),
            "needs the target compute_node",
        ),
        (
            "--trace",
            format!("{line}\n{}", line.replace("\"key\"", "\"prefix\"")),
            "line 2: a put, a delete or a get needs key",
        ),
        ("--trace", line.replace("\"a\"", "\"A\""), "line 1"),
        ("--trace", String::new(), "has no line in phase run"),
    ] {
        let error = format!("{:#}", run_text(&text, option, Defect::None, &[]).await.unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[tokio::test]
async fn every_workload_file_runs_without_a_violation() {
    let paths = list_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads"));
    assert!(paths.len() > 30);
    let options = [
        "--multiple=0.0002",
        "--duration=1s",
        "--tenants=2",
        "--keys=8",
        "--watches=4",
        "--value-size=32",
        "--tick=20ms",
        "--settle-time=0s",
    ];
    // The store replays its log for every read, which 10 million versions are too many for.
    let paths: Vec<_> = paths.iter().filter(|path| !path.ends_with("many_versions.toml")).collect();
    for paths in paths.chunks(8) {
        let run = async |path: &&PathBuf| {
            let report = run_file(path, "--workload", Defect::None, &options).await.unwrap();
            assert_eq!(report["checks"]["violations"], json!([]), "{}", path.display());
        };
        futures::future::join_all(paths.iter().map(run)).await;
    }
}
