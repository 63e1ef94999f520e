//! Indexers, garbage collection, backpressure and caches.

mod erasure;
mod lag;

use std::time::Duration;

use anyhow::ensure;
use logkv_simulator::Settings;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::Fault;
use logkv_simulator::world::{Effect, Method};

use crate::support::{run_scenario, use_short_retention};

#[test]
fn indexer_that_stops_around_its_commit_loses_no_layer() {
    run_scenario(use_short_retention, |scenario| async move {
        // The manifest is uploaded after about 15 ms, and committed after about 30 ms.
        for delay_ms in [0, 15, 30] {
            for fault in [Fault::Pause, Fault::Kill(DiskState::Kept)] {
                let indexer = scenario.wait_for_request(Method::Create, ".manifest").await?;
                scenario.sleep_ms(delay_ms).await;
                let fault = scenario.inject_fault(&indexer, fault, Duration::from_secs(5));
                scenario.require_deletion_during(&["index/"], fault).await?;
            }
        }
        Ok(())
    });
}

#[test]
fn late_deletions_remove_no_referenced_object() {
    run_scenario(use_short_retention, |scenario| async move {
        let effect = Effect::ApplyAfterError(Duration::from_secs(10));
        scenario.affect_requests(None, (Method::Delete, ""), effect, 12_000);
        scenario.sleep_ms(10_000).await;
        scenario.restart_servers(DiskState::Empty, Duration::ZERO).await;
        scenario.require_deletion_during(&["index/", "log/"], scenario.sleep_ms(12_000)).await
    });
}

#[test]
fn failing_deletions_are_reported_until_they_succeed() {
    run_scenario(use_short_retention, |scenario| async move {
        scenario.affect_requests(None, (Method::Delete, "index/"), Effect::Fail, 45_000);
        // The new indexers leave their predecessors' objects to the garbage collector.
        scenario.restart_servers(DiskState::Kept, Duration::ZERO).await;
        scenario.wait_for_problem("cannot delete replaced layers").await?;
        scenario.wait_for_problem("cannot delete unreferenced index objects").await?;
        scenario.sleep_ms(30_000).await;
        scenario.wait_until_healthy().await?;
        scenario.require_deletion_during(&["index/"], scenario.sleep_ms(3000)).await
    });
}

#[test]
fn slow_read_is_exact_or_refused_when_its_layers_are_deleted() {
    let configure = |settings: &mut Settings| {
        use_short_retention(settings);
        (settings.cache_capacity_bytes, settings.index.memory_size_bytes) = (0, 1 << 10);
        settings.cache_memory_capacity_bytes = 0;
    };
    let summary = run_scenario(configure, |scenario| async move {
        scenario.affect_requests(
            None,
            (Method::Get, "index/"),
            Effect::DelayRequest(Duration::from_millis(1500)),
            15_000,
        );
        scenario.sleep_ms(17_000).await;
        Ok(())
    });
    assert!(summary.get_count("deleted index objects") > 0);
}

#[test]
fn split_shards_keep_their_shared_layers() {
    let configure = |settings: &mut Settings| {
        use_short_retention(settings);
        (settings.sequencer.shard_count, settings.sequencer.split_size_bytes) = (1, 300);
        (settings.tenant_count, settings.index.key_file_entry_count) = (10, 3);
    };
    let summary = run_scenario(configure, |scenario| async move {
        scenario.require_deletion_during(&["index/", "snapshots/"], scenario.sleep_ms(15_000)).await
    });
    assert!(summary.get_count("splits") > 0);
}

#[test]
fn idle_shard_that_splits_during_wall_clock_jump_gets_snapshot() {
    let configure = |settings: &mut Settings| {
        use_short_retention(settings);
        (settings.sequencer.shard_count, settings.sequencer.split_size_bytes) = (1, 300);
        (settings.tenant_count, settings.index.key_file_entry_count) = (10, 3);
        (settings.index.min_snapshot_interval, settings.waits_for_expiry) =
            (Duration::from_secs(12), true);
        settings.index.min_window_size_bytes = 1 << 30;
    };
    let summary = run_scenario(configure, |scenario| async move {
        scenario.workload.stop_requests().await;
        let jump = |node| {
            scenario.inject_fault(node, Fault::WallClockJump(86_400_000), Duration::from_secs(15))
        };
        // Only the first tenant's shard has writes.
        let write = async {
            for _ in 0..30 {
                scenario.put_value(0, "c/1").await?;
                scenario.sleep_ms(400).await;
            }
            Ok(())
        };
        futures::join!(
            futures::future::join_all(scenario.cluster.get_nodes().iter().map(jump)),
            write
        )
        .1
    });
    assert!(summary.get_count("splits") > 0);
}

#[test]
fn stalled_indexers_throttle_writes_at_the_tail_bound() {
    const MAX_TAIL_RECORD_COUNT: u64 = 100;
    let configure = |settings: &mut Settings| {
        (settings.sequencer.max_tail_size.record_count, settings.requests_per_s) =
            (MAX_TAIL_RECORD_COUNT, 50);
        settings.client_timeout = Duration::from_secs(3);
    };
    let summary = run_scenario(configure, |scenario| async move {
        scenario.affect_requests(None, (Method::Create, "index/"), Effect::Fail, 20_000);
        for _ in 0..20 {
            scenario.sleep_ms(1000).await;
            let record_count = scenario.workload.clients[0].get_status().await?.tail_record_count;
            ensure!(record_count <= MAX_TAIL_RECORD_COUNT, "the tail has {record_count} records");
        }
        Ok(())
    });
    assert!(summary.get_count("throttled") > 0);
}

#[test]
fn node_with_any_disk_gives_right_answers() {
    run_scenario(
        |settings| settings.cache_capacity_bytes = 64 << 20,
        |scenario| async move {
            for disk_state in
                [DiskState::Kept, DiskState::Corrupt, DiskState::Stale, DiskState::Empty]
            {
                scenario.sleep_ms(4000).await;
                scenario.restart_servers(disk_state, Duration::ZERO).await;
                scenario.wait_until_serving().await?;
            }
            Ok(())
        },
    );
}

#[test]
fn client_fails_over_from_node_that_loses_power() {
    run_scenario(
        |_| {},
        |scenario| async move {
            for node in scenario.cluster.get_nodes() {
                let fault = scenario.inject_fault(
                    node,
                    Fault::PowerLoss(DiskState::Corrupt),
                    Duration::from_secs(5),
                );
                scenario.require_write_during(fault).await?;
                scenario.wait_until_serving().await?;
            }
            Ok(())
        },
    );
}
