//! An open manifest.

use std::sync::Arc;

use logkv_protocol::limits::MAX_BATCH_GET_BYTES;
use logkv_protocol::{Error, ErrorCode, HashRange, Result, Txid};
use logkv_runtime::{end_attempt, prefetch_value, wait_for_prefetch, wait_for_value};
use logkv_storage::{BucketError, MAX_QUEUE_DELAY, Priority};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::IndexContext;
use crate::layer::Run;
use crate::manifest::{ClosedWindow, Manifest, RunMeta, WindowMeta};

/// The closed windows of one shard that stay open for further reads.
const MAX_OPEN_CLOSED_WINDOWS: usize = 4;
/// Bounds the cost of a read while a download lags behind the compactions.
const MAX_RUNS_WITH_SUBSTITUTES: usize = 48;

pub(crate) struct Window {
    /// The image, then the deltas in txid order.
    pub runs: Vec<Arc<Run>>,
}

impl Window {
    /// Opens `meta`, reusing the runs of `previous` that are unchanged.
    pub fn open(context: &Arc<IndexContext>, meta: &WindowMeta, previous: &[Arc<Run>]) -> Self {
        let open_run = |meta: &Arc<RunMeta>| match previous.iter().find(|run| run.meta == *meta) {
            Some(run) => run.clone(),
            None => Arc::new(Run::open(context, meta)),
        };
        Self { runs: meta.iterate_runs().map(open_run).collect() }
    }

    /// Returns the runs that a read at `at` visits, newest first.
    pub fn iterate_runs(&self, at: Txid) -> impl Iterator<Item = &Run> + Clone {
        let runs = self.runs.iter().rev().map(|run| &**run);
        runs.filter(move |run| run.is_visible(at))
    }

    /// Replaces each run that is not cached by the cached runs of `previous` that it was built from.
    /// They give the same answers from this window's image on.
    pub fn substitute_runs(&self, previous: &Self, range: HashRange) -> Self {
        let choose_runs = |run: &Arc<Run>| {
            let RunMeta { after_txid, through_txid, .. } = *run.meta;
            let is_inside = |other: &&Arc<Run>| {
                after_txid <= other.meta.after_txid && other.meta.through_txid <= through_txid
            };
            let inputs: Vec<_> = previous.runs.iter().filter(is_inside).cloned().collect();
            let is_substituted = previous.runs.len() < MAX_RUNS_WITH_SUBSTITUTES
                && inputs.first().is_some_and(|first| first.meta.after_txid == after_txid)
                && inputs.last().is_some_and(|last| last.meta.through_txid == through_txid)
                && !run.is_cached(range)
                && inputs.iter().all(|input| input.is_cached(range));
            if is_substituted { inputs } else { vec![run.clone()] }
        };
        Self { runs: self.runs.iter().flat_map(choose_runs).collect() }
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
    /// The runs of the manifest's open window.
    pub target_window: Arc<Window>,
    /// The runs that serve reads in the open window, which may be substitutes.
    pub open_window: Arc<Window>,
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
        let previous_runs = previous.map_or(&[][..], |view| &view.target_window.runs);
        let target_window = Arc::new(Window::open(context, &manifest.open_window, previous_runs));
        let mut cells = previous.map(|view| view.cells.lock().clone()).unwrap_or_default();
        cells.retain(|cell| manifest.closed_windows.iter().any(|root| root.name == cell.root_name));
        let (open_window, cells) = (target_window.clone(), Mutex::new(cells));
        Self { name, manifest, target_window, open_window, cells }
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
        wait_for_value(&*window.runs).await;
        window.runs.iter().for_each(|run| prefetch_value(&**run));
        wait_for_prefetch().await;
        Ok(window)
    }

    async fn find_window(
        &self,
        context: &Arc<IndexContext>,
        at: Txid,
    ) -> Result<Arc<Window>, ReadError> {
        if at >= self.manifest.get_image_txid() {
            return Ok(self.open_window.clone());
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
            Ok::<_, BucketError>(Arc::new(Window::open(context, &meta, &[])))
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
            ReadError::Bucket(error @ BucketError::QueueFull(_)) => {
                let mut error = Error::throttled(error.get_public_message(), MAX_QUEUE_DELAY);
                error.uncached = Some(true);
                error
            }
            ReadError::BatchTooLarge => Error::too_large(format!(
                "keys and their values exceed the limit of {MAX_BATCH_GET_BYTES} bytes; request fewer keys"
            )),
            ReadError::Bucket(error) => Error::unavailable(error.get_public_message()),
        }
    }
}
