//! Pre-votes and lock reports in a network that is large enough for digests.

use rand::{SeedableRng as _, seq::IndexedRandom as _};
use slotfin_consensus::{BootId, Generation, PreVoteList, Report, rank_proposers};
use slotfin_types::*;
use ssz::Decode as _;

use super::{
    fuzz::mutate_packet,
    harness::{Harness, SLOT, SLOT_START_MS},
};
use crate::{
    ReplicaInput, ReplicaOutput,
    message::{ControlMessage, Digest, DigestPull, Status},
};

const NODE_COUNT: usize = 200;
/// Nine rows of 22 or 23 hosts.
const ROW_COUNT: u32 = 9;
const ROUND: Round = Round(2 * SLOT.0);

/// A replica that has just pre-voted the genesis block, among peers that send no pre-votes.
fn start_pre_vote(node_count: usize) -> Harness {
    let mut harness = Harness::start_in_network(node_count, node_count - 1);
    harness.are_peers_pre_voting = false;
    let pre_vote_time = SLOT_START_MS + Timing::DEFAULT.head_pre_vote_offset_ms();
    harness.run_until(pre_vote_time - 10);
    harness.exchange_nonces();
    harness.outputs.clear();
    harness.run_until(pre_vote_time);
    harness
}

impl Harness {
    /// The hosts of the replica's row or of the other rows, without the replica.
    fn list_hosts(&self, is_in_row: bool) -> Vec<NodeIndex> {
        let node = self.replica.context.node();
        let peers = (0..NODE_COUNT as u32).map(NodeIndex).filter(|peer| *peer != node);
        peers.filter(|peer| (peer.0 % ROW_COUNT == node.0 % ROW_COUNT) == is_in_row).collect()
    }

    fn get_report(&self) -> Report {
        self.get_peer_status().unwrap().get_report()
    }

    /// The pre-votes of `signers` for the genesis block, each with `report`.
    fn create_digest(&self, signers: &[NodeIndex], report: Report) -> Digest {
        let roots = vec![self.replica.context.spec().genesis_header.compute_root()];
        self.sign_digest(ROUND, PreVoteList { roots, is_final: false }, signers, report)
    }

    fn pass_message(&mut self, peer: NodeIndex, message: ControlMessage) {
        self.pass_input(ReplicaInput::Packet(peer, Packet::new(Topic::Control, SLOT, &message)));
    }

    /// Removes the sent messages, and returns those for which `select_value` has a value.
    fn take_messages<T>(
        &mut self,
        select_value: impl Fn(ControlMessage) -> Option<T>,
    ) -> Vec<(Vec<NodeIndex>, T)> {
        let sends = self.outputs.extract_if(.., |output| matches!(output, ReplicaOutput::Send(_)));
        let decode_output = |output| {
            let ReplicaOutput::Send(Outgoing { recipients, packet }) = output else { return None };
            Some((recipients, select_value(ControlMessage::from_ssz_bytes(&packet.body).ok()?)?))
        };
        sends.filter_map(decode_output).collect()
    }
}

fn list_signers(message: ControlMessage) -> Option<Vec<NodeIndex>> {
    let ControlMessage::Digest(digest) = message else { return None };
    let reports = digest.sections.into_iter().flat_map(|section| section.reports);
    Some(reports.map(|signed| signed.signer).collect())
}

fn select_pre_vote(message: ControlMessage) -> Option<usize> {
    let ControlMessage::PreVote(message) = message else { return None };
    Some(message.list.roots.len())
}

#[test]
fn a_pre_vote_goes_to_all_peers_of_131_hosts_and_otherwise_to_the_row() {
    let messages = start_pre_vote(131).take_messages(select_pre_vote);
    assert_eq!(Vec::from_iter(messages.iter().map(|(recipients, _)| recipients.len())), [130]);
    assert_eq!(start_pre_vote(132).take_messages(select_pre_vote), []);
    let mut harness = start_pre_vote(NODE_COUNT);
    let expected = [(harness.list_hosts(true), vec![harness.replica.context.node()])];
    assert_eq!(harness.take_messages(list_signers), expected);
}

