//! The log of every simulated process, in true time.

use std::fmt;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::world::describe_current_task;

/// Prints the events that `filter` selects, unless a logger is already installed.
pub fn install_logger(filter: &str) {
    let format_time: fn(&mut Writer<'_>) -> fmt::Result =
        |writer| writer.write_str(&describe_current_task());
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
    subscriber.with_timer(format_time).with_ansi(false).with_test_writer().try_init().ok();
}
