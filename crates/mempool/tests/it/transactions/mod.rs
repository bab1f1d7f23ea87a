//! Transactions where they meet the pool's other mechanisms. Node 0 is the entry node.

mod admission;
mod allowances;
mod authorization;
mod batches;
mod blocks;
mod lanes;
mod shares;
mod unfinalized_funds;

use std::ops::Range;
use std::sync::Arc;

use slotfin_ledger::ExecutedBlock;
use slotfin_mempool::{Admission, Refusal, wire::BatchStream};
use slotfin_types::{
    AccountKey, ChainSpec, Genesis, LaneId, NodeIndex, Operation, Outcome, Outgoing, Payment,
    PaymentSignature, ProtocolVersion, Reference, SignedTransaction, SignerSet, Slot, Transaction,
    split_units,
};

use crate::fixture::{SLOT_MS, TestChain, derive_key};
use crate::network::TestNetwork;

/// Neither has an account in genesis.
const ISSUER: u64 = 900_001;
const COMPLIANCE: u64 = 900_002;
const FIRST_NEW_WALLET: u64 = 10_000;

/// `chain` in version 6, with an issuer and a compliance account.
fn start_network(mut chain: TestChain, edit_genesis: impl FnOnce(&mut Genesis)) -> TestNetwork {
    let mut genesis = chain.spec.genesis.clone();
    genesis.protocol_version = ProtocolVersion::TRANSACTIONS;
    edit_genesis(&mut genesis);
    let mut spec = ChainSpec::new(genesis).unwrap();
    spec.set.parameters.issuer = Some(derive_key(ISSUER));
    spec.set.parameters.compliance = Some(derive_key(COMPLIANCE));
    chain.spec = Arc::new(spec);
    TestNetwork::from_chain(chain)
}

fn create_network(node_count: u32, max_block_payments: u32) -> TestNetwork {
    start_network(TestChain::new(node_count, 1_000, max_block_payments), |_| {})
}

fn create_transfer(recipient: u64, amount: u64) -> Operation {
    Operation::Transfer {
        recipient: derive_key(recipient),
        amount,
        reference: Reference::default(),
    }
}

fn create_transfers(recipients: Range<u64>) -> Vec<Operation> {
    recipients.map(|recipient| create_transfer(recipient, 1)).collect()
}

fn create_mint(amount: u64) -> Operation {
    Operation::Mint { amount, reference: Reference::default() }
}

fn create_freeze(account: u64, is_frozen: bool) -> Operation {
    Operation::SetFrozen { account: derive_key(account), is_frozen }
}

fn list_keys(wallets: &[u64]) -> Vec<AccountKey> {
    SignerSet::new(wallets.iter().copied().map(derive_key).collect(), 0).keys
}

/// A transaction that `sender` signs alone. It has no lane, and expires in slot 20.
fn create_transaction(sender: u64, operations: impl Into<Vec<Operation>>) -> Transaction {
    let (signers, operations) = (list_keys(&[sender]), operations.into());
    Transaction {
        sender: derive_key(sender),
        expiry_slot: 20,
        signers,
        operations,
        ..Transaction::default()
    }
}

/// A transaction of 64 entries.
fn create_largest(sender: u64) -> Transaction {
    create_transaction(sender, create_transfers(0..62))
}

/// Replaces the key of `sender` with `threshold` of `wallets`, all of which sign.
fn create_rotation(sender: u64, wallets: &[u64], threshold: u8) -> Transaction {
    let operation = Operation::SetSigners(SignerSet { keys: list_keys(wallets), threshold });
    Transaction {
        signers: list_keys(&[wallets, &[sender]].concat()),
        lane: LaneId([0xee; 16]),
        ..create_transaction(sender, [operation])
    }
}

/// `transactions` at consecutive positions of the lane `number`.
fn chain_in_lane<const N: usize>(number: u8, transactions: [Transaction; N]) -> [Transaction; N] {
    let mut record = slotfin_types::LaneRecord::default();
    transactions.map(|transaction| {
        let (lane, lane_count, lane_digest) = (LaneId([number; 16]), record.count, record.digest);
        let transaction = Transaction { lane, lane_count, lane_digest, ..transaction };
        record = transaction.compute_next_lane(Default::default());
        transaction
    })
}

/// The outcome of each payment and transaction of `executed`.
fn list_outcomes(executed: &ExecutedBlock) -> Vec<Outcome> {
    let mut outcomes = &executed.block.outcomes[..];
    let units = split_units(&executed.block.payments);
    Vec::from_iter(units.map(|unit| outcomes.split_off(..unit.len()).unwrap()[0]))
}

/// The API's code, decline code and operation index of `result`, or `admitted`.
fn describe_result(result: &Result<Admission, Refusal>) -> String {
    let Err(detail) = result.map_err(|refusal| refusal.to_error_detail()) else {
        return "admitted".into();
    };
    let (code, index) = (detail.decline_code, detail.operation_index);
    let parts = [
        Some(detail.code.to_string()),
        code.map(|code| code.to_string()),
        index.map(|index| index.to_string()),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(" ")
}

impl TestNetwork {
    /// The entries of `transaction`, each of whose signatures consists of `signature_byte`.
    fn sign_entries(&self, transaction: &Transaction, signature_byte: u8) -> Vec<Payment> {
        let signatures = vec![PaymentSignature([signature_byte; 64]); transaction.signers.len()];
        let signed = SignedTransaction { transaction: transaction.clone(), signatures };
        signed.encode_entries(&self.chain.spec.chain_id)
    }

    fn encode_entries(&self, transactions: &[Transaction]) -> Vec<Payment> {
        transactions.iter().flat_map(|transaction| self.sign_entries(transaction, 0)).collect()
    }

    /// Submits `entries` as one request, and describes each result.
    fn submit_entries(
        &self,
        node: usize,
        entries: impl IntoIterator<Item = Payment>,
    ) -> Vec<String> {
        self.nodes[node].submit_payments(self.now, entries).iter().map(describe_result).collect()
    }

    fn submit_transactions(&self, node: usize, transactions: &[Transaction]) -> Vec<String> {
        self.submit_entries(node, self.encode_entries(transactions))
    }

    /// Applies `transaction` in the next block.
    fn apply_transaction(&mut self, transaction: Transaction) {
        let id = transaction.compute_id(&self.chain.spec.chain_id);
        assert_eq!(self.submit_transactions(0, &[transaction]), ["admitted"]);
        let (executed, _) = self.run_slot(0);
        let index = executed.ids.iter().position(|other| *other == id).unwrap();
        assert_eq!(executed.block.outcomes[index], Outcome::Paid);
    }

    /// Sends a batch of the last node to all others. That node's pool has no part in it.
    fn inject_batch(&self, stream_number: u32, entries: Vec<Payment>) {
        let origin = self.nodes.len() as u32 - 1;
        let batch = BatchStream::new(self.chain.spec.chain_id, NodeIndex(origin), stream_number)
            .seal_batch(&self.chain.get_keys(origin), entries);
        let (recipients, packet) =
            ((0..origin).map(NodeIndex).collect(), batch.to_packet(Slot(self.now / SLOT_MS)));
        self.deliver_packets(NodeIndex(origin), vec![Outgoing { recipients, packet }]);
    }

    fn count_pending(&self, node: usize) -> usize {
        self.nodes[node].pool.get_stats().pending_payments
    }

    fn count_penalized(&self) -> usize {
        self.nodes.iter().map(|node| node.pool.get_stats().penalized_origins).sum()
    }
}
