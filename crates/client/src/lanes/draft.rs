//! Offline signing by several people, hours or days apart.
//!
//! A transaction's signed message names its signers, and is valid for 150 slots. Nobody knows in
//! advance who will sign or when, so each signer signs every variant: each sufficient subset of the
//! keys, with each of a series of expiry slots. All variants have the same lane position, so at most
//! one of them applies.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotfin_crypto::{WalletKey, verify_signer};
use slotfin_types::{
    AccountKey, Hash, Operation, PaymentSignature, SignedTransaction, SignerSet, Transaction,
    TransactionError, hash_parts,
};

use super::{LanePosition, LaneSigner, take_prefix};
use crate::{TransactionWithId, check_accounts, payments::EXPIRY_SLOT_COUNT};

const FORMAT_VERSION: u32 = 1;
/// Two expiry slots are always between 15 and 150 slots ahead: one to send, and one to replace it.
const EXPIRY_INTERVAL_SLOTS: u32 = 60;
/// Each has at most one signature of each signer, with 130 bytes in JSON.
const MAX_VARIANT_COUNT: u64 = 200_000;

/// What the signers of a [`Draft`] approve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DraftTerms {
    /// The chain.
    pub chain_id: Hash,
    /// The account for which the signers act.
    pub sender: AccountKey,
    /// The lane position of the first operation.
    pub position: LanePosition,
    /// They apply in order, in as few transactions as hold them.
    pub operations: Vec<Operation>,
    /// The earliest expiry slot of a variant.
    pub first_expiry_slot: u32,
    /// No block after this slot can hold a variant.
    pub last_expiry_slot: u32,
    /// The signatures of all keys of any one of these are sufficient.
    pub signer_subsets: Vec<Vec<AccountKey>>,
}

/// Operations that collect their signatures in a JSON file. A [`LaneWriter`](crate::LaneWriter)
/// submits them, with [`Draft::select_signatures`] as its signer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "DraftFile", into = "DraftFile")]
pub struct Draft {
    terms: DraftTerms,
    /// The transactions, without their expiry slot and signers.
    templates: Vec<Transaction>,
    /// For each key, its signatures by subset that has the key, transaction and expiry slot.
    signatures: BTreeMap<AccountKey, Vec<PaymentSignature>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DraftFile {
    version: u32,
    terms: DraftTerms,
    signatures: BTreeMap<AccountKey, Vec<PaymentSignature>>,
}

/// Why a draft cannot be created, read, signed or merged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum DraftError {
    #[error("version is {0}, expected {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error(
        "a draft needs a lane, an operation, a signer subset, and first_expiry_slot <= last_expiry_slot"
    )]
    IncompleteTerms,
    #[error(transparent)]
    InvalidTransaction(#[from] TransactionError),
    #[error(transparent)]
    InvalidAccount(#[from] slotfin_crypto::InvalidAccount),
    #[error(
        "the draft has {0} variants (signer subsets x transactions x expiry slots), expected at most \
         {MAX_VARIANT_COUNT}; name its signers, or shorten its validity"
    )]
    TooManyVariants(u64),
    #[error("{} is no signer of this draft", .0.to_address())]
    ForeignKey(AccountKey),
    #[error("the signatures of {} are not for this draft's terms", .0.to_address())]
    InvalidSignatures(AccountKey),
    #[error("the drafts have different terms")]
    DifferentTerms,
}

/// The sets whose thresholds the signers of `operations` must meet: a new one, and `current`.
fn list_signer_sets<'a>(current: &'a SignerSet, operations: &'a [Operation]) -> Vec<&'a SignerSet> {
    let new_set = operations.iter().find_map(|operation| match operation {
        Operation::SetSigners(set) => Some(set),
        _ => None,
    });
    Vec::from_iter(new_set.into_iter().chain([current]))
}

fn meets_thresholds<'a>(
    sets: &[&SignerSet],
    keys: impl Iterator<Item = &'a AccountKey> + Clone,
) -> bool {
    sets.iter().all(|set| {
        keys.clone().filter(|key| set.keys.contains(key)).count() >= set.threshold.into()
    })
}

impl DraftTerms {
    /// The minimal subsets of `candidates` that may send `operations` for an account with the signers
    /// `current`. Without candidates, all keys of that set and of a new one are candidates.
    pub fn list_signer_subsets(
        current: &SignerSet,
        operations: &[Operation],
        candidates: &[AccountKey],
    ) -> Vec<Vec<AccountKey>> {
        let sets = list_signer_sets(current, operations);
        let mut keys = Vec::from_iter(
            sets.iter().flat_map(|set| set.keys.iter().take(SignerSet::MAX_KEYS).copied()),
        );
        keys.retain(|key| candidates.is_empty() || candidates.contains(key));
        keys.sort_unstable();
        keys.dedup();
        let list_indexes = |mask: u32| (0..keys.len()).filter(move |index| mask >> index & 1 == 1);
        let is_sufficient =
            |mask: u32| meets_thresholds(&sets, list_indexes(mask).map(|index| &keys[index]));
        (1..1 << keys.len())
            .filter(|&mask| is_sufficient(mask))
            .filter(|&mask| list_indexes(mask).all(|index| !is_sufficient(mask ^ 1 << index)))
            .map(|mask| list_indexes(mask).map(|index| keys[index]).collect())
            .collect()
    }

