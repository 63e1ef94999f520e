//! Plans the replay of recorded traffic.
//!
//! The lines may be in any order. The requests are sorted on disk and divided into a file per thread,
//! which the thread reads as the run proceeds. Only the distinct keys and prefixes, the watches and the
//! replays stay in memory.

mod line;
mod reader;
mod spool;
mod threads;

use std::cmp::Reverse;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use line::{Kind, Line, Phase};
use logkv_client::KeySelector;
use logkv_protocol::limits::DEFAULT_PAGE_ROWS;
use reader::{Operation, Request, Trace};
use spool::{Spool, SpoolWriter};
use threads::Dispatcher;

use super::layout::{Layout, find_owner};
use super::{Action, Plan, Scan, Step, Steps, StreamPlan, ThreadPlan, Value, Write};
use crate::LoadArguments;
use crate::clock::SECOND_US;
use crate::dataset::{Activity, KeySpace, Selection, Tenant, ValueSizes};
use crate::measurement::{Metric, MetricNames};
use crate::workload::Workload;

#[derive(Clone, Copy)]
struct Metrics {
    write: Metric,
    get: Metric,
    as_of_get: Metric,
    scan: Metric,
    large_scan: Metric,
    as_of_scan: Metric,
    replay: Metric,
}

impl Metrics {
    fn register_names(names: &mut MetricNames) -> Self {
        Self {
            write: names.register_name("write"),
            get: names.register_name("get"),
            as_of_get: names.register_name("as_of_get"),
            scan: names.register_name("scan"),
            large_scan: names.register_name("large_scan"),
            as_of_scan: names.register_name("as_of_scan"),
            replay: names.register_name("replay"),
        }
    }

    fn select_metric(&self, request: &Request) -> Metric {
        match request.operation {
            _ if request.phase == Phase::Load => Metric::LOAD,
            Operation::Put { .. } | Operation::Delete { .. } => self.write,
            Operation::Get { age_us: None, .. } => self.get,
            Operation::Get { .. } => self.as_of_get,
            Operation::Scan { age_us: Some(_), .. } => self.as_of_scan,
            Operation::Scan { row_count: ..=DEFAULT_PAGE_ROWS, .. } => self.scan,
            Operation::Scan { .. } => self.large_scan,
        }
    }
}

/// The indexes that the plan uses for one tenant of the trace.
#[derive(Clone)]
struct TenantIndexes {
    tenant: u32,
    /// By the index in the trace, the index in bytewise order.
    keys: Vec<u32>,
}

struct Planner {
    trace: Trace,
    layout: Layout,
    tenants: Vec<Tenant>,
    /// By the tenant's index in the trace. Another generator's tenant is `None`.
    indexes: Vec<Option<TenantIndexes>>,
    metrics: Metrics,
    load_request_count: u64,
}

pub fn plan_trace(
    path: &Path,
    workload: &mut Workload,
    arguments: &LoadArguments,
    seed: u64,
) -> Result<Plan> {
    let describe = || {
        let directory = std::env::temp_dir();
        format!("cannot read the trace {} into {}", path.display(), directory.display())
    };
    let mut trace = Trace::read(path, arguments.multiple).with_context(describe)?;
    let last_us =
        trace.last_us.with_context(|| format!("{} has no line in phase run", path.display()))?;
    workload.duration = Duration::from_secs(last_us / SECOND_US + 1);
    workload.data.tenant_count = trace.tenants.len() as u32;
    workload.data.key_count = 0;
    let mut ranking: Vec<usize> = (0..trace.tenants.len()).collect();
    ranking.sort_by_key(|&index| {
        trace.tenants.get_index(index).map(|(name, tenant)| (Reverse(tenant.run_line_count), name))
    });
    let mut metric_names = MetricNames::default();
    let mut planner = Planner {
        layout: threads::plan_layout(&mut trace, &ranking, arguments).with_context(describe)?,
        trace,
        tenants: Vec::new(),
        indexes: vec![None; ranking.len()],
        metrics: Metrics::register_names(&mut metric_names),
        load_request_count: 0,
    };
    planner.create_tenants(&ranking, workload.history_tenant_count, seed);
    Ok(Plan {
        threads: planner.plan_threads().with_context(describe)?,
        tenants: planner.tenants.into(),
        hot_threads: planner.layout.hot_threads,
        metric_names,
        value_sizes: ValueSizes::new(workload.data.value_size_bytes, 0.0),
        load_key_count: planner.load_request_count,
        max_age_us: planner.trace.max_age_us,
    })
}

impl Planner {
    fn create_tenants(&mut self, ranking: &[usize], sample_count: u32, seed: u64) {
        let is_sampled = super::sample_tenants(ranking.len(), sample_count);
        for (tenant, &rank) in (0..).zip(&self.layout.ranks) {
            let (name, tenant_trace) =
                self.trace.tenants.get_index_mut(ranking[rank]).expect("it is ranked");
            let (keys, key_indexes) = KeySpace::sort_keys(std::mem::take(&mut tenant_trace.keys));
            self.indexes[ranking[rank]] = Some(TenantIndexes { tenant, keys: key_indexes });
            let activity = match Activity::from_rank(rank, ranking.len()) {
                Activity::Normal if self.layout.hot_tenants.contains(&tenant) => Activity::Hot,
                activity => activity,
            };
            let (name, salt) = (name.clone(), super::compute_salt(seed, rank));
            self.tenants.push(Tenant { name, keys, salt, activity, is_sampled: is_sampled[rank] });
        }
    }

