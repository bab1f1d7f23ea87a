use std::{collections::BTreeSet, time::Duration};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair as _};
use rand::{SeedableRng as _, seq::IteratorRandom as _};
use rand_chacha::ChaCha8Rng;
use slotfin_types::{Hash, NodeIdentity, NodeIndex, hash_parts};
use ssz::{Decode as _, Encode as _};
use tokio::time::Instant;

use super::{
    book::{MAX_SEQUENCE_LEAD_MS, RequestEntry},
    exchange::{ANSWER_BYTES_PER_S, AddressMessage, REQUEST_INTERVAL},
    record::AddressRecord,
    *,
};

const CHAIN_ID: Hash = Hash([9; 32]);
const NODE: NodeIndex = NodeIndex(0);

fn sign_record(signer: usize, sequence: u64, addresses: &[&str]) -> AddressRecord {
    let key = Ed25519KeyPair::from_seed_unchecked(&hash_parts(&[&signer.to_le_bytes()]).0).unwrap();
    let identity = NodeIdentity(key.public_key().as_ref().try_into().unwrap());
    let addresses = Vec::from_iter(addresses.iter().map(|address| address.to_string()));
    AddressRecord::sign_addresses((identity, &key), &CHAIN_ID, sequence, &addresses)
}

fn insert_record(book: &mut AddressBook, node: usize, record: &AddressRecord) {
    book.update_entry(NodeIndex(node as u32), |known| known.record = Some(record.clone()));
}

#[test]
fn a_record_is_valid_only_unaltered_well_formed_and_for_its_chain() {
    let record = sign_record(0, 7, &["north.example:9100", "[2001:db8::1]:9100"]);
    assert!(record.is_valid(&CHAIN_ID) && !record.is_valid(&Hash([8; 32])));
    let bytes = record.as_ssz_bytes();
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        for bytes in [&altered, &bytes[..index]] {
            assert!(!AddressRecord::from_ssz_bytes(bytes).is_ok_and(|it| it.is_valid(&CHAIN_ID)));
        }
    }
    let long_address = format!("{}:1", "a".repeat(258));
    for addresses in [&["a:1"; 5][..], &["a"], &["a\n:1"], &["0.0.0.0:1"], &[&long_address]] {
        assert!(!sign_record(0, 7, addresses).is_valid(&CHAIN_ID), "{addresses:?}");
    }
}

#[test]
fn a_record_is_replaced_by_a_higher_sequence_by_its_signer_or_by_a_new_identity() {
    let (mut book, now_ms) = (AddressBook::default(), 1_000);
    insert_record(&mut book, 0, &sign_record(0, 500, &["a:1"]));
    let max_sequence = now_ms + MAX_SEQUENCE_LEAD_MS;
    for (signer, sequence, is_from_signer, expected) in [
        (0, 499, false, false),
        (0, 500, false, false),
        (0, 501, false, true),
        (0, 499, true, true),
        (1, 1, false, true),
        (0, max_sequence, false, true),
        (0, max_sequence + 1, false, false),
        (0, u64::MAX, true, false),
    ] {
        let record = sign_record(signer, sequence, &["b:1"]);
        assert_eq!(book.is_update(NODE, &record, is_from_signer, now_ms), expected, "{record:?}");
    }
}

#[test]
fn a_restart_keeps_the_entries_of_members_and_drops_future_records() {
    let mut book = AddressBook::default();
    for (node, sequence) in [5, 5, 2 * MAX_SEQUENCE_LEAD_MS].into_iter().enumerate() {
        insert_record(&mut book, node, &sign_record(node, sequence, &["a:1"]));
    }
    book.update_entry(NODE, |known| {
        (known.working_address, known.source) = ("[::1]:9".parse().ok(), "10.0.0.1".parse().ok());
    });
    let bytes = book.take_changes(|node| node != NodeIndex(1)).unwrap().as_ssz_bytes();
    book.update_entry(NODE, |known| known.source = "10.0.0.1".parse().ok());
    assert_eq!(book.take_changes(|_| true), None);

    let restored = AddressBook::from_saved(SavedAddresses::from_ssz_bytes(&bytes).unwrap(), 0);
    assert_eq!(restored.get_entry(NODE), book.get_entry(NODE));
    for node in [1, 2].map(NodeIndex) {
        assert_eq!(restored.get_entry(node), KnownAddresses::default());
    }
}

