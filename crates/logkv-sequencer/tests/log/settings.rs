//! Changes of the settings whose calls are delayed, repeated or not answered.

use std::time::Duration;

use logkv_feed::{Limit, LimitsUpdate, Precondition, SettingsRequest};
use logkv_log::admin_event::Operator;
use logkv_log::format::Epoch;
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::state::SettingsChange;
use logkv_log::wire::Call;
use logkv_protocol::{ErrorCode, RequestId, Timestamp};
use logkv_storage::testing::Fault;

use crate::support::{Node, Sequencer, Store, get_error_code, get_txid, sleep_ms, wait_until};

const DAY: Duration = Duration::from_secs(24 * 3600);

async fn read_retention(node: &Node) -> Duration {
    node.client.get_control_state().await.unwrap().settings.retention
}

#[tokio::test(start_paused = true)]
async fn unanswered_change_is_unavailable_only_if_it_was_never_sent() {
    let store = Store::new(1);
    let (_sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.client.request_barrier().await;
    let sent_call = node.client.change_settings(SettingsChange::SetRetention(DAY));
    let (outcome, ()) = tokio::join!(sent_call, async {
        sleep_ms(20).await;
        store.network.partition_hosts("node", "a");
    });
    assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::OutcomeUnknown);
    let outcome = node.client.change_settings(SettingsChange::SetRetention(2 * DAY)).await;
    assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::Unavailable);
    store.network.heal_partitions();
    sleep_ms(5000).await;
    assert_eq!(read_retention(&node).await, DAY);
}

fn create_request_id(node: &Node) -> RequestId {
    node.create_write("acme", "key").request_id
}

async fn commit_request(
    node: &Node,
    id: RequestId,
    request: SettingsRequest,
) -> Result<(), ErrorCode> {
    let precondition = read_version(node).await;
    let outcome = node.client.commit_settings_request(id, request, precondition).await;
    outcome.map_err(|error| error.get_code())
}

/// Sets the retention without `destroy_history`.
pub async fn set_retention(
    node: &Node,
    id: RequestId,
    retention: Duration,
) -> Result<(), ErrorCode> {
    let request = SettingsRequest::SetRetention { retention, destroy_history: false };
    commit_request(node, id, request).await
}

/// Sets the retention with `destroy_history`, so that only its order can refuse it.
async fn force_retention(node: &Node, id: RequestId, retention: Duration) -> Result<(), ErrorCode> {
    let request = SettingsRequest::SetRetention { retention, destroy_history: true };
    commit_request(node, id, request).await
}

async fn read_version(node: &Node) -> Precondition {
    Precondition::Version(Timestamp(node.client.get_status().await.unwrap().settings_version))
}

async fn prepare_attempt(node: &Node) -> (RequestId, Precondition) {
    (create_request_id(node), read_version(node).await)
}

async fn force_retention_if(
    node: &Node,
    (id, precondition): (RequestId, Precondition),
    retention: Duration,
) -> Result<(), ErrorCode> {
    let request = SettingsRequest::SetRetention { retention, destroy_history: true };
    node.client
        .commit_settings_request(id, request, precondition)
        .await
        .map_err(|error| error.get_code())
}

#[tokio::test(start_paused = true)]
async fn call_that_a_node_repeats_after_a_partition_does_not_undo_a_later_change() {
    let store = Store::new(1);
    let ((_active, _standby, node), other) =
        (store.start_cluster().await, store.start_node("other").await);
    let first_call = force_retention_if(&node, prepare_attempt(&node).await, DAY);
    let (outcome, ()) = tokio::join!(first_call, async {
        sleep_ms(20).await;
        store.network.partition_hosts("node", "a");
        sleep_ms(2000).await;
        assert_eq!(read_retention(&other).await, DAY);
        set_retention(&other, create_request_id(&other), 2 * DAY).await.unwrap();
        store.network.heal_partitions();
    });
    assert_eq!((outcome, read_retention(&other).await), (Ok(()), 2 * DAY));
}

#[tokio::test(start_paused = true)]
async fn first_attempt_that_arrives_after_a_later_change_is_refused() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let abandoned = prepare_attempt(&node).await;
    sleep_ms(10).await;
    // A change to the current value counts too.
    let retention = read_retention(&node).await;
    set_retention(&node, create_request_id(&node), retention).await.unwrap();
    assert_eq!(force_retention_if(&node, abandoned, DAY).await, Err(ErrorCode::ConditionFailed));
    sleep_ms(61_000).await;
    assert_eq!(force_retention_if(&node, abandoned, DAY).await, Err(ErrorCode::RequestIdExpired));
    assert_eq!(read_retention(&node).await, retention);
}

