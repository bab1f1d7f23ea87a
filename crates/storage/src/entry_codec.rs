//! The compact, lossless encoding of a run of entries: any 156 bytes, each with any outcome byte.
//!
//! An entry is a byte of flags, the amount as a varint, and the fields that the flags announce. An
//! omitted field is zero or equals that of the previous entry. The run ends with the checksum of the
//! keys that it names by index. A payment takes about 89 bytes, and a row of a transaction 35.

use slotfin_types::{AccountKey, Payment, Reference};

use crate::account_keys::{PartyIndexes, compute_checksum};

/// The values of the two bits of the sender, and of the next two of the recipient.
const KEY_INDEX: u8 = 0;
const KEY_LITERAL: u8 = 1;
const KEY_REPEATED: u8 = 2;
const KEY_ZERO: u8 = 3;
/// The difference from the previous expiry slot follows, as a zigzag varint.
const HAS_EXPIRY: u8 = 1 << 4;
const HAS_OUTCOME: u8 = 1 << 5;
const HAS_REFERENCE: u8 = 1 << 6;
/// Two masks of 16 bits mark the words of the signature that are repeated and zero. The others follow.
const HAS_SIGNATURE_MASKS: u8 = 1 << 7;
const WORD_BYTES: usize = 4;
/// The flags and the amount.
const MIN_ENTRY_BYTES: usize = 2;

fn append_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    let (array, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(*array)
}

/// Returns the flag for `signature`.
fn append_signature(output: &mut Vec<u8>, signature: &[u8; 64], previous: &[u8; 64]) -> u8 {
    let (words, previous_words) = (signature.as_chunks::<WORD_BYTES>().0, previous.as_chunks().0);
    let (mut repeated_mask, mut zero_mask) = (0u16, 0u16);
    for (index, (word, previous_word)) in words.iter().zip(previous_words).enumerate() {
        repeated_mask |= u16::from(word == previous_word) << index;
        zero_mask |= u16::from(*word == [0; WORD_BYTES]) << index;
    }
    let omitted_mask = repeated_mask | zero_mask;
    if omitted_mask == 0 {
        output.extend_from_slice(signature);
        return 0;
    }
    output.extend([repeated_mask, zero_mask].map(u16::to_le_bytes).as_flattened());
    let literal_words =
        words.iter().enumerate().filter(|(index, _)| omitted_mask >> index & 1 == 0);
    literal_words.for_each(|(_, word)| output.extend_from_slice(word));
    HAS_SIGNATURE_MASKS
}

/// Turns `signature`, which is that of the previous entry, into the next one.
fn take_masked_signature(input: &mut &[u8], signature: &mut [u8; 64]) -> Option<()> {
    let [repeated_mask, zero_mask] =
        [take_array(input)?, take_array(input)?].map(u16::from_le_bytes);
    for (index, word) in signature.as_chunks_mut::<WORD_BYTES>().0.iter_mut().enumerate() {
        if zero_mask >> index & 1 == 1 {
            *word = [0; WORD_BYTES];
        } else if repeated_mask >> index & 1 == 0 {
            *word = take_array(input)?;
        }
    }
    Some(())
}

/// Appends the run of `entries`, each with the indexes of its parties and its outcome byte.
pub(crate) fn append_run<'a>(
    output: &mut Vec<u8>,
    entries: impl ExactSizeIterator<Item = (&'a Payment, PartyIndexes, u8)>,
) {
    let zero_entry = Payment::default();
    let (mut previous, mut previous_outcome) = (&zero_entry, 0);
    let mut indexed_keys = Vec::with_capacity(2 * entries.len());
    for (entry, indexes, outcome) in entries {
        let (flags_offset, mut flags) = (output.len(), 0);
        output.push(0);
        append_varint(output, entry.amount);
        let parties = [(&entry.sender, &previous.sender), (&entry.recipient, &previous.recipient)];
        for (((key, previous_key), index), shift) in parties.into_iter().zip(indexes).zip([0, 2]) {
            let form = if key == previous_key {
                KEY_REPEATED
            } else if *key == zero_entry.sender {
                KEY_ZERO
            } else if let Some(index) = index {
                append_varint(output, index.into());
                indexed_keys.push(*key);
                KEY_INDEX
            } else {
                output.extend_from_slice(&key.0);
                KEY_LITERAL
            };
            flags |= form << shift;
        }
        if entry.expiry_slot != previous.expiry_slot {
            let difference = entry.expiry_slot.wrapping_sub(previous.expiry_slot) as i32;
            append_varint(output, u64::from((difference << 1 ^ difference >> 31) as u32));
            flags |= HAS_EXPIRY;
        }
        if outcome != previous_outcome {
            output.push(outcome);
            flags |= HAS_OUTCOME;
        }
        if entry.reference != zero_entry.reference {
            output.extend_from_slice(&entry.reference.0);
            flags |= HAS_REFERENCE;
        }
        output[flags_offset] =
            flags | append_signature(output, &entry.signature.0, &previous.signature.0);
        (previous, previous_outcome) = (entry, outcome);
    }
    output.extend(compute_checksum(&indexed_keys).to_le_bytes());
}

/// A parsed run, whose entries still lack the keys that it names by index.
pub(crate) struct ParsedRun {
    entries: Vec<Payment>,
    flags: Vec<u8>,
    pub outcome_bytes: Vec<u8>,
    pub indexes: Vec<u32>,
    pub key_checksum: u32,
}

