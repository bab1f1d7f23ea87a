//! The identity guard of R9: a node accepts one process for each peer, and a process learns from
//! its peers that a newer one has its keys.

use std::{collections::VecDeque, time::Duration};

use slotfin_types::{Bitfield, Membership, NodeIndex};
use ssz_derive::{Decode, Encode};

const MAX_SUPERSEDED_BOOTS: usize = 64;
/// Longer than a session with a dead process can last: the keepalive interval plus the longest
/// stall timeout.
pub const CONTENTION_TIMEOUT: Duration = Duration::from_secs(15);

/// The latest start time that a process on a restored directory reports until it is ready. It is in
/// 2004, so before every real start.
pub const MAX_RESTORED_START_TIME_MS: u64 = 1 << 40;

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
    /// Another process of the receiver's node is accepted in its place.
    Superseded,
}

/// The process that a registry accepts, as of its first accepted hello.
#[derive(Clone, Copy)]
struct AcceptedProcess {
    boot: Boot,
    uptime: Duration,
    handshake_start: Duration,
    first_seen: Duration,
}

impl AcceptedProcess {
    /// An upper bound on its uptime at `now`. Every later process has a smaller uptime.
    fn get_max_uptime(self, now: Duration) -> Duration {
        self.uptime + now.saturating_sub(self.handshake_start)
    }
}

/// The processes that have presented one peer's identity. Times are on a monotonic clock.
#[derive(Default)]
pub struct BootRegistry {
    current: Option<AcceptedProcess>,
    /// A process with an earlier start time than `current`, and when it was first seen.
    contender: Option<(Boot, Duration)>,
    superseded: VecDeque<Boot>,
}

impl BootRegistry {
    /// Whether `boot` is the accepted process.
    pub fn is_current(&self, boot: Boot) -> bool {
        self.current.is_some_and(|current| current.boot == boot)
    }

