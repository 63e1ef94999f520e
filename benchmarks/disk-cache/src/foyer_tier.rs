//! The disk tier on foyer: an object is one entry for each of its blocks.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use foyer::{
    BlockEngineConfig, DeviceBuilder, FileDeviceBuilder, HybridCache, HybridCacheBuilder,
    HybridCachePolicy, IoEngineConfig,
};
use futures::future::try_join_all;

/// Left for foyer's header, the key and the value's length, so that an entry fills whole pages.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

pub struct FoyerTier {
    /// By object and block index.
    cache: HybridCache<u64, Vec<u8>>,
    block_size_bytes: u64,
}

impl FoyerTier {
    pub async fn open(
        directory: &Path,
        capacity_bytes: u64,
        entry_size_bytes: u64,
        engine: Box<dyn IoEngineConfig>,
    ) -> Result<Self> {
        let device = FileDeviceBuilder::new(directory.join("data"));
        let device = device.with_capacity(capacity_bytes as usize).with_direct(true).build()?;
        let cache = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnInsertion)
            .memory(64)
            .storage()
            .with_io_engine_config(engine)
            .with_engine_config(BlockEngineConfig::new(device))
            .build()
            .await?;
        Ok(Self { cache, block_size_bytes: entry_size_bytes - ENTRY_OVERHEAD_BYTES })
    }

    pub async fn insert_object(&self, id: u64, payload: &[u8]) {
        for (index, block) in (0..).zip(payload.chunks(self.block_size_bytes as usize)) {
            self.cache.insert(id << 32 | index, block.to_vec());
        }
        // Entries that exceed foyer's write buffer are dropped.
        self.cache.storage().wait().await;
    }

    pub async fn read_range(&self, id: u64, range: Range<u64>) -> Result<Option<Bytes>> {
        let indexes =
            range.start / self.block_size_bytes..range.end.div_ceil(self.block_size_bytes);
        let keys: Vec<_> = indexes.clone().map(|index| id << 32 | index).collect();
        let blocks = try_join_all(keys.iter().map(|key| self.cache.get(key))).await?;
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        for (index, block) in indexes.zip(blocks) {
            let (Some(block), offset) = (block, index * self.block_size_bytes) else {
                return Ok(None);
            };
            let end = block.len().min((range.end - offset) as usize);
            bytes.extend_from_slice(&block[range.start.saturating_sub(offset) as usize..end]);
        }
        Ok(Some(bytes.into()))
    }
}
