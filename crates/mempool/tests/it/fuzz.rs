use rand::seq::IndexedRandom as _;
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_mempool::{ManifestResolver, Resolution};
use slotfin_types::{NodeIndex, Packet};

use crate::fixture::{TestChain, create_payment};
use crate::mutation::mutate_bytes;

#[test]
fn mutated_packets_leave_only_valid_payments_and_no_memory() {
    let chain = TestChain::new(3, 10, 100_000);
    let [origin, mut receiver, mut validator] = [0, 1, 2].map(|index| chain.start_node(index, 0));
    origin.submit_payments(0, (0..3).map(|sender| create_payment(sender, 1, 5, 0)));
    let batch = origin.handle_tick(100).remove(0).packet;
    let report = origin.handle_tick(400).remove(0).packet;
    receiver.handle_packet(400, origin.index, &report);
    let request = receiver.handle_tick(1_000).remove(0).packet;
    let receipt = validator.handle_packet(100, origin.index, &batch).remove(0).packet;
    let (packets, mut rng) = ([batch, report, request, receipt], ChaCha8Rng::seed_from_u64(2));
    for now in 1_000..11_000 {
        let packet = packets.choose(&mut rng).unwrap();
        let packet = Packet { body: mutate_bytes(&mut rng, &packet.body).into(), ..packet.clone() };
        receiver.handle_packet(now, NodeIndex(2 * rng.random_range(0..3)), &packet);
        receiver.handle_tick(now);
    }
    assert_eq!(receiver.pool.get_stats().pending_payments, 3, "only the original matches its id");
    for slot in [3, 200] {
        let (built, _) = receiver.build_on_tip(slot);
        assert!(validator.pool.has_valid_signatures(&built.block.payments));
        validator.ledger.import_block(built.block.clone()).unwrap();
        [&mut receiver, &mut validator].into_iter().for_each(|node| node.finalize_block(&built));
    }
    let stats = receiver.pool.get_stats();
    assert_eq!((stats.pending_payments, stats.waiting_payments, stats.stored_bytes), (0, 0, 0));
}

#[test]
fn a_mutated_manifest_never_yields_another_body() {
    let mut node = TestChain::new(2, 10, 100).start_node(0, 0);
    for index in 0..6 {
        node.submit_payments(index * 100, [0, 1].map(|sender| create_payment(sender, 1, 5, index)));
        node.handle_tick(index * 100 + 50);
    }
    let ((built, manifest), mut rng) = (node.build_on_tip(1), ChaCha8Rng::seed_from_u64(3));
    let (header, mut result_counts) = (built.block.header, [0; 3]);
    for _ in 0..5_000 {
        let resolver =
            ManifestResolver::decode(&mutate_bytes(&mut rng, &manifest), header.payment_count);
        match resolver.map(|mut resolver| node.port.resolve_manifest(4_000, &header, &mut resolver))
        {
            Some(Resolution::Ready(candidates)) => {
                let result = node.ledger.import_candidates(&header, &candidates.to_groups());
                assert!(result.ok().is_none_or(|executed| executed.block == built.block));
                result_counts[0] += 1;
            }
            Some(Resolution::Missing { .. }) => result_counts[1] += 1,
            None => result_counts[2] += 1,
        }
    }
    assert!(!result_counts.contains(&0), "{result_counts:?}");
    assert!(ManifestResolver::decode(&manifest.repeat(2), header.payment_count).is_none());
}
