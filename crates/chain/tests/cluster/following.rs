//! A follower of the cluster's nodes. Its jobs take no time, and by default neither do its exchanges.

use std::{
    collections::VecDeque,
    num::NonZeroU64,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use slotfin_chain::{
    ChainConfig, ChainError, ChainInput, ChainOutput, FinalityReport, HistoryError, Job, JobClass,
    PaymentStatus, ReportError, SyncRequest, SyncServer, decode_candidate,
};
use slotfin_types::{
    BlockHeader, Certificate, ChainCommand, ChainSpec, Checkpoint, Epoch, Height, NodeIndex,
    Outgoing, Packet, PaymentId, ProtocolVersion, UnixMs,
};

use crate::{
    harness::{Cluster, SLOT_MS},
    next_set::submit_change,
    node::{Node, VALID_SIGNATURE, create_proof},
    versions::create_activation,
};

const TICK_MS: u64 = 25;

/// May alter the frame of an answer. Without a result, the request gets no answer.
pub type AnswerFilter = Box<dyn FnMut(Vec<u8>) -> Option<Vec<u8>>>;

pub struct Follower {
    pub node: Node,
    spec: Arc<ChainSpec>,
    now: UnixMs,
    pub upstreams: Vec<(SyncServer, AnswerFilter)>,
    request_count: usize,
    /// By upstream.
    pub delays_ms: Vec<u64>,
    /// If set, gets the background jobs, which then wait as they do behind the key tables.
    pub held_jobs: Option<Vec<Job>>,
    /// Each with the time of its arrival.
    delayed_answers: Vec<(UnixMs, ChainInput)>,
}

fn to_node_index(index: usize) -> NodeIndex {
    NodeIndex(NodeIndex::OBSERVER.0 + 1 + index as u32)
}

pub fn create_server(node: &Node) -> SyncServer {
    let process = node.process.as_ref().unwrap();
    SyncServer::new(process.view.clone(), process.executor.clone())
}

impl Follower {
    pub fn new(cluster: &Cluster, upstreams: &[&Node], node: Node) -> Self {
        let upstreams = upstreams.iter().map(|node| (create_server(node), Box::new(Some) as _));
        let (spec, upstreams) = (cluster.spec.clone(), upstreams.collect());
        let mut follower = Self {
            node,
            spec,
            now: cluster.now,
            upstreams,
            request_count: 0,
            delays_ms: Vec::new(),
            held_jobs: None,
            delayed_answers: Vec::new(),
        };
        follower.restart_process();
        follower
    }

    /// A follower with an empty disk of the nodes at `indexes`.
    pub fn from_indexes(cluster: &Cluster, indexes: &[usize]) -> Self {
        let nodes = Vec::from_iter(indexes.iter().map(|index| &cluster.nodes[*index]));
        Self::new(cluster, &nodes, Node::default())
    }

    pub fn restart_process(&mut self) {
        self.node.open_process(&self.spec, NodeIndex::OBSERVER, [7; 32]);
        let nodes = (0..self.upstreams.len()).map(|index| to_node_index(index).to_usize());
        self.pass_input(ChainInput::Command(ChainCommand::SetReachablePeers(nodes.collect())));
    }

    fn pass_input(&mut self, input: ChainInput) {
        let mut inputs = VecDeque::from([input]);
        while let Some((input, process)) = inputs.pop_front().zip(self.node.process.as_mut()) {
            process.chain.handle_input(self.now, input);
            let executor = process.executor.clone();
            for output in Vec::from_iter(std::iter::from_fn(|| process.chain.poll_output())) {
                match output {
                    ChainOutput::Run(job) => match &mut self.held_jobs {
                        Some(jobs) if job.get_class() == JobClass::Background => jobs.push(job),
                        _ => inputs.push_back(ChainInput::JobDone(executor.run_job(job))),
                    },
                    ChainOutput::Send(outgoing) => inputs.extend(self.send_request(outgoing)),
                    ChainOutput::Fatal(error) => {
                        (self.node.process, self.node.error) = (None, Some(error))
                    }
                    _ => {}
                }
            }
        }
    }

    pub fn release_jobs(&mut self) {
        for job in self.held_jobs.take().into_iter().flatten() {
            let result = self.node.process.as_ref().unwrap().executor.run_job(job);
            self.pass_input(ChainInput::JobDone(result));
        }
    }

    fn send_request(&mut self, Outgoing { recipients, packet }: Outgoing) -> Option<ChainInput> {
        let request = SyncRequest::from_packet(&packet)?;
        let index = (recipients[0].0 - to_node_index(0).0) as usize;
        let (server, filter) = &mut self.upstreams[index];
        self.request_count += 1;
        let frame = filter(server.read_answer(self.now, &SyncRequest::decode(&packet.body)?))?;
        let input = match request.decode_answer(&frame) {
            Some(answer) => ChainInput::Packet(recipients[0], answer),
            None => ChainInput::ExchangeFailed(recipients[0], request),
        };
        let Some(delay_ms) = self.delays_ms.get(index) else { return Some(input) };
        self.delayed_answers.push((self.now + delay_ms, input));
        None
    }

    fn fetch_report(&self, index: usize) -> Vec<u8> {
        self.upstreams[index].0.encode_report(self.spec.clock.get_slot(self.now))
    }

    fn handle_report(&mut self, index: usize, frame: &[u8]) -> Result<(), ReportError> {
        let Some(process) = &self.node.process else { return Ok(()) };
        let report = FinalityReport::decode(frame, self.spec.chain_id)?;
        let is_signed =
            |proof: &Certificate| *proof == *create_proof(&self.spec, report.get_checkpoint());
        if let Some(verified) = report.verify_finality(&process.view, is_signed)? {
            self.pass_input(ChainInput::Prefetch(to_node_index(index), report.get_header()));
            self.pass_input(ChainInput::Finality(to_node_index(index), Box::new(verified)));
        }
        self.pass_input(ChainInput::Packet(to_node_index(index), report.create_announcement()));
        Ok(())
    }

    fn poll_upstreams(&mut self) {
        for index in 0..self.upstreams.len() {
            self.handle_report(index, &self.fetch_report(index)).unwrap();
        }
    }

    /// Polls four times a second, for `duration_ms` from the time of `cluster`.
    pub fn run_for(&mut self, cluster: &Cluster, duration_ms: u64) {
        self.now = self.now.max(cluster.now);
        for tick in 0..duration_ms / TICK_MS {
            if tick % 10 == 0 {
                self.poll_upstreams();
            }
            self.now += TICK_MS;
            self.pass_input(ChainInput::Tick);
            let due =
                Vec::from_iter(self.delayed_answers.extract_if(.., |(time, _)| *time <= self.now));
            due.into_iter().for_each(|(_, input)| self.pass_input(input));
        }
    }

    pub fn run_with_delays(&mut self, cluster: &Cluster, delays_ms: &[u64], duration_ms: u64) {
        self.delays_ms = delays_ms.to_vec();
        self.run_for(cluster, duration_ms);
    }

    pub fn get_height(&self) -> Height {
        self.node.get_view().get_tip().height
    }

    fn get_epoch(&self) -> Epoch {
        self.node.get_view().get_epochs().get_sets().get_latest().epoch
    }

    /// Compares each block and each status with those of `reference`.
    pub fn assert_same_history(&self, reference: &Node) {
        let (view, expected) = (self.node.get_view(), reference.get_view());
        assert_eq!(view.get_tip(), expected.get_tip(), "{:?}", view.get_progress());
        for height in (1..=view.get_tip().height.0).map(Height) {
            let block = expected.read_block(height).unwrap();
            assert_eq!(view.read_block(height).map(|stored| stored.block), Ok(block.block));
            assert!(view.find_proof(height).is_ok());
            for id in block.payment_ids.iter() {
                assert_eq!(view.find_payment(id), expected.find_payment(id));
            }
        }
    }
}

fn list_ids(node: &Node, height: u64) -> Arc<Vec<PaymentId>> {
    node.get_view().read_block(Height(height)).unwrap().payment_ids
}

/// A follower that syncs by a state from 16 blocks behind.
pub fn create_state_syncing_node() -> Node {
    let mut node = Node::default();
    node.config = ChainConfig { snapshot_interval_blocks: NonZeroU64::new(16), ..node.config };
    node
}

#[test]
fn each_block_takes_one_request_and_no_timer_also_through_two_followers() {
    let mut cluster = Cluster::new(1, 1);
    let mut first = Follower::from_indexes(&cluster, &[0]);
    let mut second = Follower::new(&cluster, &[&first.node], Node::default());
    for height in 1..=8 {
        cluster.finalize_slot(0, 20);
        for follower in [&mut first, &mut second] {
            follower.now = cluster.now;
            follower.poll_upstreams();
            assert_eq!((follower.get_height().0, follower.request_count as u64), (height, height));
        }
    }
    second.assert_same_history(&cluster.nodes[0]);
}

#[test]
fn a_prefetched_block_is_invisible_until_its_proof_which_then_needs_no_request() {
    let mut cluster = Cluster::new(1, 2);
    cluster.nodes[1].partition = 1;
    let mut follower = Follower::from_indexes(&cluster, &[0, 1]);
    for index in [0, 1] {
        cluster.finalize_slot(index, 20);
        follower.now = cluster.now;
        let header = cluster.nodes[index].get_view().get_tip();
        follower.pass_input(ChainInput::Prefetch(to_node_index(index), header));
        let status = follower.node.get_view().find_payment(&list_ids(&cluster.nodes[index], 1)[0]);
        assert_eq!((follower.get_height(), status), (Height(0), Ok(PaymentStatus::Undecided)));
    }
    follower.handle_report(0, &follower.fetch_report(0)).unwrap();
    assert_eq!(follower.request_count, 2);
    follower.assert_same_history(&cluster.nodes[0]);
}

#[test]
fn a_candidate_passes_two_followers_invisibly_and_its_proof_then_needs_no_request() {
    let mut cluster = Cluster::new(1, 1);
    let mut first = Follower::from_indexes(&cluster, &[0]);
    let mut second = Follower::new(&cluster, &[&first.node], Node::default());
    let poll_candidate = |follower: &Follower| {
        let wait = pin!(follower.upstreams[0].0.wait_for_candidate());
        match wait.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(frame) => decode_candidate(&frame),
            Poll::Pending => None,
        }
    };
    cluster.submit_payments(0, 20, VALID_SIGNATURE);
    cluster.run_for(SLOT_MS);
    let (header, _) = cluster.build_block(0, cluster.get_slot(), cluster.spec.anchor.root);
    assert_eq!(poll_candidate(&second), None);
    for follower in [&mut first, &mut second] {
        assert_eq!(poll_candidate(follower), Some(header));
        follower.now = cluster.now;
        follower.pass_input(ChainInput::Prefetch(to_node_index(0), header));
        follower.poll_upstreams();
        assert_eq!((follower.get_height(), follower.request_count), (Height(0), 1));
    }
    let round = header.slot.to_vote_round();
    cluster.send_finalize(0, Checkpoint { round, root: header.compute_root() });
    for follower in [&mut first, &mut second] {
        follower.poll_upstreams();
        assert_eq!((follower.get_height(), follower.request_count), (Height(1), 1));
        assert_eq!(
            (poll_candidate(follower), decode_candidate(&follower.fetch_report(0))),
            (None, None)
        );
    }
}

