//! The receiver's side of loss repair: pulls an announced partial that is still needed and has not
//! arrived after the announcement's timeout.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::{Bitfield, Hash, NodeIndex, UnixMs};

use crate::{
    context::Context,
    message::{Announcement, Message},
};

const MAX_PULL_TIMEOUT_MS: u16 = 2_000;

struct Pull {
    announcer: NodeIndex,
    announcement: Announcement,
    due_time: UnixMs,
}

#[derive(Default)]
pub(super) struct Repair {
    /// The digests and origins of the received packets that carry partials. Each origin's copy
    /// counts separately, because it is dropped unverified if that origin gets blocked.
    copies: BTreeSet<(Hash, NodeIndex)>,
    pending_pulls: Vec<Pull>,
    /// The pulls that a received copy made unnecessary.
    satisfied_pulls: Vec<Pull>,
    /// For each pulled digest, the time of the first pull and the nodes that were asked.
    requests: BTreeMap<Hash, (UnixMs, Bitfield)>,
}

impl Repair {
    pub fn has_copy(&self, digest: Hash, origin: NodeIndex) -> bool {
        self.copies.contains(&(digest, origin))
    }

    pub fn add_copy(&mut self, digest: Hash, origin: NodeIndex) {
        self.copies.insert((digest, origin));
    }

    pub fn remove_copy(&mut self, digest: Hash, origin: NodeIndex) {
        self.copies.remove(&(digest, origin));
        self.pending_pulls.append(&mut self.satisfied_pulls);
    }

    pub fn add_announcement(
        &mut self,
        now: UnixMs,
        announcer: NodeIndex,
        announcement: Announcement,
    ) {
        let due_time = now + u64::from(announcement.timeout_ms.min(MAX_PULL_TIMEOUT_MS));
        self.pending_pulls.push(Pull { announcer, announcement, due_time });
    }

    /// Sends the pulls that are due. Many nodes can announce one partial: one of them is asked at
    /// first, and twice as many after each `retry_ms`.
    pub fn send_due_pulls(
        &mut self,
        context: &mut Context,
        retry_ms: u64,
        is_needed: impl Fn(&Announcement) -> bool,
    ) {
        let has_copy = |pull: &mut Pull| {
            let digest = pull.announcement.id.digest;
            self.copies.range((digest, NodeIndex(0))..).next().is_some_and(|copy| copy.0 == digest)
        };
        self.satisfied_pulls.extend(self.pending_pulls.extract_if(.., has_copy));
        self.pending_pulls.retain(|Pull { announcer, announcement, due_time }| {
            if !is_needed(announcement) {
                return false;
            }
            if !context.poll_deadline(*due_time) {
                return true;
            }
            let request = self.requests.entry(announcement.id.digest);
            let (first_time, asked_nodes) = request.or_insert((context.now, Bitfield::default()));
            let retry_count = u64::from((asked_nodes.len() + 1).ilog2());
            let is_due = context.poll_deadline(*first_time + retry_count * retry_ms);
            if is_due && asked_nodes.insert(announcer.to_usize()) {
                context.counters.pull_count += 1;
                context.send_packet(*announcer, Message::Pull(announcement.id).to_packet());
            }
            !is_due
        });
    }
}
