//! The files of a run: how they are built and read. `docs/storage-format.md` describes them.

mod block;
mod builder;
mod cursor;
mod entry;
mod filter;
mod key_file;
mod run;

pub(crate) use block::Block;
pub(crate) use builder::{FileSink, KeyFileBuilder, NewFile, build_delta};
pub(crate) use cursor::RunCursor;
pub(crate) use entry::{Entry, Extent, SortKey, ValueLocation, compare_positions, parse_sort_key};
pub(crate) use key_file::KeyFileIndex;
pub(crate) use run::{Run, SourceFile};
