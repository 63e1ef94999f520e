//! The fast log: its quorum, the fallback to the standard log, switches and takeovers.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use logkv_client::v1::Status;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::world::{BucketFault, Effect, Method, ObjectStore, RequestFilter};
use logkv_simulator::{Settings, Summary, run_fast_log_seed};

use crate::support::{Scenario, run_scenario, use_short_retention};

/// Below that of any upload to the standard bucket.
const MAX_FAST_WRITE_LATENCY: Duration = Duration::from_millis(100);
const FAULT_DURATION: Duration = Duration::from_secs(10);

/// A request takes 100 to 200 ms in the standard bucket, and 10 to 20 ms in a zonal one.
fn use_fast_log(settings: &mut Settings) {
    (settings.has_fast_log, settings.bucket_latency_ms) = (true, 50..=100);
    (settings.cache_capacity_bytes, settings.cache_chunk_size_bytes) = (64 << 20, 256 << 10);
    (settings.index.block_size_bytes, settings.index.key_file_entry_count) = (8 << 10, 1000);
    settings.index.state_block_size_bytes = settings.index.block_size_bytes;
}

/// Like [`run_scenario`], but no request may fail during `script`. Some fail while the servers start.
fn run_without_failed_requests<F: Future<Output = Result<()>> + Send + 'static>(
    configure: impl Fn(&mut Settings),
    script: impl Fn(Scenario) -> F + Copy + Send + Sync + 'static,
) {
    run_scenario(configure, move |scenario| async move {
        let earlier_count = scenario.count_failed_requests();
        script(Scenario(scenario.0.clone())).await?;
        scenario.workload.stop_requests().await;
        let count = scenario.count_failed_requests() - earlier_count;
        ensure!(count == 0, "{count} requests have failed");
        Ok(())
    });
}

impl Scenario {
    fn get_zone(&self, index: usize) -> &ObjectStore {
        &self.cluster.store.get_zonal_stores()[index]
    }

    async fn wait_for_mode(&self, mode: &str) -> Result<Status> {
        self.wait_for_status(&format!("the log is {mode}"), |status| status.log_mode == mode).await
    }

    /// Fails unless each of `count` consecutive writes takes at most `max_latency`.
    async fn require_write_latency(&self, count: usize, max_latency: Duration) -> Result<()> {
        for _ in 0..count {
            let start = self.cluster.world.get_time();
            self.put_value(0, "a/0").await?;
            let latency = self.cluster.world.get_time() - start;
            ensure!(
                latency <= max_latency,
                "a write took {latency:?}; expected at most {max_latency:?}"
            );
        }
        Ok(())
    }

    fn count_failed_requests(&self) -> u64 {
        ["unavailable", "outcome_unknown"]
            .map(|name| self.workload.get_event_count(name))
            .iter()
            .sum()
    }

    async fn list_zonal_segments(&self, index: usize) -> Result<Vec<String>> {
        let objects = self.get_zone(index).get_objects().list("0", "", usize::MAX).await?;
        Ok(objects.into_iter().map(|object| object.name).collect())
    }
}

fn run_seeds(seeds: Range<u64>) {
    let mut total = Summary::default();
    for seed in seeds {
        total.add_summary(&run_fast_log_seed(seed).unwrap_or_else(|error| panic!("{error:#}")));
    }
    for name in ["fast epochs", "deleted segments", "deduplicated writes"] {
        assert!(total.get_count(name) > 0, "no {name:?} in {total:?}");
    }
}

#[test]
fn seeds_from_0_keep_every_guarantee() {
    run_seeds(0..10);
}

#[test]
fn seeds_from_10_keep_every_guarantee() {
    run_seeds(10..20);
}

#[test]
fn writes_stay_fast_without_one_bucket_and_their_zonal_objects_are_deleted() {
    run_without_failed_requests(use_fast_log, |scenario| async move {
        let epoch = scenario.wait_for_mode("fast").await?.epoch;
        scenario.require_write_latency(30, MAX_FAST_WRITE_LATENCY).await?;
        for index in 0..3 {
            scenario.get_zone(index).add_outage(Duration::from_secs(5));
            scenario.require_write_latency(30, MAX_FAST_WRITE_LATENCY).await?;
            scenario.wait_for_problem(&format!("s3://zone-{index}")).await?;
            scenario.sleep_ms(8000).await;
        }
        ensure!(scenario.get_epoch().await? == epoch, "the epoch has ended");
        for index in 0..3 {
            let names = scenario.list_zonal_segments(index).await?;
            ensure!(!names.is_empty(), "bucket {index} gets no segments");
            let require_deletion = || async {
                let remaining = scenario.list_zonal_segments(index).await?;
                ensure!(!remaining.iter().any(|name| names.contains(name)), "{remaining:?} remain");
                Ok(())
            };
            scenario.wait_until("packed segments are deleted", require_deletion).await?;
        }
        Ok(())
    });
}

