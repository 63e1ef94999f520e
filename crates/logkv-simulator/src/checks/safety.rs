//! The comparison of every answer with the committed log, and the invariants of the bucket.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use logkv_check::{End, Event, Operation, Outcome, Record, Rule, Stream};
use logkv_log::fast_log::END_PREFIX;
use logkv_log::format::{CHECKPOINT_PREFIX, LOG_PREFIX, Position, SEAL};
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_protocol::Timestamp;
use logkv_protocol::v1::{AddResult, Transaction, WriteResponse};
use xxhash_rust::xxh3::Xxh3;

use super::CommittedLog;
use crate::cluster::MAX_DRIFT_PPM;
use crate::workload::{History, compute_digest};
use crate::world::{EXACT_RATE_PPM, ObjectSource, StoredObject};
use crate::{Simulation, Summary};

/// How far a commit time may lag: the bucket truncates its clock to seconds, a host's wall clock is
/// trusted within 2 s of that, and a monotonic clock drifts until the next checkpoint.
const COMMIT_TIME_TOLERANCE: Duration = Duration::from_secs(4);
/// Only the bucket's clock shows a successor that its predecessor's clock had stood still.
const BUCKET_CLOCK_RESOLUTION: Duration = Duration::from_secs(1);

/// Checks each of `histories`. Without `is_complete`, requests are still in progress and are in none.
pub(crate) fn check_safety(histories: &[&Arc<Simulation>], is_complete: bool) -> Result<Summary> {
    histories[0].workload.lineage.check_txids()?;
    let (mut total, mut history_records) = (Summary::default(), Vec::<Vec<Record>>::new());
    for (index, simulation) in histories.iter().enumerate() {
        let lineage = &simulation.workload.lineage;
        let copied_writes = lineage.get_source().map_or_else(Vec::new, |(index, last_txid)| {
            select_copied_writes(&history_records[index], last_txid, lineage.start_time_us)
        });
        let (summary, records) = check_history(simulation, copied_writes, is_complete)
            .with_context(|| format!("in history {index}"))?;
        total.add_summary(&summary);
        total.digest ^= summary.digest;
        history_records.push(records);
    }
    total.add_events("simulated seconds", histories[0].cluster.world.get_time().as_secs());
    Ok(total)
}

/// Returns the writes up to `last_txid`, each of which is complete at `restore_time_us`.
fn select_copied_writes(records: &[Record], last_txid: u64, restore_time_us: u64) -> Vec<Record> {
    let is_copied = |record: &&Record| match record.operation {
        Operation::Txn(logkv_check::Transaction { txid, .. })
        | Operation::DeleteTenant { txid } => txid.is_some_and(|txid| txid <= last_txid),
        _ => false,
    };
    let complete_write = |record: &Record| Record {
        complete_us: record.complete_us.min(Some(restore_time_us)),
        ..record.clone()
    };
    records.iter().filter(is_copied).map(complete_write).collect()
}

