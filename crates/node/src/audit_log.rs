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
use parking_lot::Mutex;
use slotfin_core::format_audit_line;
use slotfin_replica::SignRequest;
use slotfin_types::ValidatorIndex;

/// Above the length of a line that lists the largest possible validator set.
const MAX_LINE_BYTES: u64 = 1 << 20;

pub(crate) struct AuditLog {
    path: PathBuf,
    file: Mutex<File>,
}

impl AuditLog {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file =
            open_file(path).with_context(|| format!("cannot open audit_log {}", path.display()))?;
        Ok(Self { path: path.into(), file: file.into() })
    }

    /// Continues in the file that `path` names now. On failure it keeps the open file.
    pub fn reopen_file(&self) -> anyhow::Result<()> {
        // Without the lock, a line that is being written would be truncated as torn.
        let mut file = self.file.lock();
        *file = Self::open(&self.path)?.file.into_inner();
        Ok(())
    }

    /// Records that `validators`, or for a proposal the first of them, sign `request`.
    pub fn append_line(
        &self,
        validators: &[ValidatorIndex],
        request: &SignRequest,
    ) -> anyhow::Result<()> {
        self.file
            .lock()
            .write_all(format_audit_line(validators, request).as_bytes())
            .with_context(|| format!("cannot write audit_log {}", self.path.display()))
    }
}

/// The last `MAX_LINE_BYTES` of `file`.
pub(crate) fn read_tail(file: &File) -> io::Result<Vec<u8>> {
    let length = file.metadata()?.len();
    let mut tail = vec![0; length.min(MAX_LINE_BYTES) as usize];
    file.read_exact_at(&mut tail, length.saturating_sub(MAX_LINE_BYTES)).map(|()| tail)
}

/// Opens the log for appending, without the incomplete last line that a crash can leave.
fn open_file(path: &Path) -> io::Result<File> {
    if let Some(directory) = path.parent() {
        std::fs::create_dir_all(directory)?;
    }
    let file = File::options().create(true).read(true).append(true).open(path)?;
    let (length, tail) = (file.metadata()?.len(), read_tail(&file)?);
    let torn_bytes = tail.iter().rev().take_while(|byte| **byte != b'\n').count();
    if torn_bytes > 0 {
        file.set_len(length - torn_bytes as u64)?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use slotfin_types::{Checkpoint, Vote};

    use super::*;

    #[test]
    fn a_new_line_replaces_a_torn_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("audit.jsonl");
        std::fs::write(&path, "{}\n{\"kind\":\"vo").unwrap();
        let request = SignRequest::Vote(Vote {
            source: Checkpoint::default(),
            target: Checkpoint::default(),
        });
        AuditLog::open(&path).unwrap().append_line(&[], &request).unwrap();
        let expected = format!("{{}}\n{}", format_audit_line(&[], &request));
        assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
    }
}
