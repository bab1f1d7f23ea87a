//! Names the metrics of the transport, the pool, the chain and the disk.

use slotfin_api::Sample;
use slotfin_chain::ChainProgress;
use slotfin_mempool::PoolStats;
use slotfin_network::{Network, NetworkStatistics, PeerRelease, PeerStatistics};

use crate::volumes::Volume;

fn create_samples(prefix: &str, rows: &[(&str, &str, u64)]) -> Vec<Sample> {
    rows.iter()
        .map(|(name, help, value)| Sample::new(&format!("{prefix}_{name}"), help, *value))
        .collect()
}

pub(super) fn describe_network(network: &NetworkStatistics) -> Vec<Sample> {
    let rows = [
        ("sent_bytes_total", "Bytes sent to peers", network.sent_bytes),
        ("received_bytes_total", "Bytes received from peers", network.received_bytes),
        ("dropped_packets_total", "Packets that could not be queued", network.dropped_packets),
        ("stale_packets_total", "Packets dropped by age", network.stale_packets),
        (
            "duplicate_packets_total",
            "Packets dropped because a copy was on its way",
            network.duplicate_packets,
        ),
        (
            "pacing_bytes_per_second",
            "Rate at which packets are released",
            125_000 * u64::from(network.upload_mbit_s),
        ),
        ("coded_chunks_total", "Chunks that were delivered as datagrams", network.coded_chunks),
        ("timed_out_chunks_total", "Coded chunks that needed TCP", network.timed_out_chunks),
        ("refused_datagrams_total", "Datagrams that were not authentic", network.refused_datagrams),
        ("connections_total", "Completed handshakes", network.connections_opened),
        ("queued_bytes", "Bytes in the send queues", network.queued_bytes),
        ("sessions", "Peers with an open session", network.connected_peers),
    ];
    create_samples("slotfin_network", &rows)
}

pub(super) fn describe_sent_traffic(network: &Network) -> Vec<Sample> {
    let packets = network.list_sent_packets().into_iter().flat_map(|sent| {
        let rows = [
            ("sent_packets_total", "Packets sent, by message type", sent.packet_count),
            ("sent_packet_bytes_total", "Frame bytes sent, by message type", sent.byte_count),
        ];
        create_samples("slotfin_network", &rows).into_iter().map(move |sample| {
            sample
                .with_label("topic", &format!("{:?}", sent.topic))
                .with_label("selector", &sent.selector.to_string())
        })
    });
    let writes = network.list_sent_writes().into_iter().map(|sent| {
        Sample::new("slotfin_network_writes_total", "Writes to connections", sent.write_count)
            .with_label("class", &format!("{:?}", sent.class))
            .with_label("cause", sent.cause)
    });
    packets.chain(writes).collect()
}

pub(super) fn describe_peer(peer: PeerStatistics) -> impl Iterator<Item = Sample> {
    let rows = [
        ("queued_bytes", "Bytes in its send queues", peer.queued_bytes),
        ("connections_total", "Completed handshakes", peer.connections_opened),
    ];
    let create_version_sample = |version: u32| {
        let help = "The highest protocol version that it supports; 0 if it is incompatible";
        Sample::new("slotfin_peer_max_protocol_version", help, version.into())
    };
    let info = match peer.release {
        None => Vec::new(),
        Some(PeerRelease::Incompatible) => vec![create_version_sample(0)],
        Some(PeerRelease::Compatible { program_version, max_version }) => vec![
            Sample::new("slotfin_peer_info", "Claimed version", 1)
                .with_label("version", &program_version),
            create_version_sample(max_version.0),
        ],
    };
    let samples = create_samples("slotfin_peer", &rows).into_iter().chain(info);
    samples.map(move |sample| sample.with_label("peer", &peer.node.0.to_string()))
}

/// The samples of the file system of `data_dir` have no label.
pub(super) fn describe_volume(volume: Volume) -> impl Iterator<Item = Sample> {
    let rows = [
        ("size_bytes", "Size of a file system that the node writes to", volume.size_bytes),
        ("available_bytes", "Space that the node can still use", volume.available_bytes),
        ("inodes", "Inodes of a file system that the node writes to", volume.inode_count),
        ("available_inodes", "Inodes that the node can still use", volume.available_inode_count),
    ];
    create_samples("slotfin_disk", &rows).into_iter().map(move |sample| match &volume.name {
        Some(name) => sample.with_label("volume", name),
        None => sample,
    })
}

pub(super) fn describe_pool(pool: &PoolStats) -> Vec<Sample> {
    let counters = &pool.counters;
    let rows = [
        ("pending_payments", "Payments without a terminal status", pool.pending_payments as u64),
        ("waiting_payments", "Pending payments that no block holds", pool.waiting_payments as u64),
        (
            "unreplicated_payments",
            "Own payments without confirmations",
            pool.unreplicated_payments as u64,
        ),
        ("send_window", "Limit on the unreplicated payments", pool.send_window as u64),
        ("undecided_payments_total", "Payments answered with 504", counters.undecided_payments),
        ("penalized_origins", "Peers restricted for flooding", pool.penalized_origins as u64),
        ("block_limit", "Adaptive limit on the payments of a block", pool.block_limit as u64),
        ("stored_bytes", "Memory of the stored batches", pool.stored_bytes as u64),
        ("admitted_payments_total", "New payments from clients", counters.admitted_payments),
        ("verified_signatures_total", "Signature checks", counters.verified_signatures),
        ("discarded_payments_total", "Unusable payments from peers", counters.discarded_payments),
        ("sent_batches_total", "Batches sent for the first time", counters.sealed_batches),
        ("resent_batches_total", "Batches sent again", counters.rebroadcast_batches),
        ("relayed_batches_total", "Batches broadcast as a relay", counters.relayed_batches),
        ("received_batches_total", "Batches stored for peers", counters.received_batches),
        ("requested_batches_total", "Batches pulled from peers", counters.requested_batches),
        ("dropped_packets_total", "Unusable packets from peers", counters.dropped_packets),
    ];
    let (size, limits) = (pool.state_size, pool.state_limits);
    let state_rows = [
        ("accounts", "Accounts in the finalized state", size.account_count),
        (
            "charged_accounts",
            "Accounts, lanes and signer sets toward max_accounts",
            size.count_charged_accounts(),
        ),
        ("max_accounts", "The chain parameter max_accounts", limits.account_count),
        ("unexpired_ids", "Payment ids in the finalized state", size.id_count),
        ("max_unexpired_ids", "The chain parameter max_unexpired_ids", limits.id_count),
        ("refused_payments_total", "Payments refused for a state limit", counters.limited_payments),
        ("refused_batches_total", "Peers' batches over a state limit", counters.limited_batches),
    ];
    [create_samples("slotfin_pool", &rows), create_samples("slotfin_state", &state_rows)].concat()
}

pub(super) fn describe_chain(chain: &ChainProgress) -> Vec<Sample> {
    let rows = [
        (
            "missing_blocks",
            "Finalized blocks to backfill, verify or repair",
            chain.missing_block_count,
        ),
        ("unfinalized_blocks", "Held blocks above the tip", chain.unfinalized_block_count),
    ];
    create_samples("slotfin_chain", &rows)
}