    /// A hash of all terms, which signers can compare over another channel.
    pub fn compute_fingerprint(&self) -> Hash {
        let end = self.position.add_operations(&self.operations);
        let slots = [self.first_expiry_slot, self.last_expiry_slot].map(u32::to_le_bytes);
        let counts = [self.position.count, end.count].map(u64::to_le_bytes);
        let subsets = self.signer_subsets.iter().flat_map(|subset| {
            std::iter::once(subset.len() as u8).chain(subset.iter().flat_map(|key| key.0))
        });
        hash_parts(&[
            b"slotfin/draft/v1",
            &self.chain_id.0,
            &self.sender.0,
            &end.lane.0,
            &end.digest.0,
            counts.as_flattened(),
            slots.as_flattened(),
            &Vec::from_iter(subsets),
        ])
    }

    fn count_expiry_slots(&self) -> usize {
        (self.last_expiry_slot - self.first_expiry_slot).div_ceil(EXPIRY_INTERVAL_SLOTS) as usize
            + 1
    }

    fn get_expiry_slot(&self, index: usize) -> u32 {
        let offset = (index as u32).saturating_mul(EXPIRY_INTERVAL_SLOTS);
        self.first_expiry_slot.saturating_add(offset).min(self.last_expiry_slot)
    }

    fn iter_subsets<'a>(
        &'a self,
        key: &'a AccountKey,
    ) -> impl Iterator<Item = &'a Vec<AccountKey>> {
        self.signer_subsets.iter().filter(move |subset| subset.contains(key))
    }
}

impl Draft {
    /// A draft without signatures.
    pub fn new(terms: DraftTerms) -> Result<Self, DraftError> {
        let signer_count = terms.signer_subsets.iter().map(Vec::len).max();
        if terms.position.lane == LanePosition::NONE.lane
            || terms.operations.is_empty()
            || signer_count.is_none()
            || terms.first_expiry_slot > terms.last_expiry_slot
        {
            return Err(DraftError::IncompleteTerms);
        }
        let (mut templates, mut position) = (Vec::new(), terms.position);
        let mut remaining = terms.operations.as_slice();
        while !remaining.is_empty() {
            let prefix = take_prefix(remaining, signer_count.unwrap_or_default());
            templates.push(position.create_transaction(terms.sender, prefix));
            (position, remaining) = (position.add_operations(prefix), &remaining[prefix.len()..]);
        }
        let factors = [terms.signer_subsets.len(), templates.len(), terms.count_expiry_slots()];
        let variant_count =
            factors.iter().fold(1, |product: u64, &next| product.saturating_mul(next as u64));
        if variant_count > MAX_VARIANT_COUNT {
            return Err(DraftError::TooManyVariants(variant_count));
        }
        check_accounts(&terms.operations)?;
        for subset in &terms.signer_subsets {
            for template in &templates {
                Transaction { signers: subset.clone(), ..template.clone() }.check_structure()?;
            }
        }
        Ok(Self { terms, templates, signatures: BTreeMap::new() })
    }

    /// What the signers approve.
    pub fn get_terms(&self) -> &DraftTerms {
        &self.terms
    }

    /// The number of transactions that hold the operations. Each is atomic.
    pub fn count_transactions(&self) -> usize {
        self.templates.len()
    }

    /// Whether `key` has signed.
    pub fn has_signed(&self, key: &AccountKey) -> bool {
        self.signatures.contains_key(key)
    }

    /// The first subset whose keys have all signed. With one, the draft can be submitted.
    pub fn find_complete_subset(&self) -> Option<&Vec<AccountKey>> {
        self.terms
            .signer_subsets
            .iter()
            .find(|subset| subset.iter().all(|key| self.has_signed(key)))
    }

    /// A copy with only the signatures of a complete subset that the sender's `current` signers
    /// accept, because a key may have been replaced since it signed. Without one, it has them all.
    pub fn select_signatures(&self, current: &SignerSet) -> Self {
        let sets = list_signer_sets(current, &self.terms.operations);
        let is_member = |key| sets.iter().any(|set| set.keys.contains(key));
        let subset = self.terms.signer_subsets.iter().find(|subset| {
            subset.iter().all(|key| self.has_signed(key) && is_member(key))
                && meets_thresholds(&sets, subset.iter())
        });
        let mut copy = self.clone();
        copy.signatures.retain(|key, _| subset.is_none_or(|subset| subset.contains(key)));
        copy
    }