    /// Decides on `boot`, which TLS proved to be running at some time after `handshake_start`.
    /// `uptime` is its age then, on its own monotonic clock. `is_connected` says whether the accepted
    /// process has a session.
    pub fn admit_boot(
        &mut self,
        boot: Boot,
        uptime: Duration,
        handshake_start: Duration,
        now: Duration,
        is_connected: bool,
    ) -> Verdict {
        match self.current {
            Some(current) if current.boot == boot => return Verdict::Accepted,
            // This may be the delayed hello of a process that died before `current` started.
            Some(current) if handshake_start <= current.first_seen => return Verdict::Deferred,
            // A refusal ends with the session of the accepted process, which may have been the older
            // one. Leases keep two processes from conflicting, in whichever order they are accepted.
            _ if is_connected && self.superseded.contains(&boot) => return Verdict::Superseded,
            // The uptime shows that this is no restart. It is not trusted alone, because the local
            // monotonic clock stops while the machine is suspended.
            Some(current) if boot < current.boot && uptime > current.get_max_uptime(now) => {
                self.supersede_boot(boot);
                return Verdict::Superseded;
            }
            Some(current) if boot < current.boot && is_connected => {
                return self.handle_contender(boot, handshake_start, now);
            }
            // With an earlier start time, this is a restart after the clock was set back.
            Some(current) => self.supersede_boot(current.boot),
            None => {}
        }
        self.current = Some(AcceptedProcess { boot, uptime, handshake_start, first_seen: now });
        self.contender = None;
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
        self.superseded.retain(|superseded| *superseded != boot);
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

    /// Each step has a boot, its handshake's start and end in seconds, and `is_connected`. The
    /// uptimes are 0, so they order no processes.
    fn assert_verdicts(steps: &[(Boot, u64, u64, bool, Verdict)]) {
        let mut registry = BootRegistry::default();
        for (index, &(boot, start_s, end_s, is_connected, expected)) in steps.iter().enumerate() {
            let [start, end] = [start_s, end_s].map(Duration::from_secs);
            assert_eq!(
                registry.admit_boot(boot, Duration::ZERO, start, end, is_connected),
                expected,
                "step {index}"
            );
        }
    }

    /// Each step has a boot, and its uptime and its handshake's start and end in seconds. The accepted
    /// process has no session.
    fn list_verdicts<const N: usize>(steps: [(Boot, u64, u64, u64); N]) -> [Verdict; N] {
        let mut registry = BootRegistry::default();
        steps.map(|(boot, uptime_s, start_s, end_s)| {
            let [uptime, start, end] = [uptime_s, start_s, end_s].map(Duration::from_secs);
            registry.admit_boot(boot, uptime, start, end, false)
        })
    }

    #[test]
    fn a_process_with_a_longer_uptime_does_not_displace_the_disconnected_later_one() {
        assert_eq!(
            list_verdicts([
                (LATE, 50, 0, 1),
                (EARLY, 62, 10, 11),
                (LATE, 70, 20, 21),
                (EARLY, 82, 30, 31)
            ]),
            [Accepted, Superseded, Accepted, Superseded]
        );
    }

    /// The hello of `LATE` was sent at time 0 and read at 100. `EARLY` started at time 1.
    #[test]
    fn a_restart_with_the_clock_set_back_is_accepted_however_late_the_hellos_are_read() {
        assert_eq!(list_verdicts([(LATE, 0, 0, 100), (EARLY, 199, 101, 200)]), [Accepted; 2]);
    }

    /// The registry's machine was suspended for an hour between the two handshakes.
    #[test]
    fn a_later_start_time_is_accepted_with_any_uptime() {
        assert_eq!(list_verdicts([(EARLY, 5, 0, 1), (LATE, 3_000, 2, 3)]), [Accepted; 2]);
    }

    /// The machine of `EARLY` was suspended at an uptime of 40 s, before `LATE` started.
    const SUSPENDED_ORIGINAL_STEPS: [(Boot, u64, u64, u64); 3] =
        [(LATE, 50, 0, 1), (EARLY, 40, 10, 11), (LATE, 70, 20, 21)];

    #[test]
    fn a_replacement_is_accepted_again_once_the_process_of_a_suspended_machine_has_no_session() {
        assert_eq!(list_verdicts(SUSPENDED_ORIGINAL_STEPS), [Accepted; 3]);
    }

    #[test]
    #[should_panic(expected = "the running original displaces its replacement")]
    fn known_issue_a_replacement_is_accepted_while_the_process_of_a_suspended_machine_runs() {
        let mut registry = BootRegistry::default();
        let verdicts = SUSPENDED_ORIGINAL_STEPS.map(|(boot, uptime_s, start_s, end_s)| {
            let [uptime, start, end] = [uptime_s, start_s, end_s].map(Duration::from_secs);
            let is_original_connected = registry.is_current(EARLY);
            registry.admit_boot(boot, uptime, start, end, is_original_connected)
        });
        assert_eq!(verdicts[2], Accepted, "the running original displaces its replacement");
    }

    #[test]
    fn a_restart_of_a_refused_replacement_is_accepted_and_supersedes_the_original() {
        let [first, second, third] = SUSPENDED_ORIGINAL_STEPS;
        let restart = Boot { start_time_ms: 3, boot_id: 5 };
        let [.., restart_verdict, original_verdict] =
            list_verdicts([first, second, third, (restart, 0, 30, 31), (EARLY, 70, 40, 41)]);
        assert_eq!([restart_verdict, original_verdict], [Accepted, Superseded]);
    }

    #[test]
    fn a_later_process_supersedes_an_earlier_one_while_it_has_a_session() {
        assert_verdicts(&[
            (EARLY, 0, 1, false, Accepted),
            (LATE, 2, 3, true, Accepted),
            (EARLY, 4, 5, true, Superseded),
            (EARLY, 90, 91, true, Superseded),
            (EARLY, 92, 93, false, Accepted),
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
