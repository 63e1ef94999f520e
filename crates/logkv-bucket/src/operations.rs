//! The S3 operations.

use std::sync::Arc;

use async_trait::async_trait;
use futures::TryFutureExt;
use s3s::dto::{
    CommonPrefix, CreateBucketInput, CreateBucketOutput, DeleteMarkerEntry, DeleteObjectInput,
    DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ETag,
    ETagCondition, GetObjectInput, GetObjectOutput, HeadBucketInput, HeadBucketOutput,
    HeadObjectInput, HeadObjectOutput, ListObjectVersionsInput, ListObjectVersionsOutput,
    ListObjectsV2Input, ListObjectsV2Output, Object, PutObjectInput, PutObjectOutput,
};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::delete_markers::MARKER_SCAN_TIME;
use crate::injector::{Injector, Schedule};
use crate::store::{Listing, ObjectMetadata, Store};
use crate::transfer::{
    Download, convert_error, discard_body, receive_body, run_blocking, run_file_operation,
};
use crate::{Method, Profile, unsorted_listing};

const MAX_KEYS_PER_REQUEST: usize = 1000;
const MAX_OBJECT_SIZE_BYTES: u64 = 5 << 30;

type Reply<T> = S3Result<S3Response<T>>;

#[derive(Clone)]
pub(crate) struct Operations {
    pub bucket_name: String,
    pub store: Arc<Store>,
    pub injector: Arc<Injector>,
}

impl Operations {
    fn check_bucket_name(&self, name: &str) -> S3Result<()> {
        if name == self.bucket_name {
            return Ok(());
        }
        Err(s3_error!(
            NoSuchBucket,
            "bucket {name} does not exist; this server has {}",
            self.bucket_name
        ))
    }

    /// Counts and schedules a request for `keys`, which is not empty.
    fn admit_request(
        &self,
        bucket_name: &str,
        method: Method,
        keys: &[&str],
        upload_size_bytes: u64,
    ) -> S3Result<Schedule> {
        self.check_bucket_name(bucket_name)?;
        if upload_size_bytes > MAX_OBJECT_SIZE_BYTES {
            let limit = MAX_OBJECT_SIZE_BYTES;
            return Err(s3_error!(
                EntityTooLarge,
                "{upload_size_bytes} bytes exceed the limit of {limit}"
            ));
        }
        let schedule = self.injector.schedule_request(method, keys, upload_size_bytes);
        self.store.statistics.lock().update_counters(keys[0], |counters| {
            counters.count_request(method, schedule.outcome);
            counters.received_bytes += upload_size_bytes;
        });
        Ok(schedule)
    }

    async fn read_object(
        &self,
        input: GetObjectInput,
        schedule: Schedule,
    ) -> S3Result<GetObjectOutput> {
        let GetObjectInput { key, range: requested_range, if_match, .. } = input;
        // Most misses are answered without a blocking thread.
        self.store.get_metadata(&key).ok_or_else(|| create_missing_key_error(&key))?;
        let (store, profile) = (self.store.clone(), self.injector.profile);
        run_file_operation(store.get_volume(&key).is_in_memory(), move || {
            let Some((file, metadata)) = store.open_object(&key)? else {
                return Ok(Err(create_missing_key_error(&key)));
            };
            if if_match.is_some_and(|condition| !matches_version(&condition, Some(metadata))) {
                return Ok(Err(s3_error!(PreconditionFailed, "If-Match does not match {key}")));
            }
            let size_bytes = metadata.size_bytes;
            let Ok(range) =
                requested_range.map_or(Ok(0..size_bytes), |range| range.check(size_bytes))
            else {
                return Ok(Err(s3_error!(InvalidRange, "{key} has only {size_bytes} bytes")));
            };
            let length = range.end - range.start;
            store.statistics.lock().update_counters(&key, |counters| counters.read_bytes += length);
            let content_range = requested_range
                .filter(|_| length > 0)
                .map(|_| format!("bytes {}-{}/{size_bytes}", range.start, range.end - 1));
            Ok(Ok(GetObjectOutput {
                body: Some(
                    Download::start_reading(store.get_volume(&key), file, range)?
                        .into_body(profile, schedule.response_time),
                ),
                content_length: Some(length as i64),
                content_range,
                e_tag: get_etag(metadata),
                last_modified: Some(metadata.last_modified.into()),
                ..<_>::default()
            }))
        })
        .await
        .map_err(convert_error)?
    }

