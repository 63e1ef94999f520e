//! The meaning of an imported row's fields.
//!
//! Text such as `test` is valid Base64, so an encoding is never guessed. A field which says that the
//! row is anything but a plain put of its `value` is either understood or refused.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use clap::{Args, ValueEnum};
use logkv_protocol::validation::validate_transaction;
use logkv_protocol::{Error, Result, json, v1};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::objects::parse_number;

/// How rows are interpreted.
#[derive(Args)]
pub struct FormatArguments {
    /// The program that wrote the rows
    #[arg(long, value_enum, ignore_case = true, default_value_t)]
    format: Format,
    /// Import rows as if they lacked these fields, such as an expiry that cannot be kept
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    ignore_field: Vec<String>,
    /// Import a dump whose values are all empty, as they are after etcdctl's --keys-only
    #[arg(long, requires = "format")]
    allow_empty_values: bool,
}

#[derive(Clone, Copy, Default, PartialEq, ValueEnum)]
enum Format {
    /// "key", and "value" or "value_base64"; with "base64": true, "value" is Base64
    #[default]
    Logkv,
    /// `consul kv export`, whose values are Base64
    Consul,
    /// `etcdctl get -w json`, whose keys and values are Base64
    Etcd,
}

#[derive(Deserialize)]
#[serde(expecting = "an object with a key and a value")]
pub struct Row {
    key: String,
    value: Option<String>,
    value_base64: Option<String>,
    /// An export's digest covers it.
    #[serde(default)]
    pub txid: Value,
    #[serde(flatten)]
    pub other_fields: Map<String, Value>,
}

/// The fields that tell apart equal keys of the source.
const KEY_SPACE_FIELDS: [&str; 3] = ["namespace", "partition", "tenant"];

/// The part of the source in which a row's key is unique.
#[derive(Clone)]
pub struct KeySpace([Value; KEY_SPACE_FIELDS.len()]);

impl KeySpace {
    /// Fails unless this equals `first`, the key space of the input's first row.
    pub fn require_equal(&self, first: &Self) -> Result<()> {
        let mut fields = KEY_SPACE_FIELDS.iter().zip(self.0.iter().zip(&first.0));
        match fields.find(|(_, (actual, expected))| actual != expected) {
            Some((name, (actual, expected))) => Err(Error::invalid_argument(format!(
                "field {name:?} is {actual}, but {expected} in the first row, so equal keys would \
                 replace each other; import each {name} separately, or pass --ignore-field {name}"
            ))),
            None => Ok(()),
        }
    }
}

impl FormatArguments {
    /// Fails if an input whose values are all empty may have lost them.
    pub fn check_empty_values(&self) -> Result<()> {
        if self.format != Format::Logkv && !self.allow_empty_values {
            return Err(Error::invalid_argument(
                "no row up to this one has a value; create the dump without --keys-only, \
                 or pass --allow-empty-values",
            ));
        }
        Ok(())
    }

    /// Returns whether `row` has the fields of a line from the middle of an export, and no other.
    pub fn is_exported_row(&self, row: &Row) -> bool {
        row.txid.is_u64()
            && !self.ignore_field.iter().any(|name| name == "txid")
            && row.other_fields.keys().all(|name| name == "ttl_ms")
    }

    /// Returns whether rows may differ in `name`, one of [`KEY_SPACE_FIELDS`], which match in any case.
    pub fn ignores_key_space(&self, name: &str) -> bool {
        self.ignore_field.iter().any(|ignored| ignored.eq_ignore_ascii_case(name))
    }

    /// Returns the values of [`KEY_SPACE_FIELDS`] in `row`, with `null` for the default.
    pub fn get_key_space(&self, row: &Row) -> KeySpace {
        KeySpace(KEY_SPACE_FIELDS.map(|name| {
            let mut fields = row.other_fields.iter().filter(|(other, field)| {
                other.eq_ignore_ascii_case(name)
                    && !self.ignores_key_space(name)
                    && **field != ""
                    && **field != "default"
            });
            // Elsewhere, a partition usually follows from the key.
            let is_relevant = name != "partition" || self.format == Format::Consul;
            fields.next().filter(|_| is_relevant).map_or(Value::Null, |(_, field)| field.clone())
        }))
    }

