//! The keys of one range of a tenant.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use logkv_protocol::Txid;
use logkv_runtime::prefetch_value;
use triomphe::{Arc, HeaderSlice};

const OFFSET_BYTES: usize = size_of::<u32>();
/// The header, the entry of the directory without its key, and the allocator's rounding.
const OVERHEAD_BYTES: usize = 256;

struct LeafHeader {
    from_txid: Txid,
    key_count: usize,
    /// Whether it has served a scan since the last visit of the eviction.
    is_used: AtomicBool,
}

/// Its *items* are the start of its range, its keys and the end of its range, in ascending order. The bytes have
/// the offset of each item and of the last one's end, and then the items.
#[derive(Clone)]
pub(crate) struct Leaf(Arc<HeaderSlice<LeafHeader, [u8]>>);

/// Returns the length of the bytes of a leaf.
pub(super) fn compute_length(range: &Range<&[u8]>, keys: &[&[u8]]) -> usize {
    let items = keys.iter().chain([&range.start, &range.end]);
    OFFSET_BYTES + items.map(|item| OFFSET_BYTES + item.len()).sum::<usize>()
}

/// Returns the memory of a leaf from `start` with `length` bytes, and of its entry in the directory.
pub(super) fn compute_weight(start: &[u8], length: usize) -> u64 {
    (OVERHEAD_BYTES + start.len() + length) as u64
}

impl Leaf {
    /// `keys` are distinct, in ascending order and in `range`, which is not empty.
    pub(super) fn new(range: Range<&[u8]>, keys: &[&[u8]], from_txid: Txid) -> Self {
        assert!(range.start < range.end, "the range of a leaf must not be empty");
        assert!(keys.is_sorted_by(|a, b| a < b), "the keys of a leaf must ascend");
        assert!(
            keys.first().into_iter().chain(keys.last()).all(|key| range.contains(key)),
            "the keys of a leaf must be in its range"
        );
        let items = || [range.start].into_iter().chain(keys.iter().copied()).chain([range.end]);
        let mut offset = (keys.len() + 3) * OFFSET_BYTES;
        let mut bytes = Vec::with_capacity(compute_length(&range, keys));
        for length in items().map(<[u8]>::len).chain([0]) {
            bytes.extend((offset as u32).to_ne_bytes());
            offset += length;
        }
        items().for_each(|item| bytes.extend_from_slice(item));
        let header = LeafHeader { from_txid, key_count: keys.len(), is_used: true.into() };
        Self(Arc::from_header_and_slice(header, &bytes))
    }

    fn get_item(&self, index: usize) -> &[u8] {
        let offsets = self.0.slice.as_chunks::<OFFSET_BYTES>().0;
        let get_offset = |index: usize| u32::from_ne_bytes(offsets[index]) as usize;
        &self.0.slice[get_offset(index)..get_offset(index + 1)]
    }

    /// Returns the lowest txid for which its keys are complete.
    pub fn get_from_txid(&self) -> Txid {
        self.0.header.from_txid
    }

    pub fn get_range(&self) -> Range<&[u8]> {
        self.get_item(0)..self.get_item(self.get_key_count() + 1)
    }

    pub(super) fn get_key_count(&self) -> usize {
        self.0.header.key_count
    }

    pub fn get_key(&self, index: usize) -> &[u8] {
        assert!(index < self.get_key_count(), "index {index} is beyond the keys of the leaf");
        self.get_item(index + 1)
    }

    pub(super) fn iterate_keys(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.get_key_count()).map(|index| self.get_key(index))
    }

    /// Returns the number of its keys below `boundary`.
    pub fn count_keys_below(&self, boundary: &[u8]) -> usize {
        let (mut start, mut end) = (0, self.get_key_count());
        while start < end {
            let middle = start.midpoint(end);
            (start, end) =
                if self.get_key(middle) < boundary { (middle + 1, end) } else { (start, middle) };
        }
        start
    }

    pub(super) fn contains_key(&self, key: &[u8]) -> bool {
        let index = self.count_keys_below(key);
        index < self.get_key_count() && self.get_key(index) == key
    }

    pub(super) fn get_weight(&self) -> u64 {
        compute_weight(self.get_range().start, self.0.slice.len())
    }

    pub(super) fn prefetch_bytes(&self) {
        prefetch_value(&*self.0);
    }

    pub fn mark_as_used(&self) {
        if !self.0.header.is_used.load(Relaxed) {
            self.0.header.is_used.store(true, Relaxed);
        }
    }

    /// Returns whether it was used since the previous call.
    pub(super) fn take_usage(&self) -> bool {
        self.0.header.is_used.swap(false, Relaxed)
    }
}
