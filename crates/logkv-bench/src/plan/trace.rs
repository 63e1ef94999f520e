//! Plans the replay of recorded traffic.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use logkv_check::InputError;
use logkv_client::KeySelector;
use logkv_protocol::limits::{DEFAULT_PAGE_ROWS, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use serde::Deserialize;

use super::{Action, Plan, Scan, Step, Steps, StreamPlan, ThreadPlan, Value, Write};
use crate::LoadArguments;
use crate::clock::SECOND_US;
use crate::dataset::{KeySpace, Selection, Tenant, ValueSizes, mix_bits};
use crate::measurement::{Metric, MetricNames};
use crate::workload::Workload;

const METRIC_NAMES: [&str; 7] =
    ["write", "get", "as_of_get", "scan", "large_scan", "as_of_scan", "replay"];
const MAX_OFFSET_US: u64 = 24 * 3600 * SECOND_US;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Phase {
    Load,
    Run,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Put,
    Delete,
    Get,
    Scan,
    Watch,
    Replay,
}

#[derive(Deserialize)]
struct Line {
    phase: Phase,
    at_us: u64,
    op: Kind,
    tenant: String,
    key: Option<String>,
    prefix: Option<String>,
    value_size: Option<u32>,
    limit: Option<u32>,
    age_ms: Option<u64>,
    consume_per_s: Option<f64>,
}

impl Line {
    fn validate_fields(&self) -> Result<()> {
        logkv_protocol::Tenant::parse(&self.tenant)?;
        let needs_key = matches!(self.op, Kind::Put | Kind::Delete | Kind::Get);
        ensure!(self.key.is_some() || !needs_key, "a put, a delete or a get needs key");
        ensure!(self.key.is_none() || self.op != Kind::Scan, "a scan takes prefix, not key");
        ensure!(self.key.is_none() || self.prefix.is_none(), "key and prefix are exclusive");
        let key_size = self.key.as_ref().map_or(1, String::len);
        let is_valid_key = (1..=MAX_KEY_BYTES).contains(&key_size);
        ensure!(is_valid_key, "key has {key_size} bytes; expected 1 to {MAX_KEY_BYTES}");
        let value_size = self.value_size.unwrap_or(0) as usize;
        ensure!(
            value_size <= MAX_VALUE_BYTES,
            "value_size {value_size} is above {MAX_VALUE_BYTES}"
        );
        ensure!(self.limit != Some(0), "limit is 0; expected at least 1");
        ensure!(self.at_us <= MAX_OFFSET_US, "at_us {} is above {MAX_OFFSET_US}", self.at_us);
        let rate = self.consume_per_s.unwrap_or(1.0);
        ensure!(rate >= 0.001, "consume_per_s is {rate}; expected at least 0.001");
        Ok(())
    }

    fn get_age_us(&self) -> Option<u64> {
        self.age_ms.map(|age_ms| age_ms.saturating_mul(1000))
    }

    fn get_metric_name(&self) -> &'static str {
        match (self.op, self.age_ms) {
            (Kind::Put | Kind::Delete, _) => "write",
            (Kind::Get, None) => "get",
            (Kind::Get, Some(_)) => "as_of_get",
            (Kind::Scan, None) if self.limit > Some(DEFAULT_PAGE_ROWS) => "large_scan",
            (Kind::Scan, None) => "scan",
            (Kind::Scan, Some(_)) => "as_of_scan",
            (Kind::Watch | Kind::Replay, _) => "replay",
        }
    }

    /// `keys` are the tenant's sorted keys.
    fn select_keys(&self, keys: &[String]) -> Selection {
        let selector = match &self.key {
            Some(key) => KeySelector::Key(key.clone()),
            None => KeySelector::Prefix(self.prefix.clone().unwrap_or_default()),
        };
        let first = keys.partition_point(|key| key.as_str() < selector.as_str());
        let count = keys[first..].partition_point(|key| selector.matches(key.as_bytes()));
        Selection { selector, keys: first as u32..(first + count) as u32 }
    }

    /// Returns `None` for a watch or a replay.
    fn create_action(&self, selection: Selection) -> Option<Action> {
        let (first_key, age_us) = (selection.keys.start, self.get_age_us());
        let create_write = |value| Action::Write(Write { first_key, key_count: 1, value });
        Some(match self.op {
            Kind::Put => create_write(self.value_size.map_or(Value::Sampled, Value::Sized)),
            Kind::Delete => create_write(Value::Deleted),
            Kind::Get => Action::Get { key: first_key, age_us },
            Kind::Scan => {
                let row_count = self.limit.unwrap_or(DEFAULT_PAGE_ROWS);
                Action::Scan(Box::new(Scan { selection, first_key, row_count, age_us }))
            }
            Kind::Watch | Kind::Replay => return None,
        })
    }
}

/// One thread's part of the trace.
#[derive(Default)]
struct ThreadTrace {
    tenants: Vec<Tenant>,
    load_steps: Vec<Step>,
    run_steps: Vec<Step>,
    streams: Vec<StreamPlan>,
}

