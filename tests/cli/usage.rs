//! Options that must take effect or be refused, empty arguments, and the modes of files.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::runner::{Cli, RunningCommand, create_rows};

/// Returns each command without subcommands at or below `path`, with its help text.
fn list_commands(cli: &Cli, path: &str) -> Vec<(String, String)> {
    let help = cli.read_text(&format!("{path} --help"));
    let Some((_, section)) = help.split_once("\nCommands:\n") else {
        return vec![(path.trim().to_owned(), help)];
    };
    let lines = section.lines().take_while(|line| !line.is_empty());
    let names = lines.filter_map(|line| line.strip_prefix("  ")?.split(' ').next());
    let names = names.filter(|name| !["", "help"].contains(name));
    names.flat_map(|name| list_commands(cli, &format!("{path} {name}"))).collect()
}

fn get_required_arguments(path: &str) -> &'static str {
    match path {
        "put" => "k v",
        "add" => "n 1",
        "get" | "batch-get" | "delete" => "k",
        "txn" => "--delete k",
        "diff" => "--from 0",
        "import" => "rows.jsonl",
        "audit" => "history.jsonl",
        "restore" => "--prefix k --as-of 0",
        "token create" => "--scope read",
        "token revoke" => "0123456789abcdef",
        "tenant limits" | "tenant retention" => "acme",
        "tenant delete" => "unused --destroy-history",
        "upgrade-format" => "2",
        "fast-log enable" => "s3://a s3://b s3://c",
        "node drain" | "node undrain" => "http://node:7480",
        _ => "",
    }
}

