//! The mapping between a tenant's keys and their indexes.

use foldhash::fast::RandomState;
use indexmap::IndexSet;
use logkv_client::KeySelector;
use smallvec::SmallVec;

use super::{Selection, mix_bits};

pub const DIRECTORY_KEY_COUNT: u32 = 128;
/// The size of `0000001/7f-`.
pub const MIN_KEY_SIZE_BYTES: usize = 11;
const SHARED_PREFIX_BYTE: u8 = b'p';
const DIRECTORY_SIZE_BYTES: usize = 8;
const PART_SIZE_BYTES: usize = 4;
const ONES: u64 = 0x0101_0101_0101_0101;

pub enum KeySpace {
    /// Key 255 is the shared prefix, `0000001/7f-`, and random letters from `a` to `p`.
    /// In a tenant that several generators divide, the shared prefix starts with `part` in hexadecimal.
    Generated { shared_prefix_bytes: usize, size_bytes: usize, part: Option<u16> },
    /// The keys of a trace, sorted.
    Listed(Box<IndexSet<Box<str>, RandomState>>),
}

impl KeySpace {
    /// `part` lengthens the shared prefix, and the keys only if they would be too short for it.
    pub fn generate_keys(shared_prefix_bytes: usize, size_bytes: usize, part: Option<u16>) -> Self {
        let shared_prefix_bytes = shared_prefix_bytes + part.map_or(0, |_| PART_SIZE_BYTES);
        let size_bytes = size_bytes.max(shared_prefix_bytes + MIN_KEY_SIZE_BYTES);
        Self::Generated { shared_prefix_bytes, size_bytes, part }
    }

    /// Returns the space of the distinct `keys`, and the index of each of them.
    pub fn sort_keys(keys: impl IntoIterator<Item = Box<str>>) -> (Self, Vec<u32>) {
        let mut keys: Vec<(Box<str>, usize)> = keys.into_iter().zip(0..).collect();
        keys.sort_unstable();
        let mut indexes = vec![0; keys.len()];
        keys.iter().zip(0..).for_each(|((_, position), index)| indexes[*position] = index);
        (Self::Listed(Box::new(keys.into_iter().map(|(key, _)| key).collect())), indexes)
    }

    pub fn get_key(&self, index: u32) -> String {
        match *self {
            Self::Generated { shared_prefix_bytes, size_bytes, part } => {
                // A new allocation is seldom in the processor's cache, so the key is checked before the copy.
                let mut key = SmallVec::<[u8; 64]>::from_elem(SHARED_PREFIX_BYTE, size_bytes);
                write_key(index, part, shared_prefix_bytes, &mut key);
                str::from_utf8(&key).expect("a generated key is ASCII").into()
            }
            Self::Listed(ref keys) => keys[index as usize].as_ref().into(),
        }
    }

    /// Returns `None` unless `key` is exactly the key of an index.
    pub fn find_index(&self, key: &str) -> Option<u32> {
        match self {
            Self::Generated { shared_prefix_bytes, size_bytes, part } => {
                let path = key.get(*shared_prefix_bytes..)?;
                let directory = u32::from_str_radix(path.get(..7)?, 16).ok()?;
                let offset = u32::from_str_radix(path.get(8..10)?, 16).ok()?;
                let index = directory.checked_mul(DIRECTORY_KEY_COUNT)?.checked_add(offset)?;
                let mut expected = SmallVec::<[u8; 64]>::from_elem(SHARED_PREFIX_BYTE, *size_bytes);
                write_key(index, *part, *shared_prefix_bytes, &mut expected);
                (*expected == *key.as_bytes()).then_some(index)
            }
            Self::Listed(keys) => keys.get_index_of(key).map(|index| index as u32),
        }
    }

    /// Selects every key of this space, and none of another generator's part.
    pub fn select_all(&self) -> Selection {
        let Self::Generated { part: Some(part), .. } = self else { return Selection::ALL };
        Selection {
            selector: KeySelector::Prefix(format!("{part:04x}")),
            keys: Selection::ALL.keys,
        }
    }

    pub fn select_key(&self, index: u32) -> Selection {
        Selection { selector: KeySelector::Key(self.get_key(index)), keys: index..index + 1 }
    }

