//! L1 to L5 on scripted exchanges. `testing/model` searches the interleavings.

use rand::{Rng as _, SeedableRng as _};
use slotfin_consensus::{
    BootId, DiskCondition, Generation, LeaseProtocol, PermitRefusal, Phase, Position, Report,
    SigningIntent, StoredState,
};
use slotfin_types::{ChainSpec, Epoch, Genesis, Membership, NodeIndex, Round, Slot};
use ssz::Encode as _;

const EMPTY_DISK: StoredState = StoredState {
    epoch: Epoch(0),
    lock_round: Round(0),
    open_slot: Slot(0),
    condition: DiskCondition::Flagged,
};
const GENESIS_DISK: StoredState = StoredState { condition: DiskCondition::Intact, ..EMPTY_DISK };

fn make_vote(source_slot: u64, slot: u64) -> SigningIntent {
    SigningIntent::Vote { source_round: Slot(source_slot).to_vote_round(), slot: Slot(slot) }
}

fn make_proposal(slot: u64) -> SigningIntent {
    SigningIntent::Proposal { epoch: Epoch(0), slot: Slot(slot) }
}

/// Four nodes of equal stake. A process is named by its index in `processes`.
struct Network {
    membership: Membership,
    processes: Vec<(NodeIndex, LeaseProtocol)>,
}

impl Network {
    /// Processes 0 to 3 have recovered at genesis, and hold each other's leases.
    fn new() -> Self {
        let genesis = Genesis::without_keys(4, (0..4).map(|index| (NodeIndex(index), 1)));
        let membership = ChainSpec::new(genesis).expect("the genesis is valid").membership;
        let mut network = Self { membership, processes: Vec::new() };
        for node in 0..4 {
            network.start_process(node, GENESIS_DISK);
        }
        (0..4).for_each(|process| assert!(network.recover(process, &[0, 1, 2, 3])));
        for process in (0..4).chain(0..4) {
            network.challenge_peers(process, &[0, 1, 2, 3]);
        }
        network
    }

    fn start_process(&mut self, node: u32, stored: StoredState) -> usize {
        let (node, process) = (NodeIndex(node), self.processes.len());
        self.processes.push((node, LeaseProtocol::new(node, BootId(process as u64), stored)));
        process
    }

    fn get_process(&mut self, process: usize) -> &mut LeaseProtocol {
        &mut self.processes[process].1
    }

    fn challenge_peers(&mut self, process: usize, peers: &[usize]) {
        let (node, challenge) =
            (self.processes[process].0, self.get_process(process).create_challenge());
        for &peer in peers.iter().filter(|peer| **peer != process) {
            let (peer, protocol) = &mut self.processes[peer];
            let (peer, answer) = (*peer, protocol.answer_challenge(node, challenge));
            self.processes[process].1.record_answer(&self.membership, peer, &answer);
        }
    }

    fn send_reports(&mut self, senders: &[usize], recipient: usize) {
        for &sender in senders {
            let (peer, report) = (self.processes[sender].0, self.processes[sender].1.get_report());
            self.processes[recipient].1.record_report(&self.membership, peer, report);
        }
    }

    fn complete_recovery(&mut self, process: usize) -> bool {
        self.processes[process].1.complete_recovery(&self.membership)
    }

    fn recover(&mut self, process: usize, peers: &[usize]) -> bool {
        self.challenge_peers(process, peers);
        self.challenge_peers(process, peers);
        self.complete_recovery(process)
    }

    fn advance_processes(&mut self, processes: &[usize], lock_slot: u64, open_slot: u64) {
        for &process in processes {
            self.get_process(process).record_lock(Slot(lock_slot).to_vote_round());
            self.get_process(process).open_slot(Slot(open_slot));
        }
    }

    fn find_refusal(&self, process: usize, intent: SigningIntent) -> Option<PermitRefusal> {
        self.processes[process].1.request_permit(&self.membership, intent).err()
    }
}