#[test]
fn a_collector_passes_on_its_row_at_the_share_of_a_quorum_and_when_it_is_complete() {
    let mut harness = start_pre_vote(NODE_COUNT);
    harness.outputs.clear();
    let (row, others) = (harness.list_hosts(true), harness.list_hosts(false));
    for peer in &row {
        let digest = harness.create_digest(&[*peer], harness.get_report());
        harness.pass_message(*peer, ControlMessage::Digest(digest));
    }
    let [(recipients, first), (later_recipients, second)] =
        &harness.take_messages(list_signers)[..]
    else {
        panic!("expected two digests");
    };
    assert_eq!(first.len() + second.len(), row.len() + 1);
    assert!((15..=17).contains(&first.len()), "{first:?}");
    assert_eq!(recipients, later_recipients);
    assert!(recipients.len() < 20 && recipients.iter().all(|peer| others.contains(peer)));
}

#[test]
fn a_quorum_of_signed_pre_votes_from_one_collector_permits_the_vote() {
    let mut harness = start_pre_vote(NODE_COUNT);
    let signers = harness.list_hosts(false);
    for (signers, expected_votes) in [(&signers[..132], &[][..]), (&signers[132..133], &[(0, 4)])] {
        let digest = harness.create_digest(signers, harness.get_report());
        harness.pass_message(signers[0], ControlMessage::Digest(digest));
        assert_eq!(harness.list_signed_votes(), expected_votes);
    }
}

#[test]
fn a_signed_report_counts_only_for_the_lease_of_its_own_process() {
    for (boot_id, expected_count) in [(BootId(0), 150), (BootId(1), 0)] {
        let mut harness = start_pre_vote(NODE_COUNT);
        let (signers, mut report) = (harness.list_hosts(false), harness.get_report());
        (report.boot_id, report.position.lock_round) = (boot_id, Round(2));
        let digest = harness.create_digest(&signers[..150], report);
        harness.pass_message(signers[0], ControlMessage::Digest(digest));
        let intent = slotfin_consensus::SigningIntent::Vote { source_round: Round(2), slot: SLOT };
        assert_eq!(harness.replica.leases.list_reporters(intent).len(), expected_count);
    }
}

#[test]
fn a_digest_with_any_changed_field_counts_for_nothing_and_blocks_its_sender() {
    let changes: [fn(&mut Digest); 10] = [
        |digest| digest.round = Round(ROUND.0 + 2),
        |digest| digest.round = Round(ROUND.0 + 1),
        |digest| digest.sections[0].list.roots[0].0[0] ^= 1,
        |digest| digest.sections[0].list.is_final = true,
        |digest| digest.sections[0].reports.swap(0, 1),
        |digest| digest.sections[0].reports[1].signer.0 = 199,
        |digest| digest.sections[0].reports[1].report.boot_id = BootId(1),
        |digest| digest.sections[0].reports[1].report.generation = Generation(1),
        |digest| digest.sections[0].reports[1].report.position.lock_round = Round(2),
        |digest| digest.sections[0].reports[1].report.position.open_slot = SLOT + 1,
    ];
    for (index, change_digest) in changes.into_iter().enumerate() {
        let mut harness = start_pre_vote(NODE_COUNT);
        let peers = harness.list_hosts(false);
        let valid = harness.create_digest(&peers[..2], harness.get_report());
        let mut forged = valid.clone();
        change_digest(&mut forged);
        for (sender, digest, expected_count) in
            [(peers[5], forged, 0), (peers[5], valid.clone(), 0), (peers[6], valid, 2)]
        {
            harness.pass_message(sender, ControlMessage::Digest(digest));
            assert_eq!(harness.replica.count_verified_reports(), expected_count, "change {index}");
        }
        harness.run_until(harness.replica.context.now() + 20);
        assert!(!harness.replica.detector.live_nodes().contains(peers[5].to_usize()));
    }
}

