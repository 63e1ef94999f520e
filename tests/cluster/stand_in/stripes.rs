//! One store on several bucket processes.

use rustix::process::Signal;

use crate::support::{Cluster, Process, Workload, create_bucket_variables, create_command};

#[tokio::test]
async fn striped_store_survives_restarts_and_refuses_another_stripe_list() {
    let directory = tempfile::tempdir().unwrap();
    let mut variables = create_bucket_variables("http://127.0.0.1:0", "secret");
    let (mut buckets, mut urls) = (Vec::new(), Vec::new());
    for index in 0..4 {
        let path = directory.path().join(index.to_string());
        let mut command =
            create_command(&["bucket", "--listen=127.0.0.1:0", "--profile=instant", "--threads=1"]);
        command
            .arg("--data-dir")
            .arg(&path)
            .envs(&variables)
            .env("LOGKV_ADMIN_TOKEN", "admin-token-of-the-stripe");
        urls.push(
            buckets
                .push_mut(Process::start(&mut command, &path.join("output")))
                .wait_for_address()
                .await,
        );
    }
    variables.insert("AWS_ENDPOINT_URL".into(), urls[0].clone());
    variables.insert("LOGKV_BUCKET_STRIPES".into(), urls[..3].join(","));
    let mut cluster =
        Cluster::start_on_bucket("--bucket-url=s3://logkv".into(), variables, &[]).await;
    let workload = Workload::start(&cluster).await;
    cluster.restart_process(cluster.get_active_sequencer().await.pid, Signal::KILL).await;
    let ledger = workload.finish_traffic(&cluster).await;
    cluster.wait_until_indexed().await;
    cluster.restart_cold().await;
    ledger.verify_nodes(&cluster).await;
    for index in 0..3 {
        assert!(
            directory.path().join(format!("{index}/objects/log")).is_dir(),
            "stripe {index} has no segment"
        );
    }

    let output = cluster.create_command(&["verify", "--bucket-url=s3://logkv"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let arguments = ["sequencer", "--listen=127.0.0.1:0", "--threads=1"];
    for (indexes, expected) in [
        (&[0, 2, 1][..], "an endpoint holds stripe"),
        (&[0, 1], "holds stripe 1 of 3; expected stripe 1 of 2"),
        (&[0, 1, 3], "a stripe is empty"),
        (&[3, 1, 2], "the first stripe is empty"),
    ] {
        let stripes: Vec<_> = indexes.iter().map(|index| urls[*index].as_str()).collect();
        cluster
            .assert_failure(
                cluster.create_command(&arguments).env("LOGKV_BUCKET_STRIPES", stripes.join(",")),
                expected,
            )
            .await;
    }
    cluster
        .assert_failure(
            cluster.create_command(&arguments).env_remove("LOGKV_BUCKET_STRIPES"),
            "object store is corrupt",
        )
        .await;
}
