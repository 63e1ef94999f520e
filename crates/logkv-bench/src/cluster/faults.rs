//! Injects a workload's faults into real processes.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use logkv_client::v1;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::processes::ProcessTable;
use super::{Cluster, ProcessEntry, Role, list_processes};
use crate::clock::{Clock, convert_to_us};
use crate::store::connect_to_node;
use crate::workload::{Fault, FaultAction, ProcessTarget, Workload};

/// How long a fault waits for the processes that an earlier one stopped.
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// A fault that was injected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultEvent {
    /// The time at which it had taken effect, from the start of the run.
    pub offset_us: u64,
    /// The time at which its cause was gone.
    pub end_us: u64,
    pub action: FaultAction,
    pub name: Option<String>,
    pub target: Option<ProcessTarget>,
    pub addresses: Vec<String>,
}

/// A process on this machine.
struct Target {
    role: Role,
    entry: ProcessEntry,
    pid: Pid,
}

impl Target {
    fn send_signal(&self, signal: Signal) -> Result<()> {
        kill_process(self.pid, signal).with_context(|| format!("cannot signal {}", self.entry.url))
    }
}

/// Resumes the processes when it is dropped, so that a stopped run leaves none paused.
struct Pause<'a>(&'a [Target]);

impl<'a> Pause<'a> {
    fn begin_fault(targets: &'a [Target]) -> Result<Self> {
        let pause = Self(targets);
        targets.iter().try_for_each(|target| target.send_signal(Signal::STOP))?;
        Ok(pause)
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(|target| drop(target.send_signal(Signal::CONT)));
    }
}

pub struct FaultInjector {
    cluster: Cluster,
    clock: Clock,
    random: Mutex<SmallRng>,
    events: Mutex<Vec<FaultEvent>>,
}

impl FaultInjector {
    /// Fails if the cluster cannot take one of the workload's faults.
    pub fn new(cluster: Cluster, workload: &Workload, clock: Clock, seed: u64) -> Result<Self> {
        let (file, mut processes) = (cluster.read_file()?, ProcessTable::new()?);
        for fault in &workload.faults {
            let has_bucket = fault.action != FaultAction::Bucket || cluster.bucket.is_some();
            ensure!(has_bucket, "bucket faults need the bucket stand-in's URL in the cluster file");
            ensure!(
                fault.target != Some(ProcessTarget::Zone)
                    || file.sequencers.iter().all(|entry| !entry.zone.is_empty()),
                "the target \"zone\" needs a zone for each sequencer; pass --zones to logkv up"
            );
            ensure!(
                !matches!(
                    fault.target,
                    Some(ProcessTarget::LogBucket | ProcessTarget::TwoLogBuckets)
                ) || !file.log_buckets.is_empty(),
                "a fault of a zonal bucket needs log_buckets in the cluster file; pass --fast-log to logkv up"
            );
            let is_candidate = |role| fault.target.is_some_and(|target| has_role(target, role));
            for (role, entry) in list_processes(&file).filter(|(role, _)| is_candidate(*role)) {
                ensure!(
                    processes.find_process(role, entry).is_some(),
                    "the fault {:?} needs {} on this machine; use the action \"external\" for it",
                    fault.action,
                    entry.url
                );
            }
        }
        let random = Mutex::new(SmallRng::seed_from_u64(seed));
        Ok(Self { cluster, clock, random, events: Mutex::default() })
    }

    /// Injects the faults, which may overlap. It may be cancelled.
    pub async fn run_schedule(&self, workload: &Workload, start_us: u64) -> Result<()> {
        let run_fault = async |fault: &Fault| {
            for offset in fault.list_offsets(workload.duration) {
                self.clock.sleep_until(start_us + convert_to_us(offset)).await;
                let result = self.inject_fault(fault, start_us).await;
                result.with_context(|| {
                    format!("the fault {:?} at {offset:?} failed", fault.action)
                })?;
            }
            anyhow::Ok(())
        };
        try_join_all(workload.faults.iter().map(run_fault)).await.map(drop)
    }

