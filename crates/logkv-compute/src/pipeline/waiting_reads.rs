//! Reads that wait for the bucket or for a replica, each in a task of its own.
//!
//! The tasks are limited. When a shard loses every replica, its successor gets seconds of reads before
//! it is warm, so the reads beyond the limit wait in batches, which take far less memory.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;

use super::Pipeline;
use crate::read::{Progress, Read};

const ROWS_PER_PERMIT: usize = 4;
/// A permit then stands for 16 KiB of a full page.
const MAX_PERMITS_PER_READ: usize = 64;

pub(super) struct WaitingRead {
    pub id: u64,
    pub read: Read,
    pub progress: Progress,
}

impl WaitingRead {
    /// A scan holds the values that it has read while it waits for the others.
    fn count_permits(&self) -> u32 {
        self.read.get_max_row_count().div_ceil(ROWS_PER_PERMIT).min(MAX_PERMITS_PER_READ) as u32
    }
}

impl Pipeline {
    pub(super) fn start_waiting_reads(self: &Arc<Self>, mut reads: Vec<WaitingRead>) {
        let state = self.session.get_state();
        let permits = &state.admission.waiting_requests;
        while let Some(permit_count) = reads.last().map(WaitingRead::count_permits)
            && let Ok(permit) = permits.clone().try_acquire_many_owned(permit_count)
        {
            self.spawn_last_read(&mut reads, permit);
        }
        if !reads.is_empty() {
            state.environment.spawn(self.clone().wait_for_permits(reads));
        }
    }

    async fn wait_for_permits(self: Arc<Self>, mut reads: Vec<WaitingRead>) {
        let state = self.session.get_state();
        let spawn_reads = async {
            while let Some(permit_count) = reads.last().map(WaitingRead::count_permits) {
                let permits = state.admission.waiting_requests.clone();
                let permit = permits.acquire_many_owned(permit_count).await;
                self.spawn_last_read(&mut reads, permit.expect("the semaphore is never closed"));
            }
            Ok(())
        };
        if let Err(error) = state.limit_wait(spawn_reads).await {
            self.fail_reads(reads.iter().map(|read| read.id), &error);
        }
    }

    fn spawn_last_read(
        self: &Arc<Self>,
        reads: &mut Vec<WaitingRead>,
        permit: OwnedSemaphorePermit,
    ) {
        let WaitingRead { id, read, progress } = reads.pop().expect("reads is not empty");
        let (session, kind) = (self.session.clone(), read.get_kind());
        self.spawn_request(
            id,
            kind,
            permit,
            async move { session.serve_read(read, progress).await },
        );
    }
}
