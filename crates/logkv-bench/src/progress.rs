//! The progress display on standard error.

use std::io::IsTerminal;
use std::sync::atomic::Ordering;

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::clock::SECOND_US;
use crate::generator::Shared;
use crate::measurement::{Metric, MetricNames};
use crate::workload::TenantGroup;

/// The period of the lines that replace the bar when standard error is not a terminal.
const LINE_PERIOD_US: u64 = 5 * SECOND_US;
/// The results of a second have been published this much later.
const REPORT_DELAY_SECONDS: u64 = 2;

pub struct Progress {
    bar: ProgressBar,
    next_line_us: Option<u64>,
    pub load_key_count: u64,
    pub second_count: u64,
    pub metric_names: MetricNames,
}

impl Progress {
    pub fn new(load_key_count: u64, second_count: u64, metric_names: MetricNames) -> Self {
        let style = ProgressStyle::with_template("{prefix:>5} {bar:20} {wide_msg}");
        let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
        let next_line_us = (!std::io::stderr().is_terminal()).then_some(LINE_PERIOD_US);
        Self { bar, next_line_us, load_key_count, second_count, metric_names }
    }

    pub fn update_display(&mut self, shared: &Shared, now_us: u64) {
        let second = shared.start_us.get().and_then(|&start_us| now_us.checked_sub(start_us));
        let (phase, position, length, message) = match second.map(|time_us| time_us / SECOND_US) {
            None => {
                let (count, total) =
                    (shared.loaded_key_count.load(Ordering::Relaxed), self.load_key_count);
                (
                    "load",
                    count,
                    total,
                    format!("{} of {} keys", HumanCount(count), HumanCount(total)),
                )
            }
            Some(second) if second < self.second_count => {
                ("run", second, self.second_count, self.describe_second(shared, second))
            }
            Some(_) => ("drain", 1, 1, "waiting for the last answers, then checking".into()),
        };
        if let Some(next_line_us) = self.next_line_us.as_mut().filter(|next_us| **next_us <= now_us)
        {
            *next_line_us = now_us + LINE_PERIOD_US;
            logkv_runtime::BACKGROUND_STDERR.queue_line(format!("{phase}: {message}\n").into());
        }
        self.bar.set_prefix(phase);
        self.bar.set_length(length);
        self.bar.set_position(position);
        self.bar.set_message(message);
    }

    fn describe_second(&self, shared: &Shared, second: u64) -> String {
        let violation_count = shared.violation_count.load(Ordering::Relaxed);
        let mut text = format!("{second} of {} s, {violation_count} violations", self.second_count);
        let Some(second) = second.checked_sub(REPORT_DELAY_SECONDS) else { return text };
        let timeline = shared.timeline.lock();
        let operations =
            self.metric_names.list_operations().chain([(Metric::GENERATOR_LAG, "all")]);
        for (metric, name) in operations {
            let totals =
                timeline.sum_totals(metric, TenantGroup::All, second as usize..second as usize + 1);
            let (count, p99_ms) =
                (HumanCount(totals.count_successes()), totals.latencies.get_quantile_ms(0.99));
            if metric == Metric::GENERATOR_LAG {
                text += &format!("; generator lag p99 {p99_ms:.1} ms");
            } else if !totals.is_empty() {
                text += &format!("; {name} {count}/s p99 {p99_ms:.1} ms");
            }
            if totals.count_failures() > 0 {
                text += &format!(", {} failed", totals.count_failures());
            }
        }
        text
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
