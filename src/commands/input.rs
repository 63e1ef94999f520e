//! Files and standard input.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::Path;

use anyhow::{Context, Result};
use encoding_rs_io::DecodeReaderBytesBuilder;
use logkv_protocol::Error;

pub struct Input {
    /// The path or "standard input", for messages.
    pub name: String,
    pub reader: Box<dyn Read>,
    /// Known for a regular file.
    pub size_bytes: Option<u64>,
}

impl Input {
    /// Opens `path`, where `-` is standard input. Without a path it opens standard input unless
    /// that is a terminal, in which case the argument `argument_name` was probably forgotten.
    pub fn open(path: Option<&Path>, argument_name: &str) -> Result<Self> {
        if path.is_none() && io::stdin().is_terminal() {
            let message = format!("{argument_name} is missing, and standard input is a terminal");
            return Err(Error::invalid_argument(message).into());
        }
        let Some(path) = path.filter(|path| *path != Path::new("-")) else {
            let name = "standard input".to_owned();
            return Ok(Self { name, reader: Box::new(io::stdin()), size_bytes: None });
        };
        let name = path.display().to_string();
        let file = File::open(path).with_context(|| format!("cannot open {name}"))?;
        let metadata = file.metadata()?;
        let size_bytes = metadata.is_file().then_some(metadata.len());
        Ok(Self { name, reader: Box::new(file), size_bytes })
    }

    /// Removes a byte order mark, and converts UTF-16 that has one to UTF-8. Invalid UTF-8 passes
    /// unchanged, so that the parser rejects it.
    pub fn decode_text(mut self) -> Self {
        let mut builder = DecodeReaderBytesBuilder::new();
        self.reader = Box::new(builder.utf8_passthru(true).strip_bom(true).build(self.reader));
        self
    }

    /// Reads to the end, or fails as soon as there are more than `max_bytes`.
    pub fn read_all(self, max_bytes: usize) -> Result<Vec<u8>> {
        let (name, mut bytes) = (self.name, Vec::new());
        let result = self.reader.take(max_bytes as u64 + 1).read_to_end(&mut bytes);
        if result.with_context(|| format!("cannot read {name}"))? > max_bytes {
            let message = format!("{name} has more than the limit of {max_bytes} bytes");
            return Err(Error::too_large(message).into());
        }
        Ok(bytes)
    }
}

/// Returns the longest JSON text that is accepted for `size_bytes` of keys and values. An escape
/// takes up to 6 bytes for 1, and the remainder is for field names and white space.
pub const fn get_max_json_bytes(size_bytes: usize) -> usize {
    8 * size_bytes
}
