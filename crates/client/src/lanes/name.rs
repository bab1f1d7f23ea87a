//! The names of lanes. Every release must derive the same lane from a name, or it would pay again.

use icu_normalizer::ComposingNormalizerBorrowed;
use slotfin_types::{AccountKey, Height};

use super::{LaneError, LanePosition, Rejection};
use crate::Client;

/// `name` trimmed, in lower case and in Unicode's form NFC, so that two spellings of a name pay once.
pub fn normalize_lane_name(name: &str) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(&name.trim().to_lowercase()).into_owned()
}

/// The spelling that `name` shares with its upper and lower case, also with the Turkish ones.
fn fold_case(name: &str) -> String {
    let folded = normalize_lane_name(name).to_uppercase().to_lowercase();
    normalize_lane_name(&folded.replace("i\u{307}", "i"))
}

impl Client {
    /// [`LanePosition::from_name`] for a name that a person types. It refuses a spelling such as
    /// `Straße` or `NİSAN`, whose other case has another lane, unless `sender` has already used it.
    pub async fn get_lane_start(
        &self,
        sender: AccountKey,
        name: &str,
    ) -> Result<LanePosition, LaneError> {
        let (start, folded_name) = (LanePosition::from_name(name), fold_case(name));
        if start == LanePosition::from_name(&folded_name) {
            return Ok(start);
        }
        let record = (self.get_lane(sender, start.lane, Height(0)).await)
            .map_err(|error| LaneError::Undecided(format!("cannot read the lane: {error}")))?;
        if record.count > 0 {
            return Ok(start);
        }
        let message = format!(
            "the name {name:?} would pay again in another case; write it as {folded_name:?}"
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
