//! Moves bodies between sockets and files in chunks, so that memory does not grow with object size.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::StatusCode;
use rustix::buffer::spare_capacity;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};
use s3s::dto::{PutObjectInput, StreamingBlob};
use s3s::{S3Error, S3Result, s3_error};
use tempfile::NamedTempFile;
use tokio::time::Instant;

use crate::Profile;
use crate::injector::wait_until;
use crate::store::{ObjectMetadata, StagedObject, Store, Volume};

/// Amortizes the switch to a blocking thread, and fits in a processor's cache.
const CHUNK_SIZE_BYTES: u64 = 1 << 20;

/// Runs file operations on a thread that may block.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> S3Result<T> {
    run_file_operation(false, work).await.map_err(convert_error)
}

pub(crate) fn convert_error(error: io::Error) -> S3Error {
    if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem) {
        return s3_error!(AccessDenied, "a file operation failed: {error}");
    }
    tracing::error!(%error, "a file operation failed");
    let mut failure = s3_error!(InternalError, "a file operation failed: {error}");
    if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
        failure.set_status_code(StatusCode::INSUFFICIENT_STORAGE);
    }
    failure
}

/// Runs `work` on a thread that may block, or on this one if its file `is_in_memory`.
pub(crate) async fn run_file_operation<T: Send + 'static>(
    is_in_memory: bool,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    if is_in_memory { work() } else { tokio::task::spawn_blocking(work).await? }
}

/// Reads the body of a refused PUT, so that the client receives the refusal instead of a reset.
pub(crate) async fn discard_body(input: &mut PutObjectInput) {
    if let Some(body) = input.body.take() {
        body.take_while(|chunk| std::future::ready(chunk.is_ok())).count().await;
    }
}

