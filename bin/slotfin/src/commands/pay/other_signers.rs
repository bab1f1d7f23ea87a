//! Detects another program that pays from the payer's wallet, such as an earlier release. Its payment
//! of a row has an id of its own, so a command must not sign while that payment may be in transit.

use super::{chain_debits::ChainDebits, paid_markers::Marker, payer_log::PayerHistory};

/// The clients and all earlier releases sign 15 slots ahead. Clock skew, and a repeated id, add one each.
pub const MAX_TRANSIT_SLOTS: u32 = 17;

/// Whether such a program has paid since the last payment that this release has signed in `history`.
/// Before the first, its payments may all be in transit, unless `trusts_state` rules that out.
pub fn may_have_other_signer(
    history: &PayerHistory,
    chain: &ChainDebits,
    foreign_markers: &[Marker],
    trusts_state: bool,
) -> bool {
    let own_expiry_slot = (history.payments.iter())
        .filter(|payment| history.runs[payment.run_index].matched_ids.is_some())
        .map(|payment| payment.signed.id.get_expiry_slot())
        .max();
    if own_expiry_slot.is_none() && !trusts_state {
        return true;
    }
    (foreign_markers.iter().filter(|marker| !marker.is_reproducible))
        .map(|marker| marker.id.get_expiry_slot())
        .chain(chain.foreign_expiry_slot)
        .any(|slot| Some(slot) >= own_expiry_slot)
}
