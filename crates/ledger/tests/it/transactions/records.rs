//! Many records: their pages in snapshots, differences and replay, and their charge.

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{DifferenceVerifier, Ledger};
use slotfin_types::*;

use super::network::*;
use crate::differences::sync_ledger;
use crate::fixture::derive_key;
use crate::mutation::mutate_bytes;
use crate::snapshots::reload_snapshot;

/// Two full pages, and part of a third. Their transactions span the parts of a replay, and are
/// enough for all threads.
const LANE_COUNT: u64 = 2 * 4_096 + 3_000;

/// Pays 1 in each of the lanes `numbers` of wallet 0. The ids expire with the block.
fn advance_lanes(network: &mut Network, numbers: impl IntoIterator<Item = u64>) {
    let expiry_slot = network.slot.0 as u32 + 1;
    let transaction =
        Transaction { expiry_slot, ..create_transaction(0, &[create_transfer(1, 1)]) };
    let entries = Vec::from_iter(numbers.into_iter().flat_map(|number| {
        let record = network.get_lane(0, number);
        network.encode_entries(&move_to_lane(transaction.clone(), number, record))
    }));
    assert_eq!(network.finalize_entries(&entries).outcomes, vec![Outcome::Paid; entries.len()]);
}

fn assert_lanes(network: &Network, ledger: &Ledger) {
    let reader = ledger.get_reader();
    for number in 1..=LANE_COUNT + 10 {
        let record = reader.lock_state().get_lane(&derive_key(0), &create_lane(number));
        assert_eq!(record, network.get_lane(0, number));
    }
    assert_eq!(
        reader.lock_state().compute_size(),
        network.read_state(|state| state.compute_size())
    );
}

#[test]
fn pages_of_records_reach_a_node_from_before_activation_on_every_path() {
    let mut network = Network::new([1_000_000]);
    advance_lanes(&mut network, 1..=LANE_COUNT);
    assert_eq!(network.get_lane(0, LANE_COUNT).count, 1);
    let [mut replayed, mut synced] = [(); 2].map(|()| network.create_ledger());
    network.replay_blocks(&mut replayed);
    let loaded = Ledger::new(network.sets.clone(), reload_snapshot(&replayed.take_snapshot()));
    sync_ledger(&loaded, &mut synced);
    [&replayed, &loaded, &synced].into_iter().for_each(|ledger| assert_lanes(&network, ledger));

    advance_lanes(&mut network, [7, LANE_COUNT, LANE_COUNT + 1]);
    network.replay_blocks(&mut replayed);
    let account_bytes = 8 + 2 * 8;
    assert_eq!(sync_ledger(&replayed, &mut synced), account_bytes + 3 * 130);
    assert_lanes(&network, &synced);
    // A node that was synced knows no changes, so it sends whole pages, but only changed ones.
    let mut loaded = loaded;
    assert_eq!(sync_ledger(&synced, &mut loaded), account_bytes + (4_096 + 3_001) * 128);
    assert_lanes(&network, &loaded);
}

#[test]
fn every_modified_or_missing_page_of_records_is_refused() {
    let mut network = Network::new([1_000_000]);
    advance_lanes(&mut network, 1..=40);
    let base = network.ledger.take_snapshot();
    advance_lanes(&mut network, [7, 41, 42]);
    let (target, reader) = (network.ledger.take_snapshot(), network.ledger.get_reader());
    let summary = target.encode_chunk(0).unwrap();
    let verifier = DifferenceVerifier::new(base, target.compute_state_root(), &summary).unwrap();
    let [accounts, records] = verifier.get_parts().try_into().unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let changes = records.encode_from_state(&target, &reader).unwrap();
    let whole_page = records.encode_from_chunks(|index| target.encode_chunk(index)).unwrap();
    assert_eq!([changes[0].len(), whole_page[0].len()], [3 * 130, 42 * 128]);
    for chunks in [changes, whole_page] {
        assert!(verifier.verify_part(1, &chunks).is_some());
        for _ in 0..2_000 {
            let modified = [mutate_bytes(&mut rng, &chunks[0])];
            assert_eq!(verifier.verify_part(1, &modified).is_some(), modified == *chunks);
        }
    }
    let chunks = accounts.encode_from_state(&target, &reader).unwrap();
    assert!(verifier.finish(verifier.verify_part(0, &chunks)).is_none());
}

#[test]
fn records_count_as_accounts_except_freezes() {
    let mut network = Network::new([100]);
    let operations =
        [create_transfer(1, 1), create_transfer(1, 1), create_signer_change(&[0, 2, 3], 1)];
    let growth = move_to_lane(create_transaction(0, &operations), 1, LaneRecord::default());
    let freeze = create_transaction(COMPLIANCE, &[create_freeze(8, true), create_freeze(9, true)]);
    // A recipient, a lane and two records of signers; and the account of compliance.
    for (transaction, expected) in [(growth, 1 + 2 + 4), (freeze, 1)] {
        assert_eq!(network.read_state(|state| state.count_new_accounts(&transaction)), expected);
        let entries = network.encode_entries(&transaction);
        let (built, _) = network.build_block(network.get_tip_root(), &[&entries], 100);
        assert_eq!(network.ledger.count_new_accounts(&built.root) as u64, expected);
        network.finalize_block(&built);
    }
    let size = network.read_state(|state| state.compute_size());
    assert_eq!((size.account_count, size.record_charge, size.record_bytes), (5, 6, 5 * 128));
}
