//! The identity guard of R9: a node accepts one process for each peer, and a process learns from
//! its peers that a newer one has its keys.

use std::{collections::VecDeque, time::Duration};

use slotfin_types::{Bitfield, Membership, NodeIndex};
use ssz_derive::{Decode, Encode};

const MAX_SUPERSEDED_BOOTS: usize = 64;
/// Longer than a session with a dead process can last: the keepalive interval plus the longest
/// stall timeout.
pub const CONTENTION_TIMEOUT: Duration = Duration::from_secs(15);

/// One run of a node's process. Ordered by start time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Boot {
    /// The node's clock when the process started.
    pub start_time_ms: u64,
    /// A random number that is new for each start.
    pub boot_id: u64,
}

/// One side's answer to the other's hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum Verdict {
    /// The connection may proceed.
    Accepted,
    /// The receiver may try again.
    Deferred,
    /// The receiver's boot id is refused permanently.
    Superseded,
}

/// The processes that have presented one peer's identity. Times are on a monotonic clock.
#[derive(Default)]
pub struct BootRegistry {
    /// The accepted process, and when it was first seen.
    current: Option<(Boot, Duration)>,
    /// A process with an earlier start time than `current`, and when it was first seen.
    contender: Option<(Boot, Duration)>,
    superseded: VecDeque<Boot>,
}

impl BootRegistry {
    /// Whether `boot` is the accepted process.
    pub fn is_current(&self, boot: Boot) -> bool {
        self.current.is_some_and(|(current, _)| current == boot)
    }

    /// Decides on `boot`, which TLS proved to be running at some time after `handshake_start`.
    /// `is_connected` says whether the accepted process has a session.
    pub fn admit_boot(
        &mut self,
        boot: Boot,
        handshake_start: Duration,
        now: Duration,
        is_connected: bool,
    ) -> Verdict {
        match self.current {
            Some((current, _)) if current == boot => return Verdict::Accepted,
            // This may be the delayed hello of a process that died before `current` started.
            Some((_, first_seen)) if handshake_start <= first_seen => return Verdict::Deferred,
            _ if self.superseded.contains(&boot) => return Verdict::Superseded,
            Some((current, _)) if boot < current && is_connected => {
                return self.handle_contender(boot, handshake_start, now);
            }
            // With an earlier start time, this is a restart after the clock was set back. The replaced
            // process never returns, because it does not know what `boot` signs.
            Some((current, _)) => self.supersede_boot(current),
            None => {}
        }
        (self.current, self.contender) = (Some((boot, now)), None);
        Verdict::Accepted
    }

    /// `boot` is either an older process, or a restart whose predecessor's session has not timed
    /// out yet. Only in the first case does that session outlast the timeout.
    fn handle_contender(
        &mut self,
        boot: Boot,
        handshake_start: Duration,
        now: Duration,
    ) -> Verdict {
        self.contender.take_if(|(contender, _)| *contender != boot);
        let (_, first_seen) = *self.contender.get_or_insert((boot, now));
        if handshake_start < first_seen + CONTENTION_TIMEOUT {
            return Verdict::Deferred;
        }
        self.supersede_boot(boot);
        Verdict::Superseded
    }

    fn supersede_boot(&mut self, boot: Boot) {
        self.superseded.truncate(MAX_SUPERSEDED_BOOTS - 1);
        self.superseded.push_front(boot);
    }
}

/// Whether the `reporters` that answered [`Verdict::Superseded`] include an honest node: they hold
/// more than a third of stake, and are at least two unless `node` has only one peer.
pub fn is_supersession_proven(
    membership: &Membership,
    node: NodeIndex,
    reporters: &Bitfield,
) -> bool {
    let is_peer = |peer: &NodeIndex| *peer != node && membership.get_node_stake(*peer).0 > 0;
    let peers: Bitfield =
        membership.iter_nodes().filter(is_peer).map(NodeIndex::to_usize).collect();
    let reporters = reporters.intersection(&peers);
    reporters.len() >= peers.len().min(2)
        && membership.exceeds_one_third(membership.sum_node_stake(&reporters))
}

