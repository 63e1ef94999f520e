//! Runs the real planner on the sizes of a store that is too large to build. Only sizes, times and
//! object counts are simulated; the constants are inputs, and the output is an extrapolation.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_index::IndexConfig;
use logkv_index::planner::{self, DeltaSummary};
use logkv_index::state_planner::{self, StateSummary};
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_protocol::{HashRange, TenantHash, Timestamp};
use logkv_sequencer::SequencerConfig;

const TENANT_COUNT: usize = 40_000;
/// The bytes of one write with a 48-byte key and a 1 KiB value, as `layout` measures them.
const LOG_RECORD_BYTES: f64 = 1154.0;
const SOURCE_RECORD_BYTES: f64 = 1102.0;
const ENTRY_BYTES: f64 = 48.0;
const IMAGE_ROW_BYTES: f64 = 1024.0 + ENTRY_BYTES;
const STATE_ROW_BYTES: f64 = 1115.0;
/// A manifest's description of one file or closed window.
const FILE_META_BYTES: f64 = 110.0;
/// An upload and a commit, which is the least time between two flushes.
const FLUSH_CYCLE: Duration = Duration::from_millis(500);
/// The assumed speed of one compaction.
const ENTRIES_PER_S: f64 = 1e6;
const COPIED_BYTES_PER_S: f64 = 200e6;
const WARM_UP: Duration = Duration::from_secs(10 * 86_400);
const THREAD_COUNT: usize = 8;

#[derive(Clone, Copy, Default)]
struct Totals {
    written_bytes: f64,
    put_count: f64,
    /// At the end, when the retention is full.
    stored_bytes: f64,
    /// The part of `written_bytes` that each replica writes to its disk.
    disk_written_bytes: f64,
    /// The mean size of the current state.
    resident_bytes: f64,
    /// Its largest size for each live byte.
    max_resident_ratio: f64,
    max_delta_count: usize,
    max_manifest_bytes: f64,
    max_window_count: usize,
    max_resident_file_count: f64,
}

impl Totals {
    fn add_totals(self, other: Self) -> Self {
        Self {
            written_bytes: self.written_bytes + other.written_bytes,
            put_count: self.put_count + other.put_count,
            stored_bytes: self.stored_bytes + other.stored_bytes,
            resident_bytes: self.resident_bytes + other.resident_bytes,
            disk_written_bytes: self.disk_written_bytes + other.disk_written_bytes,
            max_resident_ratio: self.max_resident_ratio.max(other.max_resident_ratio),
            max_delta_count: self.max_delta_count.max(other.max_delta_count),
            max_manifest_bytes: self.max_manifest_bytes.max(other.max_manifest_bytes),
            max_window_count: self.max_window_count.max(other.max_window_count),
            max_resident_file_count: self
                .max_resident_file_count
                .max(other.max_resident_file_count),
        }
    }
}

/// A merge in flight: its inputs, by the number of flushes before them, and when it ends.
struct Merge {
    flush_range: (u64, u64),
    output: DeltaSummary,
    source_file_count: f64,
    end_time: Timestamp,
}

#[derive(Default)]
struct Shard {
    config: IndexConfig,
    now: Timestamp,
    image_bytes: f64,
    deltas: Vec<DeltaSummary>,
    /// Parallel to `deltas`: the number of flushes through each, and its source files.
    extents: Vec<(u64, f64)>,
    flush_count: u64,
    merges: Vec<Merge>,
    /// The flushes that the due image covers, and when it ends once it has started.
    image: Option<(u64, Option<Timestamp>)>,
    /// The number of flushes through each state run, and its size.
    state_runs: Vec<(u64, f64)>,
    /// The state run that is being built: how many others stay, its entry in `state_runs`, and its end.
    state_job: Option<(usize, (u64, f64), Timestamp)>,
    /// The end time and the size of each closed window.
    windows: VecDeque<(Timestamp, f64)>,
    totals: Totals,
}

