//! The meaning of an imported row's fields.
//!
//! Text such as `test` is valid Base64, so an encoding is never guessed. A field which says that the
//! row is anything but a plain put of its `value` is either understood or refused.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use clap::{Args, ValueEnum};
use logkv_protocol::validation::validate_transaction;
use logkv_protocol::{Error, Result, json, v1};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

use super::manifest::START_FIELD;
use super::objects::{parse_integer, parse_number};
use super::unique_fields::deserialize_fields;

pub type Fields = Map<String, Value>;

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
    /// `consul kv export` or Consul's /v1/kv/?recurse, whose values are Base64
    Consul,
    /// `etcdctl get -w json`, whose keys and values are Base64
    Etcd,
}

#[derive(Deserialize)]
#[serde(expecting = "an object with a key and a value")]
pub struct Row {
    #[serde(alias = "Key")]
    key: String,
    /// `Some(None)` is `null`.
    #[serde(alias = "Value", default, deserialize_with = "deserialize_present_value")]
    value: Option<Option<String>>,
    value_base64: Option<String>,
    /// An export's digest covers it.
    #[serde(default)]
    pub txid: Value,
    #[serde(flatten, deserialize_with = "deserialize_fields")]
    pub other_fields: Fields,
}

fn deserialize_present_value<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Option<Option<String>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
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

    /// Returns whether `row` has the fields of a line from the middle of an export, or of its damaged
    /// first line, and no other.
    pub fn is_exported_row(&self, row: &Row) -> bool {
        let is_export_field = |(name, field): (&String, &Value)| {
            name == "ttl_ms" || name == START_FIELD && field.get("tenant").is_some()
        };
        parse_integer(&row.txid).is_some()
            && !self.ignores_field("txid")
            && row.other_fields.iter().all(is_export_field)
    }

    /// Returns whether `--ignore-field` has `name`, in any letter case.
    pub fn ignores_field(&self, name: &str) -> bool {
        self.ignore_field.iter().any(|ignored| ignored.eq_ignore_ascii_case(name))
    }

    /// Returns the put that `row` describes, and the fields that are neither in it nor in
    /// `--ignore-field`.
    pub fn decode_row(&self, row: Row) -> Result<(v1::Mutation, Fields)> {
        let Row { mut key, value, value_base64, txid, other_fields } = row;
        let is_consul = self.format == Format::Consul;
        // Consul's HTTP API writes an empty value as `null`.
        let mut value = value.and_then(|text| text.or(is_consul.then(String::new)));
        let (mut is_encoded, mut ttl_ms) = (self.format != Format::Logkv, None);
        let mut unused_fields = Fields::new();
        let fields =
            other_fields.into_iter().chain((!txid.is_null()).then(|| ("txid".into(), txid)));
        for (name, field) in fields.filter(|(name, _)| !self.ignores_field(name)) {
            let is_default = field.is_null() || is_consul && (field == "" || field == "default");
            if name == "base64" && field.is_boolean() {
                is_encoded |= field == true;
            } else if name == "ttl_ms"
                && let Some(number @ 1..) = parse_integer(&field)
            {
                ttl_ms = Some(number);
            } else if let Some(cause) = describe_unsupported_field(self.format, &name, &field) {
                return Err(Error::invalid_argument(format!(
                    "field {name:?} {cause}, or pass --ignore-field {name}"
                )));
            } else if !is_default {
                unused_fields.insert(name, field);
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
        Ok((put, unused_fields))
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
        "iftxid" | "ifversion" | "ifrevision" | "ifmatch" | "ifnonematch" | "expectedtxid"
        | "expectedversion" | "expectedrevision" => {
            !field.is_null() && *field != false && *field != ""
        }
        "ifabsent" | "ifexists" | "ifnotexists" | "nx" | "xx" => {
            parse_number(field).is_some() || *field == true
        }
        "cas" | "previndex" => parse_number(field).is_some(),
        "prevvalue" | "prevexist" | "expectedvalue" => !field.is_null(),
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
    let names_expiry = ["lease", "leaseid", "ex", "px", "exat", "pxat", "exptime"]
        .contains(&&*name)
        || name.starts_with("ttl")
        || name.ends_with("ttl")
        || name.contains("expir")
        || name.contains("timetolive");
    let names_operation = ["type", "action", "operation", "event", "eventname", "kind"]
        .iter()
        .any(|suffix| name.ends_with(suffix));
    match &*name {
        "flags" | "createindex" | "modifyindex" | "lockindex"
            if format != Format::Consul && number.is_some() =>
        {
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
        // Redis's TTL and PTTL return -1 for a key without an expiry.
        "ttl" | "pttl" if number == Some(-1.0) => None,
        "session" if format == Format::Consul => {
            Some("marks a lock, which cannot be stored; remove the row")
        }
        "flags" if format == Format::Consul => Some("is not 0, and cannot be stored; remove it"),
        "op" | "delete" | "deleted" | "isdelete" | "isdeleted" | "remove" | "removed"
        | "tombstone" | "isremoved" | "istombstone" | "deletedat" | "removedat"
        | "deletiontime" | "deletiontimestamp"
            if !is_any_of(&["put", "set"]) =>
        {
            Some("says that the row is not a put; remove the row")
        }
        "delta" if number.is_some() => {
            Some("marks an add, which an import cannot apply; use `logkv txn`")
        }
        _ if names_operation && is_any_of(&["delete", "deleted", "del", "remove", "removed"]) => {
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
