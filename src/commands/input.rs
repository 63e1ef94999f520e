//! Files and standard input.

use std::fs::File;
use std::io::{self, BufRead, BufReader, IsTerminal, Read};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use encoding_rs::{Decoder, DecoderResult, UTF_8};
use logkv_protocol::Error;

const DECODER_BUFFER_BYTES: usize = 64 << 10;
/// No UTF-8 text has this byte.
const INVALID_BYTE: u8 = 0xff;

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

    /// Removes a byte order mark, and converts UTF-16 that has one to UTF-8. Malformed text becomes
    /// invalid UTF-8, so that the parser rejects it with its position.
    pub fn decode_text(mut self) -> Self {
        self.reader = Box::new(TextDecoder {
            source: BufReader::with_capacity(DECODER_BUFFER_BYTES, self.reader),
            decoder: Some(UTF_8.new_decoder()),
            output: vec![0; DECODER_BUFFER_BYTES],
            unread_range: 0..0,
        });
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

struct TextDecoder {
    source: BufReader<Box<dyn Read>>,
    /// `None` after the end of `source`.
    decoder: Option<Decoder>,
    output: Vec<u8>,
    unread_range: Range<usize>,
}

impl Read for TextDecoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread_range.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let input = self.source.fill_buf()?;
            let (output, is_last) =
                (&mut self.output[..DECODER_BUFFER_BYTES - 1], input.is_empty());
            let (result, read_count, written_count) =
                decoder.decode_to_utf8_without_replacement(input, output, is_last);
            self.source.consume(read_count);
            self.unread_range = 0..written_count;
            match result {
                DecoderResult::Malformed(..) => {
                    self.output[written_count] = INVALID_BYTE;
                    self.unread_range.end += 1;
                }
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                DecoderResult::InputEmpty | DecoderResult::OutputFull => {}
            }
        }
        let byte_count = (&self.output[self.unread_range.clone()]).read(buffer)?;
        self.unread_range.start += byte_count;
        Ok(byte_count)
    }
}

/// Returns the longest JSON text that is accepted for `size_bytes` of keys and values. An escape
/// takes up to 6 bytes for 1, and the remainder is for field names and white space.
pub const fn get_max_json_bytes(size_bytes: usize) -> usize {
    8 * size_bytes
}
