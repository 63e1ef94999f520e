//! A copy of a bucket is a store of its own, although its newest claim names the original's sequencer.

use std::process::Command;

use logkv_client::v1;
use rustix::process::Signal;

use crate::support::{Cluster, create_get_request, send_signal};

#[tokio::test]
async fn cluster_on_a_copy_does_not_join_the_running_original() {
    let (original, mut copy) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    original.create_client().put("acme", "key", "original").await.unwrap();
    copy.stop_processes().await;
    std::fs::remove_dir_all(copy.get_path("bucket")).unwrap();
    let bucket_id = original.read_description().bucket.pid.unwrap();
    send_signal(bucket_id, Signal::STOP);
    let mut command = Command::new("cp");
    let status =
        command.arg("-pR").arg(original.get_path("bucket")).arg(copy.get_path("")).status();
    send_signal(bucket_id, Signal::CONT);
    assert!(status.unwrap().success());
    copy.restart_processes().await;

    let read_value = async |cluster: &Cluster| {
        let request = create_get_request("acme", "key", None);
        cluster.create_client().get(request).await.unwrap().value.unwrap()
    };
    assert_eq!(read_value(&copy).await, "original");
    copy.create_client().put("acme", "key", "copy").await.unwrap();
    assert_eq!(read_value(&original).await, "original");
    assert_eq!(read_value(&copy).await, "copy");

    let (tenant, scope) = ("acme".into(), v1::Scope::Read.into());
    let request = v1::CreateTokenRequest { tenant, scope, ..<_>::default() };
    let token = copy.create_client().create_token(request).await.unwrap().token;
    let arguments = ["get", "key", "--tenant=acme", "--token", &token];
    copy.check_command(&arguments).await;
    original.assert_failure(&mut original.create_command(&arguments), "another copy").await;
}

#[tokio::test]
async fn verify_reads_a_copied_directory_although_its_cluster_file_names_the_original() {
    let cluster = Cluster::start(&[]).await;
    std::fs::create_dir_all(cluster.get_path("copy/bucket")).unwrap();
    for name in ["cluster.json", "lock"] {
        std::fs::copy(cluster.get_path(name), cluster.get_path("copy").join(name)).unwrap();
    }
    let mut command = cluster.create_command(&["verify", "--data-dir=copy"]);
    cluster.assert_failure(&mut command, "the bucket holds no store").await;
}

#[tokio::test]
async fn index_of_a_backup_is_rebuilt_beside_its_original() {
    let cluster = Cluster::start(&[]).await;
    cluster.create_client().put("acme", "key", "value").await.unwrap();
    cluster.wait_until_indexed().await;
    cluster.check_command(&["backup", "copy"]).await;
    cluster.check_command(&["rebuild-index", "--data-dir=copy", "--open-backup"]).await;
    cluster.check_command(&["verify", "--data-dir=copy"]).await;
}

#[tokio::test]
async fn rebuild_does_not_open_a_backup_by_default() {
    let cluster = Cluster::start(&[]).await;
    cluster.check_command(&["backup", "copy"]).await;
    let mut command = cluster.create_command(&["rebuild-index", "--data-dir=copy"]);
    cluster.assert_failure(&mut command, "the root holds a backup").await;
    cluster.check_command(&["backup", "copy", "--incremental"]).await;
}
