//! The readable form of a report.

use std::fmt::{Display, Formatter, Result};

use bytesize::ByteSize;
use indicatif::HumanCount;
use itertools::Itertools;

use super::disk::DiskReport;
use super::faults::{FaultReport, RecoveryReport};
use super::limits::{Bound, LimitResult, Verdict};
use super::resources::ClusterReport;
use super::{Report, RunVerdict};

/// The JSON report has all causes of failures.
const MAX_CAUSE_COUNT: usize = 12;

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        self.write_heading(output)?;
        self.write_operations(output)?;
        self.write_phases(output)?;
        self.write_failures(output)?;
        self.write_replay_rate(output)?;
        self.faults.iter().try_for_each(|fault| write_fault(output, fault))?;
        self.cluster.iter().try_for_each(|cluster| write_cluster(output, cluster))?;
        self.write_generator(output)?;
        self.write_checks(output)?;
        let unmet = self.limits.iter().filter(|limit| limit.verdict != Verdict::Met);
        unmet.into_iter().try_for_each(|limit| write_limit(output, limit))?;
        self.problems.iter().try_for_each(|problem| writeln!(output, "PROBLEM    {problem}"))?;
        let count_limits =
            |verdict| self.limits.iter().filter(|limit| limit.verdict == verdict).count();
        write!(
            output,
            "\n{}: {} violations; {} limits met, {} missed, {} not evaluated",
            match self.verdict {
                RunVerdict::Passed => "PASSED",
                RunVerdict::PassedWithUnevaluatedLimits => "PASSED WITH UNEVALUATED LIMITS",
                RunVerdict::Failed => "FAILED",
            },
            self.violation_count,
            count_limits(Verdict::Met),
            count_limits(Verdict::Missed),
            count_limits(Verdict::NotEvaluated),
        )
    }
}

impl Report {
    fn write_heading(&self, output: &mut Formatter<'_>) -> Result {
        let (workload, data) = (&self.workload, &self.workload.data);
        write!(
            output,
            "{} at multiple {} for {:.0} s: ",
            workload.name, self.multiple, self.duration_s
        )?;
        write!(output, "{} requests/s, ", HumanCount(self.total_rate_per_s as u64))?;
        write!(output, "{} tenants", HumanCount(data.tenant_count.into()))?;
        for (count, name) in
            [(data.key_count, "keys"), (workload.count_watches().into(), "watches")]
        {
            if count > 0 {
                write!(output, ", {} {name}", HumanCount(count))?;
            }
        }
        writeln!(output, "\n")
    }