#[test]
fn an_answer_has_only_newer_records_of_current_identities_and_fits_into_a_message() {
    let (mut book, mut random) = (AddressBook::default(), ChaCha8Rng::seed_from_u64(1));
    let long_address = format!("{}:1", "a".repeat(257));
    let records = Vec::from_iter((0..40).map(|node| sign_record(node, 5, &[&*long_address; 4])));
    records.iter().enumerate().for_each(|(node, record)| insert_record(&mut book, node, record));
    // Node 0 has rotated its key, and the requester has the record of node 1.
    let get_identity = |node: NodeIndex| Some(records.get(node.to_usize().max(1))?.identity);
    let request = (0..50).map(|node| RequestEntry {
        node: NodeIndex(node),
        sequence: if node == 1 { 5 } else { 4 },
    });
    let mut identities = BTreeSet::new();
    for _ in 0..50 {
        let answer = book.answer_request(request.clone().collect(), get_identity, &mut random);
        identities.extend(answer.iter().map(|record| record.identity.0));
        assert!(AddressMessage::Answer(answer).ssz_bytes_len() <= MAX_MESSAGE_BYTES);
    }
    assert_eq!(identities, records[2..].iter().map(|record| record.identity.0).collect());
}

#[test]
fn a_private_address_needs_its_own_allowance() {
    let allowed = ["10.1.0.0/16".parse().unwrap()];
    let is_allowed = |host: &str| is_address_allowed(host.parse().unwrap(), &allowed);
    for host in "8.8.8.8 172.32.0.1 2001:db8::1 2a00::1 10.1.2.3 ::ffff:10.1.2.3".split(' ') {
        assert!(is_allowed(host), "{host}");
    }
    let refused = "10.2.0.1 127.0.0.1 0.0.0.0 169.254.1.1 172.16.0.1 192.168.1.1 100.64.0.1 224.0.0.1 \
        255.255.255.255 :: ::1 fe80::1 fd00::1 ff02::1 ::ffff:127.0.0.1 64:ff9b::a00:1 2002:a00:1::";
    for host in refused.split(' ') {
        assert!(!is_allowed(host), "{host}");
    }
}

/// The seconds of the rounds, if the dialer asks in each of `seconds` with the address of that second.
fn list_rounds(
    member_count: usize,
    seconds: impl Iterator<Item = u64>,
    get_port: impl Fn(u64) -> u64,
) -> Vec<u64> {
    let (mut schedule, start) = (UnprovenSchedule::default(), Instant::now());
    let admit_round = |second: &u64| {
        let (addresses, interval) =
            ([format!("a:{}", get_port(*second))], compute_dial_interval(member_count, true));
        schedule.admit_round(&addresses, start + Duration::from_secs(*second), interval)
    };
    seconds.filter(admit_round).collect()
}

#[test]
fn a_thousand_members_dial_unproven_addresses_every_ten_seconds_whatever_their_signer_does() {
    assert_eq!(list_rounds(1_000, 0..40, |_| 1), [0, 10, 20, 30]);
    assert_eq!(list_rounds(1_000, 0..50, |second| u64::from(second >= 13)), [0, 10, 13, 30, 40]);
    // The peer has a session between the ranges.
    assert_eq!(list_rounds(1_000, (0..12).chain(15..25), |_| 1), [0, 10, 20]);
    let flood_rounds = list_rounds(1_000, 0..700, |second| second);
    assert_eq!(flood_rounds.iter().filter(|second| **second >= 100).count(), 60);
}

