//! Every unreferenced index object is deleted. That no referenced one is, is a check of every run.

use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_client::v1::Mutation;
use logkv_simulator::Settings;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::Fault;
use logkv_simulator::world::{Effect, Method, RequestFilter};

use crate::support::{Scenario, run_scenario, use_short_retention};

fn use_splits(settings: &mut Settings) {
    use_short_retention(settings);
    (settings.sequencer.shard_count, settings.sequencer.split_size_bytes) = (1, 300);
    (settings.tenant_count, settings.requests_per_s) = (6, 15);
}

/// Waits until the objects that are unreferenced now have been deleted, or committed.
async fn wait_for_collection(scenario: &Scenario) -> Result<()> {
    let names = scenario.list_unreferenced_objects().await?;
    let check_names = || async {
        scenario.sleep_ms(3000).await;
        let remaining = &scenario.list_unreferenced_objects().await? & &names;
        ensure!(remaining.is_empty(), "{remaining:?} remain");
        Ok(())
    };
    scenario.wait_until("the unreferenced objects are deleted", check_names).await
}

#[test]
fn uploads_that_take_effect_after_their_deletion_are_deleted_again() {
    run_scenario(use_short_retention, |scenario| async move {
        let effect = Effect::ApplyAfterError(Duration::from_secs(12));
        for name_part in ["index/", "snapshots/"] {
            scenario.affect_requests(None, (Method::Create, name_part), effect, 1000);
        }
        scenario.sleep_ms(14_000).await;
        wait_for_collection(&scenario).await
    });
}

#[test]
fn deletions_that_a_sequencer_outage_interrupts_are_completed() {
    run_scenario(use_short_retention, |scenario| async move {
        scenario.wait_for_request(Method::Delete, "index/").await?;
        let stop = |sequencer| {
            scenario.inject_fault(sequencer, Fault::Kill(DiskState::Kept), Duration::from_secs(4))
        };
        futures::future::join_all(scenario.cluster.get_sequencers().iter().map(stop)).await;
        scenario.wait_until_serving().await?;
        wait_for_collection(&scenario).await
    });
}

#[test]
fn uploads_of_an_indexer_that_resumes_after_its_replacement_are_deleted() {
    let summary = run_scenario(use_splits, |scenario| async move {
        let effect = Effect::ApplyAfterError(Duration::from_secs(12));
        scenario.affect_requests(None, (Method::Create, "index/"), effect, 1500);
        let indexer = scenario.wait_for_request(Method::Create, "index/").await?;
        scenario.inject_fault(&indexer, Fault::Pause, Duration::from_secs(12)).await;
        scenario.sleep_ms(2000).await;
        wait_for_collection(&scenario).await
    });
    assert!(summary.get_count("splits") > 0);
}

#[test]
fn layers_that_a_rebuild_replaces_or_abandons_are_deleted_beside_backups() {
    let summary = run_scenario(use_splits, |scenario| async move {
        let cluster = &scenario.cluster;
        let (process, _rebuild) = cluster.start_rebuild();
        wait_for_manifest_of_rebuild(&scenario).await;
        cluster.world.kill_process(process);
        futures::try_join!(cluster.start_rebuild().1, cluster.back_up_store())?;
        futures::try_join!(wait_for_collection(&scenario), cluster.back_up_store()).map(drop)
    });
    assert!(summary.get_count("splits") > 0);
}

/// Nothing else commits, so only a renewal of the generation can refuse the rebuild's manifest.
#[test]
fn rebuild_that_pauses_before_its_commit_references_no_deleted_object() {
    let configure = |settings: &mut Settings| {
        use_short_retention(settings);
        (settings.sequencer.retention, settings.requests_per_s) = (Duration::from_secs(100), 15);
    };
    run_scenario(configure, |scenario| async move {
        stop_commits(&scenario).await?;
        let (process, rebuild) = scenario.cluster.start_rebuild();
        wait_for_manifest_of_rebuild(&scenario).await;
        scenario.cluster.world.pause_process(process, Duration::from_secs(20));
        rebuild.await?;
        wait_for_collection(&scenario).await
    });
}

#[test]
fn rebuild_that_outlasts_several_audits_completes() {
    let configure = |settings: &mut Settings| {
        use_short_retention(settings);
        (settings.sequencer.retention, settings.requests_per_s) = (Duration::from_secs(100), 15);
    };
    run_scenario(configure, |scenario| async move {
        stop_commits(&scenario).await?;
        let effect = Effect::DelayResponse(Duration::from_secs(4));
        scenario.affect_requests(None, (Method::Create, ".manifest"), effect, 600_000);
        let rebuild = scenario.cluster.start_rebuild().1;
        futures::try_join!(
            rebuild,
            scenario.wait_for_problem("waits until `logkv rebuild-index`")
        )?;
        wait_for_collection(&scenario).await
    });
}

#[test]
fn name_of_deleted_key_leaves_the_bucket_before_its_time_to_live_ends() {
    const KEY: &str = "c/erased-name";
    let configure = |settings: &mut Settings| {
        use_short_retention(settings);
        (settings.requests_per_s, settings.index.block_size_bytes) = (5, 32);
    };
    run_scenario(configure, |scenario| async move {
        let put = scenario.workload.create_put(KEY, 1).with_ttl(Duration::from_secs(3600));
        scenario.send_write(Vec::new(), put).await?;
        scenario.send_write(Vec::new(), Mutation::delete(KEY)).await?;
        let check_objects = || async {
            let objects = scenario.cluster.store.get_objects();
            for object in objects.list("", "", usize::MAX).await? {
                let bytes = objects.get(&object.name, None).await?;
                let has_key = bytes.windows(KEY.len()).any(|part| part == KEY.as_bytes());
                ensure!(!has_key, "{} has the key", object.name);
            }
            Ok(())
        };
        scenario.wait_until("no object has the key", check_objects).await
    });
}

async fn wait_for_manifest_of_rebuild(scenario: &Scenario) {
    let host = Some(scenario.cluster.client_host);
    let filter = RequestFilter { host, ..RequestFilter::new(Method::Create, ".manifest") };
    scenario.cluster.store.wait_for_request(filter).await;
}

/// Ends the workload, and waits for the last flush and image.
async fn stop_commits(scenario: &Scenario) -> Result<()> {
    scenario.workload.stop_requests().await;
    scenario.wait_for_timers().await?;
    scenario.sleep_ms(10_000).await;
    Ok(())
}
