//! The JSON shape of a list of tokens.

use serde::Serialize;

use crate::{Timestamp, v1};

/// One page of tokens.
#[derive(Serialize)]
pub struct TokenPage {
    tokens: Vec<TokenRow>,
    next_cursor: Option<String>,
}

#[derive(Serialize)]
struct TokenRow {
    token_id: String,
    tenant: String,
    scope: &'static str,
    prefix: String,
    label: String,
    creation_time: String,
    expiry_time: String,
    is_revoked: bool,
}

impl v1::Scope {
    /// Returns the name in JSON and on the command line.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Admin => "admin",
            Self::Write => "write",
            Self::Read | Self::Unspecified => "read",
        }
    }
}

impl From<v1::ListTokensResponse> for TokenPage {
    fn from(v1::ListTokensResponse { tokens, next_cursor }: v1::ListTokensResponse) -> Self {
        let convert_token = |token: v1::TokenSummary| TokenRow {
            scope: token.scope().get_name(),
            token_id: token.token_id,
            tenant: token.tenant,
            prefix: token.prefix,
            label: token.label,
            creation_time: Timestamp(token.creation_time_us).to_string(),
            expiry_time: Timestamp(token.expiry_time_us).to_string(),
            is_revoked: token.is_revoked,
        };
        Self { tokens: tokens.into_iter().map(convert_token).collect(), next_cursor }
    }
}