/// Returns the records, with `copied_writes` and without unknown outcomes.
fn check_history(
    simulation: &Simulation,
    copied_writes: Vec<Record>,
    is_complete: bool,
) -> Result<(Summary, Vec<Record>)> {
    let (world, archive) = (&simulation.cluster.world, simulation.cluster.store.copy_archive());
    check_fences(&archive)?;
    check_checkpoints(&archive)?;
    let log = CommittedLog::read(&archive)?;
    log.check_references(&archive)?;
    let History { mut records, unknown_writes, deferred_checks, mut summary, .. } =
        std::mem::take(&mut *simulation.workload.history.lock());
    for (index, request_id) in unknown_writes {
        resolve_outcome(&mut records[index], log.find_request(&request_id), world.get_time_us());
    }
    let lost_time = simulation.lost_clock_time.try_lock().map_or(Duration::MAX / 2, |time| *time);
    let start_time = Timestamp::from(world.get_wall_time() - world.get_time());
    summary.add_events("expired versions", log.check_expiries()?.expired_count);
    shorten_ttls(&mut records, lost_time.min(BUCKET_CLOCK_RESOLUTION));
    records.extend(copied_writes);
    check_floors(&log, &records, start_time, COMMIT_TIME_TOLERANCE + lost_time)?;
    let tenants = simulation.workload.tenants.iter();
    records
        .extend(tenants.map(|tenant| create_final_replay(&log, tenant, world.get_time_us() + 1)));
    summary.digest = compute_run_digest(&records, &archive)?;
    check_records(&records, is_complete)?;
    for (time_us, check) in deferred_checks {
        check(&log).with_context(|| format!("wrong answer at {:.6} s", time_us as f64 / 1e6))?;
    }
    summary.add_summary(&log.summary);
    let deleted_layers =
        archive.iter().filter(|(name, object)| name.starts_with("index/") && object.was_deleted);
    summary.add_events("deleted index objects", deleted_layers.count() as u64);
    let count_objects = |is_match: fn(&str, &[u8]) -> bool| {
        archive.iter().filter(|(name, object)| is_match(name, &object.bytes)).count() as u64
    };
    // This is the first file of a second key range, and only a partial base gives a manifest version 6.
    summary.add_events("divided compactions", count_objects(|name, _| name.contains("-1-1.")));
    let has_partial_base =
        |name: &str, bytes: &[u8]| name.ends_with(".manifest") && bytes.get(4) == Some(&6);
    summary.add_events("partial bases", count_objects(has_partial_base));
    summary.add_events("bucket requests", simulation.cluster.store.get_request_count());
    Ok((summary, records))
}

/// Replaces the unknown outcome of a write by what the log shows at `time_us`. The request ID tells
/// which of several equal deletes was applied, which the history checker could only guess.
fn resolve_outcome(record: &mut Record, logged: Option<&Transaction>, time_us: u64) {
    record.complete_us = Some(time_us);
    record.outcome = if logged.is_some() { Outcome::Ok } else { Outcome::Refused };
    if let Operation::DeleteTenant { txid } = &mut record.operation {
        *txid = logged.map(|logged| logged.txid);
    }
    if let (Operation::Txn(transaction), Some(logged)) = (&mut record.operation, logged) {
        transaction.record_response(&create_expected_response(transaction, logged));
    }
}

/// Returns the answer to `request`, which the log holds as `logged`.
pub(crate) fn create_expected_response(
    request: &logkv_check::Transaction,
    logged: &Transaction,
) -> WriteResponse {
    let find_result = |add: &logkv_check::Add| {
        let value = logged.changes.iter().find(|change| change.key == add.key)?.value.as_ref()?;
        Some(AddResult { key: add.key.clone(), value: str::from_utf8(value).ok()?.parse().ok()? })
    };
    let results = request.adds.iter().filter_map(find_result).collect();
    WriteResponse { txid: logged.txid, commit_time_us: logged.commit_time_us, results }
}

/// The history checker compares each time to live with true time, against which monotonic clocks drift.
fn shorten_ttls(records: &mut [Record], tolerance: Duration) {
    for record in records {
        let Operation::Txn(transaction) = &mut record.operation else { continue };
        for ttl_ms in transaction.ttl_ms.values_mut() {
            let true_ttl_ms = *ttl_ms * EXACT_RATE_PPM / (EXACT_RATE_PPM + MAX_DRIFT_PPM);
            *ttl_ms = true_ttl_ms.saturating_sub(tolerance.as_millis() as u64);
        }
    }
}

/// Claims and seals fence a sequencer for any length of pause only if they are never deleted.
fn check_fences(archive: &BTreeMap<String, StoredObject>) -> Result<()> {
    for (name, object) in archive.iter().filter(|(_, object)| object.was_deleted) {
        let is_seal = name.starts_with(LOG_PREFIX) && object.bytes == SEAL;
        let is_end_record = name.starts_with(END_PREFIX) && !name.contains('-');
        ensure!(
            !is_seal && !is_end_record && !name.starts_with("epochs/"),
            "the fence {name} was deleted"
        );
    }
    Ok(())
}

