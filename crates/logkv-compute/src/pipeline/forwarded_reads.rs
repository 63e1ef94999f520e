//! The reads of one batch that other nodes serve.

use std::sync::Arc;

use logkv_client::ResponseSink;
use logkv_protocol::Result;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;

use super::Pipeline;
use crate::Session;
use crate::read::Read;
use crate::usage::BilledRead;

#[derive(Default)]
pub(super) struct ForwardedReads {
    /// Each with its index.
    operations: Vec<(u64, Operation)>,
    /// Each with its ID in the stream.
    reads: Vec<(u64, BilledRead)>,
}

impl ForwardedReads {
    pub fn add_read(&mut self, session: &Session, id: u64, read: Read) {
        self.reads.push((id, BilledRead::new(&read)));
        self.operations.push((self.operations.len() as u64, read.into_operation(session)));
    }

    pub fn submit_reads(self, pipeline: &Arc<Pipeline>) {
        if !self.reads.is_empty() {
            let sink: Arc<dyn ResponseSink> =
                Arc::new(ForwardedReadSink { pipeline: pipeline.clone(), reads: self.reads });
            pipeline.session.get_state().routing.peers.submit_requests(self.operations, &sink);
        }
    }
}

struct ForwardedReadSink {
    pipeline: Arc<Pipeline>,
    reads: Vec<(u64, BilledRead)>,
}

impl ResponseSink for ForwardedReadSink {
    fn complete_request(&self, index: u64, result: Result<Outcome>) {
        let (session, (id, read)) = (&self.pipeline.session, &self.reads[index as usize]);
        let result = session.check_token().and(result);
        session.count_result(read, &result);
        self.pipeline.outbox.send_response(*id, result);
    }
}