fn count_records(size_bytes: u64) -> f64 {
    size_bytes as f64 / (SOURCE_RECORD_BYTES + ENTRY_BYTES)
}

impl Shard {
    fn count_key_files(&self, record_count: f64) -> f64 {
        (record_count / self.config.key_file_entry_count as f64).ceil()
    }

    /// Counts the files of a job that writes entries and `copied_bytes` of values. Returns its end
    /// and its value files.
    fn record_job(
        &mut self,
        record_count: f64,
        copied_bytes: f64,
        file_size_bytes: usize,
    ) -> (Timestamp, f64) {
        let file_count = (copied_bytes / file_size_bytes as f64).ceil();
        self.totals.written_bytes += record_count * ENTRY_BYTES + copied_bytes;
        self.totals.put_count += self.count_key_files(record_count) + file_count;
        let duration_s = record_count / ENTRIES_PER_S + copied_bytes / COPIED_BYTES_PER_S;
        (self.now + Duration::from_secs_f64(duration_s), file_count)
    }

    fn count_deltas_through(&self, flush_count: u64) -> usize {
        self.extents.partition_point(|(through, _)| *through <= flush_count)
    }

    fn flush_tail(&mut self, record_count: f64) {
        let source_bytes = record_count * SOURCE_RECORD_BYTES;
        let (_, file_count) =
            self.record_job(record_count, source_bytes, self.config.flush_file_size_bytes);
        let size_bytes = (source_bytes + record_count * ENTRY_BYTES) as u64;
        self.deltas.push(DeltaSummary {
            first_commit_time: self.now,
            flush_count: 1,
            size_bytes,
            source_group_count: 1,
        });
        self.totals.disk_written_bytes += size_bytes as f64;
        self.flush_count += 1;
        self.extents.push((self.flush_count, file_count));
        self.commit_manifest();
    }

    fn commit_manifest(&mut self) {
        let count_files = |(delta, (_, source_count)): (&DeltaSummary, &(u64, f64))| {
            self.count_key_files(count_records(delta.size_bytes)) + source_count
        };
        let image_file_count = self.count_key_files(self.image_bytes / IMAGE_ROW_BYTES)
            + self.image_bytes / self.config.file_size_bytes as f64;
        let (mut file_count, mut meta_count) = (0.0, self.windows.len() as f64);
        for count in
            self.deltas.iter().zip(&self.extents).map(count_files).chain([image_file_count])
        {
            file_count += count;
            meta_count +=
                if count > self.config.max_inline_file_count as f64 { 1.0 } else { count };
        }
        let commit = Totals {
            written_bytes: meta_count * FILE_META_BYTES,
            put_count: 1.0,
            max_delta_count: self.deltas.len(),
            max_manifest_bytes: meta_count * FILE_META_BYTES,
            max_window_count: self.windows.len(),
            max_resident_file_count: file_count,
            ..Totals::default()
        };
        self.totals = self.totals.add_totals(commit);
    }

    fn finish_merges(&mut self) {
        while let Some(index) = self.merges.iter().position(|merge| merge.end_time <= self.now) {
            let Merge { flush_range: (after, through), output, source_file_count, .. } =
                self.merges.remove(index);
            let range = self.count_deltas_through(after)..self.count_deltas_through(through);
            self.deltas.splice(range.clone(), [output]);
            self.extents.splice(range, [(through, source_file_count)]);
            self.commit_manifest();
        }
    }

