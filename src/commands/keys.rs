//! `put`, `add`, `get`, `delete` and `txn`: one request each.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use logkv_protocol::limits::{MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES};
use logkv_protocol::{Error, ErrorCode, RequestId, json, parse_duration, v1};

use super::bulk::restore::delete_prefix;
use super::connection::Connection;
use super::input::{Input, get_max_json_bytes};
use super::output::{escape_field, print_json_text, print_value};
use super::parameters::SnapshotArguments;

pub const PUT_EXAMPLES: &str = "Examples:
  logkv put config/color blue
  logkv put images/logo < logo.png
  logkv put locks/deploy job-17 --if-absent --ttl 30s
  logkv put config/color green --if-txid 42";

pub const ADD_EXAMPLES: &str = "Examples:
  logkv add visits 1
  logkv add stock/sku-7 -2 --min 0

It prints the new value. If that would be out of bounds, it writes nothing and the exit code is 4.";

pub const GET_EXAMPLES: &str = "Examples:
  logkv get config/color
  logkv get config/color --as-of -24h
  logkv get images/logo > logo.png";

pub const DELETE_EXAMPLES: &str = "Examples:
  logkv delete config/color
  logkv delete --prefix cache/ --dry-run
  logkv delete --prefix cache/

--prefix writes ordinary transactions. If it is interrupted, run it again.
A key that is written meanwhile is kept and listed, and the exit code is 4.";

pub const TRANSACTION_EXAMPLES: &str = r#"Examples:
  logkv txn --if accounts/a 42 --put accounts/a 90 --put accounts/b 110 --delete holds/a
  logkv txn --if-unchanged bookings/ 42 --put bookings/ada confirmed
  logkv txn --add orders/count 1 --put orders/17 paid
  echo '{"conditions": [{"key": "a", "txid": 0}],
         "mutations": [{"op": "put", "key": "a", "value": "1"}]}' | logkv txn"#;

#[derive(Args)]
pub struct PutArguments {
    /// 1 to 1,024 bytes of UTF-8
    key: String,
    /// Up to 1 MiB; read exactly from standard input if it is omitted or `-`
    #[arg(allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Read the value from this file
    #[arg(long, conflicts_with = "value")]
    file: Option<PathBuf>,
    /// Write only if the key has no value
    #[arg(long, conflicts_with = "if_txid")]
    if_absent: bool,
    #[command(flatten)]
    expiry: ExpiryArguments,
    #[command(flatten)]
    write: KeyWriteArguments,
}

#[derive(Args)]
#[command(allow_negative_numbers = true)]
pub struct AddArguments {
    /// A key whose value is a decimal 64-bit integer; an absent key is 0
    key: String,
    /// The integer to add
    delta: i64,
    /// Write only if the result is at least this
    #[arg(long)]
    min: Option<i64>,
    /// Write only if the result is at most this
    #[arg(long)]
    max: Option<i64>,
    #[command(flatten)]
    expiry: ExpiryArguments,
    #[command(flatten)]
    write: KeyWriteArguments,
}

#[derive(Args)]
struct ExpiryArguments {
    /// Delete the key after this duration, such as 30s, unless it is written again
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    ttl: Option<Duration>,
}

impl ExpiryArguments {
    fn apply_to(self, mutation: v1::Mutation) -> v1::Mutation {
        self.ttl.into_iter().fold(mutation, v1::Mutation::with_ttl)
    }
}

#[derive(Args)]
struct KeyWriteArguments {
    /// Write only if this transaction wrote the key's current value
    #[arg(long, value_name = "TXID")]
    if_txid: Option<u64>,
    #[command(flatten)]
    retry: RetryArguments,
}

#[derive(Args)]
struct RetryArguments {
    /// Repeat a write whose outcome is unknown; it is applied at most once
    #[arg(long, value_name = "UUID")]
    request_id: Option<RequestId>,
}

#[derive(Args)]
pub struct GetArguments {
    /// The key to read
    key: String,
    #[command(flatten)]
    snapshot: SnapshotArguments,
}