#[test]
fn unproven_addresses_are_dialed_every_two_seconds_in_a_small_network_or_without_a_quorum() {
    assert_eq!(list_rounds(200, 0..76, |_| 1)[35..], [70, 72, 74]);
    let (mut schedule, start) = (UnprovenSchedule::default(), Instant::now());
    let rounds = (0..110).filter(|second| {
        let interval = compute_dial_interval(1_000, !(70..76).contains(second));
        schedule.admit_round(&["a:1".into()], start + Duration::from_secs(*second), interval)
    });
    assert_eq!(Vec::from_iter(rounds.skip(6)), [60, 70, 72, 74, 84, 94, 104]);
}

/// All nodes start at once, with the same three seeds, and every third withholds its answers. A
/// node connects to another as soon as it has its record.
fn check_start_from_seeds(node_count: usize) {
    let sign_for_node = |node| sign_record(node, 1, &[&format!("node-{node}.example.com:9100")]);
    let records = Vec::from_iter((0..node_count).map(sign_for_node));
    let get_identity = |node: NodeIndex| Some(records[node.to_usize()].identity);
    let mut books = Vec::from_iter(records.iter().map(|_| AddressBook::default()));
    let mut sessions = vec![BTreeSet::new(); node_count];
    let (mut sent_bytes, mut answer_times) =
        (vec![0; node_count], vec![Duration::ZERO; node_count]);
    let mut dials = Vec::from_iter(
        (0..3)
            .flat_map(|seed| (seed + 1..node_count).map(move |node| (Duration::ZERO, node, seed))),
    );
    let (mut random, mut now) = (ChaCha8Rng::seed_from_u64(1), Duration::ZERO);
    while sessions.iter().any(|peers| peers.len() < node_count - 1) {
        for (_, dialer, listener) in dials.extract_if(.., |(time, ..)| *time <= now) {
            for (node, peer) in [(dialer, listener), (listener, dialer)] {
                if sessions[node].insert(peer) {
                    insert_record(&mut books[node], peer, &records[peer]);
                    sent_bytes[peer] += 1 + records[peer].ssz_bytes_len();
                }
            }
        }
        now += REQUEST_INTERVAL;
        assert!(now <= Duration::from_secs(20));
        for node in 0..node_count {
            let missing = (0..node_count).filter(|it| *it != node && !sessions[node].contains(it));
            let missing = missing.map(|peer| (NodeIndex(peer as u32), records[peer].identity));
            let request = books[node].create_request(missing, &mut random);
            let peer = *sessions[node].iter().choose(&mut random).unwrap();
            sent_bytes[node] += request.ssz_bytes_len();
            if peer % 3 == 2 || answer_times[peer] > now + Duration::from_secs(20) {
                continue;
            }
            let answer = books[peer].answer_request(request, get_identity, &mut random);
            let (byte_count, time) = (answer.ssz_bytes_len(), answer_times[peer].max(now));
            answer_times[peer] = time + Duration::from_secs(byte_count as u64) / ANSWER_BYTES_PER_S;
            sent_bytes[peer] += byte_count;
            let find_node = |record| records.iter().position(|it| it.identity == record).unwrap();
            dials.extend(answer.iter().map(|record| (time, node, find_node(record.identity))));
        }
    }
    let (mean_bytes, max_bytes) =
        (sent_bytes.iter().sum::<usize>() / node_count, sent_bytes.iter().max().unwrap());
    println!("full mesh after {now:?}; a node sent {mean_bytes} bytes, and at most {max_bytes}");
    assert!(mean_bytes < 500 * node_count);
}

#[test]
fn a_network_starts_from_three_seeds_with_linear_traffic() {
    check_start_from_seeds(250);
}

#[test]
#[ignore = "takes 10 s; it measures the figures in docs/network.md"]
fn a_thousand_nodes_start_from_three_seeds() {
    check_start_from_seeds(1_000);
}
