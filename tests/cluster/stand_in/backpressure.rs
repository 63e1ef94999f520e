//! The tail stays bounded while the index cannot be written.

use futures::future::join_all;
use logkv_client::ErrorCode;
use serde_json::json;

use crate::support::{Cluster, create_get_request, read_snapshot};

const MAX_TAIL_RECORDS: u64 = 2000;

#[tokio::test]
async fn stalled_index_refuses_writes_at_the_bound_and_recovers() {
    let cluster = Cluster::start(&[&format!("--max-tail-records={MAX_TAIL_RECORDS}")]).await;
    cluster.set_faults(json!([{"method": "PUT", "prefix": "index/", "action": "fail"}])).await;
    let client = cluster.create_client();
    let (mut acknowledged_keys, mut refusals) = (Vec::new(), Vec::new());
    for round in 0.. {
        let keys = (0..500).map(|index| format!("{round:03}/{index:03}"));
        for (key, result) in
            join_all(keys.map(async |key| (key.clone(), client.put("heavy", key, "").await))).await
        {
            match result {
                Ok(_) => acknowledged_keys.push(key),
                Err(error) => refusals.push(error),
            }
        }
        assert!(cluster.get_status().await.tail_record_count <= MAX_TAIL_RECORDS);
        if !refusals.is_empty() {
            break;
        }
    }
    assert!(acknowledged_keys.len() as u64 > MAX_TAIL_RECORDS / 2);
    for error in refusals {
        assert!(
            error.get_code() == ErrorCode::Throttled && error.retry_after_ms.is_some(),
            "{error:?}"
        );
    }
    let request = create_get_request("heavy", acknowledged_keys.last().unwrap(), None);
    assert!(client.get(request).await.unwrap().value.is_some());
    client.put("light", "key", "another shard still has capacity").await.unwrap();

    cluster.set_faults(json!([])).await;
    cluster.wait_until_indexed().await;
    client.put("heavy", "recovered", "").await.unwrap();
    acknowledged_keys.push("recovered".into());
    let stored_keys: Vec<_> =
        read_snapshot(&client, "heavy", "", None).await.unwrap().into_keys().collect();
    assert!(
        stored_keys == acknowledged_keys,
        "a refused write was applied, or an acknowledged one lost"
    );
}
