//! The bucket, with latency and faults.
//!
//! Each request runs as a task outside its sender's process. It therefore takes effect even if the
//! sender has cancelled it, is paused or has died. Only the transfer of a body over a limited link runs in
//! the sender, and ends with it.

mod copies;
mod unpacking;
mod zonal;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use logkv_protocol::Timestamp;
use logkv_storage::{Bucket, BucketError, MemoryBucket, ObjectInfo, record_transferred_bytes};
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub use self::copies::BucketCopy;
pub use self::zonal::ZONAL_URLS;
use super::link::MAX_PACKET_BYTES;
use super::{HostId, ProcessId, Switch};
use crate::Random;

/// The kind of a bucket request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants mirror the methods of Bucket")]
pub enum Method {
    Create,
    Get,
    Head,
    List,
    Delete,
}

/// Selects requests. The default selects all of them.
#[derive(Clone, Debug, Default)]
pub struct RequestFilter {
    /// The sender.
    pub host: Option<HostId>,
    /// The kind.
    pub method: Option<Method>,
    /// A part of the object's name, or of the first one that is deleted.
    pub name_part: &'static str,
}

impl RequestFilter {
    /// Selects the requests of any host with `method` and `name_part`.
    pub fn new(method: Method, name_part: &'static str) -> Self {
        Self { host: None, method: Some(method), name_part }
    }

    fn matches(&self, host: HostId, method: Method, name: &str) -> bool {
        self.host.is_none_or(|expected| expected == host)
            && self.method.is_none_or(|expected| expected == method)
            && name.contains(self.name_part)
    }
}

/// What a fault does to a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// It is not applied, and gets a 500 or 503.
    Fail,
    /// A create is not applied, and gets a 409.
    Conflict,
    /// It is applied, and gets an error.
    LoseResponse,
    /// It is applied and answered late.
    DelayRequest(Duration),
    /// It is applied on time, and answered late.
    DelayResponse(Duration),
    /// It gets an error on time, and is applied late.
    ApplyAfterError(Duration),
}

/// An effect on a share of the selected requests.
#[derive(Clone, Debug)]
pub struct BucketFault {
    /// The requests.
    pub filter: RequestFilter,
    /// The share of them.
    pub probability: f64,
    /// What happens to them.
    pub effect: Effect,
}

/// The first object that was stored under a name.
#[derive(Clone)]
pub struct StoredObject {
    /// Its content.
    pub bytes: Bytes,
    /// The true wall time at which it was stored.
    pub creation_time: SystemTime,
    /// The same in the standard bucket, which has a fast epoch's segment only once that is packed.
    pub standard_time: Option<SystemTime>,
    /// When a second zonal bucket stored that segment, from which on it may have been acknowledged.
    pub quorum_time: Option<SystemTime>,
    /// Whether a request has deleted it. A late upload may have created it again.
    pub was_deleted: bool,
    /// The true wall time of the first deletion.
    pub deletion_time: Option<SystemTime>,
    /// What has stored it.
    pub source: ObjectSource,
}

/// How an object came into a bucket.
#[derive(Clone, Copy, PartialEq)]
pub enum ObjectSource {
    /// A process has sent it to this bucket, or to one that this is a copy of.
    Request,
    /// It is from `tests/fixtures`.
    Fixture,
    /// `logkv backup` has created it instead of copying it.
    Backup,
}

impl StoredObject {
    fn new(bytes: Bytes, creation_time: SystemTime, source: ObjectSource) -> Self {
        Self {
            bytes,
            creation_time,
            standard_time: Some(creation_time),
            quorum_time: None,
            was_deleted: false,
            deletion_time: None,
            source,
        }
    }
}

#[derive(Default)]
struct StoreState {
    /// Each with its end time.
    faults: Vec<(BucketFault, Duration)>,
    observers: Vec<(RequestFilter, oneshot::Sender<ProcessId>)>,
    archive: BTreeMap<String, StoredObject>,
    request_count: u64,
    /// The error of the modification times, from each true time on.
    clock_offsets_ms: BTreeMap<SystemTime, i64>,
}

/// The bucket of one cluster.
#[derive(Clone)]
pub struct ObjectStore {
    switch: Switch,
    random: Random,
    /// Of each half of a request.
    latency_ms: RangeInclusive<u64>,
    objects: Arc<MemoryBucket>,
    state: Arc<Mutex<StoreState>>,
    /// Those at [`ZONAL_URLS`]. It is empty in a zonal bucket.
    zonal_stores: Vec<Self>,
    /// Differs between a bucket and its copies.
    location: String,
}

impl ObjectStore {
    /// Creates an empty bucket. A request takes `latency_ms` to be applied, and again to return.
    pub fn new(switch: Switch, random: Random, latency_ms: RangeInclusive<u64>) -> Self {
        let store = Self::without_zones(switch, random, latency_ms);
        Self { zonal_stores: store.create_zonal_stores(), ..store }
    }

