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
use serde::de::IgnoredAny;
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
        let log = Self { path: path.into(), file: open_file(path)?.into() };
        remove_torn_line(&log.file.lock(), path)?;
        Ok(log)
    }

    /// Continues in the file that `path` names now. On failure it keeps the open file.
    pub fn reopen_file(&self) -> anyhow::Result<()> {
        // The signer does not wait for a blocked open.
        let reopened = open_file(&self.path)?;
        // Without the lock, a line that is being written would be truncated as torn.
        let mut file = self.file.lock();
        remove_torn_line(&reopened, &self.path)?;
        *file = reopened;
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

/// Whether `line` is a complete line of an audit log.
fn is_audit_entry(line: &[u8]) -> bool {
    serde_json::from_slice::<serde_json::Value>(line)
        .is_ok_and(|entry| entry["kind"].is_string() && entry["validators"].is_array())
}

/// The length of the incomplete last line that a crash has left in `tail`; `None` unless `tail`
/// ends an audit log. A power loss can replace unwritten bytes with zeros.
fn measure_torn_line(tail: &[u8]) -> Option<usize> {
    let mut lines = tail.rsplit(|byte| *byte == b'\n');
    let torn_line = lines.next()?;
    let written = torn_line.split(|byte| *byte == 0).next()?;
    let is_entry_prefix = written.is_empty()
        || is_audit_entry(written)
        || (written.starts_with(b"{")
            && serde_json::from_slice::<IgnoredAny>(written).is_err_and(|error| error.is_eof()));
    let is_log = match lines.find(|line| !line.is_empty() && !line.contains(&0)) {
        Some(last_line) => is_audit_entry(last_line),
        // The first line of the file is torn.
        None => {
            tail.len() < MAX_LINE_BYTES as usize
                && tail[written.len()..].iter().all(|byte| *byte == 0)
        }
    };
    (is_log && is_entry_prefix).then_some(torn_line.len())
}

fn describe_open_failure(path: &Path) -> String {
    format!("cannot open audit_log {}", path.display())
}

fn open_file(path: &Path) -> anyhow::Result<File> {
    (path.parent().map_or(Ok(()), std::fs::create_dir_all))
        .and_then(|()| File::options().create(true).read(true).append(true).open(path))
        .with_context(|| describe_open_failure(path))
}

/// Refuses a file with other content, and leaves it unchanged.
fn remove_torn_line(file: &File, path: &Path) -> anyhow::Result<()> {
    let truncate_file = || -> anyhow::Result<()> {
        let torn_bytes = measure_torn_line(&read_tail(file)?).context(
            "the file does not end with an audit entry, so it is left unchanged; name an audit log, \
             or a file that is empty or absent",
        )?;
        if torn_bytes > 0 {
            file.set_len(file.metadata()?.len() - torn_bytes as u64)?;
        }
        Ok(())
    };
    truncate_file().with_context(|| describe_open_failure(path))
}

#[cfg(test)]
mod tests {
    use slotfin_types::{Checkpoint, Vote};

    use super::*;

    fn create_request() -> SignRequest {
        SignRequest::Vote(Vote { source: Checkpoint::default(), target: Checkpoint::default() })
    }

    #[test]
    fn a_new_line_replaces_a_line_that_is_torn_at_any_byte() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("audit.jsonl");
        let validators = [ValidatorIndex(12), ValidatorIndex(13)];
        let line = format_audit_line(&validators, &create_request());
        for (line_count, zeros) in [(0, ""), (0, "\0\0"), (2, ""), (2, "\0\0")] {
            for length in 0..line.len() {
                let content = [&line.repeat(line_count), &line[..length], zeros].concat();
                std::fs::write(&path, content).unwrap();
                AuditLog::open(&path).unwrap().append_line(&validators, &create_request()).unwrap();
                assert_eq!(std::fs::read_to_string(&path).unwrap(), line.repeat(line_count + 1));
            }
        }
    }

    #[test]
    fn a_file_with_other_content_is_refused_and_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("other");
        for content in [
            &b"{\n  \"identity_seed\": \"00\"\n}"[..],
            b"{\"identity_seed\":\"00\"}",
            b"data_dir = 'data'\n",
            b"\0\0\0\x07binary",
            b"\0\x01\n\0\x02",
            &vec![0; 2 << 20],
        ] {
            std::fs::write(&path, content).unwrap();
            let error = format!("{:#}", AuditLog::open(&path).err().unwrap());
            assert!(error.contains("does not end with an audit entry"), "{error}");
            assert_eq!(std::fs::read(&path).unwrap(), content);
        }
    }
}
