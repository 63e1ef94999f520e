//! Shows a command's progress on stderr: as a bar on a terminal, and otherwise as occasional lines.

use std::io::Write;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use parking_lot::Mutex;
use serde_json::json;

use crate::commands::create_progress;

const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct ProgressDisplay {
    bar: ProgressBar,
    is_json: bool,
    line_instant: Mutex<Instant>,
}

impl ProgressDisplay {
    pub fn new(is_json: bool) -> Self {
        let bar = create_progress(Some(0), "{wide_bar} {human_pos}/{human_len} {msg}");
        Self { bar, is_json, line_instant: Instant::now().into() }
    }

    /// Shows that `done_count` of `total_count` items of `unit` are done.
    pub fn show_progress(&self, unit: &'static str, done_count: u64, total_count: u64) {
        self.bar.set_message(unit);
        self.bar.set_length(total_count);
        self.bar.set_position(done_count);
        let mut line_instant = self.line_instant.lock();
        if self.bar.is_hidden() && line_instant.elapsed() >= LINE_INTERVAL {
            *line_instant = Instant::now();
            let line = match self.is_json {
                true => {
                    json!({"progress": {"unit": unit, "done": done_count, "total": total_count}})
                        .to_string()
                }
                false => format!("progress: {done_count} of {total_count} {unit}"),
            };
            writeln!(std::io::stderr(), "{line}").ok();
        }
    }
}