#[test]
fn only_a_host_of_the_row_can_pull_a_statement_and_only_once() {
    let mut harness = start_pre_vote(NODE_COUNT);
    let (row, others) = (harness.list_hosts(true), harness.list_hosts(false));
    let digest = harness.create_digest(&others[..3], harness.get_report());
    harness.pass_message(others[0], ControlMessage::Digest(digest));
    harness.outputs.clear();
    let signers: Bitfield = others[1..5].iter().map(|peer| peer.to_usize()).collect();
    for (peer, min_version) in [(others[0], 0), (row[0], 1), (row[1], 0), (row[1], 0)] {
        let pull = DigestPull { round: ROUND, min_version, signers: signers.clone() };
        harness.pass_message(peer, ControlMessage::DigestPull(pull));
    }
    assert_eq!(harness.take_messages(list_signers), [(vec![row[1]], others[1..3].to_vec())]);
}

#[test]
fn a_node_without_a_quorum_pulls_from_its_row_and_then_asks_the_missing_hosts() {
    let mut harness = start_pre_vote(NODE_COUNT);
    let (row, others) = (harness.list_hosts(true), harness.list_hosts(false));
    let digest = harness.create_digest(&row, harness.get_report());
    harness.pass_message(row[0], ControlMessage::Digest(digest));
    harness.run_until(harness.replica.context.now() + 600);
    let mut requests = harness.take_messages(|message| match message {
        ControlMessage::DigestPull(pull) => Some(Some(pull.signers.len())),
        ControlMessage::DirectRequest(ROUND) => Some(None),
        _ => None,
    });
    assert_eq!(requests.pop(), Some((others.clone(), None)));
    assert!(requests.iter().all(|(_, signer_count)| *signer_count == Some(others.len())));
    let asked_peers = requests.into_iter().flat_map(|(recipients, _)| recipients);
    let asked_peers = std::collections::BTreeSet::from_iter(asked_peers);
    assert!(asked_peers.len() == 16 && asked_peers.iter().all(|peer| row.contains(peer)));
}

fn select_direct_request(message: ControlMessage) -> Option<()> {
    matches!(message, ControlMessage::DirectRequest(ROUND)).then_some(())
}

#[test]
fn statements_that_arrive_one_by_one_take_few_digests() {
    let mut harness = start_pre_vote(NODE_COUNT);
    harness.outputs.clear();
    let row = harness.list_hosts(true);
    for peer in &row {
        harness.run_until(harness.replica.context.now() + 60);
        let digest = harness.create_digest(&[*peer], harness.get_report());
        harness.pass_message(*peer, ControlMessage::Digest(digest));
    }
    let digests = harness.take_messages(list_signers);
    assert!(digests.len() <= 10, "{digests:?}");
    assert_eq!(digests.iter().map(|(_, signers)| signers.len()).sum::<usize>(), row.len() + 1);
}

#[test]
fn an_arriving_statement_postpones_the_direct_requests() {
    let mut harness = start_pre_vote(NODE_COUNT);
    let (row, others) = (harness.list_hosts(true), harness.list_hosts(false));
    for (signers, duration_ms, expected_count) in
        [(&row[..], 200, 0), (&others[..1], 520, 0), (&others[..1], 20, 1)]
    {
        let digest = harness.create_digest(signers, harness.get_report());
        harness.pass_message(row[0], ControlMessage::Digest(digest));
        harness.run_until(harness.replica.context.now() + duration_ms);
        assert_eq!(harness.take_messages(select_direct_request).len(), expected_count);
    }
}

#[test]
fn a_node_that_has_voted_sends_no_direct_request() {
    let mut harness = start_pre_vote(NODE_COUNT);
    let mut signers = [harness.list_hosts(true), harness.list_hosts(false)].concat();
    signers.truncate(NODE_COUNT - 10);
    signers.sort_unstable();
    let digest = harness.create_digest(&signers, harness.get_report());
    harness.pass_message(signers[0], ControlMessage::Digest(digest));
    assert_eq!(harness.list_signed_votes(), [(0, 4)]);
    harness.run_until(harness.replica.context.now() + 1_150);
    assert_eq!(harness.take_messages(select_direct_request), []);
}

