//! Epochs and log positions, and the object names that they map to.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{LOG_PREFIX, is_log_object};

/// One sequencer process's term. The first is 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u64);

impl Epoch {
    /// Returns the successor.
    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }

    /// Returns the position of `slot` in this epoch.
    pub fn get_position(self, slot: u64) -> Position {
        Position { epoch: self, slot }
    }

    /// Returns the prefix of this epoch's segments and seals.
    pub fn get_log_prefix(self) -> String {
        format!("{LOG_PREFIX}{:010}/", self.0)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A slot of an epoch. Slots are dense from 0. The default is the start of the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The epoch.
    pub epoch: Epoch,
    /// The index within the epoch.
    pub slot: u64,
}

impl Position {
    /// Returns the following slot.
    pub fn get_next(self) -> Self {
        self.epoch.get_position(self.slot + 1)
    }

    /// Returns the preceding slot of the same epoch.
    pub fn get_previous(self) -> Option<Self> {
        self.slot.checked_sub(1).map(|slot| self.epoch.get_position(slot))
    }

    /// Returns the name of the segment or seal. Names sort in log order.
    pub fn get_object_name(self) -> String {
        format!("{}{:012}", self.epoch.get_log_prefix(), self.slot)
    }

    /// Parses the result of [`Self::get_object_name`].
    pub fn parse_object_name(name: &str) -> Option<Self> {
        let (epoch, slot) =
            name.strip_prefix(LOG_PREFIX).filter(|_| is_log_object(name))?.split_once('/')?;
        Some(Epoch(epoch.parse().ok()?).get_position(slot.parse().ok()?))
    }

    /// Returns a name under `prefix` that sorts before those of earlier positions.
    pub fn get_descending_name(self, prefix: &str) -> String {
        format!("{prefix}{:016x}-{:016x}", !self.epoch.0, !self.slot)
    }

    /// Parses the result of [`Self::get_descending_name`].
    pub fn parse_descending_name(name: &str, prefix: &str) -> Option<Self> {
        let (epoch, slot) = name.strip_prefix(prefix)?.split_once('-')?;
        let parse_number = |text| u64::from_str_radix(text, 16).ok().map(|number| !number);
        Some(Epoch(parse_number(epoch)?).get_position(parse_number(slot)?))
    }
}
