//! One process: its `LeaseProtocol`, and the inputs that the ablations replace.

use slotfin_consensus::{
    BootId, Challenge, ChallengeAnswer, Generation, Lease, LeaseProtocol, Phase, Position, Report,
    SigningIntent, StoredState,
};
use slotfin_types::{Epoch, NodeIndex, Slot, Stake};

use super::{LAST_SLOT, LeaseRuleAblation as Ablation, LeaseRuleModel};

#[derive(Clone)]
pub(super) struct Process {
    node: NodeIndex,
    pub boot_id: BootId,
    protocol: LeaseProtocol,
    /// With an ablation of the signer's own report, the copy that requests permits. It gets every
    /// input of `protocol`, apart from the one that the ablation changes.
    ablated_signer: Option<LeaseProtocol>,
    /// By node.
    pub last_answers: Vec<Option<ChallengeAnswer>>,
    pub has_ever_recovered: bool,
}

impl Process {
    pub fn new(model: &LeaseRuleModel, node: usize, boot_id: BootId, disk: StoredState) -> Self {
        let node = NodeIndex(node as u32);
        let protocol = LeaseProtocol::new(node, boot_id, disk);
        let has_copy =
            matches!(model.ablation, Some(Ablation::NoOwnReport | Ablation::NoOwnGeneration));
        Self {
            node,
            boot_id,
            ablated_signer: has_copy.then(|| protocol.clone()),
            protocol,
            last_answers: vec![None; model.honest_count + 1],
            has_ever_recovered: false,
        }
    }

    pub fn protocol(&self) -> &LeaseProtocol {
        &self.protocol
    }

    /// The state that requests permits.
    pub fn get_signer(&self) -> &LeaseProtocol {
        self.ablated_signer.as_ref().unwrap_or(&self.protocol)
    }

    pub fn get_epoch(&self) -> Epoch {
        self.protocol.stored_state().epoch
    }

    pub fn is_recovering(&self) -> bool {
        self.protocol.phase() == Phase::Recovering
    }

    pub fn update<T>(&mut self, apply_input: impl Fn(&mut LeaseProtocol) -> T) -> T {
        self.ablated_signer.as_mut().map(&apply_input);
        apply_input(&mut self.protocol)
    }

    /// The liars answer at once, and so do the peers whose answers an ablation replaces.
    pub fn create_challenge(&mut self, model: &LeaseRuleModel) -> Challenge {
        let challenge = self.update(LeaseProtocol::create_challenge);
        let is_joining =
            model.get_membership(self.get_epoch()).get_node_stake(self.node) == Stake(0);
        let skips_recovery = model.has_ablation(Ablation::JoinerWithoutRecovery)
            && is_joining
            && self.is_recovering();
        let repeats_answers = model.has_ablation(match self.is_recovering() {
            true => Ablation::NoSecondExchange,
            false => Ablation::NoCommonNonce,
        });
        for peer in (0..=model.get_liar().0).map(NodeIndex) {
            let answer = if peer == model.get_liar() || skips_recovery {
                Some(self.build_false_answer(challenge))
            } else {
                self.last_answers[peer.to_usize()].filter(|_| repeats_answers)
            };
            if let Some(answer) = answer {
                self.record_answer(model, peer, ChallengeAnswer { challenge, ..answer });
            }
        }
        challenge
    }

    /// The lowest position for a recovery, and the highest for a signature.
    fn build_false_answer(&self, challenge: Challenge) -> ChallengeAnswer {
        let slot = if self.is_recovering() { Slot(0) } else { LAST_SLOT };
        let position =
            Position { lock_round: self.get_epoch().get_vote_round(slot), open_slot: slot };
        let lease = Lease { generation: Generation(0), floor: Position::default() };
        ChallengeAnswer {
            challenge,
            report: Report { position, boot_id: BootId(u64::MAX), generation: Generation(0) },
            is_intact: true,
            lease: (!self.is_recovering()).then_some(lease),
        }
    }

