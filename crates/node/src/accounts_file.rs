//! Loads the opening balances, and compares their file with genesis at every start. A node with a
//! snapshot needs the file only once it has lost that, which is too late to find a wrong one.
//!
//! A start waits for the hash only if the file has changed since its last check. Otherwise the file
//! is hashed in the background, which still finds corruption.

use std::{
    fs::File,
    io::{BufRead as _, BufReader},
    os::unix::fs::MetadataExt as _,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context as _;
use sha2::{Digest as _, Sha256};
use slotfin_ledger::{FinalizedState, Seed};
use slotfin_storage::{DataDirectory, Disk, ValueFile};
use slotfin_types::{ChainSpec, Hash};

use crate::threads::LowPriority;

const STAMP_NAME: &str = "accounts-stamp";
const BYTES_PER_READ: usize = 1 << 20;
/// Limits the background check to 50 MiB/s, which leaves the disk to the catch-up.
const BACKGROUND_READ_INTERVAL: Duration = Duration::from_millis(20);

/// The inode, the length, and the seconds and nanoseconds of the status change time of a file. Each
/// write changes that time, and no program can set it. Empty if no file is known to be intact.
type FileStamp = Vec<u64>;

/// Empty unless `path` is a regular file.
fn read_stamp(path: &Path) -> FileStamp {
    let metadata = std::fs::metadata(path).ok().filter(|metadata| metadata.is_file());
    metadata.map_or_else(Vec::new, |file| {
        vec![file.ino(), file.len(), file.ctime() as u64, file.ctime_nsec() as u64]
    })
}

/// A failure only makes the next start hash the file, or trust it until its background check.
fn save_stamp(directory: &DataDirectory, stamp: &FileStamp) {
    let opened = ValueFile::open(directory, STAMP_NAME);
    if let Err(error) = opened.and_then(|(mut file, _)| file.save_value(stamp)) {
        tracing::warn!(%error, "cannot save the result of the check of accounts_file");
    }
}

/// The state at height 0, from the accounts file at `path`.
pub fn load_genesis_state(
    path: &Path,
    spec: &ChainSpec,
    seed: Seed,
) -> Result<FinalizedState, String> {
    let load_state = || -> anyhow::Result<_> {
        Ok(FinalizedState::from_genesis(spec, BufReader::new(File::open(path)?), seed)?)
    };
    load_state().map_err(|error| format!("accounts_file {}: {error}", path.display()))
}

/// Fails unless `path` has the opening balances of `spec`.
pub fn check_accounts_file(path: &Path, spec: &ChainSpec) -> anyhow::Result<()> {
    check_hash(path, spec.genesis.accounts_hash, Duration::ZERO)
}

fn check_hash(path: &Path, expected: Hash, read_interval: Duration) -> anyhow::Result<()> {
    let compare_hash = || {
        let mut reader = BufReader::with_capacity(BYTES_PER_READ, File::open(path)?);
        let mut hasher = Sha256::new();
        while !reader.fill_buf()?.is_empty() {
            hasher.update(reader.buffer());
            reader.consume(reader.buffer().len());
            std::thread::sleep(read_interval);
        }
        let actual = Hash(hasher.finalize().into());
        anyhow::ensure!(
            actual == expected,
            "it has the hash {actual}, but genesis has accounts_hash {expected}"
        );
        Ok(())
    };
    compare_hash().with_context(|| format!("cannot load accounts_file {}", path.display()))
}

/// What remains of the check once the process may write to its data directory.
#[must_use]
pub(crate) enum AccountsCheck {
    /// The file with this stamp has the right hash.
    Hashed(FileStamp),
    /// The file is unchanged since an earlier start hashed it.
    Deferred { path: PathBuf, expected: Hash },
}

impl AccountsCheck {
    /// Like [`check_accounts_file`], unless `disk` has the stamp of the file. It writes nothing.
    pub fn start_check(path: &Path, spec: &ChainSpec, disk: &dyn Disk) -> anyhow::Result<Self> {
        let stamp = read_stamp(path);
        let saved_stamp = ValueFile::<FileStamp>::read_value(disk, STAMP_NAME).unwrap_or_default();
        if !stamp.is_empty() && saved_stamp.as_ref() == Some(&stamp) {
            return Ok(Self::Deferred { path: path.into(), expected: spec.genesis.accounts_hash });
        }
        check_accounts_file(path, spec).map(|()| Self::Hashed(stamp))
    }

    /// Saves the stamp, or starts the background check.
    pub fn finish_check(self, directory: &DataDirectory) -> anyhow::Result<()> {
        match self {
            Self::Hashed(stamp) => save_stamp(directory, &stamp),
            Self::Deferred { path, expected } => {
                let directory = directory.clone();
                let thread = std::thread::Builder::new().name("accounts-check".into());
                let spawned = thread.spawn(move || {
                    // The check also runs at the normal priority.
                    _ = LowPriority::Background.apply_to_thread();
                    run_deferred_check(&path, expected, &directory);
                });
                spawned.context("cannot start thread accounts-check")?;
            }
        }
        Ok(())
    }
}

fn run_deferred_check(path: &Path, expected: Hash, directory: &DataDirectory) {
    if let Err(error) = check_hash(path, expected, BACKGROUND_READ_INTERVAL) {
        tracing::error!("{error:#}; replace the file, or the next start fails");
        save_stamp(directory, &FileStamp::new());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use slotfin_storage::MemoryDisk;
    use slotfin_types::{Genesis, NodeIndex};

    use super::*;

    const ACCOUNTS: [u8; 40] = [1; 40];

    struct Fixture {
        file: tempfile::NamedTempFile,
        spec: ChainSpec,
        disk: MemoryDisk,
        directory: DataDirectory,
    }

    impl Fixture {
        fn new(content: [u8; 40]) -> Self {
            let genesis = Genesis {
                accounts_hash: Hash(Sha256::digest(ACCOUNTS).into()),
                ..Genesis::without_keys(1, [(NodeIndex(0), 1)])
            };
            let (spec, disk) = (ChainSpec::new(genesis).unwrap(), MemoryDisk::default());
            let directory = DataDirectory::open(Arc::new(disk.clone()), &spec).unwrap();
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, content).unwrap();
            Self { file, spec, disk, directory }
        }

        fn start_check(&self) -> anyhow::Result<AccountsCheck> {
            AccountsCheck::start_check(self.file.path(), &self.spec, &self.disk)
        }

        /// Fails unless a start defers the check.
        fn run_deferred_check(&self) {
            let Ok(AccountsCheck::Deferred { path, expected }) = self.start_check() else {
                panic!("expected a deferred check");
            };
            run_deferred_check(&path, expected, &self.directory);
        }

        fn assert_refusal(&self) {
            let error = format!("{:#}", self.start_check().err().unwrap());
            assert!(error.contains("accounts_hash"), "{error}");
        }
    }

    #[test]
    fn a_start_waits_for_the_hash_only_after_a_write_to_the_file() {
        let fixture = Fixture::new(ACCOUNTS);
        let check = fixture.start_check().unwrap();
        assert!(matches!(check, AccountsCheck::Hashed(_)));
        check.finish_check(&fixture.directory).unwrap();
        (0..2).for_each(|_| fixture.run_deferred_check());

        // The time of a file may advance only once in several milliseconds.
        let stamp = read_stamp(fixture.file.path());
        let modified_time = fixture.file.as_file().metadata().unwrap().modified().unwrap();
        while read_stamp(fixture.file.path()) == stamp {
            std::fs::write(&fixture.file, [2; 40]).unwrap();
            fixture.file.as_file().set_modified(modified_time).unwrap();
        }
        fixture.assert_refusal();
    }

    #[test]
    fn corruption_without_a_write_is_found_in_the_background_and_fails_the_next_start() {
        let fixture = Fixture::new([2; 40]);
        save_stamp(&fixture.directory, &read_stamp(fixture.file.path()));
        fixture.run_deferred_check();
        fixture.assert_refusal();
    }
}
