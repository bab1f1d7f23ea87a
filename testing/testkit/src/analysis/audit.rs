//! Reads the nodes' audit logs for check 5.

use std::path::PathBuf;

use anyhow::ensure;

use super::CheckOptions;
use crate::{
    check::{Check, Violation, ViolationList, check_signatures},
    cluster::Layout,
    files::read_text,
    history::AuditEntry,
    runner::NETWORK_DIRECTORY,
    timeline::Timeline,
};

/// Where the audit logs are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AuditLogs {
    /// Where `slotfin scenario run` leaves them.
    Default,
    /// In this directory, as `node-<i>.jsonl`.
    Directory(PathBuf),
    /// Unavailable: check 5 is skipped, and the report says so.
    Skipped,
}

/// A crash can leave a truncated entry, whose signatures were never released. Zeros or the next
/// process's first entry may follow it on the same line. Entries contain no nested objects.
fn parse_line(line: &str) -> impl Iterator<Item = serde_json::Result<AuditEntry>> {
    let fragments = line.split('{').map(|fragment| fragment.trim_matches(['\0', ' ']));
    let entries = fragments.map(|fragment| serde_json::from_str(&format!("{{{fragment}")));
    entries.filter(|entry| !entry.as_ref().is_err_and(serde_json::Error::is_eof))
}

/// Returns the number of entries of honest nodes, and the violations.
pub(super) fn check_audit_logs(
    options: &CheckOptions,
    timeline: &Timeline,
) -> anyhow::Result<(Option<usize>, Vec<Violation>)> {
    let directory = match &options.audit_logs {
        AuditLogs::Default => {
            options.directory.join(NETWORK_DIRECTORY).join(Layout::AUDIT_DIRECTORY)
        }
        AuditLogs::Directory(directory) => directory.clone(),
        AuditLogs::Skipped => return Ok((None, Vec::new())),
    };
    ensure!(
        directory.is_dir(),
        "there are no audit logs in {}; pass --audit-dir, or --skip-audit to omit check 5",
        directory.display()
    );
    let (mut entries, mut violations) = (Vec::new(), ViolationList::new(Check::Run));
    for node in timeline.iter_nodes().filter(|&node| timeline.is_honest(node)) {
        let path = directory.join(Layout::get_audit_file_name(node.to_usize()));
        let text = if path.exists() { read_text(&path)? } else { String::new() };
        let previous_count = entries.len();
        for (line_number, line) in (1..).zip(text.lines()) {
            for entry in parse_line(line) {
                match entry {
                    Ok(entry) => entries.push(entry),
                    Err(error) => {
                        violations.push(format!("{}:{line_number}: {error}", path.display()))
                    }
                }
            }
        }
        if entries.len() == previous_count && is_expected_to_sign(timeline, node) {
            violations.push(format!("healthy node {node} has no entries in {}", path.display()));
        }
    }
    Ok((Some(entries.len()), [violations.into_vec(), check_signatures(&entries)].concat()))
}

/// Whether `node` was in a quorum for longer than any exemption from the lag check.
fn is_expected_to_sign(timeline: &Timeline, node: slotfin_types::NodeIndex) -> bool {
    let max_exemption_ms = crate::timeline::MAX_RECOVERY_SLOTS * timeline.get_slot_ms();
    (timeline.get_quorum_spans(node).iter()).any(|span| {
        span.start == timeline.run_span.start || span.end - span.start > max_exemption_ms
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_truncated_entry_is_skipped_and_a_malformed_one_is_an_error() {
        let line = format!(r#"{{"kind":"proposal","validators":[1],"slot":2,"root":"{:064}"}}"#, 0);
        for length in 0..line.len() {
            let entries: Vec<_> = parse_line(&format!("{}\0\0{line}", &line[..length])).collect();
            assert!(matches!(entries[..], [Ok(AuditEntry::Proposal { .. })]), "{length}");
        }
        for line in ["text", r#"{"kind":"vote"}"#] {
            assert!(matches!(parse_line(line).collect::<Vec<_>>()[..], [Err(_)]), "{line}");
        }
    }
}
