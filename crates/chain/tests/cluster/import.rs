//! Proposals, fetches and the cap on forks.

use slotfin_mempool::{CoreUsage, PoolInput};
use slotfin_types::{
    BlockHeader, ChainCommand, ChainEvent, Checkpoint, Hash, Height, NodeIndex, PaymentSignature,
    Slot,
};

use crate::{
    harness::{Cluster, SLOT_MS},
    node::{Behavior, VALID_SIGNATURE},
};

/// Node 0 builds the block of slot 1 from the payments in its pool.
fn build_first_block(cluster: &mut Cluster) -> (BlockHeader, Vec<u8>) {
    cluster.run_for(SLOT_MS - cluster.now);
    cluster.build_block(0, Slot(1), cluster.spec.genesis_header.compute_root())
}

#[test]
fn imports_from_a_manifest_without_any_request() {
    let mut cluster = Cluster::new(1, 2);
    cluster.submit_payments(0, 50, VALID_SIGNATURE);
    let (header, manifest) = build_first_block(&mut cluster);
    assert_eq!(header.payment_count, 50);
    cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
    assert!(cluster.nodes[1].has_imported(header.compute_root()));
    assert_eq!(cluster.nodes[1].sent_packet_count, 0);
}

#[test]
fn falls_back_to_a_chunked_body_and_verifies_each_signature_once() {
    let mut cluster = Cluster::new(2, 2);
    let replicated_ids = cluster.submit_payments(0, 14_000, VALID_SIGNATURE);
    cluster.run_for(1_000);
    cluster.drops_batches = true;
    let unreplicated_ids = cluster.submit_payments(0, 4_000, VALID_SIGNATURE);
    let (header, manifest) = build_first_block(&mut cluster);
    cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
    cluster.run_for(cluster.spec.clock.timing.body_fallback_ms(18_000) + 200);
    assert!(cluster.nodes[1].has_imported(header.compute_root()));
    assert_eq!(cluster.nodes[1].get_verified_count(), 18_000);
    // Each payment stays pending at exactly the holders of its batch, in case the block is orphaned.
    for (index, expected_counts) in [(0, [14_000, 4_000]), (1, [14_000, 0])] {
        let pool = cluster.nodes[index].process.as_ref().unwrap().pool.get_view();
        let counts = [&replicated_ids, &unreplicated_ids]
            .map(|ids| ids.iter().filter(|id| pool.contains_payment(id)).count());
        assert_eq!(counts, expected_counts, "node {index}");
    }
}

#[test]
fn only_a_certificate_replaces_the_signature_checks_of_a_fetched_body() {
    // Whether the first request has a certificate, and a second one before the first answer.
    for (certificates, expected_count) in
        [([false, false], 5_000), ([true, false], 0), ([false, true], 0)]
    {
        let mut cluster = Cluster::new(2, 2);
        cluster.drops_batches = true;
        cluster.submit_payments(0, 5_000, VALID_SIGNATURE);
        let root = build_first_block(&mut cluster).0.compute_root();
        for is_justified in certificates {
            cluster.send_fetch(1, root, 0, is_justified);
        }
        cluster.run_for(500);
        assert!(cluster.nodes[1].has_imported(root));
        assert_eq!(cluster.nodes[1].get_verified_count(), expected_count, "{certificates:?}");
    }
}

/// The wait for the batches of a large block outlasted the slot, and so repeated in each one.
#[test]
fn a_node_that_lacks_one_batch_of_a_large_finalized_block_downloads_it_within_the_slot() {
    let mut cluster = Cluster::with_block_size(2, 4, 262_144);
    cluster.max_amount = 1;
    let held_count = cluster.submit_payments(0, 220_000, VALID_SIGNATURE).len();
    cluster.run_for(1_000);
    cluster.drops_batches = true;
    cluster.submit_payments(0, 10, VALID_SIGNATURE);
    let (header, manifest) = build_first_block(&mut cluster);
    let root = header.compute_root();
    assert!(held_count > 200_000 && header.payment_count as usize > held_count, "{header:?}");
    cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
    cluster.run_for(1_200);
    cluster.send_finalize(1, Checkpoint { round: Slot(1).to_vote_round(), root });
    cluster.run_for(1_400);
    assert!(cluster.nodes[1].has_imported(root));
}