#[derive(Args)]
pub struct DeleteArguments {
    /// The key to delete
    #[arg(required_unless_present_any = ["prefix", "all_keys"])]
    key: Option<String>,
    /// Delete every key that starts with this text
    #[arg(long, conflicts_with_all = ["key", "if_txid", "request_id"])]
    prefix: Option<String>,
    /// Delete every key of the tenant
    #[arg(long, conflicts_with_all = ["key", "prefix", "if_txid", "request_id"])]
    all_keys: bool,
    /// With --prefix or --all-keys: list the keys and delete nothing
    #[arg(long, conflicts_with = "key")]
    dry_run: bool,
    #[command(flatten)]
    write: KeyWriteArguments,
}

#[derive(Args)]
pub struct TransactionArguments {
    /// A JSON object with `conditions` and `mutations` [default: standard input]
    #[arg(conflicts_with_all = ["put", "add", "delete", "conditions", "if_unchanged"])]
    file: Option<PathBuf>,
    /// Write a key
    #[arg(long, num_args = 2, value_names = ["KEY", "VALUE"], allow_hyphen_values = true)]
    #[arg(value_parser = parse_operand)]
    put: Vec<String>,
    /// Add an integer to a key, and print the result
    #[arg(long, num_args = 2, value_names = ["KEY", "DELTA"], allow_negative_numbers = true)]
    add: Vec<String>,
    /// Delete a key
    #[arg(long, value_name = "KEY")]
    delete: Vec<String>,
    /// Require that TXID wrote the key's current value, or with 0 that it has none
    #[arg(long = "if", num_args = 2, value_names = ["KEY", "TXID"])]
    conditions: Vec<String>,
    /// Require that no key under PREFIX was put or deleted after TXID, such as that of a scan
    #[arg(long, num_args = 2, value_names = ["PREFIX", "TXID"])]
    if_unchanged: Vec<String>,
    #[command(flatten)]
    retry: RetryArguments,
}

pub async fn put_key(connection: &Connection, arguments: PutArguments) -> Result<()> {
    let PutArguments { key, value, file, if_absent, expiry, mut write } = arguments;
    let value = match value {
        Some(value) if value != "-" => value.into_encoded_bytes(),
        _ => {
            let path = value.as_deref().map(Path::new).or(file.as_deref());
            Input::open(path, "VALUE")?.read_all(MAX_VALUE_BYTES)?
        }
    };
    write.if_txid = write.if_txid.or(if_absent.then_some(0));
    write_key(connection, expiry.apply_to(v1::Mutation::put(key, value)), write).await
}

pub async fn add_to_key(connection: &Connection, arguments: AddArguments) -> Result<()> {
    let AddArguments { key, delta, min, max, expiry, write } = arguments;
    let mutation = expiry.apply_to(v1::Add { key, delta, min, max }.into());
    let request = create_key_request(connection, mutation, write.if_txid);
    let commit = send_transaction(connection, request, write.retry).await?;
    let result = commit.results.first().context("the response lacks the result of the add")?;
    connection.print_result(&commit, &result.value)
}

pub async fn delete_keys(connection: &Connection, arguments: DeleteArguments) -> Result<()> {
    match (arguments.key, arguments.prefix) {
        (Some(key), _) => write_key(connection, v1::Mutation::delete(key), arguments.write).await,
        (None, Some(prefix)) => delete_prefix(connection, prefix, arguments.dry_run).await,
        (None, None) => {
            assert!(arguments.all_keys, "the parser requires KEY, --prefix or --all-keys");
            delete_prefix(connection, String::new(), arguments.dry_run).await
        }
    }
}

async fn write_key(
    connection: &Connection,
    mutation: v1::Mutation,
    arguments: KeyWriteArguments,
) -> Result<()> {
    let request = create_key_request(connection, mutation, arguments.if_txid);
    commit_transaction(connection, request, arguments.retry).await
}

fn create_key_request(
    connection: &Connection,
    mutation: v1::Mutation,
    if_txid: Option<u64>,
) -> v1::TransactRequest {
    let condition = if_txid.map(|txid| v1::Condition::has_version(mutation.get_key(), txid));
    v1::TransactRequest {
        tenant: connection.tenant.clone(),
        conditions: condition.into_iter().collect(),
        mutations: vec![mutation],
        ..Default::default()
    }
}

