//! `token`.

use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand, ValueEnum};
use logkv_protocol::json::TokenPage;
use logkv_protocol::limits::MAX_PAGE_ROWS;
use logkv_protocol::{Timestamp, v1};
use serde_json::json;

use super::admin::convert_to_milliseconds;
use super::connection::{Connection, TenantOption};
use super::input::Input;
use super::output::{escape_field, print_json, print_table};

const MAX_TOKEN_BYTES: usize = 16 << 10;

pub const TOKEN_EXAMPLES: &str = "Examples:
  logkv token create --tenant acme --scope write --label billing > acme.token
  logkv token create --tenant acme --scope read --prefix public/ --ttl 12h
  logkv token create --all-tenants --scope read --label change-capture
  logkv token create --scope admin --label on-call
  logkv token list --tenant acme
  logkv token revoke < acme.token
  logkv token revoke --tenant acme --all";

#[derive(Args)]
pub struct TokenArguments {
    #[command(subcommand)]
    command: TokenCommand,
}

#[derive(Subcommand)]
enum TokenCommand {
    /// Create a token for the tenant, and print only the token
    #[command(after_help = TOKEN_EXAMPLES)]
    Create {
        #[command(flatten)]
        option: TenantOption,
        /// Cover every tenant, with --scope read
        #[arg(long)]
        all_tenants: bool,
        /// What the token allows; write includes read, and admin is for an operator, whom --label names
        #[arg(long, ignore_case = true)]
        scope: Scope,
        /// Allow only the keys that start with this text [default: all keys]
        #[arg(long)]
        prefix: Option<String>,
        /// How long the token is valid, such as 12h [default: 90d]
        #[arg(long, value_name = "DURATION", value_parser = logkv_protocol::parse_duration)]
        ttl: Option<Duration>,
        /// Who holds the token, which `token list` and `history --writers` show
        #[arg(long, value_name = "TEXT")]
        label: Option<String>,
    },
    /// List the tokens, until one retention after their expiry
    List {
        /// List only this tenant's [default: all]
        #[arg(long, value_name = "NAME")]
        tenant: Option<String>,
    },
    /// Revoke a token, or all of a tenant's, on every node
    Revoke {
        /// The token, or its ID, which history shows as `writer` [default: standard input]
        #[arg(value_name = "TOKEN_OR_ID")]
        revoked_token: Option<String>,
        /// The tenant for --all
        #[arg(long, value_name = "NAME", requires = "all", conflicts_with = "revoked_token")]
        tenant: Option<String>,
        /// Revoke every token that --tenant has so far
        #[arg(long, requires = "tenant", conflicts_with = "revoked_token")]
        all: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum Scope {
    Read,
    Write,
    Admin,
}

pub async fn manage_tokens(connection: &Connection, arguments: TokenArguments) -> Result<()> {
    match arguments.command {
        TokenCommand::Create { option, all_tenants, scope, prefix, ttl, label } => {
            let is_operator = matches!(scope, Scope::Admin);
            let scope = match scope {
                Scope::Read => v1::Scope::Read.into(),
                Scope::Write => v1::Scope::Write.into(),
                Scope::Admin => v1::Scope::Admin.into(),
            };
            // `usage` has refused a typed --tenant for these, so only the variable is ignored.
            let tenant = if all_tenants || is_operator {
                String::new()
            } else {
                connection.select_tenant(option.tenant)?.tenant
            };
            let (ttl_ms, label) = (ttl.map(convert_to_milliseconds), label.unwrap_or_default());
            let request = v1::CreateTokenRequest {
                tenant,
                all_tenants,
                scope,
                prefix,
                ttl_ms,
                label,
                ..Default::default()
            };
            create_token(connection, request).await
        }
        TokenCommand::List { tenant } => print_tokens(connection, tenant).await,
        TokenCommand::Revoke { tenant: Some(tenant), .. } => {
            connection.client.revoke_tenant_tokens(&tenant).await?;
            let text = format!("revoked all tokens of tenant {tenant}");
            connection.print_result(&json!({"revoked": true}), &text)
        }
        TokenCommand::Revoke { revoked_token, .. } => revoke_token(connection, revoked_token).await,
    }
}

/// Returns the tokens of `tenant`, or else all.
pub async fn read_tokens(
    connection: &Connection,
    tenant: Option<String>,
) -> Result<Vec<v1::TokenSummary>> {
    let (mut tokens, mut next_cursor) = (Vec::new(), Some(String::new()));
    while let Some(cursor) = next_cursor {
        let (tenant, limit) = (tenant.clone(), Some(MAX_PAGE_ROWS));
        let page = connection
            .client
            .list_tokens(v1::ListTokensRequest { tenant, token_id: None, limit, cursor })
            .await?;
        tokens.extend(page.tokens);
        next_cursor = page.next_cursor;
    }
    Ok(tokens)
}

async fn print_tokens(connection: &Connection, tenant: Option<String>) -> Result<()> {
    let tokens = read_tokens(connection, tenant).await?;
    if connection.is_json {
        return print_json(&TokenPage::from(v1::ListTokensResponse { tokens, next_cursor: None }));
    }
    let headings = ["ID", "TENANT", "SCOPE", "PREFIX", "EXPIRES", "LABEL"].map(String::from);
    let format_row = |token: &v1::TokenSummary| {
        let expiry_time = Timestamp(token.expiry_time_us).to_string();
        let end = if token.is_revoked { "revoked" } else { &expiry_time };
        let cells: [&str; 6] = [
            &token.token_id,
            &token.tenant,
            token.scope().get_name(),
            &token.prefix,
            end,
            &token.label,
        ];
        cells.map(|cell| escape_field(&cell).to_string()).into()
    };
    print_table([headings.into()].into_iter().chain(tokens.iter().map(format_row)))
}

async fn create_token(connection: &Connection, request: v1::CreateTokenRequest) -> Result<()> {
    let response = connection.client.create_token(request).await?;
    let result = json!({
        "token": response.token,
        "token_id": response.token_id,
        "expiry_time": Timestamp(response.expiry_time_us).to_string(),
    });
    connection.print_result(&result, &response.token)
}

async fn revoke_token(connection: &Connection, token: Option<String>) -> Result<()> {
    let token = match token {
        Some(token) if token != "-" => token,
        _ => {
            let input = Input::open(token.as_ref().map(AsRef::as_ref), "TOKEN_OR_ID")?;
            String::from_utf8_lossy(&input.decode_text().read_all(MAX_TOKEN_BYTES)?).into_owned()
        }
    };
    connection.client.revoke_token(v1::RevokeTokenRequest { token: token.trim().into() }).await?;
    connection.print_result(&json!({"revoked": true}), "revoked")
}
