//! The JSON that HTTP and the command line share.

use std::borrow::Cow;

use anyhow::Result;
use logkv_protocol::json::{AppendJson, Commit};
use logkv_protocol::v1;
use serde::Deserialize;
use serde_json::json;

use crate::cases::Count;
use crate::dataset::create_value;

/// A page, a transaction, a difference or a row: any object that holds values.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Document<'a> {
    #[serde(borrow)]
    value: Option<Cow<'a, str>>,
    value_base64: Option<&'a str>,
    #[serde(alias = "changes")]
    items: Vec<Document<'a>>,
    to: Option<Box<Document<'a>>>,
    pub next_cursor: Option<String>,
}

impl Document<'_> {
    pub fn append_value_sizes(&self, sizes: &mut Vec<usize>) {
        sizes.extend(self.value.as_deref().map(str::len));
        sizes.extend(self.value_base64.map(|text| text.trim_end_matches('=').len() * 3 / 4));
        self.items.iter().chain(self.to.as_deref()).for_each(|item| item.append_value_sizes(sizes));
    }
}

/// Appends the sizes of the values in JSON Lines, or in the data lines of server-sent events.
pub fn append_line_sizes(lines: &str, sizes: &mut Vec<usize>) -> Result<()> {
    let lines = lines.lines().map(|line| line.strip_prefix("data: ").unwrap_or(line));
    for line in lines.filter(|line| line.starts_with('{')) {
        serde_json::from_str::<Document>(line)?.append_value_sizes(sizes);
    }
    Ok(())
}

pub fn encode_adds(keys: &[String]) -> Vec<u8> {
    let adds: Vec<_> =
        keys.iter().map(|key| json!({"op": "add", "key": key, "delta": 1})).collect();
    json!({"mutations": adds}).to_string().into()
}

/// Counts the results in the response to [`encode_adds`].
pub fn count_results(body: &[u8]) -> Result<Count> {
    Ok(Count::from_rows(serde_json::from_slice::<Commit>(body)?.results.len(), 0))
}

pub fn encode_transaction(keys: &[String], value_size_bytes: usize) -> Vec<u8> {
    let value = create_value(value_size_bytes);
    let mutations: Vec<_> = keys.iter().map(|key| v1::Mutation::put(key, value.clone())).collect();
    let mut body = br#"{"mutations":"#.to_vec();
    mutations.append_json(&mut body);
    body.push(b'}');
    body
}
