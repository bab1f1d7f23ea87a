//! A ledger that builds blocks from given entries. It checks no signatures, so they are zeros.

use std::ops::Range;
use std::sync::Arc;

use slotfin_ledger::{ExecutedBlock, FinalizedState, Ledger, prepare_payments};
use slotfin_types::*;

use crate::fixture::{TestChain, derive_key, encode_accounts};
use crate::handovers::{end_epoch, sign_change};

/// Neither has an account in genesis.
pub const ISSUER: u64 = 1_000_001;
pub const COMPLIANCE: u64 = 1_000_002;

pub fn create_transfer(recipient: u64, amount: u64) -> Operation {
    Operation::Transfer {
        recipient: derive_key(recipient),
        amount,
        reference: Reference::default(),
    }
}

pub fn create_mint(amount: u64) -> Operation {
    Operation::Mint { amount, reference: Reference::default() }
}

pub fn create_burn(amount: u64) -> Operation {
    Operation::Burn { amount, reference: Reference::default() }
}

pub fn create_seizure(account: u64, amount: u64) -> Operation {
    Operation::Seize { account: derive_key(account), amount, reference: Reference::default() }
}

pub fn create_freeze(account: u64, is_frozen: bool) -> Operation {
    Operation::SetFrozen { account: derive_key(account), is_frozen }
}

pub fn list_keys(wallets: &[u64]) -> Vec<AccountKey> {
    SignerSet::new(wallets.iter().copied().map(derive_key).collect(), 0).keys
}

pub fn create_signer_change(wallets: &[u64], threshold: u8) -> Operation {
    Operation::SetSigners(SignerSet { keys: list_keys(wallets), threshold })
}

/// A transaction that `sender` signs alone. It has no lane, and expires in slot 100.
pub fn create_transaction(sender: u64, operations: &[Operation]) -> Transaction {
    Transaction {
        sender: derive_key(sender),
        expiry_slot: 100,
        signers: list_keys(&[sender]),
        operations: operations.to_vec(),
        ..Transaction::default()
    }
}

pub fn create_lane(number: u64) -> LaneId {
    LaneId(u128::from(number).to_le_bytes())
}

/// `transaction` in the lane `number`, after `record`.
pub fn move_to_lane(transaction: Transaction, number: u64, record: LaneRecord) -> Transaction {
    Transaction {
        lane: create_lane(number),
        lane_count: record.count,
        lane_digest: record.digest,
        ..transaction
    }
}

pub struct Network {
    pub chain: TestChain,
    pub sets: ValidatorSets,
    pub ledger: Ledger,
    /// The finalized blocks from height 1 on.
    pub blocks: Vec<Arc<Block>>,
    pub slot: Slot,
}

impl Network {
    /// A chain of version 5 whose wallets have `balances`.
    pub fn from_genesis(balances: impl IntoIterator<Item = u64>) -> Self {
        let chain = TestChain::from_accounts(1, encode_accounts((0..).zip(balances)), 100_000);
        let sets = ValidatorSets::from(chain.spec.clone());
        let ledger = create_ledger(&chain, &sets);
        Self { chain, sets, ledger, blocks: Vec::new(), slot: Slot(0) }
    }

    /// A chain that has activated transactions, and has set the issuer and compliance.
    pub fn new(balances: impl IntoIterator<Item = u64>) -> Self {
        let mut network = Self::from_genesis(balances);
        network.activate_transactions(&[]);
        let updates = [(AccountRole::Compliance, COMPLIANCE), (AccountRole::Issuer, ISSUER)]
            .map(|(role, wallet)| role.list_updates(Some(derive_key(wallet))));
        network.change_parameters(updates.concat(), &[]);
        network
    }

    /// Returns the terminal block, whose candidates are `entries`.
    pub fn activate_transactions(&mut self, entries: &[Payment]) -> Arc<Block> {
        let name = Name(ChainParameters::PROTOCOL_VERSION_NAME.into());
        self.change_parameters(vec![ParameterUpdate { name, value: 6 }], entries)
    }

    pub fn change_parameters(
        &mut self,
        parameters: Vec<ParameterUpdate>,
        entries: &[Payment],
    ) -> Arc<Block> {
        let (spec, expiry_slot) = (self.sets.get_latest(), self.slot + 1);
        let signed = sign_change(&spec, Change { expiry_slot, parameters, ..Change::default() });
        self.ledger.set_pending_change(signed, self.slot);
        let block = self.finalize_entries(entries);
        self.sets.append_spec(end_epoch(&spec, &block));
        block
    }