#[test]
fn loss_of_two_buckets_moves_the_writes_to_the_standard_log_and_back() {
    let configure = |settings: &mut Settings| {
        use_fast_log(settings);
        settings.sequencer_count = 1 + settings.watch_count % 2;
    };
    run_without_failed_requests(configure, |scenario| async move {
        let fast = scenario.wait_for_mode("fast").await?;
        let silence = BucketFault {
            filter: <_>::default(),
            probability: 1.0,
            effect: Effect::DelayRequest(FAULT_DURATION),
        };
        scenario.get_zone(0).add_outage(FAULT_DURATION);
        scenario.get_zone(2).add_fault(silence, FAULT_DURATION);
        scenario.require_write_latency(10, Duration::from_secs(2)).await?;
        let standard = scenario.wait_for_mode("standard").await?;
        ensure!(
            (standard.epoch, &standard.sequencer_address)
                == (fast.epoch + 1, &fast.sequencer_address),
            "{standard:?} follows {fast:?}"
        );
        scenario.wait_for_problem("writes use the standard log until").await?;
        scenario.wait_for_mode("fast").await?;
        scenario.require_write_latency(10, MAX_FAST_WRITE_LATENCY).await
    });
}

#[test]
fn switches_and_handoffs_fail_no_request() {
    run_without_failed_requests(use_fast_log, |scenario| async move {
        let client = &scenario.workload.clients[0];
        for _ in 0..2 {
            scenario.require_takeover_during(client.request_handoff()).await??;
            scenario.sleep_ms(2000).await;
            scenario.require_write_latency(5, MAX_FAST_WRITE_LATENCY).await?;
            for (is_enabled, mode) in [(false, "standard"), (true, "fast")] {
                scenario.set_fast_log(is_enabled).await?;
                ensure!(client.get_status().await?.log_mode == mode, "the log is not {mode}");
                scenario.sleep_ms(2000).await;
            }
        }
        // A takeover then needs no zonal bucket.
        scenario.set_fast_log(false).await?;
        (0..3).for_each(|index| scenario.get_zone(index).add_outage(Duration::from_secs(3600)));
        Ok(())
    });
}

/// The second loss is survivable only if the first bucket has rejoined with a new identity.
#[test]
fn whole_zones_are_lost_in_turn() {
    let configure = |settings: &mut Settings| {
        use_fast_log(settings);
        (settings.sequencer_count, settings.node_count, settings.zone_count) = (3, 3, 3);
    };
    run_scenario(configure, |scenario| async move {
        for _ in 0..2 {
            let (active, _) = scenario.get_sequencers().await?;
            let zone =
                scenario.get_zone(active.zone.strip_prefix("zone-").context("no zone")?.parse()?);
            scenario.put_value(0, "a/0").await?;
            zone.lose_objects();
            zone.add_outage(FAULT_DURATION);
            let loss = scenario.inject_zone_fault(
                &active.zone,
                Fault::PowerLoss(DiskState::Empty),
                FAULT_DURATION,
            );
            let takeover = async {
                scenario.sleep_ms(5000).await;
                scenario.get_epoch().await
            };
            let epoch = futures::join!(loss, takeover).1?;
            let has_rejoined = |status: &Status| status.epoch > epoch && status.log_mode == "fast";
            scenario.wait_for_status("the bucket has rejoined", has_rejoined).await?;
        }
        Ok(())
    });
}

#[test]
fn successor_adopts_the_segments_of_one_bucket() {
    run_scenario(use_fast_log, |scenario| async move {
        let (active, _) = scenario.get_sequencers().await?;
        scenario.affect_requests(Some(&active), (Method::Create, "packs/"), Effect::Fail, 5000);
        let filter = RequestFilter { host: Some(active.host), ..RequestFilter::default() };
        scenario.get_zone(0).add_fault(
            BucketFault { filter, probability: 1.0, effect: Effect::Fail },
            FAULT_DURATION,
        );
        scenario.require_write_latency(10, MAX_FAST_WRITE_LATENCY).await?;
        scenario.get_zone(1).lose_objects();
        let kill = scenario.inject_fault(&active, Fault::Kill(DiskState::Kept), FAULT_DURATION);
        scenario.require_takeover_during(scenario.require_write_during(kill)).await?
    });
}

