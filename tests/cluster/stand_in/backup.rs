//! A backup of a running store is a prefix of its log, and a cluster serves it after a restore.

use serde_json::{Value, json};

use crate::support::{Cluster, read_history, read_snapshot, wait_until};

async fn run_backup(cluster: &Cluster, arguments: &[&str]) -> Value {
    let output = cluster.check_command(&[&["backup", "--json"], arguments].concat()).await;
    serde_json::from_str(&output).unwrap()
}

#[tokio::test]
async fn backup_under_writes_and_a_handoff_restores_every_version_up_to_its_txid() {
    let (original, mut restored) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    let (client, tenants) = (original.create_client(), ["a", "b", "c", "d", "e"]);
    client.put("deleted", "key", "value").await.unwrap();
    original.check_command(&["tenant", "delete", "deleted", "--destroy-history"]).await;
    let write_keys = async {
        for (index, tenant) in tenants.iter().cycle().enumerate() {
            client.put(*tenant, (index % 47).to_string(), index.to_string()).await.unwrap();
        }
    };
    let back_up = async {
        wait_until("layers exist", async || !original.list_objects("index").await.is_empty()).await;
        let acknowledged_txid = original.wait_for_standby().await.committed_txid;
        let (report, _) =
            tokio::join!(run_backup(&original, &["backup"]), original.check_command(&["handoff"]));
        report["txid"].as_u64().filter(|txid| *txid >= acknowledged_txid).unwrap()
    };
    let txid = tokio::select! {
        txid = back_up => txid,
        () = write_keys => unreachable!("the writes do not end"),
    };

    restored.stop_processes().await;
    std::fs::remove_dir_all(restored.get_path("bucket")).unwrap();
    run_backup(&original, &[restored.get_path("").to_str().unwrap(), "--data-dir=backup"]).await;
    restored.restart_processes().await;
    let restored_client = restored.create_client();
    assert_eq!(restored.get_status().await.committed_txid, txid);
    let mut transaction_count = 0;
    for tenant in tenants {
        let expected = read_snapshot(&client, tenant, "", Some(txid)).await.unwrap();
        assert_eq!(read_snapshot(&restored_client, tenant, "", None).await.unwrap(), expected);
        let history = read_history(&restored_client, tenant, "", 0).await.unwrap();
        assert!(read_history(&client, tenant, "", 0).await.unwrap().starts_with(&history));
        transaction_count += history.len() as u64;
    }
    assert_eq!(transaction_count, txid - 2);
    assert!(read_snapshot(&restored_client, "deleted", "", None).await.unwrap().is_empty());
    assert!(restored_client.put("a", "new", "value").await.unwrap().txid > txid);
    restored.check_command(&["verify"]).await;
}

#[tokio::test]
async fn interrupted_backup_is_no_store_until_it_is_continued_and_a_complete_one_is_kept() {
    let (cluster, other) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    let txid = cluster.create_client().put("acme", "key", "value").await.unwrap().txid;
    cluster.wait_until_indexed().await;
    let layers = cluster.list_objects("index").await;
    let layer = layers.iter().find(|path| path.extension() == Some("keys")).unwrap();
    let fault =
        json!({"method": "GET", "prefix": layer.to_string(), "action": "fail", "probability": 1.0});
    cluster.set_faults(json!([fault])).await;
    let path = cluster.get_path("backup");
    let arguments = ["backup", path.to_str().unwrap()];
    cluster.assert_failure(&mut cluster.create_command(&arguments), "cannot copy the store").await;
    cluster
        .assert_failure(
            &mut cluster.create_command(&["verify", "--data-dir=backup"]),
            "holds no store",
        )
        .await;
    other.assert_failure(&mut other.create_command(&arguments), "of another store").await;
    cluster.set_faults(json!([])).await;
    assert_eq!(run_backup(&cluster, &["backup"]).await["txid"], txid);
    cluster.assert_failure(&mut cluster.create_command(&arguments), "expected an empty root").await;

    cluster.modify_object(layer, |bytes| bytes[0] ^= 1).await;
    cluster
        .assert_failure(&mut cluster.create_command(&["backup", "second"]), "the copy is damaged")
        .await;
    cluster.delete_objects("index").await;
    cluster.assert_failure(&mut cluster.create_command(&["backup", "third"]), ".manifest").await;
}
