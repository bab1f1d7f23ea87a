//! The latest verified statement of each host in one exchange.

use std::{collections::BTreeMap, sync::Arc};

use slotfin_consensus::{MAX_PRE_VOTE_STEPS, PreVoteList};
use slotfin_types::{Bitfield, ChainSpec, NodeIndex, Round, Stake};

use crate::{
    ReportKeys,
    message::{Digest, DigestSection, SignedReport},
};

/// The signatures of one batch check. A forged digest costs no more than one such check.
const MAX_BATCH_SIZE: usize = 64;

/// Orders one host's statements of an exchange. A lock has one, and pre-votes have one for each step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Version(pub u8);

impl Version {
    /// A final list counts for every later step.
    pub fn from_list(list: &PreVoteList) -> Self {
        Self(if list.is_final { MAX_PRE_VOTE_STEPS } else { list.roots.len().saturating_sub(1) }
            as u8)
    }
}

/// What one host has signed. `list` is empty for a lock.
#[derive(Clone, Debug)]
pub(crate) struct Statement {
    pub list: Arc<PreVoteList>,
    pub signed: SignedReport,
}

/// A digest that no honest node sends.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct InvalidDigest;

struct Entry {
    statement: Statement,
    /// The peers that have pulled it.
    served_peers: Bitfield,
}

pub(super) struct Statements {
    round: Round,
    entries: BTreeMap<NodeIndex, Entry>,
}

impl Statements {
    pub fn new(round: Round) -> Self {
        Self { round, entries: BTreeMap::new() }
    }

    pub fn get_statement(&self, signer: NodeIndex) -> Option<&Statement> {
        self.entries.get(&signer).map(|entry| &entry.statement)
    }

    /// Whether `signer` has a statement of at least `version`.
    pub fn contains(&self, signer: NodeIndex, version: Version) -> bool {
        self.get_statement(signer).is_some_and(|held| Version::from_list(&held.list) >= version)
    }

    pub fn insert_statement(&mut self, statement: Statement) {
        let (signer, served_peers) = (statement.signed.signer, Bitfield::default());
        self.entries.insert(signer, Entry { statement, served_peers });
    }

    fn is_well_formed(
        &self,
        spec: &ChainSpec,
        DigestSection { list, reports }: &DigestSection,
    ) -> bool {
        let has_valid_contents = if self.round.is_confirm() {
            let lock_round = self.round.to_vote_round();
            *list == PreVoteList::default()
                && reports.iter().all(|signed| signed.report.position.lock_round == lock_round)
        } else {
            (1..=MAX_PRE_VOTE_STEPS + usize::from(list.is_final)).contains(&list.roots.len())
        };
        has_valid_contents
            && reports.is_sorted_by(|left, right| left.signer < right.signer)
            && reports.iter().all(|signed| spec.membership.get_node_stake(signed.signer) > Stake(0))
    }

    /// Verifies the statements of `section` that are newer than the held ones, and appends them to
    /// `added`. Each valid signature raises a version, which bounds the work that all peers can cause.
    pub fn add_section(
        &mut self,
        spec: &ChainSpec,
        keys: &dyn ReportKeys,
        mut section: DigestSection,
        added: &mut Vec<Statement>,
    ) -> Result<(), InvalidDigest> {
        if !self.is_well_formed(spec, &section) {
            return Err(InvalidDigest);
        }
        let (version, list) = (Version::from_list(&section.list), Arc::new(section.list));
        section.reports.retain(|signed| !self.contains(signed.signer, version));
        for batch in section.reports.chunks(MAX_BATCH_SIZE) {
            let to_entry = |signed: &SignedReport| {
                let root = signed.compute_signing_root(&spec.chain_id, self.round, &list);
                Some((spec.set.get_member(signed.signer)?.identity, root, signed.signature))
            };
            let entries: Option<Vec<_>> = batch.iter().map(to_entry).collect();
            if !entries.is_some_and(|entries| keys.verify_roots(&entries)) {
                return Err(InvalidDigest);
            }
            for signed in batch {
                let statement = Statement { list: list.clone(), signed: *signed };
                self.insert_statement(statement.clone());
                added.push(statement);
            }
        }
        Ok(())
    }

    /// The statements of `signers`; `None` if there is none.
    pub fn build_digest(&self, signers: &Bitfield) -> Option<Digest> {
        let mut sections = BTreeMap::<_, Vec<_>>::new();
        let signers = signers.iter().map(super::grid::to_node);
        for Statement { list, signed } in signers.filter_map(|signer| self.get_statement(signer)) {
            sections.entry((&list.roots, list.is_final)).or_default().push(*signed);
        }
        let sections = Vec::from_iter(sections.into_iter().map(|((roots, is_final), reports)| {
            DigestSection { list: PreVoteList { roots: roots.clone(), is_final }, reports }
        }));
        (!sections.is_empty()).then_some(Digest { round: self.round, sections })
    }

    /// The statements of `signers` from `min_version` on that `peer` has not pulled before.
    pub fn serve_pull(
        &mut self,
        peer: NodeIndex,
        signers: &Bitfield,
        min_version: Version,
    ) -> Option<Digest> {
        let served = self.entries.iter_mut().filter_map(|(signer, entry)| {
            let is_served = signers.contains(signer.to_usize())
                && Version::from_list(&entry.statement.list) >= min_version
                && entry.served_peers.insert(peer.to_usize());
            is_served.then_some(signer.to_usize())
        });
        let served = served.collect();
        self.build_digest(&served)
    }
}
