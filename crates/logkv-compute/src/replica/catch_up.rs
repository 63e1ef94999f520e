//! Whether a replica has caught up with the log since it was assigned or reset. It does no I/O.
//!
//! A new replica has its layers long before it has replayed the tail, and a node that was paused is
//! behind by the whole pause. Reads that were routed to either would wait.

use std::time::Duration;

use logkv_protocol::Txid;
use logkv_runtime::Instant;

/// A replica has caught up once it has applied the txid that was committed at most this long ago.
const MAX_LAG: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum CatchUp {
    #[default]
    Unassigned,
    /// The txid that was committed at the instant.
    Behind(Instant, Txid),
    /// A later lag does not end this, so that load moves no shard. It only moves the reads, which the sequencer routes by
    /// the lags of all of the shard's replicas.
    Complete,
}

impl CatchUp {
    pub fn update_progress(&mut self, now: Instant, applied_txid: Txid, committed_txid: Txid) {
        *self = match *self {
            Self::Complete => Self::Complete,
            _ if applied_txid >= committed_txid => Self::Complete,
            Self::Behind(instant, txid) if now - instant <= MAX_LAG && applied_txid >= txid => {
                Self::Complete
            }
            Self::Behind(instant, _) if now - instant <= MAX_LAG => *self,
            _ => Self::Behind(now, committed_txid),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when a replica completes, while one txid is committed each millisecond from 10,000 on.
    fn find_completion_ms(get_applied_txid: fn(u64) -> u64) -> Option<u64> {
        let mut catch_up = CatchUp::default();
        (0..20_000).step_by(100).find(|&time_ms| {
            let now = Instant::from_origin(Duration::from_millis(time_ms));
            catch_up.update_progress(now, Txid(get_applied_txid(time_ms)), Txid(10_000 + time_ms));
            catch_up == CatchUp::Complete
        })
    }

    #[test]
    fn replica_completes_only_when_it_is_close_to_the_committed_txid() {
        assert_eq!(find_completion_ms(|time_ms| 10_000 + time_ms), Some(0));
        assert_eq!(find_completion_ms(|time_ms| 9990 + time_ms), Some(100));
        assert_eq!(find_completion_ms(|time_ms| 5 * time_ms), Some(2500));
        assert_eq!(find_completion_ms(|time_ms| 9000 + time_ms), None);
    }
}
