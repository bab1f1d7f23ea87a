//! Sets of validator or node indexes.

use ssz_derive::{Decode, Encode};
use utoipa::ToSchema;

/// A set of small indexes that grows on insertion.
#[derive(Clone, Default, Encode, Decode, ToSchema)]
#[ssz(struct_behaviour = "transparent")]
#[schema(value_type = String, description = "Hex: index `i` is bit `i % 8` of byte `i / 8`.")]
pub struct Bitfield(Vec<u64>);

impl Bitfield {
    fn get_word(&self, word_index: usize) -> u64 {
        self.0.get(word_index).copied().unwrap_or(0)
    }

    /// Adds `index`, and returns whether it was absent.
    pub fn insert(&mut self, index: usize) -> bool {
        let was_absent = !self.contains(index);
        if self.0.len() <= index / 64 {
            self.0.resize(index / 64 + 1, 0);
        }
        self.0[index / 64] |= 1 << (index % 64);
        was_absent
    }

    /// Removes `index`.
    pub fn remove(&mut self, index: usize) {
        if let Some(word) = self.0.get_mut(index / 64) {
            *word &= !(1 << (index % 64));
        }
    }

    /// Whether `index` is in the set.
    pub fn contains(&self, index: usize) -> bool {
        self.get_word(index / 64) >> (index % 64) & 1 == 1
    }

    /// The number of indexes in the set.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether the set has no index.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|word| *word == 0)
    }

    /// Whether every index is below `bound`, with no storage beyond it. Check this on peer data.
    pub fn fits_within(&self, bound: usize) -> bool {
        self.0.len() <= bound.div_ceil(64) && self.get_word(bound / 64) >> (bound % 64) == 0
    }

    /// The indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        self.0.iter().enumerate().flat_map(|(word_index, word)| {
            std::iter::successors(Some(*word), |rest| Some(rest & rest.wrapping_sub(1)))
                .take_while(|rest| *rest != 0)
                .map(move |rest| word_index * 64 + rest.trailing_zeros() as usize)
        })
    }

    /// The number of indexes in the set that are below `index`.
    pub fn count_below(&self, index: usize) -> usize {
        let whole_words: u32 = self.0.iter().take(index / 64).map(|word| word.count_ones()).sum();
        (whole_words + (self.get_word(index / 64) & ((1 << (index % 64)) - 1)).count_ones())
            as usize
    }

    /// The index that has `rank` smaller indexes in the set.
    pub fn find_nth(&self, mut rank: usize) -> Option<usize> {
        for (word_index, word) in self.0.iter().enumerate() {
            let bit_count = word.count_ones() as usize;
            if rank < bit_count {
                let rest = (0..rank).fold(*word, |rest, _| rest & (rest - 1));
                return Some(word_index * 64 + rest.trailing_zeros() as usize);
            }
            rank -= bit_count;
        }
        None
    }

    /// Adds every index of `other`.
    pub fn insert_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, added)| *word |= added);
    }

    /// The indexes of `self` that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        Self(self.0.iter().enumerate().map(|(index, word)| word & !other.get_word(index)).collect())
    }

    /// The indexes that are in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(left, right)| left & right).collect())
    }

    /// Whether every index of `self` is in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.iter().enumerate().all(|(index, word)| word & !other.get_word(index) == 0)
    }
}

impl PartialEq for Bitfield {
    fn eq(&self, other: &Self) -> bool {
        self.is_subset(other) && other.is_subset(self)
    }
}

impl Eq for Bitfield {}

impl FromIterator<usize> for Bitfield {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut set = Self::default();
        for index in indexes {
            set.insert(index);
        }
        set
    }
}

/// Hex, in which index `i` is bit `i % 8` of byte `i / 8`.
impl serde::Serialize for Bitfield {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(ssz::Encode::as_ssz_bytes(self)))
    }
}

impl<'de> serde::Deserialize<'de> for Bitfield {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::decode(String::deserialize(deserializer)?)
            .ok()
            .and_then(|bytes| ssz::Decode::from_ssz_bytes(&bytes).ok())
            .ok_or_else(|| serde::de::Error::custom("expected a multiple of 8 bytes in hex"))
    }
}

impl std::fmt::Debug for Bitfield {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.len() {
            0..=32 => formatter.debug_set().entries(self.iter()).finish(),
            count => write!(formatter, "{{{count} indexes}}"),
        }
    }
}

impl std::hash::Hash for Bitfield {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        let word_count = self.0.iter().rposition(|word| *word != 0).map_or(0, |index| index + 1);
        self.0[..word_count].hash(hasher);
    }
}
