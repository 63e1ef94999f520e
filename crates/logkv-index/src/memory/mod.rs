//! A node's memory caches, which share one budget with the object cache's memory tier.

mod budget;
mod leaves;
mod parts;
mod past_rows;
mod row_key;
mod rows;
mod shortcut;

pub(crate) use self::budget::MemoryBudget;
pub(crate) use self::leaves::{Leaf, LeafCache, LeafTenant};
pub(crate) use self::parts::{FileId, FooterSlot, Part, PartCache};
pub(crate) use self::past_rows::PastRowCache;
pub(crate) use self::row_key::{OrderedKey, RowKey};
pub(crate) use self::rows::{MAX_SMALL_VALUE_BYTES, RowCache, compute_row_weight};
pub(crate) use shortcut::Shortcut;
