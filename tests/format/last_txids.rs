//! The tenant listing's `last_txid` in a store of format 4, whose usage rows have no such field.

use std::time::Duration;

use logkv_protocol::v1;
use logkv_storage::envelope::FormatVersion;
use tokio::time::sleep;

use crate::WALL_OFFSET_S;
use crate::cluster::Cluster;
use crate::fixture::Fixture;

#[tokio::test(start_paused = true)]
async fn last_txid_in_format_4_outlasts_its_delete_a_takeover_and_the_upgrade() {
    let cluster =
        Cluster::create(&Fixture::read_files(FormatVersion::V4).objects, WALL_OFFSET_S).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let request = v1::SetRetentionRequest {
        retention_ms: 10_000,
        destroy_history: true,
        settings_version: Some(admin.get_status(<_>::default()).await.unwrap().settings_version),
        ..<_>::default()
    };
    admin.set_retention(request).await.unwrap();
    let commit_mutation = async |mutation| {
        let (tenant, mutations) = ("listed".into(), vec![mutation]);
        let request = v1::TransactRequest { tenant, mutations, ..<_>::default() };
        admin.transact(request).await.unwrap().txid
    };
    commit_mutation(v1::Mutation::put("kept", "value")).await;
    commit_mutation(v1::Mutation::put("deleted", "value")).await;
    let expected = commit_mutation(v1::Mutation::delete("deleted")).await;
    let assert_last_txid = async || {
        sleep(Duration::from_secs(60)).await;
        let rows = admin.list_tenants(<_>::default()).await.unwrap().tenants;
        assert_eq!(rows.iter().find(|row| row.tenant == "listed").unwrap().last_txid, expected);
        let rows = admin.get_usage(<_>::default()).await.unwrap().tenants;
        assert_eq!(rows.iter().filter(|row| row.tenant.contains("listed")).count(), 1);
    };
    assert_last_txid().await;
    sequencer.kill_process();
    let _successor = cluster.start_sequencer("successor");
    assert_last_txid().await;
    admin.upgrade_format(v1::UpgradeFormatRequest { format_version: 5 }).await.unwrap();
    assert_last_txid().await;
}