    /// Removes the bucket faults and drains that a stopped run left, and returns the events.
    pub async fn collect_events(self) -> Vec<FaultEvent> {
        let events = std::mem::take(&mut *self.events.lock());
        if let Some(bucket) = &self.cluster.bucket
            && events.iter().any(|event| event.action == FaultAction::Bucket)
        {
            bucket.set_faults(&[]).await.ok();
        }
        for event in events.iter().filter(|event| event.action == FaultAction::Drain) {
            self.undrain_nodes(&event.addresses).await.ok();
        }
        events
    }

    async fn inject_fault(&self, fault: &Fault, start_us: u64) -> Result<()> {
        let targets = match fault.target {
            Some(target) => self.wait_for_targets(target).await?,
            None => Vec::new(),
        };
        let record_event = |targets: &[Target]| {
            let offset_us = self.clock.get_time_us().saturating_sub(start_us);
            let addresses = targets.iter().map(|target| target.entry.url.clone()).collect();
            self.events.lock().push(FaultEvent {
                offset_us,
                end_us: offset_us.saturating_add(convert_to_us(fault.get_length())),
                action: fault.action,
                name: fault.name.clone(),
                target: fault.target,
                addresses,
            });
        };
        let signal_all = |signal| targets.iter().try_for_each(|target| target.send_signal(signal));
        match fault.action {
            FaultAction::Kill => signal_all(Signal::KILL).map(|()| record_event(&targets))?,
            FaultAction::Restart => signal_all(Signal::TERM).map(|()| record_event(&targets))?,
            FaultAction::Pause => {
                let _pause = Pause::begin_fault(&targets)?;
                record_event(&targets);
                sleep(fault.duration).await;
            }
            FaultAction::ColdRestart => {
                // `logkv up` restarts a process at once, so the caches are emptied first.
                let _pause = Pause::begin_fault(&targets)?;
                let mut directories =
                    targets.iter().filter_map(|target| target.entry.cache_dir.as_deref());
                directories.try_for_each(empty_directory)?;
                signal_all(Signal::KILL)?;
                record_event(&targets);
            }
            FaultAction::RollingRestart => {
                for target in &targets {
                    target.send_signal(Signal::TERM)?;
                    record_event(std::slice::from_ref(target));
                    let restart = timeout(RESTART_TIMEOUT, self.wait_for_restart(target)).await;
                    restart.with_context(|| format!("{} did not restart", target.entry.url))??;
                    sleep(fault.duration).await;
                }
            }
            FaultAction::Drain => {
                let nodes = targets.into_iter().filter(|target| target.role == Role::Compute);
                let nodes: Vec<_> = nodes.collect();
                record_event(&nodes);
                self.drain_nodes(&nodes, fault.duration).await?;
            }
            FaultAction::Handoff => {
                record_event(&[]);
                self.cluster.admin.request_handoff().await?;
            }
            FaultAction::Bucket => {
                let bucket = self.cluster.bucket.as_ref().expect("`new` checked it");
                bucket.set_faults(&fault.bucket_faults).await?;
                record_event(&[]);
                sleep(fault.duration).await;
                bucket.set_faults(&[]).await?;
            }
            FaultAction::External => record_event(&[]),
        }
        Ok(())
    }

    async fn drain_nodes(&self, targets: &[Target], duration: Duration) -> Result<()> {
        let mut urls = Vec::new();
        for target in targets {
            let request = create_drain_request(&target.entry.url);
            urls.push(self.cluster.admin.drain_node(request).await?.url);
        }
        let is_pending = |drain: &v1::NodeDrain| !drain.is_complete && urls.contains(&drain.url);
        while let Some(v1::NodeDrain { url, obstacle, .. }) =
            self.cluster.admin.get_status().await?.drains.into_iter().find(is_pending)
        {
            if let Some(obstacle) = obstacle {
                bail!("the drain of {url} cannot finish: {obstacle}");
            }
            sleep(POLL_PERIOD).await;
        }
        sleep(duration).await;
        self.undrain_nodes(&urls).await
    }

