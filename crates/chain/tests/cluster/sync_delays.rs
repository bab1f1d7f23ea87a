//! Late and partial answers delay a sync only briefly.

use std::{cell::Cell, rc::Rc};

use slotfin_chain::ChainInput;
use slotfin_mempool::PoolInput;
use slotfin_types::{ChainCommand, Checkpoint, Height, NodeIndex};

use crate::{
    harness::{Cluster, SLOT_MS},
    node::{VALID_SIGNATURE, create_proof, derive_account},
    wire::*,
};

/// Once asked for headers, node 2 sends the true ones, one in each packet and faster than a round trip.
#[test]
fn single_headers_do_not_delay_a_returning_node() {
    let mut cluster = Cluster::new(1, 3);
    for index in 0..3 {
        cluster.nodes[index].config.snapshot_interval_blocks = None;
        cluster.restart_node(index);
    }
    cluster.finalize_slots(2, 1);
    cluster.nodes[1].process = None;
    let checkpoint = cluster.finalize_slots(5_000, 0);
    cluster.extra_delay_ms = 40;
    cluster.restart_node(1);
    let next_height = Rc::new(Cell::new(None));
    let requested_height = next_height.clone();
    cluster.packet_filter = Some(Box::new(move |sender, _, packet| {
        let is_withheld = sender == 2 && get_selector(packet) == Some(HEADERS_SELECTOR);
        if is_withheld && requested_height.get().is_none() {
            requested_height.set(Some(decode_message::<HeaderRun>(packet).headers[0].height));
        }
        !is_withheld
    }));
    let (proof, holders) = (create_proof(&cluster.spec, checkpoint), vec![NodeIndex(2)]);
    cluster.send_command(1, ChainCommand::Finalize { checkpoint, proof, holders });
    let (deadline, view) = (cluster.now + 2 * SLOT_MS, cluster.nodes[2].get_view().clone());
    while !cluster.nodes[1].has_finalized(checkpoint) {
        assert!(cluster.now < deadline, "{:?}", cluster.nodes[1].get_view().get_progress());
        cluster.run_for(60);
        if let Some(height) = next_height.get() {
            let header = view.read_header(height).unwrap();
            let request = HeadersRequest {
                root: header.compute_root(),
                height: Some(height),
                min_height: Height(3),
                max_count: 2_048,
            };
            let run = HeaderRun { request, headers: vec![header] };
            let packet = encode_message(HEADERS_SELECTOR, &run);
            cluster.pass_input(1, ChainInput::Packet(NodeIndex(2), packet));
            next_height.set(Some(height - 1));
        }
    }
    assert!(next_height.get().is_some());
}

/// No peer lies: packets are late, and one proposal is missed.
#[test]
fn a_sync_continues_if_its_target_is_imported_during_a_state_download() {
    let mut cluster = Cluster::new(1, 4);
    for index in 0..4 {
        cluster.nodes[index].config.payment_scale = 1_024.try_into().unwrap();
        cluster.restart_node(index);
    }
    cluster.finalize_slots(2, 1);
    let holds_headers = Rc::new(Cell::new(false));
    let (is_holding_headers, mut state_part_count) = (holds_headers.clone(), 0);
    cluster.packet_filter =
        Some(Box::new(move |_, recipient, packet| match get_selector(packet) {
            _ if recipient != 1 => true,
            None | Some(BODY_SELECTOR) => false,
            Some(STATE_SELECTOR) => {
                state_part_count += 1;
                state_part_count == 1
            }
            Some(HEADERS_SELECTOR) => !is_holding_headers.get(),
            _ => true,
        }));
    let (mut proposals, mut checkpoints) = (Vec::new(), Vec::new());
    for payment_count in [20, 0, 0] {
        cluster.run_for(SLOT_MS - cluster.now % SLOT_MS);
        cluster.submit_payments(0, payment_count, VALID_SIGNATURE);
        cluster.run_for(300);
        let parent_root = cluster.nodes[0].get_view().get_tip().compute_root();
        let (header, manifest) = cluster.build_block(0, cluster.get_slot(), parent_root);
        let checkpoint =
            Checkpoint { round: header.slot.to_vote_round(), root: header.compute_root() };
        [0, 2, 3].into_iter().for_each(|index| cluster.send_finalize(index, checkpoint));
        cluster.run_for(1_000);
        proposals.push(ChainCommand::ImportProposal { header, manifest });
        checkpoints.push(checkpoint);
        if checkpoints.len() == 2 {
            // Node 1 receives both proposals late in the second slot.
            cluster.run_for(2_500);
            proposals.drain(..).for_each(|command| cluster.send_command(1, command));
        }
    }
    cluster.send_finalize(1, checkpoints[0]);
    cluster.run_for(100);
    cluster.send_finalize(1, checkpoints[1]);
    cluster.run_for(200);
    holds_headers.set(true);
    cluster.send_finalize(1, checkpoints[2]);
    cluster.run_for(10);

    // The answer to one header request is lost, and all other held packets arrive.
    cluster.packet_filter =
        Some(Box::new(|_, _, packet| get_selector(packet) != Some(HEADERS_SELECTOR)));
    let mut packets = std::mem::take(&mut cluster.held_packets);
    packets.retain(|(_, packet)| get_selector(packet) != Some(HEADERS_SELECTOR));
    packets.sort_by_key(|(_, packet)| get_selector(packet));
    for (sender, packet) in packets {
        if get_selector(&packet).is_none() {
            cluster.pass_pool_input(1, PoolInput::Packet(sender, packet));
            cluster.pass_input(1, ChainInput::BatchesArrived);
        } else {
            cluster.run_for(5);
            cluster.pass_input(1, ChainInput::Packet(sender, packet));
        }
    }
    cluster.run_for(50);
    cluster.packet_filter = None;
    let checkpoint = cluster.finalize_slots(4, 1);
    assert!(cluster.nodes[1].has_finalized(checkpoint));
}

