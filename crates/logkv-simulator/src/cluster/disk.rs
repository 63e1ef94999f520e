//! A node's cache directory, and what can happen to it while the node is down.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use crate::Random;

/// The cache that a node finds when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// As the node left it.
    Kept,
    /// Without any file.
    Empty,
    /// As it was when the node last started.
    Stale,
    /// With flipped bits, truncated files and exchanged files.
    Corrupt,
}

pub(super) struct Disk {
    pub directory: PathBuf,
    /// The files when the node last started.
    backup: Vec<(PathBuf, Vec<u8>)>,
}

impl Disk {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, backup: Vec::new() }
    }

    pub fn prepare_start(&mut self, state: DiskState, random: &Random) -> io::Result<()> {
        let mut files = Vec::new();
        read_files(&self.directory, &mut files)?;
        files.sort();
        files.iter().try_for_each(|(path, _)| fs::remove_file(path))?;
        let backup = std::mem::replace(&mut self.backup, files.clone());
        match state {
            DiskState::Kept => {}
            DiskState::Empty => files.clear(),
            DiskState::Stale => files = backup,
            DiskState::Corrupt => corrupt_files(&mut files, random),
        }
        files.iter().try_for_each(|(path, bytes)| fs::write(path, bytes))
    }
}

fn read_files(directory: &Path, files: &mut Vec<(PathBuf, Vec<u8>)>) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            read_files(&path, files)?;
        } else {
            files.push((path.clone(), fs::read(path)?));
        }
    }
    Ok(())
}

fn corrupt_files(files: &mut [(PathBuf, Vec<u8>)], random: &Random) {
    for index in 0..files.len() {
        let other_bytes = files[random.draw_index(files.len())].1.clone();
        let bytes = &mut files[index].1;
        let offset = random.draw_index(bytes.len().max(1));
        match random.draw_index(5) {
            0 => bytes.truncate(offset),
            1 => bytes.iter_mut().skip(offset).for_each(|byte| *byte = 0),
            2 => bytes.iter_mut().zip(other_bytes).for_each(|(byte, other)| *byte = other),
            _ => bytes
                .get_mut(offset)
                .into_iter()
                .for_each(|byte| *byte ^= 1 << random.draw_index(8)),
        }
    }
}