impl ParsedRun {
    /// Removes a run of `entry_count` entries from the start of `input`; `None` if it is malformed.
    pub(crate) fn take_from(input: &mut &[u8], entry_count: usize) -> Option<Self> {
        let capacity = entry_count.min(input.len() / MIN_ENTRY_BYTES);
        let mut run = Self {
            entries: Vec::with_capacity(capacity),
            flags: Vec::with_capacity(capacity),
            outcome_bytes: Vec::with_capacity(capacity),
            indexes: Vec::with_capacity(2 * capacity),
            key_checksum: 0,
        };
        let (mut entry, mut outcome) = (Payment::default(), 0);
        for _ in 0..entry_count {
            let flags = *input.split_off_first()?;
            entry.amount = take_varint(input)?;
            for (key, shift) in [(&mut entry.sender, 0), (&mut entry.recipient, 2)] {
                match flags >> shift & 3 {
                    KEY_INDEX => run.indexes.push(take_varint(input)?.try_into().ok()?),
                    KEY_LITERAL => key.0 = take_array(input)?,
                    KEY_ZERO => *key = AccountKey::default(),
                    _ => {}
                }
            }
            if flags & HAS_EXPIRY != 0 {
                let zigzag = u32::try_from(take_varint(input)?).ok()?;
                entry.expiry_slot =
                    entry.expiry_slot.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
            }
            if flags & HAS_OUTCOME != 0 {
                outcome = *input.split_off_first()?;
            }
            entry.reference =
                Reference(if flags & HAS_REFERENCE != 0 { take_array(input)? } else { [0; 16] });
            match flags & HAS_SIGNATURE_MASKS {
                0 => entry.signature.0 = take_array(input)?,
                _ => take_masked_signature(input, &mut entry.signature.0)?,
            }
            run.entries.push(entry);
            run.flags.push(flags);
            run.outcome_bytes.push(outcome);
        }
        run.key_checksum = u32::from_le_bytes(take_array(input)?);
        Some(run)
    }

    /// The entries, given the key of each of `indexes`.
    pub(crate) fn complete_entries(mut self, keys: Vec<AccountKey>) -> Vec<Payment> {
        let (mut keys, mut previous_keys) = (keys.into_iter(), [AccountKey::default(); 2]);
        for (entry, flags) in self.entries.iter_mut().zip(self.flags) {
            for (side, key) in [&mut entry.sender, &mut entry.recipient].into_iter().enumerate() {
                match flags >> (2 * side) & 3 {
                    KEY_INDEX => *key = keys.next().unwrap_or_default(),
                    KEY_REPEATED => *key = previous_keys[side],
                    _ => {}
                }
                previous_keys[side] = *key;
            }
        }
        self.entries
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _};
    use rand_chacha::ChaCha8Rng;
    use ssz::{Decode as _, Encode as _};

    use super::*;

    fn derive_key(index: u32) -> AccountKey {
        AccountKey(std::array::from_fn(|offset| index.to_le_bytes()[offset % 4]))
    }

    fn find_index(key: &AccountKey) -> Option<u32> {
        Some(u32::from_le_bytes(key.0.as_chunks().0[0])).filter(|index| derive_key(*index) == *key)
    }

    /// Each span of `entry` stays, or becomes zeros, ones, an account's key or random bytes.
    fn mutate_entry(random: &mut ChaCha8Rng, entry: &Payment) -> Payment {
        let mut bytes = entry.as_ssz_bytes();
        for span in bytes.chunks_mut([1, 4, 32, 156][random.random_range(0..4)]) {
            match random.random_range(0..6) {
                0 => span.fill(0),
                1 => span.fill(0xff),
                2 if span.len() == 32 => span.copy_from_slice(&derive_key(random.random()).0),
                3 | 4 => {}
                _ => random.fill(span),
            }
        }
        Payment::from_ssz_bytes(&bytes).unwrap()
    }

    fn encode_entries(entries: &[(Payment, u8)]) -> Vec<u8> {
        let mut bytes = Vec::new();
        let entries = entries.iter().map(|(entry, outcome)| {
            (entry, [&entry.sender, &entry.recipient].map(find_index), *outcome)
        });
        append_run(&mut bytes, entries);
        bytes
    }

    #[test]
    fn any_entries_and_outcome_bytes_round_trip_and_no_prefix_parses() {
        let (mut random, mut entry) = (ChaCha8Rng::seed_from_u64(1), (Payment::default(), 0));
        for entry_count in (0..40).cycle().take(2_000) {
            let entries = Vec::from_iter((0..entry_count).map(|_| {
                let outcome = if random.random() { entry.1 } else { random.random() };
                entry = (mutate_entry(&mut random, &entry.0), outcome);
                entry
            }));
            let bytes = encode_entries(&entries);
            let mut input = &bytes[..];
            let run = ParsedRun::take_from(&mut input, entry_count).unwrap();
            let keys = Vec::from_iter(run.indexes.iter().copied().map(derive_key));
            assert_eq!((input.len(), run.key_checksum), (0, compute_checksum(&keys)));
            let outcome_bytes = run.outcome_bytes.clone();
            assert_eq!(
                Vec::from_iter(run.complete_entries(keys).into_iter().zip(outcome_bytes)),
                entries
            );
            let mut prefix = &bytes[..random.random_range(0..bytes.len())];
            assert!(ParsedRun::take_from(&mut prefix, entry_count).is_none());
        }
    }

    #[test]
    fn arbitrary_bytes_parse_without_a_panic_or_a_large_allocation() {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        for _ in 0..5_000 {
            let bytes =
                Vec::from_iter((0..400).map(|_| random.random::<u8>() | random.random::<u8>()));
            assert!(ParsedRun::take_from(&mut &bytes[..], u32::MAX as usize).is_none());
            if let Some(run) = ParsedRun::take_from(&mut &bytes[..], 2) {
                assert_eq!(run.complete_entries(Vec::new()).len(), 2);
            }
        }
    }
}
