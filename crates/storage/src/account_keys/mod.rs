//! The keys of all accounts in the order of their creation. Blocks, intake records and snapshots
//! name an account by its index in that order, which is the same on every node.
//!
//! A key has three sources: the finalized state in memory, and two equal tables on disk. Any one of
//! them suffices, and the state repairs the tables. A process writes an index only after it has
//! compared that entry of both tables with its state and has fsynced them, or has loaded it with a
//! snapshot, whose writer did.

pub(crate) mod table;

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use parking_lot::{Mutex, RwLock};
use slotfin_types::{AccountKey, Block, Height, Outcome, Payment};

use crate::{DataDirectory, Result};
use table::{KeyTable, TABLE_PATHS};

/// The keys of one write and fsync of a table: 2.3 MB.
const SLICE_KEY_COUNT: u32 = 1 << 16;

/// The slices of a loaded snapshot's keys that one update compares: 75 MB of each table.
const LOADED_SLICES_PER_UPDATE: usize = 32;

/// 128 MiB. Each further key costs a system call.
const MAX_LOADED_KEY_COUNT: u32 = 1 << 22;

/// The indexes of a payment's sender and recipient; `None` for a key that is stored in full.
pub type PartyIndexes = [Option<u32>; 2];

/// The accounts of the finalized state, which only grows.
pub trait AccountSource: Send + Sync {
    /// The height of the state, and its number of accounts.
    fn get_extent(&self) -> (Height, u32);
    /// The index of each of `keys`.
    fn find_indexes(&self, keys: &[&AccountKey]) -> Vec<Option<u32>>;
    /// The key at each of `indexes`.
    fn find_keys(&self, indexes: &[u32]) -> Vec<Option<AccountKey>>;
}

/// The leading keys of a table, for a command that reads many blocks and has no state.
struct LoadedKeys(Vec<AccountKey>);

impl AccountSource for LoadedKeys {
    fn get_extent(&self) -> (Height, u32) {
        (Height(0), self.0.len() as u32)
    }

    fn find_indexes(&self, keys: &[&AccountKey]) -> Vec<Option<u32>> {
        vec![None; keys.len()]
    }

    fn find_keys(&self, indexes: &[u32]) -> Vec<Option<AccountKey>> {
        indexes.iter().map(|index| self.0.get(*index as usize).copied()).collect()
    }
}

/// What the clones of a [`DataDirectory`] share.
#[derive(Default)]
pub(crate) struct AccountKeys {
    source: RwLock<Option<Arc<dyn AccountSource>>>,
    /// The leading entries that are durable in both tables.
    durable_count: AtomicU32,
    /// Updates hold this lock.
    scrub: Mutex<ScrubProgress>,
}

#[derive(Default)]
struct ScrubProgress {
    /// What the current pass has yet to compare again. Its end is fixed, so that it ends although the
    /// tables grow.
    remaining: Range<u32>,
    /// The leading keys that a snapshot has loaded from the tables, until the next update.
    loaded_count: u32,
    /// Those of them that count as durable, and that this process has not compared.
    uncompared: Range<u32>,
}

impl AccountKeys {
    fn get_source(&self) -> Option<Arc<dyn AccountSource>> {
        self.source.read().clone()
    }

    pub(crate) fn get_durable_count(&self) -> u32 {
        self.durable_count.load(Ordering::SeqCst)
    }

    pub(crate) fn set_loaded_count(&self, count: u32) {
        self.scrub.lock().loaded_count = count;
    }

    /// The height of the state; `None` before [`DataDirectory::set_account_source`].
    pub(crate) fn get_state_height(&self) -> Option<Height> {
        self.get_source().map(|source| source.get_extent().0)
    }

    /// The indexes of the parties of `payments` that are durable in the tables.
    pub(crate) fn index_payments(
        &self,
        payments: &[Payment],
        known: &[PartyIndexes],
    ) -> Vec<PartyIndexes> {
        let Some(source) = self.get_source() else { return vec![[None; 2]; payments.len()] };
        retain_below(find_parties(&*source, payments, known), self.get_durable_count())
    }
}

