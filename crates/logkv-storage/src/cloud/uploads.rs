//! Uploads with a checksum that the server is known to verify (journal/bucket-tests.md).
//!
//! Some servers ignore a checksum header, and so acknowledge a body that was damaged in transit. Before its
//! first upload, each [`CloudBucket`] therefore sends a damaged one, which the server must reject.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use md5::{Digest, Md5};
use object_store::client::HttpRequest;
use object_store::{HeaderValue, PutMode, PutOptions, PutResult};

use super::Cloud;
use super::CloudBucket;
use super::errors::is_checksum_mismatch;
use crate::progress::TransferProgress;
use crate::{Bucket, BucketError, PROBE_PREFIX};

/// The unit of an upload's progress. The HTTP client also sends a whole chunk after its request is dropped.
const UPLOAD_CHUNK_BYTES: usize = 128 << 10;
const PROBE_PAYLOAD: Bytes = Bytes::from_static(b"intact body");
const DAMAGED_PAYLOAD: Bytes = Bytes::from_static(b"broken body");

/// Which checksums an upload has.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Checksums {
    /// The `x-amz-checksum-*` header of `object_store`, which sends no checksum to the other clouds.
    Default,
    /// `Content-MD5` too, which takes many times longer to compute.
    WithMd5,
}

/// A request extension with the changes for which `object_store` has no option.
#[derive(Clone)]
struct UploadChanges {
    content_md5: Option<HeaderValue>,
    /// Replaces the body after its checksums are computed.
    damaged_body: Option<Bytes>,
}

/// Applies the [`UploadChanges`] of `request`. Returns whether it then needs a new signature.
pub(super) fn apply_upload_changes(request: &mut HttpRequest) -> bool {
    let Some(changes) = request.extensions_mut().remove::<UploadChanges>() else { return false };
    if let Some(body) = changes.damaged_body {
        *request.body_mut() = body.into();
    }
    let Some(content_md5) = changes.content_md5 else { return false };
    request.headers_mut().insert("content-md5", content_md5);
    true
}

impl CloudBucket {
    /// Creates `name`, unless the server verifies no checksum.
    pub(super) async fn upload_object(
        &self,
        name: &str,
        payload: Bytes,
    ) -> Result<PutResult, BucketError> {
        let checksums =
            if payload.is_empty() { Checksums::Default } else { self.select_checksums().await? };
        let (path, progress) = (self.get_path(name), TransferProgress::get_current());
        self.run_request(name, |store| async move {
            let chunks = payload.chunks(UPLOAD_CHUNK_BYTES).map(|chunk| payload.slice_ref(chunk));
            let mut options = create_options(&payload, checksums, None);
            options.extensions.insert(progress);
            store.put_opts(&path, chunks.collect(), options).await
        })
        .await
    }

    /// Concurrent first uploads each run the test, so that a stalled request delays only its own attempt.
    async fn select_checksums(&self) -> Result<Checksums, BucketError> {
        if let Some(checksums) = self.verified_checksums.get() {
            return Ok(*checksums);
        }
        let candidates: &[_] = match self.get_cloud() {
            Cloud::S3 => &[Checksums::Default, Checksums::WithMd5],
            Cloud::Google | Cloud::Azure => &[Checksums::WithMd5],
        };
        for &checksums in candidates {
            if self.rejects_damaged_upload(checksums).await? {
                return Ok(*self.verified_checksums.get_or_init(|| checksums));
            }
        }
        Err(BucketError::Refused(
            "a PUT succeeded although its body matched neither its Content-MD5 nor any other \
             checksum header; expected BadDigest. This server would acknowledge data that was damaged in transit"
                .into(),
        ))
    }

    #[allow(clippy::disallowed_methods, reason = "the simulator does not run the cloud clients")]
    async fn rejects_damaged_upload(&self, checksums: Checksums) -> Result<bool, BucketError> {
        let name = format!("{PROBE_PREFIX}checksum-{:x}", rand::random::<u64>());
        let path = self.get_path(&name);
        let options = create_options(&PROBE_PAYLOAD, checksums, Some(DAMAGED_PAYLOAD));
        let upload = self.run_request(&name, |store| async move {
            match store.put_opts(&path, PROBE_PAYLOAD.into(), options).await {
                Err(error) if is_checksum_mismatch(&error) => Ok(true),
                outcome => outcome.map(|_| false),
            }
        });
        let is_rejected = upload.await?;
        if !is_rejected {
            // After a failure, the few bytes remain.
            drop(self.delete(&[name]).await);
        }
        Ok(is_rejected)
    }
}

fn create_options(payload: &[u8], checksums: Checksums, damaged_body: Option<Bytes>) -> PutOptions {
    let content_md5 = (checksums == Checksums::WithMd5).then(|| {
        let digest = BASE64_STANDARD.encode(Md5::digest(payload));
        digest.try_into().expect("Base64 text must be a valid header value")
    });
    let mut options = PutOptions::from(PutMode::Create);
    options.extensions.insert(UploadChanges { content_md5, damaged_body });
    options
}
