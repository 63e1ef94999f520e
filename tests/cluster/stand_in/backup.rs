//! A backup of a running store is a prefix of its log, and a cluster serves it after a restore.

use logkv_client::v1::ErrorCode;
use serde_json::{Value, json};

use crate::support::{
    Cluster, Process, create_get_request, read_history, read_snapshot, wait_until,
};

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
    for tenant in tenants {
        let expected = read_snapshot(&client, tenant, "", Some(txid)).await.unwrap();
        assert_eq!(read_snapshot(&restored_client, tenant, "", None).await.unwrap(), expected);
        let history = read_history(&restored_client, tenant, "", 0).await.unwrap();
        let mut expected = read_history(&client, tenant, "", 0).await.unwrap();
        expected.retain(|(commit_txid, _)| *commit_txid <= txid);
        assert!(!expected.is_empty());
        assert_eq!(history, expected);
    }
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

#[tokio::test]
async fn backup_refuses_a_virtual_hosted_endpoint_of_another_bucket() {
    let cluster = Cluster::start(&[]).await;
    let bucket = cluster.read_description().bucket;
    // The path selects the bucket, as a host name would.
    let endpoint = format!("{}/logkv", bucket.url.unwrap());
    let create_command = |destination| {
        let mut command = cluster.create_command(&["backup", destination]);
        command.envs(&bucket.environment).env("AWS_ENDPOINT_URL", &endpoint);
        command.env("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true");
        command
    };
    cluster.assert_failure(&mut create_command("s3://backups/monday"), "selects the bucket").await;
    assert!(!cluster.get_path("bucket/objects/monday").exists());
    let mut backup =
        Process::start(&mut create_command("s3://logkv/monday"), &cluster.get_path("output"));
    assert!(backup.wait_for_exit().await.success(), "{}", backup.read_output());
    assert!(cluster.get_path("bucket/objects/monday").exists());
}

#[tokio::test]
async fn cluster_counts_as_stopped_while_a_command_reads_its_directory() {
    let (mut cluster, destination) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    cluster.stop_processes().await;
    let bucket = destination.read_description().bucket;
    // The backup cannot end, so it holds the lock of the stopped cluster's directory.
    let fault =
        json!({"method": "PUT", "prefix": "copy/log/", "action": "delay", "delay_ms": 600_000});
    destination.set_faults(json!([fault])).await;
    let mut command = cluster.create_command(&["backup", "s3://logkv/copy", "--data-dir=."]);
    let _backup = Process::start(command.envs(&bucket.environment), &cluster.get_path("output"));
    let marker_path =
        destination.get_path("bucket/objects/copy/copy/records/ffffffffffffffff.object");
    wait_until("the backup has started", async || marker_path.exists()).await;
    cluster.assert_failure(&mut cluster.create_command(&["get", "key"]), "is not running").await;
}

#[tokio::test]
async fn restored_store_assigns_no_txid_of_its_original_or_of_an_earlier_restore() {
    let (original, mut restored) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    let copied_txid = original.create_client().put("acme", "key", "copied").await.unwrap().txid;
    run_backup(&original, &["backup"]).await;
    let mut lost_txids =
        vec![original.create_client().put("acme", "key", "lost").await.unwrap().txid];
    for _ in 0..2 {
        restored.stop_processes().await;
        std::fs::remove_dir_all(restored.get_path("bucket")).unwrap();
        run_backup(&original, &[restored.get_path("").to_str().unwrap(), "--data-dir=backup"])
            .await;
        restored.restart_processes().await;
        let txid = restored.create_client().put("acme", "key", "first").await.unwrap().txid;
        restored.wait_until_indexed().await;
        restored.restart_cold().await;
        let second_txid = restored.create_client().put("acme", "key", "second").await.unwrap().txid;
        for client in restored.create_node_clients() {
            let read_value =
                async |txid| client.get(create_get_request("acme", "key", Some(txid))).await;
            for (txid, expected) in [(copied_txid, "copied"), (txid - 1, "copied"), (txid, "first")]
            {
                assert_eq!(read_value(txid).await.unwrap().value.unwrap(), expected);
            }
            assert_eq!(read_value(second_txid - 1).await.unwrap().value.unwrap(), "first");
            // The gap of an ordinary restart is refused too.
            for lost_txid in lost_txids.iter().chain(&[txid + 1]) {
                let replay = read_history(&client, "acme", "", *lost_txid).await;
                for error in [read_value(*lost_txid).await.unwrap_err(), replay.unwrap_err()] {
                    assert_eq!(error.get_code(), ErrorCode::HistoryExpired, "{error}");
                }
            }
            assert_eq!(read_history(&client, "acme", "", 0).await.unwrap().len(), 3);
        }
        restored.check_command(&["verify"]).await;
        lost_txids.extend([txid, second_txid]);
    }
}