#[test]
fn a_new_job_time_goes_to_all_peers_of_131_hosts_and_otherwise_to_the_next_proposers() {
    for (node_count, expected_counts) in [(131, 130..=130), (NODE_COUNT, 6..=18)] {
        let mut harness = start_pre_vote(node_count);
        harness.outputs.clear();
        let replica = &mut harness.replica;
        let status = Status { job_time_percent: 200, ..replica.control_plane.announced_status() };
        replica.control_plane.announce_status(&mut replica.context, &replica.detector, status);
        let Some(ReplicaOutput::Send(Outgoing { recipients, .. })) = replica.poll_output() else {
            panic!("expected a status");
        };
        assert!(expected_counts.contains(&recipients.len()), "{recipients:?}");
        for slot in [SLOT + 1, SLOT + 3] {
            let proposer = rank_proposers(replica.context.spec(), slot)[0];
            assert!(recipients.contains(&proposer) || proposer == replica.context.node());
        }
    }
}

#[test]
fn a_direct_request_brings_the_pre_votes_once_and_then_each_further_step() {
    let mut harness = start_pre_vote(NODE_COUNT);
    let others = harness.list_hosts(false);
    for _ in 0..2 {
        harness.pass_message(others[0], ControlMessage::DirectRequest(ROUND));
    }
    assert_eq!(harness.take_messages(select_pre_vote), [(vec![others[0]], 1)]);
    // A quorum that names no common block ends the step.
    for peer in &others {
        let list = PreVoteList { roots: vec![Hash([peer.0 as u8; 32])], is_final: false };
        harness.replica.pre_votes.record_list(&harness.replica.context, *peer, ROUND, &list);
    }
    harness.run_until(harness.replica.context.now() + 100);
    assert_eq!(harness.take_messages(select_pre_vote), [(vec![others[0]], 2)]);
}

#[test]
fn many_silent_hosts_lose_their_duties_after_the_vote_until_they_are_heard() {
    for (silent_count, expected_live_count) in [(25, NODE_COUNT), (26, NODE_COUNT - 26)] {
        let mut harness = start_pre_vote(NODE_COUNT);
        let mut peers = [harness.list_hosts(false), harness.list_hosts(true)].concat();
        let silent_peers = Vec::from_iter(peers.drain(..silent_count));
        peers.sort_unstable();
        // They answer no probe either, and no probe times out this soon.
        let (report, status) = (harness.get_report(), harness.peer_status.take());
        for (signers, expected_count) in [(peers, expected_live_count), (silent_peers, NODE_COUNT)]
        {
            let digest = harness.create_digest(&signers, report);
            harness.pass_message(signers[0], ControlMessage::Digest(digest));
            harness.run_until(harness.replica.context.now() + 120);
            assert_eq!(harness.replica.detector.live_nodes().len(), expected_count);
            let pool_peer_count = harness.outputs.iter().rev().find_map(|output| match output {
                crate::ReplicaOutput::SetPoolPeers(peers) => Some(peers.len()),
                _ => None,
            });
            assert_eq!(pool_peer_count.unwrap_or(NODE_COUNT - 1), expected_count - 1);
            harness.peer_status = status;
        }
    }
}

#[test]
fn mutated_messages_cause_no_panic_and_only_signed_statements_count() {
    for seed in 0..10 {
        let mut harness = start_pre_vote(NODE_COUNT);
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (row, others) = (harness.list_hosts(true), harness.list_hosts(false));
        let senders = [&row[..], &others, &[NodeIndex(NODE_COUNT as u32)]].concat();
        let packets = [
            ControlMessage::Digest(harness.create_digest(&row[..3], harness.get_report())),
            ControlMessage::DigestPull(DigestPull {
                round: ROUND,
                min_version: 0,
                signers: (0..NODE_COUNT).collect(),
            }),
            ControlMessage::DirectRequest(ROUND),
        ]
        .map(|message| Packet::new(Topic::Control, SLOT, &message));
        for _ in 0..600 {
            let packet = mutate_packet(packets.choose(&mut random).unwrap(), &mut random);
            harness.pass_input(ReplicaInput::Packet(*senders.choose(&mut random).unwrap(), packet));
            harness.run_until(harness.replica.context.now() + 1);
        }
        assert_eq!(harness.replica.count_verified_reports(), 3, "seed {seed}");
    }
}