    /// Returns the put that `row` describes.
    pub fn decode_row(&self, row: Row) -> Result<v1::Mutation> {
        let Row { mut key, mut value, value_base64, other_fields, .. } = row;
        let (mut is_encoded, mut ttl_ms) = (self.format != Format::Logkv, None);
        for (name, field) in
            other_fields.iter().filter(|(name, _)| !self.ignore_field.contains(name))
        {
            if name == "base64" && *field == true {
                is_encoded = true;
            } else if name == "ttl_ms" && field.as_u64().is_some_and(|number| number > 0) {
                ttl_ms = field.as_u64();
            } else if let Some(cause) = describe_unsupported_field(self.format, name, field) {
                return Err(Error::invalid_argument(format!(
                    "field {name:?} {cause}, or pass --ignore-field {name}"
                )));
            }
        }
        if self.format == Format::Etcd {
            key = String::from_utf8(decode_base64("key", &key)?).map_err(|error| {
                let key = error.as_bytes().escape_ascii();
                Error::invalid_argument(format!("key \"{key}\" is not UTF-8"))
            })?;
            // etcd omits an empty value.
            value.get_or_insert_default();
        }
        let put = match (value, value_base64) {
            (Some(text), None) if is_encoded => {
                v1::Mutation::put(key, decode_base64("value", &text)?)
            }
            (value, value_base64) => {
                json::Mutation { key, value, value_base64, ..Default::default() }.try_into()?
            }
        };
        let put = v1::Mutation { ttl_ms, ..put };
        validate_transaction(&[], std::slice::from_ref(&put))?;
        Ok(put)
    }
}

fn decode_base64(name: &str, text: &str) -> Result<Vec<u8>> {
    let create_error = |error| Error::invalid_argument(format!("{name} is not Base64: {error}"));
    STANDARD.decode(text).map_err(create_error)
}

/// `name` is in lower case, without separators. A version of 0 or an empty value is a condition too.
fn is_condition(name: &str, field: &Value) -> bool {
    match name {
        "condition" | "conditions" => {
            field.as_array().is_some_and(|items| !items.is_empty())
                || field.as_object().is_some_and(|items| !items.is_empty())
        }
        "iftxid" | "ifversion" | "ifmatch" | "ifnonematch" => {
            !field.is_null() && *field != false && *field != ""
        }
        "ifabsent" | "ifexists" | "ifnotexists" | "nx" | "xx" => {
            parse_number(field).is_some() || *field == true
        }
        "cas" | "previndex" => parse_number(field).is_some(),
        "prevvalue" | "prevexist" => !field.is_null(),
        _ => false,
    }
}

/// Returns the cause and the remedy if ignoring the field could store the wrong data.
fn describe_unsupported_field(format: Format, name: &str, field: &Value) -> Option<&'static str> {
    let name = name.to_ascii_lowercase().replace(['_', '-'], "");
    let number = parse_number(field);
    let is_unset = field.is_null() || *field == false || number == Some(0.0) || *field == "";
    let is_any_of = |texts: &[&str]| {
        texts
            .iter()
            .any(|text| field.as_str().is_some_and(|field| field.eq_ignore_ascii_case(text)))
    };
    let names_encoding =
        ["base64", "b64", "encod", "binary", "compress"].iter().any(|part| name.contains(part));
    let names_expiry = name == "lease"
        || name.starts_with("ttl")
        || name.ends_with("ttl")
        || name.starts_with("expir");
    match &*name {
        "flags" if format != Format::Consul && number.is_some() => {
            Some("marks a Consul row, whose value is Base64; pass --format consul")
        }
        "createrevision" | "modrevision" if format != Format::Etcd => {
            Some("marks an etcd row, whose key and value are Base64; pass --format etcd")
        }
        _ if is_condition(&name, field) => {
            Some("is a condition, which an import cannot check; use `logkv txn`")
        }
        "ttlms" if number == Some(0.0) => {
            Some("is 0, which may mean expired or permanent; remove it or the row")
        }
        _ if is_unset => None,
        "flags" if format == Format::Consul => Some("is not 0, and cannot be stored; remove it"),
        "op" | "delete" | "deleted" | "isdelete" | "isdeleted" | "remove" | "removed"
        | "tombstone"
            if !is_any_of(&["put", "set"]) =>
        {
            Some("says that the row is not a put; remove the row")
        }
        "delta" if number.is_some() => {
            Some("marks an add, which an import cannot apply; use `logkv txn`")
        }
        "type" | "action" | "operation" | "event" if is_any_of(&["delete", "del", "remove"]) => {
            Some("says that the row is a delete; remove the row")
        }
        _ if names_encoding && !is_any_of(&["utf-8", "utf8", "text", "none"])
            || is_any_of(&["base64", "hex", "gzip"]) =>
        {
            Some("names an encoding; use \"value_base64\" or \"base64\": true instead")
        }
        _ if names_expiry => Some("names an expiry; write it as a positive integer \"ttl_ms\""),
        _ => None,
    }
}
