//! The transaction that ends an epoch. This module checks its structure and its quorums; the
//! `crypto` crate checks its signatures and proofs of possession.

use serde::{Deserialize, Serialize};
use ssz::Encode as _;
use ssz_derive::{Decode, Encode};
use utoipa::ToSchema;

use crate::{
    AccountRole, BlsPublicKey, BlsSignature, ChainParameters, ChainSpec, Epoch, GenesisValidator,
    Hash, Member, Membership, NodeIdentity, NodeIndex, OperatorKey, ProtocolVersion, Slot, Stake,
    ValidatorSet, hash_parts, text::decimal,
};

define_bytes! {
    /// An Ed25519 signature of a change.
    ChangeSignature(64)
}

crate::define_list_limit!(node_list, crate::Genesis::MAX_NODES);
crate::define_list_limit!(
    validator_list,
    Change::MAX_BYTES / <ValidatorEntry as ssz::Decode>::ssz_fixed_len()
);
crate::define_list_limit!(parameter_list, 1_024);

/// The name of a node or of a parameter.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
pub struct Name(pub String);

impl Name {
    /// The largest length in bytes.
    pub const MAX_BYTES: usize = 256;
}

impl ssz::Encode for Name {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn ssz_append(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self.0.as_bytes());
    }

    fn ssz_bytes_len(&self) -> usize {
        self.0.len()
    }
}

impl ssz::Decode for Name {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, ssz::DecodeError> {
        let text = String::from_utf8(bytes.to_vec());
        text.map(Self).map_err(|error| ssz::DecodeError::BytesInvalid(error.to_string()))
    }
}

/// A validator of a [`NodeUpdate`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    /// The voting key.
    pub public_key: BlsPublicKey,
    /// Shows knowledge of the secret key, which excludes rogue-key aggregates.
    pub proof_of_possession: BlsSignature,
    /// Voting weight, at least 1.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub stake: u64,
}

/// A joining node, or the whole new entry of a member.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeUpdate {
    /// A member's index, or the lowest index that no node has had.
    pub node: NodeIndex,
    /// A label for operators.
    pub name: Name,
    /// Authenticates the node's connections.
    pub identity: NodeIdentity,
    /// Approves later changes.
    pub operator_key: OperatorKey,
    /// All validators that the node hosts. The first signs its proposals.
    #[ssz(with = "validator_list")]
    pub validators: Vec<ValidatorEntry>,
}

/// A new value of a chain parameter.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ParameterUpdate {
    /// A field of `ChainParameters`. `issuer_0` to `issuer_3` are the little-endian words of
    /// `issuer`, zeros for none; likewise for `compliance`.
    pub name: Name,
    /// Its value from the next epoch on.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub value: u64,
}

/// The difference between the validator sets of two consecutive epochs.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// The chain.
    pub chain_id: Hash,
    /// The epoch that the change ends.
    pub epoch: Epoch,
    /// The last slot whose block may hold the change.
    pub expiry_slot: Slot,
    /// The leaving nodes, in ascending order.
    #[ssz(with = "node_list")]
    pub removed_nodes: Vec<NodeIndex>,
    /// The changed and the joining nodes, in ascending index order.
    #[ssz(with = "node_list")]
    pub nodes: Vec<NodeUpdate>,
    /// The changed parameters, in ascending name order.
    #[ssz(with = "parameter_list")]
    pub parameters: Vec<ParameterUpdate>,
}

/// Why a change is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    /// The change's chain id and that of genesis.
    #[error("chain_id is {0}, but genesis has chain id {1}")]
    WrongChain(Hash, Hash),
    /// The change's epoch and the current one.
    #[error("the change ends epoch {0}, but the current epoch is {1}")]
    WrongEpoch(Epoch, Epoch),
    /// The change's `expiry_slot` and the current slot.
    #[error("the change expired in slot {0}, before slot {1}")]
    Expired(Slot, Slot),
    /// The change or the resulting set is malformed, or a signature is invalid.
    #[error("{0}")]
    Invalid(String),
    /// The approving stake and the total of the current set.
    #[error("the approvals hold stake {0} of {1}, expected at least two thirds")]
    TooFewApprovals(Stake, Stake),
    /// The accepting stake and the total of the next set.
    #[error("the acceptances hold stake {0} of {1} in the new set, expected more than two thirds")]
    TooFewAcceptances(Stake, Stake),
}

impl Change {
    /// The largest encoding, so that one packet holds a handover. It fits 36,000 validators.
    pub const MAX_BYTES: usize = 5_600_000;

