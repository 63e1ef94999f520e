//! The gets of one batch that have no row, and pass through their stages together (journal/miss-path.md).
//!
//! A get searches the tail, and then runs a [`KeyLookup`] in the open window. Between two stages it is plain data
//! and one disk read, without a future, a task or a timer. It handles only what is cached and intact: any other get
//! ends as [`GetOutcome::Abandoned`], and [`ShardIndex::get`] then loads, repairs or reports what it needs.

use std::mem::replace;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::FutureExt;
use logkv_protocol::{Error, Tenant, Txid};
use logkv_runtime::{QueuedRequest, defer_prefetches, interleave};
use logkv_storage::DiskRead;

use crate::ShardIndex;
use crate::layer::{KeyLookup, LookupStep, SortKey};
use crate::shard::{ReadError, View, VisibleVersion, Window};

/// More would exceed the misses that a processor can have in flight. It also bounds the memory of a stage's values.
const MAX_RUNNABLE_GETS: usize = 8;

/// A get, with whatever its caller needs to answer it.
pub trait GetRequest: Send + Sync {
    /// Returns its tenant, its key, and its snapshot, which the index has applied.
    fn get_target(&self) -> (Tenant<'_>, &[u8], Txid);
}

/// How a get of [`StagedGets`] has ended.
pub enum GetOutcome {
    /// The txid and the value of the key's version, if it has a value.
    Found(Option<(Txid, Bytes)>),
    /// The disk's queue has refused its read.
    Refused(Error),
    /// It needs [`ShardIndex::get`].
    Abandoned,
}

enum Stage {
    New,
    Reading(DiskRead),
    Read(Bytes),
    Ended(GetOutcome),
}

/// The state of a get that the tail has not answered.
struct LayerSearch {
    view: Arc<View>,
    /// That of a txid below the last overlay.
    past_window: Option<Arc<Window>>,
    lookup: KeyLookup,
    /// Present from its first disk read on. The disk admits all of its reads together.
    disk_request: Option<Arc<QueuedRequest>>,
}

struct StagedGet<'a, R> {
    index: &'a ShardIndex,
    request: R,
    stage: Stage,
    search: Option<LayerSearch>,
}

fn create_end((txid, value): VisibleVersion) -> Stage {
    Stage::Ended(GetOutcome::Found(value.map(|value| (txid, value))))
}

impl<R: GetRequest> StagedGet<'_, R> {
    /// Continues until the get ends or needs the disk. If this is cancelled, the get is abandoned.
    async fn advance_get(&mut self) {
        self.stage = match replace(&mut self.stage, Stage::Ended(GetOutcome::Abandoned)) {
            Stage::New => self.run_stage(None).await,
            Stage::Read(bytes) => self.run_stage(Some(bytes)).await,
            stage => Some(stage),
        }
        .unwrap_or(Stage::Ended(GetOutcome::Abandoned));
    }

    /// Returns the next stage, given the `bytes` of the last disk read, or `None` to abandon the get.
    async fn run_stage(&mut self, mut bytes: Option<Bytes>) -> Option<Stage> {
        let (index, (tenant, key, at)) = (self.index, self.request.get_target());
        let (context, row_key) = (&index.context, index.create_row_key(tenant, key));
        if let Some(search) = &self.search {
            defer_prefetches(|| search.lookup.prefetch_footer());
            index.prefetch_offer(tenant, &row_key).await;
        } else {
            let view = match index.search_tail(tenant, &row_key, at).await.ok()? {
                ControlFlow::Break(version) => return Some(create_end(version)),
                ControlFlow::Continue(view) => view,
            };
            if at < view.watermark
                && let Some(version) = context.past_rows.find_version(&row_key, at)
            {
                return Some(create_end(version));
            }
            let past_window = if at >= view.state_txid {
                view.open_window.prefetch_runs().await;
                None
            } else if at >= view.manifest.get_image_txid() {
                // Below the base, a key that has not changed since takes fewer reads in the current state.
                let window = view.load_window(context, at).await.ok()?;
                Some(Some(window).filter(|window| window.runs[0].is_state_run)?)
            } else {
                return None;
            };
            let lookup = KeyLookup::new(SortKey::new(tenant, key), at);
            self.search = Some(LayerSearch { view, past_window, lookup, disk_request: None });
        }
        let LayerSearch { view, past_window, lookup, disk_request } = self.search.as_mut()?;
        let runs = &past_window.as_ref().unwrap_or(&view.open_window).runs;
        let version = loop {
            let step = match bytes {
                None => lookup.start_lookup(runs).await,
                Some(bytes) => lookup.resume_lookup(runs, bytes).await,
            };
            let (object, range) = match step {
                LookupStep::End(Some(version)) => break version,
                LookupStep::End(None) => break view.create_absent_version(at),
                LookupStep::Read(object, range) => (object, range),
                LookupStep::Abandon => return None,
            };
            bytes = object.read_without_waiting(&range);
            if bytes.is_none() {
                let request = disk_request.get_or_insert_with(|| {
                    QueuedRequest::new(tenant.hash.0, true, context.environment.get_instant())
                });
                return object.start_disk_read(range, request.clone()).map(Stage::Reading);
            }
        };
        if at >= view.watermark {
            index.offer_version(&row_key, tenant, &version, at);
        } else if disk_request.is_some() {
            context.past_rows.insert_past_version(&row_key, &version, at);
        }
        Some(create_end(version))
    }

    /// Returns whether its disk read has ended.
    fn poll_disk_read(&mut self, context: &mut Context<'_>) -> bool {
        let Stage::Reading(read) = &mut self.stage else {
            unreachable!("a waiting get must have a disk read");
        };
        self.stage = match read.poll_unpin(context) {
            Poll::Pending => return false,
            Poll::Ready(Ok(Some(bytes))) => Stage::Read(bytes),
            Poll::Ready(Ok(None)) => Stage::Ended(GetOutcome::Abandoned),
            Poll::Ready(Err(error)) => {
                Stage::Ended(GetOutcome::Refused(ReadError::Bucket(error).into()))
            }
        };
        true
    }
}