    async fn undrain_nodes(&self, urls: &[String]) -> Result<()> {
        for url in urls {
            self.cluster.admin.undrain_node(create_drain_request(url)).await?;
        }
        Ok(())
    }

    async fn wait_for_targets(&self, target: ProcessTarget) -> Result<Vec<Target>> {
        let wait = async {
            loop {
                if let Some(targets) = self.select_targets(target).await? {
                    return Ok(targets);
                }
                sleep(POLL_PERIOD).await;
            }
        };
        timeout(RESTART_TIMEOUT, wait)
            .await
            .with_context(|| format!("{target:?} is not running"))?
    }

    /// Returns `None` if a selected process is being restarted.
    async fn select_targets(&self, target: ProcessTarget) -> Result<Option<Vec<Target>>> {
        let file = self.cluster.read_file()?;
        let mut candidates: Vec<_> =
            list_processes(&file).filter(|(role, _)| has_role(target, *role)).collect();
        if matches!(target, ProcessTarget::ActiveSequencer | ProcessTarget::StandbySequencer) {
            let address = self.cluster.admin.get_status().await?.sequencer_address;
            let needs_active = target == ProcessTarget::ActiveSequencer;
            candidates.retain(|(_, entry)| (entry.url == address) == needs_active);
        }
        if target == ProcessTarget::Zone {
            let status = self.cluster.admin.get_status().await?;
            let zone = status.sequencer_zones.get(&status.sequencer_address);
            candidates.retain(|(_, entry)| Some(&entry.zone) == zone);
        }
        let count = match target {
            ProcessTarget::ComputeNode
            | ProcessTarget::StandbySequencer
            | ProcessTarget::LogBucket => 1,
            ProcessTarget::TwoLogBuckets => 2,
            ProcessTarget::ThirdOfComputeNodes => candidates.len().div_ceil(3),
            _ => candidates.len(),
        };
        let mut processes = ProcessTable::new()?;
        let find_target = |&(role, entry): &(Role, &ProcessEntry)| {
            let pid = Pid::from_raw(processes.find_process(role, entry)?.pid().as_u32() as i32)?;
            Some(Target { role, entry: entry.clone(), pid })
        };
        let targets: Option<Vec<_>> =
            candidates.choose_multiple(&mut *self.random.lock(), count).map(find_target).collect();
        Ok(targets.filter(|targets| !targets.is_empty()))
    }

    async fn wait_for_restart(&self, target: &Target) -> Result<()> {
        let ProcessEntry { url, pid, .. } = &target.entry;
        while list_processes(&self.cluster.read_file()?).any(|(_, entry)| entry.pid == *pid) {
            sleep(POLL_PERIOD).await;
        }
        if target.role == Role::Compute {
            connect_to_node(&self.cluster.config, url)?.get_status().await?;
        }
        Ok(())
    }
}

fn create_drain_request(url: &str) -> v1::DrainNodeRequest {
    v1::DrainNodeRequest { url: url.into(), ..Default::default() }
}

fn has_role(target: ProcessTarget, role: Role) -> bool {
    use ProcessTarget::*;
    match target {
        ActiveSequencer | StandbySequencer | AllSequencers => role == Role::Sequencer,
        ComputeNode | ThirdOfComputeNodes | AllComputeNodes => role == Role::Compute,
        AllNodes => matches!(role, Role::Sequencer | Role::Compute),
        Zone => role != Role::Bucket,
        LogBucket | TwoLogBuckets => role == Role::LogBucket,
        Bucket => role == Role::Bucket,
    }
}

fn empty_directory(directory: &Path) -> Result<()> {
    let result = std::fs::remove_dir_all(directory).and_then(|()| std::fs::create_dir(directory));
    result.with_context(|| format!("cannot empty the cache {}", directory.display()))
}
