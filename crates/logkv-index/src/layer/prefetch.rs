//! Fetching the blocks that a scan is about to read.

use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority, READ_AHEAD_BYTES};

use super::Run;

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
            for part in first_offset / READ_AHEAD_BYTES..end_offset.div_ceil(READ_AHEAD_BYTES) {
                let offset = first_offset.max(part * READ_AHEAD_BYTES);
                file.object.start_read_ahead(offset..(part + 1) * READ_AHEAD_BYTES, 0);
            }
        }
        Ok(())
    }
}
