//! The connection by which a standby learns that the holder of an epoch is alive.
//!
//! It carries only the time, and both ends run on the request threads, so neither a backlog of headers
//! nor the work on segments looks like a failure. A congested link delays heartbeats before it loses them, so
//! the timeout grows with the recent gaps between them (journal/sequencer-link.md).

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use logkv_log::wire::extensible::{self, Extensible};
use logkv_log::wire::{Receiver, Sender};
use logkv_protocol::Timestamp;
use logkv_runtime::Instant;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::term::Term;
use crate::process::Process;
use crate::side::Side;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(40);
/// The timeout is this multiple of the longest recent delay of a heartbeat.
const DELAY_FACTOR: u32 = 8;
/// Leaves time for a takeover to finish within 2 s of a pause.
const MAX_ADAPTIVE_TIMEOUT: Duration = Duration::from_millis(1000);
/// The longest delay counts for this long.
const DELAY_RETENTION: Duration = Duration::from_secs(10);
/// Nodes that wait here for this long cannot reach the holder, which is then told of them.
const NODE_WAIT_THRESHOLD: Duration = Duration::from_secs(1);
/// The extended silence timeouts, with and without waiting nodes.
const MIN_EXTENDED_SILENCE: Duration = Duration::from_secs(1);
const MAX_EXTENDED_SILENCE: Duration = Duration::from_secs(4);
const WAITING_NODE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const CLOCK_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// It may wait in a paused standby, so nothing in it is relative to its arrival. It is followed by the
/// [`Trailing`] duration for which changes of the settings still wait, which a late arrival only extends.
#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's monotonic clock, once it is active.
    uptime: Option<Duration>,
    /// The commit clock's time at the origin of the standby's monotonic clock, by its last report.
    origin_time: Option<Timestamp>,
}

/// A reading of the standby's monotonic clock.
#[derive(Serialize, Deserialize)]
pub struct ClockReport {
    pub boot_id: String,
    pub uptime: Duration,
    /// The holder's monotonic clock before that reading.
    pub heartbeat_uptime: Duration,
}

/// What a standby sends.
#[derive(Serialize, Deserialize)]
pub enum StandbyReport {
    /// The nodes that are waiting at the standby.
    WaitingNodes(#[serde(with = "extensible")] Side),
    Clock(#[serde(with = "extensible")] ClockReport),
}

/// The standby's end of the connection.
pub type HeartbeatConnection = (Sender<StandbyReport>, Receiver);

/// Serves a standby until its connection ends. `record_clock` returns the origin of its clock.
pub async fn send_heartbeats(
    process: &Process,
    term: &Term,
    sender: Sender<Extensible<Heartbeat>>,
    receiver: Receiver,
    record_clock: impl Fn(ClockReport) -> Option<Timestamp>,
) -> io::Result<()> {
    let origin_time = Mutex::new(None);
    let record_clock = |report| *origin_time.lock() = record_clock(report);
    let send = async {
        loop {
            let now = process.environment.get_instant();
            let uptime = term.is_active().then(|| now.since_origin());
            let heartbeat = Heartbeat { uptime, origin_time: *origin_time.lock() };
            sender.send(&Extensible(heartbeat));
            process.environment.sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = send => Ok(()),
        outcome = receive_reports(process, term, receiver, record_clock) => outcome,
    }
}

/// Hands over if the side of the standby should hold the epoch.
async fn receive_reports(
    process: &Process,
    term: &Term,
    mut receiver: Receiver,
    record_clock: impl Fn(ClockReport),
) -> io::Result<()> {
    loop {
        let side = match receiver.receive().await?.0 {
            StandbyReport::WaitingNodes(side) => side,
            StandbyReport::Clock(report) => {
                record_clock(report);
                continue;
            }
        };
        if term.is_active() && !process.should_keep_epoch(side) {
            tracing::warn!(%term.epoch, ?side, "more nodes, or all clients, reach only the standby");
            term.handoff.request.cancel();
        }
    }
}

/// Receives one heartbeat, and keeps its origin for this process's next epoch.
pub async fn receive_heartbeat(
    process: &Process,
    receiver: &mut Receiver,
) -> io::Result<Heartbeat> {
    let (Extensible::<Heartbeat>(heartbeat), _) = receiver.receive().await?;
    if let Some(origin_time) = heartbeat.origin_time {
        process.record_clock_origin(origin_time);
    }
    Ok(heartbeat)
}

/// Receives heartbeats and reports waiting nodes. Returns how the connection ended.
pub async fn receive_heartbeats(
    process: Arc<Process>,
    (sender, mut receiver): HeartbeatConnection,
    is_silence_extended: bool,
) -> ErrorKind {
    let mut report_instant = Instant::default();
    let mut wait_start = process.environment.get_instant();
    let (mut last_instant, mut longest_delay) = (wait_start, (Duration::ZERO, Instant::default()));
    loop {
        let adaptive_timeout = (longest_delay.0 * DELAY_FACTOR).min(MAX_ADAPTIVE_TIMEOUT);
        receiver.set_silence_timeout(match is_silence_extended {
            true => MAX_EXTENDED_SILENCE,
            false => process.config.takeover_timeout.max(adaptive_timeout),
        });
        let message = tokio::select! {
            biased;
            message = receive_heartbeat(&process, &mut receiver) => message,
            () = wait_for_waiting_nodes(&process), if is_silence_extended => {
                Err(ErrorKind::TimedOut.into())
            }
        };
        let heartbeat = match message {
            Ok(heartbeat) => heartbeat,
            Err(error) => return error.kind(),
        };
        let now = process.environment.get_instant();
        if let Some(heartbeat_uptime) = heartbeat.uptime.filter(|_| now >= report_instant) {
            let (boot_id, uptime) = (process.boot_id.clone(), now.since_origin());
            sender.send(&StandbyReport::Clock(ClockReport { boot_id, uptime, heartbeat_uptime }));
            report_instant = now + CLOCK_REPORT_INTERVAL;
        }
        let gap = now - std::mem::replace(&mut last_instant, now);
        metrics::histogram!("logkv_sequencer_heartbeat_gap_seconds").record(gap);
        let delay = gap.saturating_sub(HEARTBEAT_INTERVAL);
        if delay > longest_delay.0 || now - longest_delay.1 > DELAY_RETENTION {
            longest_delay = (delay, now);
        }
        // Until the holder is active, the nodes wait at every process.
        if !process.has_waiting_nodes() || heartbeat.uptime.is_none() {
            wait_start = now;
        } else if now - wait_start >= NODE_WAIT_THRESHOLD {
            sender.send(&StandbyReport::WaitingNodes(process.describe_side()));
        }
    }
}

/// Returns once [`MIN_EXTENDED_SILENCE`] has passed and nodes are waiting for this process.
async fn wait_for_waiting_nodes(process: &Process) {
    process.environment.sleep(MIN_EXTENDED_SILENCE).await;
    while !process.has_waiting_nodes() {
        process.environment.sleep(WAITING_NODE_POLL_INTERVAL).await;
    }
}
