//! The receiver's side of loss repair: pulls a partial that is still needed, if a publisher offers
//! it, or if it has not arrived after the timeout of an announcement.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::{Hash, NodeIndex, PROOF_BYTES, RequestScheduler, Timing, UnixMs};

use super::Schedule;
use crate::{
    context::Context,
    message::{Announcement, Message, PartialId},
};

/// A partial as an announcer describes it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct AnnouncedPartial {
    digest: Hash,
    kind: HolderKind,
}

/// How a holder has named a partial. Each kind has its own requests, so that announcements, which any
/// node can send, cannot delay the pulls from publishers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum HolderKind {
    Announcer,
    RootAnnouncer,
    Publisher,
}

/// What this node knows about the partial with one digest.
#[derive(Default)]
struct Availability {
    /// The origins of the received copies. Each counts separately, because it is dropped
    /// unverified if its origin gets blocked.
    copy_origins: BTreeSet<NodeIndex>,
    /// The announcements that a copy made unnecessary are needed again if that copy is dropped.
    announcements: Vec<(NodeIndex, AnnouncedPartial, UnixMs)>,
    /// The kind and the time of the first pull. The other kinds wait for its timeout, except for
    /// publishers in a large network, where an announcer ignores most pulls.
    first_pull: Option<(HolderKind, UnixMs)>,
}

#[derive(Default)]
pub(super) struct Repair {
    partials: BTreeMap<Hash, Availability>,
    requests: RequestScheduler<AnnouncedPartial>,
    /// A node serves a partial to each peer once, so no pull is repeated.
    sent_pulls: BTreeSet<(Hash, NodeIndex)>,
}

impl Repair {
    pub fn has_copy(&self, digest: Hash, origin: NodeIndex) -> bool {
        self.partials.get(&digest).is_some_and(|partial| partial.copy_origins.contains(&origin))
    }

    /// Whether this node pulled a partial from `peer` and has no copy of it.
    pub fn has_open_pull(&self, peer: NodeIndex) -> bool {
        (self.sent_pulls.iter()).any(|(digest, announcer)| {
            *announcer == peer && self.partials[digest].copy_origins.is_empty()
        })
    }

    pub fn has_pulled(&self) -> bool {
        !self.sent_pulls.is_empty()
    }

    pub fn is_pulled_from(&self, digest: Hash, peer: NodeIndex) -> bool {
        self.sent_pulls.contains(&(digest, peer))
    }

    pub fn is_pulled(&self, digest: Hash) -> bool {
        self.partials.get(&digest).is_some_and(|partial| partial.first_pull.is_some())
    }

    /// Whether `peer` has offered the partial with `digest`, and not announced it as its own.
    pub fn is_only_offered_by(&self, digest: Hash, peer: NodeIndex) -> bool {
        let announcements = self.partials.get(&digest).into_iter().flat_map(|it| &it.announcements);
        let mut kinds =
            announcements.filter(|(holder, ..)| *holder == peer).map(|it| it.1.kind).peekable();
        kinds.peek().is_some() && kinds.all(|kind| kind == HolderKind::Publisher)
    }

    pub fn add_copy(&mut self, digest: Hash, origin: NodeIndex) {
        self.partials.entry(digest).or_default().copy_origins.insert(origin);
        for kind in [HolderKind::Announcer, HolderKind::RootAnnouncer, HolderKind::Publisher] {
            self.requests.complete_item(&AnnouncedPartial { digest, kind }, origin);
        }
    }

    pub fn remove_copy(&mut self, digest: Hash, origin: NodeIndex) {
        if let Some(availability) = self.partials.get_mut(&digest)
            && availability.copy_origins.remove(&origin)
            && availability.copy_origins.is_empty()
        {
            for (announcer, partial, due_time) in &availability.announcements {
                self.requests.add_holder(*partial, *announcer, *due_time);
            }
        }
    }

    pub fn add_announcement(
        &mut self,
        context: &Context,
        announcer: NodeIndex,
        Announcement { id, is_root, timeout_ms }: Announcement,
    ) {
        let proof_ms = context.uplinks.predict_transfer_ms(PROOF_BYTES) as u64;
        let max_timeout_ms = context.spec.clock.timing.max_partial_loss_timeout_ms(proof_ms);
        let due_time = context.now + max_timeout_ms.min(timeout_ms.into());
        let kind = if is_root { HolderKind::RootAnnouncer } else { HolderKind::Announcer };
        self.add_holder(AnnouncedPartial { digest: id.digest, kind }, announcer, due_time);
    }

    pub fn add_offer(&mut self, context: &Context, publisher: NodeIndex, digest: Hash) {
        let partial = AnnouncedPartial { digest, kind: HolderKind::Publisher };
        self.add_holder(partial, publisher, context.now);
    }

    fn add_holder(&mut self, partial: AnnouncedPartial, holder: NodeIndex, due_time: UnixMs) {
        let availability = self.partials.entry(partial.digest).or_default();
        availability.announcements.push((holder, partial, due_time));
        if availability.copy_origins.is_empty() {
            self.requests.add_holder(partial, holder, due_time);
        }
    }

    /// Sends the pulls that are due: for a root unless `has_root`, and for other partials if
    /// `lacks_quorum`.
    pub fn send_due_pulls(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        has_root: bool,
        lacks_quorum: bool,
    ) {
        self.requests.retain_items(|partial| {
            if partial.kind == HolderKind::RootAnnouncer { !has_root } else { lacks_quorum }
        });
        let (now, policy) =
            (context.now, Timing::partial_pull_policy(schedule.plan().get_transit_ms()));
        let pulls = self.requests.poll_requests(now, &policy, |partial, holder| {
            let first_pull = &mut self.partials.entry(partial.digest).or_default().first_pull;
            let (first_kind, first_time) = *first_pull.get_or_insert((partial.kind, now));
            (first_kind == partial.kind
                || partial.kind == HolderKind::Publisher && context.is_network_large()
                || context.poll_deadline(first_time + policy.initial_timeout_ms))
                && self.sent_pulls.insert((partial.digest, holder))
        });
        for (partial, holder) in pulls {
            let id = PartialId { round: schedule.round(), digest: partial.digest };
            context.counters.pull_count += 1;
            context.send_packet(holder, Message::Pull(id).to_packet());
        }
        if let Some(wakeup) = self.requests.get_next_wakeup(now) {
            context.poll_deadline(wakeup);
        }
    }
}
