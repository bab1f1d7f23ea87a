//! The value of `--name`, and the references that are derived from it. Every release must compute the
//! same values, or a repeated command would pay again or be refused.

use std::str::FromStr;

use anyhow::Context as _;
use slotfin_client::{Client, LanePosition, normalize_lane_name};
use slotfin_types::{AccountKey, Reference, hash_parts};

const MAX_NAME_BYTES: usize = 256;
const TAG_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 5;

/// A result of [`normalize_lane_name`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneName(String);

impl FromStr for LaneName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let name = normalize_lane_name(text);
        match name.len() {
            1..=MAX_NAME_BYTES => Ok(Self(name)),
            byte_count => Err(format!("it has {byte_count} bytes, expected 1 to {MAX_NAME_BYTES}")),
        }
    }
}

impl LaneName {
    /// The start of this name's lane.
    pub fn to_position(&self) -> LanePosition {
        LanePosition::from_name(&self.0)
    }

    /// [`Self::to_position`] for a command that signs; see [`Client::get_lane_start`].
    pub async fn resolve_start(
        &self,
        client: &Client,
        sender: AccountKey,
    ) -> anyhow::Result<LanePosition> {
        client.get_lane_start(sender, &self.0).await.context("nothing was sent")
    }

    /// The reference of an operation that has none. `pay --file --repeat NAME` of release 353a9c9
    /// recognizes it, and so does not pay the row again.
    pub fn derive_reference(
        &self,
        sender: AccountKey,
        account: AccountKey,
        amount: u64,
    ) -> Reference {
        let tag = hash_parts(&[b"slotfin/payroll/v1", &sender.0, b"/", self.0.as_bytes()]);
        let checksum = hash_parts(&[&tag.0[..TAG_BYTES], &account.0, &amount.to_le_bytes()]);
        let mut reference = Reference::default();
        reference.0[..TAG_BYTES].copy_from_slice(&tag.0[..TAG_BYTES]);
        reference.0[TAG_BYTES..][..CHECKSUM_BYTES].copy_from_slice(&checksum.0[..CHECKSUM_BYTES]);
        reference
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_matches_the_test_vector_of_the_earlier_release() {
        let name: LaneName = "2027-02".parse().unwrap();
        let reference = name.derive_reference(AccountKey([1; 32]), AccountKey([2; 32]), 500);
        assert_eq!(reference.to_string(), "319eb64e99dc4232c5892cf266000000");
    }

    #[test]
    fn case_spaces_and_unicode_forms_do_not_change_a_name() {
        assert_eq!(" MA\u{308}RZ\n".parse(), Ok(LaneName("m\u{e4}rz".into())));
        assert!(" ".parse::<LaneName>().is_err());
    }
}