    fn start_merge(&mut self) {
        let merged_through = self.merges.last().map(|merge| merge.flush_range.1);
        let state_through = self.state_runs.last().map_or(0, |run| run.0);
        // An image waits for the merges that its base has made due.
        let image =
            self.image.filter(|(through, end)| *through > self.state_runs[0].0 || end.is_some());
        let busy_through =
            merged_through.max(image.map(|image| image.0)).max(self.state_job.map(|job| job.1.0));
        let mut first = self.count_deltas_through(busy_through.unwrap_or(0));
        let mut ends = self.state_runs.iter().map(|run| run.0).chain([u64::MAX]);
        let merge = ends.find_map(|through| {
            let end = first.max(self.count_deltas_through(through));
            let (start, is_current) = (std::mem::replace(&mut first, end), through > state_through);
            Some((
                start,
                is_current,
                planner::plan_merge(&self.deltas[start..end], is_current, &self.config)?,
            ))
        });
        let Some((first, is_current, plan)) = merge else { return };
        let range = first + plan.deltas.start..first + plan.deltas.end;
        let output = planner::summarize_merge(&self.deltas[range.clone()], plan.rewrites_sources);
        let record_count = count_records(output.size_bytes);
        let copied_bytes =
            if plan.rewrites_sources { record_count * SOURCE_RECORD_BYTES } else { 0.0 };
        let (end_time, copied_file_count) =
            self.record_job(record_count, copied_bytes, self.config.file_size_bytes);
        if is_current {
            self.totals.disk_written_bytes += record_count * ENTRY_BYTES + copied_bytes;
        }
        let kept_file_count = self.extents[range.clone()].iter().map(|(_, count)| count).sum();
        let source_file_count =
            if plan.rewrites_sources { copied_file_count } else { kept_file_count };
        let through = self.extents[range.end - 1].0;
        self.merges.push(Merge {
            flush_range: (through - output.flush_count, through),
            output,
            source_file_count,
            end_time,
        });
    }

    /// Assumes that the writes are uniform overwrites, which make the largest overlays.
    fn run_state_job(&mut self) {
        if let Some((kept_count, run, _)) = self.state_job.take_if(|job| job.2 <= self.now) {
            self.state_runs.splice(kept_count.., [run]);
            self.commit_manifest();
        }
        let (base_through, state_through) =
            (self.state_runs[0].0, self.state_runs[self.state_runs.len() - 1].0);
        if self.state_job.is_some()
            || self.merges.iter().any(|merge| merge.flush_range.1 > state_through)
        {
            return;
        }
        let (kept_count, through) = match self.image {
            Some((through, _)) => ((base_through < through).then_some(0), through),
            None => (
                state_planner::plan_state_run(&self.summarize_state(), &self.config),
                self.flush_count,
            ),
        };
        let Some(kept_count) = kept_count else { return };
        let key_count = self.image_bytes / IMAGE_ROW_BYTES;
        let row_count = self.state_runs[..kept_count].last().map_or(key_count, |(after, _)| {
            -key_count * (-count_records(self.sum_deltas_after(*after)) / key_count).exp_m1()
        });
        let size_bytes = row_count * STATE_ROW_BYTES;
        let range_count = state_planner::count_key_ranges(size_bytes as u64, &self.config);
        let file_size_bytes =
            state_planner::get_file_size(size_bytes as u64, range_count, &self.config);
        let (end_time, _) = self.record_job(0.0, size_bytes, file_size_bytes);
        self.totals.disk_written_bytes += size_bytes;
        self.state_job = Some((kept_count, (through, size_bytes), end_time));
    }

    fn sum_deltas_after(&self, flush_count: u64) -> u64 {
        self.deltas[self.count_deltas_through(flush_count)..]
            .iter()
            .map(|delta| delta.size_bytes)
            .sum()
    }

    fn summarize_state(&self) -> StateSummary {
        let later_size_bytes = self.sum_deltas_after(self.state_runs[self.state_runs.len() - 1].0);
        let unchanged_share =
            (-count_records(later_size_bytes) * IMAGE_ROW_BYTES / self.image_bytes).exp();
        StateSummary {
            unchanged_size_bytes: (self.state_runs[0].1 * unchanged_share) as u64,
            state_run_sizes: self.state_runs.iter().map(|run| run.1 as u64).collect(),
            later_size_bytes,
            later_entry_count: count_records(later_size_bytes) as u64,
            live_size_bytes: self.state_runs[0].1 as u64,
        }
    }

