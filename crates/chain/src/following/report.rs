//! An upstream's latest finality proof, and what a follower may conclude from it.

use slotfin_types::{
    BlockHeader, Certificate, CertifiedCheckpoint, Checkpoint, Hash, Packet, Round, Slot, Topic,
};
use ssz::Decode as _;
use ssz_derive::{Decode, Encode};

use super::frame::decode_frame;
use crate::{
    ChainView,
    message::{EpochStatus, Message},
};

const FORMAT_VERSION: u8 = 1;
/// Replaces `FORMAT_VERSION` in a frame with only the header of a candidate.
const CANDIDATE_FORMAT: u8 = 2;

pub(super) fn encode_candidate(header: BlockHeader) -> Packet {
    Packet::new(Topic::Sync, Slot(0), &(CANDIDATE_FORMAT, header))
}

/// The header in `frame`, if it announces a block without a proof. Nothing in it is verified.
pub fn decode_candidate(frame: &[u8]) -> Option<BlockHeader> {
    let (format, header) = <(u8, BlockHeader)>::from_ssz_bytes(decode_frame(frame)?).ok()?;
    (format == CANDIDATE_FORMAT).then_some(header)
}

/// The body of `GET /v1/finality`. Nothing in it is verified.
#[derive(Clone, Debug, Encode, Decode)]
pub struct FinalityReport {
    pub(super) chain_id: Hash,
    pub(super) status: EpochStatus,
    /// The block of `finality`. It saves the follower a round trip, and shows a conflict below its tip.
    pub(super) header: BlockHeader,
    /// `None` until the upstream's first finalization.
    pub(super) finality: Option<CertifiedCheckpoint>,
}

/// Why a report shows that its upstream is faulty.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum ReportError {
    #[error("the response is no finality report")]
    Malformed,
    #[error("it has chain_id {actual}, expected {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    #[error("its finality proof for round {0} is invalid")]
    InvalidProof(Round),
}

/// What a report would mean to a follower if it were valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relevance {
    /// Nothing: the follower has finalized its block, or its epoch has ended. The keys of such an
    /// epoch can sign anything, so its proofs are neither targets nor conflicts.
    Outdated,
    /// It cannot be verified before a handover is fetched.
    LaterEpoch,
    /// Its round is after the follower's.
    New,
    /// Its round is not after the follower's, and the follower's chain lacks its block.
    Conflicting,
}

/// A proof of the validators of the follower's current epoch, with the header of its block.
#[derive(Clone, Debug)]
pub struct VerifiedFinality {
    pub(crate) header: BlockHeader,
    pub(crate) finality: CertifiedCheckpoint,
    pub(crate) is_conflicting: bool,
}

impl FinalityReport {
    pub(super) fn into_packet(self) -> Packet {
        let proof_bytes =
            self.finality.as_ref().map_or(0, |finality| finality.certificate.get_wire_bytes());
        let packet = Packet::new(Topic::Sync, Slot(0), &(FORMAT_VERSION, self));
        let wire_bytes = packet.body.len() + proof_bytes;
        packet.pad_to(wire_bytes)
    }

    /// The report in `frame`, if it is of the chain `chain_id`.
    pub fn decode(frame: &[u8], chain_id: Hash) -> Result<Self, ReportError> {
        let decoded = decode_frame(frame).and_then(|body| <(u8, Self)>::from_ssz_bytes(body).ok());
        let Some((FORMAT_VERSION, report)) = decoded else { return Err(ReportError::Malformed) };
        if report.chain_id != chain_id {
            return Err(ReportError::WrongChain { actual: report.chain_id, expected: chain_id });
        }
        match report.get_checkpoint().root == report.header.compute_root() {
            true => Ok(report),
            false => Err(ReportError::Malformed),
        }
    }

    /// The checkpoint that the upstream claims to have finalized.
    pub fn get_checkpoint(&self) -> Checkpoint {
        let create_genesis = || Checkpoint { round: Round(0), root: self.header.compute_root() };
        self.finality.as_ref().map_or_else(create_genesis, |finality| finality.checkpoint)
    }

    /// The block that the upstream claims to have finalized.
    pub fn get_header(&self) -> BlockHeader {
        self.header
    }

    /// The upstream's announcement of its epoch and pending change, from which the chain fetches them.
    pub fn create_announcement(&self) -> Packet {
        Message::EpochStatus(self.status).into_packet(Topic::Blocks, Slot(0))
    }

    /// Compares the report with the chain of `view`. It may read the disk.
    pub fn read_relevance(&self, view: &ChainView) -> Relevance {
        // The tip is read first, so its epoch is not after the latest one.
        let tip = view.get_feed().tip.borrow().clone();
        let (round, epoch) =
            (self.get_checkpoint().round, view.get_epochs().get_sets().get_latest().epoch);
        let is_in_chain = || {
            let stored = Some(tip.header).filter(|header| header.height == self.header.height);
            let stored =
                stored.or_else(|| view.get_reader().read_retained_header(self.header.height));
            self.header.height <= tip.header.height
                && stored.is_none_or(|stored| stored == self.header)
        };
        if self.finality.is_none() || round.to_epoch() < epoch {
            Relevance::Outdated
        } else if round.to_epoch() > epoch {
            Relevance::LaterEpoch
        } else if round > tip.get_round() {
            Relevance::New
        } else if is_in_chain() {
            Relevance::Outdated
        } else {
            Relevance::Conflicting
        }
    }

    /// Verifies the proof if it is `New` or `Conflicting`. `verify_signatures` gets only a
    /// well-formed certificate of a quorum, within the limits on its size.
    pub fn verify_finality(
        &self,
        view: &ChainView,
        verify_signatures: impl FnOnce(&Certificate) -> bool,
    ) -> Result<Option<VerifiedFinality>, ReportError> {
        let (relevance, checkpoint) = (self.read_relevance(view), self.get_checkpoint());
        if matches!(relevance, Relevance::Outdated | Relevance::LaterEpoch) {
            return Ok(None);
        }
        let verify_proof = || {
            let spec = view.get_epochs().get_sets().get_for_round(checkpoint.round)?;
            let certificate = &self.finality.as_ref()?.certificate;
            Certificate::check_limits(&spec.membership, &certificate.pieces).ok()?;
            let minimal = certificate.minimize(&spec.membership).ok()?.get_finality()?;
            let is_valid = minimal.checkpoint == checkpoint
                && minimal.certificate.get_finalized(&spec.membership) == Some(checkpoint)
                && verify_signatures(&minimal.certificate);
            is_valid.then_some(minimal)
        };
        let finality = verify_proof().ok_or(ReportError::InvalidProof(checkpoint.round))?;
        let is_conflicting = relevance == Relevance::Conflicting;
        Ok(Some(VerifiedFinality { header: self.header, finality, is_conflicting }))
    }
}