#[test]
fn holder_resumes_after_its_objects_were_deleted() {
    let configure = |settings: &mut Settings| {
        use_fast_log(settings);
        use_short_retention(settings);
    };
    let summary = run_scenario(configure, |scenario| async move {
        let ((active, _), pause) = (scenario.get_sequencers().await?, Duration::from_secs(40));
        let filter =
            RequestFilter { host: Some(active.host), ..RequestFilter::new(Method::Create, "") };
        let effect = Effect::DelayRequest(pause - Duration::from_secs(1));
        for index in 0..3 {
            let fault = BucketFault { filter: filter.clone(), probability: 1.0, effect };
            scenario.get_zone(index).add_fault(fault, Duration::from_secs(1));
        }
        scenario.sleep_ms(150).await;
        let pause = scenario.inject_fault(&active, Fault::Pause, pause);
        let pause = scenario.require_takeover_during(scenario.require_write_during(pause));
        scenario.require_deletion_during(&["packs/"], pause).await??
    });
    assert!(summary.get_count("deleted segments") > 0);
}

#[test]
fn loss_of_two_buckets_with_their_holder_stops_the_store_until_one_returns() {
    run_scenario(use_fast_log, |scenario| async move {
        let (active, _) = scenario.get_sequencers().await?;
        scenario.put_value(0, "a/0").await?;
        let end_time = scenario.cluster.world.get_time() + FAULT_DURATION;
        scenario.get_zone(0).add_outage(FAULT_DURATION);
        scenario.get_zone(1).add_outage(FAULT_DURATION * 2);
        let kill =
            scenario.inject_fault(&active, Fault::Kill(DiskState::Kept), Duration::from_secs(1));
        let write = async {
            scenario.sleep_ms(10).await;
            scenario.wait_until("a put succeeds", || scenario.put_value(0, "a/0")).await
        };
        futures::join!(kill, write).1?;
        let time = scenario.cluster.world.get_time();
        ensure!(
            (end_time..end_time + FAULT_DURATION).contains(&time),
            "a write succeeded at {time:?}; the first outage ends at {end_time:?}"
        );
        Ok(())
    });
}

#[test]
fn deposed_holder_ends_its_epoch_for_a_successor_without_zonal_buckets() {
    run_scenario(use_fast_log, |scenario| async move {
        let (active, standby) = scenario.get_sequencers().await?;
        let filter = RequestFilter { host: Some(standby.host), ..RequestFilter::default() };
        let fault = BucketFault { filter, probability: 1.0, effect: Effect::Fail };
        (0..2).for_each(|index| scenario.get_zone(index).add_fault(fault.clone(), FAULT_DURATION));
        let partition = Fault::Partition(Peers::Servers, Direction::Both);
        scenario
            .require_write_during(scenario.inject_fault(&active, partition, FAULT_DURATION))
            .await
    });
}

#[test]
fn commits_stop_while_packs_are_overdue() {
    run_scenario(use_fast_log, |scenario| async move {
        scenario.affect_requests(None, (Method::Create, "packs/"), Effect::Fail, 5000);
        let end_time = scenario.cluster.world.get_time() + Duration::from_secs(5);
        scenario.require_write_latency(10, MAX_FAST_WRITE_LATENCY).await?;
        scenario.sleep_ms(2000).await;
        scenario.put_value(0, "a/0").await?;
        ensure!(scenario.cluster.world.get_time() >= end_time, "a write succeeded without packs");
        Ok(())
    });
}

#[test]
fn idle_store_falls_back_before_it_loses_its_holder() {
    run_scenario(use_fast_log, |scenario| async move {
        scenario.workload.stop_requests().await;
        scenario.wait_for_timers().await?;
        scenario.sleep_ms(10_000).await;
        let (active, _) = scenario.get_sequencers().await?;
        (0..2).for_each(|index| scenario.get_zone(index).add_outage(FAULT_DURATION * 3));
        scenario.sleep_ms(6000).await;
        scenario
            .require_write_during(scenario.inject_fault(
                &active,
                Fault::Kill(DiskState::Kept),
                FAULT_DURATION,
            ))
            .await
    });
}
