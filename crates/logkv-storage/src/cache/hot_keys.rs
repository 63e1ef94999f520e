//! The file `N.hot`, which tells the next process which rows to load. Like the catalog, it is never synced.

use std::{fs, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ObjectCache;
use crate::envelope::{FormatVersion, Stored};

pub(super) const HOT_KEYS_EXTENSION: &str = "hot";

#[derive(Serialize, Deserialize)]
struct HotKeyFile(Bytes);

impl Stored for HotKeyFile {
    const MAGIC: [u8; 4] = *b"LKHK";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;
}

impl ObjectCache {
    /// Replaces the encoded keys that [`Self::read_hot_keys`] returns. Blocks.
    pub fn write_hot_keys(&self, keys: Bytes) -> io::Result<()> {
        match self.disk.devices.iter().find(|device| !device.is_unlinked) {
            Some(device) if device.get_capacity() > 0 => {
                device.replace_sibling_file(HOT_KEYS_EXTENSION, &HotKeyFile(keys).encode())
            }
            _ => Ok(()),
        }
    }

    /// Returns the bytes of the last [`Self::write_hot_keys`], or none if their file is missing or damaged. Blocks.
    pub fn read_hot_keys(&self) -> Bytes {
        let decode_file = |path| HotKeyFile::decode(HOT_KEYS_EXTENSION, &fs::read(path).ok()?).ok();
        let devices = self.disk.devices.iter();
        let mut paths = devices.flat_map(|device| device.get_sibling_path(HOT_KEYS_EXTENSION));
        paths.find_map(decode_file).map(|file| file.0).unwrap_or_default()
    }
}
