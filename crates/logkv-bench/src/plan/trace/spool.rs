//! Sequences in anonymous temporary files, and their external sort.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::marker::PhantomData;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;

const BUFFER_SIZE_BYTES: usize = 64 << 10;

/// Appends items, which must borrow nothing from their encoding, to one file.
pub struct SpoolWriter<T> {
    file: BufWriter<Arc<File>>,
    start_offset: u64,
    /// Of the last item. Encoding straight into `file` would lose the cause of an I/O error.
    encoding: Vec<u8>,
    item_type: PhantomData<T>,
}

/// Items that can be read any number of times.
pub struct Spool<T>(FileRange, PhantomData<T>);

#[derive(Clone)]
struct FileRange {
    file: Arc<File>,
    offsets: Range<u64>,
}

impl Read for FileRange {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min((self.offsets.end - self.offsets.start) as usize);
        let length = self.file.read_at(&mut buffer[..length], self.offsets.start)?;
        self.offsets.start += length as u64;
        Ok(length)
    }
}

impl<T: Serialize> SpoolWriter<T> {
    pub fn create() -> io::Result<Self> {
        let file = BufWriter::with_capacity(BUFFER_SIZE_BYTES, Arc::new(tempfile::tempfile()?));
        Ok(Self { file, start_offset: 0, encoding: Vec::new(), item_type: PhantomData })
    }

    pub fn append_item(&mut self, item: &T) -> io::Result<()> {
        self.encoding.clear();
        postcard::to_io(item, &mut self.encoding).map_err(io::Error::other)?;
        self.file.write_all(&self.encoding)
    }

    /// Returns the items that were appended since the last call.
    pub fn take_spool(&mut self) -> io::Result<Spool<T>> {
        self.file.flush()?;
        let end_offset = self.file.stream_position()?;
        let offsets = std::mem::replace(&mut self.start_offset, end_offset)..end_offset;
        Ok(Spool(FileRange { file: self.file.get_ref().clone(), offsets }, PhantomData))
    }
}

impl<T: DeserializeOwned> Spool<T> {
    pub fn read_items(&self) -> impl Iterator<Item = io::Result<T>> + use<T> {
        let mut reader = BufReader::with_capacity(BUFFER_SIZE_BYTES, self.0.clone());
        let mut read_item = move || {
            if reader.fill_buf()?.is_empty() {
                return Ok(None);
            }
            Ok(Some(postcard::from_io((&mut reader, &mut [])).map_err(io::Error::other)?.0))
        };
        std::iter::from_fn(move || read_item().transpose())
    }
}

/// Sorts by the key `K`, stably, with at most `run_length` items in memory.
pub struct ExternalSorter<T, K> {
    get_key: fn(&T) -> K,
    run_length: usize,
    items: Vec<T>,
    writer: SpoolWriter<T>,
    runs: Vec<Spool<T>>,
}

impl<T: Serialize + DeserializeOwned, K: Ord> ExternalSorter<T, K> {
    pub fn create(run_length: usize, get_key: fn(&T) -> K) -> io::Result<Self> {
        let writer = SpoolWriter::create()?;
        Ok(Self { get_key, run_length, items: Vec::new(), writer, runs: Vec::new() })
    }

    pub fn add_item(&mut self, item: T) -> io::Result<()> {
        self.items.push(item);
        if self.items.len() < self.run_length { Ok(()) } else { self.write_run() }
    }

    fn write_run(&mut self) -> io::Result<()> {
        self.items.sort_by_key(self.get_key);
        self.items.drain(..).try_for_each(|item| self.writer.append_item(&item))?;
        self.runs.push(self.writer.take_spool()?);
        Ok(())
    }

    /// Returns all items so far, in order. An error comes as soon as it occurs.
    pub fn read_items(&mut self) -> io::Result<impl Iterator<Item = io::Result<T>>> {
        self.write_run()?;
        let get_key = self.get_key;
        let runs = self.runs.iter().enumerate().map(move |(index, run)| {
            run.read_items().map(move |item| ((item.as_ref().ok().map(get_key), index), item))
        });
        Ok(runs.kmerge_by(|left, right| left.0 < right.0).map(|(_, item)| item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sort_is_stable_across_runs_and_can_be_read_again() {
        let mut items: Vec<(u64, u64)> =
            (0..50_000).map(|index| (index * 37 % 101, index)).collect();
        let mut sorter = ExternalSorter::create(20_000, |item: &(u64, u64)| item.0).unwrap();
        items.iter().for_each(|&item| sorter.add_item(item).unwrap());
        items.sort_by_key(|item| item.0);
        for _ in 0..2 {
            assert!(sorter.read_items().unwrap().map(Result::unwrap).eq(items.iter().copied()));
        }
    }
}
