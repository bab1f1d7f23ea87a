//! Lets the peers that download the same data from a holder with a full uplink serve each other.
//!
//! The requesters of one part form a binary tree in their order of arrival. The holder serves its
//! root, and redirects each other requester to its parent.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroU32,
};

use slotfin_types::{NodeIndex, Timing, UnixMs, Uplinks};

use crate::message::{Redirect, Request};

/// The parts whose requesters are remembered, and the requesters of each.
const MAX_PART_COUNT: usize = 1_024;
const MAX_REQUESTER_COUNT: usize = 1_024;
/// Answers can count on this fraction of the uplink.
const UPLINK_SHARE_DIVISOR: u64 = 2;

#[derive(Default)]
pub(crate) struct RedirectTable {
    /// `None` while the uplink has never been full.
    upload_mbit_s: Option<NonZeroU32>,
    /// The upload time of the queued answers, as of `update_time`.
    backlog_us: u64,
    update_time: UnixMs,
    requesters: BTreeMap<Request, Vec<NodeIndex>>,
    /// The keys of `requesters`, oldest first.
    requests: VecDeque<Request>,
}

impl RedirectTable {
    pub fn set_upload_rate(&mut self, mbit_s: Option<NonZeroU32>) {
        self.upload_mbit_s = mbit_s;
    }

    fn drain_backlog(&mut self, now: UnixMs) {
        let elapsed_ms = now.abs_diff(std::mem::replace(&mut self.update_time, now));
        self.backlog_us = self.backlog_us.saturating_sub(elapsed_ms.saturating_mul(1_000));
    }

    /// The time in milliseconds within which the queued answers leave. Votes go first, and on a
    /// limited uplink their plan may take half of a slot.
    fn predict_delay_ms(&self, timing: Timing) -> u64 {
        let is_limited = Uplinks::is_rate_limited(self.upload_mbit_s);
        self.backlog_us / 1_000 + if is_limited { timing.slot_ms() / 2 } else { 0 }
    }

    /// Returns the time in milliseconds until the answer has left.
    pub fn record_upload(&mut self, now: UnixMs, timing: Timing, byte_count: u64) -> u64 {
        self.drain_backlog(now);
        let duration_us =
            self.upload_mbit_s.map_or(0, |mbit_s| 8 * byte_count / u64::from(mbit_s.get()));
        self.backlog_us =
            (self.backlog_us + UPLINK_SHARE_DIVISOR * duration_us).min(1_000 * timing.slot_ms());
        self.predict_delay_ms(timing)
    }

    /// Records that `sender` needs the part of `request`. `None` means that this node serves it.
    pub fn route_request(
        &mut self,
        now: UnixMs,
        timing: Timing,
        sender: NodeIndex,
        request: Request,
    ) -> Option<Redirect> {
        self.drain_backlog(now);
        if !self.requesters.contains_key(&request) {
            self.requests.push_back(request);
        }
        if self.requests.len() > MAX_PART_COUNT {
            self.requesters.remove(&self.requests.pop_front()?);
        }
        let requesters = self.requesters.entry(request).or_default();
        if requesters.contains(&sender) || requesters.len() == MAX_REQUESTER_COUNT {
            return None;
        }
        requesters.push(sender);
        let (peer, backlog_ms) =
            (requesters[(requesters.len() / 2).checked_sub(1)?], self.backlog_us / 1_000);
        let timeout_ms = timing.redirect_timeout_ms(self.predict_delay_ms(timing));
        (backlog_ms >= timing.redirect_backlog_ms()).then_some(Redirect {
            request,
            peer,
            timeout_ms,
        })
    }
}