/// The compiler reports an option that no command reads. This test covers those that commands share.
#[tokio::test]
async fn every_command_uses_or_refuses_each_shared_option() {
    let cli = Cli::start().await;
    cli.write_file("rows.jsonl", create_rows(0..1, "v"));
    cli.write_file("history.jsonl", r#"{"through_txid": 0}"#);
    let token = cli.read_text("token create --scope write");
    let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_server.local_addr().unwrap();
    let commands = list_commands(&cli, "");
    assert!(commands.iter().any(|(path, _)| path == "token revoke"));
    for (path, help) in commands {
        let has_option = |name| help.lines().any(|line| line.trim_start().starts_with(name));
        let run_with =
            |options: &str| cli.run(&format!("{path} {} {options}", get_required_arguments(&path)));
        if !has_option("--tenant <") {
            run_with("--tenant other --help").expect_failure(2, "unexpected argument '--tenant'");
        } else if !["token create", "token revoke", "tenant limits"].contains(&&*path) {
            let outcome = run_with(&format!("--tenant other --token {token}"));
            outcome.expect_failure(5, "permission_denied");
        }
        if has_option("--endpoint <") {
            run_with("--token wrong --json").expect_failure(5, r#"{"code":"unauthenticated""#);
            run_with("--cluster absent.json").expect_failure(2, "absent.json");
            run_with("--ca-certificate rows.jsonl").expect_failure(2, "expected an https endpoint");
            let outcome =
                run_with(&format!("--endpoint http://{address} --token t --timeout 50ms"));
            assert!(matches!(outcome.exit_code, Some(7 | 8)), "{path}: {}", outcome.stderr);
        }
    }
}

fn run_with_variable(
    cli: &Cli,
    arguments: &str,
    name: &str,
    value: &str,
) -> crate::runner::Outcome {
    RunningCommand::start(cli.create_command(arguments).env(name, value)).wait_for_exit()
}

#[tokio::test]
async fn naming_a_tenant_never_destroys_the_history_of_all() {
    let cli = Cli::start().await;
    cli.run("retention --tenant x 10s --destroy-history").expect_failure(2, "--tenant");
    run_with_variable(&cli, "retention 10s --destroy-history", "LOGKV_TENANT", "x")
        .expect_failure(2, "every tenant");
    assert_eq!(run_with_variable(&cli, "retention", "LOGKV_TENANT", "x").expect_success(), "90d\n");
}

#[tokio::test]
async fn typed_option_is_refused_also_if_its_variable_has_the_same_value() {
    let cli = Cli::start().await;
    let certificate = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap().cert;
    cli.write_file("ca.pem", certificate.pem());
    for (command, option, variable, value) in [
        ("token create --scope ADMIN --label owner", "--tenant", "LOGKV_TENANT", "acme"),
        ("token list", "--ca-certificate", "LOGKV_CA_CERTIFICATE", "ca.pem"),
    ] {
        run_with_variable(&cli, &format!("{command} {option} {value}"), variable, value)
            .expect_failure(2, &format!("{option} has no effect"));
        run_with_variable(&cli, command, variable, value).expect_success();
    }
    run_with_variable(&cli, "token --ca-certificate ca.pem list", "LOGKV_CA_CERTIFICATE", "ca.pem")
        .expect_failure(2, "--ca-certificate has no effect");
}

#[tokio::test]
async fn stripes_are_refused_for_the_bucket_of_a_local_cluster() {
    let mut cli = Cli::start().await;
    let assert_refusals = |cli: &Cli| {
        for command in ["verify", "rebuild-index"] {
            cli.run(&format!("{command} --bucket-stripes {}", cli.get_node_urls()[0]))
                .expect_failure(2, "--bucket-stripes has no effect");
        }
    };
    assert_refusals(&cli);
    cli.cluster.stop_processes().await;
    assert_refusals(&cli);
}

#[tokio::test]
async fn options_for_a_new_store_are_reported_on_an_existing_one() {
    let mut cli = Cli::start().await;
    cli.cluster.stop_processes().await;
    cli.cluster.options.extend(["--retention=1h", "--shards=3"].map(String::from));
    cli.cluster.restart_processes().await;
    crate::support::wait_until("both options are reported", async || {
        let output = cli.cluster.supervisor.read_output();
        ["--retention applies only", "--shards applies only"]
            .iter()
            .all(|text| output.contains(text))
    })
    .await;
}

#[tokio::test]
async fn empty_argument_widens_nothing() {
    let cli = Cli::start().await;
    let txid = cli.commit_write("txn --put a '' --put b 2");
    for command in ["delete", "restore --as-of 0", "token create --scope write"] {
        cli.run(&format!("{command} --prefix ''")).expect_failure(2, "--prefix is empty");
    }
    cli.run("restore --as-of 0").expect_failure(2, "--prefix");
    for name in ["LOGKV_TENANT", "LOGKV_TOKEN", "LOGKV_ENDPOINT"] {
        run_with_variable(&cli, "delete a", name, "")
            .expect_failure(2, &format!("{name} is empty"));
    }
    let url = format!("{}/v1/tokens", cli.get_node_urls()[0]);
    for (prefix, expected_status) in [(json!(""), 400), (json!(null), 400), (json!("a"), 200)] {
        let request = reqwest::Client::builder().no_proxy().build().unwrap().post(&url);
        let request = request.bearer_auth(cli.cluster.read_description().admin_token);
        let body = json!({"tenant": "acme", "scope": "read", "prefix": prefix});
        assert_eq!(request.json(&body).send().await.unwrap().status(), expected_status);
    }
    let (tenant, scope) = ("acme".into(), logkv_client::v1::Scope::Read.into());
    let request = logkv_client::v1::CreateTokenRequest {
        tenant,
        scope,
        prefix: Some("".into()),
        ..Default::default()
    };
    let error = cli.cluster.create_client().create_token(request).await.unwrap_err();
    assert!(error.message.contains("prefix is empty"), "{error}");
    assert_eq!(cli.read_text("scan --prefix ''"), "a\t\nb\t2\n");

    cli.run("delete --all-keys").expect_success();
    assert_eq!(cli.count_keys(), 0);
    cli.run(&format!("restore --all-keys --as-of {txid}")).expect_success();
    assert_eq!(cli.count_keys(), 2);
}

fn list_descendants(directory: &Path) -> Vec<PathBuf> {
    let paths =
        std::fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| [list_descendants(&path), vec![path]].concat()).collect()
}

#[tokio::test]
async fn no_file_is_accessible_to_other_users() {
    let mut cli = Cli::start().await;
    // The invalid line leaves the import's journal.
    cli.run_with_input("import", create_rows(0..50_001, "v") + "{").expect_failure(2, "resumes");
    cli.run("export -o out.jsonl").expect_success();
    cli.cluster.stop_processes().await;
    let mut paths = list_descendants(&cli.get_path(""));
    // The test itself creates these.
    paths.retain(|path| !["logkv-data", "logs", "up.log"].iter().any(|name| path.ends_with(name)));
    for name in ["out.jsonl", "state", "compute-0.log"] {
        assert!(paths.iter().any(|path| path.ends_with(name)), "{name}");
    }
    for path in paths {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}