/// Checks that the standard bucket had the last segment of each checkpoint before that checkpoint.
fn check_checkpoints(archive: &BTreeMap<String, StoredObject>) -> Result<()> {
    for (name, object) in
        archive.iter().filter(|(_, object)| object.source == ObjectSource::Request)
    {
        let last = Position::parse_descending_name(name, CHECKPOINT_PREFIX)
            .and_then(Position::get_previous);
        if let Some(segment) = last.and_then(|last| archive.get(&last.get_object_name())) {
            ensure!(
                segment.source != ObjectSource::Request
                    || segment.standard_time.is_some_and(|time| time <= object.creation_time),
                "{name} was stored before the pack of its last segment"
            );
        }
    }
    Ok(())
}

/// Checks, in true time, that the floor passes no write before the retention is over.
fn check_floors(
    log: &CommittedLog,
    records: &[Record],
    start_time: Timestamp,
    tolerance: Duration,
) -> Result<()> {
    for record in records {
        let Operation::Txn(logkv_check::Transaction { txid: Some(txid), .. }) = record.operation
        else {
            continue;
        };
        for floors in log.list_floors(&record.tenant) {
            let Some(floor) = floors.iter().find(|floor| floor.entry.last_txid.0 >= txid) else {
                continue;
            };
            let age = floor.storage_time - (start_time + Duration::from_micros(record.invoke_us));
            ensure!(
                age + tolerance >= floor.retention,
                "the floor reached txid {txid} after {age:?}; the retention is {:?}",
                floor.retention
            );
        }
    }
    Ok(())
}

fn create_final_replay(log: &CommittedLog, tenant: &str, time_us: u64) -> Record {
    let events = log.tenants.get(tenant).into_iter().flatten().flat_map(|transaction| {
        // The checker takes a deletion from its own record.
        let changes = transaction.changes.iter().filter(|change| change.key != TENANT_DELETION_KEY);
        changes.map(|change| Event::Change {
            txid: transaction.txid,
            key: change.key.clone(),
            value_hash: change.value.as_deref().map(compute_digest),
            at_us: None,
        })
    });
    let (end, through_txid) = (Some(End::Complete), Some(log.get_last_txid()));
    Record {
        operation: Operation::FinalReplay(Stream {
            events: events.collect(),
            end,
            through_txid,
            ..Stream::default()
        }),
        tenant: tenant.to_owned(),
        invoke_us: time_us,
        complete_us: Some(time_us),
        outcome: Outcome::Ok,
        reason: None,
    }
}

fn check_records(records: &[Record], is_complete: bool) -> Result<()> {
    let report = logkv_check::check_records(records.iter().cloned())?;
    // These rules need every write, and one that is in progress is not recorded.
    let needs_every_write = |rule| {
        matches!(
            rule,
            Rule::UnexplainedWrite
                | Rule::DuplicateWrite
                | Rule::RefusedWriteApplied
                | Rule::EarlyKeyExpiry
                | Rule::NotLinearizable
        )
    };
    let mut violations = report.violations.iter();
    if let Some(violation) =
        violations.find(|violation| is_complete || !needs_every_write(violation.rule))
    {
        let mut record = serde_json::to_string(&records[violation.line as usize - 1])?;
        record.truncate(600);
        let mut message = format!("{violation}\n{record}\nviolations:");
        report
            .violation_counts
            .iter()
            .try_for_each(|(rule, count)| write!(message, " {count} {rule}"))?;
        bail!(message);
    }
    ensure!(report.incomplete.is_empty(), "an answer is beyond the log: {:?}", report.incomplete);
    Ok(())
}

fn compute_run_digest(records: &[Record], archive: &BTreeMap<String, StoredObject>) -> Result<u64> {
    let mut hasher = Xxh3::new();
    hasher.update(&serde_json::to_vec(records)?);
    for (name, object) in archive {
        hasher.update(name.as_bytes());
        hasher.update(&object.bytes);
        hasher.update(&Timestamp::from(object.creation_time).0.to_le_bytes());
    }
    Ok(hasher.digest())
}
