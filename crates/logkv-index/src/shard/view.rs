//! An open manifest.

use std::sync::Arc;

use logkv_protocol::limits::MAX_BATCH_GET_BYTES;
use logkv_protocol::{Error, ErrorCode, Result, Txid};
use logkv_runtime::{end_attempt, prefetch_value, wait_for_prefetches, wait_for_value};
use logkv_storage::{BucketError, MAX_QUEUE_DELAY, Priority, QueueRefusal, READ_AHEAD_BYTES};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::VisibleVersion;
use crate::IndexContext;
use crate::layer::Run;
use crate::manifest::{ClosedWindow, Manifest, RunMeta};

/// The closed windows of one shard that stay open for further reads.
const MAX_OPEN_CLOSED_WINDOWS: usize = 4;

pub(crate) struct Window {
    /// The image or the state runs, then the deltas, in txid order. The first files of a new base precede them all.
    pub runs: Vec<Arc<Run>>,
    /// The image and all deltas, if `runs` has state runs in place of some.
    history: Option<Arc<Window>>,
}

impl Window {
    pub fn new(runs: Vec<Arc<Run>>) -> Self {
        Self { runs, history: None }
    }

    /// Opens `runs`, reusing those of `known_runs` that are unchanged.
    fn open<'a>(
        context: &Arc<IndexContext>,
        runs: impl Iterator<Item = &'a Arc<RunMeta>>,
        known_runs: &[&Arc<Run>],
    ) -> Self {
        let open_run = |meta: &Arc<RunMeta>| match known_runs.iter().find(|run| run.meta == *meta) {
            Some(run) => Arc::clone(run),
            None => Arc::new(Run::open(context, meta)),
        };
        Self::new(runs.map(open_run).collect())
    }

    /// Returns the image, then the deltas with every change after it.
    pub fn get_history(&self) -> &[Arc<Run>] {
        &self.history.as_deref().unwrap_or(self).runs
    }

    /// Returns the window for a scan of `row_count` rows from `sort_key`. A long scan of an uncached state run
    /// would wait for one request after another, so it merges the history's keys, and fetches the values at once.
    pub async fn select_for_scan(self: &Arc<Self>, sort_key: &[u8], row_count: usize) -> Arc<Self> {
        for run in self.runs.iter().filter(|run| run.is_state_run) {
            if run.estimate_download_size((sort_key, Txid::MAX), row_count as u64).await
                > READ_AHEAD_BYTES
                && let Some(history) = &self.history
            {
                return history.clone();
            }
        }
        self.clone()
    }

    /// Loads the runs into the processor's cache. Each turn loads what the next one follows.
    pub async fn prefetch_runs(&self) {
        wait_for_value(self).await;
        wait_for_value(&*self.runs).await;
        wait_for_prefetches(|| self.runs.iter().for_each(|run| prefetch_value(&**run))).await;
    }

    /// Returns the runs that a read at `at` visits, newest first.
    pub fn iterate_runs(&self, at: Txid) -> impl Iterator<Item = &Run> + Clone {
        let runs = self.runs.iter().rev().map(|run| &**run);
        runs.filter(move |run| run.is_visible(at))
    }

    /// Returns a window with the same history, whose `runs` give the same answers.
    pub(super) fn replace_runs(&self, runs: Vec<Arc<Run>>) -> Self {
        Self { runs, history: self.history.clone() }
    }
}

/// A closed window that was read recently.
#[derive(Clone)]
struct WindowCell {
    /// The entry of the manifest that is the window or lists it.
    root_name: String,
    closed: ClosedWindow,
    window: Arc<OnceCell<Arc<Window>>>,
}

pub(crate) struct View {
    pub name: Option<String>,
    pub manifest: Manifest,
    /// Copies from `manifest`, each of which saves a get two dependent loads.
    pub watermark: Txid,
    pub state_txid: Txid,
    /// The runs of the manifest's current state.
    pub target_window: Arc<Window>,
    /// The runs that serve reads of the current state, which may be substitutes.
    pub open_window: Arc<Window>,
    /// For each state run, the window that serves reads in its txid range: the earlier ones, and then deltas.
    recent_windows: Vec<Arc<Window>>,
    /// Least recently used first.
    cells: Mutex<Vec<WindowCell>>,
}