#[test]
fn a_forged_candidate_whose_body_is_withheld_delays_a_block_by_at_most_300_ms() {
    let mut cluster = Cluster::new(1, 1);
    let mut follower = Follower::from_indexes(&cluster, &[0, 0]);
    follower.upstreams[1].1 = Box::new(|_| None);
    for height in 1..=12 {
        cluster.finalize_slot(0, 20);
        follower.now = follower.now.max(cluster.now);
        let header = cluster.nodes[0].get_view().get_tip();
        let payment_count =
            if height % 2 == 0 { 1 } else { cluster.spec.genesis.max_block_payments };
        follower.pass_input(ChainInput::Prefetch(
            to_node_index(1),
            BlockHeader { payment_count, ..header },
        ));
        follower.run_for(&cluster, 300);
        assert_eq!(follower.get_height(), Height(height));
        follower.run_for(&cluster, SLOT_MS - 300);
    }
    follower.assert_same_history(&cluster.nodes[0]);
}

#[test]
fn a_follower_gets_a_block_while_its_upstream_is_writing_the_proof() {
    let mut cluster = Cluster::new(1, 1);
    let mut follower = Follower::from_indexes(&cluster, &[0]);
    cluster.submit_payments(0, 20, VALID_SIGNATURE);
    cluster.run_for(SLOT_MS);
    let (header, _) = cluster.build_block(0, cluster.get_slot(), cluster.spec.anchor.root);
    cluster.send_finalize(
        0,
        Checkpoint { round: header.slot.to_vote_round(), root: header.compute_root() },
    );
    follower.run_for(&cluster, TICK_MS);
    assert_eq!(
        (header.payment_count, cluster.nodes[0].get_view().get_tip().height),
        (20, Height(0))
    );
    assert_eq!(follower.node.get_view().get_tip(), header);
}

