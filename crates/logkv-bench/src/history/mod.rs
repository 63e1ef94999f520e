//! Records the complete history of the sampled tenants, for `logkv-check` and for a file.

mod collector;
mod deleted_tenants;
mod records;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;

use anyhow::{Context, Result, anyhow};
pub use collector::LogCollector;
pub use deleted_tenants::DeletedTenant;
use logkv_check::{Checker, Record};
pub use records::{
    abandon_record, append_batch, begin_record, begin_stream, complete_record, complete_stream,
    end_stream,
};

#[derive(Clone)]
pub struct HistorySender(mpsc::Sender<Vec<Record>>);

impl HistorySender {
    /// If the receiver has failed, `HistoryThread::finish` reports why.
    pub fn send_records(&self, records: Vec<Record>) {
        if !records.is_empty() {
            self.0.send(records).ok();
        }
    }
}

/// Takes the records off the generator threads.
pub struct HistoryThread(JoinHandle<Result<logkv_check::Report>>);

impl HistoryThread {
    pub fn start(path: Option<&Path>) -> Result<(Self, HistorySender)> {
        let create_file = |path: &Path| {
            File::create(path).with_context(|| format!("cannot create {}", path.display()))
        };
        let file = path.map(create_file).transpose()?.map(BufWriter::new);
        let (sender, receiver) = mpsc::channel();
        let builder = std::thread::Builder::new().name("history".into());
        Ok((Self(builder.spawn(move || check_records(&receiver, file))?), HistorySender(sender)))
    }

    /// Blocks until every sender is dropped and the check is complete.
    pub fn finish_check(self) -> Result<logkv_check::Report> {
        self.0.join().map_err(|_| anyhow!("the history thread panicked"))?
    }
}

fn check_records(
    batches: &mpsc::Receiver<Vec<Record>>,
    mut file: Option<BufWriter<File>>,
) -> Result<logkv_check::Report> {
    let mut checker = Checker::default();
    for (line, record) in (1..).zip(batches.iter().flatten()) {
        if let Some(file) = &mut file {
            serde_json::to_writer(&mut *file, &record).context("cannot write the history")?;
            file.write_all(b"\n").context("cannot write the history")?;
        }
        checker.add_record(line, record)?;
    }
    file.as_mut().map_or(Ok(()), Write::flush).context("cannot write the history")?;
    Ok(checker.into_report())
}
