//! Diagnostics that cannot fail or block their writer.
//!
//! A standard stream may be closed, on a full disk, or a pipe that nobody reads. So a thread writes
//! the lines from a bounded queue, and a line that does not fit is dropped and counted.
#![allow(clippy::disallowed_methods, reason = "the standard streams are not simulated")]

use std::collections::VecDeque;
use std::io::{self, Write};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const MAX_QUEUE_BYTES: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// Standard output, for text that is not a command's result.
pub static BACKGROUND_STDOUT: BackgroundOutput =
    BackgroundOutput::new(|line| io::stdout().write_all(line));
/// Standard error.
pub static BACKGROUND_STDERR: BackgroundOutput =
    BackgroundOutput::new(|line| io::stderr().write_all(line));

/// A stream with a queue, and a thread that starts with the first line.
pub struct BackgroundOutput {
    write_line: fn(&[u8]) -> io::Result<()>,
    queue: Mutex<Queue>,
    queue_changed: Condvar,
}

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Of `lines` and of the line that is being written.
    size_bytes: usize,
    /// The lines that were lost since the last report.
    dropped_count: u64,
    has_thread: bool,
    /// A flush has timed out and no write has returned since, so further flushes do not wait.
    is_stalled: bool,
}

impl BackgroundOutput {
    const fn new(write_line: fn(&[u8]) -> io::Result<()>) -> Self {
        let lines = VecDeque::new();
        let queue =
            Queue { lines, size_bytes: 0, dropped_count: 0, has_thread: false, is_stalled: false };
        Self { write_line, queue: Mutex::new(queue), queue_changed: Condvar::new() }
    }

    /// Queues `text` and a line feed, and waits as [`Self::flush_lines`] does.
    pub fn print_line(&'static self, text: &str) {
        self.queue_line(format!("{text}\n").into_bytes());
        self.flush_lines();
    }

    /// Queues `line`, which includes its line feed, without waiting.
    pub fn queue_line(&'static self, line: Vec<u8>) {
        let mut queue = self.queue.lock();
        if queue.size_bytes >= MAX_QUEUE_BYTES {
            queue.dropped_count += 1;
            return;
        }
        queue.size_bytes += line.len();
        queue.lines.push_back(line);
        if !queue.has_thread {
            let builder = std::thread::Builder::new().name("output".into());
            queue.has_thread = builder.spawn(|| self.write_lines()).is_ok();
        }
        self.queue_changed.notify_all();
    }

    /// Waits up to 1 s until the queue is written. Call it before the process ends.
    pub fn flush_lines(&self) {
        let mut queue = self.queue.lock();
        let is_pending = |queue: &mut Queue| queue.size_bytes > 0 && !queue.is_stalled;
        if self.queue_changed.wait_while_for(&mut queue, is_pending, FLUSH_TIMEOUT).timed_out() {
            queue.is_stalled = queue.size_bytes > 0;
        }
    }

    fn write_lines(&self) {
        loop {
            let mut queue = self.queue.lock();
            self.queue_changed.wait_while(&mut queue, |queue| queue.lines.is_empty());
            let line = queue.lines.pop_front().unwrap_or_default();
            drop(queue);
            let is_written = (self.write_line)(&line).is_ok();
            let mut queue = self.queue.lock();
            queue.size_bytes -= line.len();
            queue.dropped_count += u64::from(!is_written);
            queue.is_stalled = false;
            self.queue_changed.notify_all();
            if is_written && queue.lines.is_empty() && queue.dropped_count > 0 {
                let dropped_count = std::mem::take(&mut queue.dropped_count);
                drop(queue);
                tracing::warn!(
                    dropped_count,
                    "dropped lines that the output stream did not accept"
                );
            }
        }
    }
}

/// Each write is one line, which is queued or dropped whole.
impl Write for &'static BackgroundOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.queue_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_stream_has_a_bounded_queue() {
        static STREAM: Mutex<Vec<u8>> = Mutex::new(Vec::new());
        static OUTPUT: BackgroundOutput =
            BackgroundOutput::new(|line| STREAM.lock().write_all(line));
        let _guard = STREAM.lock();
        (0..10).for_each(|_| OUTPUT.queue_line(vec![0; MAX_QUEUE_BYTES / 4]));
        OUTPUT.flush_lines();
        let queue = OUTPUT.queue.lock();
        assert_eq!((queue.size_bytes, queue.dropped_count), (MAX_QUEUE_BYTES, 6));
    }
}
