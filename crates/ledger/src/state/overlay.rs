//! The effects of an unfinalized block. The block's [`StateVersion`] is derived from them on first
//! use, which keeps copying and hashing off the vote path.

use std::sync::{Arc, OnceLock};

use slotfin_types::{AccountKey, Block, BlockHeader, PaymentId};

use super::{AccountIndex, EpochCommitment, IdSegment, StateVersion};
use crate::compact_index::{CompactIndex, KeyHash, KeyedMap};

pub(crate) struct BlockEffects {
    /// The ids in execution order, and their positions.
    pub ids: Arc<Vec<PaymentId>>,
    pub id_index: CompactIndex,
    /// The accounts that the block created, in order of creation, and their indexes.
    pub new_keys: Vec<AccountKey>,
    pub new_accounts: KeyedMap<AccountKey, AccountIndex>,
    /// The final balance of each account that the block used.
    pub balances: Vec<(AccountIndex, u64)>,
}

impl BlockEffects {
    pub fn contains_id(&self, hash: KeyHash, id: &PaymentId) -> bool {
        self.id_index.find_position(hash, |position| self.ids[position as usize] == *id).is_some()
    }
}

pub(crate) struct Overlay {
    pub header: BlockHeader,
    pub effects: BlockEffects,
    /// Whether the block holds a change.
    pub is_terminal: bool,
    commitment: Option<EpochCommitment>,
    parent: Arc<StateVersion>,
    new_segments: OnceLock<Vec<Arc<IdSegment>>>,
    version: OnceLock<Arc<StateVersion>>,
}

impl Overlay {
    pub fn new(
        block: &Block,
        commitment: Option<EpochCommitment>,
        effects: BlockEffects,
        parent: Arc<StateVersion>,
    ) -> Self {
        Self {
            header: block.header,
            is_terminal: block.change.is_some(),
            commitment,
            effects,
            parent,
            new_segments: OnceLock::new(),
            version: OnceLock::new(),
        }
    }

    pub fn get_new_segments(&self) -> &[Arc<IdSegment>] {
        self.new_segments
            .get_or_init(|| IdSegment::split_block(self.header.slot, &self.effects.ids))
    }

    pub fn get_version(&self) -> &Arc<StateVersion> {
        self.version.get_or_init(|| {
            let mut changes = self.effects.balances.clone();
            changes.sort_unstable_by_key(|(account, _)| *account);
            let mut accounts = self.parent.accounts.clone();
            accounts.apply_changes(&self.effects.new_keys, &changes);
            let segments = self.parent.id_segments.iter().chain(self.get_new_segments());
            let segments = segments.filter(|segment| segment.expiry_slot > self.header.slot);
            StateVersion::new(self.header, self.commitment, accounts, segments.cloned().collect())
        })
    }
}
