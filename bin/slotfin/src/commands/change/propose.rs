//! `slotfin change propose`: turns flags into the difference from the current validator set.

use std::{collections::BTreeMap, fmt::Display, path::PathBuf, process::ExitCode, str::FromStr};

use anyhow::{bail, ensure};
use slotfin_genesis::{PublicNode, divide_stake};
use slotfin_types::{
    AccountKey, AccountRole, ChainSpec, Change, Name, NodeIndex, NodeUpdate, ParameterUpdate,
    SignedChange, Slot, ValidatorEntry, set_summary::PendingChange,
};

use super::{
    file::{VerifiedChange, follow_handovers, write_change},
    operator_file::PublicOperator,
    report::print_change,
};
use crate::commands::{client_options::NodeOptions, output::Output, trust_options::TrustOptions};

const DEFAULT_EXPIRY_HOURS: u64 = 72;

/// NODE is a node's name or index. Each flag that describes the change may be repeated.
#[derive(clap::Args)]
pub struct Args {
    /// Add the node of this public file with this total stake, such as east.public.json=1000
    #[arg(long = "add", value_name = "FILE=STAKE", value_parser = parse_pair::<u64>)]
    additions: Vec<(String, u64)>,
    /// Remove the node with this name or index
    #[arg(long = "remove", value_name = "NODE")]
    removals: Vec<String>,
    /// Give a node the identity and the validators of a new public file, with the same total stake
    ///
    /// An operator key that is the old identity key becomes the new identity key.
    #[arg(long = "rotate", value_name = "NODE=FILE", value_parser = parse_pair::<PathBuf>)]
    rotations: Vec<(String, PathBuf)>,
    /// Let --rotate lower a node's number of validators
    #[arg(long = "allow-fewer-validators", requires = "rotations")]
    allows_fewer_validators: bool,
    /// Set a node's total stake
    #[arg(long = "stake", value_name = "NODE=STAKE", value_parser = parse_pair::<u64>)]
    stakes: Vec<(String, u64)>,
    /// Set a node's operator key to that of a public file from `slotfin keygen operator`
    #[arg(long = "operator-key", value_name = "NODE=FILE", value_parser = parse_pair::<PathBuf>)]
    operator_keys: Vec<(String, PathBuf)>,
    /// Set a chain parameter, such as max_block_payments=100000
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = parse_pair::<u64>)]
    parameters: Vec<(String, u64)>,
    /// Set the account that mints, burns and seizes, or remove it with `none`
    #[arg(long, value_name = "ADDRESS", value_parser = parse_role_account)]
    issuer: Option<RoleAccount>,
    /// Set the account that freezes and unfreezes, or remove it with `none`
    #[arg(long, value_name = "ADDRESS", value_parser = parse_role_account)]
    compliance: Option<RoleAccount>,
    /// The time for approval and acceptance: 1 to 696 (29 days) [default: 72]
    ///
    /// Only a later expiry replaces a pending change, so the default is extended beyond that change's.
    #[arg(long, value_name = "HOURS", value_parser = clap::value_parser!(u64).range(1..=696))]
    expires_in_hours: Option<u64>,
    /// The file to create
    #[arg(long = "out", value_name = "FILE", default_value = "change.json")]
    output_file: PathBuf,
    #[command(flatten)]
    trust: TrustOptions,
    #[command(flatten)]
    nodes: NodeOptions,
}

/// The new holder of a role, or none.
#[derive(Clone, Copy)]
struct RoleAccount(Option<AccountKey>);

fn parse_role_account(text: &str) -> anyhow::Result<RoleAccount> {
    if text.trim().eq_ignore_ascii_case("none") {
        return Ok(RoleAccount(None));
    }
    let account = text.parse()?;
    slotfin_crypto::check_account(&account)?;
    Ok(RoleAccount(Some(account)))
}

fn parse_pair<T: FromStr<Err: Display>>(text: &str) -> Result<(String, T), String> {
    let (key, value) = text.rsplit_once('=').ok_or("expected two values joined by =")?;
    let value = value.trim().parse().map_err(|error| format!("{value:?} is invalid: {error}"))?;
    Ok((key.trim().into(), value))
}

/// The whole entry of each member.
type Entries = BTreeMap<NodeIndex, NodeUpdate>;

fn list_entries(spec: &ChainSpec) -> Entries {
    let entries = spec.set.iter_members().map(|(node, member)| {
        let validators = spec.membership.get_validators(node).iter().map(|index| {
            let validator = &spec.set.validators[index.to_usize()];
            ValidatorEntry {
                public_key: validator.public_key,
                proof_of_possession: validator.proof_of_possession,
                stake: validator.stake,
            }
        });
        let (identity, operator_key) = (member.identity, member.operator_key);
        let (name, validators) = (Name(member.name.clone()), validators.collect());
        (node, NodeUpdate { node, name, identity, operator_key, validators })
    });
    entries.collect()
}

fn find_entry<'a>(entries: &'a mut Entries, label: &str) -> anyhow::Result<&'a mut NodeUpdate> {
    let mut matches = entries.values_mut().filter(|entry| {
        entry.name.0.eq_ignore_ascii_case(label) || label.parse() == Ok(entry.node.0)
    });
    match (matches.next(), matches.next()) {
        (Some(entry), None) => Ok(entry),
        (Some(first), Some(second)) => {
            bail!(
                "{label:?} is the name or index of both node {} and node {}",
                first.node,
                second.node
            )
        }
        _ => bail!("no staying node has the name or index {label:?}; /v1/validators lists them"),
    }
}

