//! No chain message is relayed, so a relayed one must not count as its relay's.

use slotfin_chain::ChainInput;
use slotfin_types::{NodeIndex, Outgoing, Packet, Slot, Topic};
use ssz::Encode as _;

use crate::harness::Cluster;

/// Format version 1, `Message::Request` and `Request::State`.
fn encode_state_request() -> Packet {
    let message =
        (0u8, 2u8, (0u64, 100u64, slotfin_ledger::DifferencePart::default(), true, (0u32, 0u32)))
            .as_ssz_bytes();
    Packet::new(Topic::Sync, Slot(0), &(1u8, message))
}

#[test]
fn a_request_is_answered_only_if_it_is_not_relayed() {
    let direct = encode_state_request();
    let relayed = Outgoing::to_members(NodeIndex(0), &(0..3).collect(), 1, 0, direct.clone());
    for (packet, expected_answer_count) in [(direct, 1), (relayed.packet, 0)] {
        let mut cluster = Cluster::new(1, 3);
        cluster.pass_input(2, ChainInput::Packet(NodeIndex(1), packet));
        cluster.run_for(100);
        assert_eq!(cluster.nodes[2].sent_packet_count, expected_answer_count);
    }
}
