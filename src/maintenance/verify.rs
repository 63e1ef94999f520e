//! `logkv verify`.

use std::convert::Infallible;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use logkv_index::{Part, Verification, VerifyReport, VerifyState, verify_part};
use logkv_storage::envelope::{Stored, encode_message_pack};
use xxhash_rust::xxh3::xxh3_64;

use super::MaintenanceArguments;
use crate::commands::{escape_text, print_json, print_line, report_error};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Saving takes at most a fiftieth of the time.
const SAVE_DURATION_FACTOR: u32 = 50;

#[derive(Args)]
pub struct VerifyArguments {
    /// Check only the share I of N; run all N shares, on any machines
    #[arg(long, value_name = "I/N")]
    part: Option<Part>,

    /// Save the progress here, so that the same command continues after an interruption
    ///
    /// The parts of one verification need the same directory, to compare the index with the log.
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,

    #[command(flatten)]
    store: MaintenanceArguments,
}

/// The files of one root's parts in `--state-dir`.
struct StateFiles<'a> {
    directory: &'a Path,
    root_hash: u64,
}

impl StateFiles<'_> {
    fn get_path(&self, Part { number, count }: Part) -> PathBuf {
        self.directory.join(format!("verify-{:016x}-{number}-of-{count}", self.root_hash))
    }

    fn read_state(&self, part: Part) -> Result<VerifyState> {
        let path = self.get_path(part);
        match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(VerifyState::default()),
            Err(error) => Err(error).context(format!("cannot read {}", path.display())),
            // A power loss can leave an incomplete file, and only costs the progress.
            Ok(bytes) => Ok(VerifyState::decode("", &bytes).unwrap_or_default()),
        }
    }

    fn write_state(&self, part: Part, state: &VerifyState) -> Result<()> {
        let write_file = || {
            std::fs::create_dir_all(self.directory)?;
            let mut file = tempfile::NamedTempFile::new_in(self.directory)?;
            file.write_all(&state.encode())?;
            file.persist(self.get_path(part))?;
            anyhow::Ok(())
        };
        write_file().with_context(|| format!("cannot write to {}", self.directory.display()))
    }

    async fn save_states(&self, part: Part, verification: &Verification) -> Result<Infallible> {
        loop {
            let start = std::time::Instant::now();
            self.write_state(part, &verification.get_state())?;
            tokio::time::sleep(SAVE_INTERVAL.max(start.elapsed() * SAVE_DURATION_FACTOR)).await;
        }
    }

    /// Returns the states of all parts, if each has ended without a problem.
    fn read_complete_states(&self, part: Part) -> Result<Option<Vec<VerifyState>>> {
        let states = part.iterate_siblings().map(|other| self.read_state(other));
        let states = states.collect::<Result<Vec<_>>>()?;
        Ok(states.iter().all(|state| state.is_complete).then_some(states))
    }

    /// Returns the progress of an interrupted run. A part that has ended starts again, unless only the
    /// comparison of all parts remains.
    fn read_progress(&self, part: Part) -> Result<VerifyState> {
        let state = self.read_state(part)?;
        let is_reusable = !state.is_complete || self.read_complete_states(part)?.is_some();
        Ok(if is_reusable { state } else { VerifyState::default() })
    }

    fn delete_state(&self, part: Part) -> Result<()> {
        match std::fs::remove_file(self.get_path(part)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome.context("cannot delete a file in --state-dir"),
        }
    }

    /// If all parts are complete, it adds their comparison with the log to `report`, and deletes their files.
    fn merge_parts(&self, part: Part, report: &mut VerifyReport) -> Result<()> {
        let Some(states) = self.read_complete_states(part)? else { return Ok(()) };
        if !report.is_log_compared {
            (report.compared_delta_count, report.problems) = VerifyState::compare_deltas(&states);
            report.is_log_compared = true;
        }
        part.iterate_siblings().try_for_each(|other| self.delete_state(other))
    }
}

/// Exits with 1 if the store has a problem.
pub fn run_verify(
    VerifyArguments { part, state_dir, store: arguments }: &VerifyArguments,
) -> ExitCode {
    let part = part.unwrap_or(Part::WHOLE);
    let outcome = arguments.run_command(async |store, progress| {
        let Some(directory) = state_dir else {
            let verification = Verification::new(part, VerifyState::default()).into();
            return Ok(verify_part(&store.context, &verification, progress).await?);
        };
        let root = (store.descriptor.store_id, arguments.location.describe_source()?);
        let files = StateFiles { directory, root_hash: xxh3_64(&encode_message_pack(&root)) };
        let verification = Arc::new(Verification::new(part, files.read_progress(part)?));
        let mut report = tokio::select! {
            biased;
            Err(error) = files.save_states(part, &verification) => return Err(error),
            report = verify_part(&store.context, &verification, progress) => report?,
        };
        // The run after a repair must not take this one for interrupted.
        if !report.problems.is_empty() {
            return files.delete_state(part).map(|()| report);
        }
        files.write_state(part, &verification.get_state())?;
        files.merge_parts(part, &mut report).map(|()| report)
    });
    let outcome = outcome.and_then(|report| {
        let is_intact = report.problems.is_empty();
        let result = match arguments.json {
            true => print_json(&report),
            false => print_line(&format_report(&report, part)),
        };
        // The problems decide the exit code, even if standard output is closed.
        if is_intact { result.map(|()| ExitCode::SUCCESS) } else { Ok(ExitCode::FAILURE) }
    });
    outcome.unwrap_or_else(|error| report_error(&error, arguments.json))
}

fn format_report(report: &VerifyReport, Part { number, count }: Part) -> String {
    let (segments, size) = (HumanCount(report.segment_count), HumanBytes(report.log_size_bytes));
    let mut lines = vec![
        format!(
            "log: {segments} segments ({size}) are intact, up to txid {}",
            report.verified_txid
        ),
        format!(
            "index: {} images and {} deltas are intact; {} deltas are within the retained log and equal it",
            report.image_count, report.delta_count, report.compared_delta_count
        ),
    ];
    if count > 1 {
        let comparison = match report.is_log_compared {
            true => "all parts have ended, and their deltas were compared with the log",
            false => {
                "the last part that ends with the same --state-dir compares the deltas with the log"
            }
        };
        lines.push(format!("part {number}/{count}: {comparison}"));
    }
    if report.skipped_delta_count > 0 {
        lines.push(format!(
            "index: the {} newest deltas were not checked, because the cluster replaced them first",
            report.skipped_delta_count
        ));
    }
    // Only the first part tests the bucket.
    if !report.is_create_tested && number == 1 {
        lines.push(
            "bucket: If-None-Match was not tested, because the bucket refuses PUTs or is full"
                .into(),
        );
    }
    lines
        .extend(report.problems.iter().map(|problem| format!("problem: {}", escape_text(problem))));
    lines.push(match report.problems.len() {
        0 => "no problems".into(),
        count => format!(
            "{count} problem(s); `logkv rebuild-index` repairs those under index/ and checkpoints/"
        ),
    });
    lines.join("\n")
}
