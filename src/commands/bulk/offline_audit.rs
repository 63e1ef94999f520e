//! `audit --public-key`: compares an exported history with a signed digest, without a store.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use logkv_protocol::digest::{HashChain, verify_digest};
use logkv_protocol::{Error, RequestId, Timestamp, json, v1};
use serde::Deserialize;
use serde_json::Value;

use super::audit::{AuditArguments, AuditedFile, Fields};
use super::manifest::ExportRange;
use crate::commands::input::Input;
use crate::commands::output::{escape_text, print_json, print_line};

const MAX_DIGEST_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
struct TransactionRow {
    txid: u64,
    commit_time: String,
    request_id: String,
    writer: String,
    changes: Vec<json::Mutation>,
}

/// Accepts only the fields that an export writes, so that a row says nothing that the hash omits.
fn decode_transaction(fields: Fields) -> Result<v1::Transaction> {
    let fields = Value::Object(fields);
    let row = TransactionRow::deserialize(&fields)?;
    let transaction = v1::Transaction {
        txid: row.txid,
        commit_time_us: Timestamp::parse(&row.commit_time, Timestamp(0))?.0,
        request_id: row.request_id.parse::<RequestId>()?.to_bytes(),
        writer: row.writer,
        changes: row.changes.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?,
        ..Default::default()
    };
    let expected: Value = serde_json::from_slice(&json::encode_lines([&transaction]))?;
    ensure!(fields == expected, "it has a field, or a form of one, that no export has");
    Ok(transaction)
}

fn read_digest(path: &Path) -> Result<v1::Digest> {
    let text = Input::open(Some(path), "--digest")?.decode_text().read_all(MAX_DIGEST_BYTES)?;
    let create_error = |cause: String| {
        let path = path.display();
        Error::invalid_argument(format!(
            "--digest {path} is not the output of `logkv digest --json`: {cause}"
        ))
    };
    let digest: v1::Digest =
        serde_json::from_slice(&text).map_err(|error| create_error(error.to_string()))?;
    ensure!(!digest.signature.is_empty(), create_error("it has no signature".into()));
    Ok(digest)
}

fn describe_range(tenant: &str, prefix: &str, after_txid: u64, through_txid: u64) -> String {
    format!(
        "tenant {tenant}, prefix {prefix:?}, after txid {after_txid} through txid {through_txid}"
    )
}

pub fn audit_offline(
    arguments: AuditArguments,
    tenant: Option<String>,
    is_json: bool,
) -> Result<()> {
    let kept_digest = arguments.digest.as_deref().map(read_digest).transpose()?;
    let mut file = AuditedFile::open(Input::open(arguments.file.as_deref(), "FILE")?)?;
    let Some((start, ExportRange::History { after_txid, through_txid })) =
        file.start.clone().map(|start| (start.clone(), start.range))
    else {
        return Err(file.create_error("--public-key needs a file of `logkv export --history`"));
    };
    let mut chain = HashChain::default();
    while let Some((_, fields)) = file.row.take() {
        let context = || format!("line {} is not an exported transaction", file.objects.position);
        chain.add_transaction(&decode_transaction(fields).with_context(context)?);
        file.advance_row()?;
    }
    ensure!(
        file.through_txid == Some(through_txid),
        "the export does not end with through_txid {through_txid}"
    );
    let digest = kept_digest.or(file.end.and_then(|end| end.signed_digest));
    let digest = digest.context("the export has no signed_digest; name a digest with --digest")?;
    // A wrong signature is a finding, like a changed row, and not a wrong argument.
    let signed_chain = verify_digest(&digest, &arguments.public_key)
        .map_err(|error| anyhow!("{}", error.message))?;
    let range =
        describe_range(&digest.tenant, &digest.prefix, digest.after_txid, digest.through_txid);
    let file_range = describe_range(&start.tenant, &start.prefix, after_txid, through_txid);
    ensure!(file_range == range, "the export is of {file_range}, but the digest is of {range}");
    for (name, expected, actual) in
        [("tenant", tenant, &digest.tenant), ("prefix", arguments.prefix, &digest.prefix)]
    {
        let expected = expected.as_ref().unwrap_or(actual);
        ensure!(expected == actual, "the export is of {name} {actual:?}; expected {expected:?}");
    }
    let (count, id) = (digest.transaction_count, &digest.key_id);
    ensure!(
        chain == signed_chain,
        "the export has {} transaction(s) with sha256 {}, but key {id} has signed {count} with {}",
        chain.transaction_count,
        chain.format_hash(),
        digest.sha256
    );
    match is_json {
        true => print_json(&digest),
        false => {
            let text =
                format!("{range}: {count} transaction(s) are those that key {id} has signed");
            print_line(&escape_text(&text).to_string())
        }
    }
}
