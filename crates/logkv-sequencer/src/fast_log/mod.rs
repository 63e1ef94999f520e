//! The holder's side of the fast log, in which a segment commits on two of three zonal buckets (journal/fast-log.md).
//!
//! ```text
//! sent ──votes──▶ durable ──▶ committed ──pack──▶ packed ──probe──▶ released ──▶ deleted from the zonal buckets
//! ```

mod holder;
pub mod modes;
mod packs;
pub mod votes;
mod zone;
mod zone_checks;

pub use self::holder::{FastLog, MAX_UNCOMMITTED_BYTES};
