//! Checks of requests against the [limits](crate::limits).

use std::collections::BTreeSet;

use crate::limits::{
    DEFAULT_PAGE_ROWS, MAX_BATCH_GET_KEYS, MAX_KEY_BYTES, MAX_PAGE_ROWS, MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS, MAX_TTL_MS, MAX_TXID, MAX_VALUE_BYTES,
};
use crate::v1::{Add, Condition, Mutation};
use crate::{Error, KeySelector, Result, Txid};

fn validate_size(name: &str, unit: &str, size: usize, limit: usize) -> Result<()> {
    if size > limit {
        return Err(Error::too_large(format!("{name} has {size} {unit}; the limit is {limit}")));
    }
    Ok(())
}

/// Checks the length of a key.
pub fn validate_key(key: &str) -> Result<()> {
    if key.is_empty() {
        return Err(Error::invalid_argument(format!(
            "key is empty; expected 1 to {MAX_KEY_BYTES} bytes"
        )));
    }
    validate_key_part("key", key)
}

/// Checks the length of the parameter `name`, such as a prefix, which may be empty.
pub fn validate_key_part(name: &str, text: &str) -> Result<()> {
    validate_size(name, "bytes", text.len(), MAX_KEY_BYTES)
}

/// Checks the number and the lengths of a batch get's keys.
pub fn validate_batch_keys(keys: &[String]) -> Result<()> {
    validate_batch_length(keys.len())?;
    keys.iter().try_for_each(|key| validate_key(key))
}

pub(crate) fn validate_batch_length(key_count: usize) -> Result<()> {
    validate_size("batch get", "keys", key_count, MAX_BATCH_GET_KEYS)
}

/// Checks the key or the prefix of a selector.
pub fn validate_selector(selector: &KeySelector) -> Result<()> {
    match selector {
        KeySelector::Key(key) => validate_key(key),
        KeySelector::Prefix(prefix) => validate_key_part("prefix", prefix),
    }
}

/// Checks that the parameter `name` is in the range of txids.
pub fn parse_txid(name: &str, txid: u64) -> Result<Txid> {
    if txid > MAX_TXID {
        return Err(Error::invalid_argument(format!("{name} is {txid}; the limit is {MAX_TXID}")));
    }
    Ok(Txid(txid))
}

/// Returns the number of rows in a page.
pub fn parse_page_limit(limit: Option<u32>) -> Result<usize> {
    match limit.unwrap_or(DEFAULT_PAGE_ROWS) {
        limit @ 1..=MAX_PAGE_ROWS => Ok(limit as usize),
        limit => {
            Err(Error::invalid_argument(format!("limit is {limit}; expected 1 to {MAX_PAGE_ROWS}")))
        }
    }
}

/// Checks every rule on the contents of a transaction.
pub fn validate_transaction(conditions: &[Condition], mutations: &[Mutation]) -> Result<()> {
    if mutations.is_empty() {
        return Err(Error::invalid_argument("transaction has 0 mutations; expected at least 1"));
    }
    let operation_count = conditions.len() + mutations.len();
    let unit = "mutations and conditions";
    validate_size("transaction", unit, operation_count, MAX_TRANSACTION_OPERATIONS)?;
    let mut size_bytes = 0;
    for condition in conditions {
        validate_condition(condition)?;
        size_bytes += condition.get_key().len();
    }
    for mutation in mutations {
        let value_size_bytes = mutation.value.as_ref().map_or(0, |value| value.len());
        validate_mutation(mutation)?;
        validate_size("value", "bytes", value_size_bytes, MAX_VALUE_BYTES)?;
        size_bytes += mutation.get_key().len() + value_size_bytes;
    }
    validate_size("transaction", "bytes of keys and values", size_bytes, MAX_TRANSACTION_BYTES)?;
    validate_distinct_keys(mutations)
}

fn validate_condition(condition: &Condition) -> Result<()> {
    match condition {
        Condition { key, txid, prefix: None, unchanged_since: None } => {
            validate_key(key)?;
            parse_txid("condition txid", *txid).map(drop)
        }
        Condition { key, txid: 0, prefix: Some(prefix), unchanged_since: Some(txid) }
            if key.is_empty() =>
        {
            validate_key_part("prefix", prefix)?;
            parse_txid("unchanged_since", *txid).map(drop)
        }
        _ => Err(create_condition_error()),
    }
}

pub(crate) fn create_condition_error() -> Error {
    Error::invalid_argument(
        "a condition has the wrong fields; expected key and txid, or prefix and unchanged_since",
    )
}

fn validate_mutation(mutation: &Mutation) -> Result<()> {
    let Mutation { key, value, add, ttl_ms } = mutation;
    validate_key(mutation.get_key())?;
    let cause = match (add.as_deref(), ttl_ms) {
        (Some(_), _) if !key.is_empty() || value.is_some() => {
            "has add together with key or value; expected only add.key".into()
        }
        (Some(Add { min: Some(min), max: Some(max), .. }), _) if min > max => {
            format!("has min {min} and max {max}; expected min <= max")
        }
        (None, Some(_)) if value.is_none() => "is a delete with ttl_ms; expected none".into(),
        (_, Some(ttl_ms)) if !(1..=MAX_TTL_MS).contains(ttl_ms) => {
            format!("has ttl_ms {ttl_ms}; expected 1 to {MAX_TTL_MS}")
        }
        _ => return Ok(()),
    };
    Err(Error::invalid_argument(format!("mutation of key {:?} {cause}", mutation.get_key())))
}

fn validate_distinct_keys(mutations: &[Mutation]) -> Result<()> {
    if mutations.len() == 1 {
        return Ok(());
    }
    let mut keys = BTreeSet::new();
    match mutations.iter().map(Mutation::get_key).find(|key| !keys.insert(*key)) {
        Some(key) => Err(Error::invalid_argument(format!("transaction mutates key {key:?} twice"))),
        None => Ok(()),
    }
}
