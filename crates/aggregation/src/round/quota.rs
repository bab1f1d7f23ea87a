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
    /// Charges a message of `byte_count` bytes if it fits the limits divided by `divisor`.
    fn admit_message(
        &mut self,
        context: &Context,
        partial: Option<&PartialCertificate>,
        byte_count: usize,
        divisor: usize,
    ) -> bool {
        let max_bytes =
            BASE_BYTES + BYTES_PER_VALIDATOR * context.spec.membership.validator_count();
        let is_proof = partial.and_then(PartialCertificate::get_depth).is_some();
        let new_vote =
            partial.map(|partial| partial.vote).filter(|vote| !self.votes.contains(vote));
        let is_admitted = self.message_count < MAX_MESSAGE_COUNT / divisor
            && self.byte_count + byte_count <= max_bytes / divisor
            && (!is_proof || self.proof_count < MAX_PROOF_COUNT / divisor)
            && (new_vote.is_none() || self.votes.len() < MAX_VOTE_COUNT / divisor);
        if is_admitted {
            self.message_count += 1;
            self.byte_count += byte_count;
            self.proof_count += usize::from(is_proof);
            self.votes.extend(new_vote);
        }
        is_admitted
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
    /// Charges a message of `byte_count` bytes to `origin`; returns whether it is within the quota.
    pub fn admit_message(
        &mut self,
        context: &Context,
        origin: NodeIndex,
        partial: Option<&PartialCertificate>,
        byte_count: usize,
    ) -> bool {
        !self.is_blocked(origin)
            && self
                .received
                .entry(origin)
                .or_default()
                .admit_message(context, partial, byte_count, 1)
    }

    /// Whether this node may pass on a peer's input. If not, the peer broadcasts it at the cut-off.
    pub fn admit_forwarding(&mut self, context: &Context, partial: &PartialCertificate) -> bool {
        self.forwarded.admit_message(
            context,
            Some(partial),
            partial.ssz_bytes_len(),
            FORWARDING_DIVISOR,
        )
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
