//! Terminals, pipes, help, and how a command finds its cluster.

use std::fs::File;
use std::io::Read;

use logkv_protocol::{RequestId, Timestamp};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
use serde_json::json;

use crate::runner::{Cli, RunningCommand, create_rows};

/// Runs a command with a pseudoterminal as its input and output, and returns what that shows.
fn run_on_terminal(cli: &Cli, arguments: &str) -> String {
    let controller =
        openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    grantpt(&controller).and_then(|()| unlockpt(&controller)).unwrap();
    let path = ptsname(&controller, []).unwrap().into_string().unwrap();
    let open_terminal = || File::options().read(true).write(true).open(&path).unwrap();
    let mut command = cli.create_command(arguments);
    command.stdin(open_terminal()).stdout(open_terminal());
    let mut child = command.stderr(open_terminal()).env("TERM", "xterm").spawn().unwrap();
    drop(command);
    let mut screen = Vec::new();
    // Linux reports the end of a pseudoterminal as an error.
    File::from(controller).read_to_end(&mut screen).ok();
    child.wait().unwrap();
    String::from_utf8(screen).unwrap().replace("\r\n", "\n")
}

#[tokio::test]
async fn stored_control_characters_never_reach_a_terminal() {
    let cli = Cli::start().await;
    let text = "red\u{1b}[31m\u{9b}2J\u{7f}\u{202e}\r";
    cli.import_rows(format!("{}", json!({"key": text, "value": text})));
    cli.run_with_input("put plain", format!("two\nlines {text}")).expect_success();
    let expected = "two\nlines red\\u{1b}[31m\\u{9b}2J\\u{7f}\\u{202e}\\r\n";
    assert_eq!(run_on_terminal(&cli, "get plain"), expected);
    let quoted_key = shlex::try_quote(text).unwrap();
    for command in [
        "get plain",
        &format!("get {quoted_key} --as-of 0"),
        "scan",
        "diff --from 0",
        "history",
        "watch --after 0 --limit 2",
        "export",
        "export --history",
        "delete --prefix r --dry-run",
        "restore --prefix r --as-of 0 --dry-run",
    ] {
        for arguments in [command.to_owned(), format!("{command} --json")] {
            let screen = run_on_terminal(&cli, &arguments);
            assert!(screen.contains("red\\"), "{arguments}: {screen:?}");
            let is_raw = |c: char| (c.is_control() && !"\t\n".contains(c)) || c == '\u{202e}';
            assert!(!screen.contains(is_raw), "{arguments}: {screen:?}");
        }
    }
}

#[tokio::test]
async fn terminal_shows_progress_and_is_not_read_by_accident() {
    let cli = Cli::start().await;
    cli.write_file("rows.jsonl", create_rows(0..5000, "v"));
    let screen = run_on_terminal(&cli, "import rows.jsonl");
    assert!(screen.contains("% ") && screen.contains("imported 5000 rows"), "{screen:?}");
    assert_eq!(cli.run("import rows.jsonl").stderr, "");
    assert!(run_on_terminal(&cli, "export -o out.jsonl").contains("0 rows"));
    assert!(run_on_terminal(&cli, "put key").contains("VALUE is missing"));
}

#[tokio::test]
async fn closed_pipe_ends_a_command_quietly() {
    let cli = Cli::start().await;
    cli.commit_write("put a 1");
    for arguments in [
        "get a",
        "scan",
        "history",
        "watch --after 0 --json",
        "export",
        "status",
        "completions bash",
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let outcome =
            RunningCommand::start(cli.create_command(arguments).stdout(writer)).wait_for_exit();
        assert_eq!((outcome.exit_code, outcome.stderr.as_str()), (Some(0), ""), "{arguments}");
    }
}

#[tokio::test]
async fn cluster_file_supplies_only_its_own_nodes() {
    let cli = Cli::start().await;
    let (url, token) = (&cli.get_node_urls()[0], cli.cluster.read_description().admin_token);
    cli.commit_write("put a default");
    cli.commit_write(&format!("put a acme --endpoint {url}/ --tenant acme"));
    let mut command = cli.create_command("get a");
    command.env("LOGKV_CLUSTER", "absent.json");
    command.envs([("LOGKV_ENDPOINT", &**url), ("LOGKV_TOKEN", &token), ("LOGKV_TENANT", "acme")]);
    assert_eq!(RunningCommand::start(&mut command).wait_for_exit().expect_success(), "acme");
    cli.run("get a --cluster absent.json")
        .expect_failure(2, "--endpoint (LOGKV_ENDPOINT) is not set");
    cli.run("get a --token wrong").expect_failure(5, "unauthenticated");
    cli.run("get a --tenant Acme").expect_failure(2, r#"tenant "Acme" does not match"#);
    cli.run("get a --ca-certificate absent.pem").expect_failure(1, "absent.pem");

    let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let command = format!("get a --endpoint http://{}", silent_server.local_addr().unwrap());
    cli.run(&command).expect_failure(2, "--token (LOGKV_TOKEN) is not set");
    cli.run(&format!("{command} --token any --timeout 200ms")).expect_failure(7, "unavailable");
}

#[tokio::test]
async fn stopped_cluster_is_named_as_the_cause() {
    let mut cli = Cli::start().await;
    cli.cluster.stop_processes().await;
    cli.run("status").expect_failure(7, "is not running; start it with `logkv up`");
}

#[tokio::test]
async fn repeated_write_to_a_stopped_cluster_is_undecided() {
    let mut cli = Cli::start().await;
    cli.cluster.stop_processes().await;
    let request_id = RequestId::new(Timestamp::from(std::time::SystemTime::now()), 7);
    for command in [
        "put key 1",
        "add key 1",
        "delete key",
        "txn --put key 1",
        "tenant delete acme --destroy-history",
    ] {
        cli.run(command).expect_failure(7, "is not running");
        cli.run(&format!("{command} --request-id {request_id}"))
            .expect_failure(8, "is not running");
    }
}

#[tokio::test]
async fn repeated_write_to_a_restarting_cluster_is_undecided() {
    let cli = Cli::start().await;
    let request_id = RequestId::new(Timestamp::from(std::time::SystemTime::now()), 7);
    let command = format!("add key 1 --request-id {request_id}");
    cli.run(&command).expect_success();
    // A starting `logkv up` holds the lock, and has removed this file.
    std::fs::remove_file(cli.get_path("logkv-data/cluster.json")).unwrap();
    cli.run(&command).expect_failure(8, "is not ready");
    cli.run("add key 1").expect_failure(7, "is not ready");
}

#[tokio::test]
async fn help_hides_the_token_and_completions_name_the_commands() {
    let cli = Cli::start().await;
    let child =
        RunningCommand::start(cli.create_command("get --help").env("LOGKV_TOKEN", "secret-token"));
    let help = child.wait_for_exit().expect_success().to_owned();
    assert!(help.contains("logkv get config/color --as-of -24h") && !help.contains("secret-token"));
    for shell in ["bash", "zsh", "fish"] {
        assert!(cli.read_text(&format!("completions {shell}")).contains("restore"), "{shell}");
    }
}
