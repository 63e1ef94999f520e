//! The keys that a watch or a replay follows.

use crate::v1::{Selector, selector};

/// One key, or every key under a prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum KeySelector {
    /// The empty prefix selects the whole tenant.
    Prefix(String),
    /// Exactly this key.
    Key(String),
}

/// Like [`slice::starts_with`], without a call of `memcmp` for an empty `prefix`. With AVX-512, that call takes
/// 100 ns for the dangling pointer of an empty `String` (journal/cpu-by-purpose.md).
#[inline]
pub fn has_prefix(key: &[u8], prefix: &[u8]) -> bool {
    prefix.is_empty() || key.starts_with(prefix)
}

impl KeySelector {
    /// Returns whether `key` is selected.
    #[inline]
    pub fn matches(&self, key: &[u8]) -> bool {
        match self {
            Self::Prefix(prefix) => has_prefix(key, prefix.as_bytes()),
            Self::Key(selected_key) => key == selected_key.as_bytes(),
        }
    }

    /// Returns the prefix or the key, with which every selected key starts.
    pub fn as_str(&self) -> &str {
        match self {
            Self::Prefix(text) | Self::Key(text) => text,
        }
    }
}

impl From<Option<Selector>> for KeySelector {
    fn from(selector: Option<Selector>) -> Self {
        match selector.and_then(|selector| selector.kind) {
            Some(selector::Kind::Key(key)) => Self::Key(key),
            Some(selector::Kind::Prefix(prefix)) => Self::Prefix(prefix),
            None => Self::Prefix(String::new()),
        }
    }
}

impl From<KeySelector> for Selector {
    fn from(selector: KeySelector) -> Self {
        let kind = match selector {
            KeySelector::Prefix(prefix) => selector::Kind::Prefix(prefix),
            KeySelector::Key(key) => selector::Kind::Key(key),
        };
        Self { kind: Some(kind) }
    }
}

/// Returns the longest text with which both `left` and `right` start.
pub fn find_common_prefix<'a>(left: &'a str, right: &str) -> &'a str {
    let length = left.bytes().zip(right.bytes()).take_while(|(left, right)| left == right).count();
    &left[..left.floor_char_boundary(length)]
}