/// Writes the body of `input` to a durable file, and verifies the checksums in its headers.
pub(crate) async fn receive_body(
    store: &Arc<Store>,
    input: &mut PutObjectInput,
) -> S3Result<StagedObject> {
    let mut body = stream::iter(input.body.take()).flatten().fuse();
    let (mut digests, key) = (Digests::new(input), Arc::<str>::from(input.key.as_str()));
    let (mut file, expected_bytes) = (None, input.content_length.unwrap_or_default() as u64);
    // In memory, each part is copied while it is in the processor's cache.
    let is_in_memory = store.get_volume(&input.key).is_in_memory();
    let min_write_bytes = if is_in_memory { 1 } else { CHUNK_SIZE_BYTES };
    while !body.is_done() {
        let (mut chunks, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < min_write_bytes
            && let Some(chunk) = body.next().await
        {
            let chunk = chunk.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            digests.add_bytes(&chunk);
            size_bytes += chunk.len() as u64;
            chunks.push(chunk);
        }
        let (store, key, is_last) = (store.clone(), key.clone(), body.is_done());
        let append = move || {
            let file =
                file.map_or_else(|| store.get_volume(&key).open_staging_file(expected_bytes), Ok)?;
            append_chunks(file, &chunks, is_last)
        };
        file = Some(run_file_operation(is_in_memory, append).await.map_err(convert_error)?);
    }
    digests.verify_headers(input)?;
    let file = file.expect("the loop must run at least once");
    let metadata = file.as_file().metadata().and_then(ObjectMetadata::from_file);
    Ok(StagedObject {
        metadata: metadata.map_err(S3Error::internal_error)?,
        path: file.into_temp_path(),
    })
}

fn append_chunks(
    mut file: NamedTempFile,
    chunks: &[Bytes],
    is_last: bool,
) -> io::Result<NamedTempFile> {
    chunks.iter().try_for_each(|chunk| file.write_all(chunk))?;
    if is_last {
        let size_bytes = file.stream_position()?;
        file.as_file().set_len(size_bytes)?;
        // The kernel's own timestamps are too coarse to make entity tags unique.
        file.as_file().set_modified(SystemTime::now())?;
        file.as_file().sync_all()?;
    }
    Ok(file)
}

/// Computes only the digests that the request has headers for.
struct Digests {
    checksums: ChecksumHasher,
    md5: Option<Md5>,
}

impl Digests {
    fn new(input: &PutObjectInput) -> Self {
        fn create_if_present<T: Checksum>(header: &Option<String>) -> Option<T> {
            header.is_some().then(T::new)
        }
        let checksums = ChecksumHasher {
            crc32: create_if_present(&input.checksum_crc32),
            crc32c: create_if_present(&input.checksum_crc32c),
            crc64nvme: create_if_present(&input.checksum_crc64nvme),
            sha1: create_if_present(&input.checksum_sha1),
            sha256: create_if_present(&input.checksum_sha256),
        };
        Self { checksums, md5: create_if_present(&input.content_md5) }
    }

    fn add_bytes(&mut self, bytes: &[u8]) {
        self.checksums.update(bytes);
        if let Some(md5) = &mut self.md5 {
            md5.update(bytes);
        }
    }

    fn verify_headers(self, input: &PutObjectInput) -> S3Result<()> {
        let actual = self.checksums.finalize();
        let pairs = [
            (&input.checksum_crc32, actual.checksum_crc32),
            (&input.checksum_crc32c, actual.checksum_crc32c),
            (&input.checksum_crc64nvme, actual.checksum_crc64nvme),
            (&input.checksum_sha1, actual.checksum_sha1),
            (&input.checksum_sha256, actual.checksum_sha256),
            (&input.content_md5, self.md5.map(|md5| BASE64_STANDARD.encode(md5.finalize()))),
        ];
        match pairs.into_iter().find(|(expected, actual)| *expected != actual) {
            Some((Some(expected), Some(actual))) => {
                Err(s3_error!(BadDigest, "the body's checksum is {actual}; expected {expected}"))
            }
            _ => Ok(()),
        }
    }
}

/// A range of an object that is being sent.
pub(crate) struct Download {
    file: Arc<File>,
    range: Range<u64>,
    /// Read together with opening the file, so that a small GET needs one blocking call. `None` if the
    /// file is in memory.
    first_chunk: Option<Bytes>,
}

impl Download {
    /// May read the first chunk, and so blocks the calling thread.
    pub(crate) fn start_reading(
        volume: &Volume,
        file: File,
        range: Range<u64>,
    ) -> io::Result<Self> {
        let first_chunk = (!volume.is_in_memory()).then(|| read_chunk(&file, range.clone()));
        Ok(Self { file: Arc::new(file), range, first_chunk: first_chunk.transpose()? })
    }

    /// Returns a body that reads each chunk when the transfer rate of `profile` allows it.
    pub(crate) fn into_body(self, profile: Profile, start_time: Instant) -> StreamingBlob {
        let Self { file, range, mut first_chunk } = self;
        let is_in_memory = first_chunk.is_none();
        let offsets = range.clone().step_by(CHUNK_SIZE_BYTES as usize);
        let chunks = stream::iter(offsets).then(move |offset| {
            let (file, chunk) = (file.clone(), first_chunk.take());
            let sent_bytes = range.end.min(offset + CHUNK_SIZE_BYTES) - range.start;
            async move {
                wait_until(start_time + profile.get_transfer_time(sent_bytes)).await;
                let read = move || read_chunk(&file, offset..range.end);
                match chunk {
                    Some(chunk) => Ok(chunk),
                    None => run_file_operation(is_in_memory, read).await,
                }
            }
        });
        StreamingBlob::wrap(chunks)
    }
}

/// Reads the first chunk of `range`, into memory that is not zeroed first.
fn read_chunk(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let size_bytes = (range.end - range.start).min(CHUNK_SIZE_BYTES) as usize;
    let mut chunk = Vec::with_capacity(size_bytes);
    while chunk.len() < size_bytes {
        let offset = range.start + chunk.len() as u64;
        if rustix::io::pread(file, spare_capacity(&mut chunk), offset)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    chunk.truncate(size_bytes);
    Ok(chunk.into())
}
