//! The file of `--measurement`, which only the same build reads.
//!
//! It is a gzip stream of two `postcard` values: the measurement as JSON, since a workload needs a
//! self-describing format, and its timeline, which is nearly all of the data.

use std::io::{Read, Write};
use std::path::Path;

use anyhow::Result;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;

use super::Measurement;

impl Measurement {
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let bytes = postcard::to_stdvec(&(serde_json::to_string(self)?, &self.timeline))?;
        let mut encoder = GzEncoder::new(std::fs::File::create(path)?, Compression::default());
        encoder.write_all(&bytes)?;
        Ok(encoder.try_finish()?)
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        GzDecoder::new(std::fs::File::open(path)?).read_to_end(&mut bytes)?;
        let (json, timeline) = postcard::from_bytes(&bytes)?;
        Ok(Self { timeline, ..serde_json::from_str(json)? })
    }
}
