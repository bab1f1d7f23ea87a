//! Damage that the database does not detect by itself neither shortens a statement nor ends the process.
#![allow(clippy::unwrap_used, reason = "test helpers")]

mod support;

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rusty_fork::rusty_fork_test;
use slotfin_account_index::IndexError;
use slotfin_types::{
    Height,
    statement::{Order, Page, PageRequest},
};
use support::{TestChain, create_account};

const BLOCKS_PER_STAGE: u64 = 3;
/// Longer than the written part of each file. The database preallocates its journal.
const MAX_FILE_BYTES: u64 = 1 << 13;

/// An index with two tables and a journal that has unflushed batches.
struct Fixture {
    chain: TestChain,
    directory: PathBuf,
    /// Each path with its contents; `None` for a directory.
    files: Vec<(PathBuf, Option<Vec<u8>>)>,
    expected: Page,
}

fn open_keyspace(directory: &Path) -> (fjall::Database, fjall::Keyspace) {
    let database = fjall::Database::builder(directory).worker_threads(1).open().unwrap();
    let keyspace = database.keyspace("entries-v1", Default::default).unwrap();
    (database, keyspace)
}

/// Opens the index, lets it recover from at most one error, and reads a whole statement.
fn read_statement(chain: &TestChain) -> Page {
    let index = chain.create_index();
    let positions = Height(1).into()..(chain.store.get_reader().get_tip().height + 1).into();
    let request =
        PageRequest { account: create_account(1), positions, order: Order::Ascending, limit: 100 };
    let mut pages = (0..3).filter_map(|_| {
        while index.index_next_block().unwrap_or(false) {}
        index.read_page(&request).ok().filter(|page| page.is_last)
    });
    pages.next().expect("the index is not rebuilt")
}

impl Fixture {
    fn new() -> Self {
        let mut chain = TestChain::new(1, 1);
        let directory = chain.get_index_directory().join("database");
        for stage in 0..3 {
            (0..BLOCKS_PER_STAGE).for_each(|_| drop(chain.finalize_block(1)));
            read_statement(&chain);
            if stage < 2 {
                open_keyspace(&directory).1.rotate_memtable_and_wait().unwrap();
            }
        }
        let expected = read_statement(&chain);
        assert_eq!(expected.payments.len() as u64, 3 * BLOCKS_PER_STAGE);
        let files = walkdir::WalkDir::new(&directory).into_iter().map(|entry| {
            let path = entry.unwrap().into_path();
            let mut bytes = fs::read(&path).ok();
            bytes.iter_mut().for_each(|bytes| bytes.truncate(MAX_FILE_BYTES as usize));
            (path, bytes)
        });
        Self { files: files.collect(), chain, directory, expected }
    }

    fn list_files(&self, pattern: &str) -> Vec<(&Path, &[u8])> {
        let files = (self.files.iter())
            .filter(|(path, _)| {
                path.strip_prefix(&self.directory).unwrap().to_str().unwrap().contains(pattern)
            })
            .filter_map(|(path, bytes)| Some((path.as_path(), bytes.as_deref()?)));
        let files = Vec::from_iter(files);
        assert!(!files.is_empty(), "no file matches {pattern}");
        files
    }

    fn check_recovery(&self, description: &str, damage_index: impl FnOnce()) {
        fs::remove_dir_all(&self.directory).unwrap();
        for (path, bytes) in &self.files {
            bytes
                .as_ref()
                .map_or_else(|| fs::create_dir(path), |bytes| fs::write(path, bytes))
                .unwrap();
        }
        damage_index();
        assert!(read_statement(&self.chain) == self.expected, "wrong statement: {description}");
    }

    fn check_bit_flip(&self, (path, bytes): (&Path, &[u8]), offset: usize, mask: u8) {
        let mut bytes = bytes.to_vec();
        bytes[offset] ^= mask;
        let description = format!("{}, offset {offset}, mask {mask}", path.display());
        self.check_recovery(&description, || fs::write(path, bytes).unwrap());
    }
}