impl View {
    /// Opens a manifest, with the runs and the closed windows that it shares with `previous`.
    pub fn open(
        context: &Arc<IndexContext>,
        name: Option<String>,
        manifest: Manifest,
        previous: Option<&View>,
    ) -> Self {
        let previous_window = previous.iter().map(|view| &view.target_window);
        let mut known_runs: Vec<_> = previous_window
            .flat_map(|window| window.runs.iter().chain(window.get_history()))
            .collect();
        let history = (!manifest.state_runs.is_empty())
            .then(|| Arc::new(Window::open(context, manifest.iterate_window(0), &known_runs)));
        known_runs.extend(history.iter().flat_map(|window| &window.runs));
        let open_window = |state_run_count, known_runs: &[&Arc<Run>]| {
            let window =
                Window::open(context, manifest.iterate_window(state_run_count), known_runs);
            Arc::new(Window { history: history.clone(), ..window })
        };
        let target_window = open_window(manifest.state_runs.len(), &known_runs);
        known_runs.extend(&target_window.runs);
        let later_windows = (1..manifest.state_runs.len())
            .filter(|_| manifest.partial_base.is_none())
            .map(|count| open_window(count, &known_runs));
        let recent_windows = history.iter().cloned().chain(later_windows).collect();
        let mut cells = previous.map(|view| view.cells.lock().clone()).unwrap_or_default();
        cells.retain(|cell| manifest.closed_windows.iter().any(|root| root.name == cell.root_name));
        let (open_window, cells) = (target_window.clone(), Mutex::new(cells));
        let (watermark, state_txid) = (manifest.get_watermark(), manifest.get_state_txid());
        Self {
            name,
            manifest,
            watermark,
            state_txid,
            target_window,
            open_window,
            recent_windows,
            cells,
        }
    }

    /// Returns a view that gives the same answers from the image and the deltas.
    pub fn omit_state_runs(&self) -> Arc<Self> {
        let window = self.target_window.history.as_ref().unwrap_or(&self.target_window);
        let manifest = self.manifest.omit_state_runs();
        Arc::new(Self {
            name: self.name.clone(),
            watermark: self.watermark,
            state_txid: manifest.get_state_txid(),
            manifest,
            target_window: window.clone(),
            open_window: window.clone(),
            recent_windows: Vec::new(),
            cells: Mutex::new(self.cells.lock().clone()),
        })
    }

    /// Returns the version of a key that no run of the window at `at` has.
    pub fn create_absent_version(&self, at: Txid) -> VisibleVersion {
        (self.manifest.get_partial_txid().unwrap_or(self.manifest.get_base_txid()).min(at), None)
    }

    pub fn has_substitutes(&self) -> bool {
        let (open, target) = (&self.open_window.runs, &self.target_window.runs);
        !open.iter().map(Arc::as_ptr).eq(target.iter().map(Arc::as_ptr))
    }

