//! An overdraft of `reads_per_s` belongs to one limit of one tenant.

use logkv_protocol::{ErrorCode, v1};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn overdraft_ends_with_its_limit_and_with_its_tenant() {
    for (is_deleted, next_reads_per_s) in [(false, 1000), (true, 2)] {
        let cluster = Cluster::start(1, |_| {}).await;
        let create_limits =
            |rate| v1::TenantLimits { reads_per_s: Some(rate), ..Default::default() };
        cluster.set_limits("acme", create_limits(2)).await;
        let adds = (0..300).map(|index| create_add(&index.to_string()));
        cluster.admin.transact(create_transaction("acme", adds.collect())).await.unwrap();
        let error = cluster.admin.get(create_get("acme", "key")).await.unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Throttled);
        if is_deleted {
            cluster.delete_tenant("acme").await;
        }
        cluster.set_limits("acme", create_limits(next_reads_per_s)).await;
        cluster.admin.get(create_get("acme", "key")).await.unwrap();
    }
}
