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

impl KeySelector {
    /// Returns whether `key` is selected.
    pub fn matches(&self, key: &[u8]) -> bool {
        match self {
            Self::Prefix(prefix) => key.starts_with(prefix.as_bytes()),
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
