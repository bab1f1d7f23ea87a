//! When a collector sends a digest, and when a node repairs what no digest has brought.

use slotfin_types::{Bitfield, UnixMs};

use crate::context::Context;

/// How long a statement waits for further ones of its row.
const FLUSH_DELAY_MS: u64 = 50;
/// After this many digests of an exchange that wait doubles with each, up to the maximum. Otherwise a
/// late round, whose statements arrive one by one, would cost the most packets.
const PROMPT_DIGEST_COUNT: u32 = 2;
const MAX_FLUSH_DOUBLING_COUNT: u32 = 2;
/// How long repair waits for half of the row. Until then, the other rows are probably late too.
const MAX_ROW_WAIT_PERIODS: u64 = 10;
const MIN_PULL_PERIOD_MS: u64 = 60;
const PULL_COUNT: u32 = 8;

/// It grows with the time to verify all statements, or a late statement would count as withheld, and
/// the direct requests would delay the next ones.
fn get_pull_period_ms(context: &Context) -> u64 {
    MIN_PULL_PERIOD_MS.max(context.timing().exchange_ms(context.membership().node_count()) / 5)
}

/// How long after its vote a node still expects the statements of live hosts: a flush and a pull.
pub(super) fn get_survey_delay_ms(context: &Context) -> u64 {
    FLUSH_DELAY_MS + get_pull_period_ms(context)
}

/// The statements of the row that this node has yet to pass on.
#[derive(Default)]
pub(super) struct Outbox {
    signers: Bitfield,
    due_time: Option<UnixMs>,
    digest_count: u32,
}

impl Outbox {
    /// `is_milestone` if the statement completes the row, or the share of it that a quorum needs.
    pub fn add_signer(&mut self, now: UnixMs, signer: usize, is_milestone: bool) {
        self.signers.insert(signer);
        let doubling_count =
            self.digest_count.saturating_sub(PROMPT_DIGEST_COUNT).min(MAX_FLUSH_DOUBLING_COUNT);
        let delay_ms = if is_milestone { 0 } else { FLUSH_DELAY_MS << doubling_count };
        self.due_time = self.due_time.into_iter().chain([now + delay_ms]).min();
    }

    pub fn due_time(&self) -> Option<UnixMs> {
        self.due_time
    }

    pub fn take_signers(&mut self) -> Bitfield {
        (self.due_time, self.digest_count) = (None, self.digest_count + 1);
        std::mem::take(&mut self.signers)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RepairStep {
    /// Asks a few hosts of the row, each of which has other collectors.
    Pull { attempt_index: u32 },
    /// Asks the missing hosts themselves, which no third node can prevent.
    RequestDirectly,
}

/// The steps after a statement of this node.
#[derive(Clone, Copy)]
pub(super) struct RepairSchedule {
    /// When the other rows have probably made their statements.
    start_time: UnixMs,
    /// The first value of `start_time`, which bounds all waits.
    max_start_time: UnixMs,
    /// When a digest last brought a new statement.
    arrival_time: UnixMs,
    period_ms: u64,
    attempt_index: u32,
}

impl RepairSchedule {
    pub fn new(context: &Context) -> Self {
        let period_ms = get_pull_period_ms(context);
        let start_time = context.now() + MAX_ROW_WAIT_PERIODS * period_ms;
        Self {
            start_time,
            max_start_time: start_time,
            arrival_time: 0,
            period_ms,
            attempt_index: 0,
        }
    }

    pub fn record_half_of_row(&mut self, now: UnixMs) {
        self.start_time = self.start_time.min(now);
    }

    pub fn record_arrival(&mut self, now: UnixMs) {
        self.arrival_time = now;
    }

    /// `None` after the last step. While digests bring statements, the missing hosts are probably late,
    /// and each would get a direct request from every node when it has the least time.
    pub fn get_due_time(self, hop_ms: u64) -> Option<UnixMs> {
        let delay_ms = hop_ms + self.period_ms * u64::from(self.attempt_index + 1);
        let start_time = match self.attempt_index {
            ..PULL_COUNT => self.start_time,
            PULL_COUNT => self.arrival_time.clamp(self.start_time, self.max_start_time),
            _ => return None,
        };
        Some(start_time + delay_ms)
    }

    pub fn take_step(&mut self) -> RepairStep {
        let attempt_index = self.attempt_index;
        self.attempt_index += 1;
        match attempt_index {
            ..PULL_COUNT => RepairStep::Pull { attempt_index },
            _ => RepairStep::RequestDirectly,
        }
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::{ChainSpec, Genesis, NodeIndex};

    use super::*;

    fn find_request_time(node_count: usize, arrival_time: UnixMs) -> UnixMs {
        let hosts = (0..node_count as u32).map(|index| (NodeIndex(index), 1));
        let spec = ChainSpec::new(Genesis::without_keys(node_count, hosts)).unwrap();
        let mut schedule = RepairSchedule::new(&Context::new(spec.into(), NodeIndex(0), 0));
        schedule.record_half_of_row(0);
        schedule.record_arrival(arrival_time);
        let steps = std::iter::from_fn(|| Some((schedule.get_due_time(0)?, schedule.take_step())));
        let (time, step) = steps.last().unwrap();
        assert_eq!(step, RepairStep::RequestDirectly);
        time
    }

    #[test]
    fn direct_requests_wait_longer_in_a_network_of_over_a_thousand_nodes() {
        let times = [200, 1_000, 4_096].map(|node_count| find_request_time(node_count, 0));
        assert_eq!(times, [540, 540, 1_836]);
    }

    #[test]
    fn faulty_collectors_cannot_postpone_the_direct_requests_beyond_the_wait_for_the_row() {
        let times = [100, 600, 1_100].map(|arrival_time| find_request_time(1_000, arrival_time));
        assert_eq!(times, [640, 1_140, 1_140]);
    }
}
