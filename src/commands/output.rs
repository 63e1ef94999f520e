//! Standard output and standard error. Stored text never reaches a terminal unescaped.

use std::fmt::{self, Display, Write as _};
use std::io::{self, IsTerminal, Write as _};
use std::os::fd::AsFd;

use anyhow::{Context, Result};
use logkv_runtime::BACKGROUND_STDERR;
use serde::Serialize;
use tokio::io::Interest;
use tokio::net::unix::pipe;

/// The reader of standard output has closed it, as `head` does.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Returns whether a terminal may interpret `character`, or reorder the text around it.
fn is_unsafe(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Displays bytes with unsafe characters and invalid UTF-8 as backslash escapes.
pub struct Escaped<'a> {
    bytes: &'a [u8],
    /// Whether tabs, line feeds and backslashes are escaped too, so that the text is reversible.
    is_field: bool,
}

/// Escapes one field of a tab-separated line.
pub fn escape_field(bytes: &(impl AsRef<[u8]> + ?Sized)) -> Escaped<'_> {
    Escaped { bytes: bytes.as_ref(), is_field: true }
}

/// Escapes text that may span several lines.
pub fn escape_text(bytes: &(impl AsRef<[u8]> + ?Sized)) -> Escaped<'_> {
    Escaped { bytes: bytes.as_ref(), is_field: false }
}

impl Escaped<'_> {
    fn needs_escape(&self, character: char) -> bool {
        match character {
            '\t' | '\n' | '\\' => self.is_field,
            ' '..='~' => false,
            _ => is_unsafe(character),
        }
    }
}

impl Display for Escaped<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A fold has no early exit, so the compiler vectorizes it.
        let is_plain = |byte: &u8| matches!(byte, b' '..=b'~') & (*byte != b'\\');
        if self.bytes.iter().fold(true, |are_plain, byte| are_plain & is_plain(byte)) {
            return formatter.write_str(str::from_utf8(self.bytes).expect("ASCII is UTF-8"));
        }
        // Binary values have an escape every other byte, and a formatter call costs more than a push.
        let mut text = String::with_capacity(2 * self.bytes.len());
        for chunk in self.bytes.utf8_chunks() {
            for character in chunk.valid().chars() {
                match self.needs_escape(character) {
                    true => text.extend(character.escape_default()),
                    false => text.push(character),
                }
            }
            // An invalid byte is not ASCII, so its escape is `\xNN`.
            text.extend(chunk.invalid().escape_ascii().map(char::from));
        }
        formatter.write_str(&text)
    }
}

/// Escapes the unsafe characters that JSON allows inside strings. The meaning does not change.
pub fn escape_json(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        if character != '\n' && is_unsafe(character) {
            escaped += &format!("\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Writes exactly `bytes` to standard output, and flushes it.
pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    let mut stdout = io::stdout().lock();
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(OutputClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

/// Prints `text`, which is already escaped, and a line feed.
pub fn print_line(text: &str) -> Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

/// Prints a value: escaped and with a final line feed on a terminal, and otherwise exactly.
pub fn print_value(value: &[u8]) -> Result<()> {
    if !io::stdout().is_terminal() {
        return print_bytes(value);
    }
    print_line(&escape_text(value.strip_suffix(b"\n").unwrap_or(value)).to_string())
}

/// Prints compact JSON text, which may be part of a document or several lines.
pub fn print_json_text(json: &[u8]) -> Result<()> {
    if !io::stdout().is_terminal() {
        return print_bytes(json);
    }
    print_bytes(escape_json(&String::from_utf8_lossy(json)).as_bytes())
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_json_text(&encode_json_line(value)?)
}

/// Encodes `value` as one line of JSON.
pub fn encode_json_line(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    Ok(line)
}

/// Prints rows of escaped cells in aligned columns.
pub fn print_table(rows: impl IntoIterator<Item = Vec<String>>) -> Result<()> {
    let mut table = tabwriter::TabWriter::new(Vec::new());
    for row in rows {
        writeln!(table, "{}", row.join("\t"))?;
    }
    print_bytes(&table.into_inner()?)
}

/// Appends `fields` to `text` as one tab-separated line.
pub fn append_line(text: &mut String, fields: &[&dyn Display]) {
    for (index, field) in fields.iter().enumerate() {
        let terminator = if index + 1 == fields.len() { '\n' } else { '\t' };
        write!(text, "{field}{terminator}").expect("writing to a string does not fail");
    }
}

/// Prints a line to standard error, unless that fails or does not accept it in time.
pub fn print_notice(text: &str) {
    BACKGROUND_STDERR.print_line(&escape_text(text).to_string());
}

/// Waits, without writing, until the reader of standard output closes it.
pub async fn wait_until_output_closes() -> OutputClosed {
    // A file has no reader, and cannot be polled. The unchecked conversion keeps the blocking mode.
    let descriptor = io::stdout().as_fd().try_clone_to_owned();
    if let Ok(stdout) = descriptor.and_then(pipe::Sender::from_owned_fd_unchecked) {
        while let Ok(readiness) = stdout.ready(Interest::WRITABLE).await {
            if readiness.is_write_closed() {
                return OutputClosed;
            }
            // This clears the readiness until the next event.
            stdout.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into())).ok();
        }
    }
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_escape_separators_and_text_keeps_them() {
        let bytes = b"a\tb\n\\\x1b[2J\xff\xc2\x9b\xe2\x80\xae\xc3\xa9\r";
        assert_eq!(escape_field(bytes).to_string(), r"a\tb\n\\\u{1b}[2J\xff\u{9b}\u{202e}é\r");
        assert_eq!(escape_text(bytes).to_string(), "a\tb\n\\\\u{1b}[2J\\xff\\u{9b}\\u{202e}é\\r");
    }

    #[test]
    fn escaped_json_has_the_same_meaning() {
        let text = "\u{1b}\u{7f}\u{9b}\u{2066}é\n";
        let escaped = escape_json(&serde_json::to_string(text).unwrap());
        assert!(!escaped.contains(is_unsafe), "{escaped:?}");
        assert_eq!(serde_json::from_str::<String>(&escaped).unwrap(), text);
    }
}
