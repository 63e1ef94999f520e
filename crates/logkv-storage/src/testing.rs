//! A bucket with latency and scripted faults, for the tests of single crates.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use logkv_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::progress::TransferProgress;
use crate::{Bucket, BucketError, MemoryBucket, ObjectInfo};

/// One request, as a [`TestBucket`] records it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// `PUT`, `GET`, `HEAD`, `LIST` or `DELETE`.
    pub method: &'static str,
    /// The object, or the prefix of a listing.
    pub name: String,
}

impl Request {
    /// Returns whether the request has `method` and a name under `prefix`.
    pub fn matches(&self, method: &str, prefix: &str) -> bool {
        self.method == method && self.name.starts_with(prefix)
    }
}

/// What happens to one request.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The bucket has no space, even for an empty object.
    Full,
    /// A server error, without effect.
    Fail,
    /// A 503, without effect.
    SlowDown,
    /// A 403, without effect.
    Refuse,
    /// A 404, although the object exists.
    NotFound,
    /// A 409, without effect.
    Conflict,
    /// The request takes effect, and its response is lost.
    DropResponse,
    /// The request takes effect this much later.
    Delay(Duration),
    /// The request takes effect, and its response arrives this much later.
    DelayResponse(Duration),
}

/// How a server's listings differ from S3's.
#[derive(Clone, Copy, Debug)]
pub enum ListingDefect {
    /// It sorts each name, and compares it with `start_after`, with a suffix, as a versioned SeaweedFS does.
    SuffixedNames,
    /// It includes `start_after`.
    InclusiveStart,
    /// It ignores `start_after`.
    IgnoredStart,
    /// It includes `start_after`, and is empty without one, as on SeaweedFS behind delete markers.
    RequiredStart,
}

impl ListingDefect {
    /// The variants that omit no object.
    pub const LOSSLESS: [Self; 3] = [Self::SuffixedNames, Self::InclusiveStart, Self::IgnoredStart];

    fn select_objects(self, objects: &mut Vec<ObjectInfo>, start_after: &str) {
        let get_sort_key = |object: &ObjectInfo| format!("{}.versions", object.name);
        match self {
            Self::SuffixedNames => {
                objects.retain(|object| *get_sort_key(object) > *start_after);
                objects.sort_by_cached_key(get_sort_key);
            }
            Self::RequiredStart if start_after.is_empty() => objects.clear(),
            Self::InclusiveStart | Self::RequiredStart => {
                objects.retain(|object| *object.name >= *start_after)
            }
            Self::IgnoredStart => {}
        }
    }
}

type FaultRule = Box<dyn FnMut(&Request) -> Option<Fault> + Send>;

/// One process's access to a [`MemoryBucket`]. A request takes effect even if its caller is gone.
pub struct TestBucket {
    environment: Environment,
    objects: Arc<MemoryBucket>,
    has_latency: Mutex<bool>,
    has_response_times: Mutex<bool>,
    listing_defect: Mutex<Option<ListingDefect>>,
    stripe_count: Mutex<usize>,
    rule: Mutex<FaultRule>,
    requests: Mutex<Vec<Request>>,
    read_bytes: AtomicU64,
    location: Mutex<String>,
    zonal_buckets: Mutex<BTreeMap<String, Arc<dyn Bucket>>>,
}

impl TestBucket {
    /// Runs requests on `environment`. With `has_latency`, a PUT takes 100 to 200 ms and any other
    /// request 20 to 200 ms.
    pub fn new(environment: Environment, objects: Arc<MemoryBucket>, has_latency: bool) -> Self {
        let (rule, requests) = (Mutex::new(Box::new(|_: &_| None) as _), Mutex::default());
        Self {
            environment,
            objects,
            has_latency: has_latency.into(),
            has_response_times: false.into(),
            listing_defect: None.into(),
            stripe_count: 1.into(),
            rule,
            requests,
            read_bytes: 0.into(),
            location: Mutex::default(),
            zonal_buckets: Mutex::default(),
        }
    }

    /// Sets the result of [`Bucket::get_location`].
    pub fn set_location(&self, location: &str) {
        *self.location.lock() = location.into();
    }