#[test]
fn each_late_upstream_delays_a_block_by_at_most_250_ms_beside_a_good_one_that_was_late_once() {
    for late_count in [1, 3, 6] {
        let mut cluster = Cluster::new(1, 1);
        let mut follower = Follower::from_indexes(&cluster, &vec![0; late_count + 1]);
        for height in 1..=30 {
            follower.delays_ms = vec![14_000; late_count];
            follower.delays_ms.push(if height == 10 { 2_000 } else { 50 });
            cluster.finalize_slot(0, 20);
            let timeout_ms = 250 * (late_count as u64 + 1);
            follower.run_for(&cluster, timeout_ms);
            assert!(
                height == 10 || follower.get_height() == Height(height),
                "{late_count}, {height}"
            );
            follower.run_for(&cluster, SLOT_MS - timeout_ms);
        }
    }
}

#[test]
fn followers_sync_across_a_handover_by_blocks_or_by_a_state_and_after_a_restart() {
    for create_node in [Node::default, create_state_syncing_node] {
        let mut cluster = Cluster::new(1, 1);
        cluster.finalize_slots(20, 5);
        cluster.create_handover();
        cluster.finalize_slots(20, 5);
        let mut first = Follower::new(&cluster, &[&cluster.nodes[0]], create_node());
        first.run_for(&cluster, SLOT_MS);
        let mut second = Follower::new(&cluster, &[&first.node], create_node());
        second.run_for(&cluster, SLOT_MS);
        second.assert_same_history(&cluster.nodes[0]);
        // Its server holds the directory of `first`.
        drop(second);
        cluster.finalize_slots(3, 5);
        first.restart_process();
        first.run_for(&cluster, SLOT_MS);
        first.assert_same_history(&cluster.nodes[0]);
    }
}