    fn without_zones(switch: Switch, random: Random, latency_ms: RangeInclusive<u64>) -> Self {
        let objects = Arc::new(MemoryBucket::new(switch.create_environment(ProcessId::CONTROLLER)));
        let (state, zonal_stores) = Default::default();
        let location = format!("s3://created-at-{}", switch.world.get_time_us());
        Self { switch, random, latency_ms, objects, state, zonal_stores, location }
    }

    /// Returns the bucket as `process` reaches it.
    pub fn create_bucket(&self, process: ProcessId) -> Arc<dyn Bucket> {
        Arc::new(SimulatedBucket { store: self.clone(), process })
    }

    /// Returns the bucket without latency or faults.
    pub fn get_objects(&self) -> Arc<dyn Bucket> {
        self.objects.clone()
    }

    /// Returns every object that has ever been stored, by name. It has the segments of fast epochs under the names
    /// that standard ones would have.
    pub fn copy_archive(&self) -> BTreeMap<String, StoredObject> {
        unpacking::add_fast_segments(self.state.lock().archive.clone(), &self.zonal_stores)
    }

    /// Returns the size of every object under `prefix` that has ever been stored.
    pub fn sum_created_bytes(&self, prefix: &str) -> usize {
        let archive = &self.state.lock().archive;
        let objects =
            archive.range(prefix.to_owned()..).take_while(|(name, _)| name.starts_with(prefix));
        objects.map(|(_, object)| object.bytes.len()).sum()
    }

    /// Frees every object. A killed process may leak a reference cycle that holds the bucket.
    pub(crate) fn clear_objects(&self) {
        let archive = std::mem::take(&mut self.state.lock().archive);
        self.objects.delete(&Vec::from_iter(archive.into_keys())).now_or_never();
        self.zonal_stores.iter().for_each(Self::clear_objects);
    }

    /// Sets the error of the modification times of the objects that are stored from now on.
    pub fn set_clock_offset(&self, offset_ms: i64) {
        self.state.lock().clock_offsets_ms.insert(self.switch.world.get_wall_time(), offset_ms);
    }

    /// Converts a true modification time to the bucket's clock, in whole seconds as S3 reports it.
    fn convert_time(&self, object: ObjectInfo) -> ObjectInfo {
        let offsets_ms = &self.state.lock().clock_offsets_ms;
        let offset_ms =
            offsets_ms.range(..=object.last_modified).next_back().map_or(0, |entry| *entry.1);
        let time_us =
            Timestamp::from(object.last_modified).0.saturating_add_signed(offset_ms * 1000);
        let last_modified = SystemTime::UNIX_EPOCH + Duration::from_secs(time_us / 1_000_000);
        ObjectInfo { last_modified, ..object }
    }

    /// Returns the number of requests so far.
    pub fn get_request_count(&self) -> u64 {
        self.state.lock().request_count
    }

    /// Applies `fault` to the requests that start within `duration`.
    pub fn add_fault(&self, fault: BucketFault, duration: Duration) {
        self.state.lock().faults.push((fault, self.switch.world.get_time() + duration));
    }

    /// Fails every request that starts within `duration`. Otherwise the oldest matching fault decides.
    pub fn add_outage(&self, duration: Duration) {
        let fault = BucketFault { filter: <_>::default(), probability: 1.0, effect: Effect::Fail };
        self.state.lock().faults.insert(0, (fault, self.switch.world.get_time() + duration));
    }

    /// Waits for a request that `filter` selects to be sent, and returns its sender.
    pub async fn wait_for_request(&self, filter: RequestFilter) -> ProcessId {
        let (sender, receiver) = oneshot::channel();
        self.state.lock().observers.push((filter, sender));
        receiver.await.expect("an observer is removed only by its notification")
    }

    fn start_request(&self, process: ProcessId, method: Method, name: &str) -> Option<Effect> {
        let (world, mut state) = (&self.switch.world, self.state.lock());
        let host = world.get_host(process);
        state.request_count += 1;
        let observers =
            state.observers.extract_if(.., |(filter, _)| filter.matches(host, method, name));
        observers.for_each(|(_, observer)| _ = observer.send(process));
        state.faults.retain(|(_, end_time)| *end_time > world.get_time());
        let is_affected = |fault: &&BucketFault| {
            fault.filter.matches(host, method, name)
                && (fault.effect != Effect::Conflict || method == Method::Create)
                && self.random.draw_bool(fault.probability)
        };
        state.faults.iter().map(|(fault, _)| fault).find(is_affected).map(|fault| fault.effect)
    }

