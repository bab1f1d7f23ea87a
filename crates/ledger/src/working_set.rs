//! The accounts that a run of payments uses, with their balances. An account's position is its rank
//! among them, which a bitmap gives without hashing or sorting.

use rayon::prelude::*;
use slotfin_types::{AccountKey, EntryKind, Payment};

use crate::key_hash::{KeyedHasher, KeyedMap};
use crate::state::{AccountIndex, StateVersion};
use crate::threads::SplitIntoTasks as _;

/// In place of an account that the state does not have.
pub(crate) const NO_ACCOUNT: u32 = u32::MAX;
/// In place of the side of an entry that has no account, such as the source of a mint.
pub(crate) const NO_PARTY: u32 = u32::MAX - 1;
/// With more accounts than this for each transfer, a sort is faster than a scan of the bitmap.
const MAX_BITMAP_ACCOUNTS_PER_TRANSFER: usize = 256;
const ITEMS_PER_TASK: usize = 8_192;

/// What a balance update needs of a payment.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    /// The sender and the recipient: account indexes, or positions in a [`WorkingSet`].
    pub parties: [u32; 2],
    pub amount: u64,
}

impl Transfer {
    /// The transfer of a payment that the block may not hold.
    pub const EXCLUDED: Self = Self { parties: [NO_ACCOUNT; 2], amount: 0 };
}

/// The accounts that `entry` debits and credits if it applies, which creates those that are absent.
/// A header and a freeze name an account and move nothing.
pub(crate) fn get_party_keys(entry: &Payment) -> [Option<&AccountKey>; 2] {
    match entry.get_entry_info().map(|info| info.kind) {
        Some(EntryKind::Header) => [Some(&entry.sender), None],
        Some(EntryKind::SetFrozen) => [None, Some(&entry.recipient)],
        _ => [entry.get_debited_account(), entry.get_credited_account()],
    }
}

pub(crate) struct WorkingSet {
    /// Each account with its balance, ascending.
    pub balances: Vec<(AccountIndex, u64)>,
    /// The created accounts in order of creation. They are the last of `balances`.
    pub new_keys: Vec<AccountKey>,
    /// The sum of all balances of the state, not only of these.
    pub supply: u64,
    new_positions: KeyedMap<AccountKey, u32>,
    first_new_account: AccountIndex,
}

impl WorkingSet {
    /// Loads the accounts of `transfers`, and replaces their indexes in it with positions.
    pub fn new(state: &StateVersion, hasher: &KeyedHasher, transfers: &mut [Transfer]) -> Self {
        let (accounts, account_count) = (&state.accounts, state.accounts.get_count());
        let used = match account_count / MAX_BITMAP_ACCOUNTS_PER_TRANSFER < transfers.len() {
            true => rank_by_bitmap(account_count, transfers),
            false => rank_by_sort(transfers),
        };
        let used = used.into_par_iter().split_into_tasks(ITEMS_PER_TASK);
        Self {
            balances: used.map(|account| (account, accounts.get_balance(account))).collect(),
            new_keys: Vec::new(),
            supply: state.supply,
            new_positions: KeyedMap::with_hasher(hasher.clone()),
            first_new_account: account_count as AccountIndex,
        }
    }

    /// The position of the created account with `key`.
    pub fn find_new_position(&self, key: &AccountKey) -> Option<u32> {
        self.new_positions.get(key).copied()
    }

    /// The index of the created account with `key`.
    pub fn find_new_account(&self, key: &AccountKey) -> Option<AccountIndex> {
        self.find_new_position(key).map(|position| self.balances[position as usize].0)
    }

    /// The balance of `account`, if the payments use it.
    pub fn find_balance(&self, account: AccountIndex) -> Option<u64> {
        let position = self.balances.binary_search_by_key(&account, |(other, _)| *other).ok()?;
        Some(self.balances[position].1)
    }

    /// The position of `key`, which the state does not have. The first call creates its account.
    pub fn insert_new_account(&mut self, key: AccountKey) -> u32 {
        *self.new_positions.entry(key).or_insert_with(|| {
            self.balances.push((self.first_new_account + self.new_keys.len() as AccountIndex, 0));
            self.new_keys.push(key);
            self.balances.len() as u32 - 1
        })
    }

    /// Moves `amount` between two positions. A funded payment never wraps, because the supply
    /// fits a `u64`.
    pub fn move_amount(&mut self, [sender, recipient]: [u32; 2], amount: u64) {
        for (position, change) in [(sender, amount.wrapping_neg()), (recipient, amount)] {
            let balance = &mut self.balances[position as usize].1;
            *balance = balance.wrapping_add(change);
        }
    }

    /// Like [`Self::move_amount`], but an amount from [`NO_PARTY`] raises the supply, and one to it
    /// lowers the supply.
    pub fn move_or_issue(&mut self, [sender, recipient]: [u32; 2], amount: u64) {
        for (position, change) in [(sender, amount.wrapping_neg()), (recipient, amount)] {
            match self.balances.get_mut(position as usize) {
                Some((_, balance)) => *balance = balance.wrapping_add(change),
                None => self.supply = self.supply.wrapping_sub(change),
            }
        }
    }
}

fn iter_accounts(transfers: &[Transfer]) -> impl Iterator<Item = AccountIndex> {
    transfers.iter().flat_map(|transfer| transfer.parties).filter(|account| *account < NO_PARTY)
}

fn replace_accounts(transfers: &mut [Transfer], get_rank: impl Fn(AccountIndex) -> u32 + Sync) {
    transfers.par_iter_mut().split_into_tasks(ITEMS_PER_TASK).for_each(|transfer| {
        for party in transfer.parties.iter_mut().filter(|party| **party < NO_PARTY) {
            *party = get_rank(*party);
        }
    });
}

/// Replaces each account in `transfers` with its position in the returned, ascending list.
fn rank_by_sort(transfers: &mut [Transfer]) -> Vec<AccountIndex> {
    let mut used = Vec::from_iter(iter_accounts(transfers));
    used.sort_unstable();
    used.dedup();
    replace_accounts(transfers, |account| used.partition_point(|other| *other < account) as u32);
    used
}

/// Has the result of [`rank_by_sort`].
fn rank_by_bitmap(account_count: usize, transfers: &mut [Transfer]) -> Vec<AccountIndex> {
    // For each 32 accounts: which of them are used, and how many lower accounts are.
    let mut words = vec![(0u32, 0u32); account_count.div_ceil(32)];
    iter_accounts(transfers)
        .for_each(|account| words[account as usize / 32].0 |= 1 << (account % 32));
    let mut used = Vec::with_capacity(account_count.min(2 * transfers.len()));
    for (word, first_account) in words.iter_mut().zip((0..).step_by(32)) {
        let mut bits = word.0;
        word.1 = used.len() as u32;
        while bits != 0 {
            used.push(first_account + bits.trailing_zeros());
            bits &= bits - 1;
        }
    }
    replace_accounts(transfers, |account| {
        let (bits, rank) = words[account as usize / 32];
        rank + (bits & ((1 << (account % 32)) - 1)).count_ones()
    });
    used
}
