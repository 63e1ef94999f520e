//! Fetching the blocks that a scan is about to read.

use futures::FutureExt;
use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority};

use super::Run;

/// The unit in which a node's object cache fetches a miss.
pub(crate) const FETCH_SIZE_BYTES: u64 = 256 << 10;

impl Run {
    /// Starts caching up to `size_bytes` of the blocks between two sort keys. Waits only for footers.
    pub async fn prefetch_blocks(
        &self,
        (start, end): (&[u8], &[u8]),
        mut size_bytes: u64,
    ) -> Result<(), BucketError> {
        let (start, end) = ((start, Txid::MAX), (end, Txid::MAX));
        let files = self.key_files.iter().take(self.find_key_file(end).await + 1);
        for file in files.skip(self.find_key_file(start).await) {
            if size_bytes == 0 {
                break;
            }
            let index = file.load_index(Priority::Foreground).await?;
            let Some(first) = index.blocks.get(index.find_block(start).await) else { continue };
            let last = &index.blocks[index.find_block(end).await.min(index.blocks.len() - 1)];
            let first_offset = first.extent.get_range().start;
            let end_offset = last.extent.get_range().end.min(first_offset + size_bytes);
            size_bytes -= end_offset.saturating_sub(first_offset);
            if file.object.is_complete() {
                continue;
            }
            for chunk in first_offset / FETCH_SIZE_BYTES..end_offset.div_ceil(FETCH_SIZE_BYTES) {
                // A miss of one byte fetches its chunk, and continues when its future is dropped.
                let offset = first_offset.max(chunk * FETCH_SIZE_BYTES);
                file.object.read(offset..offset + 1, Priority::Foreground, Some).now_or_never();
            }
        }
        Ok(())
    }
}
