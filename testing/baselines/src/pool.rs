//! The verified raw votes for one vote message, from which a flat job takes its inputs.

use slotfin_types::{
    Bitfield, Membership, PartialCertificate, Signatures, Stake, ValidatorIndex, Verified,
};

#[derive(Default)]
pub(crate) struct VotePool {
    signers: Bitfield,
    pieces: Vec<Verified<PartialCertificate>>,
}

impl VotePool {
    pub fn add_votes(&mut self, votes: Verified<PartialCertificate>) {
        self.signers.insert_all(&votes.signers);
        self.pieces.push(votes);
    }

    pub fn has_quorum(&self, membership: &Membership) -> bool {
        membership.is_quorum(membership.sum_validator_stake(&self.signers))
    }

    /// Takes votes in order of arrival, until `is_full` holds for their count and their stake.
    pub fn select_votes(
        self,
        membership: &Membership,
        is_full: impl Fn(usize, Stake) -> bool,
    ) -> Vec<Verified<PartialCertificate>> {
        let (mut vote_count, mut stake) = (0, Stake(0));
        let mut selected = Vec::new();
        for partial in self.pieces {
            let Signatures::Raw(signatures) = &partial.signatures else { continue };
            let mut signers = Bitfield::default();
            for signer in partial.signers.iter() {
                if is_full(vote_count, stake) {
                    break;
                }
                signers.insert(signer);
                vote_count += 1;
                stake = stake + membership.get_validator_stake(ValidatorIndex(signer as u32)).0;
            }
            if !signers.is_empty() {
                let signatures = Signatures::Raw(signatures[..signers.len()].to_vec());
                selected.push(Verified::assume_verified(PartialCertificate {
                    vote: partial.vote,
                    signers,
                    signatures,
                }));
            }
        }
        selected
    }
}
