//! What origins admit while a member outside the fastest quorum falls behind. Rates are in payments
//! a second, of which one in `PAYMENT_SCALE` is sent.

use std::cell::Cell;
use std::num::NonZeroU32;

use slotfin_mempool::{ClientId, CoreUsage, PoolConfig, PoolInput};
use slotfin_types::{Genesis, Payment, Topic};

use crate::fixture::{SLOT_MS, create_payment};
use crate::network::TestNetwork;

const PAYMENT_SCALE: u64 = 32;
const REQUEST_PERIOD_MS: u64 = 50;
const OVERLOAD_RATE: u64 = 57_600;
/// The customer's burst, rounded up to whole requests.
const BURST_RATE: u64 = 9_600;
/// What a core verifies while consensus needs it.
const CORE_RATE: u64 = 5_243;

fn create_network(node_count: u32) -> TestNetwork {
    let mut network =
        TestNetwork::new(node_count, Genesis::DEFAULT_MAX_BLOCK_PAYMENTS / PAYMENT_SCALE as u32);
    let payment_scale = NonZeroU32::new(PAYMENT_SCALE as u32);
    let start_node = |index| {
        let config = PoolConfig { payment_scale, ..PoolConfig::default() };
        network.chain.start_configured_node(index, 0, config)
    };
    network.nodes = (0..node_count).map(start_node).collect();
    network
}

fn limit_cores(network: &TestNetwork, node: usize, core_count: usize) {
    let core_usage = CoreUsage { core_count, consensus_count: core_count };
    network.nodes[node].pass_input(network.now, PoolInput::CoreUsage(core_usage));
}

/// The last node gets one batch in 11, so it confirms in time but always has older ones outstanding.
fn imitate_slow_member(network: &mut TestNetwork) {
    let (packet_count, last_index) = (Cell::new(0), network.nodes.len() - 1);
    network.is_delivered = Box::new(move |packet, node| {
        packet.topic != Topic::Payments
            || node.to_usize() != last_index
            || packet_count.replace(packet_count.get() + 1) % 11 == 0
    });
}

/// Offers node `i` `rates[i]` for a slot, and finalizes a block. Returns the rate that each admitted.
fn run_loaded_slot<const N: usize>(network: &mut TestNetwork, rates: [u64; N]) -> [u64; N] {
    let count_admitted = |network: &TestNetwork, node: usize| {
        network.nodes[node].pool.get_stats().counters.admitted_payments
    };
    let initial_counts: [u64; N] = std::array::from_fn(|node| count_admitted(network, node));
    let expiry_slot = (network.now / SLOT_MS) as u32 + 15;
    for request_index in 0..SLOT_MS / REQUEST_PERIOD_MS {
        if request_index > 0 {
            network.advance_clock(network.now + REQUEST_PERIOD_MS);
        }
        for (node, rate) in network.nodes.iter().zip(rates).filter(|(_, rate)| *rate > 0) {
            let senders = 0..rate * REQUEST_PERIOD_MS / 1_000 / PAYMENT_SCALE;
            let payments = senders.map(|sender| Payment {
                expiry_slot,
                ..create_payment(sender, node.index.0.into(), 1, network.now)
            });
            node.pass_input(network.now, PoolInput::Submit(0, ClientId(0), payments.collect()));
        }
    }
    network.run_slot(0);
    std::array::from_fn(|node| {
        (count_admitted(network, node) - initial_counts[node]) * PAYMENT_SCALE * 1_000 / SLOT_MS
    })
}

/// The windows open and close within a slot, so single slots vary by about a tenth.
#[test]
fn admission_follows_the_slowest_member_without_oscillation() {
    const CAPACITY: u64 = 5 * CORE_RATE;
    for origin_rate in [16_000, 19_200, 21_760, 24_960] {
        let mut network = create_network(4);
        limit_cores(&network, 3, 5);
        let rates: [u64; 12] =
            [(); 12].map(|()| run_loaded_slot(&mut network, [origin_rate; 3]).iter().sum());
        let mean_rate = rates[3..].iter().sum::<u64>() / 9;
        assert!(mean_rate >= 7 * CAPACITY / 10, "{rates:?}");
        let is_stable = |rate: &u64| *rate <= CAPACITY && rate.abs_diff(mean_rate) <= mean_rate / 5;
        assert!(rates[1..].iter().all(is_stable), "{rates:?}");
        limit_cores(&network, 3, 0);
        run_loaded_slot(&mut network, [OVERLOAD_RATE]);
        assert_eq!(run_loaded_slot(&mut network, [OVERLOAD_RATE]), [OVERLOAD_RATE]);
    }
}