pub async fn run_transaction(
    connection: &Connection,
    arguments: TransactionArguments,
) -> Result<()> {
    let TransactionArguments { file, put, add, delete, conditions, if_unchanged, retry } =
        arguments;
    let tenant = connection.tenant.clone();
    if [&put, &add, &delete, &conditions, &if_unchanged].iter().all(|values| values.is_empty()) {
        let request = read_transaction(file.as_deref())?.into_message(tenant)?;
        return commit_transaction(connection, request, retry).await;
    }
    let puts = put.as_chunks().0.iter().map(|[key, value]| v1::Mutation::put(key, value.clone()));
    let adds = parse_pairs(["--add", "DELTA"], &add, v1::Mutation::add)?;
    let conditions = [
        parse_pairs(["--if", "TXID"], &conditions, v1::Condition::has_version)?,
        parse_pairs(["--if-unchanged", "TXID"], &if_unchanged, v1::Condition::is_unchanged)?,
    ];
    let request = v1::TransactRequest {
        tenant,
        conditions: conditions.concat(),
        mutations: puts.chain(adds).chain(delete.into_iter().map(v1::Mutation::delete)).collect(),
        ..Default::default()
    };
    commit_transaction(connection, request, retry).await
}

/// Parses the `arguments` of an `option` that takes a key and an integer with `name`.
fn parse_pairs<N: std::str::FromStr, T>(
    [option, name]: [&str; 2],
    arguments: &[String],
    create_item: impl Fn(String, N) -> T,
) -> Result<Vec<T>, Error> {
    let parse_pair = |[key, text]: &[String; 2]| match text.parse() {
        Ok(number) => Ok(create_item(key.clone(), number)),
        Err(_) => Err(Error::invalid_argument(format!(
            "{option} {key:?} has {name} {text:?}; expected an integer"
        ))),
    };
    arguments.as_chunks().0.iter().map(parse_pair).collect()
}

fn read_transaction(path: Option<&Path>) -> Result<json::TransactionRequest> {
    let input = Input::open(path, "FILE, --put or --delete")?.decode_text();
    let name = input.name.clone();
    let text = input.read_all(get_max_json_bytes(MAX_TRANSACTION_BYTES))?;
    serde_json::from_slice(&text)
        .map_err(|error| Error::invalid_argument(format!("{name}: {error}")).into())
}

async fn send_transaction(
    connection: &Connection,
    mut request: v1::TransactRequest,
    retry: RetryArguments,
) -> Result<json::Commit> {
    request.request_id = retry.request_id.map(RequestId::to_bytes).unwrap_or_default();
    Ok(connection.client.transact(request).await?.into())
}

async fn commit_transaction(
    connection: &Connection,
    request: v1::TransactRequest,
    retry: RetryArguments,
) -> Result<()> {
    let commit = send_transaction(connection, request, retry).await?;
    let mut text = format!("txid {}", commit.txid);
    for json::AddResult { key, value } in &commit.results {
        text += &format!("\n{}\t{value}", escape_field(key));
    }
    connection.print_result(&commit, &text)
}

pub async fn get_key(connection: &Connection, arguments: GetArguments) -> Result<()> {
    let (tenant, key) = (&connection.tenant, arguments.key);
    let as_of = arguments.snapshot.into_point();
    let request = v1::GetRequest { tenant: tenant.clone(), key: key.clone(), as_of };
    let v1::GetResponse { value, txid, read_txid } = connection.client.get(request).await?;
    let Some(value) = value else {
        let message = format!("key {key:?} of tenant {tenant:?} has no value at txid {read_txid}");
        return Err(Error::new(ErrorCode::NotFound, message).into());
    };
    if !connection.is_json {
        return print_value(&value);
    }
    let (entry, read_txid) = (&v1::Entry { key, value, txid, ttl_ms: 0 }, Some(read_txid));
    print_json_text(&json::encode_lines([json::Entry { entry, keys_only: false, read_txid }]))
}

/// Accepts a leading hyphen, but not the option that follows a forgotten or empty shell variable.
fn parse_operand(text: &str) -> Result<String, &'static str> {
    let is_long_option =
        text.strip_prefix("--").is_some_and(|name| name.starts_with(char::is_alphabetic));
    match is_long_option || text == "-h" || text == "--" {
        true => Err("it looks like an option; to write this text, pass the transaction as JSON"),
        false => Ok(text.to_owned()),
    }
}
