use serde_json::{Value, json};

use super::Report;
use crate::clock::SECOND_US;
use crate::cluster::{ClusterMeasurement, FaultEvent};
use crate::dataset::Activity;
use crate::measurement::{Measurement, Origin};
use crate::workload::FaultAction;

/// Reports 30 s of gets that take 1 ms, or 100 ms for the hot tenant. A pause from 5 s to 10 s fails
/// them until 12.5 s, and slows them until 14 s. A second pause fails them from 24.9 s.
fn build_report(workload: &str) -> Value {
    let mut measurement = Measurement {
        workload: toml::from_str(workload).unwrap(),
        duration_s: 30.0,
        ..Default::default()
    };
    let metric = measurement.metric_names.register_name("get");
    for time_ms in 0..30_000 {
        let origin = Origin { metric, activity: Activity::Normal, scheduled_us: time_ms * 1000 };
        let timeline = &mut measurement.timeline;
        match time_ms {
            5000..=12_500 => {
                timeline.record_failure(origin, "unavailable", &format!("{time_ms} ms"))
            }
            24_900.. => timeline.record_failure(origin, "unavailable", "no sequencer"),
            12_501..12_600 | 13_950..14_000 => timeline.record_success(origin, 50_000, 0),
            _ => timeline.record_success(origin, 1000, 0),
        }
        if time_ms % 500 == 0 {
            timeline.record_success(Origin { activity: Activity::Hot, ..origin }, 100_000, 0);
        }
    }
    measurement.faults.extend([(5, 10), (25, 30)].map(|(start_s, end_s)| FaultEvent {
        offset_us: start_s * SECOND_US,
        end_us: end_s * SECOND_US,
        action: FaultAction::Pause,
        name: None,
        target: None,
        addresses: Vec::new(),
    }));
    let report = Report::build(&measurement);
    let mut value = serde_json::to_value(&report).unwrap();
    value["summary"] = report.to_string().into();
    value
}

fn evaluate_limit(fields: &str) -> Value {
    build_report(&format!("limits = [{{ operation = 'get', {fields} }}]"))["limits"][0].take()
}

#[test]
fn verdict_names_unevaluated_limits() {
    let met_limit = "{ operation = 'get', until = '4s', p99 = '2ms' }";
    let optional_limit = "{ operation = 'watch_delivery', p99 = '1s', optional = true }";
    let report = build_report(&format!("limits = [{met_limit}, {optional_limit}]"));
    assert_eq!(report["verdict"], "passed");
    for workload in [
        "cluster_limits = { level_after = '1m' }",
        "limits = [{ operation = 'watch_delivery', p99 = '1s' }]",
        "limits = [{ operation = '*', from = '1m', min_success_ratio = 1 }]",
        "limits = [{ operation = 'get', tenants = 'least_active_half', p99 = '1s' }]",
        "limits = [{ operation = 'get', after_fault = '20s', p99 = '1s' }]",
    ] {
        let report = build_report(workload);
        assert_eq!(report["verdict"], "passed_with_unevaluated_limits", "{workload}");
        assert!(report["summary"].as_str().unwrap().contains("PASSED WITH UNEVALUATED LIMITS"));
        assert_eq!(report["passed"], true);
    }
}

#[test]
fn limit_of_other_tenants_omits_the_hot_tenant() {
    assert_eq!(evaluate_limit("until = '4s', max = '2ms'")["verdict"], "missed");
    assert_eq!(evaluate_limit("until = '4s', max = '2ms', tenants = 'others'")["verdict"], "met");
}

#[test]
fn limit_on_every_second_finds_the_worst() {
    let fields = "from = '13s', until = '24s', p99 = '5ms'";
    assert_eq!(evaluate_limit(fields)["verdict"], "met");
    let result = evaluate_limit(&format!("{fields}, every_second = true"));
    assert_eq!((&result["verdict"], &result["worst_second"]), (&json!("missed"), &json!(13)));
}

#[test]
fn recovery_is_measured_from_the_end_of_a_fault_until_the_next() {
    assert_eq!(evaluate_limit("after_fault = '2s', min_success_ratio = 1")["verdict"], "missed");
    assert_eq!(evaluate_limit("after_fault = '3s', min_success_ratio = 1")["verdict"], "met");
    let report = build_report("");
    let recovery = &report["faults"][0]["after_end"]["get"];
    assert_eq!([&recovery["last_failure_ms"], &recovery["normal_latency_ms"]], [2500, 4000]);
    let periods = recovery["periods"].as_array().unwrap().iter();
    let failure_counts: Vec<_> = periods.map(|period| &period["failure_count"]).collect();
    assert_eq!(failure_counts, [2501, 1501, 0, 0, 0]);
    assert_eq!(report["faults"][1]["after_end"], json!({}));
}

#[test]
fn failures_are_counted_by_cause_and_second() {
    let report = build_report("");
    let causes = &report["failure_causes"];
    assert_eq!([&causes[0]["cause"], &causes[0]["example"]], ["unavailable: # ms", "5000 ms"]);
    assert_eq!(causes[0]["count_by_second"]["12"], 501);
    assert_eq!(causes[1]["count_by_operation"], json!({"get": 5100}));
    let summary = report["summary"].as_str().unwrap();
    assert!(summary.contains("7,501 get in seconds 5-12"), "{summary}");
    assert!(summary.contains("abnormal   seconds 5-13, 24-29"), "{summary}");
}

