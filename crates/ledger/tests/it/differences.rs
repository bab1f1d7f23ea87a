use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{DifferencePart, DifferenceVerifier, Ledger, Snapshot};
use slotfin_types::{Outcome, Payment, Slot};

use crate::execution::{create_block, import_block};
use crate::fixture::{TestChain, TestNode, create_payment};
use crate::mutation::mutate_bytes;
use crate::snapshots::reload_snapshot;

/// Two full pages, and one that new accounts fill.
const WALLET_COUNT: u64 = 3 * 16_384 - 40;

/// Half of the recipients are new, and half of the senders are among four busy wallets.
fn finalize_random_block(node: &mut TestNode, rng: &mut ChaCha8Rng) -> Vec<Payment> {
    let parent = node.ledger.get_finalized_header();
    let body = (0..rng.random_range(20..60)).map(|_| {
        let sender_count = if rng.random() { 4 } else { WALLET_COUNT };
        let [sender, recipient] =
            [sender_count, 2 * WALLET_COUNT].map(|end| rng.random_range(0..end));
        let expiry_slot = parent.slot.0 as u32 + rng.random_range(1..8);
        (
            Payment { expiry_slot, ..create_payment(sender, recipient, 1, rng.random()) },
            Outcome::Paid,
        )
    });
    let block = create_block(node, &parent, Slot(parent.slot.0 + 1), body.collect());
    let executed = import_block(node, block).unwrap();
    node.ledger.finalize_block(&executed.root).unwrap();
    executed.block.payments.clone()
}

fn create_verifier(base: &Ledger, target: &Snapshot) -> DifferenceVerifier {
    let summary = target.encode_chunk(0).unwrap();
    DifferenceVerifier::new(base.take_snapshot(), target.compute_state_root(), &summary).unwrap()
}

/// Returns the size of the difference.
fn apply_difference(
    client: &mut Ledger,
    target: &Snapshot,
    encode_part: impl Fn(&DifferencePart) -> Option<Vec<Vec<u8>>>,
) -> usize {
    let verifier = create_verifier(client, target);
    let encoded =
        Vec::from_iter(verifier.get_parts().iter().map(|part| encode_part(part).unwrap()));
    let parts = encoded
        .iter()
        .enumerate()
        .rev()
        .map(|(index, chunks)| verifier.verify_part(index, chunks).unwrap());
    client.apply_difference(&verifier.finish(parts).unwrap());
    assert_eq!(client.take_snapshot().compute_state_root(), target.compute_state_root());
    encoded.iter().flatten().map(Vec::len).sum()
}

pub fn sync_ledger(server: &Ledger, client: &mut Ledger) -> usize {
    let target = server.take_snapshot();
    apply_difference(client, &target, |part| part.encode_from_state(&target, &server.get_reader()))
}

/// Servers include nodes that restarted, and nodes that were themselves synced by a difference.
#[test]
fn a_difference_from_any_server_gives_the_executed_state() {
    let chain = TestChain::new(1, WALLET_COUNT, 100);
    let (mut nodes, mut rng) =
        ([0; 4].map(|_| chain.start_node(0, 0)), ChaCha8Rng::seed_from_u64(1));
    let mut payments = Vec::new();
    for _ in 0..120 {
        nodes.sort_by_key(|node| node.ledger.get_finalized_header().height);
        payments.extend(finalize_random_block(&mut nodes[3], &mut rng));
        let server_index = rng.random_range(1..4);
        let [client, server] =
            nodes.get_disjoint_mut([rng.random_range(0..server_index), server_index]).unwrap();
        let target = server.ledger.take_snapshot();
        match rng.random_range(0..10) {
            0 => {
                server.ledger = Ledger::new(chain.spec.clone(), reload_snapshot(&target));
                sync_ledger(&server.ledger, &mut client.ledger)
            }
            1 => apply_difference(&mut client.ledger, &target, |part| {
                part.encode_from_chunks(|index| target.encode_chunk(index))
            }),
            _ => sync_ledger(&server.ledger, &mut client.ledger),
        };
        for payment in &payments {
            let id = payment.compute_id(&chain.spec.chain_id);
            let [actual, expected] =
                [&client.ledger, &server.ledger].map(Ledger::get_reader).map(|reader| {
                    (
                        [payment.sender, payment.recipient].map(|key| reader.get_account(&key)),
                        reader.is_included(&id),
                    )
                });
            assert_eq!(actual, expected);
        }
    }
}