    /// The digest of all fields. A list or a name is preceded by its length (u32).
    pub fn compute_id(&self) -> Hash {
        fn append_list<T>(bytes: &mut Vec<u8>, items: &[T], append: impl Fn(&T, &mut Vec<u8>)) {
            (items.len() as u32).ssz_append(bytes);
            items.iter().for_each(|item| append(item, bytes));
        }
        let mut bytes = (self.chain_id, self.epoch, self.expiry_slot).as_ssz_bytes();
        append_list(&mut bytes, &self.removed_nodes, NodeIndex::ssz_append);
        append_list(&mut bytes, &self.nodes, |update, bytes| {
            update.node.ssz_append(bytes);
            append_list(bytes, update.name.0.as_bytes(), u8::ssz_append);
            update.identity.ssz_append(bytes);
            update.operator_key.ssz_append(bytes);
            append_list(bytes, &update.validators, ValidatorEntry::ssz_append);
        });
        append_list(&mut bytes, &self.parameters, |update, bytes| {
            append_list(bytes, update.name.0.as_bytes(), u8::ssz_append);
            update.value.ssz_append(bytes);
        });
        hash_parts(&[b"slotfin/change/v1", &bytes])
    }

    /// The last leaf under the `payments_root` of the block that holds the change `change_id`.
    pub fn compute_leaf(change_id: &Hash) -> Hash {
        hash_parts(&[&[2], &change_id.0])
    }

    /// The digest that an operator key signs to approve the change `change_id`.
    pub fn compute_approval_digest(change_id: &Hash) -> Hash {
        hash_parts(&[b"slotfin/change-approval/v1", &change_id.0])
    }

    /// The digest that a node's identity key of the next epoch signs to accept `change_id`.
    pub fn compute_acceptance_digest(change_id: &Hash) -> Hash {
        hash_parts(&[b"slotfin/change-acceptance/v1", &change_id.0])
    }

    /// The version that this change activates, if any.
    pub fn get_activated_version(&self) -> Option<ProtocolVersion> {
        let is_version =
            |update: &&ParameterUpdate| update.name.0 == ChainParameters::PROTOCOL_VERSION_NAME;
        let value = self.parameters.iter().find(is_version)?.value;
        Some(ProtocolVersion(value.try_into().unwrap_or(u32::MAX)))
    }

    /// Checks that the change ends `epoch`, and has not expired in `slot`.
    pub fn check_current(&self, epoch: Epoch, slot: Slot) -> Result<(), ChangeError> {
        if self.epoch != epoch {
            return Err(ChangeError::WrongEpoch(self.epoch, epoch));
        }
        match slot <= self.expiry_slot {
            true => Ok(()),
            false => Err(ChangeError::Expired(self.expiry_slot, slot)),
        }
    }

    /// The set that follows that of `spec`.
    pub fn compute_next_set(&self, spec: &ChainSpec) -> Result<ValidatorSet, ChangeError> {
        if self.chain_id != spec.chain_id {
            return Err(ChangeError::WrongChain(self.chain_id, spec.chain_id));
        }
        self.check_current(spec.epoch, Slot(0))?;
        self.check_form().and_then(|()| self.apply_to(spec)).map_err(ChangeError::Invalid)
    }

    fn check_form(&self) -> Result<(), String> {
        let byte_count = self.ssz_bytes_len();
        if byte_count > Self::MAX_BYTES {
            let max_bytes = Self::MAX_BYTES;
            return Err(format!("the change has {byte_count} bytes, expected at most {max_bytes}"));
        }
        for (field, is_ascending) in [
            ("removed_nodes", self.removed_nodes.is_sorted_by(|left, right| left < right)),
            ("nodes", self.nodes.is_sorted_by(|left, right| left.node < right.node)),
            ("parameters", self.parameters.is_sorted_by(|left, right| left.name < right.name)),
        ] {
            if !is_ascending {
                return Err(format!("{field} repeats an entry or is not in ascending order"));
            }
        }
        AccountRole::check_updates(&self.parameters)?;
        // A release that lacks the version must still be able to verify this change's handover.
        let entry_count = self.removed_nodes.len() + self.nodes.len() + self.parameters.len();
        if self.get_activated_version().is_some() && entry_count > 1 {
            return Err("a change that sets protocol_version may change nothing else".into());
        }
        match self.nodes.iter().find(|update| update.name.0.len() > Name::MAX_BYTES) {
            Some(NodeUpdate { node, .. }) => {
                Err(format!("the name of node {node} exceeds {} bytes", Name::MAX_BYTES))
            }
            None => Ok(()),
        }
    }