    /// Makes [`Bucket::open_zonal_bucket`] return `bucket` for `url`.
    pub fn add_zonal_bucket(&self, url: &str, bucket: Arc<dyn Bucket>) {
        self.zonal_buckets.lock().insert(url.into(), bucket);
    }

    /// Makes [`Bucket::get_response_time`] return the wall time of the bucket's environment.
    pub fn enable_response_times(&self) {
        *self.has_response_times.lock() = true;
    }

    /// Applies `defect` to each later listing.
    pub fn set_listing_defect(&self, defect: ListingDefect) {
        *self.listing_defect.lock() = Some(defect);
    }

    /// Makes each listing as slow as the slowest of `stripe_count` requests, as on a [`crate::StripedBucket`].
    pub fn set_stripe_count(&self, stripe_count: usize) {
        *self.stripe_count.lock() = stripe_count;
    }

    /// Ends the random latencies, so that only faults delay a request.
    pub fn disable_latency(&self) {
        *self.has_latency.lock() = false;
    }

    /// Replaces the rule that chooses each request's fault.
    pub fn set_faults(&self, rule: impl FnMut(&Request) -> Option<Fault> + Send + 'static) {
        *self.rule.lock() = Box::new(rule);
    }

    /// Returns the number of requests so far with `method` and a name under `prefix`.
    pub fn count_requests(&self, method: &str, prefix: &str) -> usize {
        self.requests.lock().iter().filter(|request| request.matches(method, prefix)).count()
    }

    /// Returns the bytes that GETs have returned so far.
    pub fn get_read_size(&self) -> usize {
        self.read_bytes.load(Relaxed) as usize
    }

    fn draw_latency(&self, method: &str) -> Duration {
        let request_count = if method == "LIST" { *self.stripe_count.lock() } else { 1 };
        let fractions = (0..request_count).map(|_| self.environment.get_random_fraction());
        let fraction = fractions.fold(0.0, f64::max);
        Duration::from_secs_f64(match method {
            _ if !*self.has_latency.lock() => 0.0,
            "PUT" => 0.1 + 0.1 * fraction,
            _ => 0.02 * 10f64.powf(fraction),
        })
    }

    async fn run_request<T: Send + 'static>(
        &self,
        method: &'static str,
        name: &str,
        apply: impl FnOnce(Arc<MemoryBucket>, String) -> BoxFuture<'static, Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        let request = Request { method, name: name.to_owned() };
        let (fault, latency) = (self.rule.lock()(&request), self.draw_latency(method));
        self.requests.lock().push(request);
        let effect = apply(self.objects.clone(), name.to_owned());
        let (environment, name) = (self.environment.clone(), name.to_owned());
        let (sender, response) = oneshot::channel();
        self.environment.spawn(async move {
            let latency_before = latency.mul_f64(environment.get_random_fraction());
            let delay = if let Some(Fault::Delay(delay)) = fault { delay } else { Duration::ZERO };
            environment.sleep(latency_before + delay).await;
            let error = BucketError::Transient("injected fault".into());
            let outcome = match fault {
                Some(Fault::Full) => Err(BucketError::Full("injected fault".into())),
                Some(Fault::Fail) => Err(error),
                Some(Fault::SlowDown) => Err(BucketError::SlowDown("injected fault".into())),
                Some(Fault::Refuse) => Err(BucketError::Refused("injected fault".into())),
                Some(Fault::NotFound) => Err(BucketError::NotFound(name)),
                Some(Fault::Conflict) => Err(BucketError::Conflict(name)),
                Some(Fault::DropResponse) => effect.await.and(Err(error)),
                Some(Fault::Delay(_) | Fault::DelayResponse(_)) | None => effect.await,
            };
            let delay =
                if let Some(Fault::DelayResponse(delay)) = fault { delay } else { Duration::ZERO };
            environment.sleep(latency - latency_before + delay).await;
            drop(sender.send(outcome));
        });
        response.await.expect("the bucket's process must outlive its clients")
    }
}

#[async_trait]
impl Bucket for TestBucket {
    fn get_location(&self) -> String {
        self.location.lock().clone()
    }