    pub fn answer_challenge(
        &mut self,
        model: &LeaseRuleModel,
        peer: NodeIndex,
        challenge: Challenge,
    ) -> ChallengeAnswer {
        let mut answer = match model.ablation {
            Some(Ablation::NoOwnGeneration) => self.protocol.answer_challenge(peer, challenge),
            Some(Ablation::SharedLeases) => {
                self.protocol.answer_challenge(peer, Challenge { boot_id: BootId(0), ..challenge })
            }
            _ => self.update(|protocol| protocol.answer_challenge(peer, challenge)),
        };
        answer.is_intact |=
            model.has_ablation(Ablation::IntactAcrossEpochs) && self.has_ever_recovered;
        ChallengeAnswer { challenge, ..answer }
    }

    pub fn record_answer(
        &mut self,
        model: &LeaseRuleModel,
        peer: NodeIndex,
        mut answer: ChallengeAnswer,
    ) {
        if let Some(ablation) = model.ablation {
            ablation.falsify_answer(&self.protocol, &mut answer);
        }
        if self.protocol.has_created(answer.challenge) {
            self.last_answers[peer.to_usize()] = Some(answer);
        }
        let membership = model.get_membership(self.get_epoch());
        self.update(|protocol| protocol.record_answer(membership, peer, &answer));
    }

    pub fn record_report(&mut self, model: &LeaseRuleModel, peer: NodeIndex, mut report: Report) {
        if let Some(ablation) = model.ablation {
            ablation.falsify_report(&self.protocol, &mut report);
        }
        if model.has_ablation(Ablation::NoBootIdInReports)
            && let Some(answer) = self.last_answers[peer.to_usize()]
            && answer.report.boot_id != report.boot_id
        {
            report = Report { position: report.position, ..answer.report };
        }
        let membership = model.get_membership(self.get_epoch());
        self.update(|protocol| protocol.record_report(membership, peer, report));
    }

    /// Takes the positions of the last answers of the nodes that match `is_selected`, and tries L4.
    pub fn complete_recovery(
        &mut self,
        model: &LeaseRuleModel,
        is_selected: impl Fn(usize) -> bool,
    ) -> bool {
        let epoch = self.get_epoch();
        for node in (0..model.honest_count).filter(|node| is_selected(*node)) {
            let position = self.last_answers[node].map(|answer| answer.report.position);
            if let Some(position) = position.filter(|_| self.is_recovering()) {
                self.update(|protocol| {
                    protocol.record_lock(position.lock_round);
                    protocol.open_slot(position.open_slot);
                });
            }
        }
        let is_complete =
            self.update(|protocol| protocol.complete_recovery(model.get_membership(epoch)));
        self.has_ever_recovered |= is_complete;
        if let Some(signer) = &mut self.ablated_signer
            && is_complete
            && model.has_ablation(Ablation::NoOwnReport)
        {
            signer.open_slot(LAST_SLOT);
        }
        is_complete
    }

    /// Everything that this process may sign, apart from the intents that match `is_known`.
    pub fn list_permits(
        &self,
        model: &LeaseRuleModel,
        is_known: impl Fn(SigningIntent) -> bool,
    ) -> Vec<SigningIntent> {
        let (epoch, signer) = (self.get_epoch(), self.get_signer());
        let membership = model.get_membership(epoch);
        if membership.get_node_stake(self.node) == Stake(0) || self.is_recovering() {
            return Vec::new();
        }
        let list_intents = |slot| {
            let votes = (0..=slot).map(move |source_slot| SigningIntent::Vote {
                source_round: epoch.get_vote_round(Slot(source_slot)),
                slot: Slot(slot),
            });
            votes.chain([SigningIntent::Proposal { epoch, slot: Slot(slot) }])
        };
        let position = signer.get_position();
        let intents = (1..=LAST_SLOT.0).flat_map(list_intents);
        (intents.filter(|intent| intent.is_covered_by(position) && !is_known(*intent)))
            .filter(|intent| signer.request_permit(membership, *intent).is_ok())
            .collect()
    }
}