#[test]
fn a_checkpoint_file_leads_to_a_terminal_block_that_the_upstream_finalized_long_ago() {
    let mut cluster = Cluster::new(1, 1);
    cluster.finalize_slots(2, 5);
    cluster.create_handover();
    let spec = cluster.nodes[0].get_view().get_epochs().get_sets().get_latest();
    cluster.finalize_slots(2, 5);
    cluster.restart_node(0);
    let mut node = Node::default();
    node.trusted_specs.push(spec.clone());
    let follower = Follower::new(&cluster, &[&cluster.nodes[0]], node);
    assert_eq!(follower.get_height(), spec.get_anchor_header().height);
}

#[test]
fn no_altered_report_is_verified() {
    let mut cluster = Cluster::new(1, 1);
    let checkpoint = cluster.finalize_slots(2, 5);
    let follower = Follower::from_indexes(&cluster, &[0]);
    let mut frame = follower.fetch_report(0);
    frame.truncate(4 + u32::from_le_bytes(frame[..4].try_into().unwrap()) as usize);
    let verify_frame = |frame: &[u8]| {
        let report = FinalityReport::decode(frame, cluster.spec.chain_id).ok()?;
        let is_signed = |proof: &Certificate| *proof == *create_proof(&cluster.spec, checkpoint);
        report.verify_finality(follower.node.get_view(), is_signed).ok()??;
        Some((report.get_checkpoint(), report.get_header()))
    };
    let expected = Some((checkpoint, cluster.nodes[0].get_view().get_tip()));
    assert_eq!(verify_frame(&frame), expected);
    for bit in 0..8 * frame.len() {
        let mut altered = frame.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        // The announced epoch is only a hint.
        assert!([None, expected].contains(&verify_frame(&altered)), "bit {bit}");
        assert_eq!(verify_frame(&frame[..bit / 8]), None);
    }
}

