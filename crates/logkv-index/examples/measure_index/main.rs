//! Measures the index alone, on one thread and on virtual time, so that the results are CPU times and
//! counts. `docs/capacity.md` has the commands and their output.

mod cold;
mod file_bucket;
mod peak;
mod planner;
mod scale;
#[path = "../../tests/index/support/mod.rs"]
mod support;
mod workload;

use std::path::PathBuf;

use clap::{Parser, Subcommand};
use logkv_index::IndexConfig;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Arguments {
    /// Where the caches and the bucket are stored, in a directory that is deleted at the end.
    #[arg(long, default_value = "/dev/shm")]
    directory: PathBuf,
    /// Values up to this size are stored in key order as well as in txid order.
    #[arg(long, default_value_t = IndexConfig::default().inline_value_bytes)]
    inline_value_bytes: usize,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// CPU per operation in one of 16 shards under the peak mix, with a retention of 30 s.
    Peak {
        #[arg(long, default_value_t = 4)]
        multiple: u64,
        #[arg(long, default_value_t = 90)]
        duration_s: u64,
        /// The shard's part of the index's memory.
        #[arg(long, default_value_t = 640)]
        memory_mib: u64,
        /// The shard's part of the memory for whole layers.
        #[arg(long, default_value_t = 0)]
        layer_memory_mib: u64,
    },
    /// Cold reads and bytes of one shard, after writes with the default retention.
    Layout {
        #[arg(long, default_value_t = 1024)]
        mean_value_bytes: usize,
        #[arg(long, default_value_t = 1_500_000)]
        write_count: u64,
        /// Stores values only in txid order, by never building an image.
        #[arg(long)]
        without_images: bool,
    },
    /// Memory, opening time and cold reads after loading 24-byte keys with 16-byte values.
    Scale {
        #[arg(long)]
        key_count: u64,
        #[arg(long, default_value_t = 256)]
        memory_mib: u64,
        /// Deletes each window when it closes, which halves the disk space that the run needs. The
        /// stored bytes are then those of the current state.
        #[arg(long)]
        without_history: bool,
    },
    /// The planner's decisions over 90 days, on sizes alone.
    Planner {
        #[arg(long, default_value_t = 2e9)]
        key_count: f64,
        #[arg(long, default_value_t = 300e12)]
        log_bytes: f64,
    },
}

fn main() {
    let Arguments { directory, inline_value_bytes, command } = Arguments::parse();
    let directory = tempfile::tempdir_in(directory).expect("--directory must be writable");
    let mut config = IndexConfig { inline_value_bytes, ..IndexConfig::default() };
    support::platform::run_on_virtual_time(rand::random(), async |environment| {
        let (environment, directory) = (&environment, directory.path());
        match command {
            Command::Peak { multiple, duration_s, memory_mib, layer_memory_mib } => {
                config.memory_size_bytes = memory_mib << 20;
                peak::measure_peak(
                    environment,
                    directory,
                    (config, layer_memory_mib << 20),
                    multiple,
                    duration_s,
                )
                .await
            }
            Command::Layout { mean_value_bytes, write_count, without_images } => {
                if without_images {
                    config.min_window_size_bytes = u64::MAX;
                    config.first_window_size_bytes = u64::MAX;
                }
                scale::measure_layout(environment, directory, config, mean_value_bytes, write_count)
                    .await
            }
            Command::Planner { key_count, log_bytes } => {
                planner::simulate_store(&config, key_count, log_bytes)
            }
            Command::Scale { key_count, memory_mib, without_history } => {
                config.memory_size_bytes = memory_mib << 20;
                scale::measure_scale(environment, directory, config, key_count, without_history)
                    .await
            }
        }
    });
}