    fn write_operations(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            "{:<20}{:>11}{:>10}{:>9}{:>9}{:>9}{:>9}  p99 of the least active half",
            "operation", "rate/s", "success", "p50 ms", "p99", "p99.9", "max"
        )?;
        for (name, operation) in &self.operations {
            let all = &operation.all;
            write!(
                output,
                "{name:<20}{:>11.1}{:>9.3}%",
                all.rate_per_s,
                all.success_ratio * 100.0
            )?;
            let half_p99_ms = operation.least_active_half.as_ref().map(|half| half.p99_ms);
            for latency_ms in
                [all.p50_ms, all.p99_ms, all.p999_ms, all.max_ms].into_iter().chain(half_p99_ms)
            {
                write!(output, "{latency_ms:>9.*}", if latency_ms < 100.0 { 2 } else { 0 })?;
            }
            writeln!(output)?;
        }
        writeln!(output)
    }

    fn write_phases(&self, output: &mut Formatter<'_>) -> Result {
        if self.phases.is_empty() {
            return Ok(());
        }
        writeln!(
            output,
            "phase      requests/s  steal  per request: disk reads    bytes  node µs"
        )?;
        for phase in &self.phases {
            writeln!(
                output,
                "{:<11}{:>10.0}{:>7}{:>25}{:>9}{:>9}  {}",
                format!("{}-{} s", phase.from_s, phase.until_s),
                phase.requests_per_s,
                format_figure(phase.steal_cores, 2),
                format_figure(phase.disk_reads_per_request, 3),
                format_figure(phase.disk_read_bytes_per_request, 0),
                format_figure(phase.node_cpu_us_per_request, 1),
                phase.operations.keys().format(", "),
            )?;
        }
        writeln!(output)
    }

    fn write_failures(&self, output: &mut Formatter<'_>) -> Result {
        for report in self.failure_causes.iter().take(MAX_CAUSE_COUNT) {
            let counts = report.count_by_operation.iter();
            let counts = counts.map(|(name, count)| format!("{} {name}", HumanCount(*count)));
            write!(output, "failures   {}", counts.format(", "))?;
            if !report.count_by_second.is_empty() {
                write!(output, " in {}", format_seconds(report.count_by_second.keys()))?;
            }
            let (code, _) = report.cause.split_once(':').expect("a cause starts with its code");
            writeln!(output, "\n           {code}, such as {:?}", report.example)?;
        }
        if let Some(reports @ [_, ..]) = self.failure_causes.get(MAX_CAUSE_COUNT..) {
            let count = HumanCount(reports.iter().map(|report| report.count).sum());
            writeln!(output, "failures   {count} with {} rarer causes", reports.len())?;
        }
        if !self.abnormal_seconds.is_empty() {
            writeln!(output, "abnormal   {}", format_seconds(&self.abnormal_seconds))?;
        }
        Ok(())
    }

    fn write_replay_rate(&self, output: &mut Formatter<'_>) -> Result {
        let replay =
            self.operations.get("replay").map(|replay| ByteSize(replay.all.bytes_per_s as u64));
        replay.into_iter().try_for_each(|size| writeln!(output, "replay     {size}/s"))
    }

    fn write_generator(&self, output: &mut Formatter<'_>) -> Result {
        let generator = &self.generator;
        let lag_ms = generator.lag.as_ref().map_or(0.0, |lag| lag.p99_ms);
        let thread_count: usize = generator.processes.iter().map(|usage| usage.thread_count).sum();
        writeln!(
            output,
            "generator  {:.2} cores with its clients, {thread_count} threads, the busiest at {:.0}%; lag p99 {lag_ms:.2} ms",
            generator.cpu_cores,
            generator.busiest_thread_utilization * 100.0,
        )?;
        for usage in &generator.processes {
            writeln!(
                output,
                "           seed {}, loaded in {:.1} s",
                usage.seed, usage.load_duration_s
            )?;
        }
        if generator.is_behind {
            let wait_s =
                generator.processes.iter().map(|usage| usage.core_wait_time_s).fold(0.0, f64::max);
            writeln!(
                output,
                "WARNING    the generator fell behind, and the latencies include its lag. A busy thread \
                 needs more --threads;\n           one waited for a core {:.0}% of the time",
                wait_s / self.duration_s * 100.0
            )?;
        }
        Ok(())
    }

    fn write_checks(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            "checked    {} values and versions, {} by value only; {} history records of {} tenants",
            HumanCount(self.checks.verified_count),
            HumanCount(self.checks.unverified_count),
            HumanCount(self.history.record_count),
            HumanCount(self.history.tenant_count),
        )?;
        self.checks.violations.iter().try_for_each(|text| writeln!(output, "VIOLATION  {text}"))
    }
}

fn write_fault(
    output: &mut Formatter<'_>,
    FaultReport { event, recovery_ms, normal_after_ms, after_end }: &FaultReport,
) -> Result {
    write!(output, "fault      {:.1} s: {:?}", event.offset_us as f64 / 1e6, event.action)?;
    event.name.iter().try_for_each(|name| write!(output, " {name}"))?;
    event.target.iter().try_for_each(|target| write!(output, " {target:?}"))?;
    let describe = |(name, time_ms): (&String, &Option<u64>)| match time_ms {
        Some(time_ms) => format!("{name} {time_ms} ms"),
        None => format!("{name} never"),
    };
    let times: Vec<_> = recovery_ms.iter().map(describe).collect();
    writeln!(output, "; recovery: {}", times.join(", "))?;
    match normal_after_ms {
        Some(time_ms) => {
            writeln!(output, "           normal {:.1} s after its end", *time_ms as f64 / 1e3)?
        }
        None if after_end.is_empty() => {}
        None => writeln!(output, "           no return to normal")?,
    }
    after_end.iter().try_for_each(|(name, report)| write_recovery(output, name, report))
}

fn write_recovery(output: &mut Formatter<'_>, name: &str, report: &RecoveryReport) -> Result {
    let format_time = |time_ms: u64| format!("{:.1} s", time_ms as f64 / 1e3);
    let latency = match report.normal_latency_ms {
        Some(0) if report.last_failure_ms == 0 => return Ok(()),
        Some(time_ms) => format!("normal latency after {}", format_time(time_ms)),
        None => "no return to normal latency".into(),
    };
    let failure_time = format_time(report.last_failure_ms);
    writeln!(output, "           {name} after its end: failures for {failure_time}, {latency}")
}

