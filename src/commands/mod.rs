//! The commands that are clients of a running cluster.

mod admin;
mod admin_history;
mod aggregate;
mod bulk;
mod changes;
mod connection;
mod digests;
mod failure;
mod fast_log;
mod format;
mod input;
mod keys;
mod nodes;
mod output;
mod pages;
mod parameters;
mod status;
mod tenant_listing;
mod tenant_usage;
mod tenants;
mod tokens;

use std::process::ExitCode;

pub use bulk::create_progress;
use clap::{Args, Subcommand};
use connection::{Connection, ConnectionArguments, TenantOption};
pub use failure::{report_error, report_usage_error};
pub use fast_log::format_limits as format_fast_log_limits;
use logkv_protocol::RequestId;
pub use output::{escape_text, print_bytes, print_json, print_line};

/// The threads that run the client's connections. The command itself runs on the main thread, so
/// it may block on its input and output without stalling them.
const WORKER_THREAD_COUNT: usize = 2;

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Write one key
    #[command(after_help = keys::PUT_EXAMPLES)]
    Put(TenantInvocation<keys::PutArguments>),
    /// Add to a key's integer value atomically
    #[command(after_help = keys::ADD_EXAMPLES)]
    Add(TenantInvocation<keys::AddArguments>),
    /// Read one key, now or in the past
    #[command(after_help = keys::GET_EXAMPLES)]
    Get(TenantInvocation<keys::GetArguments>),
    /// Read several keys at one snapshot
    #[command(after_help = pages::BATCH_GET_EXAMPLES)]
    BatchGet(TenantInvocation<pages::BatchGetArguments>),
    /// Delete one key, or every key under a prefix
    #[command(after_help = keys::DELETE_EXAMPLES)]
    Delete(TenantInvocation<keys::DeleteArguments>),
    /// Write several keys atomically, if every condition holds
    #[command(after_help = keys::TRANSACTION_EXAMPLES)]
    Txn(TenantInvocation<keys::TransactionArguments>),
    /// List the keys under a prefix, now or in the past
    #[command(after_help = pages::SCAN_EXAMPLES)]
    Scan(TenantInvocation<pages::ScanArguments>),
    /// List the keys whose values differ between two points
    #[command(after_help = pages::DIFF_EXAMPLES)]
    Diff(TenantInvocation<pages::DiffArguments>),
    /// Count the keys under a prefix, and sum a number in their values
    #[command(after_help = aggregate::EXAMPLES)]
    Aggregate(TenantInvocation<aggregate::AggregateArguments>),
    /// Follow the changes of a key or a prefix
    #[command(after_help = changes::WATCH_EXAMPLES)]
    Watch(TenantInvocation<changes::WatchArguments>),
    /// List the past changes of a key or a prefix
    #[command(after_help = changes::HISTORY_EXAMPLES)]
    History(TenantInvocation<changes::HistoryArguments>),
    /// Follow the changes of all tenants
    #[command(after_help = changes::FEED_EXAMPLES)]
    Changes(Invocation<changes::FeedArguments>),
    /// Write the keys and values of a JSON file, or of a Consul or etcd dump
    #[command(after_help = bulk::import::EXAMPLES)]
    Import(TenantInvocation<bulk::import::ImportArguments>),
    /// Save a snapshot or the history as JSON Lines
    #[command(after_help = bulk::export::EXAMPLES)]
    Export(TenantInvocation<bulk::export::ExportArguments>),
    /// Compare every transaction or key of an export with the store, or with a signed digest
    #[command(after_help = bulk::audit::EXAMPLES)]
    Audit(TenantInvocation<bulk::audit::AuditArguments>),
    /// Sign a hash of the transactions in a range
    #[command(after_help = digests::EXAMPLES)]
    Digest(TenantInvocation<digests::DigestArguments>),
    /// List the keys that verify digests, the current one first
    PublicKeys(Invocation<digests::PublicKeysArguments>),
    /// Return the keys under a prefix to an earlier state
    #[command(after_help = bulk::restore::EXAMPLES)]
    Restore(TenantInvocation<bulk::restore::RestoreArguments>),
    /// Create, list or revoke tokens
    #[command(after_help = tokens::TOKEN_EXAMPLES)]
    Token(Invocation<tokens::TokenArguments>),
    /// List the tenants, set a tenant's limits or retention, or delete one
    #[command(after_help = admin::TENANT_EXAMPLES)]
    Tenant(Invocation<admin::TenantArguments>),
    /// List who changed a setting, token, tenant or node, and when
    #[command(after_help = admin_history::EXAMPLES)]
    AdminHistory(Invocation<admin_history::AdminHistoryArguments>),
    /// Describe the cluster and name what is wrong
    #[command(after_help = status::EXAMPLES)]
    Status(Invocation<status::StatusArguments>),
    /// Drain compute nodes before their removal, or cancel that
    #[command(after_help = nodes::EXAMPLES)]
    Node(Invocation<nodes::NodeArguments>),
    /// Make a standby the active sequencer
    Handoff(Invocation<admin::HandoffArguments>),
    /// Show or change how long history is kept
    #[command(after_help = admin::RETENTION_EXAMPLES)]
    Retention(Invocation<admin::RetentionArguments>),
    /// Commit in milliseconds on three zonal buckets, or on the standard bucket again
    #[command(after_help = fast_log::EXAMPLES)]
    FastLog(Invocation<fast_log::FastLogArguments>),
    /// Make the store write a newer format, after which earlier releases cannot open it
    UpgradeFormat(Invocation<format::UpgradeFormatArguments>),
}

