//! Prints what a change does, who has signed it, and what it needs next.

use std::{collections::HashSet, process::ExitCode};

use serde_json::json;
use slotfin_types::{
    AccountRole, BlsPublicKey, NodeIndex, NodeSignature, ValidatorSet,
    set_summary::{MemberSummary, SetSummary},
};

use super::file::VerifiedChange;
use crate::commands::output::Output;

/// A name comes from the change file, so its control characters are escaped.
fn format_label(member: &MemberSummary) -> String {
    format!("node {} ({})", member.node, member.name.escape_debug())
}

fn format_stake(stake: u64, set: &SetSummary) -> String {
    format!("{stake} ({:.1}%)", 100.0 * stake as f64 / set.total_stake as f64)
}

fn list_fields(member: &MemberSummary, set: &SetSummary) -> [(&'static str, String); 5] {
    [
        ("name", member.name.escape_debug().to_string()),
        ("stake", format_stake(member.stake, set)),
        ("validators", member.validator_count.to_string()),
        ("identity", member.identity.to_string()),
        ("operator key", member.operator_key.to_string()),
    ]
}

fn collect_keys(set: &ValidatorSet, node: NodeIndex) -> HashSet<BlsPublicKey> {
    let hosted = set.validators.iter().filter(|validator| validator.node == node);
    hosted.map(|validator| validator.public_key).collect()
}

fn list_differences(
    verified: &VerifiedChange,
    current: &SetSummary,
    next: &SetSummary,
) -> Vec<String> {
    let (change, mut lines) = (&verified.signed.change, Vec::new());
    for member in change.removed_nodes.iter().filter_map(|node| current.get_member(*node)) {
        let stake = format_stake(member.stake, current);
        lines.push(format!("remove       {} with stake {stake}", format_label(member)));
    }
    for member in change.nodes.iter().filter_map(|update| next.get_member(update.node)) {
        let fields = list_fields(member, next);
        let Some(previous) = current.get_member(member.node) else {
            lines.push(format!("add          {}", format_label(member)));
            lines.extend(fields[1..].iter().map(|(name, value)| format!("  {name:<14} {value}")));
            continue;
        };
        lines.push(format!("change       {}", format_label(previous)));
        for ((name, old_value), (_, value)) in list_fields(previous, current).iter().zip(&fields) {
            lines.extend(
                (old_value != value).then(|| format!("  {name:<14} {old_value} -> {value}")),
            );
        }
        let [old_keys, keys] =
            [&verified.spec.set, &verified.next_set].map(|set| collect_keys(set, member.node));
        if old_keys != keys {
            let (removed_count, added_count) =
                ((&old_keys - &keys).len(), (&keys - &old_keys).len());
            lines.push(format!("  validator keys {removed_count} removed, {added_count} added"));
        }
    }
    for update in &change.parameters {
        match AccountRole::parse_parameter_name(&update.name.0) {
            Some((role, 0)) => {
                let [old_address, address] = [&verified.spec.set, &verified.next_set].map(|set| {
                    role.get_account(&set.parameters).map_or("none".into(), |key| key.to_address())
                });
                lines.push(format!("set          {} {old_address} -> {address}", role.get_name()));
            }
            Some(_) => {}
            None => {
                let old_value =
                    json!(current.parameters)[&update.name.0].to_string().replace('"', "");
                lines.push(format!(
                    "set          {} {old_value} -> {}",
                    update.name.0, update.value
                ));
            }
        }
    }
    lines
}

fn describe_signers(signatures: &[NodeSignature], set: &SetSummary) -> String {
    let members = signatures.iter().filter_map(|entry| set.get_member(entry.node));
    let stake = format_stake(members.clone().map(|member| member.stake).sum(), set);
    format!("stake {stake} of {:?}", Vec::from_iter(members.map(|member| &member.name)))
}

pub fn print_change(verified: &VerifiedChange, output: Output) -> anyhow::Result<ExitCode> {
    let VerifiedChange { signed, spec, next_set, .. } = verified;
    let (id, expiry_slot) = (signed.change.compute_id(), signed.change.expiry_slot);
    let current = SetSummary::new(spec.epoch, &spec.set);
    let next = SetSummary::new(spec.epoch + 1, next_set);
    for member in next.nodes.iter().filter(|member| member.stake >= next.total_stake.div_ceil(3)) {
        eprintln!(
            "warning: {} will have a third of stake or more, so it is a single point of failure",
            format_label(member)
        );
    }
    if let Err(error) = verified.check_new_keys() {
        eprintln!("warning: {error:#}");
    }
    let is_approved = signed.check_approving_stake(&spec.set).is_ok();
    let is_accepted = signed.check_accepting_stake(next_set).is_ok();
    let next_step = match (is_approved, is_accepted) {
        (false, _) => "approve, until the approvals hold two thirds of stake",
        (true, false) => {
            "submit, start the joining nodes, and accept until over two thirds of stake have"
        }
        (true, true) => "submit, upon which the change takes effect",
    };
    let expiry_ms = (expiry_slot.0.saturating_mul(spec.clock.timing.slot_ms()))
        .saturating_add(spec.clock.genesis_time_ms);
    let expiry_time = jiff::Timestamp::from_second((expiry_ms / 1_000) as i64);
    let expiry_time = expiry_time.unwrap_or(jiff::Timestamp::MAX);
    let mut lines = vec![
        format!("id           {id}"),
        format!("epoch        {} -> {}", current.epoch, next.epoch),
        format!("expires      in slot {expiry_slot}, at {expiry_time}"),
        format!("nodes        {} -> {}", current.nodes.len(), next.nodes.len()),
        format!("validators   {} -> {}", current.validator_count, next.validator_count),
        format!("stake        {} -> {}", current.total_stake, next.total_stake),
    ];
    lines.extend(list_differences(verified, &current, &next));
    lines.push(format!("approvals    {}", describe_signers(&signed.approvals, &current)));
    lines.push(format!("acceptances  {}", describe_signers(&signed.acceptances, &next)));
    lines.push(format!("next step    {next_step}"));
    let [approving_nodes, accepting_nodes] = [&signed.approvals, &signed.acceptances]
        .map(|signatures| Vec::from_iter(signatures.iter().map(|entry| entry.node)));
    output.print_result(
        &json!({
            "id": id, "expiry_slot": expiry_slot, "current_set": current, "next_set": next,
            "approving_nodes": approving_nodes, "is_approved": is_approved,
            "accepting_nodes": accepting_nodes, "is_accepted": is_accepted,
        }),
        &lines.join("\n"),
    )
}