#[test]
fn faulty_members_cannot_lower_admission_below_the_customers_burst() {
    for flood_rate in [0, 3 * BURST_RATE] {
        let mut network = create_network(7);
        imitate_slow_member(&mut network);
        let mut rates = [0, 0];
        for _ in 0..6 {
            // This path has no flow control, like a flooder's.
            let flood_count = flood_rate * SLOT_MS / 1_000 / PAYMENT_SCALE;
            let payments = (0..flood_count)
                .map(|index| create_payment(index % 1_000, 9, 1 + index / 1_000, network.now));
            network.nodes[5].submit_payments(network.now, payments);
            rates = [rates[1], run_loaded_slot(&mut network, [OVERLOAD_RATE])[0]];
        }
        assert!(rates.iter().all(|rate| (9_000..2 * BURST_RATE).contains(rate)), "{rates:?}");
    }
}

#[test]
fn a_member_with_little_stake_lowers_admission_little() {
    let mut network = create_network(32);
    imitate_slow_member(&mut network);
    let rates = [(); 3].map(|()| run_loaded_slot(&mut network, [OVERLOAD_RATE])[0]);
    assert!((32_000..40_000).contains(&rates[2]), "{rates:?}, expected half-full blocks");
}

#[test]
fn a_member_below_the_floor_counts_as_faulty() {
    let mut network = create_network(4);
    limit_cores(&network, 3, 1);
    let rates = [(); 15].map(|()| run_loaded_slot(&mut network, [OVERLOAD_RATE])[0]);
    assert!(rates[1..6].iter().all(|rate| (9_000..2 * BURST_RATE).contains(rate)), "{rates:?}");
    assert!(rates[7] >= 9 * OVERLOAD_RATE / 10 && rates[8..] == [OVERLOAD_RATE; 7], "{rates:?}");
}

#[test]
fn a_silent_or_returning_member_limits_nothing() {
    let mut network = create_network(4);
    let mut rates = Vec::new();
    for slot in 0..10 {
        // It is silent, then unreachable too, and then slow while it catches up.
        let peers = match slot {
            1 => {
                network.isolated_nodes = [3].into();
                None
            }
            3 => Some(1..3),
            5 => {
                network.isolated_nodes.clear();
                limit_cores(&network, 3, 4);
                Some(1..4)
            }
            7 => {
                limit_cores(&network, 3, 0);
                None
            }
            _ => None,
        };
        if let Some(peers) = peers {
            network.nodes[0].pass_input(network.now, PoolInput::ReachablePeers(peers.collect()));
        }
        rates.extend(run_loaded_slot(&mut network, [OVERLOAD_RATE]));
    }
    assert_eq!(rates, [OVERLOAD_RATE; 10]);
}

#[test]
fn an_origin_that_was_idle_follows_a_member_that_is_late_already() {
    let mut network = create_network(4);
    limit_cores(&network, 3, 3);
    (0..6).for_each(|_| _ = run_loaded_slot(&mut network, [OVERLOAD_RATE]));
    let rates = [(); 4].map(|()| run_loaded_slot(&mut network, [0, OVERLOAD_RATE])[1]);
    assert!(rates[3] < 4 * CORE_RATE, "{rates:?}");
}

#[test]
fn a_distant_member_limits_admission_only_shortly_after_a_stall() {
    for (initial_delay_ms, delay_ms) in [(550, 550), (950, 950), (0, 700)] {
        let mut network = create_network(4);
        let delays_ms = [initial_delay_ms, delay_ms + 1_000].into_iter().chain([delay_ms; 7]);
        let rates = Vec::from_iter(delays_ms.map(|delay_ms| {
            network.send_delays_ms.insert(3, delay_ms);
            run_loaded_slot(&mut network, [OVERLOAD_RATE])[0]
        }));
        assert!(rates.iter().all(|rate| *rate >= BURST_RATE), "{delay_ms} ms: {rates:?}");
        assert_eq!(rates[5..], [OVERLOAD_RATE; 4], "{delay_ms} ms: {rates:?}");
    }
}
