//! What clients knew to be committed at each time, across all tenants.

use rayon::prelude::*;

use crate::history::{Read, StreamKind, TenantHistory};

/// A record showed at `time_us` that `txid` was committed.
#[derive(Clone, Copy)]
pub struct Observation {
    pub time_us: u64,
    pub txid: u64,
    pub line: u64,
}

/// Observations in which both the times and the txids increase.
pub struct Frontier(Vec<Observation>);

impl Frontier {
    fn build(mut observations: Vec<Observation>) -> Self {
        observations
            .par_sort_unstable_by_key(|observation| (observation.time_us, observation.line));
        observations.dedup_by(|later, highest| later.txid <= highest.txid);
        Self(observations)
    }

    /// Returns the observation of the highest txid strictly before `time_us`. Equal times are
    /// concurrent, because the clock has a finite resolution.
    pub fn get_highest_before(&self, time_us: u64) -> Option<Observation> {
        self.0[..self.0.partition_point(|observation| observation.time_us < time_us)]
            .last()
            .copied()
    }

    /// Returns the first observation that shows that `txid` was committed.
    pub fn find_first_covering(&self, txid: u64) -> Option<Observation> {
        self.0.get(self.0.partition_point(|observation| observation.txid < txid)).copied()
    }
}

pub struct Timeline {
    /// Acknowledgements, latest reads and watch events: no later latest read may be older.
    pub visible: Frontier,
    /// Those, as-of reads and replays: every later write must get a higher txid.
    pub committed: Frontier,
    /// The invocation times and txids of acknowledged writes. Both increase, so the first entry
    /// after a time has the lowest txid of any write that began after it.
    invocations: Vec<(u64, u64)>,
}

impl Timeline {
    pub fn build<'a>(histories: impl Iterator<Item = &'a TenantHistory>) -> Self {
        let mut builder = Builder::default();
        for history in histories {
            builder.add_history(history);
        }
        let Builder { visible, mut historical, mut invocations } = builder;
        let visible = Frontier::build(visible);
        historical.extend(&visible.0);
        invocations.par_sort_unstable_by(|left, right| right.cmp(left));
        invocations.dedup_by(|earlier, lowest| earlier.1 >= lowest.1);
        invocations.reverse();
        Self { visible, committed: Frontier::build(historical), invocations }
    }

    /// Returns a txid that was not yet committed at `time_us`, if one is known.
    pub fn get_uncommitted_txid(&self, time_us: u64) -> Option<u64> {
        let index = self.invocations.partition_point(|&(invoke_us, _)| invoke_us <= time_us);
        self.invocations.get(index).map(|&(_, txid)| txid)
    }
}

#[derive(Default)]
struct Builder {
    visible: Vec<Observation>,
    historical: Vec<Observation>,
    invocations: Vec<(u64, u64)>,
}

impl Builder {
    fn add_history(&mut self, history: &TenantHistory) {
        for write in &history.writes {
            if let Some(txid) = write.txid {
                self.add_observation(true, write.call.complete_us, txid, write.call.line);
                self.invocations.push((write.call.invoke_us, txid));
            }
        }
        self.add_reads(&history.gets);
        self.add_reads(&history.scans);
        for stream in &history.streams {
            for event in &stream.events {
                let is_watch = stream.kind == StreamKind::Watch;
                self.add_observation(is_watch, event.at_us, event.txid, stream.call.line);
            }
            if let Some(through_txid) = stream.through_txid.filter(|_| stream.is_complete) {
                self.add_observation(
                    false,
                    stream.call.complete_us,
                    through_txid,
                    stream.call.line,
                );
            }
        }
    }

    fn add_reads<T>(&mut self, reads: &[Read<T>]) {
        for Read { call, as_of_txid, read_txid, .. } in reads {
            self.add_observation(as_of_txid.is_none(), call.complete_us, *read_txid, call.line);
        }
    }

    fn add_observation(&mut self, is_visible: bool, time_us: u64, txid: u64, line: u64) {
        let observations = if is_visible { &mut self.visible } else { &mut self.historical };
        observations.push(Observation { time_us, txid, line });
    }
}
