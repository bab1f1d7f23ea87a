//! Writes a finalized history that a real network would need minutes or hours for.

use std::{fs::File, sync::Arc};

use slotfin_crypto::NodeSecrets;
use slotfin_ledger::{FinalizedState, Ledger, prepare_payments};
use slotfin_node::StateAccounts;
use slotfin_storage::{ChainStore, DataDirectory, RealDisk};
use slotfin_types::*;

use crate::harness::TestNetwork;

/// Gives node 0 a quorum and `block_count` blocks, one in each slot up to the present. `create_entries`
/// gets the chain id and the slot. Every third block, and the last, has a proof. Returns the
/// first two ids of each block.
pub fn write_history(
    network: &mut TestNetwork,
    block_count: u64,
    mut create_entries: impl FnMut(&Hash, Slot) -> Vec<Payment>,
) -> Vec<Vec<PaymentId>> {
    let genesis = &mut network.genesis;
    genesis.validators[0].stake = 10;
    (genesis.protocol_version, genesis.slot_duration_ms) = (ProtocolVersion::TRANSACTIONS, 2_000);
    genesis.genesis_time_ms -= (block_count + 2) * genesis.slot_duration_ms;
    network.write_genesis();
    network.new_nodes.lock().unwrap().clear();
    let spec = Arc::new(ChainSpec::new(network.genesis.clone()).unwrap());
    let accounts_file = File::open(network.get_path("accounts.bin")).unwrap();
    let state = FinalizedState::from_genesis(&spec, accounts_file, [0; 32]).unwrap();
    let mut ledger = Ledger::new(spec.clone(), state);
    let disk = Arc::new(RealDisk::new(network.get_path("data-0")));
    DataDirectory::accept_genesis(disk.clone(), &spec, NodeIndex(0)).unwrap();
    let directory = DataDirectory::open(disk, &spec).unwrap();
    directory.set_account_source(Arc::new(StateAccounts(ledger.get_reader())));
    let mut store = ChainStore::open(&directory).unwrap().0;
    let secrets = NodeSecrets::read_file(&network.get_path("0.key")).unwrap();
    let (mut root, mut blocks, mut ids) = (spec.genesis_header.compute_root(), vec![], vec![]);
    for slot in (1..=block_count).map(Slot) {
        let entries = create_entries(&spec.chain_id, slot);
        let prepared = prepare_payments(&spec.chain_id, &ledger.get_reader(), &entries);
        let built = ledger.build_block(slot, NodeIndex(0), root, usize::MAX, |_| vec![&prepared]);
        let executed = built.unwrap().0;
        assert_eq!(executed.block.payments, entries);
        root = executed.root;
        ledger.finalize_block(&root).unwrap();
        ids.push(executed.ids.iter().copied().take(2).collect());
        blocks.push(executed.block);
        if slot.0 % 3 == 0 || slot.0 == block_count {
            let source = Checkpoint { round: slot.to_vote_round(), root };
            let vote = Vote { source, target: Checkpoint { round: source.round + 1, root } };
            let pieces = vec![secrets.sign_votes(&spec, NodeIndex(0), vote).into_inner()];
            let certificate = Arc::new(Certificate { pieces });
            let finality = CertifiedCheckpoint { checkpoint: source, certificate };
            store.finalize(&finality, &std::mem::take(&mut blocks)).unwrap();
        }
        if slot.0 % 64 == 1 {
            directory.update_account_keys().unwrap();
        }
    }
    ids
}