#[test]
fn a_node_with_a_backlog_downloads_a_certified_block_instead_of_verifying_its_batches() {
    for is_finalized in [false, true] {
        let mut cluster = Cluster::with_block_size(2, 4, 262_144);
        cluster.max_amount = 1;
        let usage = CoreUsage { core_count: 1, consensus_count: 1 };
        cluster.pass_pool_input(1, PoolInput::CoreUsage(usage));
        cluster.run_for(SLOT_MS - 500);
        cluster.submit_payments(0, 100_000, VALID_SIGNATURE);
        let (header, manifest) = build_first_block(&mut cluster);
        let root = header.compute_root();
        assert_eq!(header.payment_count, 100_000);
        cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
        cluster.run_for(500);
        assert!(!cluster.nodes[1].has_imported(root));
        match is_finalized {
            true => cluster.send_finalize(1, Checkpoint { round: Slot(1).to_vote_round(), root }),
            false => cluster.send_fetch(1, root, 0, true),
        }
        cluster.run_for(1_000);
        assert!(cluster.nodes[1].has_imported(root), "is_finalized is {is_finalized}");
        // The queued copies of its payments are dropped.
        let usage = CoreUsage { consensus_count: 0, ..usage };
        cluster.pass_pool_input(1, PoolInput::CoreUsage(usage));
        cluster.run_for(1_000);
        let verified_count = cluster.nodes[1].get_verified_count();
        assert!(verified_count < 30_000, "{verified_count} signatures");
    }
}

#[test]
fn fetches_the_body_at_once_after_a_malformed_manifest() {
    let mut cluster = Cluster::new(3, 2);
    cluster.submit_payments(0, 10, VALID_SIGNATURE);
    let (header, _) = build_first_block(&mut cluster);
    cluster.send_command(1, ChainCommand::ImportProposal { header, manifest: vec![1, 2, 3] });
    cluster.run_for(80);
    assert!(cluster.nodes[1].has_imported(header.compute_root()));
}

#[test]
fn rejects_invalid_headers() {
    let mut cluster = Cluster::new(4, 2);
    let (valid, manifest) = build_first_block(&mut cluster);
    for header in [
        BlockHeader { slot: Slot(0), ..valid },
        BlockHeader { slot: Slot(2), ..valid },
        BlockHeader { slot: Slot(u64::MAX), height: Height(u64::MAX), ..valid },
        BlockHeader { height: Height(0), ..valid },
        BlockHeader { proposer: NodeIndex(2), ..valid },
        BlockHeader { payment_count: u32::MAX, ..valid },
        BlockHeader { parent_root: Hash([1; 32]), ..valid },
        BlockHeader { payments_root: Hash([1; 32]), ..valid },
        BlockHeader { parent_state_root: Hash([1; 32]), ..valid },
    ] {
        cluster
            .send_command(1, ChainCommand::ImportProposal { header, manifest: manifest.clone() });
        let root = header.compute_root();
        assert!(
            cluster.nodes[1].has_rejected(root) && !cluster.nodes[1].has_imported(root),
            "{header:?}"
        );
    }
}

#[test]
fn rejects_a_block_with_an_invalid_signature_and_its_descendant() {
    let mut cluster = Cluster::new(5, 2);
    cluster.nodes[0].skips_verification = true;
    cluster.restart_node(0);
    cluster.submit_payments(0, 3, PaymentSignature([2; 64]));
    let parent_root = build_first_block(&mut cluster).0.compute_root();
    cluster.run_for(SLOT_MS);
    let (header, manifest) = cluster.build_block(0, Slot(2), parent_root);
    cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
    cluster.run_for(500);
    assert!(cluster.nodes[1].has_rejected(parent_root));
    assert!(cluster.nodes[1].has_rejected(header.compute_root()));
}

#[test]
fn fetches_past_a_faulty_holder_with_few_requests() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3);
        cluster.submit_payments(0, 20, VALID_SIGNATURE);
        let (header, manifest) = build_first_block(&mut cluster);
        cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
        cluster.nodes[0].behavior = [Behavior::Silent, Behavior::Corrupting][seed as usize % 2];
        for _ in 0..100 {
            cluster.send_fetch(2, header.compute_root(), 0, false);
            cluster.run_for(8);
        }
        assert!(cluster.nodes[2].has_imported(header.compute_root()), "seed {seed}");
        assert!(cluster.nodes[2].sent_packet_count <= 4, "seed {seed}");
    }
}

#[test]
fn abandons_a_fetch_that_no_peer_serves() {
    let mut cluster = Cluster::new(6, 3);
    cluster.send_fetch(0, Hash([9; 32]), 1, true);
    cluster.run_for(2 * SLOT_MS + 100);
    let request_count = cluster.nodes[0].sent_packet_count;
    assert!((2..40).contains(&request_count), "{request_count} requests");
    cluster.run_for(2 * SLOT_MS);
    assert_eq!(cluster.nodes[0].sent_packet_count, request_count);
}

