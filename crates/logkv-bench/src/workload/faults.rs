//! The fault schedule of a workload.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The offset from the start of the run.
    #[serde(with = "crate::workload::duration_text")]
    pub at: Duration,
    /// Repeats the fault at this period, as long as a whole period of the run remains.
    #[serde(default, with = "crate::workload::duration_text")]
    pub every: Option<Duration>,
    pub action: FaultAction,
    /// What the report calls the fault, beside its action.
    pub name: Option<String>,
    pub target: Option<ProcessTarget>,
    /// The length of a pause, of a completed drain, of bucket faults or of an external fault, or the gap
    /// between the steps of a rolling restart.
    #[serde(default, with = "crate::workload::duration_text")]
    pub duration: Duration,
    /// The body of the bucket's `PUT /_control/faults`.
    #[serde(default)]
    pub bucket_faults: Vec<serde_json::Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// SIGKILL. `logkv up` restarts the process.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// SIGTERM.
    Restart,
    /// SIGKILL, and the cache directory is emptied.
    ColdRestart,
    /// SIGTERM to one process at a time, each after the previous one is ready again.
    RollingRestart,
    /// Drains the nodes, and undrains them `duration` after they hold no shard.
    Drain,
    Handoff,
    Bucket,
    /// Injects nothing, and reports the recovery from a fault that another tool injects.
    External,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessTarget {
    ActiveSequencer,
    StandbySequencer,
    AllSequencers,
    /// One, at random.
    ComputeNode,
    ThirdOfComputeNodes,
    AllComputeNodes,
    /// The sequencers and the compute nodes.
    AllNodes,
    /// The sequencers, the compute nodes and the zonal bucket in the zone of the active sequencer.
    Zone,
    Bucket,
    /// One of the fast log's, at random.
    LogBucket,
    TwoLogBuckets,
}

impl Fault {
    pub fn needs_target(&self) -> bool {
        !matches!(self.action, FaultAction::Handoff | FaultAction::Bucket | FaultAction::External)
    }

    /// Returns how long the fault is in effect. `logkv up` restarts a process at once.
    pub fn get_length(&self) -> Duration {
        match self.action {
            FaultAction::Pause | FaultAction::Bucket | FaultAction::External => self.duration,
            _ => Duration::ZERO,
        }
    }

    /// Returns the offsets at which the fault occurs in a run of `run_duration`.
    pub fn list_offsets(&self, run_duration: Duration) -> Vec<Duration> {
        let get_next = |&offset: &Duration| {
            let period = self.every?;
            Some(offset + period).filter(|&next| next + period <= run_duration)
        };
        std::iter::successors(Some(self.at).filter(|&at| at < run_duration), get_next).collect()
    }
}
