//! Reads the JSON objects of a file one at a time: from JSON Lines, from one array, or from the `kvs`
//! array of an etcd response. Memory does not grow with the file.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use anyhow::{Context, Result};
use logkv_protocol::Error;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;

use crate::commands::input::{Input, get_max_json_bytes};

/// Files that are concatenated keep theirs at the start of a line.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// The start of the input, from which the layout is decided.
const LOOKAHEAD_BYTES: u64 = 256;

#[derive(Clone, Copy, PartialEq)]
enum Layout {
    Lines,
    Array,
    EtcdResponse,
}

fn detect_layout(start: &[u8]) -> Layout {
    let tokens: String = String::from_utf8_lossy(start).split_ascii_whitespace().collect();
    let first_name = tokens.strip_prefix("{\"").and_then(|text| text.split('"').next());
    let has_etcd_field = tokens.contains(r#""kvs":["#) || tokens.contains(r#""raft_term":"#);
    match first_name {
        Some("header" | "kvs" | "more" | "count") if has_etcd_field => Layout::EtcdResponse,
        _ if tokens.starts_with('[') => Layout::Array,
        _ => Layout::Lines,
    }
}

/// Returns the number in `field`, which some programs write as a string.
pub fn parse_number(field: &Value) -> Option<f64> {
    field.as_f64().or_else(|| field.as_str()?.parse().ok())
}

/// Returns the integer in `field`, which some programs write as `"5"` or as `5.0`.
pub fn parse_integer(field: &Value) -> Option<u64> {
    let is_exact = |number: &f64| number.fract() == 0.0 && (0.0..2_f64.powi(53)).contains(number);
    field.as_u64().or_else(|| parse_number(field).filter(is_exact).map(|number| number as u64))
}

pub struct ObjectReader {
    name: String,
    reader: BufReader<Box<dyn Read>>,
    layout: Layout,
    line: Vec<u8>,
    max_object_bytes: usize,
    is_finished: bool,
    /// The `count` of an etcd response, which includes the keys that a limit left out.
    expected_count: Option<f64>,
    /// The `more` of an etcd response: whether a limit left keys out.
    has_more_keys: bool,
    /// The array elements that have been read, or the lines, blank ones included.
    pub position: u64,
}

impl ObjectReader {
    /// Opens `input`, whose objects each hold up to `max_content_bytes` of keys and values.
    pub fn open(input: Input, max_content_bytes: usize) -> Result<Self> {
        let (Input { name, mut reader, .. }, mut start) = (input.decode_text(), Vec::new());
        let result = reader.by_ref().take(LOOKAHEAD_BYTES).read_to_end(&mut start);
        result.with_context(|| format!("cannot read {name}"))?;
        let layout = detect_layout(&start);
        let reader: Box<dyn Read> = Box::new(Cursor::new(start).chain(reader));
        let reader = BufReader::with_capacity(256 << 10, reader);
        Ok(Self {
            name,
            reader,
            layout,
            line: Vec::new(),
            max_object_bytes: get_max_json_bytes(max_content_bytes),
            is_finished: false,
            expected_count: None,
            has_more_keys: false,
            position: 0,
        })
    }

    /// Returns whether the input is JSON Lines, whose syntax does not show where it should end.
    pub fn has_lines(&self) -> bool {
        self.layout == Layout::Lines
    }

    /// Returns what [`Self::position`] counts.
    pub fn get_position_unit(&self) -> &'static str {
        if self.has_lines() { "line" } else { "row" }
    }

    /// Adds the current position to the message of `error`.
    pub fn locate_error(&self, mut error: Error) -> Error {
        let (unit, Self { position, name, .. }) = (self.get_position_unit(), self);
        error.message = format!("{unit} {position} of {name}: {}", error.message);
        error
    }

    /// Returns `None` at the end of the input.
    pub fn read_object<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let result = match self.layout {
            _ if self.is_finished => Ok(None),
            Layout::Lines => self.read_line(),
            Layout::Array | Layout::EtcdResponse => self.read_element(),
        };
        self.is_finished = matches!(result, Ok(None));
        result.map_err(|error| match error.downcast::<Error>() {
            Ok(error) => self.locate_error(error).into(),
            Err(error) => error.context(format!("cannot read {}", self.name)),
        })
    }

    fn limit_reader(&mut self) -> io::Take<&mut BufReader<Box<dyn Read>>> {
        self.reader.by_ref().take(self.max_object_bytes as u64)
    }

    fn read_line<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        loop {
            self.line.clear();
            let mut reader = self.reader.by_ref().take(self.max_object_bytes as u64 + 1);
            if reader.read_until(b'\n', &mut self.line)? == 0 {
                return Ok(None);
            }
            self.position += 1;
            if let Some(object) = parse_line(&self.line, self.max_object_bytes)? {
                return Ok(Some(object));
            }
        }
    }

    fn read_element<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        if self.position == 0 && !self.open_array()? {
            return self.finish_document().map(|()| None);
        }
        if self.skip_token(b']')? {
            if self.layout == Layout::EtcdResponse && self.skip_token(b',')? {
                self.read_etcd_fields()?;
            }
            return self.finish_document().map(|()| None);
        }
        if self.position > 0 {
            self.expect_token(b',')?;
        }
        self.position += 1;
        self.read_value().map(Some)
    }

    /// Returns false for the etcd response of an empty range, which has no `kvs`.
    fn open_array(&mut self) -> Result<bool> {
        if self.layout == Layout::EtcdResponse {
            self.expect_token(b'{')?;
            if !self.read_etcd_fields()? {
                return Ok(false);
            }
        }
        self.expect_token(b'[').map(|()| true)
    }

    /// Reads up to the value of `kvs` and returns true, or else to the end of the last field.
    fn read_etcd_fields(&mut self) -> Result<bool> {
        loop {
            let name: String = self.read_value()?;
            self.expect_token(b':')?;
            match &*name {
                "kvs" => return Ok(true),
                "count" => self.expected_count = parse_number(&self.read_scalar()?),
                "more" => self.has_more_keys |= self.read_scalar()? == true,
                _ => _ = self.read_value::<IgnoredAny>()?,
            }
            if !self.skip_token(b',')? {
                return Ok(false);
            }
        }
    }

    /// Checks the text after the last element or field.
    fn finish_document(&mut self) -> Result<()> {
        if self.layout == Layout::EtcdResponse {
            self.expect_token(b'}')?;
        }
        if let Some(count) = self.expected_count.filter(|count| *count != self.position as f64) {
            let message =
                format!("the dump ends, but its count is {count}; create it without --limit");
            return Err(Error::invalid_argument(message).into());
        }
        if self.has_more_keys {
            let message = r#"the dump ends, but has "more": true; create it without --limit"#;
            return Err(Error::invalid_argument(message).into());
        }
        match self.peek_token()? {
            Some(_) => Err(Error::invalid_argument("text follows the JSON document").into()),
            None => Ok(()),
        }
    }

    /// Reads an object or a string. The parser consumes no byte beyond their last.
    fn read_value<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (max_bytes, mut reader) = (self.max_object_bytes, self.limit_reader());
        let result = T::deserialize(&mut serde_json::Deserializer::from_reader(&mut reader));
        result.map_err(|error| match reader.limit() {
            0 => Error::too_large(format!("the row is longer than {max_bytes} bytes")).into(),
            _ => convert_json_error(error),
        })
    }

    /// Reads a number or a Boolean, after which the parser would consume the next token too.
    fn read_scalar(&mut self) -> Result<Value> {
        let mut text = Vec::new();
        while let Some(byte) = self.peek_token()?.filter(|byte| !b",}".contains(byte))
            && text.len() < self.max_object_bytes
        {
            text.push(byte);
            self.reader.consume(1);
        }
        serde_json::from_slice(&text).map_err(convert_json_error)
    }

    fn expect_token(&mut self, token: u8) -> Result<()> {
        if self.skip_token(token)? {
            return Ok(());
        }
        let message = match self.peek_token()? {
            Some(byte) => format!("found `{}`; expected `{}`", byte.escape_ascii(), token as char),
            None => "the JSON document is truncated".to_owned(),
        };
        Err(Error::invalid_argument(message).into())
    }

    /// Consumes `token` if it is next.
    fn skip_token(&mut self, token: u8) -> io::Result<bool> {
        let is_next = self.peek_token()? == Some(token);
        self.reader.consume(is_next.into());
        Ok(is_next)
    }

    /// Skips white space, and returns the next byte.
    fn peek_token(&mut self) -> io::Result<Option<u8>> {
        loop {
            match self.reader.fill_buf()?.first() {
                Some(byte) if byte.is_ascii_whitespace() => self.reader.consume(1),
                byte => return Ok(byte.copied()),
            }
        }
    }
}

/// Omits the line and the column, which are relative to one value.
fn convert_json_error(error: serde_json::Error) -> anyhow::Error {
    if error.is_io() {
        return error.into();
    }
    let location = format!(" at line {} column {}", error.line(), error.column());
    Error::invalid_argument(error.to_string().replace(&location, "")).into()
}

/// Returns `None` for a blank line.
fn parse_line<T: DeserializeOwned>(line: &[u8], max_bytes: usize) -> Result<Option<T>, Error> {
    if line.len() > max_bytes {
        return Err(Error::too_large(format!("the line is longer than {max_bytes} bytes")));
    }
    let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii_end();
    match line.trim_ascii_start() {
        [] => return Ok(None),
        [b'{', _, ..] => {}
        _ => {
            let message =
                r#"expected one JSON object per line, such as {"key": "k", "value": "v"}"#;
            return Err(Error::invalid_argument(message));
        }
    }
    serde_json::from_slice(line).map(Some).map_err(|error| {
        // The parser saw only this line, so its own line number is always 1.
        let message = error.to_string().replace(" at line 1 column ", " at column ");
        let hint =
            if line.contains(&b'\r') { "; lines must end with LF or CRLF, not CR" } else { "" };
        Error::invalid_argument(message + hint)
    })
}
