//! The audit log: one JSON line for each release of signatures, from which an outside checker can
//! tell that no validator signed conflicting messages. Safety rests on the watermarks alone, so
//! this file is not fsynced.

use std::{
    fs::File,
    io::{self, Write as _},
    os::unix::fs::FileExt as _,
    path::{Path, PathBuf},
};

use anyhow::Context as _;
use serde_json::json;
use slotfin_replica::SignRequest;
use slotfin_types::ValidatorIndex;

/// Above the length of a line that lists the largest possible validator set.
const MAX_LINE_BYTES: u64 = 1 << 20;

pub(super) struct AuditLog {
    path: PathBuf,
    file: File,
}

impl AuditLog {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file =
            open_file(path).with_context(|| format!("cannot open audit_log {}", path.display()))?;
        Ok(Self { path: path.into(), file })
    }

    /// Records that `validators`, or for a proposal the first of them, sign `request`.
    pub fn append_line(
        &mut self,
        validators: &[ValidatorIndex],
        request: &SignRequest,
    ) -> anyhow::Result<()> {
        let entry = match request {
            SignRequest::Vote(vote) => json!({
                "kind": "vote",
                "validators": validators,
                "slot": vote.get_slot(),
                "head": vote.target.root,
                "source_round": vote.source.round,
                "source_root": vote.source.root,
                "target_round": vote.target.round,
                "target_root": vote.target.root,
            }),
            SignRequest::Proposal(proposal) => json!({
                "kind": "proposal",
                "validators": validators.get(..1),
                "slot": proposal.header.slot,
                "root": proposal.header.compute_root(),
            }),
        };
        self.file
            .write_all(format!("{entry}\n").as_bytes())
            .with_context(|| format!("cannot write audit_log {}", self.path.display()))
    }
}

/// Opens the log for appending, without the incomplete last line that a crash can leave.
fn open_file(path: &Path) -> io::Result<File> {
    if let Some(directory) = path.parent() {
        std::fs::create_dir_all(directory)?;
    }
    let file = File::options().create(true).read(true).append(true).open(path)?;
    let length = file.metadata()?.len();
    let mut tail = vec![0; length.min(MAX_LINE_BYTES) as usize];
    file.read_exact_at(&mut tail, length.saturating_sub(MAX_LINE_BYTES))?;
    let torn_bytes = tail.iter().rev().take_while(|byte| **byte != b'\n').count();
    if torn_bytes > 0 {
        file.set_len(length - torn_bytes as u64)?;
    }
    Ok(file)
}