#[tokio::test(start_paused = true)]
async fn call_without_a_version_from_a_node_of_release_0_5_gets_only_an_earlier_outcome() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let committed_id = create_request_id(&node);
    force_retention(&node, committed_id, 2 * DAY).await.unwrap();
    let version = node.client.get_status().await.unwrap().settings_version;
    let send_time = node.get_time();
    for precondition in [Precondition::RequestTime { send_time }, Precondition::NeverChanged] {
        assert_eq!(force_retention_if(&node, (committed_id, precondition), 2 * DAY).await, Ok(()));
        let request = SettingsRequest::RevokeTenantTokens { tenant: "acme".into() };
        let call =
            node.client.commit_settings_request(create_request_id(&node), request, precondition);
        let error = call.await.unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::InvalidArgument);
        assert!(error.message.contains(&format!("settings_version={version}")), "{error}");
    }
    assert_eq!(node.client.get_status().await.unwrap().settings_version, version);
}

#[tokio::test(start_paused = true)]
async fn later_sequencers_apply_no_repeat_whatever_the_clock_of_its_id() {
    for (clock_offset_ms, is_restart) in [(0, false), (4000, false), (-4000, false), (0, true)] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        let time = Timestamp(node.get_time().0.strict_add_signed(1000 * clock_offset_ms));
        let first = (RequestId::new(time, 1), read_version(&node).await);
        force_retention_if(&node, first, DAY).await.unwrap();
        let abandoned = (RequestId::new(time, 2), read_version(&node).await);
        let second = (create_request_id(&node), read_version(&node).await);
        force_retention_if(&node, second, 2 * DAY).await.unwrap();
        if is_restart {
            // A checkpoint then covers both changes.
            node.put_keys("key", 1500).await;
            standby.host.kill_process();
        }
        active.host.kill_process();
        let _restarted = store.start_sequencer("a");
        sleep_ms(10_000).await;
        assert_eq!(force_retention_if(&node, second, 2 * DAY).await, Ok(()));
        assert_eq!(force_retention_if(&node, second, DAY).await, Err(ErrorCode::InvalidArgument));
        assert_eq!(force_retention_if(&node, first, DAY).await, Ok(()));
        assert_eq!(
            force_retention_if(&node, abandoned, DAY).await,
            Err(ErrorCode::ConditionFailed)
        );
        assert_eq!(read_retention(&node).await, 2 * DAY);
    }
}

#[tokio::test(start_paused = true)]
async fn successor_applies_a_change_that_its_predecessor_never_received() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let request_id = create_request_id(&node);
    node.put_keys("key", 10).await;
    node.client.request_handoff().await.unwrap();
    assert_eq!(force_retention(&node, request_id, DAY).await, Ok(()));
    assert_eq!(read_retention(&node).await, DAY);
}

/// Sends the second request while `active` has accepted the first, and has not committed it.
async fn commit_overlapping_requests(
    active: &Sequencer,
    node: &Node,
    [first, second]: [SettingsRequest; 2],
) -> (Result<(), ErrorCode>, Result<(), ErrorCode>) {
    sleep_ms(1000).await;
    let fault = Fault::Delay(Duration::from_millis(500));
    active.bucket.set_faults(move |request| request.matches("PUT", "log/").then_some(fault));
    let read_version = async || node.client.get_status().await.unwrap().settings_version;
    let (initial_version, initial_count) =
        (read_version().await, active.bucket.count_requests("PUT", "log/"));
    tokio::join!(commit_request(node, create_request_id(node), first), async {
        wait_until(1, || active.bucket.count_requests("PUT", "log/") > initial_count).await;
        sleep_ms(2).await;
        let (outcome, version) = tokio::join!(biased; commit_request(node, create_request_id(node), second), read_version());
        assert_eq!(version, initial_version, "the first request is already committed");
        outcome
    })
}

#[tokio::test(start_paused = true)]
async fn second_of_two_concurrent_lengthenings_cannot_shorten_the_first() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let requests = [300 * DAY, 200 * DAY]
        .map(|retention| SettingsRequest::SetRetention { retention, destroy_history: false });
    let outcomes = commit_overlapping_requests(&active, &node, requests).await;
    assert_eq!(outcomes, (Ok(()), Err(ErrorCode::ConditionFailed)));
    assert_eq!(read_retention(&node).await, 300 * DAY);
}