    /// Returns the runs of the current state, some of them twice.
    pub fn iterate_current_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.target_window.runs.iter().chain(&self.open_window.runs)
    }

    /// Returns the window that holds the state at `at`, and the changes just after it.
    pub async fn load_window(
        &self,
        context: &Arc<IndexContext>,
        at: Txid,
    ) -> Result<Arc<Window>, ReadError> {
        let window = self.find_window(context, at).await?;
        window.prefetch_runs().await;
        Ok(window)
    }

    async fn find_window(
        &self,
        context: &Arc<IndexContext>,
        at: Txid,
    ) -> Result<Arc<Window>, ReadError> {
        if at >= self.manifest.get_image_txid() {
            let index = self.manifest.count_state_runs(at);
            return Ok(self.recent_windows.get(index).unwrap_or(&self.open_window).clone());
        }
        let is_match =
            |cell: &&WindowCell| cell.closed.image_txid <= at && at < cell.closed.end_txid;
        let newest =
            self.cells.lock().last().filter(is_match).and_then(|cell| cell.window.get().cloned());
        match newest {
            Some(window) => Ok(window),
            None => Box::pin(self.load_closed_window(context, at)).await,
        }
    }

    async fn load_closed_window(
        &self,
        context: &Arc<IndexContext>,
        at: Txid,
    ) -> Result<Arc<Window>, ReadError> {
        let is_match = |closed: &ClosedWindow| closed.image_txid <= at && at < closed.end_txid;
        let find_match = |windows: &[ClosedWindow]| {
            let oldest_txid = self.manifest.get_oldest_txid();
            let closed = windows.iter().find(|closed| is_match(closed));
            closed.cloned().ok_or(ReadError::Expired { at, oldest_txid })
        };
        let bucket = context.bucket.with_priority(Priority::Foreground);
        let root = find_match(&self.manifest.closed_windows)?;
        let known = self
            .cells
            .lock()
            .iter()
            .map(|cell| &cell.closed)
            .find(|closed| is_match(closed))
            .cloned();
        let mut closed = known.unwrap_or_else(|| root.clone());
        while closed.level > 0 {
            end_attempt().await;
            closed = find_match(&closed.read_list(&bucket).await?)?;
        }
        let cell = self.use_cell(root.name, closed);
        let load = async || {
            end_attempt().await;
            let meta = cell.closed.read_window(&bucket).await?;
            Ok::<_, BucketError>(Arc::new(Window::open(context, meta.iterate_runs(), &[])))
        };
        Ok(cell.window.get_or_try_init(load).await?.clone())
    }

    /// Finds or adds the cell of `closed`, and makes it the most recently used.
    fn use_cell(&self, root_name: String, closed: ClosedWindow) -> WindowCell {
        let mut cells = self.cells.lock();
        let cell = match cells.iter().position(|cell| cell.closed == closed) {
            Some(index) => cells.remove(index),
            None => WindowCell { root_name, closed, window: Arc::default() },
        };
        if cells.len() == MAX_OPEN_CLOSED_WINDOWS {
            cells.remove(0);
        }
        cells.push(cell.clone());
        cell
    }
}

/// Why one attempt at a read failed.
#[derive(Debug, derive_more::From)]
pub(crate) enum ReadError {
    /// The first manifest is not loaded yet.
    NotLoaded,
    Expired {
        at: Txid,
        oldest_txid: Txid,
    },
    #[from]
    Bucket(BucketError),
    BatchTooLarge,
}

impl ReadError {
    /// Returns whether the read may succeed with the next manifest.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::NotLoaded | Self::Bucket(BucketError::NotFound(_)))
    }
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::NotLoaded => Error::unavailable("the shard's manifest is not loaded"),
            ReadError::Expired { at, oldest_txid } => {
                Error::history_expired(format_args!("txid {at}"), oldest_txid)
            }
            ReadError::Bucket(error @ (BucketError::NotFound(_) | BucketError::Corrupt { .. })) => {
                Error::new(ErrorCode::DataCorrupt, error.get_public_message())
            }
            ReadError::Bucket(error @ BucketError::QueueFull(refusal)) => {
                let overloaded = refusal.is_overloaded.then_some(true);
                let mut error = Error::throttled(error.get_public_message(), MAX_QUEUE_DELAY);
                (error.uncached, error.overloaded) = (Some(true), overloaded);
                error.is_disk_busy = (refusal.tier == QueueRefusal::DISK_TIER).then_some(true);
                error
            }
            ReadError::BatchTooLarge => Error::too_large(format!(
                "keys and their values exceed the limit of {MAX_BATCH_GET_BYTES} bytes; request fewer keys"
            )),
            ReadError::Bucket(error) => Error::unavailable(error.get_public_message()),
        }
    }
}
