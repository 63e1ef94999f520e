//! Authenticated HTTP/2 connections, opened through the [`Environment`](crate::Environment).

mod channel;
mod clock;
mod connector;
mod data_meter;
mod endpoint;
mod position;
mod sequencer_clock;
mod trust_store;

pub(crate) use channel::{Channel, ResponseBody};
pub(crate) use connector::Connector;
pub(crate) use endpoint::Endpoint;