/// Gets in any shards of a node. [`Self::add_get`] and [`Self::poll_disk_reads`] make some *runnable*, and
/// [`Self::run_stages`] and then [`Self::take_outcomes`] must follow.
pub struct StagedGets<'a, R> {
    runnable: Vec<Box<StagedGet<'a, R>>>,
    /// Invariant: each is in [`Stage::Reading`].
    waiting: Vec<Box<StagedGet<'a, R>>>,
}

impl<R> Default for StagedGets<'_, R> {
    fn default() -> Self {
        Self { runnable: Vec::new(), waiting: Vec::new() }
    }
}

impl<'a, R: GetRequest> StagedGets<'a, R> {
    /// Adds a get of `index`. Returns whether enough gets are runnable to fill a stage.
    pub fn add_get(&mut self, index: &'a ShardIndex, request: R) -> bool {
        self.runnable.reserve(MAX_RUNNABLE_GETS.saturating_sub(self.runnable.len()));
        self.runnable.push(Box::new(StagedGet { index, request, stage: Stage::New, search: None }));
        self.runnable.len() >= MAX_RUNNABLE_GETS
    }

    /// Returns the number of gets that have no outcome yet.
    pub fn count_gets(&self) -> usize {
        self.runnable.len() + self.waiting.len()
    }

    /// Returns the runnable gets.
    pub fn iterate_runnable_gets(&self) -> impl ExactSizeIterator<Item = &R> {
        self.runnable.iter().map(|get| &get.request)
    }

    /// Advances the runnable gets, which take turns, until each has ended or started a disk read.
    pub fn run_stages(&mut self) {
        let stages = interleave(self.runnable.iter_mut().map(|get| get.advance_get()));
        stages.now_or_never().expect("interleaved attempts wait for nothing");
    }

    /// Passes each runnable get that has ended to `finish_get`. The others then wait for the disk.
    pub fn take_outcomes(&mut self, mut finish_get: impl FnMut(&'a ShardIndex, R, GetOutcome)) {
        for get in self.runnable.drain(..) {
            match get.stage {
                Stage::Ended(outcome) => finish_get(get.index, get.request, outcome),
                _ => self.waiting.push(get),
            }
        }
    }

    /// Makes gets whose disk reads have ended runnable, and returns whether any get is. It skips the first
    /// `polled_count` waiting gets, which have been polled with `context`, and adds those that still wait.
    pub fn poll_disk_reads(&mut self, polled_count: &mut usize, context: &mut Context<'_>) -> bool {
        while self.runnable.len() < MAX_RUNNABLE_GETS
            && let Some(get) = self.waiting.get_mut(*polled_count)
        {
            match get.poll_disk_read(context) {
                true => self.runnable.push(self.waiting.swap_remove(*polled_count)),
                false => *polled_count += 1,
            }
        }
        !self.runnable.is_empty()
    }
}