fn write_cluster(output: &mut Formatter<'_>, cluster: &ClusterReport) -> Result {
    for (role, usage) in &cluster.roles {
        writeln!(
            output,
            "{:<11}{:.2} cores in {} processes, {:.2} µs per request; memory up to {}",
            role.get_name(),
            usage.cpu_cores,
            usage.process_count,
            usage.cpu_us_per_request,
            ByteSize(usage.max_memory_bytes),
        )?;
    }
    if cluster.compute_node_count > 0 {
        writeln!(
            output,
            "cache      {} in memory, {} on disk; hit ratio {}",
            ByteSize(cluster.cache.memory_size_bytes),
            ByteSize(cluster.cache.disk_size_bytes),
            format_figure(cluster.cache_hit_ratio, 4),
        )?;
    }
    cluster.disk.iter().try_for_each(|disk| write_disk(output, disk))?;
    cluster
        .steal_cores
        .iter()
        .try_for_each(|cores| writeln!(output, "steal      {cores:.2} cores"))?;
    let tail_count = cluster.samples.iter().filter_map(|sample| sample.tail_record_count).max();
    tail_count
        .into_iter()
        .try_for_each(|count| writeln!(output, "tail       up to {} records", HumanCount(count)))?;
    if let Some(bucket) = &cluster.bucket {
        writeln!(
            output,
            "S3         {:.0} PUTs/s and {:.0} reads/s, ${:.0} a month; {} throttled\n           \
             per byte of log: {} written, {} stored; {} in all",
            bucket.puts_per_s,
            bucket.reads_per_s,
            bucket.monthly_request_price_usd,
            bucket.counts.total.throttled_count,
            format_figure(bucket.written_per_log_byte, 2),
            format_figure(bucket.stored_per_log_byte, 2),
            ByteSize(bucket.counts.total.stored_bytes),
        )?;
    }
    if let Some(buckets) = &cluster.log_buckets {
        writeln!(
            output,
            "fast log   {:.0} PUTs/s of {}/s and {:.0} reads/s, ${:.0} a month",
            buckets.puts_per_s,
            ByteSize(buckets.written_bytes_per_s as u64),
            buckets.reads_per_s,
            buckets.monthly_price_usd,
        )?;
    }
    cluster.data_directory.iter().try_for_each(|path| writeln!(output, "data       {path}"))
}

fn write_disk(output: &mut Formatter<'_>, disk: &DiskReport) -> Result {
    let format_rate = |bytes_per_s: f64| format!("{}/s", ByteSize(bytes_per_s as u64));
    write!(
        output,
        "disk       the nodes read {} and wrote {}",
        format_rate(disk.read_bytes_per_s),
        format_rate(disk.written_bytes_per_s),
    )?;
    if let Some((reads_per_s, bytes_per_s)) = disk.reads_per_s.zip(disk.device_read_bytes_per_s) {
        write!(
            output,
            "; their devices read {} in {reads_per_s:.0} reads/s",
            format_rate(bytes_per_s)
        )?;
    }
    writeln!(
        output,
        "\n           each replica: {} written per log byte, up to {} stored per live byte",
        format_figure(disk.written_per_log_byte, 2),
        format_figure(disk.stored_per_live_byte, 2),
    )
}

/// Formats ascending seconds as ranges, such as `seconds 3, 7-9`.
fn format_seconds<'a>(seconds: impl IntoIterator<Item = &'a u64>) -> String {
    let ranges = seconds.into_iter().map(|&second| (second, second));
    let ranges = ranges.coalesce(|left, right| match left.1 + 1 == right.0 {
        true => Ok((left.0, right.1)),
        false => Err((left, right)),
    });
    let texts = ranges.map(|(first, last)| [first, last].iter().dedup().join("-"));
    format!("seconds {}", texts.format(", "))
}

fn format_figure(figure: Option<f64>, precision: usize) -> String {
    figure.map_or("n/a".into(), |figure| format!("{figure:.precision$}"))
}

fn write_limit(output: &mut Formatter<'_>, limit: &LimitResult) -> Result {
    let Some(measured) = limit.measured else {
        return writeln!(
            output,
            "SKIPPED    {}: the run is too short, lacks the operation or cannot observe it",
            limit.name
        );
    };
    let (relation, bound) = match limit.bound {
        Bound::Min(min) => ("at least", min),
        Bound::Max(max) => ("at most", max),
    };
    let round = |value: f64| {
        if value < 1.0 { (value * 1e5).round() / 1e5 } else { (value * 1e2).round() / 1e2 }
    };
    writeln!(
        output,
        "MISSED     {} is {}{}; expected {relation} {}",
        limit.name,
        round(measured),
        limit.worst_second.map(|second| format!(" in second {second}")).unwrap_or_default(),
        round(bound)
    )
}
