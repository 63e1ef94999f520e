//! Three tuned etcd members on loopback.

use std::fs::File;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result};

const MEMBER_COUNT: usize = 3;
const OPTIONS: [&str; 9] = [
    "--backend-batch-limit=1000",
    "--backend-batch-interval=10ms",
    "--experimental-backend-bbolt-freelist-type=map",
    "--quota-backend-bytes=8589934592",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=30s",
    "--max-txn-ops=1000",
    "--max-request-bytes=8388608",
    "--logger=zap",
];

/// Dropping it kills the members.
pub struct EtcdCluster {
    pub members: Vec<Child>,
    pub client_urls: Vec<String>,
    pub directory: PathBuf,
}

impl EtcdCluster {
    pub fn start(program: &Path, directory: &Path) -> Result<Self> {
        let mut urls = find_free_urls(2 * MEMBER_COUNT)?;
        let peer_urls = urls.split_off(MEMBER_COUNT);
        let peers: Vec<_> =
            peer_urls.iter().enumerate().map(|(index, url)| format!("m{index}={url}")).collect();
        let mut cluster =
            Self { members: Vec::new(), client_urls: urls.clone(), directory: directory.into() };
        for (index, (client_url, peer_url)) in urls.iter().zip(&peer_urls).enumerate() {
            let name = format!("m{index}");
            let member = Command::new(program)
                .env("GOGC", "400")
                .args(OPTIONS)
                .args(["--name", &name, "--initial-cluster", &peers.join(",")])
                .args(["--listen-client-urls", client_url, "--advertise-client-urls", client_url])
                .args(["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url])
                .arg("--data-dir")
                .arg(directory.join(&name))
                .stderr(File::create(directory.join(format!("{name}.log")))?)
                .spawn();
            cluster
                .members
                .push(member.with_context(|| format!("cannot start {}", program.display()))?);
        }
        Ok(cluster)
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        for member in &mut self.members {
            member.kill().and_then(|()| member.wait()).ok();
        }
    }
}

fn find_free_urls(count: usize) -> Result<Vec<String>> {
    let listeners =
        (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    listeners.iter().map(|listener| Ok(format!("http://{}", listener.local_addr()?))).collect()
}
