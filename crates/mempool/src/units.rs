//! What the finalized state says about a *unit*: a plain payment, or the entries of one transaction.
//!
//! The pool admits, seals, verifies and proposes whole units. Its limits count entries.

use std::ops::Range;

use slotfin_ledger::{
    FinalizedState, KEYS_PER_RECORD, PreparedPayment, RECORD_CHARGE, UnfinalizedBlocks,
};
use slotfin_types::{
    AccountKey, ChainParameters, EntryKind, Hash, LaneId, MAX_TRANSACTION_ENTRIES, Outcome,
    Payment, SignedTransaction,
};

/// Whether `unit`, a result of [`slotfin_types::split_units`], lacks no entry.
pub(crate) fn is_whole(unit: &[impl AsRef<Payment>]) -> bool {
    let first = unit[0].as_ref();
    !first.is_transaction_entry()
        || (first.get_entry_info())
            .is_some_and(|info| info.index == 0 && usize::from(info.entry_count) == unit.len())
}

/// Whether the verified `entries` start with `unit`. A part of a transaction matches nothing, because
/// only the whole has signatures.
pub(crate) fn starts_with_unit(entries: &[PreparedPayment], unit: &[impl AsRef<Payment>]) -> bool {
    let stored = entries.iter().take(unit.len()).map(|entry| &entry.payment);
    is_whole(unit) && stored.eq(unit.iter().map(AsRef::as_ref))
}

/// Splits `entries` into parts of whole units. A part exceeds `part_size` only if it is one transaction.
pub fn split_offsets(
    entries: &[impl AsRef<Payment>],
    part_size: usize,
) -> impl Iterator<Item = Range<usize>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let is_boundary = |offset: &usize| {
            (entries.get(*offset)).is_none_or(|next| {
                !next.as_ref().continues_transaction(entries[offset - 1].as_ref())
            })
        };
        let limit = entries.len().min(start + part_size);
        let end = (start + 1..=limit).rev().chain(limit + 1..=entries.len()).find(is_boundary)?;
        Some(std::mem::replace(&mut start, end)..end)
    })
}

/// `entry_count`, or the size of the largest transaction if that is more and a block may hold it.
pub(crate) fn raise_to_largest_unit(parameters: &ChainParameters, entry_count: usize) -> usize {
    match parameters.protocol_version.has_transactions() {
        true => {
            entry_count.max(MAX_TRANSACTION_ENTRIES.min(parameters.max_block_payments as usize))
        }
        false => entry_count,
    }
}

fn count_signer_records(key_count: usize) -> u8 {
    key_count.div_ceil(KEYS_PER_RECORD) as u8
}

/// A lasting part of the state, which the limits on accounts count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum StateItem {
    Account(AccountKey),
    Lane(AccountKey, LaneId),
    /// With the number of its records.
    SignerSet(AccountKey, u8),
}

impl StateItem {
    /// The item that `entry` creates if it is absent.
    pub fn from_entry(entry: &Payment) -> Option<Self> {
        let lane = LaneId(entry.reference.0);
        match entry.get_entry_info().map(|info| info.kind) {
            Some(EntryKind::Header) => {
                (lane != LaneId::NONE).then_some(Self::Lane(entry.sender, lane))
            }
            Some(EntryKind::SetSigners) => {
                Some(Self::SignerSet(entry.sender, count_signer_records(entry.get_key_count())))
            }
            _ => entry.get_credited_account().copied().map(Self::Account),
        }
    }

    pub fn exists_in(&self, state: &FinalizedState) -> bool {
        match self {
            Self::Account(key) => state.has_account(key),
            Self::Lane(sender, lane) => state.get_lane(sender, lane).count > 0,
            Self::SignerSet(key, record_count) => {
                state.has_signer_record(key)
                    && count_signer_records(state.get_signer_set(key).keys.len()) >= *record_count
            }
        }
    }

    /// The number of accounts as which the item counts.
    pub fn count_accounts(&self) -> u32 {
        match self {
            Self::Account(_) => 1,
            Self::Lane(..) => RECORD_CHARGE,
            Self::SignerSet(_, record_count) => RECORD_CHARGE * u32::from(*record_count),
        }
    }
}

/// The distinct items that `unit` would add to `state`. No limit may stop a freeze, so a transaction
/// of nothing else lists none, not even its lane.
pub(crate) fn list_new_items(state: &FinalizedState, unit: &[PreparedPayment]) -> Vec<StateItem> {
    use EntryKind::{Header, SetFrozen, Signature};
    let mut kinds = unit.iter().map(|entry| entry.payment.get_entry_info().map(|info| info.kind));
    if kinds.all(|kind| matches!(kind, Some(Header | SetFrozen | Signature))) {
        return Vec::new();
    }
    let entries =
        unit.iter().filter(|entry| !(entry.payment.is_row() && state.has_recipient(entry)));
    let items = entries.filter_map(|entry| StateItem::from_entry(&entry.payment));
    let mut items = Vec::from_iter(items.filter(|item| !item.exists_in(state)));
    items.sort_unstable();
    items.dedup();
    items
}

/// An item that a pending unit adds to the state.
pub(crate) struct Creation {
    pub item: StateItem,
    /// The sender whose allowance it uses, with its balance: 0 if no block that this node knows has
    /// funded it. `None` if the unit is unauthorized.
    pub payer: Option<(AccountKey, u64)>,
}

impl Creation {
    /// Those of a peer's `unit`. Its origin may have finalized the sender's funding in one of the
    /// `unfinalized` blocks.
    pub fn list_for_unit(
        state: &FinalizedState,
        unfinalized: &UnfinalizedBlocks,
        unit: &[PreparedPayment],
        is_authorized: bool,
    ) -> impl Iterator<Item = Self> + use<> {
        let (items, sender) = (list_new_items(state, unit), unit[0].payment.sender);
        let payer = (is_authorized && !items.is_empty())
            .then(|| (sender, unfinalized.find_max_balance(state, &sender).unwrap_or(0)));
        items.into_iter().map(move |item| Self { item, payer })
    }
}

/// Who may send a stored unit, as far as this node can tell.
pub(crate) struct SenderRules {
    pub chain_id: Hash,
    /// Those of the current epoch.
    pub parameters: ChainParameters,
    /// The issuers and compliance keys of every epoch in which an origin may have admitted a pending
    /// unit. They need no account to send a transaction.
    pub role_keys: Vec<AccountKey>,
}

impl SenderRules {
    /// An honest origin admits no unit of an unknown sender.
    pub fn has_known_sender(&self, state: &FinalizedState, unit: &[PreparedPayment]) -> bool {
        let first = &unit[0];
        state.has_sender(first)
            || (first.payment.is_transaction_entry()
                && self.role_keys.contains(&first.payment.sender))
    }

    /// Whether the signers of `unit` act for its sender in `state`. If not, an honest origin may still
    /// have admitted it before a change of those signers.
    pub fn is_authorized(&self, state: &FinalizedState, unit: &[PreparedPayment]) -> bool {
        if !unit[0].payment.is_transaction_entry() {
            return state.check_payment(&unit[0]) != Err(Outcome::Unauthorized);
        }
        SignedTransaction::decode_entries(&self.chain_id, unit).is_ok_and(|signed| {
            state.check_authorization(&signed.transaction, &self.parameters).is_ok()
        })
    }
}

/// The keys of the issuer and of the compliance account, where `parameters` set them.
pub(crate) fn iter_role_keys(
    parameters: &ChainParameters,
) -> impl Iterator<Item = AccountKey> + use<> {
    [parameters.issuer, parameters.compliance].into_iter().flatten()
}
