//! The newest format version of each process that is connected to the holder of an epoch.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use logkv_log::wire::Purpose;
use logkv_storage::envelope::FormatVersion;
use parking_lot::Mutex;

/// The name of a process, and its newest version.
type PeerVersion = (String, FormatVersion);

/// In the order of their connections.
#[derive(Default)]
pub struct PeerVersions(Mutex<Vec<Weak<PeerVersion>>>);

impl PeerVersions {
    /// Lists the process until the result is dropped, if `purpose` is the one that names it.
    pub fn register_peer(
        &self,
        purpose: &Purpose,
        newest: FormatVersion,
    ) -> Option<Arc<PeerVersion>> {
        let name = match purpose {
            Purpose::Control { url, node_id, .. } if url.is_empty() => {
                format!("maintenance command {:x}", node_id.0)
            }
            Purpose::Control { url: name, .. } | Purpose::Standby { address: name, .. } => {
                name.clone()
            }
            _ => return None,
        };
        let (peer, mut peers) = (Arc::new((name, newest)), self.0.lock());
        peers.retain(|peer| peer.strong_count() > 0);
        peers.push(Arc::downgrade(&peer));
        Some(peer)
    }

    /// A restarted process may also have an abandoned connection, so the last one of a name counts.
    pub fn list_versions(&self) -> BTreeMap<String, FormatVersion> {
        let mut versions = BTreeMap::new();
        versions.extend(self.0.lock().iter().filter_map(Weak::upgrade).map(Arc::unwrap_or_clone));
        versions
    }
}
