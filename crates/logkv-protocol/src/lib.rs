//! The vocabulary that clients and servers share: identifiers, limits, errors and gRPC messages.

pub mod cluster_file;
mod codec;
pub mod digest;
mod duration;
mod error;
pub mod fields;
mod identifiers;
pub mod json;
mod json_pointer;
pub mod limits;
mod messages;
mod panics;
mod partition;
pub mod pipeline;
mod selector;
mod store_position;
mod sum;
mod tenant;
mod timestamp;
pub mod validation;
mod zone;

pub use codec::{BoundedCodec, decode_bounded_message};
pub use duration::{deserialize_duration, parse_duration};
pub use error::{Error, Result, describe_version};
pub use identifiers::{RequestId, Txid};
pub use json_pointer::JsonPointer;
pub use panics::{contain_panic, is_panic_contained};
pub use partition::parse_partition;
pub use selector::{KeySelector, find_common_prefix, has_prefix};
pub use store_position::{CLUSTER_HEADER, Continuity, POSITION_HEADER, StorePosition};
pub use sum::Sum;
pub use tenant::{HashRange, Tenant, TenantHash};
pub use timestamp::Timestamp;
pub use v1::ErrorCode;
pub use zone::parse_zone;

/// The generated code of the `logkv.v1` package.
#[allow(missing_docs, clippy::all, clippy::too_many_lines)]
pub mod v1 {
    tonic::include_proto!("logkv.v1");

    /// The encoded descriptors, for server reflection.
    pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptors");
    /// The name of each method of both services, and that name in snake case.
    pub const METHOD_NAMES: &[(&str, &str)] =
        include!(concat!(env!("OUT_DIR"), "/method_names.rs"));
}

/// The response metadata key that holds the sequencer's clock, in microseconds since the Unix
/// epoch. Clients use it to create request IDs when their own clock is wrong.
pub const SERVER_TIME_HEADER: &str = "logkv-time-us";

/// The request header with which a `Watch`, `History` or `Changes` call asks for heartbeats, and their interval.
pub const HEARTBEAT_HEADER: &str = "logkv-heartbeat-ms";

/// The request header with the client's zone, which a node uses only for its metrics.
pub const ZONE_HEADER: &str = "logkv-zone";