impl ThreadTrace {
    /// Adds the lines of the next tenant, and returns its keys.
    fn add_lines(&mut self, lines: &[Line], names: &MetricNames) -> Vec<String> {
        let tenant = self.tenants.len() as u32;
        let mut keys: Vec<String> = lines.iter().filter_map(|line| line.key.clone()).collect();
        keys.sort_unstable();
        keys.dedup();
        for line in lines {
            let metric = names.find_metric(line.get_metric_name()).expect("it is registered");
            let scheduled_us = line.at_us;
            match (line.create_action(line.select_keys(&keys)), line.phase) {
                (Some(action), Phase::Load) => {
                    self.load_steps.push(Step {
                        scheduled_us,
                        tenant,
                        metric: Metric::LOAD,
                        action,
                    });
                }
                (Some(action), Phase::Run) => {
                    self.run_steps.push(Step { scheduled_us, tenant, metric, action });
                }
                (None, phase) => self.streams.push(StreamPlan {
                    tenant,
                    selection: line.select_keys(&keys),
                    replay_metric: (line.op == Kind::Replay).then_some(metric),
                    start_us: (phase == Phase::Run).then_some(scheduled_us),
                    age_us: line.get_age_us(),
                    consume_per_s: line.consume_per_s,
                    resume_us: None,
                }),
            }
        }
        keys
    }

    fn into_plan(self) -> ThreadPlan {
        let sort_steps = |mut steps: Vec<Step>| -> Steps {
            steps.sort_by_key(|step| step.scheduled_us);
            Box::new(steps.into_iter())
        };
        ThreadPlan {
            tenants: self.tenants,
            load_stages: vec![sort_steps(self.load_steps)],
            schedule: Box::new(sort_steps(self.run_steps).peekable()),
            streams: self.streams,
            replay_loops: Vec::new(),
        }
    }
}

pub fn plan_trace(
    path: &Path,
    workload: &mut Workload,
    arguments: &LoadArguments,
    seed: u64,
) -> Result<Plan> {
    let tenants = read_trace(path, arguments.multiple);
    let tenants = tenants.with_context(|| format!("cannot read the trace {}", path.display()))?;
    let run_lines =
        || tenants.iter().flat_map(|tenant| &tenant.1).filter(|l| l.phase == Phase::Run);
    let last_us = run_lines().map(|line| line.at_us).max();
    let last_us =
        last_us.with_context(|| format!("{} has no line in phase run", path.display()))?;
    workload.duration = Duration::from_secs(last_us / SECOND_US + 1);
    workload.data.tenant_count = tenants.len() as u32;
    workload.data.key_count = 0;
    let mut metric_names = MetricNames::default();
    METRIC_NAMES.iter().for_each(|name| _ = metric_names.register_name(name));
    let weights: Vec<f64> = tenants.iter().map(|(_, lines)| count_activity(lines) as f64).collect();
    let rate_per_s = 2.0 * run_lines().count() as f64 / workload.duration.as_secs_f64();
    let is_sampled = super::sample_tenants(tenants.len(), workload.history_tenant_count);
    let mut load_key_count = 0;
    let plan_thread = |ranks: Vec<usize>| {
        let mut trace = ThreadTrace::default();
        for rank in ranks {
            let (name, lines) = &tenants[rank];
            let keys = KeySpace::Listed(trace.add_lines(lines, &metric_names));
            trace.tenants.push(Tenant {
                name: name.clone(),
                keys,
                salt: mix_bits(mix_bits(seed) ^ rank as u64),
                is_least_active: super::is_least_active(rank, tenants.len()),
                is_sampled: is_sampled[rank],
            });
        }
        load_key_count += trace.load_steps.len() as u64;
        trace.into_plan()
    };
    let assignment = super::assign_tenants(&weights, rate_per_s, arguments);
    let threads = assignment.into_iter().map(plan_thread).collect();
    let value_sizes = ValueSizes::new(workload.data.value_size_bytes, 0.0);
    Ok(Plan { threads, metric_names, value_sizes, load_key_count, max_age_us: u64::MAX })
}

/// Is at least 1, so that tenants without run-phase lines are spread over the threads too.
fn count_activity(lines: &[Line]) -> usize {
    1 + lines.iter().filter(|line| line.phase == Phase::Run).count()
}

/// Returns each tenant's lines, the most active tenant first.
fn read_trace(path: &Path, multiple: f64) -> Result<Vec<(String, Vec<Line>)>> {
    let mut tenants = BTreeMap::<String, Vec<Line>>::new();
    logkv_check::read_json_lines(BufReader::new(File::open(path)?), |number, mut line: Line| {
        line.at_us = (line.at_us as f64 / multiple) as u64;
        let create_error =
            |error| InputError::Malformed { line: number, message: format!("{error}") };
        line.validate_fields().map_err(create_error)?;
        tenants.entry(std::mem::take(&mut line.tenant)).or_default().push(line);
        Ok(())
    })?;
    let mut tenants: Vec<_> = tenants.into_iter().collect();
    tenants.sort_by_cached_key(|(_, lines)| std::cmp::Reverse(count_activity(lines)));
    Ok(tenants)
}
