//! The nodes, validators and chain parameters of one epoch.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use ssz::Encode as _;
use utoipa::ToSchema;

use crate::{
    AccountKey, AccountRole, Genesis, GenesisValidator, Hash, MAX_EXPIRY_SLOTS, NodeIdentity,
    NodeIndex, ProtocolVersion, hash_parts,
};

/// An account's index has 32 bits, and a limit may be exceeded slightly.
const MAX_STATE_LIMIT: u64 = 1 << 31;

define_bytes! {
    /// The Ed25519 public key with which a node's operator approves changes.
    OperatorKey(32)
}

/// The values that a change can set. The three limits of the state do not affect the validity of a
/// block; they are enforced before a payment is acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainParameters {
    /// The version of the rules.
    #[serde(default = "ProtocolVersion::get_base")]
    #[schema(required)]
    pub protocol_version: ProtocolVersion,
    /// The largest number of payments in a valid block.
    pub max_block_payments: u32,
    /// The largest number of accounts.
    pub max_accounts: u64,
    /// The number of accounts that payments may create in a slot.
    pub max_new_accounts_per_slot: u64,
    /// The largest number of finalized payments whose `expiry_slot` has not passed.
    pub max_unexpired_ids: u64,
    /// The account that mints, burns and seizes, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub issuer: Option<AccountKey>,
    /// The account that freezes and unfreezes, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub compliance: Option<AccountKey>,
}

impl ChainParameters {
    /// The name of `protocol_version` in a change.
    pub const PROTOCOL_VERSION_NAME: &str = "protocol_version";

    /// The largest value of `max_block_payments`.
    pub const MAX_BLOCK_PAYMENTS: u32 = 1 << 20;

    /// The fewest payments in a slot for which an admitted set of parameters leaves room.
    const MIN_PAYMENTS_PER_SLOT: u64 = 100;

    /// The lowest `max_block_payments` with transactions. A full block can leave 63 entries unused, and
    /// four such blocks must hold the 3.1 blocks that nodes grant.
    pub const MIN_TRANSACTION_BLOCK_PAYMENTS: u32 = 300;

    /// The name and value of each limit, with the lowest value that a new genesis or a change may
    /// give it. A lower value is valid, but stops payments.
    pub fn list_with_minimums(&self, genesis: &Genesis) -> [(&'static str, u64, u64); 4] {
        let min_rate = Self::MIN_PAYMENTS_PER_SLOT;
        let min_block_size = match self.protocol_version.has_transactions() {
            true => Self::MIN_TRANSACTION_BLOCK_PAYMENTS.into(),
            false => min_rate,
        };
        [
            ("max_block_payments", self.max_block_payments.into(), min_block_size),
            ("max_accounts", self.max_accounts, genesis.account_count),
            ("max_new_accounts_per_slot", self.max_new_accounts_per_slot, min_rate),
            ("max_unexpired_ids", self.max_unexpired_ids, min_rate * MAX_EXPIRY_SLOTS),
        ]
    }

    fn from_genesis(genesis: &Genesis) -> Self {
        // Full blocks with the clients' expiry of 15 slots use half of the default for ids.
        let block_size = genesis.max_block_payments.max(Genesis::DEFAULT_MAX_BLOCK_PAYMENTS);
        let default_accounts =
            genesis.account_count.saturating_mul(2).clamp(4_000_000, MAX_STATE_LIMIT);
        Self {
            protocol_version: genesis.protocol_version,
            max_block_payments: genesis.max_block_payments,
            max_accounts: genesis.max_accounts.unwrap_or(default_accounts),
            max_new_accounts_per_slot: genesis.max_new_accounts_per_slot.unwrap_or(32_768),
            max_unexpired_ids: genesis.max_unexpired_ids.unwrap_or(32 * u64::from(block_size)),
            issuer: None,
            compliance: None,
        }
    }

    fn check_state_limits(&self) -> Result<(), String> {
        check_count("max_accounts", self.max_accounts, MAX_STATE_LIMIT)?;
        check_count("max_new_accounts_per_slot", self.max_new_accounts_per_slot, MAX_STATE_LIMIT)?;
        check_count("max_unexpired_ids", self.max_unexpired_ids, MAX_STATE_LIMIT)
    }

    /// Sets the parameter `name`. The error names the allowed names or values.
    pub fn set_value(&mut self, name: &str, value: u64) -> Result<(), String> {
        match name {
            Self::PROTOCOL_VERSION_NAME => {
                let next = self.protocol_version + 1;
                if value != u64::from(next.0) {
                    return Err(format!("{name} is {value}, expected the next version, {next}"));
                }
                self.protocol_version = next;
            }
            "max_block_payments" => {
                check_count(name, value, Self::MAX_BLOCK_PAYMENTS.into())?;
                self.max_block_payments = value as u32;
            }
            "max_accounts" => self.max_accounts = value,
            "max_new_accounts_per_slot" => self.max_new_accounts_per_slot = value,
            "max_unexpired_ids" => self.max_unexpired_ids = value,
            _ => match AccountRole::parse_parameter_name(name) {
                Some((role, word_index)) if self.protocol_version.has_transactions() => {
                    role.set_word(self, word_index, value);
                }
                Some((role, _)) => {
                    return Err(format!(
                        "{} requires protocol_version {}, but the chain has {}",
                        role.get_name(),
                        ProtocolVersion::TRANSACTIONS,
                        self.protocol_version
                    ));
                }
                None => {
                    return Err(format!(
                        "parameter {name:?} is unknown, expected max_block_payments, max_accounts, \
                         max_new_accounts_per_slot, max_unexpired_ids or protocol_version"
                    ));
                }
            },
        }
        self.check_state_limits()
    }
}

fn check_count(name: &str, count: u64, max_count: u64) -> Result<(), String> {
    match (1..=max_count).contains(&count) {
        true => Ok(()),
        false => Err(format!("{name} is {count}, expected 1 to {max_count}")),
    }
}

/// A node of a validator set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// A label for operators.
    pub name: String,
    /// Authenticates the node's connections, payment batches and acceptances.
    pub identity: NodeIdentity,
    /// Approves changes with the node's stake. In genesis it is the identity key.
    pub operator_key: OperatorKey,
}

