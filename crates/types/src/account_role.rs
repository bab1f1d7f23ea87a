//! The accounts that the chain parameters name. A change holds only integers, so it sets each key as
//! four parameters, such as `issuer_0` to `issuer_3`: its 8-byte words in little-endian order.

use crate::{AccountKey, ChainParameters, Name, ParameterUpdate};

const WORD_COUNT: usize = 4;

/// An account with operations of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountRole {
    /// Freezes and unfreezes accounts.
    Compliance,
    /// Mints, burns and seizes.
    Issuer,
}

impl AccountRole {
    /// All roles, by ascending name.
    pub const ALL: [Self; 2] = [Self::Compliance, Self::Issuer];

    /// The field of [`ChainParameters`].
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Compliance => "compliance",
            Self::Issuer => "issuer",
        }
    }

    /// The account that has this role.
    pub fn get_account(self, parameters: &ChainParameters) -> Option<AccountKey> {
        match self {
            Self::Compliance => parameters.compliance,
            Self::Issuer => parameters.issuer,
        }
    }

    fn format_parameter_name(self, word_index: usize) -> String {
        format!("{}_{word_index}", self.get_name())
    }

    /// The updates that give this role to `account`, or to none, by ascending name.
    pub fn list_updates(self, account: Option<AccountKey>) -> Vec<ParameterUpdate> {
        let key = account.unwrap_or_default();
        Vec::from_iter(key.0.as_chunks().0.iter().enumerate().map(|(index, word)| {
            let name = Name(self.format_parameter_name(index));
            ParameterUpdate { name, value: u64::from_le_bytes(*word) }
        }))
    }

    /// The role and the index of the word that the parameter `name` sets.
    pub fn parse_parameter_name(name: &str) -> Option<(Self, usize)> {
        let mut words =
            Self::ALL.into_iter().flat_map(|role| (0..WORD_COUNT).map(move |index| (role, index)));
        words.find(|(role, index)| role.format_parameter_name(*index) == name)
    }

    pub(crate) fn set_word(self, parameters: &mut ChainParameters, word_index: usize, value: u64) {
        let account = match self {
            Self::Compliance => &mut parameters.compliance,
            Self::Issuer => &mut parameters.issuer,
        };
        let mut key = account.unwrap_or_default();
        key.0.as_chunks_mut().0[word_index] = value.to_le_bytes();
        *account = (key != AccountKey::default()).then_some(key);
    }

    /// Checks that `updates`, whose names are distinct, set all words of a key or none.
    pub(crate) fn check_updates(updates: &[ParameterUpdate]) -> Result<(), String> {
        Self::ALL.into_iter().try_for_each(|role| {
            let words =
                updates.iter().filter_map(|update| Self::parse_parameter_name(&update.name.0));
            let name = role.get_name();
            match words.filter(|(other, _)| *other == role).count() {
                0 | WORD_COUNT => Ok(()),
                _ => Err(format!("a change must set all of {name}_0 to {name}_3, or none")),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChainSpec, Change, Genesis, NodeIndex, ProtocolVersion};

    #[test]
    fn a_change_of_version_6_sets_whole_and_distinct_keys() {
        let apply_updates = |protocol_version, parameters| {
            let genesis =
                Genesis { protocol_version, ..Genesis::without_keys(1, [(NodeIndex(0), 1)]) };
            let spec = ChainSpec::new(genesis).unwrap();
            let change = Change { chain_id: spec.chain_id, parameters, ..Change::default() };
            change
                .compute_next_set(&spec)
                .map(|set| set.parameters)
                .map_err(|error| error.to_string())
        };
        let (key, version) = (
            Some(AccountKey(std::array::from_fn(|index| index as u8))),
            ProtocolVersion::TRANSACTIONS,
        );
        let [compliance, issuer] = AccountRole::ALL.map(|role| role.list_updates(key));
        assert_eq!(issuer[1].value, 0x0f0e_0d0c_0b0a_0908);
        let parameters = apply_updates(version, issuer.clone()).unwrap();
        assert_eq!((parameters.issuer, parameters.compliance), (key, None));
        for (version, updates, expected) in [
            (ProtocolVersion::BASE, issuer.clone(), "requires protocol_version 6"),
            (version, issuer[1..].to_vec(), "all of issuer_0 to issuer_3"),
            (version, [compliance, issuer].concat(), "must be different accounts"),
        ] {
            let error = apply_updates(version, updates).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
}