    fn run_image(&mut self, schedule: planner::SnapshotSchedule) {
        match self.image {
            None if planner::is_image_due(
                self.image_bytes as u64,
                self.config.min_window_size_bytes,
                &self.deltas,
                schedule,
                self.now,
                &self.config,
            ) =>
            {
                self.image = Some((self.flush_count, None));
            }
            Some((through, None))
                if self.state_runs[0].0 == through
                    && self.merges.iter().all(|merge| merge.flush_range.1 > through) =>
            {
                let key_count = self.image_bytes / IMAGE_ROW_BYTES;
                let (end_time, _) = self.record_job(
                    key_count,
                    self.image_bytes - key_count * ENTRY_BYTES,
                    self.config.file_size_bytes,
                );
                self.image = Some((through, Some(end_time)));
            }
            Some((through, Some(end_time))) if end_time <= self.now => {
                let count = self.count_deltas_through(through);
                let delta_bytes: u64 =
                    self.deltas.drain(..count).map(|delta| delta.size_bytes).sum();
                self.extents.drain(..count);
                self.windows.push_back((self.now, self.image_bytes + delta_bytes as f64));
                self.image = None;
            }
            _ => {}
        }
        self.windows.pop_front_if(|(end_time, _)| *end_time + DEFAULT_RETENTION <= self.now);
    }

    fn get_open_window_size(&self) -> f64 {
        self.image_bytes + self.deltas.iter().map(|delta| delta.size_bytes as f64).sum::<f64>()
    }
}

fn simulate_shard(
    config: &IndexConfig,
    range: HashRange,
    key_count: f64,
    writes_per_s: f64,
) -> Totals {
    let mut shard = Shard {
        config: config.clone(),
        image_bytes: key_count * IMAGE_ROW_BYTES,
        state_runs: vec![(0, key_count * STATE_ROW_BYTES)],
        ..Shard::default()
    };
    let is_due = |interval: &Duration| {
        let record_count = writes_per_s * interval.as_secs_f64();
        planner::is_tail_full(
            record_count as u64,
            (record_count * SOURCE_RECORD_BYTES) as u64,
            range,
            config,
        ) || *interval >= config.flush_interval
    };
    let mut intervals = (0..).map(|step| FLUSH_CYCLE + Duration::from_millis(50) * step);
    let (flush_interval, end) =
        (intervals.find(is_due).unwrap(), Timestamp::default() + WARM_UP + DEFAULT_RETENTION);
    let snapshot_schedule = planner::SnapshotSchedule::new(DEFAULT_RETENTION, range, config);
    while shard.now < end {
        shard.now = shard.now + flush_interval;
        if shard.now <= Timestamp::default() + WARM_UP {
            shard.totals = Totals::default();
        }
        shard.flush_tail(writes_per_s * flush_interval.as_secs_f64());
        let state = shard.summarize_state();
        let resident_bytes =
            (state.state_run_sizes.iter().sum::<u64>() + state.later_size_bytes) as f64;
        shard.totals = shard.totals.add_totals(Totals {
            resident_bytes: resident_bytes * flush_interval.div_duration_f64(DEFAULT_RETENTION),
            max_resident_ratio: resident_bytes / shard.image_bytes,
            ..Totals::default()
        });
        shard.finish_merges();
        shard.run_state_job();
        shard.start_merge();
        shard.run_image(snapshot_schedule);
    }
    let state_bytes: f64 = shard.state_runs.iter().map(|run| run.1).sum();
    let closed_bytes: f64 = shard.windows.iter().map(|(_, size_bytes)| size_bytes).sum();
    Totals {
        stored_bytes: closed_bytes + state_bytes + shard.get_open_window_size(),
        ..shard.totals
    }
}

