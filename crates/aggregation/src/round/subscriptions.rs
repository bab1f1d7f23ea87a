//! Spreads every partial that one honest node has counted to all nodes that lack a quorum.
//!
//! A faulty prover, collector or relay can send a valid partial to only some nodes, and those then
//! regard its votes as published. So in a late round, a node subscribes to some *publishers* with the
//! signers that it has counted. Each offers the partials that add to those, now and as it counts
//! more, and the subscriber pulls each from one of them. Who may subscribe to whom is a pseudorandom
//! function of the round, so no peer can spend another's share of a publisher.

use std::collections::BTreeMap;

use slotfin_types::{
    Bitfield, Hash, Membership, NodeIndex, Outgoing, PartialCertificate, Round, Stake, UnixMs,
    Verified, hash_parts,
};

use super::{Schedule, tally::SignerSet};
use crate::{
    context::Context,
    message::{Message, Offer, Subscription},
};

/// The mean number of a node's subscribers. Half are drawn by stake, so that faulty nodes gain nothing
/// from their number, and half uniformly, so that nodes of little stake have publishers.
const SUBSCRIBER_COUNT: u128 = 16;
/// After this many offered partials, a subscriber is offered only those that add one part in this many
/// of all stake, or votes of this node, which no other node may hold. So small partials of faulty
/// nodes cannot use up the offers.
const MAX_SMALL_OFFERS: usize = 64;
/// The shortest time between two offers to one subscriber.
const OFFER_PERIOD_MS: u64 = 40;

/// Whether `subscriber` may subscribe to `publisher` in `round`.
pub(super) fn is_subscriber(
    membership: &Membership,
    round: Round,
    publisher: NodeIndex,
    subscriber: NodeIndex,
) -> bool {
    let stake = membership.get_node_stake(subscriber);
    if publisher == subscriber || stake.min(membership.get_node_stake(publisher)) == Stake(0) {
        return false;
    }
    let words = [round.0, publisher.0.into(), subscriber.0.into()].map(u64::to_le_bytes);
    let digest = hash_parts(&[words.as_flattened()]);
    let draw = u32::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
    let half_weight = (SUBSCRIBER_COUNT / 2) << u32::BITS;
    u128::from(draw)
        < half_weight * u128::from(stake.0) / u128::from(membership.total_stake().0)
            + half_weight / membership.node_count() as u128
}

/// A counted partial, from the time at which it no longer counts as in transit to the subscribers.
struct HeldPartial {
    partial: Verified<PartialCertificate>,
    offer_time: UnixMs,
    /// Set with its first offer.
    digest: Option<Hash>,
}

struct Subscriber {
    /// The signers of its subscription and of the offers so far.
    signers: SignerSet,
    offered_count: usize,
    /// The number of leading entries of `Subscriptions::due` that were considered for it.
    seen_count: usize,
    next_offer_time: UnixMs,
}

#[derive(Default)]
pub(super) struct Subscriptions {
    /// The nodes to which this node has subscribed, each with the number of its offered partials.
    publishers: Option<BTreeMap<NodeIndex, usize>>,
    has_unsubscribed: bool,
    /// `None` after the end of a subscription.
    subscribers: BTreeMap<NodeIndex, Option<Subscriber>>,
    /// The held partials before and after their `offer_time`.
    waiting: Vec<HeldPartial>,
    due: Vec<HeldPartial>,
}

impl Subscriptions {
    pub fn has_subscribed(&self) -> bool {
        self.publishers.is_some()
    }

    pub fn is_publisher(&self, peer: NodeIndex) -> bool {
        self.publishers.as_ref().is_some_and(|publishers| publishers.contains_key(&peer))
    }

    /// Whether `peer` may offer a further partial. Each of the three kinds has its share.
    pub fn admit_offer(&mut self, peer: NodeIndex) -> bool {
        let count = self.publishers.as_mut().and_then(|publishers| publishers.get_mut(&peer));
        count.filter(|count| **count < 3 * MAX_SMALL_OFFERS).map(|count| *count += 1).is_some()
    }

    pub fn subscribe(&mut self, context: &mut Context, round: Round, counted_signers: &Bitfield) {
        let membership = &context.spec.membership;
        let is_publisher = |peer: &NodeIndex| is_subscriber(membership, round, *peer, context.node);
        let recipients = Vec::from_iter(membership.iter_nodes().filter(is_publisher));
        self.publishers = Some(recipients.iter().map(|peer| (*peer, 0)).collect());
        let subscription = Subscription { round, counted_signers: counted_signers.clone() };
        let packet = Message::Subscribe(subscription).to_packet();
        context.send_outgoing(Outgoing { recipients, packet });
    }

