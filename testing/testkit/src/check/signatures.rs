//! Check 5: no honest validator signed a double vote, a surround vote or two proposals for a slot.

use std::collections::{BTreeMap, HashSet};

use super::{Check, Violation, ViolationList};
use crate::history::AuditEntry;

/// Checks the audit `entries` of all honest nodes, in any order.
pub fn check_signatures(entries: &[AuditEntry]) -> Vec<Violation> {
    let mut entry_indexes = BTreeMap::<_, Vec<u32>>::new();
    for (index, entry) in (0..).zip(entries) {
        // Each epoch numbers its validators anew, and messages conflict only within one.
        let (epoch, validators) = match entry {
            AuditEntry::Vote { validators, target_round, .. } => {
                (target_round.to_epoch(), validators)
            }
            AuditEntry::Proposal { validators, epoch, .. } => (*epoch, validators),
        };
        validators
            .iter()
            .for_each(|item| entry_indexes.entry((epoch, *item)).or_default().push(index));
    }
    let mut violations = ViolationList::new(Check::Signatures);
    // The validators of one node usually share all their entries, which are then checked once.
    let mut checked_lists = HashSet::new();
    for ((_, validator), indexes) in
        entry_indexes.iter().filter(|item| checked_lists.insert(item.1))
    {
        for conflict in find_conflicts(indexes.iter().map(|&index| &entries[index as usize])) {
            violations.push(format!("validator {validator} signed {conflict}"));
        }
    }
    violations.into_vec()
}

fn find_conflicts<'a>(entries: impl Iterator<Item = &'a AuditEntry>) -> Vec<String> {
    let (mut conflicts, mut proposals, mut votes) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    for entry in entries {
        match *entry {
            AuditEntry::Proposal { slot, root, .. } => {
                if let Some(other_root) = proposals.insert(slot, root).filter(|item| *item != root)
                {
                    conflicts.push(format!("two proposals for slot {slot}: {other_root}, {root}"));
                }
            }
            AuditEntry::Vote {
                slot,
                head,
                source_round,
                source_root,
                target_round,
                target_root,
                ..
            } => {
                let vote = (source_round, source_root, target_root, slot, head);
                if votes.insert(target_round, vote).is_some_and(|other| other != vote) {
                    conflicts.push(format!("a double vote for target round {target_round}"));
                }
            }
        }
    }
    // In ascending target rounds, a surround vote exists exactly if a source round decreases.
    let links: Vec<_> = votes.iter().map(|(target_round, vote)| (vote.0, *target_round)).collect();
    for (inner, outer) in links.iter().zip(links.iter().skip(1)) {
        if outer.0 < inner.0 {
            conflicts.push(format!(
                "a surround vote: rounds {} to {} around rounds {} to {}",
                outer.0, outer.1, inner.0, inner.1
            ));
        }
    }
    conflicts
}
