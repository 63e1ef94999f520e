//! Loads a connection's allocations together, which its task would otherwise miss one after the other.

use std::sync::Arc;

use futures::FutureExt;
use logkv_runtime::prefetch_memory;

/// The reference counts, which precede the value of an [`Arc`].
const ARC_HEADER_BYTES: usize = 2 * size_of::<usize>();

#[derive(Clone, Copy)]
pub(super) struct MemoryRegion {
    address: usize,
    size_bytes: usize,
}

impl MemoryRegion {
    pub fn from_value<T>(value: &T) -> Self {
        Self { address: std::ptr::from_ref(value).addr(), size_bytes: size_of::<T>() }
    }

    pub fn from_arc<T>(value: &Arc<T>) -> Self {
        let address = Arc::as_ptr(value).addr() - ARC_HEADER_BYTES;
        Self { address, size_bytes: ARC_HEADER_BYTES + size_of::<T>() }
    }
}

pub(super) fn prefetch_before_polls<F: Future + Unpin, const N: usize>(
    regions: [MemoryRegion; N],
    mut future: F,
) -> impl Future<Output = F::Output> {
    std::future::poll_fn(move |context| {
        for region in &regions {
            prefetch_memory(std::ptr::without_provenance::<u8>(region.address), region.size_bytes);
        }
        future.poll_unpin(context)
    })
}
