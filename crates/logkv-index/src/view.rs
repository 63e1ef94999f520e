//! An open manifest.

use std::collections::BTreeSet;
use std::sync::Arc;

use logkv_protocol::{Error, ErrorCode, HashRange, Result, Txid};
use logkv_storage::{BucketError, CachedObject, Priority};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::IndexContext;
use crate::layer::Run;
use crate::manifest::{Manifest, RunMeta, WindowMeta};

/// The closed windows of one shard that stay open for further reads.
const MAX_OPEN_CLOSED_WINDOWS: usize = 4;

pub(crate) struct Window {
    /// The image, then the deltas in txid order.
    pub runs: Vec<Arc<Run>>,
}

impl Window {
    /// Opens `meta`, reusing the runs of `previous` that are unchanged, with their pinned blocks.
    pub fn open(
        context: &Arc<IndexContext>,
        meta: &WindowMeta,
        previous: Option<&Window>,
        is_current: bool,
    ) -> Self {
        let open_run = |meta: &RunMeta| {
            let reused =
                previous.and_then(|window| window.runs.iter().find(|run| run.meta == *meta));
            reused
                .cloned()
                .unwrap_or_else(|| Arc::new(Run::open(context, meta.clone(), is_current)))
        };
        Self { runs: meta.iterate_runs().map(open_run).collect() }
    }

    /// Returns the runs that a read at `at` visits, newest first.
    pub fn iterate_runs(&self, at: Txid) -> impl Iterator<Item = &Run> + Clone {
        self.runs
            .iter()
            .rev()
            .map(|run| &**run)
            .filter(move |run| run.meta.after_txid < at && !run.meta.key_files.is_empty())
    }

    pub fn iterate_objects(&self, range: HashRange) -> impl Iterator<Item = &Arc<CachedObject>> {
        self.runs.iter().rev().flat_map(move |run| run.iterate_objects(range))
    }
}

type WindowCell = Arc<OnceCell<Arc<Window>>>;

pub(crate) struct View {
    pub name: Option<String>,
    pub manifest: Manifest,
    pub open_window: Arc<Window>,
    /// By name, least recently used first.
    closed_windows: Mutex<Vec<(String, WindowCell)>>,
}

impl View {
    pub fn open(
        context: &Arc<IndexContext>,
        name: Option<String>,
        manifest: Manifest,
        previous: Option<&View>,
    ) -> Self {
        let open_window = Window::open(
            context,
            &manifest.open_window,
            previous.map(|view| &*view.open_window),
            true,
        );
        let mut closed_windows =
            previous.map(|view| view.closed_windows.lock().clone()).unwrap_or_default();
        let names: BTreeSet<_> =
            manifest.closed_windows.iter().map(|window| &window.name).collect();
        closed_windows.retain(|(name, cell)| {
            let is_retained = names.contains(name);
            let expired = cell
                .get()
                .filter(|_| !is_retained)
                .into_iter()
                .flat_map(|window| window.iterate_objects(HashRange::ALL));
            expired.for_each(|object| object.set_obsolete());
            is_retained
        });
        Self {
            name,
            open_window: Arc::new(open_window),
            closed_windows: Mutex::new(closed_windows),
            manifest,
        }
    }

    /// Returns the lowest txid that the layers can serve.
    pub fn get_oldest_txid(&self) -> Txid {
        self.manifest
            .closed_windows
            .first()
            .map_or(self.get_image_txid(), |window| window.image_txid)
    }

    pub fn get_image_txid(&self) -> Txid {
        self.manifest.open_window.image.through_txid
    }

    /// Returns the window that holds the state at `at`, and the changes just after it.
    pub async fn load_window(
        &self,
        context: &Arc<IndexContext>,
        at: Txid,
    ) -> Result<Arc<Window>, ReadError> {
        if at < self.get_oldest_txid() {
            return Err(ReadError::Expired { at, oldest_txid: self.get_oldest_txid() });
        }
        let Some(closed) = self.manifest.closed_windows.iter().find(|window| at < window.end_txid)
        else {
            return Ok(self.open_window.clone());
        };
        let cell = {
            let mut cells = self.closed_windows.lock();
            let index = cells.iter().position(|(name, _)| *name == closed.name);
            let entry = index.map_or_else(
                || (closed.name.clone(), WindowCell::default()),
                |index| cells.remove(index),
            );
            let excess_count = cells.len().saturating_sub(MAX_OPEN_CLOSED_WINDOWS - 1);
            cells.drain(..excess_count);
            cells.push(entry.clone());
            entry.1
        };
        let load = async || {
            let meta =
                context.bucket.with_priority(Priority::Foreground).get_stored(&closed.name).await?;
            Ok::<_, BucketError>(Arc::new(Window::open(context, &meta, None, false)))
        };
        Ok(Box::pin(cell.get_or_try_init(load)).await?.clone())
    }
}

/// Why one attempt at a read failed.
#[derive(Debug)]
pub(crate) enum ReadError {
    /// The first manifest is not loaded yet.
    NotLoaded,
    Expired {
        at: Txid,
        oldest_txid: Txid,
    },
    Bucket(BucketError),
}

impl ReadError {
    /// Returns whether the read may succeed with the next manifest.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::NotLoaded | Self::Bucket(BucketError::NotFound(_)))
    }
}

impl From<BucketError> for ReadError {
    fn from(error: BucketError) -> Self {
        Self::Bucket(error)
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
                Error::new(ErrorCode::DataCorrupt, error.to_string())
            }
            ReadError::Bucket(error) => Error::unavailable(error.to_string()),
        }
    }
}