    fn create_variant(
        &self,
        subset: &[AccountKey],
        template: &Transaction,
        expiry_index: usize,
    ) -> Transaction {
        let expiry_slot = self.terms.get_expiry_slot(expiry_index);
        Transaction { expiry_slot, signers: subset.to_vec(), ..template.clone() }
    }

    /// The variants that `key` signs, in the order of its signatures.
    fn iter_variants<'a>(&'a self, key: &'a AccountKey) -> impl Iterator<Item = Transaction> {
        self.terms.iter_subsets(key).flat_map(move |subset| {
            self.templates.iter().flat_map(move |template| {
                (0..self.terms.count_expiry_slots())
                    .map(move |index| self.create_variant(subset, template, index))
            })
        })
    }

    /// Adds the signatures of `wallet`. Show the terms to its owner first.
    pub fn add_signatures(&mut self, wallet: &WalletKey) -> Result<(), DraftError> {
        let (key, chain_id) = (wallet.get_account(), &self.terms.chain_id);
        let signatures = Vec::from_iter(
            self.iter_variants(&key).map(|variant| wallet.sign_transaction(chain_id, &variant)),
        );
        if signatures.is_empty() {
            return Err(DraftError::ForeignKey(key));
        }
        self.signatures.insert(key, signatures);
        Ok(())
    }

    /// Adds the signatures of another copy of this draft.
    pub fn merge_signatures(&mut self, other: Self) -> Result<(), DraftError> {
        if other.terms != self.terms {
            return Err(DraftError::DifferentTerms);
        }
        self.signatures.extend(other.signatures);
        Ok(())
    }
}

impl From<Draft> for DraftFile {
    fn from(Draft { terms, signatures, .. }: Draft) -> Self {
        Self { version: FORMAT_VERSION, terms, signatures }
    }
}

impl TryFrom<DraftFile> for Draft {
    type Error = DraftError;

    fn try_from(DraftFile { version, terms, signatures }: DraftFile) -> Result<Self, DraftError> {
        if version != FORMAT_VERSION {
            return Err(DraftError::UnsupportedVersion(version));
        }
        let draft = Self::new(terms)?;
        for (key, list) in &signatures {
            let mut remaining = list.iter();
            let is_valid = draft.iter_variants(key).all(|variant| {
                remaining
                    .next()
                    .is_some_and(|next| verify_signer(&draft.terms.chain_id, &variant, key, next))
            });
            if !is_valid || list.is_empty() || remaining.next().is_some() {
                return Err(DraftError::InvalidSignatures(*key));
            }
        }
        Ok(Self { signatures, ..draft })
    }
}

impl LaneSigner for Draft {
    fn get_sender(&self) -> AccountKey {
        self.terms.sender
    }

    fn sign_prefix(
        &self,
        chain_id: &Hash,
        min_expiry_slot: u32,
        position: LanePosition,
        operations: &[Operation],
    ) -> Result<TransactionWithId, String> {
        let terms = &self.terms;
        let subset = self.find_complete_subset().ok_or("the draft lacks signatures")?;
        let current_slot = min_expiry_slot.saturating_sub(EXPIRY_SLOT_COUNT as u32);
        if *chain_id != terms.chain_id {
            return Err(format!(
                "the draft has chain_id {}, but the nodes have {chain_id}",
                terms.chain_id
            ));
        } else if current_slot > terms.last_expiry_slot {
            return Err(format!(
                "the draft has expired: its last_expiry_slot is {}",
                terms.last_expiry_slot
            ));
        }
        let template_index = (self
            .templates
            .binary_search_by_key(&position.count, |next| next.lane_count)
            .ok())
        .filter(|&index| operations.starts_with(&self.templates[index].operations))
        .ok_or_else(|| {
            format!(
                "the draft has no transaction that fits lane_count {} and the chain's limits",
                position.count
            )
        })?;
        let expiry_index = min_expiry_slot
            .min(terms.last_expiry_slot)
            .saturating_sub(terms.first_expiry_slot)
            .div_ceil(EXPIRY_INTERVAL_SLOTS) as usize;
        let signatures = subset.iter().map(|key| {
            let subset_index = terms.iter_subsets(key).take_while(|other| *other != subset).count();
            let series_index = subset_index * self.templates.len() + template_index;
            self.signatures[key][series_index * terms.count_expiry_slots() + expiry_index]
        });
        let transaction =
            self.create_variant(subset, &self.templates[template_index], expiry_index);
        Ok(TransactionWithId::new(
            chain_id,
            SignedTransaction { signatures: signatures.collect(), transaction },
        ))
    }
}
