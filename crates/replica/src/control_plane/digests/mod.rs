//! Carries the pre-votes and the lock reports of a large network in O(√n) packets for each node.
//!
//! An *exchange* holds each host's signed *statement* for one round: its pre-votes for a vote round,
//! and the report of its lock for a confirm round. A statement goes to the hosts of its signer's row
//! ([`grid`]), which pass it on in digests. A node that still lacks statements pulls them from its
//! row, and then has their signers send them directly ([`schedule`]). So faulty collectors cost time,
//! and signatures keep them from changing anything ([`statements`]).

mod grid;
mod schedule;
mod statements;

use std::{collections::BTreeMap, sync::Arc};

use slotfin_consensus::{PreVoteList, Report};
use slotfin_types::{Bitfield, NodeIndex, Regions, Round, Slot, Stake, UnixMs};

pub(crate) use self::statements::{InvalidDigest, Statement};
use self::{
    grid::to_node,
    schedule::{Outbox, RepairSchedule, RepairStep},
    statements::{Statements, Version},
};
use crate::{
    ReportKeys,
    context::Context,
    failure_detector::FailureDetector,
    message::{ControlMessage, Digest, DigestPull, SignedReport},
};

/// The hosts of the row that one pull goes to.
const PULL_FANOUT: usize = 2;
/// For how many slots the digests of a peer that has sent an invalid one are ignored.
const BLOCKED_SLOTS: u64 = 8;
/// What a row's first digests hold beyond its share of a quorum, because rows differ in stake.
const QUORUM_MARGIN: f64 = 0.02;

/// A message with its recipients.
pub(super) type Addressed = (Vec<NodeIndex>, ControlMessage);

struct Exchange {
    statements: Statements,
    outbox: Outbox,
    has_row_share: bool,
    has_voted: bool,
    /// `None` before this node's statement.
    repair: Option<RepairSchedule>,
    /// The peers that get this node's statements directly.
    direct_peers: Bitfield,
    /// The peers that this node has asked for that.
    requested_peers: Bitfield,
}

pub(crate) struct Digests {
    keys: Arc<dyn ReportKeys>,
    /// Empty in a small network.
    hosts: Bitfield,
    /// Contains this node, or is empty.
    row: Bitfield,
    /// Only rounds of the previous, the current and the next slot.
    exchanges: BTreeMap<Round, Exchange>,
    /// The slot until which each peer's digests are ignored.
    blocked_peers: BTreeMap<NodeIndex, Slot>,
    /// The round of the last vote, and when its exchange shows which hosts are silent.
    survey: Option<(Round, UnixMs)>,
    verified_count: u64,
}

fn is_round_open(context: &Context, round: Round) -> bool {
    let slot = context.slot();
    (context.get_vote_round(slot - 1)..=context.get_confirm_round(slot + 1)).contains(&round)
}

impl Digests {
    pub fn new(keys: Arc<dyn ReportKeys>) -> Self {
        Self {
            keys,
            hosts: Bitfield::default(),
            row: Bitfield::default(),
            exchanges: BTreeMap::new(),
            blocked_peers: BTreeMap::new(),
            survey: None,
            verified_count: 0,
        }
    }

    /// The next slot finds the rows of the new set.
    pub fn enter_epoch(&mut self) {
        *self = Self { verified_count: self.verified_count, ..Self::new(self.keys.clone()) };
    }

    pub fn enter_slot(&mut self, context: &Context, regions: &Regions) {
        let hosts = context.is_network_large().then(|| grid::list_hosts(context.membership()));
        self.hosts = hosts.unwrap_or_default();
        self.row = grid::find_row(&self.hosts, regions, context.node());
        self.exchanges.retain(|round, _| is_round_open(context, *round));
        self.blocked_peers.retain(|_, end_slot| *end_slot > context.slot());
    }

    /// The number of statements whose signatures were found valid.
    pub fn verified_count(&self) -> u64 {
        self.verified_count
    }

    /// `None` unless this node is a host of a large network, and `round` is open.
    fn open_exchange(&mut self, context: &Context, round: Round) -> Option<&mut Exchange> {
        (!self.row.is_empty() && is_round_open(context, round)).then(|| {
            self.exchanges.entry(round).or_insert_with(|| Exchange {
                statements: Statements::new(round),
                outbox: Outbox::default(),
                has_row_share: false,
                has_voted: false,
                repair: None,
                direct_peers: Bitfield::default(),
                requested_peers: Bitfield::default(),
            })
        })
    }

    /// The hosts of the row that are live and not slow, and this node.
    fn list_collectors(&self, context: &Context, detector: &FailureDetector) -> Bitfield {
        let mut collectors =
            self.row.intersection(detector.live_nodes()).difference(context.uplinks().slow_nodes());
        collectors.insert(context.node().to_usize());
        collectors
    }

