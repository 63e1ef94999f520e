//! One tuned Kvrocks server on loopback, whose reads bypass the page cache.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Each gets a 24th of the memory, and the block cache gets the rest.
const MEMTABLE_COUNT: u32 = 4;

#[derive(clap::Args)]
pub struct KvrocksArguments {
    /// The Kvrocks server program
    #[arg(long, value_name = "FILE", default_value = "kvrocks")]
    kvrocks: PathBuf,
    /// The size of Kvrocks' block cache and memtables together
    #[arg(long, value_name = "N", default_value_t = 1536, value_parser = clap::value_parser!(u32).range(24..))]
    kvrocks_memory_mib: u32,
    /// More options for Kvrocks, such as `--workers 64`
    #[arg(last = true)]
    kvrocks_options: Vec<String>,
}

/// Dropping it kills the server.
pub struct KvrocksServer {
    pub process: Child,
    pub address: SocketAddr,
    pub directory: PathBuf,
}

impl KvrocksServer {
    pub fn start(arguments: &KvrocksArguments, directory: &Path) -> Result<Self> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let memtable_mib = arguments.kvrocks_memory_mib / 24;
        let cache_mib = arguments.kvrocks_memory_mib - MEMTABLE_COUNT * memtable_mib;
        let config_path = directory.join("kvrocks.conf");
        fs::write(&config_path, include_str!("kvrocks.conf"))?;
        let process = Command::new(&arguments.kvrocks)
            .env("LD_PRELOAD", compile_direct_reads(directory)?)
            .args([Path::new("-c"), &config_path, Path::new("--dir"), directory])
            .args(["--port", &address.port().to_string()])
            .args(["--rocksdb.block_cache_size", &cache_mib.to_string()])
            .args(["--rocksdb.write_buffer_size", &memtable_mib.to_string()])
            .args(["--rocksdb.max_write_buffer_number", &MEMTABLE_COUNT.to_string()])
            .args(&arguments.kvrocks_options)
            .stdout(Stdio::null())
            .spawn()
            .with_context(|| format!("cannot start {}", arguments.kvrocks.display()))?;
        Ok(Self { process, address, directory: directory.into() })
    }
}

impl Drop for KvrocksServer {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

/// Returns the path of the library.
fn compile_direct_reads(directory: &Path) -> Result<PathBuf> {
    fs::write(directory.join("direct_reads.c"), include_str!("direct_reads.c"))?;
    let options = ["-O2", "-shared", "-fPIC", "direct_reads.c", "-o", "direct_reads.so"];
    let status = Command::new("cc").args(options).current_dir(directory).status();
    ensure!(status.context("cannot start cc")?.success(), "cc cannot compile direct_reads.c");
    Ok(directory.join("direct_reads.so"))
}