/// Looks up only the parties that lack an index in `known`, which may be shorter than `payments`. In a
/// large state, each look-up misses the cache twice.
fn find_parties(
    source: &dyn AccountSource,
    payments: &[Payment],
    known: &[PartyIndexes],
) -> Vec<PartyIndexes> {
    let mut parties = known.to_vec();
    parties.resize(payments.len(), [None; 2]);
    let keys = payments.iter().flat_map(|payment| [&payment.sender, &payment.recipient]);
    let (unknown_keys, unknown_indexes): (Vec<_>, Vec<_>) =
        keys.zip(parties.as_flattened_mut()).filter(|(_, index)| index.is_none()).unzip();
    for (index, found) in unknown_indexes.into_iter().zip(source.find_indexes(&unknown_keys)) {
        *index = found;
    }
    parties
}

fn retain_below(mut parties: Vec<PartyIndexes>, limit: u32) -> Vec<PartyIndexes> {
    parties.as_flattened_mut().iter_mut().for_each(|index| _ = index.take_if(|at| *at >= limit));
    parties
}

/// A lower bound of the number of accounts before `block`. The parties of a paid row have accounts
/// after it, except for the zero key, and each entry creates at most one.
fn count_earlier_accounts(block: &Block, parties: &[PartyIndexes]) -> u32 {
    let entries = block.payments.iter().zip(&block.outcomes).zip(parties);
    let paid_indexes = entries
        .filter(|((payment, outcome), _)| payment.amount > 0 && **outcome == Outcome::Paid)
        .flat_map(|((payment, _), indexes)| {
            [payment.sender, payment.recipient].into_iter().zip(*indexes)
        })
        .filter_map(|(key, index)| index.filter(|_| key != AccountKey::default()));
    paid_indexes.max().map_or(0, |index| (index + 1).saturating_sub(parties.len() as u32))
}

impl DataDirectory {
    /// Makes `source` the first source of keys. Until then, only the tables supply them, and new
    /// records hold whole keys.
    pub fn set_account_source(&self, source: Arc<dyn AccountSource>) {
        *self.account_keys.source.write() = Some(source);
    }

    /// A read-only view of this directory with the leading keys of `table`, which is intact, in memory.
    pub(crate) fn with_loaded_keys(&self, table: &KeyTable) -> Result<Self> {
        let mut keys = Vec::new();
        for indexes in table::split_indexes(0..table.count_entries()?.min(MAX_LOADED_KEY_COUNT)) {
            let Some(slice) = table.read_unverified_keys(indexes)? else { break };
            keys.extend(slice);
        }
        let mut directory = self.clone();
        directory.account_keys = Arc::default();
        directory.set_account_source(Arc::new(LoadedKeys(keys)));
        Ok(directory)
    }

    /// Makes the keys of all accounts of the source durable, so that new records can name them by
    /// index, and repairs a bounded part of the older keys. A full disk only postpones that.
    pub fn update_account_keys(&self) -> Result<()> {
        let Some(source) = self.account_keys.get_source() else { return Ok(()) };
        match self.update_tables(&*source) {
            Err(error) if error.is_storage_full() => {
                tracing::warn!(%error, "cannot extend the tables of account keys");
                Ok(())
            }
            result => result,
        }
    }

    fn update_tables(&self, source: &dyn AccountSource) -> Result<()> {
        let AccountKeys { durable_count, scrub, .. } = &*self.account_keys;
        let (mut scrub, account_count) = (scrub.lock(), source.get_extent().1);
        let (mut tables, mut loaded_count) = (Vec::new(), std::mem::take(&mut scrub.loaded_count));
        for path in TABLE_PATHS {
            let table = KeyTable::open_for_update(&*self.disk, path)?;
            let entry_count = table.count_entries()?;
            durable_count.fetch_min(entry_count, Ordering::SeqCst);
            // The fsync of the last slice may have failed in an earlier process.
            loaded_count = loaded_count.min(entry_count.saturating_sub(SLICE_KEY_COUNT));
            tables.push(table);
        }
        if loaded_count > durable_count.fetch_max(loaded_count, Ordering::SeqCst) {
            scrub.uncompared = 0..loaded_count;
        }
        let save_slice = |indexes: Range<u32>, is_new| {
            let keys = source.find_keys(&Vec::from_iter(indexes.clone()));
            let bytes = table::encode_entries(indexes.start, keys.iter().map_while(Option::as_ref));
            tables.iter().try_for_each(|table| table.save_entries(indexes.start, &bytes, is_new))
        };
        let select_slice =
            |start: u32, end: u32| start..end.min(start.saturating_add(SLICE_KEY_COUNT));
        let old_count = self.account_keys.get_durable_count();
        for start in (old_count..account_count).step_by(SLICE_KEY_COUNT as usize) {
            let indexes = select_slice(start, account_count);
            save_slice(indexes.clone(), true)?;
            durable_count.store(indexes.end, Ordering::SeqCst);
        }
        tables.iter().try_for_each(|table| table.remove_torn_tail(account_count))?;
        let Range { start, end } = scrub.uncompared;
        for start in (start..end).step_by(SLICE_KEY_COUNT as usize).take(LOADED_SLICES_PER_UPDATE) {
            let indexes = select_slice(start, end);
            save_slice(indexes.clone(), false)?;
            scrub.uncompared.start = indexes.end;
        }
        if scrub.remaining.start >= scrub.remaining.end.min(old_count) {
            scrub.remaining = 0..old_count;
        }
        let indexes = select_slice(scrub.remaining.start, scrub.remaining.end.min(old_count));
        scrub.remaining.start = indexes.end;
        save_slice(indexes, false)
    }