    fn open_zonal_bucket(&self, url: &str) -> Result<Arc<dyn Bucket>, BucketError> {
        let bucket = self.zonal_buckets.lock().get(url).cloned();
        bucket.ok_or_else(|| BucketError::Refused(format!("the test has no zonal bucket {url}")))
    }

    fn is_striped(&self) -> bool {
        *self.stripe_count.lock() > 1
    }

    fn get_response_time(&self) -> Option<std::time::SystemTime> {
        self.has_response_times.lock().then(|| self.environment.get_wall_time())
    }

    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        self.run_request("PUT", name, |objects, name| {
            Box::pin(async move { objects.create(&name, payload).await })
        })
        .await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.run_request("GET", name, |objects, name| {
            Box::pin(async move { objects.get(&name, range).await })
        })
        .await
        .inspect(|bytes| _ = self.read_bytes.fetch_add(bytes.len() as u64, Relaxed))
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.run_request("HEAD", name, |objects, name| {
            Box::pin(async move { objects.head(&name).await })
        })
        .await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let (start_after, defect) = (start_after.to_owned(), *self.listing_defect.lock());
        self.run_request("LIST", prefix, |objects, prefix| {
            Box::pin(async move {
                let Some(defect) = defect else {
                    return objects.list(&prefix, &start_after, limit).await;
                };
                let mut listing = objects.list(&prefix, "", usize::MAX).await?;
                defect.select_objects(&mut listing, &start_after);
                listing.truncate(limit);
                Ok(listing)
            })
        })
        .await
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        let names = names.to_vec();
        self.run_request("DELETE", &names.first().cloned().unwrap_or_default(), |objects, _| {
            Box::pin(async move { objects.delete(&names).await })
        })
        .await
    }
}

/// A bucket behind a link, whose rate the transfers in both directions share equally.
pub struct SlowLinkBucket {
    environment: Environment,
    objects: Arc<dyn Bucket>,
    link: tokio::sync::Mutex<()>,
    /// The rate of the link.
    pub bytes_per_s: AtomicU64,
    /// Unless 0, the rate of the next transfer, which then does not occupy the link.
    pub next_transfer_bytes_per_s: AtomicU64,
    /// Includes those of abandoned transfers.
    pub transferred_bytes: AtomicU64,
}

impl SlowLinkBucket {
    /// Creates a link of `bytes_per_s` to `objects`.
    pub fn new(environment: &Environment, objects: Arc<dyn Bucket>, bytes_per_s: u64) -> Arc<Self> {
        Arc::new(Self {
            environment: environment.clone(),
            objects,
            link: ().into(),
            bytes_per_s: bytes_per_s.into(),
            next_transfer_bytes_per_s: 0.into(),
            transferred_bytes: 0.into(),
        })
    }

    /// Takes the link for 10 ms at a time, unless the transfer has its own rate.
    async fn transfer_bytes(&self, bytes: &[u8]) {
        let own_bytes_per_s =
            Some(self.next_transfer_bytes_per_s.swap(0, Relaxed)).filter(|rate| *rate > 0);
        let bytes_per_s = own_bytes_per_s.unwrap_or(self.bytes_per_s.load(Relaxed));
        for chunk in bytes.chunks(bytes_per_s as usize / 100) {
            let _turn = if own_bytes_per_s.is_none() { Some(self.link.lock().await) } else { None };
            let duration_s = chunk.len() as f64 / bytes_per_s as f64;
            self.environment.sleep(Duration::from_secs_f64(duration_s)).await;
            self.transferred_bytes.fetch_add(chunk.len() as u64, Relaxed);
            TransferProgress::get_current().record_bytes(chunk.len());
        }
    }
}

#[async_trait]
impl Bucket for SlowLinkBucket {
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        self.transfer_bytes(&payload).await;
        self.objects.create(name, payload).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let bytes = self.objects.get(name, range).await?;
        self.transfer_bytes(&bytes).await;
        Ok(bytes)
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.objects.head(name).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        self.objects.list(prefix, start_after, limit).await
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        self.objects.delete(names).await
    }
}
