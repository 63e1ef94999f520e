//! Skewed tenants and keys.

use bytes::Bytes;
use logkv_protocol::v1::Mutation;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::store::Write;

const TENANT_SKEW: f64 = 0.9;
const KEY_SKEW: f64 = 0.99;
const DELETE_SHARE: f64 = 0.05;
const RANDOM_POOL_BYTES: usize = 64 << 20;

/// Tenants whose sizes and traffic follow Zipf 0.9, with Zipf 0.99 among a tenant's keys.
pub struct Workload {
    pub random: SmallRng,
    /// The name and the key count of each tenant, largest first.
    pub tenants: Vec<(String, u64)>,
    mean_value_bytes: usize,
    /// Values are slices of it, which are too far apart to compress.
    random_pool: Bytes,
}

/// Draws a rank below `count` from the continuous approximation of a Zipf distribution.
fn draw_zipf(random: &mut SmallRng, count: u64, skew: f64) -> u64 {
    let span = ((count + 1) as f64).powf(1.0 - skew) - 1.0;
    let rank = (random.random::<f64>() * span + 1.0).powf(1.0 / (1.0 - skew));
    (rank as u64).clamp(1, count) - 1
}

/// Returns a 48-byte key. Neighboring ranks are far apart in key order.
pub fn format_key(rank: u64) -> String {
    let hash = xxhash_rust::xxh3::xxh3_64(&rank.to_le_bytes());
    format!("services/{:03}/instances/{hash:016x}/settings", hash % 1000)
}

impl Workload {
    pub fn new(tenant_count: u64, key_count: u64, mean_value_bytes: usize) -> Self {
        let get_weight = |rank: u64| ((rank + 1) as f64).powf(-TENANT_SKEW);
        let keys_per_weight = key_count as f64 / (0..tenant_count).map(get_weight).sum::<f64>();
        let create_tenant =
            |rank| (format!("tenant-{rank}"), (get_weight(rank) * keys_per_weight).ceil() as u64);
        let (mut random, mut pool) = (SmallRng::from_os_rng(), vec![0; RANDOM_POOL_BYTES]);
        random.fill(&mut pool[..]);
        let tenants = (0..tenant_count).map(create_tenant).collect();
        Self { random, tenants, mean_value_bytes, random_pool: pool.into() }
    }

    /// Returns a tenant and a key, by their popularity.
    pub fn draw_key(&mut self) -> (String, String) {
        let rank = draw_zipf(&mut self.random, self.tenants.len() as u64, TENANT_SKEW);
        let (name, key_count) = &self.tenants[rank as usize];
        (name.clone(), format_key(draw_zipf(&mut self.random, *key_count, KEY_SKEW)))
    }

    pub fn draw_bytes(&mut self, length: usize) -> Bytes {
        let offset = self.random.random_range(0..RANDOM_POOL_BYTES - length);
        self.random_pool.slice(offset..offset + length)
    }

    /// Returns a value whose length is uniform up to twice the mean.
    pub fn draw_value(&mut self) -> Bytes {
        let length = self.random.random_range(0..=2 * self.mean_value_bytes);
        self.draw_bytes(length)
    }

    pub fn draw_write(&mut self) -> Write {
        let (tenant, key) = self.draw_key();
        let value = (!self.random.random_bool(DELETE_SHARE)).then(|| self.draw_value());
        (tenant, vec![Mutation::put_or_delete(key, value)])
    }

    /// Returns a put of every key.
    pub fn list_initial_writes(&mut self) -> Vec<Write> {
        let mut writes = Vec::new();
        for (name, key_count) in self.tenants.clone() {
            let put =
                |rank| (name.clone(), vec![Mutation::put(format_key(rank), self.draw_value())]);
            writes.extend((0..key_count).map(put));
        }
        writes
    }
}