/// Changes a setting, and returns its version, which is the time of the commit clock.
async fn read_change_time(node: &Node) -> Timestamp {
    let request_id = RequestId::new(node.client.get_sequencer_time(), 1);
    force_retention(node, request_id, 2 * DAY).await.unwrap();
    Timestamp(node.client.get_status().await.unwrap().settings_version)
}

#[tokio::test(start_paused = true)]
async fn store_time_continues_at_a_handoff_to_a_lagging_clock() {
    for handoff_count in [1, 2] {
        let store = Store::new(1);
        let active = store.start_sequencer("a");
        active.host.set_wall_offset(1);
        let node = store.start_node("node").await;
        node.client.request_barrier().await;
        let standby = store.start_sequencer("b");
        standby.host.set_wall_offset(-1);
        sleep_ms(8000).await;
        let mut earlier_time = Timestamp(0);
        for epoch in 1..=handoff_count {
            // The second handoff is from a clock that is being slowed down.
            active.host.set_wall_offset(if epoch == 1 { 1 } else { -1 });
            sleep_ms(3000).await;
            earlier_time = node.client.get_sequencer_time();
            let operator = Operator { writer: "admin".into(), label: String::new() };
            node.client.call_as_operator(operator, Call::Handoff(Epoch(epoch))).await.unwrap();
        }
        assert!(read_change_time(&node).await >= earlier_time, "{handoff_count} handoffs");
    }
}

