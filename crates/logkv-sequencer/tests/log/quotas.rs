//! The limits on tenants' write rates.

use logkv_feed::WriteOutcome;
use logkv_log::state::SettingsChange;
use logkv_protocol::v1::TenantLimits;
use logkv_protocol::{ErrorCode, Txid};

use crate::support::{Node, Store, get_error_code, get_txid};

async fn set_write_limit(node: &Node, tenant: &str, writes_per_s: Option<u64>) {
    let (tenant, limits) = (tenant.into(), TenantLimits { writes_per_s, ..Default::default() });
    node.client.change_settings(SettingsChange::SetTenantLimits { tenant, limits }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_a_write_that_gets_a_txid_is_charged() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    node.put_key("k").await;
    set_write_limit(&node, "acme", Some(1)).await;
    let [conflicting, first, second] = ["k", "a", "b"].map(|key| node.create_write("acme", key));
    let conflicting = conflicting.with_condition(Txid::ZERO, Txid::ZERO);
    assert_eq!(node.submit_write(&conflicting).await, WriteOutcome::StaleSnapshot);
    assert_eq!(node.submit_write(&conflicting).await, WriteOutcome::StaleSnapshot);
    let txid = get_txid(node.submit_write(&first).await);
    assert_eq!(get_txid(node.submit_write(&first).await), txid);
    // This one overdraws the burst.
    get_txid(node.submit_write(&second).await);
    let outcome = node.submit_write(&node.create_write("acme", "c")).await;
    assert_eq!(get_error_code(&outcome), Some(ErrorCode::Throttled));
}

#[tokio::test(start_paused = true)]
async fn limit_follows_its_own_changes_and_survives_a_handoff() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let put_key =
        async || get_error_code(&node.submit_write(&node.create_write("acme", "k")).await);
    for writes_per_s in [Some(0), Some(100), Some(0), None, Some(0)] {
        set_write_limit(&node, "acme", writes_per_s).await;
        set_write_limit(&node, "other", writes_per_s.map(|rate| rate + 1)).await;
        assert_eq!(put_key().await, (writes_per_s == Some(0)).then_some(ErrorCode::Throttled));
    }
    node.client.request_handoff().await.unwrap();
    assert_eq!(put_key().await, Some(ErrorCode::Throttled));
}