#[test]
fn a_sync_is_stalled_only_while_no_peer_serves_it() {
    let mut cluster = Cluster::new(2, 2);
    (cluster.max_amount, cluster.nodes[1].partition) = (1, 1);
    let checkpoint = cluster.finalize_slots(15, 4_000);
    let view = cluster.nodes[1].get_view().clone();
    cluster.send_finalize(1, checkpoint);
    cluster.run_for(SLOT_MS);
    assert!(view.get_progress().is_stalled);
    (cluster.nodes[0].upload_mbit_s, cluster.nodes[1].partition) = (1.try_into().ok(), 0);
    cluster.run_for(4 * SLOT_MS);
    assert!(!cluster.nodes[1].has_finalized(checkpoint) && !view.get_progress().is_stalled);
}

/// Sync stores blocks only with attached proofs, which their sender may omit. 32 blocks are its window.
#[test]
fn a_sync_without_attached_proofs_holds_one_window_of_blocks() {
    for has_proofs in [true, false] {
        let mut cluster = Cluster::new(1, 2);
        cluster.nodes[1].process = None;
        let checkpoint = cluster.finalize_slots(100, 5);
        cluster.nodes[1].config.snapshot_interval_blocks = None;
        cluster.restart_node(1);
        let max_height = Rc::new(Cell::new(Height(0)));
        let served_height = max_height.clone();
        cluster.packet_filter = Some(Box::new(move |_, _, packet| match get_selector(packet) {
            Some(BODY_SELECTOR) => {
                let mut part = decode_message::<BodyPart>(packet);
                part.proof.take_if(|_| !has_proofs);
                packet.body = encode_message(BODY_SELECTOR, &part).body;
                part.request.height <= served_height.get()
            }
            selector => selector != Some(STATE_SELECTOR),
        }));
        // The sync stops before its target, whose proof would finalize all blocks.
        max_height.set(Height(80));
        cluster.send_finalize(1, checkpoint);
        cluster.run_for(2 * SLOT_MS);
        let view = cluster.nodes[1].get_view();
        let held = (view.get_tip().height, view.get_progress().unfinalized_block_count);
        assert_eq!(held, if has_proofs { (Height(80), 0) } else { (Height(0), 80 % 32) });
        // The balances are ahead of the durable tip, so they are not served.
        assert_eq!(view.get_balance(&derive_account(0)).is_ok(), has_proofs);

        max_height.set(Height(100));
        cluster.run_for(5 * SLOT_MS);
        cluster.assert_same_history(1, 0);
        cluster.restart_node(1);
        cluster.assert_same_history(1, 0);
    }
}

/// After an outage no block follows the tip, so only the state of its parent can be verified.
#[test]
fn a_restarted_node_serves_the_state_below_its_tip() {
    let mut cluster = Cluster::new(1, 2);
    for index in 0..2 {
        cluster.nodes[index].config.payment_scale = 1_024.try_into().unwrap();
        cluster.restart_node(index);
    }
    cluster.nodes[1].partition = 1;
    let checkpoint = cluster.finalize_slots(6, 20);
    cluster.restart_node(0);
    cluster.nodes[1].partition = 0;
    cluster.packet_filter = Some(Box::new(|_, _, packet| {
        get_selector(packet) != Some(BODY_SELECTOR)
            || decode_message::<BodyPart>(packet).request.height == Height(6)
    }));
    cluster.send_finalize(1, checkpoint);
    cluster.run_for(SLOT_MS);
    assert!(cluster.nodes[1].has_finalized(checkpoint));
}