    /// Another ledger of this chain, at genesis.
    pub fn create_ledger(&self) -> Ledger {
        create_ledger(&self.chain, &self.sets)
    }

    pub fn get_tip_root(&self) -> Hash {
        self.ledger.get_finalized_header().compute_root()
    }

    pub fn compute_state_root(&self) -> Hash {
        self.ledger.take_snapshot().compute_state_root()
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&FinalizedState) -> T) -> T {
        read(&self.ledger.get_reader().lock_state())
    }

    pub fn get_balances<const N: usize>(&self, wallets: [u64; N]) -> [u64; N] {
        self.read_state(|state| wallets.map(|wallet| state.get_balance(&derive_key(wallet))))
    }

    pub fn get_lane(&self, sender: u64, number: u64) -> LaneRecord {
        self.read_state(|state| state.get_lane(&derive_key(sender), &create_lane(number)))
    }

    pub fn encode_entries(&self, transaction: &Transaction) -> Vec<Payment> {
        let signatures = vec![PaymentSignature::default(); transaction.signers.len()];
        let signed = SignedTransaction { transaction: transaction.clone(), signatures };
        signed.encode_entries(&self.chain.spec.chain_id)
    }

    /// Builds a block in the next slot.
    pub fn build_block(
        &mut self,
        parent_root: Hash,
        groups: &[&[Payment]],
        max_count: usize,
    ) -> (ExecutedBlock, Vec<bool>) {
        let (chain_id, reader) = (self.chain.spec.chain_id, self.ledger.get_reader());
        let groups =
            Vec::from_iter(groups.iter().map(|group| prepare_payments(&chain_id, &reader, group)));
        self.slot = self.slot + 1;
        let result =
            self.ledger.build_block(self.slot, NodeIndex(0), parent_root, max_count, |_| {
                groups.iter().map(Vec::as_slice).collect()
            });
        result.unwrap()
    }

    pub fn finalize_block(&mut self, executed: &ExecutedBlock) {
        self.ledger.finalize_block(&executed.root).unwrap();
        self.blocks.push(executed.block.clone());
    }

    pub fn finalize_entries(&mut self, entries: &[Payment]) -> Arc<Block> {
        let (executed, _) = self.build_block(self.get_tip_root(), &[entries], usize::MAX);
        self.finalize_block(&executed);
        executed.block
    }

    /// Finalizes `transaction` in a block of its own, with an expiry that gives it a new id.
    pub fn finalize_transaction(&mut self, transaction: Transaction) -> Outcome {
        let expiry_slot = self.slot.0 as u32 + 10;
        let entries = self.encode_entries(&Transaction { expiry_slot, ..transaction });
        let block = self.finalize_entries(&entries);
        assert_eq!(block.outcomes, vec![block.outcomes[0]; entries.len()]);
        block.outcomes[0]
    }

    pub fn finalize_operations(&mut self, sender: u64, operations: &[Operation]) -> Outcome {
        self.finalize_transaction(create_transaction(sender, operations))
    }

    /// Advances `ledger` to the tip without execution.
    pub fn replay_blocks(&self, ledger: &mut Ledger) {
        let blocks = &self.blocks[ledger.get_finalized_header().height.0 as usize..];
        let headers = Vec::from_iter(blocks.iter().map(|block| block.header));
        let read_part = |height: Height, range: Range<usize>| {
            let Block { header, payments, outcomes, .. } = &*self.blocks[height.0 as usize - 1];
            let range = range.start..range.end.min(payments.len());
            let (payments, outcomes) = (payments[range.clone()].to_vec(), outcomes[range].to_vec());
            Some(Block { header: *header, payments, outcomes, change: None })
        };
        assert!(ledger.replay_outcomes(&headers, self.compute_state_root(), read_part));
    }
}

fn create_ledger(chain: &TestChain, sets: &ValidatorSets) -> Ledger {
    let state = FinalizedState::from_genesis(&chain.spec, &chain.accounts_file[..], [1; 32]);
    Ledger::new(sets.clone(), state.unwrap())
}
