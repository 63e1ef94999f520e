//! The protocol between the roles.
//!
//! Each connection has one purpose, which its handshake names. Barriers therefore never queue behind
//! bulk data, new slices never queue behind another shard's backlog, and TCP does the flow control.

#![allow(
    missing_docs,
    reason = "a field of a message has a comment only if its name is not enough"
)]

mod bucket_proof;
mod channel;
mod epoch_objects;
pub mod extensible;
mod frames;
mod handshake;
mod messages;
mod node_report;
mod order;
mod outbox;
mod read_set;
mod refusals;
pub mod relay;
mod sender;
mod settings_request;
mod slices;
#[cfg(test)]
mod tests;
mod usage;
mod view_change;
mod write_headers;
mod write_replies;

pub use channel::Receiver;
pub use handshake::{
    Credentials, PEER_PREFACE, accept_connection, get_url_address, is_own_sequencer,
    open_connection,
};
pub use messages::*;
pub use order::SliceOrder;
pub use read_set::{AdminWrite, FailedRead, KeyRead, KeyRule, KeyState, ReadSet, SizeChange};
pub use sender::{Frame, Sender};
pub use settings_request::{
    Limit, LimitsUpdate, Precondition, SettingsRequest, require_fast_log_format,
};
pub use slices::{
    PartitionQuery, PartitionSummary, SliceLocation, SliceOutcome, SliceReference, SliceReply,
    SliceRequest,
};
pub use usage::{ReadReport, SizePurpose, SizeTask, UsageCall, UsageQuery};
pub use view_change::ViewChange;
pub use write_headers::WriteHeaders;
pub use write_replies::WriteReplies;