#[test]
fn a_difference_has_only_the_changes_also_for_a_state_below_the_servers_tip() {
    let chain = TestChain::new(1, WALLET_COUNT, 100);
    let ([mut server, mut client], mut rng) =
        ([0; 2].map(|_| chain.start_node(0, 0)), ChaCha8Rng::seed_from_u64(2));
    (0..50).for_each(|_| _ = finalize_random_block(&mut server, &mut rng));
    sync_ledger(&server.ledger, &mut client.ledger);
    let payment_count = finalize_random_block(&mut server, &mut rng).len();
    let target = server.ledger.take_snapshot();
    let later_count = finalize_random_block(&mut server, &mut rng).len();
    let byte_count = apply_difference(&mut client.ledger, &target, |part| {
        part.encode_from_state(&target, &server.ledger.get_reader())
    });
    let size = target.compute_size();
    // All ids share one chunk.
    let (bitmap_bytes, id_bytes) = (8 * size.account_count.div_ceil(64), 32 * size.id_count);
    let balance_bytes = byte_count - (bitmap_bytes + id_bytes) as usize;
    assert!(balance_bytes <= 48 * payment_count + 16 * later_count, "{balance_bytes}");
}

#[test]
fn a_node_that_has_skipped_blocks_sends_only_the_changes_to_one_that_was_not_ahead_of_it() {
    let chain = TestChain::new(1, WALLET_COUNT, 100);
    let ([mut server, mut relay, mut client, mut reference], mut rng) =
        ([0; 4].map(|_| chain.start_node(0, 0)), ChaCha8Rng::seed_from_u64(4));
    for _ in 0..2 {
        (0..5).for_each(|_| _ = finalize_random_block(&mut server, &mut rng));
        sync_ledger(&server.ledger, &mut relay.ledger);
    }
    let byte_count = sync_ledger(&relay.ledger, &mut client.ledger);
    assert!(byte_count <= sync_ledger(&server.ledger, &mut reference.ledger), "{byte_count}");
}

#[test]
fn every_modified_or_missing_part_is_refused() {
    let chain = TestChain::new(1, WALLET_COUNT, 100);
    let ([mut server, client], mut rng) =
        ([0; 2].map(|_| chain.start_node(0, 0)), ChaCha8Rng::seed_from_u64(3));
    (0..5).for_each(|_| _ = finalize_random_block(&mut server, &mut rng));
    let (target, reader) = (server.ledger.take_snapshot(), server.ledger.get_reader());
    let verifier = create_verifier(&client.ledger, &target);
    let encoded = Vec::from_iter(
        verifier.get_parts().iter().map(|part| part.encode_from_state(&target, &reader).unwrap()),
    );
    assert_eq!(Vec::from_iter(encoded.iter().map(Vec::len)), [2, 1, 1, 1]);
    for (index, chunks) in encoded.iter().enumerate() {
        for _ in 0..300 {
            let (mut modified, chunk_index) = (chunks.clone(), rng.random_range(0..chunks.len()));
            modified[chunk_index] = mutate_bytes(&mut rng, &chunks[chunk_index]);
            assert_eq!(verifier.verify_part(index, &modified).is_some(), modified == *chunks);
        }
        assert!(verifier.verify_part(index, &chunks[1..]).is_none());
        let others = (0..encoded.len()).filter(|other| *other != index);
        assert!(
            verifier
                .finish(others.map(|other| verifier.verify_part(other, &encoded[other]).unwrap()))
                .is_none()
        );
    }
    let part = verifier.get_parts()[0];
    for request in [
        DifferencePart { chunk_count: 0, ..part },
        DifferencePart { chunk_count: 4, ..part },
        DifferencePart { first_chunk: u32::MAX, ..part },
        DifferencePart { base_account_count: u32::MAX, chunk_count: 8, ..part },
    ] {
        assert_eq!(request.encode_from_state(&target, &reader), None, "{request:?}");
        assert_eq!(request.encode_from_chunks(|index| target.encode_chunk(index)), None);
    }
}

/// A server may omit such an account, because its page has the right hash without it.
#[test]
fn a_node_serves_right_differences_after_one_that_omitted_a_reverted_balance() {
    let chain = TestChain::new(1, 10, 100);
    let [mut server, mut relay, mut client] = [0; 3].map(|_| chain.start_node(0, 0));
    for (sender, recipient) in [(0, 1), (1, 0)] {
        let parent = server.ledger.get_finalized_header();
        let payment = Payment { expiry_slot: 2, ..create_payment(sender, recipient, 1, 0) };
        let block = create_block(&server, &parent, parent.slot + 1, vec![(payment, Outcome::Paid)]);
        for node in [&mut server].into_iter().chain((sender == 0).then_some(&mut client)) {
            let executed = import_block(node, block.clone()).unwrap();
            node.ledger.finalize_block(&executed.root).unwrap();
        }
    }
    let empty_bitmap = vec![0; 8];
    let target = server.ledger.take_snapshot();
    apply_difference(&mut relay.ledger, &target, |_| Some(vec![empty_bitmap.clone()]));
    sync_ledger(&relay.ledger, &mut client.ledger);
}