    /// Whether `peer` needs this node's statements of `round` as direct messages.
    pub(super) fn is_direct_peer(&self, round: Round, peer: NodeIndex) -> bool {
        !self.hosts.contains(peer.to_usize())
            || (self.exchanges.get(&round))
                .is_some_and(|exchange| exchange.direct_peers.contains(peer.to_usize()))
    }

    /// Signs a statement for `round`, and addresses it to the row. `None` if all peers need a direct
    /// message instead.
    pub(super) fn publish_statement(
        &mut self,
        context: &Context,
        detector: &FailureDetector,
        round: Round,
        list: &PreVoteList,
        report: Report,
    ) -> Option<Addressed> {
        let (spec, node) = (context.spec(), context.node());
        // Peers ignore a second statement of one version, as an earlier process may have made.
        if self.open_exchange(context, round)?.statements.contains(node, Version::from_list(list)) {
            return None;
        }
        let mut signed = SignedReport { signer: node, report, signature: [0; 64] };
        let root = signed.compute_signing_root(&spec.chain_id, round, list);
        signed.signature = self.keys.sign_root(&spec.set.get_member(node)?.identity, &root)?;
        let exchange = self.open_exchange(context, round)?;
        exchange.statements.insert_statement(Statement { list: list.clone().into(), signed });
        exchange.repair = (!list.is_final).then(|| RepairSchedule::new(context));
        let digest = exchange.statements.build_digest(&[node.to_usize()].into_iter().collect())?;
        self.collect_statement(context, detector, round, node);
        let recipients = self.row.iter().map(to_node).filter(|peer| *peer != node);
        Some((recipients.collect(), ControlMessage::Digest(digest)))
    }

    /// Queues the new statement of `signer`, a host of the row, for the next digest.
    fn collect_statement(
        &mut self,
        context: &Context,
        detector: &FailureDetector,
        round: Round,
        signer: NodeIndex,
    ) {
        let (membership, now) = (context.membership(), context.now());
        let live_row = self.row.intersection(detector.live_nodes());
        let Some(exchange) = self.exchanges.get_mut(&round) else { return };
        let compute_share = |signer| {
            let version = Version::from_list(&exchange.statements.get_statement(signer)?.list);
            let heard = live_row
                .iter()
                .filter(|host| exchange.statements.contains(to_node(*host), version));
            let [heard_stake, live_stake] = [&heard.collect(), &live_row]
                .map(|hosts| membership.sum_node_stake(hosts).0 as f64);
            Some((heard_stake + 1.0) / (live_stake + 1.0))
        };
        let (share, own_share) =
            (compute_share(signer).unwrap_or(0.0), compute_share(context.node()));
        let quorum_share = 2.0 / 3.0 * membership.total_stake().0 as f64
            / detector.live_stake().max(Stake(1)).0 as f64;
        let completes_share = !exchange.has_row_share && share >= quorum_share + QUORUM_MARGIN;
        exchange.has_row_share |= completes_share;
        let completes_row = share >= 1.0 && live_row.contains(signer.to_usize());
        exchange.outbox.add_signer(now, signer.to_usize(), completes_share || completes_row);
        if let Some(repair) = exchange.repair.as_mut().filter(|_| own_share >= Some(0.5)) {
            repair.record_half_of_row(now);
        }
    }

    /// The new statements in `digest` from `peer`, and whether all of it was valid.
    pub fn receive_digest(
        &mut self,
        context: &Context,
        detector: &FailureDetector,
        peer: NodeIndex,
        Digest { round, sections }: Digest,
    ) -> (Vec<Statement>, Result<(), InvalidDigest>) {
        let (mut added, keys) = (Vec::new(), self.keys.clone());
        let is_admitted =
            self.hosts.contains(peer.to_usize()) && !self.blocked_peers.contains_key(&peer);
        let Some(exchange) = self.open_exchange(context, round).filter(|_| is_admitted) else {
            return (added, Ok(()));
        };
        let result = sections.into_iter().try_for_each(|section| {
            exchange.statements.add_section(context.spec(), &*keys, section, &mut added)
        });
        if let Some(repair) = exchange.repair.as_mut().filter(|_| !added.is_empty()) {
            repair.record_arrival(context.now());
        }
        if result.is_err() {
            self.blocked_peers.insert(peer, context.slot() + BLOCKED_SLOTS);
        }
        self.verified_count += added.len() as u64;
        added.retain(|statement| statement.signed.signer != context.node());
        for signer in added.iter().map(|statement| statement.signed.signer) {
            if self.row.contains(signer.to_usize()) {
                self.collect_statement(context, detector, round, signer);
            }
        }
        (added, result)
    }

    /// The answer to `pull`. Only a host of the row gets one, and each statement once.
    pub(super) fn serve_pull(&mut self, peer: NodeIndex, pull: &DigestPull) -> Option<Digest> {
        let exchange =
            self.exchanges.get_mut(&pull.round).filter(|_| self.row.contains(peer.to_usize()))?;
        exchange.statements.serve_pull(peer, &pull.signers, Version(pull.min_version))
    }