#[test]
fn an_upstream_can_only_answer_the_request() {
    let mut cluster = Cluster::new(1, 2);
    cluster.nodes[1].partition = 1;
    let checkpoint = cluster.finalize_slots(2, 5);
    cluster.nodes[1].partition = 0;
    cluster.packet_filter = Some(Box::new(|_, _, _| false));
    cluster.send_finalize(1, checkpoint);
    cluster.send_fetch(1, checkpoint.root, 0, true);
    let encode_frame =
        |packet: &Packet| [&(packet.body.len() as u32).to_le_bytes()[..], &packet.body].concat();
    let packet = &cluster.held_packets[0].1;
    let request = SyncRequest::from_packet(packet).unwrap();
    let report = FinalityReport::decode(
        &create_server(&cluster.nodes[0]).encode_report(cluster.get_slot()),
        cluster.spec.chain_id,
    );
    let refusal = create_server(&cluster.nodes[1]).read_answer(cluster.now, &request);
    assert!(request.decode_answer(&refusal).is_some());
    for other in [packet, &report.unwrap().create_announcement()] {
        assert!(request.decode_answer(&encode_frame(other)).is_none());
    }
}

#[test]
fn a_faulty_upstream_delays_a_block_by_at_most_300_ms_beside_a_good_one() {
    type Filter = fn(Vec<u8>) -> Option<Vec<u8>>;
    let filters: [Filter; 4] = [
        |_| None,
        |_| Some(Vec::new()),
        |mut frame| {
            frame.iter_mut().skip(200).step_by(97).for_each(|byte| *byte ^= 1);
            Some(frame)
        },
        Some,
    ];
    for (filter_index, filter) in filters.into_iter().enumerate() {
        let mut cluster = Cluster::new(1, 2);
        // The upstream without a filter is stale instead.
        cluster.nodes[1].partition = u8::from(filter_index == 3);
        let mut follower = Follower::from_indexes(&cluster, &[1, 0]);
        follower.upstreams[0].1 = Box::new(filter);
        for height in 1..=20 {
            cluster.finalize_slot(0, 20);
            follower.run_for(&cluster, 300);
            assert_eq!(follower.get_height(), Height(height), "filter {filter_index}");
        }
        follower.assert_same_history(&cluster.nodes[0]);
    }
}

#[test]
fn a_proof_without_its_blocks_expires_nothing() {
    let mut cluster = Cluster::new(1, 1);
    let mut follower = Follower::from_indexes(&cluster, &[0]);
    cluster.finalize_slots(30, 5);
    // The headers of 30 blocks are larger than each body.
    follower.upstreams[0].1 = Box::new(|frame| (frame.len() > 3_000).then_some(frame));
    follower.run_for(&cluster, 4 * SLOT_MS);
    assert!(follower.get_height() < Height(30));
    let (view, expected) = (follower.node.get_view(), cluster.nodes[0].get_view());
    for id in (1..=30).flat_map(|height| list_ids(&cluster.nodes[0], height).to_vec()) {
        let status = view.find_payment(&id);
        assert!(status != Ok(PaymentStatus::Expired), "{:?}", expected.find_payment(&id));
    }
}

#[test]
fn the_payments_of_blocks_that_the_upstream_has_pruned_are_missing_and_never_expired() {
    let mut cluster = Cluster::new(1, 2);
    cluster.enable_pruning(1);
    cluster.finalize_slots(200, 2);
    assert!(cluster.nodes[1].get_view().get_reader().get_first_retained_height() > Height(10));
    let mut follower = Follower::from_indexes(&cluster, &[1]);
    follower.run_for(&cluster, 2 * SLOT_MS);
    assert_eq!(follower.get_height(), Height(200));
    for id in list_ids(&cluster.nodes[0], 5).iter() {
        assert_eq!(follower.node.get_view().find_payment(id), Err(HistoryError::Missing));
    }
    follower.upstreams.push((create_server(&cluster.nodes[0]), Box::new(Some)));
    follower.restart_process();
    follower.run_for(&cluster, 4 * SLOT_MS);
    follower.assert_same_history(&cluster.nodes[0]);
}

#[test]
fn a_withheld_handover_stops_the_follower_until_another_upstream_serves_it() {
    let mut cluster = Cluster::new(1, 2);
    let mut follower = Follower::from_indexes(&cluster, &[0]);
    cluster.finalize_slots(2, 5);
    follower.run_for(&cluster, SLOT_MS);
    cluster.create_handover();
    cluster.finalize_slots(25, 5);
    follower.upstreams[0].1 = Box::new(|_| None);
    follower.run_for(&cluster, 2 * SLOT_MS);
    assert_eq!((follower.get_height(), follower.get_epoch()), (Height(2), Epoch(0)));
    follower.upstreams.push((create_server(&cluster.nodes[1]), Box::new(Some)));
    follower.restart_process();
    follower.run_for(&cluster, 2 * SLOT_MS);
    follower.assert_same_history(&cluster.nodes[0]);
}

