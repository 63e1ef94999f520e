//! Exact sums of JSON numbers, and the totals of an aggregate's pages.

use std::fmt;

use dashu_float::DBig;

use crate::limits::MAX_NUMBER_DIGITS;
use crate::v1::AggregateResponse;
use crate::{Error, ErrorCode, Result};

/// A longer text is refused without parsing it. The sum of 2^64 numbers within the limit is shorter.
const MAX_NUMBER_BYTES: usize = 2 * MAX_NUMBER_DIGITS + 32;
/// A 64-bit integer holds this many digits. Such a term needs no arbitrary precision.
const MAX_SHORT_DIGITS: usize = 18;

/// A sum in decimal arithmetic, which never rounds. It is displayed without an exponent or trailing zeros.
#[derive(Clone, Debug, Default)]
pub struct Sum {
    /// The short terms without their points, by the number of digits after that. Fewer than 2^64 overflow none.
    short_terms: [i128; MAX_SHORT_DIGITS + 1],
    /// Invariant: its precision is unlimited.
    others: DBig,
}

impl Sum {
    /// Adds the JSON value `text`. Returns false, and adds nothing, unless that is a number within
    /// [`MAX_NUMBER_DIGITS`].
    pub fn add_number(&mut self, text: &str) -> bool {
        if let Some((digits, fraction_length)) = parse_short_number(text) {
            self.short_terms[fraction_length] += i128::from(digits);
            return true;
        }
        parse_decimal(text).filter(is_within_limit).map(|number| self.others += number).is_some()
    }
}

/// Returns the digits of a JSON number without an exponent as an integer, and how many follow its point.
fn parse_short_number(text: &str) -> Option<(i64, usize)> {
    let (sign, unsigned) = text.strip_prefix('-').map_or((1, text), |unsigned| (-1, unsigned));
    let (mut digits, mut fraction_length) = (0, 0);
    if !(1..=MAX_SHORT_DIGITS).contains(&unsigned.len()) {
        return None;
    }
    for (index, byte) in unsigned.bytes().enumerate() {
        match byte {
            b'0'..=b'9' => digits = 10 * digits + i64::from(byte - b'0'),
            b'.' => fraction_length = unsigned.len() - index - 1,
            _ => return None,
        }
    }
    Some((sign * digits, fraction_length))
}

/// Returns a number whose additions never round.
fn parse_decimal(text: &str) -> Option<DBig> {
    let has_valid_exponent =
        || text.split_once(['e', 'E']).is_none_or(|(_, exponent)| exponent.parse::<i16>().is_ok());
    let is_number = text.starts_with(|first: char| first == '-' || first.is_ascii_digit());
    let is_bounded = is_number && text.len() <= MAX_NUMBER_BYTES && has_valid_exponent();
    Some(is_bounded.then(|| text.parse::<DBig>().ok())??.with_precision(0).value())
}

fn is_within_limit(number: &DBig) -> bool {
    let (exponent, digit_count) = (number.repr().exponent(), number.repr().digits() as isize);
    (digit_count + exponent).max(-exponent) <= MAX_NUMBER_DIGITS as isize
}

impl fmt::Display for Sum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut total = self.others.clone();
        for (digits, fraction_length) in self.short_terms.into_iter().zip(0..) {
            total += DBig::from_parts(digits.into(), -fraction_length).with_precision(0).value();
        }
        write!(formatter, "{total}")
    }
}

impl AggregateResponse {
    /// Adds the totals of the next `page`, and takes its cursor.
    pub fn add_page(&mut self, page: Self) -> Result<()> {
        let mut sum = Sum::default();
        for text in self.sum.iter().chain(&page.sum) {
            sum.others += parse_decimal(text).ok_or_else(|| {
                Error::new(ErrorCode::Unspecified, format!("a page has the invalid sum {text:?}"))
            })?;
        }
        *self = Self {
            count: self.count + page.count,
            size_bytes: self.size_bytes + page.size_bytes,
            sum: page.sum.map(|_| sum.to_string()),
            skipped_count: self.skipped_count + page.skipped_count,
            ..page
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_is_exact_however_it_is_divided_into_pages() {
        let cases: [(&[&str], &str); 10] = [
            (&["9007199254740992", "1"], "9007199254740993"),
            (&["9223372036854775807", "9223372036854775807"], "18446744073709551614"),
            (&["-9223372036854775809", "-1"], "-9223372036854775810"),
            (
                &["999999999999999999", "0.0000000000000001", "-1.5"],
                "999999999999999997.5000000000000001",
            ),
            (&["0.1", "0.2"], "0.3"),
            (&["1.50", "98.50"], "100"),
            (&["1E+2", "-25e-9"], "99.999999975"),
            (&["1e399", "1", "-1e399"], "1"),
            (&["-0", "-0.0", "0e5"], "0"),
            (&["-1e-7"], "-0.0000001"),
        ];
        for (terms, expected) in cases {
            let (mut sum, mut total) = (Sum::default(), AggregateResponse::default());
            for term in terms {
                let mut page_sum = Sum::default();
                assert!(sum.add_number(term) && page_sum.add_number(term), "{term}");
                let sum = Some(page_sum.to_string());
                total.add_page(AggregateResponse { sum, ..Default::default() }).unwrap();
            }
            assert_eq!([sum.to_string(), total.sum.unwrap()], [expected; 2]);
        }
    }

    #[test]
    fn only_numbers_within_the_limit_are_added() {
        let digits = "9".repeat(MAX_NUMBER_DIGITS);
        let longest = format!("-{digits}.{digits}");
        for text in [&longest, "1.7976931348623157e308", "4.9406564584124654e-324", "1e-400"] {
            assert!(Sum::default().add_number(text), "{text}");
        }
        let mut sum = Sum::default();
        let long_texts = [format!("{longest}9"), format!("9{digits}"), "1".repeat(1 << 20)];
        let exponents = ["1e400", "1e-401", "1e9223372036854775808", "1e-99999999999999999999999"];
        let other_values = ["\"1\"", "null", "true", "[1]"];
        for text in long_texts.iter().map(String::as_str).chain(exponents).chain(other_values) {
            assert!(!sum.add_number(text), "{text:.80}");
        }
        assert_eq!(sum.to_string(), "0");
    }
}
