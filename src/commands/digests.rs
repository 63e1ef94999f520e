//! `digest` and `public-keys`.

use anyhow::Result;
use clap::Args;
use logkv_protocol::KeySelector;

use super::connection::Connection;
use super::output::{escape_field, print_table};
use super::parameters::{PrefixArguments, RangeArguments};

pub const EXAMPLES: &str = "Examples:
  logkv digest --json > digest.json
  logkv digest --after 1200 --through -1h

`logkv audit FILE --public-key KEY --digest digest.json` compares an export with it.";

#[derive(Args)]
pub struct DigestArguments {
    #[command(flatten)]
    prefix: PrefixArguments,
    #[command(flatten)]
    range: RangeArguments,
}

#[derive(Args)]
pub struct PublicKeysArguments {}

pub async fn print_digest(connection: &Connection, arguments: DigestArguments) -> Result<()> {
    let selector = KeySelector::Prefix(arguments.prefix.into_prefix());
    let request = arguments.range.into_request(&connection.tenant, selector);
    let digest = connection.client.get_digest(request).await?;
    if connection.is_json {
        return connection.print_result(&digest, "");
    }
    let rows = [
        ("tenant", digest.tenant),
        ("prefix", digest.prefix),
        ("after_txid", digest.after_txid.to_string()),
        ("through_txid", digest.through_txid.to_string()),
        ("transaction_count", digest.transaction_count.to_string()),
        ("sha256", digest.sha256),
        ("key_id", digest.key_id),
        ("signature", digest.signature),
    ];
    print_table(rows.map(|(name, value)| vec![name.into(), escape_field(&value).to_string()]))
}

pub async fn print_public_keys(connection: &Connection, _: PublicKeysArguments) -> Result<()> {
    let response = connection.client.list_public_keys().await?;
    let lines = response.keys.iter().map(|key| escape_field(&key.public_key).to_string());
    connection.print_result(&response, &Vec::from_iter(lines).join("\n"))
}