    fn apply_to(&self, spec: &ChainSpec) -> Result<ValidatorSet, String> {
        let current = &spec.set;
        let mut set = current.clone();
        for node in &self.removed_nodes {
            (set.nodes.get_mut(node.to_usize()).and_then(Option::take))
                .ok_or_else(|| format!("removed_nodes has node {node}, which is not a member"))?;
        }
        set.validators.retain(|validator| {
            self.removed_nodes.binary_search(&validator.node).is_err()
                && self.nodes.binary_search_by_key(&validator.node, |update| update.node).is_err()
        });
        for NodeUpdate { node, name, identity, operator_key, validators } in &self.nodes {
            let next_index = set.nodes.len();
            if node.to_usize() == next_index {
                set.nodes.push(None);
            } else if set.get_member(*node).is_none() {
                return Err(format!(
                    "nodes has node {node}, expected a staying member or the next index {next_index}"
                ));
            }
            set.nodes[node.to_usize()] = Some(Member {
                name: name.0.clone(),
                identity: *identity,
                operator_key: *operator_key,
            });
            set.validators.extend(validators.iter().map(|entry| GenesisValidator {
                public_key: entry.public_key,
                proof_of_possession: entry.proof_of_possession,
                stake: entry.stake,
                node: *node,
            }));
            // A process derives its index from its identity.
            if let Some(owner) = current.find_node(identity).filter(|owner| owner != node) {
                return Err(format!("the identity of node {node} belongs to node {owner}"));
            }
        }
        set.validators.sort_by_key(|validator| validator.node);
        for ParameterUpdate { name, value } in &self.parameters {
            let mut parameters = set.parameters;
            match parameters.set_value(&name.0, *value) {
                Err(_) if spec.ignores_unknown_parameters => {}
                result => result.map(|()| set.parameters = parameters)?,
            }
        }
        set.validate()?;
        Ok(set)
    }
}

/// An approval or an acceptance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeSignature {
    /// The node whose stake the signature carries.
    pub node: NodeIndex,
    /// The signature.
    pub signature: ChangeSignature,
}

/// A change with the signatures that it has collected. Its id does not depend on them.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct SignedChange {
    /// The change.
    pub change: Change,
    /// By operator keys of the current set, in ascending node order.
    #[ssz(with = "node_list")]
    pub approvals: Vec<NodeSignature>,
    /// By identity keys of the next set, in ascending node order.
    #[ssz(with = "node_list")]
    pub acceptances: Vec<NodeSignature>,
}

impl SignedChange {
    /// The nodes that have accepted. The caller has checked that they are members.
    pub fn list_accepting_nodes(&self) -> crate::Bitfield {
        self.acceptances.iter().map(|acceptance| acceptance.node.to_usize()).collect()
    }

    /// Whether a node has accepted in this copy of the change, but not in `known`.
    pub fn has_acceptances_beyond(&self, known: &Self) -> bool {
        let find_node = |node| known.acceptances.binary_search_by_key(&node, |entry| entry.node);
        self.acceptances.iter().any(|acceptance| find_node(acceptance.node).is_err())
    }

    /// Checks that the approvers hold two thirds of the stake of `current`. Such a change admits
    /// its joining nodes as observers.
    pub fn check_approving_stake(&self, current: &ValidatorSet) -> Result<(), ChangeError> {
        let (stake, membership) = sum_signer_stake("approvals", &self.approvals, current)?;
        match membership.is_quorum(stake) {
            true => Ok(()),
            false => Err(ChangeError::TooFewApprovals(stake, membership.total_stake())),
        }
    }

    /// Checks that the accepting nodes hold more than two thirds of the stake of `next`. A block
    /// may hold an approved change that passes this.
    pub fn check_accepting_stake(&self, next: &ValidatorSet) -> Result<(), ChangeError> {
        let (stake, membership) = sum_signer_stake("acceptances", &self.acceptances, next)?;
        match membership.exceeds_two_thirds(stake) {
            true => Ok(()),
            false => Err(ChangeError::TooFewAcceptances(stake, membership.total_stake())),
        }
    }
}

fn sum_signer_stake(
    field: &str,
    signatures: &[NodeSignature],
    set: &ValidatorSet,
) -> Result<(Stake, Membership), ChangeError> {
    let mut nodes = signatures.iter().map(|entry| entry.node);
    if !nodes.clone().is_sorted_by(|left, right| left < right) {
        let reason = format!("{field} repeats a node or is not in ascending order");
        return Err(ChangeError::Invalid(reason));
    }
    let membership = Membership::new(set);
    let stake = nodes.clone().map(|node| membership.get_node_stake(node)).sum();
    match nodes.find(|node| set.get_member(*node).is_none()) {
        Some(node) => {
            Err(ChangeError::Invalid(format!("{field} has node {node}, which is not a member")))
        }
        None => Ok((stake, membership)),
    }
}
