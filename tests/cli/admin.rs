//! `token`, `tenant`, `status`, `handoff` and `retention`.

use serde_json::json;

use crate::runner::Cli;
use crate::support::wait_until;

#[tokio::test]
async fn tokens_are_scoped_and_revocable() {
    let cli = Cli::start().await;
    let token = cli.read_text("token create --tenant acme --scope write --prefix app/ --ttl 1h");
    let as_writer = |command: &str| cli.run(&format!("{command} --token {token}"));
    as_writer("put app/a 1 --tenant acme").expect_success();
    for command in ["put other 1 --tenant acme", "get app/a --tenant other", "status", "tenant"] {
        as_writer(command).expect_failure(5, "permission_denied");
    }
    let created = cli.run("token create --tenant acme --scope read --json").parse_json();
    let (reader, reader_id) = (&created["token"], &created["token_id"]);
    let as_reader = |command: &str| cli.run(&format!("{command} --tenant acme --token {reader}"));
    assert_eq!(as_reader("get app/a").expect_success(), "1");
    as_reader("delete app/a").expect_failure(5, "permission_denied");

    cli.run_with_input("token revoke", &token).expect_success();
    cli.run(&format!("token revoke {reader_id}")).expect_success();
    wait_until("both tokens are refused", async || {
        let outcomes = [as_writer("get app/a --tenant acme"), as_reader("get app/a")];
        outcomes.iter().all(|outcome| outcome.stderr.contains("unauthenticated"))
    })
    .await;
}

#[tokio::test]
async fn history_shows_the_label_of_a_revoked_token() {
    let cli = Cli::start().await;
    let token = cli.read_text("token create --tenant acme --scope write --label billing\u{1b}");
    cli.run(&format!("put a 1 --tenant acme --token {token}")).expect_success();
    cli.run("token revoke --tenant acme").expect_failure(2, "--all");
    cli.run("token revoke --tenant acme --all").expect_success();
    cli.run("token create --all-tenants --tenant acme --scope read").expect_failure(2, "--tenant");
    let reader = cli.read_text("token create --all-tenants --scope read");
    for command in ["token list --tenant acme", "history --tenant acme --writers"] {
        let text = cli.read_text(&format!("{command} --token {reader}"));
        assert!(text.contains("billing") && !text.contains('\u{1b}'), "{text}");
    }
    let text = cli.read_text("history --tenant acme --writers --json");
    assert!(text.contains(r#""writer_label":"billing\u001b""#), "{text}");
    let tokens = &cli.run("token list --json").parse_json()["tokens"];
    assert_eq!([&tokens[0]["tenant"], &tokens[1]["is_revoked"]], [&json!("*"), &json!(true)]);
    wait_until("the status names the tenant", async || {
        cli.read_text("status")
            .split_once("BUSIEST TENANT")
            .is_some_and(|(_, rest)| rest.contains("acme"))
    })
    .await;
}

#[tokio::test]
async fn tenant_limits_change_one_at_a_time() {
    let cli = Cli::start().await;
    cli.run("tenant limits acme --writes-per-s 500 --watch-count 3").expect_success();
    cli.run("tenant limits --tenant acme --reads-per-s 900 --watch-count unlimited")
        .expect_success();
    let limits = json!({"writes_per_s": 500, "reads_per_s": 900, "watch_count": null, "storage_bytes": null});
    assert_eq!(cli.run("tenant limits acme --json").parse_json(), limits);
    cli.run("tenant limits --writes-per-s 1").expect_failure(2, "the tenant is missing");

    cli.commit_write("put a 1 --tenant zeta");
    let txid = cli.commit_write("txn --put a 1 --put b 2 --tenant acme");
    let tenants = cli.run("tenant list --json").parse_json()["tenants"].clone();
    assert_eq!([&tenants[0]["tenant"], &tenants[1]["tenant"]], ["acme", "zeta"]);
    assert_eq!(tenants[0]["limits"], limits);
    let table = cli.read_text("tenant");
    let row: Vec<&str> = table.lines().nth(1).unwrap().split_whitespace().collect();
    assert_eq!(row[..2], ["acme", "2"]);
    assert_eq!(row[4..], [&txid.to_string(), "500", "900", "unlimited", "unlimited"]);
}

#[tokio::test]
async fn handoff_changes_the_sequencer_in_the_status() {
    let cli = Cli::start().await;
    wait_until("the cluster is healthy", async || cli.run("status --check").exit_code == Some(0))
        .await;
    let text = cli.read_text("status --shards");
    assert!(text.starts_with("healthy\n") && text.contains("WATERMARK"), "{text}");
    assert!(cli.get_node_urls().iter().all(|url| text.contains(url)), "{text}");
    let before = cli.run("status --json").parse_json();
    let after = cli.run("handoff --json").parse_json();
    assert_eq!(after["sequencer_address"], before["standby_addresses"][0]);
    assert!(after["epoch"].as_u64() > before["epoch"].as_u64());
}

#[tokio::test]
async fn status_names_a_missing_standby() {
    let cli = Cli::start_with(&["--sequencers", "1"]).await;
    assert!(cli.read_text("status").contains("problem: no standby sequencer is connected\n"));
    cli.run("status --check").expect_failure(9, "problem");
    cli.run("handoff").expect_failure(2, "no standby");
}

#[tokio::test]
async fn shortening_the_retention_needs_confirmation() {
    let cli = Cli::start().await;
    let [old_txid, _] = ["put a old", "put a new"].map(|command| cli.commit_write(command));
    assert_eq!(cli.read_text("retention"), "90d\n");
    cli.run("retention 180d").expect_success();
    cli.run("retention 2s").expect_failure(2, "--destroy-history");
    assert_eq!(cli.read_text("retention"), "180d\n");
    cli.run("retention 2s --destroy-history").expect_success();
    assert_eq!(cli.run("retention --json").parse_json(), json!({"retention_ms": 2000}));
    let old_read = format!("get a --as-of {old_txid}");
    wait_until("the old version expires", async || cli.run(&old_read).exit_code != Some(0)).await;
    cli.run(&old_read).expect_failure(6, "history_expired");
    assert_eq!(cli.read_text("get a"), "new");
}
