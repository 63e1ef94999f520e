//! Damage to the objects of the log that neither a read nor the replay from the floor needs.

use std::time::Duration;

use logkv_index::IndexConfig;
use logkv_log::format::{BOUNDARY_PREFIX, CHECKPOINT_PREFIX, Epoch, EpochClaim, Position};
use logkv_runtime::Environment;
use logkv_storage::envelope::Stored;

use super::{RETENTION, corrupt_object, list_problems};
use crate::fixture::{Fixture, TENANT, create_put, create_small_config};
use crate::support::platform::run_on_virtual_time;

async fn start_with_expired_segments(environment: &Environment) -> Fixture {
    let config = IndexConfig { min_window_size_bytes: 1, ..create_small_config() };
    let fixture = Fixture::start_with_retention(environment, config, RETENTION).await;
    while fixture.store.get_control().get_retained_start() == Position::default() {
        fixture.store.commit_writes(&[create_put(TENANT, "key", "value")]);
        fixture.wait_until_indexed().await;
    }
    fixture
}

async fn assert_problem(fixture: &Fixture, name: &str) {
    let problems = list_problems(fixture).await;
    assert!(problems.len() == 1 && problems[0].contains(name), "{name}: {problems:?}");
}

#[test]
fn verification_names_a_corrupt_claim_of_an_earlier_epoch() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let (address, max_lease) = (String::new(), Duration::ZERO);
        let claim = EpochClaim {
            epoch: Epoch(2),
            claimant_id: 2,
            address,
            max_lease,
            ..EpochClaim::default()
        };
        let [earlier_name, name] = [Epoch(1), claim.epoch].map(EpochClaim::get_object_name);
        fixture.store.objects.create(&name, claim.encode().into()).await.unwrap();
        assert_eq!(list_problems(&fixture).await, [""; 0]);
        corrupt_object(&fixture, &earlier_name).await;
        assert_problem(&fixture, &earlier_name).await;
    });
}

#[test]
fn verification_requires_the_checkpoint_of_the_last_deletion() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_with_expired_segments(&environment).await;
        assert_eq!(list_problems(&fixture).await, [""; 0]);
        fixture.store.delete_expired_segments().await;
        let (objects, name) =
            (&fixture.store.objects, fixture.store.list_names(BOUNDARY_PREFIX).await.remove(0));
        let bytes = objects.get(&name, None).await.unwrap();
        objects.create(&name.replace(BOUNDARY_PREFIX, CHECKPOINT_PREFIX), bytes).await.unwrap();
        assert_eq!(list_problems(&fixture).await, [""; 0]);
        fixture.store.delete_objects(BOUNDARY_PREFIX).await;
        assert_problem(&fixture, BOUNDARY_PREFIX).await;
    });
}

#[test]
fn verification_names_a_missing_segment_that_is_kept_for_its_request_ids() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_with_expired_segments(&environment).await;
        let checkpoint = fixture.store.log.lock().state.create_checkpoint();
        let name = checkpoint.head.end.get_descending_name(CHECKPOINT_PREFIX);
        fixture.store.objects.create(&name, checkpoint.encode().into()).await.unwrap();
        let position = checkpoint.control.get_retained_start().get_previous().unwrap();
        assert!(checkpoint.list_required_segments(checkpoint.request_horizon).contains(&position));
        fixture.store.delete_objects(&position.get_object_name()).await;
        assert_problem(&fixture, &position.get_object_name()).await;
    });
}
