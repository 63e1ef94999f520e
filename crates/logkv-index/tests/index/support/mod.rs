//! A store without a sequencer or sockets, on which tests and measurements run the real index.
#![allow(dead_code, reason = "the tests and the measurements each use a part")]

pub mod bucket;
pub mod model;
pub mod node;
pub mod platform;
pub mod reads;
pub mod store;