    /// Selects the directory of the generated key `index`.
    pub fn select_directory(&self, index: u32) -> Selection {
        let Self::Generated { shared_prefix_bytes, .. } = self else {
            return Selection::ALL;
        };
        let mut prefix = self.get_key(index);
        prefix.truncate(shared_prefix_bytes + DIRECTORY_SIZE_BYTES);
        let first = index - index % DIRECTORY_KEY_COUNT;
        Selection {
            selector: KeySelector::Prefix(prefix),
            keys: first..first + DIRECTORY_KEY_COUNT,
        }
    }
}

/// Completes a generated `key`, which is filled with [`SHARED_PREFIX_BYTE`].
fn write_key(index: u32, part: Option<u16>, shared_prefix_bytes: usize, key: &mut [u8]) {
    if let Some(part) = part {
        key[..PART_SIZE_BYTES].copy_from_slice(&encode_hex(part.into())[8 - PART_SIZE_BYTES..]);
    }
    let (name, suffix) = key[shared_prefix_bytes..].split_at_mut(MIN_KEY_SIZE_BYTES);
    name[..7].copy_from_slice(&encode_hex(index / DIRECTORY_KEY_COUNT)[1..]);
    name[8..10].copy_from_slice(&encode_hex(index % DIRECTORY_KEY_COUNT)[6..]);
    (name[7], name[10]) = (b'/', b'-');
    let get_letters = |position: usize| {
        let bits = mix_bits(u64::from(index) << 16 | position as u64 | 1 << 63);
        let [low, high] =
            [bits, bits >> 4].map(|bits| (bits & (ONES * 0x0f)) + ONES * u64::from(b'a'));
        (u128::from(high) << 64 | u128::from(low)).to_le_bytes()
    };
    let (chunks, rest) = suffix.as_chunks_mut();
    chunks.iter_mut().enumerate().for_each(|(position, chunk)| *chunk = get_letters(position));
    rest.copy_from_slice(&get_letters(chunks.len())[..rest.len()]);
}

/// Returns the eight digits of `bits`, computed in one register.
fn encode_hex(bits: u32) -> [u8; 8] {
    let mut digits = u64::from(bits);
    digits = (digits | digits << 16) & 0x0000_ffff_0000_ffff;
    digits = (digits | digits << 8) & 0x00ff_00ff_00ff_00ff;
    digits = (digits | digits << 4) & (ONES * 0x0f);
    let letters = (digits + ONES * 6) >> 4 & ONES;
    (digits + ONES * u64::from(b'0') + letters * u64::from(b'a' - b'0' - 10)).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: KeySpace =
        KeySpace::Generated { shared_prefix_bytes: 3, size_bytes: 48, part: None };

    #[test]
    fn keys_sort_by_index_and_parse_back() {
        let indexes = [0, 9, 10, 127, 128, 255, 0xab_cdef, 2_000_000_000];
        let keys = indexes.map(|index| KEYS.get_key(index));
        assert!(keys.is_sorted() && keys.iter().all(|key| key.len() == 48));
        assert!(keys[5].starts_with("ppp0000001/7f-"));
        assert_eq!(keys.map(|key| KEYS.find_index(&key)), indexes.map(Some));
    }

    #[test]
    fn altered_key_has_no_index() {
        let key = KEYS.get_key(300);
        for altered in [&key[..47], &format!("{}z", &key[..47]), "", "pppé000001/7f"] {
            assert_eq!(KEYS.find_index(altered), None);
        }
    }

    #[test]
    fn part_neither_selects_nor_parses_the_keys_of_another() {
        let [own, other] = [10, 11].map(|part| KeySpace::generate_keys(3, 48, Some(part)));
        for (key, expected) in [(own.get_key(7), Some(7)), (other.get_key(7), None)] {
            assert_eq!((own.find_index(&key), key.len()), (expected, 48));
            assert_eq!(own.select_all().selector.matches(key.as_bytes()), expected.is_some());
        }
    }

    #[test]
    fn directory_matches_exactly_its_range() {
        let Selection { selector, keys } = KEYS.select_directory(200);
        for index in 0..400 {
            assert_eq!(selector.matches(KEYS.get_key(index).as_bytes()), keys.contains(&index));
        }
    }
}
