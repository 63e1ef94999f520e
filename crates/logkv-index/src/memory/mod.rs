//! A node's memory caches, which together stay within `IndexConfig::memory_size_bytes` and what the object cache lends.

mod budget;
mod parts;
mod row_key;
mod rows;
mod shortcut;

pub(crate) use self::budget::{
    DemandRegistration, MemoryDemand, MemoryDemands, PAST_ROW_TENTHS, divide_memory,
};
pub(crate) use self::parts::{FileId, Part, PartCache};
pub(crate) use self::row_key::RowKey;
pub(crate) use self::rows::RowCache;
pub(crate) use shortcut::Shortcut;
