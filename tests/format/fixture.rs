//! A store's objects and the answers that it must give, in memory and in `tests/fixtures`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use logkv_protocol::v1;
use logkv_storage::envelope::{FormatVersion, PREAMBLE_BYTES};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The contents of each object, by its name.
pub type Objects = BTreeMap<String, Vec<u8>>;

/// An acknowledged transaction. A change without a value is a deletion.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub tenant: String,
    pub txid: u64,
    pub commit_time_us: u64,
    pub changes: BTreeMap<String, Option<String>>,
}

#[derive(Serialize, Deserialize)]
pub struct Expected {
    /// The last epoch that was claimed.
    pub epoch: u64,
    pub retention_ms: u64,
    pub floor_txid: u64,
    /// The limits and the tokens are those of the first tenant.
    pub limits: v1::TenantLimits,
    pub valid_token: String,
    pub revoked_token: String,
    /// In txid order.
    pub commits: Vec<Commit>,
}

pub struct Fixture {
    pub objects: Objects,
    pub expected: Expected,
}

pub fn decode_text(value: Bytes) -> String {
    String::from_utf8(value.into()).unwrap()
}

impl Commit {
    pub fn new(tenant: &str, transaction: v1::Transaction) -> Self {
        let v1::Transaction { txid, commit_time_us, changes, .. } = transaction;
        let changes = changes.into_iter().map(|change| (change.key, change.value.map(decode_text)));
        Self { tenant: tenant.into(), txid, commit_time_us, changes: changes.collect() }
    }
}

impl Fixture {
    pub fn read_files(version: impl Display) -> Self {
        let fixture = format!("format-{version}");
        Self { objects: read_objects(&fixture, "bucket"), expected: read_expected(&fixture) }
    }

    /// Returns the version of the object `store`, which is at most 4.
    pub fn get_version(&self) -> FormatVersion {
        FormatVersion(self.objects["store"][4].into())
    }

    /// Writes the fixture `name`, which must not exist: users may have stored what an existing one has.
    pub fn write_files(&self, name: &str) {
        let directory = get_directory(name);
        fs::create_dir(&directory).expect("a fixture must never be rewritten");
        write_objects(name, "bucket", &self.objects);
        let text = serde_json::to_string_pretty(&self.expected).unwrap();
        fs::write(directory.join("expected.json"), text + "\n").unwrap();
    }

    /// Overwrites the version of the envelopes with `magic`, footers included, and returns their objects' names.
    /// With `updates_checksum` they are those of another release, and otherwise they are damaged.
    pub fn set_format_version(
        &mut self,
        magic: &str,
        version: u32,
        updates_checksum: bool,
    ) -> Vec<String> {
        let mut names = Vec::new();
        for (name, bytes) in &mut self.objects {
            if let Some(offset) = find_envelope(bytes, magic) {
                bytes[offset + magic.len()..][..size_of::<u32>()]
                    .copy_from_slice(&version.to_le_bytes());
                if updates_checksum {
                    let (preamble, rest) = bytes[offset..].split_at_mut(PREAMBLE_BYTES);
                    let length = u32::from_le_bytes(preamble[8..12].try_into().unwrap());
                    let checksum =
                        FormatVersion(version).compute_checksum(&rest[..length as usize]);
                    preamble[12..].copy_from_slice(&checksum.to_le_bytes());
                }
                names.push(name.clone());
            }
        }
        names
    }
}

/// Returns where the envelope with `magic` starts in the object `bytes`.
pub fn find_envelope(bytes: &[u8], magic: &str) -> Option<usize> {
    bytes.windows(magic.len()).position(|window| window == magic.as_bytes())
}

fn get_directory(fixture: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(fixture)
}

pub fn read_expected<T: DeserializeOwned>(fixture: &str) -> T {
    serde_json::from_slice(&fs::read(get_directory(fixture).join("expected.json")).unwrap())
        .unwrap()
}

pub fn write_objects(fixture: &str, root: &str, objects: &Objects) {
    for (name, bytes) in objects {
        let path = get_directory(fixture).join(root).join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
}

pub fn read_objects(fixture: &str, root: &str) -> Objects {
    let mut objects = Objects::new();
    read_directory(&get_directory(fixture).join(root), "", &mut objects);
    objects
}

fn read_directory(directory: &Path, prefix: &str, objects: &mut Objects) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = format!("{prefix}{}", entry.file_name().display());
        if entry.path().is_dir() {
            read_directory(&entry.path(), &format!("{name}/"), objects);
        } else {
            objects.insert(name, fs::read(entry.path()).unwrap());
        }
    }
}