    pub(crate) async fn delete_keys(
        &self,
        bucket_name: &str,
        method: Method,
        keys: Vec<String>,
    ) -> S3Result<()> {
        let key_references: Vec<_> = keys.iter().map(String::as_str).collect();
        let schedule = self.admit_request(bucket_name, method, &key_references, 0)?;
        let store = self.store.clone();
        schedule.run_effect(run_blocking(move || store.delete_objects(&keys))).await
    }
}

#[async_trait]
impl S3 for Operations {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let mut input = request.input;
        let size_bytes = input.content_length.unwrap_or_default() as u64;
        let schedule = self.admit_request(&input.bucket, Method::Put, &[&input.key], size_bytes)?;
        if schedule.ignores_conditions {
            (input.if_match, input.if_none_match) = (None, None);
        }
        // Staging overlaps the injected latency.
        let staged = if schedule.has_effect() {
            Some(receive_body(&self.store, &mut input).await)
        } else {
            None
        };
        discard_body(&mut input).await;
        let staged = staged.transpose()?;
        let (store, PutObjectInput { key, if_match, if_none_match, .. }) =
            (self.store.clone(), input);
        let commit = run_file_operation(store.get_volume(&key).is_in_memory(), move || {
            let staged = staged.expect("a request with an effect must have been staged");
            let metadata = staged.metadata;
            let is_stored = store.commit_object(&key, staged, |current| {
                if_match.is_none_or(|condition| matches_version(&condition, current))
                    && if_none_match.is_none_or(|condition| !matches_version(&condition, current))
            })?;
            Ok(is_stored.then_some(metadata).ok_or(key))
        });
        match schedule.run_effect(commit.map_err(convert_error)).await? {
            Ok(metadata) => {
                // No request can read an earlier version, so its ID only shows that the bucket is versioned.
                let version_id = self.store.is_versioned().then(|| "current".into());
                Ok(S3Response::new(PutObjectOutput {
                    e_tag: get_etag(metadata),
                    version_id,
                    ..<_>::default()
                }))
            }
            Err(key) => Err(s3_error!(
                PreconditionFailed,
                "If-Match or If-None-Match does not hold for {key}"
            )),
        }
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let input = request.input;
        let schedule = self.admit_request(&input.bucket, Method::Get, &[&input.key], 0)?;
        schedule.run_effect(self.read_object(input, schedule)).await.map(S3Response::new)
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let HeadObjectInput { bucket, key, .. } = request.input;
        let schedule = self.admit_request(&bucket, Method::Head, &[&key], 0)?;
        let lookup =
            async { self.store.get_metadata(&key).ok_or_else(|| create_missing_key_error(&key)) };
        let metadata = schedule.run_effect(lookup).await?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(metadata.size_bytes as i64),
            e_tag: get_etag(metadata),
            last_modified: Some(metadata.last_modified.into()),
            ..<_>::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let input = request.input;
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let schedule = self.admit_request(&input.bucket, Method::List, &[prefix], 0)?;
        let limit = input.max_keys.map_or(Ok(usize::MAX), usize::try_from);
        let limit = limit
            .map_err(|_| s3_error!(InvalidArgument, "max-keys is negative"))?
            .min(MAX_KEYS_PER_REQUEST);
        let start_after = match &input.continuation_token {
            Some(token) => urlencoding::decode(token)
                .map_err(|_| s3_error!(InvalidArgument, "invalid continuation-token {token}"))?,
            None => input.start_after.as_deref().unwrap_or_default().into(),
        };
        let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
        let list = async {
            if self.injector.profile != Profile::Zonal {
                return Ok(self.store.list_objects(prefix, delimiter, &start_after, limit));
            }
            unsorted_listing::validate_parameters(&input)?;
            let listing = self.store.list_objects(prefix, delimiter, "", usize::MAX);
            Ok(unsorted_listing::select_page(listing, &start_after, limit))
        };
        let listing = schedule.run_effect(list).await?;
        if let marker_count @ 1.. = listing.scanned_marker_count as u64 {
            self.store.statistics.lock().count_scanned_markers(prefix, marker_count);
            tokio::time::sleep(MARKER_SCAN_TIME.mul_f64(marker_count as f64)).await;
        }
        Ok(S3Response::new(describe_listing(input, limit, listing)))
    }

    /// Returns only the newest delete marker of the key that equals the prefix.
    async fn list_object_versions(
        &self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> Reply<ListObjectVersionsOutput> {
        let ListObjectVersionsInput { bucket, prefix, .. } = request.input;
        let key = prefix.unwrap_or_default();
        let schedule = self.admit_request(&bucket, Method::List, &[&key], 0)?;
        let time = schedule.run_effect(async { Ok(self.store.get_marker_time(&key)) }).await?;
        let marker = time.map(|time| DeleteMarkerEntry {
            key: Some(key),
            last_modified: Some(time.into()),
            ..<_>::default()
        });
        let delete_markers = Some(Vec::from_iter(marker));
        Ok(S3Response::new(ListObjectVersionsOutput { delete_markers, ..<_>::default() }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        self.delete_keys(&request.input.bucket, Method::Delete, vec![request.input.key]).await?;
        let delete_marker = self.store.is_versioned().then_some(true);
        Ok(S3Response::new(DeleteObjectOutput { delete_marker, ..<_>::default() }))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        let keys: Vec<_> = delete.objects.into_iter().map(|object| object.key).collect();
        if !(1..=MAX_KEYS_PER_REQUEST).contains(&keys.len()) {
            return Err(s3_error!(
                MalformedXML,
                "got {} keys; expected 1 to {MAX_KEYS_PER_REQUEST}",
                keys.len()
            ));
        }
        self.delete_keys(&bucket, Method::Post, keys.clone()).await?;
        let delete_marker = self.store.is_versioned().then_some(true);
        let deleted = keys.into_iter().map(|key| DeletedObject {
            key: Some(key),
            delete_marker,
            ..<_>::default()
        });
        let deleted = (delete.quiet != Some(true)).then(|| deleted.collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..<_>::default() }))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        self.check_bucket_name(&request.input.bucket).map(|()| S3Response::new(<_>::default()))
    }

    /// Succeeds for the one bucket that exists, as S3 does for a bucket that the caller owns.
    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        self.check_bucket_name(&request.input.bucket).map(|()| S3Response::new(<_>::default()))
    }
}

