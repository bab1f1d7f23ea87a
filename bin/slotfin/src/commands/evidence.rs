//! `slotfin evidence verify`: checks a copy of `GET /v1/evidence` offline, and names the offenders.

use std::{
    collections::{BTreeMap, HashSet},
    path::PathBuf,
    process::ExitCode,
    sync::Arc,
};

use anyhow::{Context as _, anyhow, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use slotfin_crypto::EpochKeys;
use slotfin_types::{
    Bitfield, BlsSignature, ChainSpec, Epoch, NodeIndex, OperatorKey, PartialCertificate, Proposal,
    SignedProposal,
};
use ssz::Decode as _;

use super::{
    output::Output,
    trust_options::{TrustOptions, read_json},
};

/// The arguments of `slotfin evidence`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check that each entry has two valid, conflicting signatures; exit code 0 means that all have
    Verify {
        /// A copy of /v1/evidence
        file: PathBuf,
        #[command(flatten)]
        trust: TrustOptions,
    },
}

#[derive(Deserialize)]
struct EvidenceFile {
    evidence: Vec<Entry>,
}

/// Only the signed parts of an entry. Its other fields are the claims of the node that served it.
#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Entry {
    Proposals { proposals: [EncodedProposal; 2] },
    Votes { pieces: Box<[PartialCertificate; 2]> },
}

#[derive(Deserialize)]
struct EncodedProposal {
    proposal_ssz: String,
    signature: BlsSignature,
}

/// A node whose validators signed both messages of an entry, as the epoch of those messages has it.
#[derive(Serialize)]
struct Offender {
    entry_index: usize,
    kind: &'static str,
    epoch: Epoch,
    node: NodeIndex,
    name: String,
    operator_key: OperatorKey,
    validators: Vec<usize>,
    /// Whether the latest trusted set has none of those validators' keys.
    is_retired: bool,
}

fn find_spec(keys: &EpochKeys, [first, second]: [Epoch; 2]) -> anyhow::Result<Arc<ChainSpec>> {
    ensure!(
        first == second,
        "the messages have the epochs {first} and {second}, so they do not conflict"
    );
    (keys.get_sets().get_for_epoch(first)).with_context(|| {
        format!("the validator set of epoch {first} needs a --checkpoint that reaches it")
    })
}

fn decode_proposal(encoded: &EncodedProposal) -> anyhow::Result<SignedProposal> {
    let bytes = hex::decode(&encoded.proposal_ssz).context("proposal_ssz is not hex")?;
    let proposal =
        Proposal::from_ssz_bytes(&bytes).map_err(|_| anyhow!("proposal_ssz is no proposal"))?;
    Ok(SignedProposal { proposal, signature: encoded.signature })
}

/// Returns the epoch of `encoded`, and the validator that signed both.
fn verify_proposals(
    keys: &EpochKeys,
    encoded: &[EncodedProposal; 2],
) -> anyhow::Result<(Arc<ChainSpec>, Bitfield)> {
    let pair = [decode_proposal(&encoded[0])?, decode_proposal(&encoded[1])?];
    let [first, second] = pair.each_ref().map(|signed| &signed.proposal);
    let spec = find_spec(keys, [first, second].map(Proposal::get_epoch))?;
    let proposer = first.header.proposer;
    ensure!(
        first != second
            && (proposer, first.header.slot) == (second.header.proposer, second.header.slot),
        "the proposals do not conflict: expected different ones of one node for one slot"
    );
    for (index, signed) in pair.into_iter().enumerate() {
        keys.verify_proposal(signed)
            .with_context(|| format!("proposals[{index}] has an invalid signature"))?;
    }
    let signer = spec.membership.get_validators(proposer).first().map(|index| index.to_usize());
    Ok((spec, signer.into_iter().collect()))
}

/// Returns the epoch of `pieces`, and the validators that signed both.
fn verify_votes(
    keys: &EpochKeys,
    pieces: &[PartialCertificate; 2],
) -> anyhow::Result<(Arc<ChainSpec>, Bitfield)> {
    let spec = find_spec(keys, pieces.each_ref().map(|piece| piece.vote.target.round.to_epoch()))?;
    ensure!(
        pieces[0].vote.conflicts_with(&pieces[1].vote),
        "the votes do not conflict: expected a double vote or a surround vote"
    );
    for (index, piece) in pieces.iter().enumerate() {
        let valid_signers =
            keys.verify_partial(piece.clone()).map(|valid| valid.into_inner().signers);
        ensure!(
            valid_signers.as_ref() == Some(&piece.signers),
            "pieces[{index}] has an invalid signature"
        );
    }
    let signers = pieces[0].signers.intersection(&pieces[1].signers);
    ensure!(!signers.is_empty(), "no validator signed both votes");
    Ok((spec, signers))
}

fn list_offenders(
    keys: &EpochKeys,
    entry_index: usize,
    entry: &Entry,
) -> anyhow::Result<Vec<Offender>> {
    let (kind, (spec, signers)) = match entry {
        Entry::Proposals { proposals } => ("proposals", verify_proposals(keys, proposals)?),
        Entry::Votes { pieces } => ("votes", verify_votes(keys, pieces)?),
    };
    let mut signers_by_node = BTreeMap::<_, Vec<_>>::new();
    for index in signers.iter() {
        signers_by_node.entry(spec.set.validators[index].node).or_default().push(index);
    }
    let latest = keys.get_sets().get_latest();
    let current_keys: HashSet<_> =
        latest.set.validators.iter().map(|entry| entry.public_key).collect();
    let is_current = |index: &usize| current_keys.contains(&spec.set.validators[*index].public_key);
    let offenders = spec.set.iter_members().filter_map(|(node, member)| {
        let validators = signers_by_node.remove(&node)?;
        Some(Offender {
            entry_index,
            kind,
            epoch: spec.epoch,
            node,
            name: member.name.clone(),
            operator_key: member.operator_key,
            is_retired: !validators.iter().any(is_current),
            validators,
        })
    });
    Ok(offenders.collect())
}

fn verify_file(
    Action::Verify { file, trust }: &Action,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let EvidenceFile { evidence } =
        read_json(file).with_context(|| format!("cannot load the evidence {}", file.display()))?;
    ensure!(!evidence.is_empty(), "{} holds no evidence", file.display());
    let (keys, mut offenders) = (trust.load_keys()?, Vec::new());
    for (index, entry) in evidence.iter().enumerate() {
        offenders.extend(
            list_offenders(&keys, index, entry)
                .with_context(|| format!("evidence[{index}] proves nothing"))?,
        );
    }
    let lines = offenders.iter().map(|offender| {
        let Offender { entry_index, kind, epoch, node, name, operator_key, validators, is_retired } = offender;
        let label = format!("node {node} ({})", name.escape_debug());
        if *is_retired {
            eprintln!("warning: the keys of {label} in evidence[{entry_index}] are retired, so whoever has obtained them since can have signed it");
        }
        format!(
            "evidence[{entry_index}]: {label}, with operator key {operator_key}, signed conflicting {kind} \
             in epoch {epoch} with {} of its validators",
            validators.len()
        )
    });
    let text = Vec::from_iter(lines).join("\n");
    output.print_result(&json!({ "offenders": offenders }), &text)
}

/// Prints the offenders, or the first entry that proves nothing.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.output.report_error(verify_file(&args.action, args.output))
}
