//! The commands that move many keys. Each may be killed at any instant and run again.

pub mod audit;
mod batch;
mod commit;
mod conflicts;
mod deletions;
pub mod export;
mod export_file;
pub mod import;
mod journal;
mod key_table;
mod manifest;
mod objects;
mod offline_audit;
mod pages;
mod quota;
mod read_retry;
mod read_window;
mod repeated_keys;
pub mod restore;
mod row_format;
mod rows;
pub mod snapshot;
mod unique_fields;
mod window;

pub use offline_audit::audit_offline;
mod writer;

use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio_stream::wrappers::ReceiverStream;

/// Creates a progress display on standard error, which is hidden unless that is a terminal. It is a
/// bar if `length` is known, and it shows the fields of `template`.
pub fn create_progress(length: Option<u64>, template: &str) -> ProgressBar {
    let progress = length.map_or_else(ProgressBar::no_length, ProgressBar::new);
    let template = match length {
        Some(_) => format!("[{{bar:30}}] {{percent}}% {template}, {{eta}} left"),
        None => format!("{{spinner}} {template}, {{elapsed}}"),
    };
    let style = ProgressStyle::with_template(&template).expect("the templates are constants");
    progress.set_style(style.progress_chars("=> "));
    if !progress.is_hidden() {
        progress.enable_steady_tick(Duration::from_millis(100));
    }
    progress.with_finish(ProgressFinish::AndClear)
}

/// Reads `stream` on another thread, a few items ahead of the caller.
fn prefetch_items<T: Send + 'static>(stream: BoxStream<'static, T>) -> BoxStream<'static, T> {
    prefetch_many_items(stream, 2)
}

fn prefetch_many_items<T: Send + 'static>(
    mut stream: BoxStream<'static, T>,
    item_count: usize,
) -> BoxStream<'static, T> {
    let (sender, receiver) = tokio::sync::mpsc::channel(item_count);
    tokio::spawn(async move {
        while let Some(item) = stream.next().await
            && sender.send(item).await.is_ok()
        {}
    });
    ReceiverStream::new(receiver).boxed()
}
