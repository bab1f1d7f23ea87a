//! Limits on the memory and the verification time that one peer can cost in one round.

use std::collections::BTreeMap;

use slotfin_types::{NodeIndex, Piece};

use crate::{context::Context, message::Message};

const MAX_MESSAGE_COUNT: usize = 1_024;
/// The limit on a peer's decoded bytes is this plus `BYTES_PER_VALIDATOR` for each validator.
const BASE_BYTES: usize = 256 << 10;
/// Two signatures: a peer may relay each raw vote, and forward it from its own positions.
const BYTES_PER_VALIDATOR: usize = 96;
/// The limit on proofs. Raw votes cost little to verify, and the byte limit bounds them.
const MAX_PROOF_COUNT: usize = 24;
/// A relay forwards without verifying, so only this many invalid pieces block it.
const MAX_INVALID_COUNT: usize = 8;

#[derive(Default)]
struct Usage {
    message_count: usize,
    byte_count: usize,
    proof_count: usize,
    invalid_count: usize,
    /// An invalid piece named the peer as its origin, which a relay can forge.
    is_suspect: bool,
}

#[derive(Default)]
pub(super) struct Quotas(BTreeMap<NodeIndex, Usage>);

impl Quotas {
    /// Charges `message` of `byte_count` bytes to `sender`; returns whether it is within the quota.
    pub fn admit_message(
        &mut self,
        context: &Context,
        sender: NodeIndex,
        message: &Message,
        byte_count: usize,
    ) -> bool {
        let validator_count = context.spec.membership.validator_count();
        let is_proof = message.get_piece().and_then(Piece::get_depth).is_some();
        let usage = self.0.entry(sender).or_default();
        usage.message_count += 1;
        usage.byte_count += byte_count;
        usage.proof_count += usize::from(is_proof);
        usage.message_count <= MAX_MESSAGE_COUNT
            && usage.byte_count <= BASE_BYTES + BYTES_PER_VALIDATOR * validator_count
            && (!is_proof || usage.proof_count <= MAX_PROOF_COUNT)
            && !self.is_blocked(sender)
    }

    /// Whether `sender` has sent so many invalid pieces that its others are dropped unverified.
    pub fn is_blocked(&self, sender: NodeIndex) -> bool {
        self.0.get(&sender).is_some_and(|usage| usage.invalid_count >= MAX_INVALID_COUNT)
    }

    pub fn record_invalid_piece(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        origin: NodeIndex,
    ) {
        self.0.entry(origin).or_default().is_suspect = true;
        let usage = self.0.entry(sender).or_default();
        usage.invalid_count += 1;
        if sender == origin {
            usage.invalid_count = MAX_INVALID_COUNT;
            context.report_fault(sender);
        }
    }

    /// Whether pieces that name `origin` should be verified last.
    pub fn is_suspect(&self, origin: NodeIndex) -> bool {
        self.0.get(&origin).is_some_and(|usage| usage.is_suspect)
    }
}
