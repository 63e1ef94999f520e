//! The writes of one batch that wait for their shards' pacers.

use std::sync::Arc;

use super::Pipeline;
use super::reads::Schedule;
use crate::replica::ShardPacer;
use crate::write::Write;

/// Writes with their request IDs.
type WriteGroup = Vec<(u64, Write)>;

#[derive(Default)]
pub(super) struct PacedWrites(Vec<(ShardPacer, WriteGroup)>);

impl PacedWrites {
    pub fn add_write(&mut self, pacer: ShardPacer, id: u64, write: Write) {
        match self
            .0
            .iter_mut()
            .find(|(other, _)| std::ptr::eq(other.get_pacer(), pacer.get_pacer()))
        {
            Some((_, writes)) => writes.push((id, write)),
            None => self.0.push((pacer, vec![(id, write)])),
        }
    }
}

impl Pipeline {
    pub(super) fn start_paced_writes(self: &Arc<Self>, writes: PacedWrites, schedule: Schedule) {
        for (pacer, writes) in writes.0 {
            let pipeline = self.clone();
            self.session.get_state().environment.spawn(async move {
                let paced_writes = writes.iter().map(|(_, write)| write).collect();
                let outcome = pipeline.session.wait_for_pacer(&pacer, paced_writes).await;
                match outcome.and_then(|()| pipeline.check_runnable(schedule.deadline)) {
                    Ok(()) => pipeline.submit_writes(&writes, schedule),
                    Err(error) => pipeline.fail_reads(writes.iter().map(|(id, _)| *id), &error),
                }
            });
        }
    }
}