#[test]
fn limit_on_the_return_to_normal_applies_from_the_end_of_a_fault() {
    assert_eq!(build_report("")["faults"][0]["normal_after_ms"], 4000);
    assert_eq!(evaluate_limit("normal_after = '4s'")["verdict"], "met");
    assert_eq!(evaluate_limit("normal_after = '3s'")["verdict"], "missed");
}

#[test]
fn pause_in_an_outage_is_not_a_return_to_normal() {
    let mut measurement = Measurement { duration_s: 40.0, ..Default::default() };
    let metric = measurement.metric_names.register_name("get");
    for time_ms in 0..40_000 {
        let origin = Origin { metric, activity: Activity::Normal, scheduled_us: time_ms * 1000 };
        let is_slow = matches!(time_ms, 10_000..12_000 | 17_000..20_000);
        measurement.timeline.record_success(origin, if is_slow { 9000 } else { 1000 }, 0);
    }
    let (time_us, action) = (10 * SECOND_US, FaultAction::External);
    let event = FaultEvent {
        offset_us: time_us,
        end_us: time_us,
        action,
        name: None,
        target: None,
        addresses: Vec::new(),
    };
    measurement.faults.push(event);
    let report = serde_json::to_value(Report::build(&measurement)).unwrap();
    assert_eq!(report["faults"][0]["normal_after_ms"], 10_000);

    let file = tempfile::NamedTempFile::new().unwrap();
    measurement.write_file(file.path()).unwrap();
    let copy = Measurement::read_file(file.path()).unwrap();
    assert_eq!(serde_json::to_value(Report::build(&copy)).unwrap(), report);
}

/// Measures 2 s of 100 gets a second and 2 s of 10 scans, on two replicas of 50,000 live bytes.
fn create_disk_measurement() -> Measurement {
    let workload = "operations = [{ kind = 'get', until = '2s' }, { kind = 'scan', from = '2s', until = '1m' }]
        data = { key_count = 1000, key_size_bytes = 20, value_size_bytes = 80, deleted_fraction = 0.5 }";
    let create_sample = |(second, read_count, stored_bytes): (u64, u64, u64)| {
        let usage = json!({"process_count": 2, "cpu_time_ms": 3, "memory_bytes": 0,
            "disk_read_bytes": read_count * 1000, "disk_written_bytes": 3000});
        let sample = json!({"second": second, "roles": {"compute": usage}, "steal_time_ms": 500,
            "device_reads": {"count": read_count, "size_bytes": 0}, "stored_bytes": stored_bytes});
        serde_json::from_value(sample).unwrap()
    };
    let samples = [(0, 50, 100_000), (1, 70, 150_000), (2, 40, 120_000), (3, 40, 120_000)];
    let bucket = json!({"written_bytes": 9000, "prefixes": {"log": {"written_bytes": 2000}}});
    let mut measurement = Measurement {
        workload: toml::from_str(workload).unwrap(),
        duration_s: 4.0,
        cluster: Some(ClusterMeasurement {
            replica_count: Some(2.0),
            samples: samples.map(create_sample).into(),
            bucket: serde_json::from_value(bucket).unwrap(),
            ..Default::default()
        }),
        ..Default::default()
    };
    for (name, start_us, period_us) in [("get", 0, 10_000), ("scan", 2 * SECOND_US, 100_000)] {
        let metric = measurement.metric_names.register_name(name);
        for scheduled_us in (start_us..start_us + 2 * SECOND_US).step_by(period_us) {
            let origin = Origin { metric, activity: Activity::Normal, scheduled_us };
            measurement.timeline.record_success(origin, 1000, 0);
        }
    }
    measurement
}

#[test]
fn disk_figures_are_for_one_replica() {
    let report = Report::build(&create_disk_measurement());
    assert!(report.to_string().contains("3.00 written per log byte, up to 1.50 stored"));
    let cluster = &serde_json::to_value(report).unwrap()["cluster"];
    let names = ["reads_per_s", "read_bytes_per_s", "written_per_log_byte", "stored_per_live_byte"];
    assert_eq!(names.map(|name| &cluster["disk"][name]), [50.0, 50_000.0, 3.0, 1.5]);
    assert_eq!(cluster["steal_cores"], 0.5);
}

#[test]
fn each_phase_has_the_cost_of_its_own_requests() {
    let report = serde_json::to_value(Report::build(&create_disk_measurement())).unwrap();
    let names = ["from_s", "until_s", "disk_reads_per_request", "node_cpu_us_per_request"];
    let phases = report["phases"].as_array().unwrap().iter();
    let figures: Vec<_> = phases.map(|phase| names.map(|name| &phase[name])).collect();
    assert_eq!(figures, [[0.0, 2.0, 0.6, 30.0], [2.0, 4.0, 4.0, 300.0]]);
}