#[test]
fn imports_a_fork_of_1000_empty_blocks_in_two_round_trips() {
    let mut cluster = Cluster::new(7, 2);
    cluster.now = 1_002 * SLOT_MS;
    let mut roots = [cluster.spec.genesis_header.compute_root(); 2];
    for slot in (1..=1_000).map(Slot) {
        roots = [0, 1].map(|index| cluster.build_block(index, slot, roots[index]).0.compute_root());
    }
    cluster.nodes[1].events.clear();
    cluster.send_fetch(1, roots[0], 0, false);
    cluster.run_for(120);
    assert_eq!(cluster.nodes[1].sent_packet_count, 2);
    let heights = cluster.nodes[1].events.iter().map(|event| match event {
        ChainEvent::BlockImported(header) => header.height.0,
        event => panic!("expected BlockImported, got {event:?}"),
    });
    assert!(heights.eq(1..=1_000));

    cluster.send_finalize(1, Checkpoint { round: Slot(1_002).to_vote_round(), root: roots[0] });
    // The modelled write of 1,000 blocks takes 500 ms.
    cluster.run_for(600);
    let view = cluster.nodes[1].get_view();
    assert_eq!(
        (view.get_tip().height, view.get_progress().unfinalized_block_count),
        (Height(1_000), 0)
    );
}

#[test]
fn caps_the_forks_of_an_equivocating_proposer_and_admits_a_justified_one() {
    let mut cluster = Cluster::new(8, 3);
    cluster.now = 200 * SLOT_MS;
    let genesis_root = cluster.spec.genesis_header.compute_root();
    let mut roots = Vec::new();
    for (proposer, slot) in [(2, 1)].into_iter().chain((1..=200).map(|slot| (0, slot))) {
        let (header, manifest) = cluster.build_block(proposer, Slot(slot), genesis_root);
        roots.push(header.compute_root());
        cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
        match (proposer, slot) {
            (0, 1) => cluster.send_command(0, ChainCommand::SetHead(header.compute_root())),
            (0, 2) => cluster.send_command(1, ChainCommand::SetHead(header.compute_root())),
            _ => {}
        }
    }
    let [honest_root, justified_root, head_root, ..] = roots[..] else { unreachable!() };
    let node = &mut cluster.nodes[1];
    assert_eq!(node.get_view().get_progress().unfinalized_block_count, 32);
    assert!(
        node.has_evicted(justified_root)
            && !node.has_evicted(honest_root)
            && !node.has_evicted(head_root)
    );

    node.events.clear();
    cluster.send_fetch(1, justified_root, 0, true);
    cluster.run_for(200);
    assert!(
        cluster.nodes[1].has_imported(justified_root)
            && !cluster.nodes[1].has_evicted(justified_root)
    );
}

#[test]
fn imports_an_old_branch_while_newer_abandoned_forks_fill_the_cap() {
    let mut cluster = Cluster::new(9, 2);
    cluster.now = 200 * SLOT_MS;
    let genesis_root = cluster.spec.genesis_header.compute_root();
    let branch_tip = (1..=3).fold(genesis_root, |parent_root, slot| {
        cluster.build_block(0, Slot(slot), parent_root).0.compute_root()
    });
    cluster.send_command(0, ChainCommand::SetHead(branch_tip));
    for slot in 100..140 {
        let (header, manifest) = cluster.build_block(0, Slot(slot), genesis_root);
        cluster.send_command(1, ChainCommand::ImportProposal { header, manifest });
    }
    cluster.send_fetch(1, branch_tip, 0, false);
    cluster.run_for(200);
    assert!(cluster.nodes[1].has_imported(branch_tip) && !cluster.nodes[1].has_evicted(branch_tip));
}

#[test]
fn a_node_that_is_behind_keeps_the_proposals_whose_batches_it_holds() {
    let mut cluster = Cluster::new(9, 2);
    cluster.nodes[1].partition = 1;
    cluster.finalize_slot(0, 10);
    (cluster.nodes[1].partition, cluster.drops_downloads) = (0, true);
    let checkpoint = cluster.finalize_slots(5, 10);
    assert!(!cluster.nodes[1].has_finalized(checkpoint));
    (cluster.nodes[0].sent_packet_count, cluster.drops_downloads) = (0, false);
    cluster.run_for(3_000);
    assert!(cluster.nodes[1].has_finalized(checkpoint));
    let answer_count = cluster.nodes[0].sent_packet_count;
    assert!(answer_count <= 3, "{answer_count} answers, expected headers and one body");
}
