//! `logkv promote`.

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use clap::Args;
use logkv_copy::{CopyError, PromotionOptions, PromotionReport, promote_copy};
use logkv_log::copy::CopyRecord;
use logkv_protocol::Txid;
use logkv_protocol::limits::MAX_TXID;
use logkv_runtime::ThreadPool;
use logkv_storage::BucketClient;

use super::destination::open_destination;
use super::progress::ProgressDisplay;
use super::{BUCKET_REQUESTS_PER_S, MaintenanceArguments};
use crate::commands::{escape_text, print_json, print_line, report_error};
use crate::roles::machine;

#[derive(Args)]
#[command(
    after_help = "Without --bucket-url and --data-dir, the source is that of the last `logkv backup`.

Examples:
  logkv promote s3://standby --bucket-url s3://logkv
  logkv promote s3://standby --force                    # the source's region is lost
  logkv promote s3://standby --through 256000000001234  # discards all later transactions"
)]
pub struct PromoteArguments {
    /// The copy, as given to `logkv backup`
    ///
    /// Each LOGKV_DESTINATION_AWS_* variable overrides the AWS_* variable for this bucket.
    destination: String,

    /// Proceed if the source fails or does not answer, and lose the writes that the copy lacks
    #[arg(long)]
    force: bool,

    /// Discard every transaction and every change of a setting after this txid
    #[arg(long, value_name = "TXID", value_parser = clap::value_parser!(u64).range(1..=MAX_TXID))]
    through: Option<u64>,

    #[command(flatten)]
    source: MaintenanceArguments,
}

impl PromoteArguments {
    async fn promote_copy(&self) -> Result<PromotionReport> {
        let environment = self.source.tls.create_environment()?;
        let create_client = |bucket| {
            let client = BucketClient::new(environment.clone(), bucket);
            client.set_request_budget(BUCKET_REQUESTS_PER_S);
            client
        };
        let (destination, _destination_lock) = open_destination(&self.destination).await?;
        let (destination, location) = (create_client(destination), &self.source.location);
        let (description, source) = if location.is_specified() {
            (location.describe_source()?, location.open_bucket().await)
        } else {
            let record = CopyRecord::read_newest(&destination).await?.unwrap_or_default();
            let source = super::location::open_recorded_source(&record.source).await;
            (record.source, source)
        };
        let (source, _source_lock) = match source {
            Ok((bucket, lock)) => (Ok(create_client(bucket)), lock),
            Err(error) => (Err(CopyError::Refused(format!("{error:#}"))), None),
        };
        let options = PromotionOptions {
            destination: self.destination.clone(),
            source: description,
            is_forced: self.force,
            through_txid: self.through.map(Txid),
        };
        let display = ProgressDisplay::new(self.source.json);
        let progress =
            |unit, done_count, total_count| display.show_progress(unit, done_count, total_count);
        let copy = self.source.create_context(destination)?;
        tokio::select! {
            outcome = promote_copy(source, &copy, &options, &progress) => Ok(outcome?),
            _ = tokio::signal::ctrl_c() => bail!("interrupted; the source may be fenced, so run the command again"),
        }
    }
}

fn format_report(report: &PromotionReport) -> String {
    let txid = report.txid;
    let outcome = match (report.source_txid, &report.source_successor) {
        (None, _) => "the source is NOT fenced, as far as this run can show: it may still accept writes, and \
                      its later txids are lost; stop its processes, and repeat this command once its \
                      bucket serves reads, listings and writes"
            .into(),
        (Some(_), Some(_)) => "the source is fenced".into(),
        (Some(last_txid), None) if last_txid > txid => format!(
            "the source is fenced; its later transactions, up to txid {last_txid}, are lost"
        ),
        (Some(_), None) => "the source is fenced, and no write is lost".into(),
    };
    let other_copy = report.source_successor.iter().map(|successor| {
        format!(
            "\nan earlier run has chosen another copy, {}; the transactions after txid {txid}, there or \
             in the source, are lost, and no cluster may run on that copy",
            escape_text(successor)
        )
    });
    let cause = report
        .source_error
        .iter()
        .map(|error| format!("\nthe source failed: {}", escape_text(error)));
    let lost_claims = report.lost_claim_epochs.iter().map(|epoch| {
        format!("\nthe claim of epoch {epoch} is lost, so the tokens that it has issued are refused; replace them")
    });
    let damage = report.copy_damage.iter().map(|problem| {
        let remedy = "run `logkv verify`, and for a damaged index `logkv rebuild-index`";
        format!("\nthe copy is damaged: {}; {remedy}", escape_text(problem))
    });
    let details = String::from_iter(other_copy.chain(cause).chain(lost_claims).chain(damage));
    format!("promoted the copy through txid {txid}\n{outcome}{details}")
}

/// Makes a copy the store.
pub fn run_promote(arguments: &PromoteArguments) -> ExitCode {
    let promote_copy = || {
        machine::raise_open_file_limit();
        let runtime = ThreadPool::Background.build_runtime("worker", machine::get_core_count())?;
        let report = runtime.block_on(arguments.promote_copy());
        let report = report.with_context(|| format!("cannot promote {}", arguments.destination))?;
        if arguments.source.json {
            print_json(&report)
        } else {
            print_line(&format_report(&report))
        }
    };
    promote_copy()
        .map_or_else(|error| report_error(&error, arguments.source.json), |()| ExitCode::SUCCESS)
}