    /// Makes `peer` a direct peer in `round`, and returns whether it was none before.
    pub fn add_direct_peer(&mut self, context: &Context, peer: NodeIndex, round: Round) -> bool {
        self.hosts.contains(peer.to_usize())
            && (self.open_exchange(context, round))
                .is_some_and(|exchange| exchange.direct_peers.insert(peer.to_usize()))
    }

    /// Records that this node has signed its vote of `round`, so that a quorum has made statements.
    pub fn record_vote(&mut self, context: &Context, round: Round) {
        if let Some(exchange) = self.exchanges.get_mut(&round) {
            exchange.has_voted = true;
            self.survey = Some((round, context.now() + schedule::get_survey_delay_ms(context)));
        }
    }

    /// Once after each vote, the hosts that have made no statement for its round. Those that were asked
    /// directly do not answer in a digest, and the repair has already waited for them.
    pub fn poll_silent_hosts(&mut self, context: &Context) -> Option<Bitfield> {
        let (round, _) = self.survey.take_if(|(_, time)| *time <= context.now())?;
        let Exchange { statements, requested_peers, .. } = self.exchanges.get(&round)?;
        let is_silent = |host: &usize| statements.get_statement(to_node(*host)).is_none();
        Some(self.hosts.difference(requested_peers).iter().filter(is_silent).collect())
    }

    /// The digests and the requests that are due.
    pub(super) fn poll_messages(
        &mut self,
        context: &mut Context,
        detector: &FailureDetector,
    ) -> Vec<Addressed> {
        self.survey.inspect(|(_, time)| context.wake_at(*time));
        let (mut signers, mut steps) = (Vec::new(), Vec::new());
        for (round, Exchange { outbox, repair, .. }) in &mut self.exchanges {
            if outbox.due_time().is_some_and(|time| context.poll_timer(time)) {
                signers.push((*round, outbox.take_signers()));
            }
            let Some(repair) = repair else { continue };
            let mut step = None;
            while repair
                .get_due_time(detector.hop_ms())
                .is_some_and(|time| context.poll_timer(time))
            {
                step = Some(repair.take_step());
            }
            steps.extend(step.map(|step| (*round, step)));
        }
        let mut messages = Vec::new();
        for (round, signers) in signers {
            let (hosts, collectors) =
                (self.hosts.difference(&self.row), self.list_collectors(context, detector));
            let recipients = grid::list_recipients(&hosts, &collectors, context.node(), round);
            let digest = self.exchanges[&round].statements.build_digest(&signers);
            messages.extend(digest.map(|digest| (recipients, ControlMessage::Digest(digest))));
        }
        for (round, step) in steps {
            messages.extend(self.create_request(context, detector, round, step));
        }
        messages
    }

    /// Asks for the statements of the hosts that are behind this node's own.
    fn create_request(
        &mut self,
        context: &Context,
        detector: &FailureDetector,
        round: Round,
        step: RepairStep,
    ) -> Option<Addressed> {
        let exchange = self.exchanges.get_mut(&round)?;
        let version = Version::from_list(&exchange.statements.get_statement(context.node())?.list);
        let is_missing = |host: &usize| match round.is_confirm() {
            true => detector.get_progress(to_node(*host)).lock_round < round.to_vote_round(),
            false => !exchange.statements.contains(to_node(*host), version),
        };
        // Before the vote, a host that counts as unreachable may only have answered late.
        // After it, the next vote needs every lock, and the duties need the liveness of their hosts.
        let mut candidates = match (exchange.has_voted, round.is_confirm()) {
            (false, _) => self.hosts.clone(),
            (true, true) => self.hosts.intersection(detector.reachable_peers()),
            (true, false) => {
                detector.live_nodes().iter().chain(detector.list_suspects().iter()).collect()
            }
        };
        candidates.remove(context.node().to_usize());
        candidates.remove_all(&exchange.requested_peers);
        let signers: Bitfield = candidates.iter().filter(is_missing).collect();
        match step {
            _ if signers.is_empty() => None,
            RepairStep::Pull { attempt_index } => {
                let peers = self.row.intersection(detector.reachable_peers());
                let peers = Vec::from_iter(peers.iter().map(to_node));
                let offset = grid::mix_bits(round.0 << 16 ^ u64::from(context.node().0)) as u16;
                let first_index = usize::from(offset) + attempt_index as usize * PULL_FANOUT;
                let recipients = (first_index..first_index + PULL_FANOUT.min(peers.len()))
                    .map(|index| peers[index % peers.len()]);
                let pull = DigestPull { round, min_version: version.0, signers };
                Some((recipients.collect(), ControlMessage::DigestPull(pull)))
            }
            // The vote needs no further statement, and probes bring the locks and the liveness of the other hosts.
            RepairStep::RequestDirectly if exchange.has_voted => None,
            RepairStep::RequestDirectly => {
                exchange.requested_peers.insert_all(&signers);
                Some((signers.iter().map(to_node).collect(), ControlMessage::DirectRequest(round)))
            }
        }
    }
}