impl Args {
    fn apply_flags(
        &self,
        entries: &mut Entries,
        next_index: u32,
        operator_proofs: &[PublicOperator],
    ) -> anyhow::Result<()> {
        for label in &self.removals {
            let node = find_entry(entries, label)?.node;
            entries.remove(&node);
        }
        for (node, (path, stake)) in (next_index..).map(NodeIndex).zip(&self.additions) {
            let entry = PublicNode::read_file(path.as_ref())?.to_update(node, *stake)?;
            let name = &entry.name.0;
            ensure!(
                entries.values().all(|other| !other.name.0.eq_ignore_ascii_case(name)),
                "{path} has the name {name:?} of another node; --rotate replaces a node's keys"
            );
            entries.insert(node, entry);
        }
        for (label, path) in &self.rotations {
            let entry = find_entry(entries, label)?;
            let stake = entry.validators.iter().map(|validator| validator.stake).sum();
            let rotated = PublicNode::read_file(path)?.to_update(entry.node, stake)?;
            let (count, current_count) = (rotated.validators.len(), entry.validators.len());
            ensure!(
                count >= current_count || self.allows_fewer_validators,
                "{} has {count} validators, but node {label} has {current_count}; run `slotfin keygen \
                 node` with --validators {current_count}, or pass --allow-fewer-validators",
                path.display()
            );
            // Otherwise a copy of the old key file could still approve changes.
            if entry.operator_key.0 == entry.identity.0 {
                entry.operator_key = rotated.operator_key;
            }
            (entry.identity, entry.validators) = (rotated.identity, rotated.validators);
        }
        for (label, stake) in &self.stakes {
            let validators = &mut find_entry(entries, label)?.validators;
            for (stake, validator) in divide_stake(label, *stake, validators.len())?.zip(validators)
            {
                validator.stake = stake;
            }
        }
        for ((label, _), proof) in self.operator_keys.iter().zip(operator_proofs) {
            find_entry(entries, label)?.operator_key = proof.operator_key;
        }
        Ok(())
    }

    /// The expiry with which the change can replace the `pending` one.
    fn select_expiry_slot(
        &self,
        spec: &ChainSpec,
        current_slot: Slot,
        pending: Option<PendingChange>,
    ) -> Slot {
        let hours = self.expires_in_hours.unwrap_or(DEFAULT_EXPIRY_HOURS);
        let expiry_slot = current_slot + hours * 3_600_000 / spec.clock.timing.slot_ms();
        let Some(PendingChange { id, expiry_slot: pending_slot, .. }) = pending else {
            return expiry_slot;
        };
        if self.expires_in_hours.is_some() && expiry_slot < pending_slot {
            eprintln!(
                "warning: nodes refuse this change while change {id} is pending, which expires later, \
                 in slot {pending_slot}; to replace that one, omit --expires-in-hours"
            );
            return expiry_slot;
        }
        eprintln!(
            "note: once it is approved and submitted, this change replaces the pending change {id}"
        );
        expiry_slot.max(pending_slot + 1)
    }

    fn build_change(
        &self,
        spec: &ChainSpec,
        expiry_slot: Slot,
        operator_proofs: &[PublicOperator],
    ) -> anyhow::Result<Change> {
        let current = list_entries(spec);
        let mut next = current.clone();
        self.apply_flags(&mut next, spec.set.nodes.len() as u32, operator_proofs)?;
        let mut parameters: Vec<_> = (self.parameters.iter())
            .map(|(name, value)| ParameterUpdate { name: Name(name.to_lowercase()), value: *value })
            .collect();
        for (role, account) in
            [(AccountRole::Issuer, self.issuer), (AccountRole::Compliance, self.compliance)]
        {
            parameters.extend(account.into_iter().flat_map(|account| role.list_updates(account.0)));
        }
        ensure!(
            next != current || !parameters.is_empty(),
            "the change is empty; pass --add, --remove, --rotate, --stake, --operator-key, --set, \
             --issuer or --compliance"
        );
        parameters.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(Change {
            chain_id: spec.chain_id,
            epoch: spec.epoch,
            expiry_slot,
            removed_nodes: current
                .keys()
                .copied()
                .filter(|node| !next.contains_key(node))
                .collect(),
            nodes: next
                .into_values()
                .filter(|entry| current.get(&entry.node) != Some(entry))
                .collect(),
            parameters,
        })
    }
}

pub fn propose_change(args: &Args, output: Output) -> anyhow::Result<ExitCode> {
    let (path, keys) = (&args.output_file, args.trust.load_keys()?);
    ensure!(
        !path.exists(),
        "{} exists and may hold signatures; choose another --out",
        path.display()
    );
    args.nodes.run_with_client(async |client| {
        let status = client.get_node_status().await?;
        let (actual, expected) = (status.chain_id, keys.get_sets().get_latest().chain_id);
        ensure!(actual == expected, "the node has chain id {actual}, but --genesis has {expected}");
        follow_handovers(&keys, &client).await?;
        let (spec, pending) =
            (keys.get_sets().get_latest(), client.get_validators().await?.pending_change);
        let expiry_slot = args.select_expiry_slot(&spec, status.current_slot, pending);
        let operator_proofs = (args.operator_keys.iter())
            .map(|(_, path)| PublicOperator::read_proven_file(path))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let change = args.build_change(&spec, expiry_slot, &operator_proofs)?;
        let verified = VerifiedChange::new(SignedChange { change, ..Default::default() }, &keys)?;
        let verified = VerifiedChange { operator_proofs, ..verified };
        write_change(path, &verified)?;
        eprintln!("wrote {}", path.display());
        print_change(&verified, output)
    })
}
