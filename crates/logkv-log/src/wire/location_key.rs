//! The key of the handshake, which depends on the modification time of the object `store`.
//!
//! That time tells a store from its copies, but also changes when an operator rewrites the object, for
//! example to change its encryption. So a process reads it again after a failed handshake. Processes
//! of one bucket then agree again, and those of a copy still do not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use logkv_runtime::Problem;
use logkv_storage::BucketClient;
use parking_lot::Mutex;

use super::ProtocolVersion;
use crate::format::StoreDescriptor;

const PURPOSE: &str = "logkv sequencer handshake";
const RELEASE_0_1_PURPOSE: &str = "logkv 1 sequencer handshake";
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct LocationKey {
    bucket: BucketClient,
    /// Depends only on the secret.
    store_key: [u8; 32],
    /// That of release 0.1, and that of all later ones.
    keys: Mutex<[[u8; 32]; 2]>,
    is_refreshing: AtomicBool,
    problem: Problem,
}

fn derive_keys(store: &StoreDescriptor) -> [[u8; 32]; 2] {
    [RELEASE_0_1_PURPOSE, PURPOSE].map(|purpose| store.derive_location_key(purpose))
}

impl LocationKey {
    pub fn new(bucket: &BucketClient, store: &StoreDescriptor) -> Arc<Self> {
        let problem = bucket.get_environment().create_problem("log_damage");
        let (bucket, keys) = (bucket.clone(), derive_keys(store).into());
        Arc::new(Self {
            bucket,
            store_key: store.derive_key(PURPOSE),
            problem,
            keys,
            is_refreshing: false.into(),
        })
    }

    pub fn get_key(&self, version: ProtocolVersion) -> [u8; 32] {
        self.keys.lock()[usize::from(version != ProtocolVersion::UNNAMED)]
    }

    /// Reads the key again in the background, unless that happened within [`MIN_REFRESH_INTERVAL`].
    pub fn start_refresh(self: &Arc<Self>) {
        if self.is_refreshing.swap(true, Relaxed) {
            return;
        }
        let key = self.clone();
        self.bucket.get_environment().spawn(async move {
            match StoreDescriptor::read(&key.bucket).await {
                Ok(store) if store.derive_key(PURPOSE) == key.store_key => {
                    *key.keys.lock() = derive_keys(&store);
                    key.problem.clear_message();
                }
                Ok(_) => key.problem.set_message(
                    "the bucket was replaced by a backup or by another store; restart this process to serve that",
                ),
                Err(_) => {}
            }
            key.bucket.get_environment().sleep(MIN_REFRESH_INTERVAL).await;
            key.is_refreshing.store(false, Relaxed);
        });
    }
}
