//! The receiver's side of loss repair: pulls an announced partial that is still needed and has not
//! arrived after the announcement's timeout.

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
    is_root: bool,
}

/// What this node knows about the partial with one digest.
#[derive(Default)]
struct Availability {
    /// The origins of the received copies. Each counts separately, because it is dropped
    /// unverified if its origin gets blocked.
    copy_origins: BTreeSet<NodeIndex>,
    /// The announcements that a copy made unnecessary are needed again if that copy is dropped.
    announcements: Vec<(NodeIndex, AnnouncedPartial, UnixMs)>,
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

    pub fn add_copy(&mut self, digest: Hash, origin: NodeIndex) {
        self.partials.entry(digest).or_default().copy_origins.insert(origin);
        for is_root in [false, true] {
            self.requests.complete_item(&AnnouncedPartial { digest, is_root }, origin);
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
        let partial = AnnouncedPartial { digest: id.digest, is_root };
        let availability = self.partials.entry(id.digest).or_default();
        availability.announcements.push((announcer, partial, due_time));
        if availability.copy_origins.is_empty() {
            self.requests.add_holder(partial, announcer, due_time);
        }
    }

    /// Sends the pulls that are due: for a root unless `has_root`, and for other partials until
    /// the round is certified.
    pub fn send_due_pulls(&mut self, context: &mut Context, schedule: &Schedule, has_root: bool) {
        self.requests.retain_items(|partial| {
            if partial.is_root { !has_root } else { !schedule.is_certified() }
        });
        let policy = Timing::partial_pull_policy(schedule.plan().get_transit_ms());
        let pulls = self.requests.poll_requests(context.now, &policy, |partial, announcer| {
            self.sent_pulls.insert((partial.digest, announcer))
        });
        for (partial, announcer) in pulls {
            let id = PartialId { round: schedule.round(), digest: partial.digest };
            context.counters.pull_count += 1;
            context.send_packet(announcer, Message::Pull(id).to_packet());
        }
        if let Some(wakeup) = self.requests.get_next_wakeup(context.now) {
            context.poll_deadline(wakeup);
        }
    }
}
