//! Gives each job of a slot a second prover, where enough provers have no job.

use std::sync::Arc;

use slotfin_types::{Bitfield, ChainSpec, NodeIndex, Roster, Uplinks, hash_parts};

use crate::{BackupPolicy, Plan, Plans};

/// On fewer cores, the second copies compete with the verifiers.
const MIN_AUTOMATIC_CORE_COUNT: u8 = 4;
/// Beyond this share of the typical link, the second copies delay the first.
const MAX_AUTOMATIC_UPLOAD_PERCENT: usize = 5;

/// Whether `policy` asks for redundant jobs in `plans`, which have none yet.
pub(super) fn is_redundancy_selected(
    spec: &ChainSpec,
    policy: BackupPolicy,
    roster: &Roster,
    plans: &Plans,
) -> bool {
    match policy {
        BackupPolicy::Automatic => {
            let mbit_s = Uplinks::new(&spec.membership, &roster.upload_mbit_s).typical_mbit_s();
            let slot_bytes = usize::from(mbit_s) * 125 * spec.clock.timing.slot_ms() as usize;
            spec.scale.needs_redundant_jobs()
                && roster.verifier_core_count >= MIN_AUTOMATIC_CORE_COUNT
                && 2 * plans.upload_bytes <= slot_bytes * MAX_AUTOMATIC_UPLOAD_PERCENT / 100
        }
        BackupPolicy::Redundant => true,
        BackupPolicy::OnSuspicion | BackupPolicy::Parallel => false,
    }
}

/// Makes each plan redundant in which every job finds an idle prover of its region. Limited
/// links have no room for the second copy of each proof.
pub(super) fn add_redundant_jobs(plans: &mut Plans) {
    if plans.vote.proof_transfer_ms > 0 {
        return;
    }
    let positions = plans.vote.positions.iter().chain(&plans.confirm.positions);
    let busy_nodes: Bitfield = positions.map(|position| position.node.to_usize()).collect();
    // The first prover builds the root.
    let provers = plans.vote.provers.iter().skip(1).copied();
    let mut idle_provers =
        Vec::from_iter(provers.filter(|node| !busy_nodes.contains(node.to_usize())));
    // Nodes with adjacent indexes often fail together.
    idle_provers.sort_by_cached_key(|node| hash_parts(&[&node.0.to_le_bytes()]));
    let count_tops = |plan: &Plan| plan.iter_tops().count();
    let top_bytes =
        plans.upload_bytes / (count_tops(&plans.vote) + count_tops(&plans.confirm)).max(1);
    for plan in [&mut plans.vote, &mut plans.confirm] {
        if let Some(backups) = take_backups(plan, &mut idle_provers) {
            plans.upload_bytes += count_tops(plan) * top_bytes;
            let plan = Arc::make_mut(plan);
            plan.is_redundant = true;
            for (position, backup) in plan.positions.iter_mut().zip(backups) {
                position.backup = Some(backup);
            }
        }
    }
}

/// Removes one of `idle_provers` for each position of `plan`; `None` if a region has too few.
fn take_backups(plan: &Plan, idle_provers: &mut Vec<NodeIndex>) -> Option<Vec<NodeIndex>> {
    let regions = plan.positions.iter().map(|position| plan.regions.get_region(position.node));
    regions
        .map(|region| {
            let index =
                idle_provers.iter().position(|node| plan.regions.get_region(*node) == region)?;
            Some(idle_provers.remove(index))
        })
        .collect()
}
