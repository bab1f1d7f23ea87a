//! Limits on the memory and the verification time that one peer can cost in one round.
//!
//! A faulty node must not be able to spend an honest node's quota. So a relayed packet is charged
//! to its origin, and a node forwards the inputs of others only up to a share of its quota.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::{Bitfield, NodeIndex, PartialCertificate, Vote};
use ssz::Encode as _;

use crate::context::Context;

const MAX_MESSAGE_COUNT: usize = 1_024;
/// The limit on a peer's decoded bytes is this plus `BYTES_PER_VALIDATOR` for each validator.
const BASE_BYTES: usize = 256 << 10;
/// Two signatures: a peer may submit a raw vote, and later broadcast it.
const BYTES_PER_VALIDATOR: usize = 96;
/// The limit on proofs. Raw votes cost little to verify, and the byte limit bounds them.
const MAX_PROOF_COUNT: usize = 24;
/// The limit on distinct vote messages, each of which gets its own tally.
const MAX_VOTE_COUNT: usize = 32;
/// Divides the limits for forwarded inputs. One of them can reach a peer three times: submitted,
/// broadcast and announced.
const FORWARDING_DIVISOR: usize = 4;

#[derive(Default)]
struct Usage {
    message_count: usize,
    byte_count: usize,
    proof_count: usize,
    votes: BTreeSet<Vote>,
}

impl Usage {
    /// Whether a message of `byte_count` bytes fits the limits divided by `divisor`.
    fn has_room(
        &self,
        context: &Context,
        partial: Option<&PartialCertificate>,
        byte_count: usize,
        divisor: usize,
    ) -> bool {
        let max_bytes =
            BASE_BYTES + BYTES_PER_VALIDATOR * context.spec.membership.validator_count();
        let is_proof = partial.and_then(PartialCertificate::get_depth).is_some();
        let has_new_vote = partial.is_some_and(|partial| !self.votes.contains(&partial.vote));
        self.message_count < MAX_MESSAGE_COUNT / divisor
            && self.byte_count + byte_count <= max_bytes / divisor
            && (!is_proof || self.proof_count < MAX_PROOF_COUNT / divisor)
            && (!has_new_vote || self.votes.len() < MAX_VOTE_COUNT / divisor)
    }

    fn charge_message(&mut self, partial: Option<&PartialCertificate>, byte_count: usize) {
        self.message_count += 1;
        self.byte_count += byte_count;
        self.proof_count += usize::from(partial.and_then(PartialCertificate::get_depth).is_some());
        self.votes.extend(partial.map(|partial| partial.vote));
    }
}

#[derive(Default)]
pub(super) struct Quotas {
    /// By origin.
    received: BTreeMap<NodeIndex, Usage>,
    /// The inputs of other nodes that this node passed on unmerged.
    forwarded: Usage,
    /// The peers that sent an invalid partial of their own.
    faulty_peers: Bitfield,
}

impl Quotas {
    /// Whether `origin` is not blocked, and its quota has room for a message of `byte_count` bytes.
    pub fn has_room(
        &self,
        context: &Context,
        origin: NodeIndex,
        partial: Option<&PartialCertificate>,
        byte_count: usize,
    ) -> bool {
        let unused = Usage::default();
        let usage = self.received.get(&origin).unwrap_or(&unused);
        !self.is_blocked(origin) && usage.has_room(context, partial, byte_count, 1)
    }

    pub fn charge_message(
        &mut self,
        origin: NodeIndex,
        partial: Option<&PartialCertificate>,
        byte_count: usize,
    ) {
        self.received.entry(origin).or_default().charge_message(partial, byte_count);
    }

    /// Whether this node may pass on a peer's input. If not, the peer broadcasts it at the cut-off.
    pub fn admit_forwarding(&mut self, context: &Context, partial: &PartialCertificate) -> bool {
        let (byte_count, partial) = (partial.ssz_bytes_len(), Some(partial));
        let is_admitted = self.forwarded.has_room(context, partial, byte_count, FORWARDING_DIVISOR);
        if is_admitted {
            self.forwarded.charge_message(partial, byte_count);
        }
        is_admitted
    }

    /// Whether `origin` has sent an invalid partial, so that its others are dropped unverified.
    pub fn is_blocked(&self, origin: NodeIndex) -> bool {
        self.faulty_peers.contains(origin.to_usize())
    }

    pub fn record_invalid_partial(&mut self, context: &mut Context, origin: NodeIndex) {
        self.faulty_peers.insert(origin.to_usize());
        context.report_fault(origin);
    }
}
