//! The names of lanes. Every release must derive the same lane from a name, or it would pay again.

use futures_util::{StreamExt as _, stream};
use icu_normalizer::ComposingNormalizerBorrowed;
use slotfin_types::{AccountKey, Height};

use super::{LaneError, LanePosition, Rejection};
use crate::Client;

/// The parts of a folded name, with what else the lower case of `ß`, `ı` and `İ` can have for them.
const UNFOLDINGS: [(&str, &str); 3] = [("ss", "\u{df}"), ("i", "\u{131}"), ("i", "i\u{307}")];
/// All spellings of a name with five letters `i`.
const MAX_SPELLING_COUNT: usize = 243;
const MAX_CONCURRENT_READS: usize = 16;

/// `name` trimmed, in lower case and in Unicode's form NFC, so that two spellings of a name pay once.
pub fn normalize_lane_name(name: &str) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(&name.trim().to_lowercase()).into_owned()
}

/// The spelling that `name` shares with its upper and lower case, also with the Turkish ones.
fn fold_case(name: &str) -> String {
    let folded = normalize_lane_name(name).to_uppercase().to_lowercase();
    normalize_lane_name(&folded.replace("i\u{307}", "i"))
}

/// The normalized names that fold to `folded_name`: itself, and then by their number of replacements.
fn list_spellings(folded_name: &str) -> Vec<String> {
    // Each has the offset after its last replacement.
    let mut spellings = vec![(folded_name.to_owned(), 0)];
    for index in 0..MAX_SPELLING_COUNT {
        let Some((name, first_offset)) = spellings.get(index).cloned() else { break };
        for (offset, _) in name.char_indices().filter(|(offset, _)| *offset >= first_offset) {
            for (part, replacement) in UNFOLDINGS {
                if let Some(suffix) = name[offset..].strip_prefix(part)
                    && spellings.len() < MAX_SPELLING_COUNT
                {
                    let spelling = format!("{}{replacement}{suffix}", &name[..offset]);
                    spellings.push((spelling, offset + replacement.len()));
                }
            }
        }
    }
    spellings.into_iter().map(|(name, _)| name).collect()
}

impl Client {
    /// [`LanePosition::from_name`] for a name that a person types. Unless `sender` has already used it,
    /// it refuses a spelling such as `Straße` or `NİSAN`, whose other case has another lane, and a name
    /// that an earlier release has paid in such a spelling.
    pub async fn get_lane_start(
        &self,
        sender: AccountKey,
        name: &str,
    ) -> Result<LanePosition, LaneError> {
        let (start, spellings) = (LanePosition::from_name(name), list_spellings(&fold_case(name)));
        let is_folded = start == LanePosition::from_name(&spellings[0]);
        let is_used = |start: LanePosition| async move {
            (self.get_lane(sender, start.lane, Height(0)).await)
                .map(|record| record.count > 0)
                .map_err(|error| LaneError::Undecided(format!("cannot read the lane: {error}")))
        };
        if (is_folded && spellings.len() == 1) || is_used(start).await? {
            return Ok(start);
        }
        let mut expected_name = &spellings[0];
        if is_folded {
            let mut reads = stream::iter(1..spellings.len())
                .map(|index| is_used(LanePosition::from_name(&spellings[index])))
                .buffered(MAX_CONCURRENT_READS)
                .enumerate();
            expected_name = loop {
                let Some((index, is_used)) = reads.next().await else { return Ok(start) };
                if is_used? {
                    break &spellings[index + 1];
                }
            };
        }
        let message = format!(
            "the name {name:?} would pay again in another case; write it as \"{expected_name}\""
        );
        let (decline_code, error_code, operation_index) = Default::default();
        Err(LaneError::Rejected(Rejection { decline_code, error_code, operation_index, message }))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn spellings_are_distinct_fold_to_the_name_and_are_limited() {
        assert_eq!(list_spellings("masss"), ["masss", "maßs", "masß"]);
        for (name, expected_count) in [("may", 1), ("ä-invoice", 9), (&"i".repeat(256), 243)] {
            let spellings = std::collections::BTreeSet::from_iter(list_spellings(name));
            assert_eq!(spellings.len(), expected_count);
            assert!(spellings.iter().all(|spelling| fold_case(spelling) == name));
        }
    }

    #[test]
    fn the_names_of_both_clients_keep_their_lanes_and_are_folded() {
        let cases = include_str!("../../../../clients/lane-name-cases.json");
        for case in serde_json::from_str::<Vec<Value>>(cases).unwrap() {
            let name = case["name"].as_str().unwrap();
            assert_eq!(case["lane"], LanePosition::from_name(name).lane.to_string(), "{case}");
            assert_eq!(case["folded"], fold_case(name), "{case}");
            assert_eq!(case["folded"], fold_case(&fold_case(name)), "{case}");
        }
    }
}