/// A command's own arguments, and those that all client commands share.
#[derive(Args)]
pub struct Invocation<T: Args> {
    #[command(flatten)]
    arguments: T,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl<T: Args> Invocation<T> {
    fn run_with(
        self,
        matches: &clap::ArgMatches,
        command: impl AsyncFnOnce(&Connection, T) -> anyhow::Result<()>,
    ) -> ExitCode {
        let is_json = self.connection.json;
        let run_command = || {
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(WORKER_THREAD_COUNT)
                .enable_all()
                .build()?;
            let result = runtime.block_on(async {
                let is_certificate_typed = crate::usage::is_option_typed(matches, "ca_certificate");
                let connection =
                    self.connection.connect(find_request_id(matches), is_certificate_typed)?;
                command(&connection, self.arguments).await
            });
            runtime.shutdown_background();
            result
        };
        report_outcome(run_command(), is_json)
    }
}

fn report_outcome(outcome: anyhow::Result<()>, is_json: bool) -> ExitCode {
    outcome.map_or_else(|error| report_error(&error, is_json), |()| ExitCode::SUCCESS)
}

/// The arguments of a command that works on one tenant's keys.
#[derive(Args)]
pub struct TenantInvocation<T: Args> {
    #[command(flatten)]
    invocation: Invocation<T>,
    #[command(flatten)]
    option: TenantOption,
}

impl<T: Args> TenantInvocation<T> {
    fn run_with(
        self,
        matches: &clap::ArgMatches,
        command: impl AsyncFnOnce(&Connection, T) -> anyhow::Result<()>,
    ) -> ExitCode {
        let Self { invocation, option } = self;
        invocation.run_with(matches, async move |connection, arguments| {
            command(&connection.select_tenant(option.tenant)?, arguments).await
        })
    }
}

/// Returns the `--request-id` of the innermost subcommand, if it has that option.
fn find_request_id(matches: &clap::ArgMatches) -> Option<RequestId> {
    match matches.subcommand() {
        Some((_, matches)) => find_request_id(matches),
        None => matches.try_get_one("request_id").ok()?.copied(),
    }
}

/// Runs `command`, which was parsed from `matches`, and reports its error if it fails.
pub fn run_client_command(command: ClientCommand, matches: &clap::ArgMatches) -> ExitCode {
    use ClientCommand::*;
    match command {
        Put(invocation) => invocation.run_with(matches, keys::put_key),
        Add(invocation) => invocation.run_with(matches, keys::add_to_key),
        Get(invocation) => invocation.run_with(matches, keys::get_key),
        Delete(invocation) => invocation.run_with(matches, keys::delete_keys),
        Txn(invocation) => invocation.run_with(matches, keys::run_transaction),
        BatchGet(invocation) => invocation.run_with(matches, pages::get_keys),
        Scan(invocation) => invocation.run_with(matches, pages::scan_keys),
        Diff(invocation) => invocation.run_with(matches, pages::diff_keys),
        Aggregate(invocation) => invocation.run_with(matches, aggregate::aggregate_keys),
        Watch(invocation) => invocation.run_with(matches, changes::watch_changes),
        History(invocation) => invocation.run_with(matches, changes::print_history),
        Changes(invocation) => invocation.run_with(matches, changes::follow_feed),
        Import(invocation) => invocation.run_with(matches, bulk::import::import_rows),
        Export(invocation) => invocation.run_with(matches, bulk::export::export_rows),
        Audit(TenantInvocation { invocation, option })
            if !invocation.arguments.public_key.is_empty() =>
        {
            let is_json = invocation.connection.json;
            report_outcome(
                bulk::audit_offline(invocation.arguments, option.tenant, is_json),
                is_json,
            )
        }
        Digest(invocation) => invocation.run_with(matches, digests::print_digest),
        PublicKeys(invocation) => invocation.run_with(matches, digests::print_public_keys),
        Audit(invocation) => invocation.run_with(matches, bulk::audit::audit_export),
        Restore(invocation) => invocation.run_with(matches, bulk::restore::restore_prefix),
        Token(invocation) => invocation.run_with(matches, tokens::manage_tokens),
        Tenant(invocation) => invocation.run_with(matches, admin::manage_tenants),
        AdminHistory(invocation) => {
            invocation.run_with(matches, admin_history::print_admin_history)
        }
        Status(invocation) => invocation.run_with(matches, status::print_status),
        Node(invocation) => invocation.run_with(matches, nodes::manage_nodes),
        Handoff(invocation) => invocation.run_with(matches, admin::request_handoff),
        Retention(invocation) => invocation.run_with(matches, admin::manage_retention),
        FastLog(invocation) => invocation.run_with(matches, fast_log::switch_fast_log),
        UpgradeFormat(invocation) => invocation.run_with(matches, format::upgrade_format),
    }
}
