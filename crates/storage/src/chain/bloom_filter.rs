//! A Bloom filter with all bits of a key in one word, so that a probe is one cache miss.

const FILTER_BITS_PER_ENTRY: usize = 12;

/// Its keys are uniform over all 64 bits.
pub(crate) struct BloomFilter(pub Vec<u64>);

impl BloomFilter {
    pub(crate) fn get_word_count(entry_count: usize) -> usize {
        entry_count * FILTER_BITS_PER_ENTRY / 64 + 1
    }

    pub(crate) fn from_keys(entry_count: usize, keys: impl Iterator<Item = u64>) -> Self {
        let mut filter = Self(vec![0; Self::get_word_count(entry_count)]);
        for key in keys {
            let (word_index, mask) = filter.locate_key(key);
            filter.0[word_index] |= mask;
        }
        filter
    }

    /// The word index and the bit mask of `key`.
    fn locate_key(&self, key: u64) -> (usize, u64) {
        let word_index = ((key >> 32) * self.0.len() as u64) >> 32;
        (word_index as usize, (0..5).fold(0, |mask, probe| mask | 1 << (key >> (6 * probe) & 63)))
    }

    pub(crate) fn may_contain(&self, key: u64) -> bool {
        let (word_index, mask) = self.locate_key(key);
        self.0[word_index] & mask == mask
    }
}
