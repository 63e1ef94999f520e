//! Opens a store that release 0.5 has written in format 4, and whose sequencer was killed after its last write.

use std::time::Duration;

use logkv_protocol::{ErrorCode, RequestId, v1};
use serde::Deserialize;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::fixture::{read_expected, read_objects};
use crate::last_txids::get_last_txids;
use crate::releases::SIMULATED_START_TIME_S;
use crate::tenant_names::{TENANTS, create_put};

const FIXTURE: &str = "release-0.5-format-4";

#[derive(Deserialize)]
struct Expected {
    end_time_s: i64,
    /// The last transaction of the tenant `listed`, which the index has forgotten.
    delete_txid: u64,
    /// That of a put by the first of [`TENANTS`].
    committed_txid: u64,
    committed_request_id: String,
    /// That of a later put whose condition failed, and holds at the end.
    refused_request_id: String,
}

async fn open_fixture() -> (Cluster, Expected) {
    let (objects, expected): (_, Expected) =
        (read_objects(FIXTURE, "bucket"), read_expected(FIXTURE));
    (Cluster::create(&objects, expected.end_time_s + 1 - SIMULATED_START_TIME_S).await, expected)
}

#[tokio::test(start_paused = true)]
async fn outcomes_of_request_ids_outlast_the_upgrade_and_reach_no_tenant_with_an_equal_hash() {
    let (cluster, expected) = open_fixture().await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let [committed_id, refused_id] = [&expected.committed_request_id, &expected.refused_request_id]
        .map(|text| text.parse::<RequestId>().unwrap().to_bytes());
    let send_put = async |tenant, has_condition: bool| {
        let (condition, id) = match has_condition {
            true => (Some(v1::Condition::has_version("schema", 0)), &refused_id),
            false => (None, &committed_id),
        };
        let conditions = Vec::from_iter(condition);
        let outcome =
            admin.transact(v1::TransactRequest { conditions, ..create_put(tenant, id.clone()) });
        outcome.await.map(|response| response.txid).map_err(|error| error.get_code())
    };
    let assert_outcomes = async || {
        assert_eq!(admin.get_status(<_>::default()).await.unwrap().format_version, 5);
        assert_eq!(send_put(TENANTS[0], false).await, Ok(expected.committed_txid));
        assert_eq!(send_put(TENANTS[0], true).await, Err(ErrorCode::ConditionFailed));
        for has_condition in [false, true] {
            assert_eq!(send_put(TENANTS[1], has_condition).await, Err(ErrorCode::InvalidArgument));
        }
    };
    assert_outcomes().await;
    sequencer.kill_process();
    let _successor = cluster.start_sequencer("successor");
    assert_outcomes().await;
    assert_eq!(cluster.list_problems().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn last_txid_outlasts_its_delete_the_upgrade_and_a_takeover() {
    let (cluster, expected) = open_fixture().await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let assert_last_txid = async || {
        sleep(Duration::from_secs(60)).await;
        assert_eq!(get_last_txids(&admin, "listed").await, (expected.delete_txid, None));
        let rows = admin.get_usage(<_>::default()).await.unwrap().tenants;
        assert_eq!(rows.iter().filter(|row| row.tenant.contains("listed")).count(), 1);
    };
    assert_last_txid().await;
    sequencer.kill_process();
    let _successor = cluster.start_sequencer("successor");
    assert_last_txid().await;
}
