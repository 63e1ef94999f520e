//! The encoding of the `Pipeline` call's batches.
//!
//! The generated code allocates each string, reads a buffer byte by byte, and changes a reference count
//! for each value. So gets, puts and scans are read and written here directly, in the field order that
//! protobuf libraries use. Every other message, field order or error is left to the generated code
//! (journal/pipeline-encoding.md).

mod buffer_pool;
mod clock_sample;
mod frame;
mod requests;
mod responses;
#[cfg(test)]
mod tests;

pub use clock_sample::compute_clock_id;
pub use frame::{FrameDecoder, ResponseFrame};
pub use requests::{BatchDecoder, RequestBatchView, RequestView, append_request};
pub use responses::decode_responses;
