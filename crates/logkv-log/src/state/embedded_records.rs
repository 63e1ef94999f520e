//! Stores a control record in a format that has no variant for it (journal/embedded-records.md).
//!
//! The record becomes the ID of a revoked token that has already expired. No token has such an ID, so an
//! earlier release applies the revocation without an effect, and later removes it.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use logkv_protocol::Timestamp;
use logkv_storage::envelope::{FormatVersion, decode_postcard, encode_postcard};

use super::{ControlRecord, SettingsChange};

const TOKEN_ID_PREFIX: &str = "record:";

impl ControlRecord {
    /// Returns whether a sequencer that ignores this record still continues the log correctly.
    fn is_embeddable(&self) -> bool {
        matches!(self, Self::RecordClock(_) | Self::RefuseRequest(..))
    }

    /// Returns the record as a store with `format_version` logs it.
    pub(crate) fn embed_for_format(self, format_version: FormatVersion) -> Self {
        if !self.is_embeddable() || self.get_required_format() <= format_version {
            return self;
        }
        let (token_id, expiry_time) = (self.encode_token_id(), Timestamp(0));
        Self::ChangeSettings(SettingsChange::RevokeToken { token_id, expiry_time })
    }

    /// Reverses [`Self::embed_for_format`].
    pub(crate) fn extract_record(&self) -> Cow<'_, Self> {
        let Self::ChangeSettings(SettingsChange::RevokeToken { token_id, .. }) = self else {
            return Cow::Borrowed(self);
        };
        Self::decode_token_id(token_id).map_or(Cow::Borrowed(self), Cow::Owned)
    }

    pub(super) fn encode_token_id(&self) -> String {
        format!("{TOKEN_ID_PREFIX}{}", BASE64_STANDARD_NO_PAD.encode(encode_postcard(self)))
    }

    /// Returns `None` for the ID of a token.
    pub(super) fn decode_token_id(token_id: &str) -> Option<Self> {
        let bytes = BASE64_STANDARD_NO_PAD.decode(token_id.strip_prefix(TOKEN_ID_PREFIX)?).ok()?;
        decode_postcard(&bytes).ok().filter(Self::is_embeddable)
    }
}
