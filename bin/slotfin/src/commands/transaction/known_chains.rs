//! The chains on which a sender has signed before. They show that `--node` leads to another chain, and
//! that a name has been used on a chain whose lanes this one lacks.

use anyhow::{bail, ensure};
use serde::{Deserialize, Serialize};
use slotfin_types::{AccountKey, Hash, LaneId};

use crate::commands::state_directory::StateDirectory;

/// A command's use of a chain.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainUse {
    pub chain_id: Hash,
    /// `None` without `--name`.
    pub lane: Option<LaneId>,
}

/// The records of one sender.
pub struct KnownChains<'a> {
    directory: &'a StateDirectory,
    file_name: String,
    /// Oldest first.
    records: Vec<ChainUse>,
}

impl<'a> KnownChains<'a> {
    pub fn load(directory: &'a StateDirectory, sender: AccountKey) -> Self {
        let file_name = format!("chains-{sender}.jsonl");
        let lines = directory.iter_lines(&file_name, String::new());
        let records = lines.filter_map(|line| ChainUse::deserialize(line).ok()).collect();
        Self { directory, file_name, records }
    }

    /// Fails if the sender last signed on another chain than `actual`.
    pub fn check_default_chain(&self, actual: Hash) -> anyhow::Result<()> {
        let expected = self.records.last().map_or(actual, |record| record.chain_id);
        ensure!(
            actual == expected,
            "nothing was sent: the nodes have chain_id {actual}, but the sender last signed on \
             {expected}. Check --node, or name the chain with --chain-id"
        );
        Ok(())
    }

    /// Fails if the lane of `current`, which has applied nothing, was used on another chain.
    pub fn check_unused_lane(&self, current: ChainUse) -> anyhow::Result<()> {
        let mut records = self.records.iter().filter(|record| record.lane == current.lane);
        if let Some(record) = records.find(|record| record.chain_id != current.chain_id) {
            bail!(
                "nothing was sent: this --name was used on the chain {}, and would pay again on {}. If \
                 this chain continues the other's balances, send only what is still due, with a new \
                 name. If the other was a test, use another --state-dir",
                record.chain_id,
                current.chain_id
            );
        }
        Ok(())
    }

    /// Records `current` unless that adds nothing, or prints a warning.
    pub fn record_use(&self, current: ChainUse) {
        let is_recorded = self.records.contains(&current)
            && self.records.last().is_some_and(|last| last.chain_id == current.chain_id);
        if let Err(error) = self.directory.append_record(&self.file_name, &current, || !is_recorded)
        {
            eprintln!("warning: later commands will not notice another chain: {error:#}");
        }
    }
}