#[test]
fn report_encoding_is_four_little_endian_integers() {
    let position = Position { lock_round: Round(1), open_slot: Slot(2) };
    let report = Report { position, boot_id: BootId(3), generation: Generation(4) };
    assert_eq!(report.as_ssz_bytes(), [1u64, 2, 3, 4].map(u64::to_le_bytes).concat());
}

#[test]
fn vote_needs_reports_of_its_slot_and_source_but_no_further_exchange() {
    let mut network = Network::new();
    network.advance_processes(&[1, 2], 0, 1);
    network.send_reports(&[1, 2], 0);
    assert_eq!(network.find_refusal(0, make_vote(0, 1)), Some(PermitRefusal::AwaitingOwnPosition));
    network.advance_processes(&[0, 1], 1, 1);
    network.send_reports(&[1], 0);
    assert_eq!(network.find_refusal(0, make_vote(0, 1)), None);
    assert_eq!(network.find_refusal(0, make_vote(1, 1)), Some(PermitRefusal::AwaitingReports));
    network.advance_processes(&[2], 1, 1);
    network.send_reports(&[2], 0);
    assert_eq!(network.find_refusal(0, make_vote(1, 1)), None);
}

#[test]
fn false_lock_does_not_hide_later_reports() {
    let mut network = Network::new();
    let mut report = network.get_process(1).get_report();
    report.position.lock_round = Round(2_000);
    network.processes[0].1.record_report(&network.membership, NodeIndex(1), report);
    network.advance_processes(&[0, 1, 2], 0, 1);
    network.send_reports(&[1, 2], 0);
    assert_eq!(network.find_refusal(0, make_vote(0, 1)), None);
}

#[test]
fn proposal_is_permitted_one_slot_early_only_shortly_after_a_lock() {
    for (lock_slot, open_slot, last_slot) in [(0, 1, 1), (1, 1, 2), (1, 2, 3), (1, 3, 3)] {
        let mut network = Network::new();
        network.advance_processes(&[0, 1, 2], lock_slot, open_slot);
        network.send_reports(&[1, 2], 0);
        assert_eq!(network.find_refusal(0, make_proposal(last_slot)), None);
        assert!(network.find_refusal(0, make_proposal(last_slot + 1)).is_some());
    }
}

#[test]
fn wiped_node_regains_the_position_of_its_votes_and_signs_only_above_it() {
    let mut network = Network::new();
    network.advance_processes(&[0, 1, 2], 4, 5);
    let wiped = network.start_process(0, EMPTY_DISK);
    assert!(!network.recover(wiped, &[1, 2, 3]));
    network.advance_processes(&[wiped], 4, 4);
    assert!(!network.complete_recovery(wiped));
    network.advance_processes(&[wiped], 4, 5);
    assert!(network.complete_recovery(wiped));

    network.advance_processes(&[wiped, 1, 2], 4, 6);
    network.challenge_peers(wiped, &[1, 2]);
    for intent in [make_vote(4, 5), make_vote(3, 6), make_proposal(6)] {
        assert_eq!(network.find_refusal(wiped, intent), Some(PermitRefusal::BelowFloor));
    }
    assert_eq!(network.find_refusal(wiped, make_vote(4, 6)), None);
}

#[test]
fn false_lock_does_not_hide_later_answers_from_a_recovery() {
    let mut network = Network::new();
    let restarted = network.start_process(0, GENESIS_DISK);
    network.challenge_peers(restarted, &[1, 2]);
    let challenge = network.get_process(restarted).create_challenge();
    let mut answer = network.get_process(1).answer_challenge(NodeIndex(0), challenge);
    answer.report.position.lock_round = Round(2_000);
    network.processes[restarted].1.record_answer(&network.membership, NodeIndex(1), &answer);
    network.advance_processes(&[restarted, 1, 2], 0, 1);
    assert!(network.recover(restarted, &[1, 2]));
}