fn create_missing_key_error(key: &str) -> S3Error {
    s3_error!(NoSuchKey, "object {key} does not exist")
}

fn get_etag(metadata: ObjectMetadata) -> Option<ETag> {
    Some(ETag::Strong(metadata.get_etag()))
}

fn matches_version(condition: &ETagCondition, current: Option<ObjectMetadata>) -> bool {
    current.is_some_and(|current| {
        condition.as_etag().is_none_or(|etag| etag.value() == current.get_etag())
    })
}

fn describe_listing(
    input: ListObjectsV2Input,
    limit: usize,
    listing: Listing,
) -> ListObjectsV2Output {
    let is_encoded = input.encoding_type.is_some();
    let encode =
        |text: String| if is_encoded { urlencoding::encode(&text).into_owned() } else { text };
    let key_count = listing.objects.len() + listing.common_prefixes.len();
    let contents = listing.objects.into_iter().map(|(key, metadata)| Object {
        key: Some(encode(key)),
        size: Some(metadata.size_bytes as i64),
        e_tag: get_etag(metadata),
        last_modified: Some(metadata.last_modified.into()),
        ..<_>::default()
    });
    let common_prefixes = listing
        .common_prefixes
        .into_iter()
        .map(|prefix| CommonPrefix { prefix: Some(encode(prefix)) });
    ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: input.prefix.map(encode),
        delimiter: input.delimiter.map(encode),
        start_after: input.start_after.map(encode),
        continuation_token: input.continuation_token,
        encoding_type: input.encoding_type,
        max_keys: Some(limit as i32),
        key_count: Some(key_count as i32),
        contents: Some(contents.collect()),
        common_prefixes: Some(common_prefixes.collect()),
        is_truncated: Some(listing.next_start_after.is_some()),
        next_continuation_token: listing
            .next_start_after
            .map(|key| urlencoding::encode(&key).into_owned()),
        request_charged: None,
    }
}