    pub fn unsubscribe(&mut self, context: &mut Context, round: Round) {
        if let Some(publishers) = &self.publishers
            && !std::mem::replace(&mut self.has_unsubscribed, true)
        {
            let recipients = publishers.keys().copied().collect();
            context.send_outgoing(Outgoing {
                recipients,
                packet: Message::Unsubscribe(round).to_packet(),
            });
        }
    }

    pub fn end_subscription(&mut self, peer: NodeIndex) {
        self.subscribers.entry(peer).and_modify(|subscriber| *subscriber = None);
    }

    /// Ignores a peer that is not entitled to `subscription`, or that has subscribed before.
    pub fn add_subscriber(
        &mut self,
        context: &Context,
        peer: NodeIndex,
        subscription: Subscription,
    ) {
        let membership = &context.spec.membership;
        if is_subscriber(membership, subscription.round, context.node, peer) {
            self.subscribers.entry(peer).or_insert_with(|| {
                let mut signers = SignerSet::default();
                signers.insert_all(membership, &subscription.counted_signers);
                Some(Subscriber { signers, offered_count: 0, seen_count: 0, next_offer_time: 0 })
            });
        }
    }

    /// Offers the counted `partial` from `offer_time` on.
    pub fn add_partial(&mut self, partial: Verified<PartialCertificate>, offer_time: UnixMs) {
        self.waiting.push(HeldPartial { partial, offer_time, digest: None });
    }

    /// Sends the offers that are due. `publish_partial` makes a partial available for pulls, and
    /// returns its digest.
    pub fn send_due_offers(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        mut publish_partial: impl FnMut(&PartialCertificate) -> Hash,
    ) {
        if self.subscribers.values().all(Option::is_none) {
            return;
        }
        self.due.extend(self.waiting.extract_if(.., |held| context.poll_deadline(held.offer_time)));
        for (peer, subscriber) in &mut self.subscribers {
            let Some(subscriber) = subscriber else { continue };
            if subscriber.seen_count == self.due.len()
                || !context.poll_deadline(subscriber.next_offer_time)
            {
                continue;
            }
            let unseen = &mut self.due[subscriber.seen_count..];
            subscriber.seen_count += unseen.len();
            let digests =
                Vec::from_iter(subscriber.select_partials(context, unseen).into_iter().map(
                    |held| *held.digest.get_or_insert_with(|| publish_partial(&held.partial)),
                ));
            if !digests.is_empty() {
                subscriber.next_offer_time = context.now + OFFER_PERIOD_MS;
                let offer = Offer { round: schedule.round(), digests };
                context.send_packet(*peer, Message::Offer(offer).to_packet());
            }
        }
    }
}

impl Subscriber {
    /// Those of `partials` that add signers, by descending added stake; a root proof alone.
    fn select_partials<'a>(
        &mut self,
        context: &Context,
        partials: &'a mut [HeldPartial],
    ) -> Vec<&'a mut HeldPartial> {
        let membership = &context.spec.membership;
        let mut partials = Vec::from_iter(partials);
        if let Some(index) = partials.iter().position(|held| context.is_root(&held.partial)) {
            partials = vec![partials.swap_remove(index)];
        }
        partials.sort_by_cached_key(|held| {
            std::cmp::Reverse(self.signers.sum_added_stake(membership, &held.partial.signers))
        });
        partials.retain(|held| {
            let signers = &held.partial.signers;
            let adds_own_vote = || {
                (membership.get_validators(context.node).iter().map(|index| index.to_usize()))
                    .any(|signer| signers.contains(signer) && !self.signers.contains(signer))
            };
            let is_large = || {
                let added_stake = self.signers.sum_added_stake(membership, signers);
                added_stake.0 >= membership.total_stake().0 / MAX_SMALL_OFFERS as u64
            };
            let is_selected =
                (self.offered_count < MAX_SMALL_OFFERS || is_large() || adds_own_vote())
                    && self.signers.insert_all(membership, signers);
            self.offered_count += usize::from(is_selected);
            is_selected
        });
        partials
    }
}
