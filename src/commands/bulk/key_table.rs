//! A map of any size in bounded memory. Its older entries are in sorted, unlinked temporary files.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;

use foldhash::HashMap;
use itertools::Itertools;

const MAX_MEMORY_ENTRIES: usize = 900_000;
/// A lookup reads the entries that share this many leading bits of the hash.
const PARTITION_BITS: u32 = 19;

/// Long enough to identify a key.
pub type KeyHash = [u8; 16];
/// A key hash, and then its value.
type Entry = [u8; 24];

pub fn compute_key_hash(key: &str) -> KeyHash {
    xxhash_rust::xxh3::xxh3_128(key.as_bytes()).to_be_bytes()
}

/// `bytes` is a key hash or an entry.
fn get_partition(bytes: &[u8]) -> usize {
    (u32::from_be_bytes(std::array::from_fn(|index| bytes[index])) >> (32 - PARTITION_BITS))
        as usize
}

fn encode_entry((key_hash, value): (KeyHash, u64)) -> Entry {
    let mut entry = Entry::default();
    entry[..16].copy_from_slice(&key_hash);
    entry[16..].copy_from_slice(&value.to_be_bytes());
    entry
}

struct SortedFile {
    file: File,
    /// The index of each partition's first entry, and then the number of entries.
    partition_starts: Vec<usize>,
}

impl SortedFile {
    fn create(sorted_entries: impl Iterator<Item = io::Result<Entry>>) -> io::Result<Self> {
        let (mut writer, mut partition_starts) =
            (BufWriter::new(tempfile::tempfile()?), Vec::new());
        let mut entry_count = 0;
        for entry in sorted_entries {
            let entry = entry?;
            partition_starts.resize(get_partition(&entry) + 1, entry_count);
            writer.write_all(&entry)?;
            entry_count += 1;
        }
        partition_starts.resize((1 << PARTITION_BITS) + 1, entry_count);
        writer.rewind()?;
        Ok(Self { file: writer.into_inner()?, partition_starts })
    }

    fn count_entries(&self) -> usize {
        self.partition_starts[1 << PARTITION_BITS]
    }

    fn find_value(&self, key_hash: &KeyHash) -> io::Result<Option<u64>> {
        let starts = &self.partition_starts[get_partition(key_hash)..];
        let mut entries = vec![Entry::default(); starts[1] - starts[0]];
        let offset = (starts[0] * size_of::<Entry>()) as u64;
        self.file.read_exact_at(entries.as_flattened_mut(), offset)?;
        let entry = entries.iter().find(|entry| entry.starts_with(key_hash));
        Ok(entry.and_then(|entry| entry.last_chunk().copied()).map(u64::from_be_bytes))
    }

    fn into_entries(self) -> impl Iterator<Item = io::Result<Entry>> {
        let (indexes, mut reader) = (0..self.count_entries(), BufReader::new(self.file));
        let mut entry = Entry::default();
        indexes.map(move |_| reader.read_exact(&mut entry).map(|()| entry))
    }
}

/// Maps key hashes to integers.
#[derive(Default)]
pub struct KeyTable {
    recent_values: HashMap<KeyHash, u64>,
    /// Invariant: each is larger than the next.
    files: Vec<SortedFile>,
}

impl KeyTable {
    /// Returns the value of `key_hash`, which becomes `value` if it had none.
    pub fn get_or_insert(&mut self, key_hash: KeyHash, value: u64) -> io::Result<u64> {
        if self.recent_values.len() == MAX_MEMORY_ENTRIES {
            self.flush_entries()?;
        }
        for file in &self.files {
            if let Some(stored_value) = file.find_value(&key_hash)? {
                return Ok(stored_value);
            }
        }
        Ok(*self.recent_values.entry(key_hash).or_insert(value))
    }

    fn flush_entries(&mut self) -> io::Result<()> {
        let entries = self.recent_values.drain().map(encode_entry).sorted_unstable();
        let mut file = SortedFile::create(entries.map(Ok))?;
        while let Some(older) =
            self.files.pop_if(|older| older.count_entries() <= file.count_entries())
        {
            let entries = older.into_entries().merge_by(file.into_entries(), |left, right| {
                left.as_ref().ok() <= right.as_ref().ok()
            });
            file = SortedFile::create(entries)?;
        }
        self.files.push(file);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_values_survive_flushes_and_merges() {
        let mut table = KeyTable::default();
        for index in 0..32_000_u64 {
            let key_hash = compute_key_hash(&(index % 16_000).to_string());
            assert_eq!(table.get_or_insert(key_hash, index).unwrap(), index % 16_000);
            if table.recent_values.len() == 3000 {
                table.flush_entries().unwrap();
            }
        }
        let entry_counts = table.files.iter().map(SortedFile::count_entries).collect_vec();
        assert_eq!(entry_counts, [12_000, 3000]);
    }
}