#[test]
fn recovery_needs_two_exchanges_with_an_intact_quorum() {
    let mut network = Network::new();
    let restarted = network.start_process(0, GENESIS_DISK);
    network.challenge_peers(restarted, &[1, 2]);
    assert!(!network.complete_recovery(restarted));

    let wiped = network.start_process(2, EMPTY_DISK);
    assert!(!network.recover(restarted, &[1, wiped]));
    assert!(!network.recover(wiped, &[restarted, 1]));
    assert!(network.recover(wiped, &[restarted, 1, 3]));
    assert!(network.recover(restarted, &[1, wiped]));
}

/// The replacement of node 0 has finalized with nodes 1 and 2. Node 2 is wiped, and hears only the
/// original process of node 0, and node 3, which was down.
#[test]
fn wiped_node_does_not_recover_from_a_replaced_process_and_a_stale_node() {
    let mut network = Network::new();
    let wiped = network.start_process(2, EMPTY_DISK);
    assert!(!network.recover(wiped, &[0, 3]));
}

#[test]
fn disk_of_an_earlier_format_is_intact_once_it_has_an_open_slot() {
    let mut network = Network::new();
    let stored = StoredState { condition: DiskCondition::UnknownOpenSlot, ..EMPTY_DISK };
    let upgraded = network.start_process(0, stored);
    assert!(!network.recover(upgraded, &[1, 2]));
    network.get_process(upgraded).open_slot(Slot(1));
    assert!(network.complete_recovery(upgraded));
}

#[test]
fn two_processes_of_a_node_never_get_permits_for_one_slot() {
    let mut network = Network::new();
    let duplicate = network.start_process(0, GENESIS_DISK);
    assert!(network.recover(duplicate, &[2, 3]));
    network.advance_processes(&[0, duplicate, 1, 2, 3], 0, 1);
    network.challenge_peers(duplicate, &[2, 3]);
    assert_eq!(network.find_refusal(duplicate, make_vote(0, 1)), None);

    network.send_reports(&[1, 2, 3], 0);
    assert_eq!(network.find_refusal(0, make_vote(0, 1)), Some(PermitRefusal::AwaitingNonce));
    network.challenge_peers(0, &[1, 2, 3]);
    network.challenge_peers(0, &[1, 2, 3]);
    assert_eq!(network.find_refusal(0, make_vote(0, 1)), Some(PermitRefusal::AwaitingReports));
}

/// The snapshot has the boot id of the process, so the peers' floors predate its later vote.
#[test]
#[should_panic(expected = "a resumed process gets a second permit for slot 2")]
fn known_issue_a_process_resumed_from_a_memory_snapshot_gets_no_permit_for_a_later_used_slot() {
    let mut network = Network::new();
    let snapshot = network.get_process(0).clone();
    network.advance_processes(&[0, 1, 2, 3], 1, 2);
    network.challenge_peers(0, &[1, 2, 3]);
    assert_eq!(network.find_refusal(0, make_vote(1, 2)), None);

    *network.get_process(0) = snapshot;
    network.advance_processes(&[0], 0, 2);
    (0..2).for_each(|_| network.challenge_peers(0, &[1, 2, 3]));
    let refusal = network.find_refusal(0, make_vote(0, 2));
    assert!(refusal.is_some(), "a resumed process gets a second permit for slot 2");
}

/// The first process recovers with nodes 1 and 2. The second then votes in the next epoch with nodes
/// 2 and 3, before node 3 answers the first.
#[test]
fn two_processes_of_a_node_never_get_permits_for_one_slot_after_a_handover() {
    let mut network = Network::new();
    let [first, second] = [0, 0].map(|node| network.start_process(node, GENESIS_DISK));
    assert!(network.recover(first, &[1, 2]));
    let anchor_round = Epoch(1).to_anchor_round();
    for process in [first, second, 1, 2, 3] {
        network.get_process(process).enter_epoch(Epoch(1));
        network.get_process(process).record_lock(anchor_round);
    }
    (1..4).for_each(|peer| assert!(network.recover(peer, &[1, 2, 3])));
    assert!(network.recover(first, &[1, 2]) && network.recover(second, &[2, 3]));
    network.advance_processes(&[first, second, 1, 2, 3], 0, 1);
    let intent = SigningIntent::Vote { source_round: anchor_round, slot: Slot(1) };
    for (process, peers, expected) in
        [(second, [2, 3], None), (first, [1, 3], Some(PermitRefusal::AwaitingReports))]
    {
        network.challenge_peers(process, &peers);
        network.challenge_peers(process, &peers);
        assert_eq!(network.find_refusal(process, intent), expected);
    }
}