#[tokio::test(start_paused = true)]
async fn store_time_continues_at_a_takeover_after_the_bucket_clock_has_stepped_back() {
    for is_handoff in [true, false] {
        let store = Store::new(1);
        let (active, _standby, node) = store.start_cluster().await;
        sleep_ms(20_000).await;
        store.host.set_wall_offset(-8);
        let earlier_time = node.client.get_sequencer_time();
        match is_handoff {
            true => node.client.request_handoff().await.unwrap(),
            false => active.host.kill_process(),
        }
        sleep_ms(2000).await;
        assert!(read_change_time(&node).await >= earlier_time, "is_handoff: {is_handoff}");
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_change_replaces_none_after_a_restart_on_lagging_clocks() {
    for (is_deletion, has_handoff) in [(false, false), (true, false), (false, true)] {
        let store = Store::new(1);
        let predecessor = store.start_sequencer("a");
        predecessor.host.set_wall_offset(1);
        let node = store.start_node("node").await;
        sleep_ms(40_000).await;
        let delayed_version = read_version(&node).await;
        predecessor.host.kill_process();
        let successors = ["b", "c"].map(|name| store.start_sequencer(name));
        successors.iter().for_each(|successor| successor.host.set_wall_offset(-1));
        sleep_ms(100).await;
        let mut delayed_id = create_request_id(&node);
        while !node.client.is_connected() {
            delayed_id = RequestId::new(node.client.get_sequencer_time(), 1);
            sleep_ms(10).await;
        }
        if has_handoff {
            sleep_ms(500).await;
            node.client.request_handoff().await.unwrap();
        }
        if is_deletion {
            get_txid(node.submit_write(&node.create_write("acme", TENANT_DELETION_KEY)).await);
        }
        let update = LimitsUpdate { writes_per_s: Some(Limit::AtMost(100)), ..Default::default() };
        let request = SettingsRequest::SetTenantLimits { tenant: "acme".into(), update };
        if !is_deletion {
            let (id, version) = (create_request_id(&node), read_version(&node).await);
            node.client.commit_settings_request(id, request.clone(), version).await.unwrap();
        }
        sleep_ms(3000).await;
        let outcome =
            node.client.commit_settings_request(delayed_id, request.clone(), delayed_version);
        let outcome = outcome.await.map_err(|error| error.get_code());
        assert_eq!(outcome, Err(ErrorCode::ConditionFailed), "{is_deletion} {has_handoff}");
        let current_id = RequestId::new(node.client.get_sequencer_time(), 2);
        assert_eq!(commit_request(&node, current_id, request).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_changes_of_different_limits_are_both_kept_after_a_retry() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let requests = [
        LimitsUpdate { writes_per_s: Some(Limit::AtMost(100)), ..Default::default() },
        LimitsUpdate { watch_count: Some(Limit::AtMost(10)), ..Default::default() },
    ]
    .map(|update| SettingsRequest::SetTenantLimits { tenant: "acme".into(), update });
    let outcomes = commit_overlapping_requests(&active, &node, requests.clone()).await;
    assert_eq!(outcomes, (Ok(()), Err(ErrorCode::ConditionFailed)));
    commit_request(&node, create_request_id(&node), requests[1].clone()).await.unwrap();
    let limits = node.client.get_control_state().await.unwrap().settings.tenant_limits["acme"];
    assert_eq!((limits.writes_per_s, limits.watch_count), (Some(100), Some(10)));
}

#[tokio::test(start_paused = true)]
async fn node_joins_a_store_whose_settings_exceed_64_mib() {
    let store = Store::new(1);
    let (_sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    // A few large entries stand for the 900,000 deleted tenants that have the same size.
    for index in 0..66 {
        let (token_id, expiry_time) =
            (format!("{index}{}", "x".repeat(1 << 20)), node.get_time() + DAY);
        node.client
            .change_settings(SettingsChange::RevokeToken { token_id, expiry_time })
            .await
            .unwrap();
    }
    let new_node = store.start_node("new").await;
    wait_until(10, || new_node.client.get_view().settings.revoked_tokens.len() == 66).await;
}

#[tokio::test(start_paused = true)]
async fn version_that_the_store_has_not_reported_is_refused() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let attempt = (create_request_id(&node), Precondition::Version(node.get_time() + DAY));
    assert_eq!(force_retention_if(&node, attempt, DAY).await, Err(ErrorCode::InvalidArgument));
}

#[tokio::test(start_paused = true)]
async fn delayed_change_whose_id_is_ahead_does_not_replace_a_change_within_that_lead() {
    let store = Store::new(1);
    let ((_active, _standby, node), other) =
        (store.start_cluster().await, store.start_node("other").await);
    let version = read_version(&node).await;
    store.network.partition_hosts("node", "a");
    let leading_id = RequestId::new(node.get_time() + Duration::from_secs(4), 1);
    let (outcome, ()) =
        tokio::join!(force_retention_if(&node, (leading_id, version), DAY), async {
            sleep_ms(1500).await;
            force_retention(&other, create_request_id(&other), 2 * DAY).await.unwrap();
            store.network.heal_partitions();
        });
    assert!(outcome.is_err());
    assert_eq!(read_retention(&other).await, 2 * DAY);
}

#[tokio::test(start_paused = true)]
async fn restarted_sequencer_logs_a_change_whose_id_precedes_its_checkpoint() {
    for is_current_value in [true, false] {
        let store = Store::new(1);
        let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
        let retention = if is_current_value { read_retention(&node).await } else { 2 * DAY };
        node.put_keys("before", 10).await;
        let abandoned = prepare_attempt(&node).await;
        sleep_ms(10).await;
        let later_id = create_request_id(&node);
        node.put_keys("key", 500).await;
        active.host.kill_process();
        let _restarted = store.start_sequencer("a");
        sleep_ms(5000).await;
        assert_eq!(force_retention(&node, later_id, retention).await, Ok(()));
        // Only a record of the later change gives this code, and binds the successors too.
        let outcome = force_retention_if(&node, abandoned, DAY).await;
        assert_eq!(outcome, Err(ErrorCode::ConditionFailed));
        assert_eq!(read_retention(&node).await, retention);
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_sequencer_refuses_a_deletion_only_if_another_follows_its_version() {
    let store = Store::new(1);
    let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_keys("before", 10).await;
    let earlier_deletion = node.create_write("acme.1", TENANT_DELETION_KEY);
    sleep_ms(10).await;
    get_txid(node.submit_write(&node.create_write("acme", TENANT_DELETION_KEY)).await);
    sleep_ms(10).await;
    let mut later_deletion = node.create_write("acme.1", TENANT_DELETION_KEY);
    later_deletion.read_set.as_mut().unwrap().precondition = Some(read_version(&node).await);
    for _ in 0..100 {
        get_txid(node.submit_write(&node.create_write("other", "key")).await);
    }
    sleep_ms(20_000).await;
    active.host.kill_process();
    let _restarted = store.start_sequencer("a");
    sleep_ms(5000).await;
    let outcome = node.submit_write(&earlier_deletion).await;
    assert_eq!(get_error_code(&outcome), Some(ErrorCode::ConditionFailed));
    get_txid(node.submit_write(&later_deletion).await);
}
