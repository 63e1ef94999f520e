//! Finds the hot tenants of a trace, and the thread of each request.

use std::io;

use foldhash::HashMap;
use itertools::{Itertools, process_results};

use super::line::Phase;
use super::reader::{Operation, Request, Trace};
use crate::LoadArguments;
use crate::clock::SECOND_US;
use crate::dataset::mix_bits;
use crate::plan::layout::{self, Layout, THREAD_RATE_PER_S, TenantSet};

/// Returns the cost of `operation` in gets, with one event for a write.
fn estimate_cost(operation: Operation) -> f64 {
    match operation {
        Operation::Put { .. } | Operation::Delete { .. } => 2.5,
        Operation::Get { .. } => 1.0,
        Operation::Scan { row_count, .. } => layout::estimate_scan_cost(row_count),
    }
}

/// Calls `visit` for each second of the run that has requests, with their cost by tenant.
fn visit_seconds(trace: &mut Trace, mut visit: impl FnMut(&HashMap<u32, f64>)) -> io::Result<()> {
    process_results(trace.requests.read_items()?, |requests| {
        let requests = requests.filter(|request| request.phase == Phase::Run);
        let mut costs = HashMap::default();
        for (_, requests) in &requests.chunk_by(|request| request.at_us / SECOND_US) {
            costs.clear();
            for request in requests {
                *costs.entry(request.tenant).or_default() += estimate_cost(request.operation);
            }
            visit(&costs);
        }
    })
}

/// `ranking` has the indexes of [`Trace::tenants`], the most active first. A tenant is hot if, in any
/// second, it has over half of one thread's share of the busiest second.
pub fn plan_layout(
    trace: &mut Trace,
    ranking: &[usize],
    arguments: &LoadArguments,
) -> io::Result<Layout> {
    // A weight is at least 1, so that tenants without run-phase lines are spread over the threads too.
    let weights: Vec<f64> =
        ranking.iter().map(|&tenant| trace.tenants[tenant].run_line_count as f64 + 1.0).collect();
    let (mut tenant_rates, mut total_rate) = (vec![0.0; ranking.len()], 0.0);
    visit_seconds(trace, |costs| {
        total_rate = f64::max(total_rate, costs.values().sum());
        for (&tenant, cost) in costs {
            tenant_rates[tenant as usize] = cost.max(tenant_rates[tenant as usize]);
        }
    })?;
    let rate_per_s = total_rate / f64::from(arguments.generator_count);
    let hot_rate_per_s = match layout::count_threads(rate_per_s, arguments) {
        1 => f64::INFINITY,
        thread_count => rate_per_s / (2 * thread_count) as f64,
    };
    let mut sets = [(); 2].map(|()| TenantSet { ranks: Vec::new(), rate_per_s: 0.0 });
    let mut set_indexes = vec![None; ranking.len()];
    for rank in layout::select_ranks(&weights, &<_>::default(), arguments) {
        let index = usize::from(tenant_rates[ranking[rank]] > hot_rate_per_s);
        sets[index].ranks.push(rank);
        set_indexes[ranking[rank]] = Some(index);
    }
    visit_seconds(trace, |costs| {
        for (index, set) in sets.iter_mut().enumerate() {
            let costs =
                costs.iter().filter(|(tenant, _)| set_indexes[**tenant as usize] == Some(index));
            set.rate_per_s = set.rate_per_s.max(costs.map(|(_, cost)| cost).sum());
        }
    })?;
    Ok(Layout::new(&weights, &sets[0], &sets[1], arguments))
}

/// Assigns requests, in the order of their times, to threads.
pub struct Dispatcher<'a> {
    layout: &'a Layout,
    /// By hot thread, the estimated time at which it has handled its requests so far.
    idle_times_us: Vec<f64>,
}

impl<'a> Dispatcher<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        Self { layout, idle_times_us: vec![0.0; layout.hot_threads.len()] }
    }

    /// The tenant of `request` is an index into [`Layout::ranks`].
    pub fn select_thread(&mut self, request: &Request) -> usize {
        if request.phase == Phase::Load || !self.layout.hot_tenants.contains(&request.tenant) {
            return layout::find_owner(&self.layout.owned_tenants, request.tenant);
        }
        let times_us = &mut self.idle_times_us;
        let index = match request.operation {
            // The writes of a key are sent in the order of the trace.
            Operation::Put { key, .. } | Operation::Delete { key } => {
                mix_bits(u64::from(request.tenant) << 32 | u64::from(key)) as usize % times_us.len()
            }
            _ => (times_us.iter().copied().position_min_by(f64::total_cmp))
                .expect("a hot tenant has a thread"),
        };
        let cost_us = estimate_cost(request.operation) * 1e6 / THREAD_RATE_PER_S;
        times_us[index] = times_us[index].max(request.at_us as f64) + cost_us;
        self.layout.hot_threads.start + index
    }
}
