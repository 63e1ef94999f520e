//! Asynchronous reads of the data file on a fixed number of threads.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use logkv_runtime::ThreadPool;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::file::read_aligned_range;
use super::stall::PendingOperation;
use crate::cache::fair_queue::Permit;

/// Without io_uring, this is the device's queue depth: 160,000 reads a second at 100 µs each.
pub(super) const THREAD_COUNT: usize = 16;

/// An aligned range of the file, and the receiver of its bytes.
pub(super) type ReadRequest = (Range<u64>, ReadResponse);

pub(super) struct ReadResponse {
    sender: oneshot::Sender<io::Result<Bytes>>,
    _permit: Option<Arc<Permit>>,
    _operation: PendingOperation,
}

impl ReadResponse {
    pub fn send_outcome(self, outcome: io::Result<Bytes>) {
        drop(self.sender.send(outcome));
    }
}

/// Its threads end when it is dropped.
pub(super) enum Reader {
    #[cfg(target_os = "linux")]
    Ring(super::ring::Ring),
    Threads(mpsc::Sender<ReadRequest>),
}

impl Reader {
    /// Uses io_uring unless the kernel refuses it, as the default profile of Docker does.
    pub fn start(file: &Arc<File>) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        match super::ring::Ring::start(file.clone()) {
            Ok(ring) => return Ok(Self::Ring(ring)),
            Err(error) => {
                tracing::info!(%error, "the disk cache reads on threads, since io_uring is refused");
            }
        }
        Self::start_threads(file)
    }

    fn start_threads(file: &Arc<File>) -> io::Result<Self> {
        let (sender, requests) = mpsc::channel::<ReadRequest>();
        let requests = Arc::new(Mutex::new(requests));
        for _ in 0..THREAD_COUNT {
            let (file, requests) = (file.clone(), requests.clone());
            ThreadPool::Request.start_thread("disk", move || {
                for (range, response) in std::iter::from_fn(|| requests.lock().recv().ok()) {
                    response.send_outcome(read_aligned_range(&file, range));
                }
            })?;
        }
        Ok(Self::Threads(sender))
    }

    pub async fn read_range(
        &self,
        range: Range<u64>,
        permit: Option<Arc<Permit>>,
        operation: PendingOperation,
    ) -> io::Result<Bytes> {
        let (sender, response) = oneshot::channel();
        let request = (range, ReadResponse { sender, _permit: permit, _operation: operation });
        match self {
            #[cfg(target_os = "linux")]
            Self::Ring(ring) => ring.submit_request(request),
            Self::Threads(requests) => drop(requests.send(request)),
        }
        response.await.unwrap_or_else(|_| Err(io::Error::other("the disk thread has ended")))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::super::file::{PAGE_BYTES, enable_direct_io};
    use super::*;

    #[tokio::test]
    async fn both_readers_return_each_page_and_fail_beyond_the_end() {
        let mut file = tempfile::tempfile().unwrap();
        (0..=255).for_each(|index| file.write_all(&[index; PAGE_BYTES]).unwrap());
        enable_direct_io(&file).unwrap();
        let (file, page_bytes) = (Arc::new(file), PAGE_BYTES as u64);
        for reader in [Reader::start(&file).unwrap(), Reader::start_threads(&file).unwrap()] {
            let read_page = |index| {
                reader.read_range(
                    index * page_bytes..(index + 1) * page_bytes,
                    None,
                    Arc::default(),
                )
            };
            // A cancelled read disturbs no other.
            (0..256).for_each(|index| drop(read_page(index).now_or_never()));
            let pages = join_all((0..2000).map(|index| read_page(index % 256))).await;
            for (index, page) in pages.into_iter().enumerate() {
                assert_eq!(page.unwrap(), [index as u8; PAGE_BYTES][..]);
                assert_eq!(read_page(7).await.unwrap()[0], 7);
            }
            assert_eq!(read_page(256).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