/// Everything that is fixed within an epoch and can differ between epochs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet {
    /// The nodes by index; `None` for a removed node. An index is never reused.
    pub nodes: Vec<Option<Member>>,
    /// The validators by index. Each epoch numbers them anew.
    pub validators: Vec<GenesisValidator>,
    /// The validity rules.
    pub parameters: ChainParameters,
}

impl ValidatorSet {
    pub(crate) fn from_genesis(genesis: &Genesis) -> Self {
        let nodes = genesis.nodes.iter().map(|node| {
            let operator_key = OperatorKey(node.identity.0);
            Some(Member { name: node.name.clone(), identity: node.identity, operator_key })
        });
        Self {
            nodes: nodes.collect(),
            validators: genesis.validators.clone(),
            parameters: ChainParameters::from_genesis(genesis),
        }
    }

    /// The member with index `node`.
    pub fn get_member(&self, node: NodeIndex) -> Option<&Member> {
        self.nodes.get(node.to_usize())?.as_ref()
    }

    /// The members, in ascending index order.
    pub fn iter_members(&self) -> impl Iterator<Item = (NodeIndex, &Member)> {
        let entries = (0..).map(NodeIndex).zip(&self.nodes);
        entries.filter_map(|(node, member)| Some((node, member.as_ref()?)))
    }

    /// The index of the member with `identity`.
    pub fn find_node(&self, identity: &NodeIdentity) -> Option<NodeIndex> {
        self.iter_members().find(|(_, member)| member.identity == *identity).map(|(node, _)| node)
    }

    /// A digest of the members' keys and of the validators.
    pub fn compute_hash(&self) -> Hash {
        let members =
            self.iter_members().map(|(node, member)| (node, member.identity, member.operator_key));
        hash_parts(&[
            b"slotfin/validator-set/v1",
            &(self.validators.len() as u32).to_le_bytes(),
            &self.validators.as_ssz_bytes(),
            &members.collect::<Vec<_>>().as_ssz_bytes(),
        ])
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        check_count("the number of nodes", self.nodes.len() as u64, Genesis::MAX_NODES as u64)?;
        let validator_count = self.validators.len() as u64;
        check_count("the number of validators", validator_count, Genesis::MAX_VALIDATORS as u64)?;
        check_count(
            "max_block_payments",
            self.parameters.max_block_payments.into(),
            ChainParameters::MAX_BLOCK_PAYMENTS.into(),
        )?;
        self.parameters.check_state_limits()?;
        if self.parameters.issuer.is_some() && self.parameters.issuer == self.parameters.compliance
        {
            return Err("issuer and compliance must be different accounts".into());
        }
        let (mut identities, mut operator_keys) = (HashSet::new(), HashSet::new());
        for (node, member) in self.iter_members() {
            if !identities.insert(member.identity) {
                return Err(format!("nodes[{node}].identity repeats an earlier node's"));
            }
            if !operator_keys.insert(member.operator_key) {
                return Err(format!("nodes[{node}].operator_key repeats an earlier node's"));
            }
        }
        let (mut public_keys, mut total_stake) = (HashSet::new(), 0u64);
        for (index, GenesisValidator { public_key, stake, node, .. }) in
            self.validators.iter().enumerate()
        {
            if self.get_member(*node).is_none() {
                return Err(format!(
                    "validators[{index}].node is {node}, expected less than {}",
                    self.nodes.len()
                ));
            }
            if !public_keys.insert(public_key) {
                return Err(format!(
                    "validators[{index}].public_key repeats an earlier validator's"
                ));
            }
            total_stake =
                total_stake.checked_add(*stake).filter(|_| *stake > 0).ok_or_else(|| {
                    format!("validators[{index}].stake {stake} is 0 or overflows the total")
                })?;
        }
        Ok(())
    }
}