#[cfg(test)]
mod tests {
    use slotfin_types::{ChainSpec, Genesis};

    use super::{Verdict::*, *};

    const EARLY: Boot = Boot { start_time_ms: 1, boot_id: 9 };
    const LATE: Boot = Boot { start_time_ms: 2, boot_id: 3 };

    /// Each step has a boot, its handshake's start and end in seconds, and `is_connected`.
    fn assert_verdicts(steps: &[(Boot, u64, u64, bool, Verdict)]) {
        let mut registry = BootRegistry::default();
        for (index, &(boot, start_s, end_s, is_connected, expected)) in steps.iter().enumerate() {
            let [start, end] = [start_s, end_s].map(Duration::from_secs);
            assert_eq!(
                registry.admit_boot(boot, start, end, is_connected),
                expected,
                "step {index}"
            );
        }
    }

    #[test]
    fn a_later_process_supersedes_an_earlier_one_permanently() {
        assert_verdicts(&[
            (EARLY, 0, 1, false, Accepted),
            (LATE, 2, 3, true, Accepted),
            (EARLY, 4, 5, true, Superseded),
            (EARLY, 90, 91, false, Superseded),
        ]);
    }

    #[test]
    fn an_earlier_process_that_is_seen_second_does_not_displace_the_later_one() {
        assert_verdicts(&[
            (LATE, 0, 1, false, Accepted),
            (EARLY, 2, 3, true, Deferred),
            (EARLY, 20, 21, true, Superseded),
            (LATE, 22, 23, false, Accepted),
        ]);
    }

    #[test]
    fn a_replaced_process_does_not_return_although_its_start_time_is_later() {
        assert_verdicts(&[
            (LATE, 0, 1, false, Accepted),
            (EARLY, 2, 3, false, Accepted),
            (LATE, 4, 5, true, Superseded),
            (EARLY, 6, 7, true, Accepted),
        ]);
    }

    #[test]
    fn a_restart_with_the_clock_set_back_survives_its_predecessors_session_and_hello() {
        assert_verdicts(&[
            (LATE, 0, 1, false, Accepted),
            (EARLY, 3, 4, true, Deferred),
            (EARLY, 5, 6, false, Accepted),
            (LATE, 2, 7, true, Deferred),
            (EARLY, 8, 9, false, Accepted),
        ]);
    }

    #[test]
    #[should_panic(expected = "the older process does not exit")]
    fn known_issue_the_older_process_of_a_node_with_two_thirds_of_stake_exits() {
        let membership = Membership::from_hosts(3, (0..).map(NodeIndex).zip([4, 1, 1]));
        let is_proven = is_supersession_proven(&membership, NodeIndex(0), &(1..3).collect());
        assert!(is_proven, "the older process does not exit");
    }

    #[test]
    fn removed_nodes_count_neither_as_peers_nor_as_reporters() {
        for (stakes, reporters, expected) in
            [(&[(0, 1), (3, 1)][..], &[3][..], true), (&[(0, 1), (2, 1), (3, 2)], &[1, 3], false)]
        {
            let hosts = stakes.iter().map(|&(node, stake)| (NodeIndex(node), stake));
            let (membership, reporters) =
                (Membership::from_hosts(4, hosts), reporters.iter().copied().collect());
            assert_eq!(is_supersession_proven(&membership, NodeIndex(0), &reporters), expected);
        }
    }

    #[test]
    fn neither_one_peer_nor_a_third_of_stake_proves_supersession() {
        let stakes = (0..).map(NodeIndex).zip([20, 40, 15, 15]);
        let spec = ChainSpec::new(Genesis::without_keys(4, stakes)).unwrap();
        for (reporters, expected) in
            [(vec![1], false), (vec![1, 4], false), (vec![2, 3], false), (vec![1, 2], true)]
        {
            let reporters = reporters.into_iter().collect();
            assert_eq!(
                is_supersession_proven(&spec.membership, NodeIndex(0), &reporters),
                expected
            );
        }
    }
}
