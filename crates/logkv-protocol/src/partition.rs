//! The partitions of the feed of all tenants.

use crate::limits::MAX_PARTITION_COUNT;
use crate::{Error, HashRange, Result, TenantHash};

/// Returns the tenants of the partition `I/N`: those whose hash, times N and divided by 2^64, rounds down to I.
/// Empty text is `0/1`.
pub fn parse_partition(text: &str) -> Result<HashRange> {
    if text.is_empty() {
        return Ok(HashRange::ALL);
    }
    let parse_number = |digits: &str| {
        let digits = digits.trim();
        digits.parse::<u32>().ok().filter(|_| !digits.starts_with('+'))
    };
    let numbers = text.split_once('/');
    match numbers.and_then(|(index, count)| parse_number(index).zip(parse_number(count))) {
        Some((index, count)) if index < count && count <= MAX_PARTITION_COUNT => {
            let get_start = |index: u32| (u128::from(index) << 64).div_ceil(count.into());
            let (first, last) = (get_start(index) as u64, (get_start(index + 1) - 1) as u64);
            Ok(HashRange { first: TenantHash(first), last: TenantHash(last) })
        }
        _ => Err(Error::invalid_argument(format!(
            "partition is {:?}; expected INDEX/COUNT, such as 0/8, with a COUNT from 1 to \
             {MAX_PARTITION_COUNT} and an INDEX from 0 to COUNT - 1",
            &text[..text.floor_char_boundary(40)]
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_divide_the_hashes_by_the_documented_formula() {
        for count in 1..=MAX_PARTITION_COUNT {
            let mut next_hash = Some(0);
            for index in 0..count {
                let range = parse_partition(&format!("{index}/{count}")).unwrap();
                assert_eq!(Some(range.first.0), next_hash);
                for hash in [range.first, range.last] {
                    assert_eq!((u128::from(hash.0) * u128::from(count)) >> 64, index.into());
                }
                next_hash = range.last.0.checked_add(1);
            }
            assert_eq!(next_hash, None);
        }
    }

    #[test]
    fn error_names_the_invalid_partition() {
        for text in
            ["1", "8/8", "0/0", "0/257", "-1/2", "+1/2", "1/2/3", "/", "a/b", "0/99999999999"]
        {
            let message = parse_partition(text).unwrap_err().message.clone();
            assert!(message.starts_with(&format!("partition is {text:?};")), "{message}");
        }
    }
}