#[test]
fn a_delayed_proof_and_a_rolled_back_upstream_change_nothing() {
    let mut cluster = Cluster::new(1, 2);
    let mut follower = Follower::from_indexes(&cluster, &[0]);
    cluster.finalize_slots(2, 5);
    let old_report = follower.fetch_report(0);
    cluster.finalize_slots(3, 5);
    follower.run_for(&cluster, SLOT_MS);
    cluster.wipe_node(1);
    follower.upstreams[0].0 = create_server(&cluster.nodes[1]);
    follower.handle_report(0, &old_report).unwrap();
    follower.run_for(&cluster, SLOT_MS);
    follower.assert_same_history(&cluster.nodes[0]);
}

/// Node 0 finalizes first, so its rounds are below those of node 1.
#[test]
fn conflicting_proofs_stop_the_follower_in_any_order_of_rounds_and_heights() {
    for (block_counts, order) in
        [[2, 4], [4, 2], [3, 3]].into_iter().flat_map(|counts| [(counts, [0, 1]), (counts, [1, 0])])
    {
        let mut cluster = Cluster::new(1, 2);
        cluster.finalize_slots(1, 5);
        cluster.nodes[1].partition = 1;
        for (index, block_count) in block_counts.into_iter().enumerate() {
            (0..block_count).for_each(|_| _ = cluster.finalize_slot(index, 5));
        }
        let mut follower = Follower::from_indexes(&cluster, &order);
        follower.run_for(&cluster, SLOT_MS);
        let error = &follower.node.error;
        assert!(
            matches!(error, Some(ChainError::ConflictingFinality { proofs, .. }) if proofs.iter().all(Option::is_some)),
            "{block_counts:?}, {order:?}: {error:?}"
        );
    }
}

/// Node 1 continues epoch 0 with its retired keys, above and below the terminal block's round.
#[test]
fn retired_keys_neither_lead_nor_stop_a_follower_with_a_checkpoint() {
    for forged_count_before in [0, 3] {
        let mut cluster = Cluster::new(1, 2);
        cluster.nodes[1].partition = 1;
        (0..forged_count_before).for_each(|_| _ = cluster.finalize_slot(1, 5));
        cluster.create_handover();
        (forged_count_before..3).for_each(|_| _ = cluster.finalize_slot(1, 5));
        let mut node = Node::default();
        node.trusted_specs.push(cluster.nodes[0].get_view().get_epochs().get_sets().get_latest());
        let mut follower = Follower::new(&cluster, &[&cluster.nodes[1]], node);
        follower.run_for(&cluster, SLOT_MS);
        assert_eq!(follower.get_height(), Height(0));
        cluster.finalize_slots(2, 5);
        follower.upstreams.push((create_server(&cluster.nodes[0]), Box::new(Some)));
        follower.restart_process();
        follower.run_for(&cluster, SLOT_MS);
        follower.assert_same_history(&cluster.nodes[0]);
    }
}

#[test]
fn a_follower_activates_a_version_or_stops_if_it_lacks_support() {
    let mut cluster = Cluster::new(1, 1);
    cluster.submit_payments(0, 5, VALID_SIGNATURE);
    assert_eq!(submit_change(&mut cluster, create_activation()), Epoch(1));
    for later_block_count in [0, 2] {
        cluster.finalize_slots(later_block_count, 5);
        let [supporting, lacking] = [6, 5].map(|version| {
            let mut node = Node::default();
            node.config.max_protocol_version = ProtocolVersion(version);
            let mut follower = Follower::new(&cluster, &[&cluster.nodes[0]], node);
            follower.run_for(&cluster, SLOT_MS);
            follower
        });
        supporting.assert_same_history(&cluster.nodes[0]);
        assert_eq!(supporting.get_epoch(), Epoch(1));
        assert!(matches!(lacking.node.error, Some(ChainError::UnsupportedVersion { .. })));
    }
}