    async fn serve_request<T: Send + 'static>(
        self,
        (host, name): (HostId, String),
        effect: Option<Effect>,
        apply: impl Future<Output = Result<T, BucketError>> + Send + 'static,
    ) -> Result<T, BucketError> {
        let world = &self.switch.world;
        let create_error = || BucketError::Transient(format!("{effect:?} of {name}"));
        self.switch.send_packet(host, HostId::BUCKET).await;
        world.sleep(self.random.draw_duration(self.latency_ms.clone())).await;
        let outcome = match effect {
            None => apply.await,
            Some(Effect::Fail) => Err(create_error()),
            Some(Effect::Conflict) => Err(BucketError::Conflict(name.clone())),
            Some(Effect::LoseResponse) => {
                apply.await.ok();
                Err(create_error())
            }
            Some(Effect::DelayRequest(delay)) => {
                world.sleep(delay).await;
                apply.await
            }
            Some(Effect::DelayResponse(delay)) => futures::join!(apply, world.sleep(delay)).0,
            Some(Effect::ApplyAfterError(delay)) => {
                let delay = world.sleep(delay);
                world.spawn(async move {
                    delay.await;
                    apply.await.ok();
                });
                Err(create_error())
            }
        };
        world.sleep(self.random.draw_duration(self.latency_ms.clone())).await;
        self.switch.send_packet(HostId::BUCKET, host).await;
        outcome
    }
}

struct SimulatedBucket {
    store: ObjectStore,
    process: ProcessId,
}

impl SimulatedBucket {
    /// Waits until the body of a `Create` or a `Get`, with `size_bytes`, has passed the host's link.
    async fn transfer_body(&self, method: Method, size_bytes: usize) {
        let switch = &self.store.switch;
        let host = switch.world.get_host(self.process);
        let route = match method {
            Method::Create => switch.get_route(host, HostId::BUCKET),
            _ => switch.get_route(HostId::BUCKET, host),
        };
        for offset in (0..size_bytes).step_by(MAX_PACKET_BYTES) {
            let packet_bytes = MAX_PACKET_BYTES.min(size_bytes - offset);
            route.transmit_packet(packet_bytes).await;
            switch.world.add_byte_work(host, packet_bytes);
            if route.is_limited() {
                record_transferred_bytes(packet_bytes);
            }
        }
    }

    async fn send_request<T, F>(
        &self,
        method: Method,
        name: &str,
        apply: impl FnOnce(ObjectStore, String) -> F,
    ) -> Result<T, BucketError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, BucketError>> + Send + 'static,
    {
        let (store, world) = (&self.store, &self.store.switch.world);
        let effect = store.start_request(self.process, method, name);
        if method != Method::Get || !name.starts_with("epochs/") {
            tracing::debug!(?method, name, ?effect, "bucket request");
        }
        let sender = (world.get_host(self.process), name.to_owned());
        let served = store.clone().serve_request(sender, effect, apply(store.clone(), name.into()));
        let (response_sender, response) = oneshot::channel();
        world.spawn(async move { drop(response_sender.send(served.await)) });
        response.await.expect("the bucket outlives its clients")
    }
}

#[async_trait]
impl Bucket for SimulatedBucket {
    fn get_location(&self) -> String {
        self.store.location.clone()
    }

    fn open_zonal_bucket(&self, url: &str) -> Result<Arc<dyn Bucket>, BucketError> {
        Ok(self.store.find_zonal_store(url)?.create_bucket(self.process))
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<(), BucketError> {
        self.transfer_body(Method::Create, bytes.len()).await;
        self.send_request(Method::Create, name, |store, name| async move {
            // A copy, since the sender's buffer may have far more capacity than content.
            let bytes = Bytes::copy_from_slice(&bytes);
            store.objects.create(&name, bytes.clone()).await?;
            tracing::debug!(name, size_bytes = bytes.len(), "created");
            let object =
                StoredObject::new(bytes, store.switch.world.get_wall_time(), ObjectSource::Request);
            store.state.lock().archive.entry(name).or_insert(object);
            Ok(())
        })
        .await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let apply =
            |store: ObjectStore, name: String| async move { store.objects.get(&name, range).await };
        let bytes = self.send_request(Method::Get, name, apply).await?;
        self.transfer_body(Method::Get, bytes.len()).await;
        Ok(bytes)
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        let apply =
            |store: ObjectStore, name: String| async move { store.objects.head(&name).await };
        self.send_request(Method::Head, name, apply)
            .await
            .map(|object| self.store.convert_time(object))
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let start_after = start_after.to_owned();
        let objects = self.send_request(Method::List, prefix, |store, prefix| async move {
            store.objects.list(&prefix, &start_after, limit).await
        });
        let mut objects = objects.await?;
        if self.store.zonal_stores.is_empty() {
            // A directory bucket does not sort its listings.
            objects.reverse();
        }
        Ok(objects.into_iter().map(|object| self.store.convert_time(object)).collect())
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        let (first_name, names) = (names.first().map_or("", String::as_str), names.to_vec());
        self.send_request(Method::Delete, first_name, |store, _| async move {
            tracing::debug!(?names, "deleted");
            for name in &names {
                if let Some(object) = store.state.lock().archive.get_mut(name) {
                    object.was_deleted = true;
                    object.deletion_time.get_or_insert(store.switch.world.get_wall_time());
                }
            }
            store.objects.delete(&names).await
        })
        .await
    }
}
