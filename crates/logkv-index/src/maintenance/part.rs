//! One of the shares into which processes divide a first copy or a verification.

use std::str::FromStr;

/// The share `number` of `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// From 1 to `count`.
    pub number: u64,
    /// At least 1.
    pub count: u64,
}

impl Part {
    /// All of the work.
    pub const WHOLE: Self = Self { number: 1, count: 1 };
    const MAX_COUNT: u64 = 1024;

    /// Returns whether the item with `serial` belongs to this part. The serial must not depend on the state
    /// of the store, which each process reads at another time.
    pub fn contains_serial(self, serial: u64) -> bool {
        serial % self.count == self.number % self.count
    }

    /// Returns all parts of the same division.
    pub fn iterate_siblings(self) -> impl Iterator<Item = Self> {
        (1..=self.count).map(move |number| Self { number, ..self })
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_part = || {
            let (number, count) = text.split_once('/')?;
            Some(Self { number: number.trim().parse().ok()?, count: count.trim().parse().ok()? })
        };
        parse_part()
            .filter(|part| (1..=part.count).contains(&part.number) && part.count <= Self::MAX_COUNT)
            .ok_or(format!("expected I/N with 1 <= I <= N <= {}, such as 2/4", Self::MAX_COUNT))
    }
}