    /// The indexes for the file of `block`. They name only accounts of its parent's state, so genesis
    /// and the blocks alone can rebuild the tables, and no later fork changes their meaning.
    pub(crate) fn index_block(&self, block: &Block, known: &[PartyIndexes]) -> Vec<PartyIndexes> {
        let Some(source) = self.account_keys.get_source() else {
            return vec![[None; 2]; block.payments.len()];
        };
        let (state_height, account_count) = source.get_extent();
        let parties = find_parties(&*source, &block.payments, known);
        let earlier_count = match state_height < block.header.height {
            true => account_count,
            false => count_earlier_accounts(block, &parties).max(self.genesis_account_count),
        };
        retain_below(parties, earlier_count.min(self.account_keys.get_durable_count()))
    }

    /// The keys at `indexes`, if the sources have them and their [`compute_checksum`] is `checksum`.
    pub(crate) fn find_keys(
        &self,
        indexes: &[u32],
        checksum: u32,
    ) -> Result<Option<Vec<AccountKey>>> {
        let known_keys = match self.account_keys.get_source() {
            Some(source) => source.find_keys(indexes),
            None => vec![None; indexes.len()],
        };
        let mut last_error = None;
        // Either table may be an intact one of another chain.
        for [first_path, second_path] in [TABLE_PATHS, [TABLE_PATHS[1], TABLE_PATHS[0]]] {
            let mut keys = known_keys.clone();
            for path in [first_path, second_path] {
                last_error = self.fill_keys(path, indexes, &mut keys).err().or(last_error);
            }
            let keys = keys.into_iter().collect::<Option<Vec<_>>>();
            match keys {
                Some(keys) if compute_checksum(&keys) == checksum => return Ok(Some(keys)),
                Some(_) => {}
                None => break,
            }
        }
        // The loss of a table must not pass for damage to the caller's file.
        last_error.filter(|error| !error.is_data_loss()).map_or(Ok(None), Err)
    }

    /// Takes those of `keys` that are `None` from the table at `path`, as far as it has them.
    fn fill_keys(
        &self,
        path: &str,
        indexes: &[u32],
        keys: &mut [Option<AccountKey>],
    ) -> Result<()> {
        let mut result = Ok(());
        if keys.contains(&None)
            && let Some(table) = KeyTable::open(&*self.disk, path)?
        {
            for (key, index) in keys.iter_mut().zip(indexes).filter(|pair| pair.0.is_none()) {
                // A bad sector costs only its own entries.
                *key = table.read_key(*index).unwrap_or_else(|error| {
                    result = Err(error);
                    None
                });
            }
        }
        result
    }

    /// Like [`DataDirectory::find_keys`], with one read unless the first table is damaged.
    pub(crate) fn find_key_range(
        &self,
        indexes: Range<u32>,
        checksum: u32,
    ) -> Result<Option<Vec<AccountKey>>> {
        for path in TABLE_PATHS {
            if let Ok(Some(table)) = KeyTable::open(&*self.disk, path)
                && let Ok(Some(keys)) = table.read_unverified_keys(indexes.clone())
                && compute_checksum(&keys) == checksum
            {
                return Ok(Some(keys));
            }
        }
        self.find_keys(&Vec::from_iter(indexes), checksum)
    }
}

/// Stored with the indexes of `keys`, so that no table, whatever it holds, yields other keys.
pub(crate) fn compute_checksum(keys: &[AccountKey]) -> u32 {
    crc32fast::hash(Vec::from_iter(keys.iter().map(|key| key.0)).as_flattened())
}
