//! The limit on the bytes of segment uploads in flight. It does no I/O.
//!
//! Uploads that share a saturated link all finish late, and nothing commits until the oldest does. So
//! they start in slot order, and the bytes in flight are limited to those that finished within the last
//! *horizon*. By Little's law the mean upload then takes one horizon when the link is the limit. When it
//! is not, uploads take less than half of that, and the limit grows with each round
//! (journal/sequencer-link.md).

use std::collections::VecDeque;
use std::time::Duration;

use logkv_runtime::Instant;

/// Carries 200 MB/s to a bucket with the latency of S3.
const MIN_LIMIT_BYTES: usize = 32 << 20;
/// Segments under 64 KiB do not raise the bucket client's limit, so a lower one must not restrict them.
const MIN_SLOW_LINK_LIMIT_BYTES: usize = 1 << 20;
/// The horizon is twice the lowest recent latency, within these bounds. On a saturated link even that
/// latency grows with the limit.
const MIN_HORIZON: Duration = Duration::from_millis(400);
const MAX_HORIZON: Duration = Duration::from_secs(1);
const SAMPLE_RETENTION: Duration = Duration::from_secs(2);

struct Sample {
    end: Instant,
    size_bytes: usize,
    latency: Duration,
}

/// The segments that were cut and whose upload has not finished.
pub struct UploadQueue<T> {
    /// In slot order, each with its size.
    waiting: VecDeque<(T, usize)>,
    in_flight_bytes: usize,
    limit_bytes: usize,
    /// The bytes that finished within [`MIN_HORIZON`] before the last upload's end.
    recent_bytes: usize,
    /// The uploads that finished within [`SAMPLE_RETENTION`], oldest first.
    samples: VecDeque<Sample>,
}

impl<T> UploadQueue<T> {
    pub fn new() -> Self {
        let (waiting, in_flight_bytes, samples) = Default::default();
        Self { waiting, in_flight_bytes, limit_bytes: MIN_LIMIT_BYTES, recent_bytes: 0, samples }
    }

    pub fn push_segment(&mut self, segment: T, size_bytes: usize) {
        self.waiting.push_back((segment, size_bytes));
    }

    /// Returns the next segment if its upload may start.
    pub fn start_upload(&mut self) -> Option<T> {
        let has_capacity = self.in_flight_bytes < self.limit_bytes;
        let (segment, size_bytes) = self.waiting.pop_front_if(|_| has_capacity)?;
        self.in_flight_bytes += size_bytes;
        Some(segment)
    }

    /// Returns whether another segment would wait, here or for the bucket client's `link_limit_bytes`.
    pub fn is_full(&self, link_limit_bytes: u64) -> bool {
        self.in_flight_bytes
            >= (link_limit_bytes as usize).clamp(MIN_SLOW_LINK_LIMIT_BYTES, self.limit_bytes)
    }

    /// Returns the bytes that the link has recently carried in half of [`MIN_HORIZON`].
    pub fn get_recent_size(&self) -> usize {
        self.recent_bytes / 2
    }

    /// Records that an upload of `size_bytes` ran from `start` to `end`.
    pub fn finish_upload(&mut self, size_bytes: usize, start: Instant, end: Instant) {
        self.in_flight_bytes -= size_bytes;
        while self.samples.pop_front_if(|sample| end - sample.end > SAMPLE_RETENTION).is_some() {}
        self.samples.push_back(Sample { end, size_bytes, latency: end - start });
        let min_latency =
            self.samples.iter().map(|sample| sample.latency).min().unwrap_or_default();
        let horizon = (min_latency * 2).clamp(MIN_HORIZON, MAX_HORIZON);
        let sum_sizes = |horizon| {
            let recent = self.samples.iter().rev().take_while(|sample| end - sample.end <= horizon);
            recent.map(|sample| sample.size_bytes).sum()
        };
        (self.limit_bytes, self.recent_bytes) =
            (MIN_LIMIT_BYTES.max(sum_sizes(horizon)), sum_sizes(MIN_HORIZON));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT_SIZE_BYTES: usize = 1 << 20;

    /// Uploads a backlog for `duration_s` over a link that the transfers share equally, each followed
    /// by `latency_ms` to `2 * latency_ms` in the bucket. Returns the count and the highest latency of
    /// the uploads that finish in the last 10 s.
    fn upload_backlog(link_bytes_per_ms: usize, latency_ms: u64, duration_s: u64) -> (usize, u64) {
        let get_instant = |time_ms| Instant::from_origin(Duration::from_millis(time_ms));
        let mut queue = UploadQueue::new();
        (0..2000 * duration_s).for_each(|slot| queue.push_segment(slot, SEGMENT_SIZE_BYTES));
        // The start, the bytes left to send and the time left in the bucket.
        let (mut uploads, mut latencies) = (Vec::new(), Vec::new());
        for now_ms in 0..1000 * duration_s {
            while let Some(slot) = queue.start_upload() {
                uploads.push((now_ms, SEGMENT_SIZE_BYTES, latency_ms + slot * 37 % latency_ms));
            }
            let sender_count = uploads.iter().filter(|upload| upload.1 > 0).count();
            for (_, size_bytes, wait_ms) in &mut uploads {
                match size_bytes {
                    0 => *wait_ms -= 1,
                    _ => *size_bytes = size_bytes.saturating_sub(link_bytes_per_ms / sender_count),
                }
            }
            for (start_ms, ..) in uploads.extract_if(.., |upload| upload.2 == 0) {
                queue.finish_upload(SEGMENT_SIZE_BYTES, get_instant(start_ms), get_instant(now_ms));
                latencies.extend((now_ms / 1000 + 10 >= duration_s).then_some(now_ms - start_ms));
            }
        }
        (latencies.len(), latencies.into_iter().max().unwrap())
    }

    #[test]
    fn saturated_link_stays_busy_and_every_upload_finishes_soon() {
        let (count, max_latency_ms) = upload_backlog(50 << 10, 100, 10);
        assert!(count > 400 && max_latency_ms < 2000, "{count} uploads, {max_latency_ms} ms");
    }

    #[test]
    fn limit_grows_to_the_rate_of_a_fast_link_at_any_bucket_latency() {
        // The link carries 10,000 in 10 s, and the throughput target is 70% of that. Equal shares make
        // uploads finish together, which is the worst case. A bucket that is five times slower than S3
        // takes longer for each round, and then gets about two thirds.
        for (latency_ms, duration_s, min_count) in
            [(100, 10, 7500), (500, 10, 2000), (500, 40, 6500)]
        {
            let (count, _) = upload_backlog(1 << 20, latency_ms, duration_s);
            assert!(count > min_count, "{count} uploads at {latency_ms} ms, up to {duration_s} s");
        }
    }
}
