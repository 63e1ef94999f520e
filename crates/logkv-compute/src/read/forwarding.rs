//! What a forwarded read keeps of its caller, although it runs under the node's token.
//!
//! The `tenant` field carries it after the name, as in `acme.0`, `acme.c` and `acme.2c300`. Only a node
//! may send such a name, and it has the hash of the public name.

use logkv_protocol::{Error, ErrorCode, Result, Tenant};

use crate::Session;

const CONDITION_SUFFIX: &str = "c";

#[derive(Clone, Copy, Default)]
pub(crate) struct ForwardedContext {
    /// The only incarnation that the caller's token may read. The forwarding node may not have seen
    /// its deletion yet.
    incarnation: Option<u32>,
    /// See [`super::Read::condition_count`].
    pub condition_count: Option<u32>,
}

impl ForwardedContext {
    /// Fails unless the caller may read the stored `tenant`, which this node has resolved.
    pub fn check_incarnation(self, tenant: Tenant<'_>) -> Result<()> {
        match self.incarnation {
            Some(incarnation) if incarnation < tenant.get_incarnation() => Err(Error::new(
                ErrorCode::Unauthenticated,
                format!("the token was revoked with all tokens of tenant {tenant}"),
            )),
            Some(incarnation) if incarnation > tenant.get_incarnation() => Err(Error::unavailable(
                format!("the token is newer than the replica's state of tenant {tenant}"),
            )),
            _ => Ok(()),
        }
    }
}

impl Session {
    /// Returns the `tenant` field with which another node reads the stored `tenant` for this session.
    pub(crate) fn format_forwarded_name(
        &self,
        tenant: Tenant<'_>,
        condition_count: Option<u32>,
    ) -> String {
        let name = tenant.get_public_name();
        let suffix =
            condition_count.map_or_else(String::new, |count| format!("{CONDITION_SUFFIX}{count}"));
        match self.get_token_tenant() == Some(name) {
            true => format!("{name}.{}{suffix}", tenant.get_incarnation()),
            false if condition_count.is_some() => format!("{name}.{suffix}"),
            false => name.into(),
        }
    }

    /// Reverses [`Self::format_forwarded_name`] if the caller is a node. Any other `name` is returned
    /// unchanged, for the validation to judge.
    pub(crate) fn parse_forwarded_name<'a>(&self, name: &'a str) -> (&'a str, ForwardedContext) {
        let parse = || {
            let (name, rest) = name.split_once('.')?;
            let (number, condition_count) = match rest.split_once(CONDITION_SUFFIX) {
                Some((number, count)) => (number, Some(count.parse().ok()?)),
                None => (rest, None),
            };
            let incarnation = (!number.is_empty()).then(|| number.parse()).transpose().ok()?;
            Some((name, ForwardedContext { incarnation, condition_count }))
        };
        self.is_forwarded().then(parse).flatten().unwrap_or((name, ForwardedContext::default()))
    }

    /// Like [`Self::parse_forwarded_name`], and leaves the public name in `name`.
    pub(crate) fn take_forwarded_context(&self, name: &mut String) -> ForwardedContext {
        let (public_name, context) = self.parse_forwarded_name(name);
        name.truncate(public_name.len());
        context
    }
}
