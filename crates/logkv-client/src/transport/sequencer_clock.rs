//! An upper bound on the sequencer's monotonic clock, which every batch carries.
//!
//! A node serves a latest read without asking the sequencer only if the read began before the read
//! horizon both by its own clock and by this one. A loose bound costs a round trip, which improves it.

use logkv_protocol::pipeline::compute_clock_id;
use logkv_protocol::v1::{ClockSample, RequestBatch};
use logkv_runtime::Environment;
use parking_lot::Mutex;
use prost::Message;

pub(crate) struct SequencerClock {
    environment: Environment,
    clock_id: u64,
    sample: Mutex<ClockSample>,
}

impl SequencerClock {
    pub fn new(environment: Environment) -> Self {
        let clock_id = compute_clock_id(&environment.get_clock_id());
        Self { environment, clock_id, sample: Mutex::default() }
    }

    pub fn record_sample(&self, sample: ClockSample) {
        self.sample.lock().merge_sample(sample, self.environment.get_instant().since_origin());
    }

    /// Adds the current bound and `fields` to an encoded `RequestBatch`, to which no request may be
    /// added later.
    pub fn stamp_batch(&self, batch: &mut Vec<u8>, fields: RequestBatch) {
        let sample = *self.sample.lock();
        let clock = Some(sample.extrapolate_to(self.environment.get_instant().since_origin()));
        RequestBatch { clock, clock_id: self.clock_id, ..fields }.encode_raw(batch);
    }
}
