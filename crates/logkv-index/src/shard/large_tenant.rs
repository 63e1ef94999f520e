//! The problem `tenant_size`: a tenant is never split, so no added node helps one that exceeds a node's cache.

use std::collections::BTreeMap;

use logkv_protocol::{HashRange, TenantHash, Txid};
use logkv_storage::Priority;

use super::{ShardIndex, Window};
use crate::layer::{RunCursor, parse_sort_key};

/// Returns the tenant in `range` that has the most bytes in files of its own, and those bytes.
fn find_largest_tenant(window: &Window, range: HashRange) -> Option<(TenantHash, u64)> {
    let mut sizes = BTreeMap::new();
    for meta in window.runs.iter().map(|run| &run.meta) {
        let key_files = meta.key_files.iter().map(|file| (file.tenants, &file.object));
        let sources = meta.sources.iter().map(|file| (file.tenants, &file.object));
        for (tenants, object) in key_files.chain(sources) {
            if tenants.first == tenants.last && range.contains(tenants.first) {
                *sizes.entry(tenants.first).or_default() += object.size_bytes;
            }
        }
    }
    sizes.into_iter().max_by_key(|(_, size_bytes)| *size_bytes)
}

/// Returns the public name of the tenant with `hash`, unless `window` lacks it or cannot be read.
async fn read_tenant_name(window: &Window, hash: TenantHash) -> Option<String> {
    let position = (&hash.0.to_be_bytes()[..], Txid::MAX);
    for run in &window.runs {
        let cursor = RunCursor::open(run, position, Priority::Background).await.ok()?;
        if let Some((tenant, _)) = cursor.get_position().map(|(key, _)| parse_sort_key(key))
            && tenant.hash == hash
        {
            return Some(tenant.get_public_name().into());
        }
    }
    None
}

impl ShardIndex {
    /// Returns the problem's message, if one tenant's current state exceeds all that this node can pin.
    pub async fn describe_large_tenant(&self) -> Option<String> {
        let window = self.partitions.get_view()?.target_window.clone();
        let capacity_bytes = self.context.cache.get_pinnable_size();
        let (hash, size_bytes) = find_largest_tenant(&window, self.range)
            .filter(|(_, size_bytes)| *size_bytes > capacity_bytes)?;
        Some(format!(
            "tenant_size: the current state of tenant {} has at least {size_bytes} bytes, and the \
             cache holds {capacity_bytes}, so its reads wait for the bucket; raise --cache-size, \
             since more nodes do not help",
            read_tenant_name(&window, hash).await?
        ))
    }
}
