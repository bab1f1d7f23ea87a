//! Rebuilds a state below the tip from the node's own blocks. A sync runs beside it, and whichever
//! reaches a height first advances the state, so the node needs no peer for a block that it stores.

use slotfin_ledger::StateRootCheck;
use slotfin_types::Height;

use super::Chain;
use crate::{
    ChainError,
    job::{FetchedBlock, Task},
};

impl Chain {
    /// Ends a retry, after which the next block may be readable.
    pub(super) fn resume_replay(&mut self) {
        self.read_retries.complete_retry();
        self.replay_height = Height(0);
    }

    /// Starts to read the next block, once for each height and retry.
    pub(super) fn start_due_replay(&mut self) {
        let height = self.importer.tree().get_base_header().height + 1;
        if height <= self.finality.get_tip_height()
            && !self.is_reading_block
            && std::mem::replace(&mut self.replay_height, height) != height
        {
            self.is_reading_block = true;
            self.context.start_task(Task::ReadBlock(height));
        }
    }

    /// A block that is unreadable or does not execute is left to the sync.
    pub(super) fn replay_block(&mut self, stored: Option<FetchedBlock>) -> Result<(), ChainError> {
        self.is_reading_block = false;
        let base_root = self.importer.tree().get_base_root();
        let Some(stored) = stored.filter(|stored| stored.block.header.parent_root == base_root)
        else {
            return Ok(());
        };
        match self.importer.execute_body(&stored, StateRootCheck::Immediate) {
            Ok(executed) => {
                self.finalize_state(&[executed])?;
                self.compare_state_with_tip()
            }
            Err(error) => {
                let height = stored.block.header.height;
                tracing::warn!(%error, %height, "cannot replay a stored block");
                Ok(())
            }
        }
    }
}
