//! Checks what clients sent and received against the store's guarantees.
//!
//! Every answer names a txid, and each tenant's `final_replay` records reveal its log. The checker
//! therefore needs no search: it rebuilds the log, attributes each transaction to a write, and
//! compares every answer with the log, in O(n log n). Per-key histories also go through
//! `porcupine-rs`, which searches for a linearization without looking at txids.
//!
//! ```
//! let history = r#"
//! {"op":"put","tenant":"a","invoke_us":1,"complete_us":2,"outcome":"ok","key":"k","value_hash":"v","txid":7}
//! {"op":"final_replay","tenant":"a","invoke_us":3,"complete_us":4,"outcome":"ok","after_txid":0,"through_txid":7}
//! "#;
//! let report = logkv_check::check_reader(history.as_bytes())?;
//! assert_eq!(report.violations[0].rule, logkv_check::Rule::LostWrite);
//! # Ok::<(), logkv_check::InputError>(())
//! ```

mod checker;
mod history;
mod log;
mod messages;
mod reader;
mod record;
mod report;
mod rules;
mod timeline;

pub use checker::{Checker, check_records};
pub use reader::{InputError, check_reader, read_json_lines};
pub use record::{
    Add, BatchGet, Condition, End, Event, Get, KeyValue, Operation, Outcome,
    REASON_CONDITION_FAILED, REASON_EXPIRED, Record, Scan, Stream, Transaction, Write,
    format_number_digest,
};
pub use report::{RegisterCounts, Report, Rule, Violation};