/// Splits `range` at the median tenant until each part has at most `max_share` of the data.
fn split_range(
    range: HashRange,
    tenants: &[(TenantHash, f64)],
    max_share: f64,
    shards: &mut Vec<(HashRange, f64)>,
) {
    let (share, mut lower_share) = (tenants.iter().map(|(_, share)| share).sum::<f64>(), 0.0);
    let balances = tenants.iter().zip(1..tenants.len()).map(|((_, tenant_share), count)| {
        lower_share += tenant_share;
        (lower_share.min(share - lower_share), count)
    });
    match balances.max_by(|a, b| a.0.total_cmp(&b.0)) {
        Some((smaller_share, count)) if share > max_share && smaller_share * 10.0 > share => {
            let (lower, upper) = tenants.split_at(count);
            let last = lower[count - 1].0;
            split_range(HashRange { last, ..range }, lower, max_share, shards);
            split_range(
                HashRange { first: TenantHash(last.0 + 1), ..range },
                upper,
                max_share,
                shards,
            );
        }
        _ => shards.push((range, share)),
    }
}

pub fn simulate_store(config: &IndexConfig, key_count: f64, log_bytes: f64) {
    let weights: Vec<f64> = (1..=TENANT_COUNT).map(|rank| (rank as f64).powf(-0.9)).collect();
    let total_weight: f64 = weights.iter().sum();
    let create_tenant = |(rank, weight)| {
        (TenantHash::from_name(format!("tenant-{rank}").as_bytes()), weight / total_weight)
    };
    let mut tenants: Vec<_> = weights.iter().enumerate().map(create_tenant).collect();
    tenants.sort_by_key(|(hash, _)| *hash);
    let (mut shards, split_size_bytes) =
        (Vec::new(), SequencerConfig::new(String::new()).split_size_bytes);
    split_range(
        HashRange::ALL,
        &tenants,
        split_size_bytes as f64 / (key_count * IMAGE_ROW_BYTES),
        &mut shards,
    );
    let (retention_s, shards) = (DEFAULT_RETENTION.as_secs_f64(), &shards);
    let writes_per_s = log_bytes / LOG_RECORD_BYTES / retention_s;
    let simulate_part = |first| {
        let part = shards.iter().skip(first).step_by(THREAD_COUNT);
        let totals = part.map(|(range, share)| {
            simulate_shard(config, *range, key_count * share, writes_per_s * share)
        });
        totals.fold(Totals::default(), Totals::add_totals)
    };
    let totals = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..THREAD_COUNT).map(|first| scope.spawn(move || simulate_part(first))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .fold(Totals::default(), Totals::add_totals)
    });
    let largest_gb = shards
        .iter()
        .map(|(_, share)| share * key_count * IMAGE_ROW_BYTES / 1e9)
        .fold(0.0, f64::max);
    println!(
        "{} shards, the largest with {largest_gb:.0} GB; {writes_per_s:.0} writes/s",
        shards.len()
    );
    let (written, stored) = (totals.written_bytes / log_bytes, totals.stored_bytes / log_bytes);
    println!(
        "the index writes {written:.2} times the log in {:.0} PUTs/s, and stores {stored:.2} times",
        totals.put_count / retention_s
    );
    println!(
        "a replica writes {:.2} times the log, and pins {:.2} TB on average and at most {:.2} times a shard's live data",
        totals.disk_written_bytes / log_bytes,
        totals.resident_bytes / 1e12,
        totals.max_resident_ratio
    );
    println!("an open window has at most {:.0} files", totals.max_resident_file_count);
    let Totals { max_delta_count, max_window_count, .. } = totals;
    println!(
        "per shard at most: {max_delta_count} deltas, {max_window_count} closed windows, a manifest of {:.0} kB",
        totals.max_manifest_bytes / 1e3
    );
}
