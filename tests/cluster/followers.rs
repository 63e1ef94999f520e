//! Copies between two servers with their own credentials. The second is always a stand-in.

use std::collections::BTreeMap;
use std::process::Command;

use logkv_log::copy::CopyRecord;
use logkv_storage::envelope::Stored;
use object_store::ObjectStoreExt;
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Cluster, Process, read_history, send_signal, wait_until};

const TENANTS: [&str; 3] = ["a", "b", "c"];

/// A cluster, and the path of a root below its own.
type Root<'a> = (&'a Cluster, &'a str);

fn get_url((cluster, path): Root<'_>) -> String {
    cluster.read_description().bucket.store_url + path
}

fn create_command(root: Root<'_>, arguments: &[&str]) -> Command {
    let mut command = root.0.create_command(arguments);
    command.args(["--json", "--bucket-url", &get_url(root)]);
    command.envs(root.0.read_description().bucket.environment);
    command
}

fn create_backup_command(source: Root<'_>, destination: Root<'_>, option: &str) -> Command {
    let mut command = create_command(source, &["backup", &get_url(destination), option]);
    let variables = destination.0.read_description().bucket.environment.into_iter();
    command.envs(variables.map(|(name, value)| (format!("LOGKV_DESTINATION_{name}"), value)));
    command.arg("--deletion-delay=0s");
    command
}

async fn run_command(mut command: Command) -> Value {
    let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

async fn write_keys(cluster: &Cluster) -> u64 {
    let (client, mut txid) = (cluster.create_client(), 0);
    for (index, tenant) in TENANTS.iter().cycle().enumerate().take(60) {
        txid = client.put(*tenant, (index % 7).to_string(), txid.to_string()).await.unwrap().txid;
    }
    txid
}

async fn wait_for_copied_txid(destination: &Cluster, txid: u64) {
    let read_record = async || {
        let path = destination.list_objects("standby/copy/records").await.into_iter().next()?;
        let bytes = destination.open_store().get(&path).await.ok()?.bytes().await.unwrap();
        Some(CopyRecord::decode(path.as_ref().strip_prefix("standby/")?, &bytes).unwrap())
    };
    let is_current = |record: CopyRecord| record.base.is_some() && record.head.last_txid.0 >= txid;
    wait_until("the copy has the txid", async || read_record().await.is_some_and(is_current)).await;
}

#[tokio::test]
async fn store_is_followed_to_another_server_and_restored_from_there_in_parts() {
    let (source, other) = tokio::join!(
        Cluster::start(&[]),
        Cluster::start_on_bucket("--bucket-profile=instant".into(), BTreeMap::new(), &[])
    );
    let (original, standby, restored) =
        ((&source, ""), (&other, "/standby"), (&source, "/restored"));
    let txid = write_keys(&source).await;
    assert_eq!(
        run_command(create_backup_command(original, standby, "--incremental")).await["txid"],
        txid
    );
    for signal in [Signal::KILL, Signal::TERM] {
        let mut command = create_backup_command(original, standby, "--follow");
        let mut follower = Process::start(&mut command, &source.get_path("follower-output"));
        wait_for_copied_txid(&other, write_keys(&source).await).await;
        source.wait_for_standby().await;
        source.check_command(&["handoff"]).await;
        wait_for_copied_txid(&other, write_keys(&source).await).await;
        send_signal(follower.get_id(), signal);
        assert_eq!(follower.wait_for_exit().await.success(), signal == Signal::TERM);
    }
    let txid = write_keys(&source).await;
    source.wait_until_indexed().await;
    run_command(create_backup_command(original, standby, "--incremental")).await;

    for (part, expected) in [("--part=2/2", 0), ("--part=1/2", txid)] {
        assert_eq!(
            run_command(create_backup_command(standby, restored, part)).await["txid"],
            expected
        );
    }
    for (part, is_last) in [("--part=2/2", false), ("--part=1/2", true)] {
        let report =
            run_command(create_command(restored, &["verify", part, "--state-dir=state"])).await;
        assert_eq!(report["compared_delta_count"] != 0, is_last, "{report}");
        assert_eq!(source.get_path("state").read_dir().unwrap().count() == 0, is_last);
    }
    let (option, variables) = (
        format!("--bucket-url={}", get_url(restored)),
        source.read_description().bucket.environment,
    );
    let cluster = Cluster::start_on_bucket(option, variables, &[]).await;
    for tenant in TENANTS {
        let expected = read_history(&source.create_client(), tenant, "", 0).await.unwrap();
        assert_eq!(expected.len(), 120);
        assert_eq!(read_history(&cluster.create_client(), tenant, "", 0).await.unwrap(), expected);
    }
}