#[tokio::test]
async fn maintenance_commands_refuse_a_backup_whose_verification_has_not_ended() {
    let cluster = Cluster::start(&[]).await;
    run_backup(&cluster, &["backup"]).await;
    for entry in std::fs::read_dir(cluster.get_path("backup/bucket/objects/copy/records")).unwrap()
    {
        let path = entry.unwrap().path();
        if !path.ends_with("ffffffffffffffff.object") {
            std::fs::remove_file(path).unwrap();
        }
    }
    for name in ["verify", "rebuild-index"] {
        let mut command = cluster.create_command(&[name, "--data-dir=backup"]);
        cluster.assert_failure(&mut command, "holds an incomplete backup").await;
    }
}

#[tokio::test]
async fn backup_continues_after_a_corrupt_segment_of_its_source_is_restored() {
    let cluster = Cluster::start(&[]).await;
    cluster.create_client().put("acme", "key", "v".repeat(10_000)).await.unwrap();
    cluster.wait_until_indexed().await;
    let get_size = |name: &&_| {
        cluster.get_path(&format!("bucket/objects/{name}.object")).metadata().unwrap().len()
    };
    let segments = cluster.list_objects("log").await;
    let segment = segments.iter().max_by_key(get_size).unwrap();
    cluster.modify_object(segment, |bytes| bytes[5000] ^= 1).await;
    cluster.assert_failure(&mut cluster.create_command(&["backup", "copy"]), "is corrupt").await;
    cluster.modify_object(segment, |bytes| bytes[5000] ^= 1).await;
    run_backup(&cluster, &["copy"]).await;
}

#[tokio::test]
async fn killed_backup_leaves_no_temporary_file() {
    let (cluster, directory) = (Cluster::start(&[]).await, tempfile::tempdir().unwrap());
    cluster.create_client().put("acme", "key", "value").await.unwrap();
    cluster.wait_until_indexed().await;
    let fault = json!({
        "method": "PUT", "prefix": "copy/copy/bases/", "action": "delay", "delay_ms": 600_000,
    });
    cluster.set_faults(json!([fault])).await;
    let mut command = cluster.create_command(&["backup", "s3://logkv/copy"]);
    let backup =
        Process::start(command.env("TMPDIR", directory.path()), &cluster.get_path("output"));
    let marker_path = cluster.get_path("bucket/objects/copy/store.object");
    wait_until("the backup verifies its layers", async || marker_path.exists()).await;
    let record_count = cluster.list_objects("copy/copy/records").await.len();
    let has_advanced =
        async || cluster.list_objects("copy/copy/records").await.len() > record_count;
    wait_until("the backup has recorded its progress", has_advanced).await;
    drop(backup);
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn backup_in_a_read_only_directory_is_verified_and_restored() {
    use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};

    let cluster = Cluster::start(&[]).await;
    let txid = cluster.create_client().put("acme", "key", "value").await.unwrap().txid;
    run_backup(&cluster, &["backup"]).await;
    // Archives may omit empty directories.
    std::fs::remove_dir_all(cluster.get_path("backup/bucket/staging")).unwrap();
    let change_mode = |mode| {
        let mut command = std::process::Command::new("chmod");
        assert!(
            command.args(["-R", mode]).arg(cluster.get_path("backup")).status().unwrap().success()
        );
    };
    change_mode("a-w");
    let outputs = [&["verify"][..], &["backup", "restored"]].map(|arguments| {
        let mut command = cluster.create_command(arguments);
        let run_command = move || {
            // The children of this thread then obey file modes, even as root.
            if rustix::process::geteuid().is_root() {
                remove_capability_from_bounding_set(CapabilitySet::DAC_OVERRIDE).unwrap();
            }
            command.arg("--data-dir=backup").output().unwrap()
        };
        std::thread::spawn(run_command).join().unwrap()
    });
    change_mode("u+w");
    assert!(!cluster.get_path("backup/bucket/staging").exists());
    for output in outputs {
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(
            output.status.success() && text.contains(&format!("up to txid {txid}")),
            "{output:?}"
        );
    }
}
