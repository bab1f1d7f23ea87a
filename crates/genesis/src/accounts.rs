//! Writes the accounts file, for real networks and for devnets.

use std::{
    fs::File,
    io::Write as _,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Context as _;
use rayon::prelude::*;
use sha2::{Digest as _, Sha256};
use slotfin_types::{AccountKey, Hash};

const ACCOUNTS_PER_CHUNK: u64 = 1 << 16;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Reports the progress of a long step on standard error.
pub(crate) struct Progress {
    last_report: Instant,
}

impl Progress {
    pub(crate) fn new() -> Self {
        Self { last_report: Instant::now() }
    }

    pub(crate) fn report_accounts(&mut self, verb: &str, account_count: u64, percent: u64) {
        if self.last_report.elapsed() >= PROGRESS_INTERVAL {
            self.last_report = Instant::now();
            eprintln!("{verb} {account_count} accounts ({percent}%)");
        }
    }
}

fn encode_record((key, balance): (AccountKey, u64)) -> [u8; 40] {
    let mut record = [0; 40];
    record[..32].copy_from_slice(&key.0);
    record[32..].copy_from_slice(&balance.to_le_bytes());
    record
}

/// Writes the key and the balance that `get_account` returns for each index below `account_count`,
/// on all cores. Returns the `accounts_hash` of genesis.
pub fn write_accounts(
    path: &Path,
    account_count: u64,
    get_account: impl Fn(u64) -> (AccountKey, u64) + Sync,
) -> anyhow::Result<Hash> {
    let write_file = || -> std::io::Result<Hash> {
        let (mut file, mut hasher, mut progress) =
            (File::create(path)?, Sha256::new(), Progress::new());
        for start in (0..account_count).step_by(ACCOUNTS_PER_CHUNK as usize) {
            let end = account_count.min(start + ACCOUNTS_PER_CHUNK);
            let records: Vec<_> =
                (start..end).into_par_iter().map(&get_account).map(encode_record).collect();
            hasher.update(records.as_flattened());
            file.write_all(records.as_flattened())?;
            progress.report_accounts("wrote", end, 100 * end / account_count);
        }
        file.sync_all()?;
        Ok(Hash(hasher.finalize().into()))
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
