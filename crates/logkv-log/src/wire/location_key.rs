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

use crate::format::StoreDescriptor;

const PURPOSE: &str = "logkv sequencer handshake";
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct LocationKey {
    bucket: BucketClient,
    /// Depends only on the secret.
    store_key: [u8; 32],
    key: Mutex<[u8; 32]>,
    is_refreshing: AtomicBool,
    problem: Problem,
}

impl LocationKey {
    pub fn new(bucket: &BucketClient, store: &StoreDescriptor) -> Arc<Self> {
        let problem = bucket.get_environment().create_problem("log_damage");
        let (bucket, key) = (bucket.clone(), store.derive_location_key(PURPOSE).into());
        Arc::new(Self {
            bucket,
            store_key: store.derive_key(PURPOSE),
            problem,
            key,
            is_refreshing: false.into(),
        })
    }

    pub fn get_key(&self) -> [u8; 32] {
        *self.key.lock()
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
                    *key.key.lock() = store.derive_location_key(PURPOSE);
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