#[test]
fn peer_that_keeps_restarting_delays_a_signature_by_one_exchange() {
    let mut network = Network::new();
    let restart_peer = |network: &mut Network| {
        let process = network.start_process(3, GENESIS_DISK);
        network.challenge_peers(process, &[0, 1, 2]);
    };
    restart_peer(&mut network);
    network.advance_processes(&[0, 1, 2], 0, 1);
    network.send_reports(&[1, 2], 0);
    assert_eq!(network.find_refusal(0, make_vote(0, 1)), Some(PermitRefusal::AwaitingNonce));
    restart_peer(&mut network);
    network.advance_processes(&[1, 2], 1, 1);
    network.challenge_peers(0, &[1, 2]);
    assert_eq!(network.find_refusal(0, make_vote(0, 1)), None);
}

#[test]
fn process_recovers_in_each_epoch_until_it_has_finalized_a_slot_after_its_floor() {
    let mut network = Network::new();
    network.advance_processes(&[0, 1, 2, 3], 2, 3);
    let wiped = network.start_process(0, EMPTY_DISK);
    network.advance_processes(&[wiped], 2, 3);
    assert!(network.recover(wiped, &[1, 2, 3]));
    let process = network.get_process(wiped);
    process.record_lock(Slot(4).to_vote_round());
    assert!(!process.become_ready(Slot(3).to_vote_round(), false));
    assert!(!process.become_ready(Slot(4).to_vote_round(), true));

    let mut ready_process = process.clone();
    assert!(ready_process.become_ready(Slot(4).to_vote_round(), false));
    ready_process.enter_epoch(Epoch(1));
    assert!(matches!(ready_process.phase(), Phase::Ready { .. }));
    assert_eq!(ready_process.stored_state().condition, DiskCondition::Intact);

    process.enter_epoch(Epoch(1));
    process.record_lock(Epoch(1).to_anchor_round());
    assert!(!process.is_intact());
    assert!(!network.recover(wiped, &[1, 2, 3]), "answers of epoch 0 counted in epoch 1");
}

#[test]
fn watched_intent_has_the_result_of_a_scan() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut results = std::collections::HashSet::new();
    for _ in 0..200 {
        let mut network = Network::new();
        let intent = make_vote(1, 2);
        network.advance_processes(&[0], 1, 2);
        network.processes[0].1.watch_intent(&network.membership, intent);
        for _ in 0..40 {
            let peer = rng.random_range(1..network.processes.len());
            match rng.random_range(0..8) {
                0 => {
                    let process = network.start_process(rng.random_range(1..4), GENESIS_DISK);
                    network.recover(process, &[0, 1, 2, 3]);
                }
                1 | 2 => network.advance_processes(&[peer], 1, rng.random_range(1..3)),
                3 | 4 => network.send_reports(&[peer], 0),
                _ => network.challenge_peers(0, &[peer, 1]),
            }
            let mut unwatched = network.processes[0].1.clone();
            (3..6).for_each(|slot| unwatched.watch_intent(&network.membership, make_vote(1, slot)));
            let refusal = network.find_refusal(0, intent);
            assert_eq!(refusal, unwatched.request_permit(&network.membership, intent).err());
            results.insert(refusal);
        }
    }
    assert_eq!(results.len(), 3, "{results:?}");
}