    fn plan_threads(&mut self) -> io::Result<Vec<ThreadPlan>> {
        let selections: Arc<[_]> = (std::mem::take(&mut self.trace.prefixes).into_iter())
            .map(|(tenant, prefix)| Some(self.select_keys(tenant, KeySelector::Prefix(prefix))?.1))
            .collect();
        let metrics = self.metrics;
        let read_steps = |spool: Spool<Request>| {
            let selections = selections.clone();
            let convert =
                move |request: io::Result<_>| Ok(create_step(&request?, &metrics, &selections));
            Steps::new(spool.read_items().map(convert))
        };
        let [load_spools, run_spools] = self.divide_requests()?;
        let mut threads: Vec<_> =
            itertools::izip!(&self.layout.owned_tenants, load_spools, run_spools)
                .map(|(owned_tenants, load_spool, run_spool)| ThreadPlan {
                    owned_tenants: owned_tenants.clone(),
                    load_stages: vec![read_steps(load_spool)],
                    schedule: Box::new(read_steps(run_spool)),
                    streams: Vec::new(),
                    replay_loops: Vec::new(),
                })
                .collect();
        for (tenant, line) in std::mem::take(&mut self.trace.streams) {
            if let Some(plan) = self.plan_stream(tenant, line) {
                threads[find_owner(&self.layout.owned_tenants, plan.tenant)].streams.push(plan);
            }
        }
        Ok(threads)
    }

    /// Returns each thread's requests in the load phase, then in the run, with the plan's indexes.
    fn divide_requests(&mut self) -> io::Result<[Vec<Spool<Request>>; 2]> {
        let writers = self.layout.owned_tenants.iter().map(|_| SpoolWriter::create());
        let mut writers = writers.collect::<io::Result<Vec<_>>>()?;
        let mut dispatcher = Dispatcher::new(&self.layout);
        let mut requests = self.trace.requests.read_items()?.peekable();
        let mut divide_phase = |phase| -> io::Result<Vec<_>> {
            let is_later = |request: &Request| request.phase > phase;
            while let Some(request) = requests.next_if(|next| !next.as_ref().is_ok_and(is_later)) {
                let mut request = request?;
                let Some(indexes) = &self.indexes[request.tenant as usize] else { continue };
                request.tenant = indexes.tenant;
                match &mut request.operation {
                    Operation::Put { key, .. }
                    | Operation::Delete { key }
                    | Operation::Get { key, .. } => {
                        *key = indexes.keys[*key as usize];
                    }
                    Operation::Scan { .. } => {}
                }
                self.load_request_count += u64::from(phase == Phase::Load);
                writers[dispatcher.select_thread(&request)].append_item(&request)?;
            }
            writers.iter_mut().map(SpoolWriter::take_spool).collect()
        };
        Ok([divide_phase(Phase::Load)?, divide_phase(Phase::Run)?])
    }

    /// Returns the plan's index of the trace's `tenant` too, or `None` if another generator has it.
    fn select_keys(&self, tenant: u32, selector: KeySelector) -> Option<(u32, Selection)> {
        let tenant = self.indexes[tenant as usize].as_ref()?.tenant;
        let KeySpace::Listed(keys) = &self.tenants[tenant as usize].keys else {
            unreachable!("the keys of a trace are listed");
        };
        let first = keys.partition_point(|key| &**key < selector.as_str());
        let count = keys[first..].partition_point(|key| selector.matches(key.as_bytes()));
        Some((tenant, Selection { selector, keys: first as u32..(first + count) as u32 }))
    }

    fn plan_stream(&self, tenant: u32, line: Line) -> Option<StreamPlan> {
        let age_us = line.get_age_us();
        let prefix = KeySelector::Prefix(line.prefix.unwrap_or_default());
        let (tenant, selection) =
            self.select_keys(tenant, line.key.map_or(prefix, KeySelector::Key))?;
        Some(StreamPlan {
            tenant,
            selection,
            replay_metric: (line.op == Kind::Replay).then_some(self.metrics.replay),
            start_us: (line.phase == Phase::Run).then_some(line.at_us),
            age_us,
            consume_per_s: line.consume_per_s,
            resume_us: None,
        })
    }
}

/// `selections` are by prefix.
fn create_step(request: &Request, metrics: &Metrics, selections: &[Option<Selection>]) -> Step {
    let create_write = |first_key, value| Action::Write(Write { first_key, key_count: 1, value });
    let action = match request.operation {
        Operation::Put { key, value_size } => {
            create_write(key, value_size.map_or(Value::Sampled, Value::Sized))
        }
        Operation::Delete { key } => create_write(key, Value::Deleted),
        Operation::Get { key, age_us } => Action::Get { key, age_us },
        Operation::Scan { prefix, row_count, age_us } => {
            let selection = selections[prefix as usize].clone().expect("the tenant is planned");
            let first_key = selection.keys.start;
            Action::Scan(Box::new(Scan {
                selection,
                first_key,
                row_count,
                age_us,
                is_reverse: false,
            }))
        }
    };
    let metric = metrics.select_metric(request);
    Step { scheduled_us: request.at_us, tenant: request.tenant, metric, action }
}
