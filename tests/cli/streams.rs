//! Standard output and standard error that are closed, full or never read.

use std::fs::File;
use std::io::{PipeReader, Read, Write};
use std::os::fd::OwnedFd;
use std::process::Command;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::Signal;

use crate::runner::{Cli, RunningCommand};
use crate::support::{Description, create_command, send_signal, wait_for_value, wait_until};

/// Returns each stream with the reader that must stay open, if any.
fn create_faulty_streams() -> [(OwnedFd, Option<PipeReader>); 3] {
    let (reader, mut full_pipe) = std::io::pipe().unwrap();
    fcntl_setfl(&full_pipe, OFlags::NONBLOCK).unwrap();
    while full_pipe.write(&[0; 4096]).is_ok() {}
    fcntl_setfl(&full_pipe, OFlags::empty()).unwrap();
    let closed_pipe = std::io::pipe().unwrap().1;
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    [(closed_pipe.into(), None), (full_device.into(), None), (full_pipe.into(), Some(reader))]
}

fn start_on_stream(command: &mut Command, stream: &OwnedFd) -> RunningCommand {
    command.stdout(stream.try_clone().unwrap()).stderr(stream.try_clone().unwrap());
    RunningCommand::start(command)
}

fn stop_process(process: RunningCommand) {
    send_signal(process.id(), Signal::TERM);
    process.wait_for_exit().expect_success();
}

#[tokio::test]
async fn servers_join_hand_off_and_stop() {
    for (stream, _reader) in create_faulty_streams() {
        let cli = Cli::start_with(&["--sequencers=1", "--compute-nodes=1"]).await;
        let servers = ["compute", "sequencer"].map(|role| {
            let arguments = [role, "--listen=127.0.0.1:0", "--threads=2", "--log-level=debug"];
            start_on_stream(&mut cli.cluster.create_command(&arguments), &stream)
        });
        let standby_address = cli.cluster.wait_for_standby().await.standby_addresses.remove(0);
        let status =
            cli.cluster.wait_for_status("the node joins", |status| status.nodes.len() == 2).await;
        assert_eq!(cli.run("handoff --json").parse_json()["sequencer_address"], standby_address);
        let token = cli.cluster.read_description().admin_token;
        for node in status.nodes {
            cli.commit_write(&format!("put a 1 --direct --endpoint {} --token {token}", node.url));
        }
        servers.into_iter().for_each(stop_process);
    }
}

#[tokio::test]
async fn supervisor_restarts_a_process_and_stops() {
    for (stream, _reader) in create_faulty_streams() {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut command =
            create_command(&["up", "--port=0", "--threads=2", "--bucket-profile=instant"]);
        let supervisor = start_on_stream(command.arg("--data-dir").arg(directory.path()), &stream);
        let read_process_id = async || {
            let text = std::fs::read(directory.path().join("cluster.json")).ok()?;
            Some(serde_json::from_slice::<Description>(&text).unwrap().compute_nodes[0].pid)
        };
        let process_id = wait_for_value("the cluster is ready", &read_process_id).await;
        send_signal(process_id, Signal::KILL);
        wait_until("the node restarts", async || read_process_id().await != Some(process_id)).await;
        stop_process(supervisor);
    }
}

#[tokio::test]
async fn standard_error_changes_no_exit_code() {
    let cli = Cli::start_with(&["--sequencers=1"]).await;
    let streams = create_faulty_streams();
    for (stream, _) in &streams {
        for (arguments, expected) in
            [("delete --prefix a", 0), ("get a", 3), ("get", 2), ("check absent.jsonl", 1)]
        {
            let mut command = cli.create_command(arguments);
            let child = RunningCommand::start(command.stderr(stream.try_clone().unwrap()));
            assert_eq!(child.wait_for_exit().exit_code, Some(expected), "{arguments}");
        }
    }
    for (stream, _) in &streams[..2] {
        let child = start_on_stream(&mut cli.create_command("status --check"), stream);
        assert_eq!(child.wait_for_exit().exit_code, Some(9));
    }
}

#[tokio::test]
async fn idle_watch_ends_when_its_reader_does() {
    let cli = Cli::start().await;
    cli.commit_write("put a 1");
    let mut watch = cli.spawn("watch --after 0");
    watch.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    watch.wait_for_exit().expect_success();
}