// The test harness cannot exit while a thread is parked in the panic hook.
rusty_fork_test! {
    #[test]
    fn a_flipped_bit_in_the_header_of_a_batch_omits_no_payment() {
        let fixture = Fixture::new();
        let journal = fixture.list_files(".jnl")[0];
        let batch_ends = (4..journal.1.len()).filter(|end| journal.1[..*end].ends_with(b"FJL\x03"));
        let batch_starts = Vec::from_iter([0].into_iter().chain(batch_ends));
        assert_eq!(batch_starts.len() as u64, 3 * BLOCKS_PER_STAGE + 1);
        for start in [0, 6, 7].map(|index| batch_starts[index]) {
            // The sequence number is at offsets 5 to 12, and the first value's lengths at 26 to 33.
            for (offset, mask) in [(5, 1), (5, 8), (5, 16), (8, 1), (12, 0x80), (29, 0x80), (33, 0x80)]
            {
                fixture.check_bit_flip(journal, start + offset, mask);
            }
        }
    }

    #[test]
    fn a_flipped_bit_in_a_manifest_omits_no_payment() {
        let fixture = Fixture::new();
        let current = fixture.list_files("1/current")[0];
        (0..3).for_each(|bit| fixture.check_bit_flip(current, 0, 1 << bit));
        let manifest = fixture.list_files(&format!("1/v{}", current.1[0]))[0];
        for offset in (0..manifest.1.len()).step_by(5) {
            fixture.check_bit_flip(manifest, offset, [1, 0x80][offset % 2]);
        }
    }

    #[test]
    fn a_flipped_bit_in_a_table_omits_no_payment() {
        let fixture = Fixture::new();
        let table = fixture.list_files("1/tables/")[0];
        // The step would skip the fields of the table's trailer.
        let trailer_offsets = table.1.len() - 16..table.1.len();
        for offset in (0..table.1.len()).step_by(41).chain(trailer_offsets) {
            fixture.check_bit_flip(table, offset, 0x80);
        }
    }

    /// No check covers file names, and the database panics on this one.
    #[test]
    fn a_flipped_bit_in_the_name_of_a_keyspace_costs_only_a_rebuild() {
        let fixture = Fixture::new();
        let [path, damaged_path] =
            ["1", "q"].map(|name| fixture.directory.join("keyspaces").join(name));
        fixture.check_recovery("renamed keyspace", || fs::rename(path, damaged_path).unwrap());
    }

    #[test]
    fn repeated_panics_delay_the_next_opening_ever_longer() {
        let fixture = Fixture::new();
        let (index, mut now) = (fixture.chain.create_index(), Instant::now());
        for (extension, delay_s) in [("", 0), ("1", 0), ("2", 60), ("3", 240)] {
            let directory = fixture.directory.with_extension(extension);
            drop(open_keyspace(&directory));
            fs::create_dir(directory.join("keyspaces/q")).unwrap();
            assert!(matches!(index.index_next_block_at(now), Err(IndexError::Panicked)));
            assert!(!directory.exists());
            for remaining_s in (1..=delay_s).rev() {
                let result = index.index_next_block_at(now);
                assert!(matches!(result, Err(IndexError::TooManyPanics(_, left)) if left == remaining_s));
                now += Duration::from_secs(1);
            }
        }
        while index.index_next_block_at(now).unwrap() {}
        drop(index);
        assert!(read_statement(&fixture.chain) == fixture.expected);
    }

    /// A read of this process's unmapped first page fails with `EIO`.
    #[cfg(target_os = "linux")]
    #[test]
    fn only_repeated_read_errors_cause_a_rebuild() {
        let fixture = Fixture::new();
        let (index, (path, _)) = (fixture.chain.create_index(), fixture.list_files("1/current")[0]);
        fs::remove_file(path).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
        for is_kept in [true, true, false] {
            assert!(index.index_next_block().unwrap_err().to_string().contains("os error 5"));
            assert_eq!(path.is_symlink(), is_kept);
        }
        drop(index);
        assert!(read_statement(&fixture.chain) == fixture.expected);
    }

    #[test]
    fn a_failed_read_of_its_highest_block_keeps_the_index() {
        let fixture = Fixture::new();
        let mut chain = fixture.chain;
        chain.finalize_block(0);
        let path = chain.directory.path().join("blocks/00000000/000000000009.block");
        let (index, saved_path) = (chain.create_index(), path.with_extension("saved"));
        fs::rename(&path, &saved_path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(matches!(index.index_next_block(), Err(IndexError::UnreadableBlock(Height(9)))));
        fs::rename(saved_path, path).unwrap();
        assert_eq!([(); 2].map(|()| index.index_next_block().unwrap()), [true, false]);
    }

    /// A kill during the creation of the index leaves it without the file `version`.
    #[test]
    fn an_index_without_any_one_file_is_rebuilt() {
        let fixture = Fixture::new();
        for (path, _) in fixture.list_files("") {
            fixture.check_recovery(path.to_str().unwrap(), || fs::remove_file(path).unwrap());
        }
    }

    /// Commit 51dd9d3 wrote only entries, whose keys have 20 bytes, and the coverage record.
    #[test]
    fn the_index_of_commit_51dd9d3_is_completed_if_it_has_lost_entries() {
        let fixture = Fixture::new();
        fixture.check_recovery("no block markers", || {
            let (_database, keyspace) = open_keyspace(&fixture.directory);
            let keys = Vec::from_iter(keyspace.iter().map(|item| item.key().unwrap()));
            let lost_entry = keys.iter().find(|key| key.len() == 20);
            for key in keys.iter().filter(|key| key.len() == 16).chain(lost_entry) {
                keyspace.remove(key.clone()).unwrap();
            }
        });
    }
}
