//! A refusal is final only if no other node can contradict it, and names its true limit and time.

use std::sync::Arc;

use slotfin_mempool::{AllowanceStatus, ClientId, PoolInput, Refusal, Undecided};
use slotfin_types::api::ErrorCode;
use slotfin_types::{ChainSpec, Genesis, Payment, Slot};

use crate::fixture::{BAD_SIGNATURE, SLOT_MS, TestChain, create_payment, derive_key};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

fn create_network(node_count: u32, set_limit: impl FnOnce(&mut Genesis)) -> TestNetwork {
    let mut chain = TestChain::new(node_count, 1_000, 16_384);
    let mut genesis = chain.spec.genesis.clone();
    set_limit(&mut genesis);
    chain.spec = Arc::new(ChainSpec::new(genesis).unwrap());
    TestNetwork::from_chain(chain)
}

fn find_refusal(network: &TestNetwork, node: usize, payment: Payment) -> Option<Refusal> {
    network.nodes[node].submit_payments(network.now, [payment])[0].err()
}

/// A payment of wallet 0 that stays valid for 100 slots.
fn create_transfer(network: &TestNetwork, recipient: u64) -> Payment {
    let expiry_slot = (network.now / SLOT_MS + 100) as u32;
    Payment { expiry_slot, ..create_payment(0, recipient, 1, 0) }
}

fn query_allowance(network: &TestNetwork, recipients: &[u64], total: u64) -> AllowanceStatus {
    let recipients = Vec::from_iter(recipients.iter().copied().map(derive_key));
    let pool = network.nodes[0].machine.borrow();
    pool.query_allowance(derive_key(0), &recipients, total).unwrap()
}

#[test]
fn a_payment_that_another_node_may_have_seen_funded_gets_a_retryable_refusal() {
    // The first sender has an account, and the top-up creates that of the second.
    for (sender, amount) in [(1, 1_000_100), (5_000, 100)] {
        let mut network = TestNetwork::new(3, 100);
        network.submit_payment(0, create_payment(0, sender, 100, 0));
        network.advance_clock(SLOT_MS);
        let proposal = network.nodes[0].build_on_tip(1);
        network.nodes[1].import_manifest(&proposal).unwrap();
        network.advance_clock(SLOT_MS + 1_000);
        network.nodes[0].finalize_block(&proposal.0);
        let find_codes = |network: &TestNetwork, node| {
            [amount, amount + 1].map(|amount| {
                find_refusal(network, node, create_payment(sender, 2, amount, 0))
                    .map(|refusal| refusal.get_code())
            })
        };
        let [retryable, insufficient] =
            [ErrorCode::Syncing, ErrorCode::InsufficientFunds].map(Some);
        assert_eq!(find_codes(&network, 1), [retryable, insufficient], "with the block");
        assert_eq!(find_codes(&network, 2), [retryable, retryable], "without the block");
        network.nodes[1].finalize_block(&proposal.0);
        assert_eq!(find_codes(&network, 1), [None, insufficient]);
    }
}

#[test]
fn a_refusal_is_final_only_with_the_quorums_block_of_the_median_clocks_slot() {
    let (syncing, insufficient) = (ErrorCode::Syncing, ErrorCode::InsufficientFunds);
    // The node holds a block of slot 1.
    for (now, agreed_slot, clock_offset_ms, expected) in [
        (SLOT_MS + 100, 1, 0, insufficient),
        (SLOT_MS + 1_000, 0, 0, syncing),
        (2 * SLOT_MS + 100, 1, 0, syncing),
        (2 * SLOT_MS - 800, 1, -900, syncing),
        (2 * SLOT_MS + 800, 1, 900, insufficient),
    ] {
        let mut network = TestNetwork::new(1, 100);
        network.nodes[0].build_on_tip(1);
        network.now = now;
        let input = PoolInput::Agreement { slot: Slot(agreed_slot), clock_offset_ms };
        network.nodes[0].pass_input(now, input);
        let refusal = find_refusal(&network, 0, create_payment(5_000, 2, 100, 0));
        assert_eq!(refusal.map(|refusal| refusal.get_code()), Some(expected), "at {now}");
    }
}

#[test]
fn a_refusal_at_the_start_of_a_slot_waits_for_the_quorums_block() {
    for (has_agreement, expected) in
        [(true, ErrorCode::InsufficientFunds), (false, ErrorCode::Syncing)]
    {
        let mut network = TestNetwork::new(1, 100);
        let create_agreement = |slot| PoolInput::Agreement { slot: Slot(slot), clock_offset_ms: 0 };
        network.advance_clock(SLOT_MS);
        network.nodes[0].pass_input(SLOT_MS, create_agreement(0));
        let payments = vec![create_payment(5_000, 2, 100, 0)];
        network.nodes[0].pass_input(SLOT_MS, PoolInput::Submit(0, ClientId(0), payments));
        network.advance_clock(SLOT_MS + 200);
        assert!(network.nodes[0].machine.get_mut().poll_answer().is_none());
        network.nodes[0].build_on_tip(1);
        if has_agreement {
            network.nodes[0].pass_input(network.now, create_agreement(1));
        }
        network.advance_clock(SLOT_MS + 600);
        let (_, answer) = network.nodes[0].machine.get_mut().poll_answer().unwrap();
        assert_eq!(answer.unwrap()[0].unwrap_err().get_code(), expected);
    }
}

#[test]
fn a_top_up_on_a_dropped_fork_makes_no_refusal_retryable() {
    let mut network = TestNetwork::new(1, 100);
    let node = &mut network.nodes[0];
    let (empty, _) = node.build_on_tip(2);
    node.submit_payments(0, [create_payment(0, 5_000, 100, 0)]);
    node.handle_tick(100);
    assert_eq!(node.build_on_tip(1).0.ids.len(), 1);
    node.finalize_block(&empty);
    network.now = 2 * SLOT_MS + 2_000;
    let refusal = find_refusal(&network, 0, create_payment(5_000, 2, 100, 0));
    assert_eq!(refusal, Some(Refusal::InsufficientFunds { amount: 100, balance: 0 }));
}

#[test]
fn an_exhausted_allowance_names_its_limit_and_the_time_of_its_return() {
    type Case = (fn(&mut Genesis), &'static str, u64);
    let cases: [Case; 2] = [
        (
            |genesis| genesis.max_new_accounts_per_slot = Some(1_000),
            "max_new_accounts_per_slot",
            1_000,
        ),
        (|genesis| genesis.max_accounts = Some(1_800), "max_accounts", 1_800),
    ];
    for (set_limit, limit, limit_value) in cases {
        let mut network = create_network(1, set_limit);
        let allowance = query_allowance(&network, &[1, 2_000, 2_001, 2_001], 1_000_000);
        assert_eq!((allowance.limit, allowance.limit_value), (limit, limit_value));
        assert_eq!(allowance.new_account_count, 2);
        assert!(allowance.available_count_after_total < allowance.available_count);
        let payments = (2_000..3_000).map(|recipient| create_transfer(&network, recipient));
        let results = network.nodes[0].submit_payments(0, payments);
        assert_eq!(results.iter().flatten().count() as u64, allowance.available_count);
        let allowance = query_allowance(&network, &[2_000, 4_000], 0);
        assert_eq!((allowance.new_account_count, allowance.available_count), (1, 0));

        network.run_slot(0);
        let refusal = find_refusal(&network, 0, create_transfer(&network, 4_000)).unwrap();
        let retry_after_s = refusal.get_retry_after_s().unwrap();
        let expected_text = format!("{limit} ({limit_value}); retry in {retry_after_s} s");
        assert!(refusal.to_string().contains(&expected_text), "{refusal}");
        let retry_ms = network.now + 1_000 * u64::from(retry_after_s);
        while network.now + SLOT_MS < retry_ms {
            assert!(find_refusal(&network, 0, create_transfer(&network, 4_000)).is_some());
            network.run_slot(0);
        }
        assert_eq!(find_refusal(&network, 0, create_transfer(&network, 4_000)), None);
    }
}

#[test]
fn an_allowance_that_an_unfinalized_top_up_raises_is_not_reported_as_lasting() {
    let mut network = create_network(1, |genesis| genesis.max_new_accounts_per_slot = Some(1_000));
    let payments = (2_000..3_000).map(|recipient| create_transfer(&network, recipient));
    network.nodes[0].submit_payments(0, payments);
    network.run_slot(0);
    network.submit_payment(0, create_payment(1, 0, 1_000_000, 0));
    network.advance_clock(2 * SLOT_MS);
    let (block, _) = network.nodes[0].build_on_tip(2);
    let refusal = find_refusal(&network, 0, create_transfer(&network, 4_000)).unwrap();
    assert_eq!(refusal.get_retry_after_s(), None, "{refusal}");
    network.nodes[0].finalize_block(&block);
    assert_eq!(find_refusal(&network, 0, create_transfer(&network, 4_000)), None);
}

#[test]
fn reached_max_accounts_is_reported_as_lasting_once_it_is_finalized() {
    let mut network = create_network(1, |genesis| genesis.max_accounts = Some(1_001));
    network.submit_payment(0, create_transfer(&network, 2_000));
    for expected_s in [None, Some(3_600)] {
        let refusal = find_refusal(&network, 0, create_transfer(&network, 2_001)).unwrap();
        assert_eq!(refusal.get_retry_after_s(), expected_s, "{refusal}");
        network.run_slot(0);
    }
}

#[test]
fn a_refusal_for_unexpired_ids_names_the_time_at_which_they_expire() {
    let mut network = create_network(1, |genesis| genesis.max_unexpired_ids = Some(6_000));
    let create_expiring =
        |index, expiry_slot| Payment { expiry_slot, ..create_payment(index % 1_000, 1, 1, index) };
    for expiry_slot in [30, 31] {
        let payments = (0..3_000).map(|index| create_expiring(index, expiry_slot));
        network.nodes[0].submit_payments(network.now, payments);
        network.run_slot(0);
    }
    let payment = create_expiring(0, 140);
    let refusal = find_refusal(&network, 0, payment).unwrap();
    assert_eq!(refusal.get_retry_after_s(), Some(4 * (31 - 2)), "{refusal}");
    while network.now < 30 * SLOT_MS {
        assert!(find_refusal(&network, 0, payment).is_some());
        network.run_slot(0);
    }
    assert_eq!(find_refusal(&network, 0, payment), None);
}

#[test]
fn a_pending_id_with_a_bad_signature_is_never_acknowledged() {
    let (mut test, payment) = (TestIntake::new(4, []), create_payment(0, 1, 5, 0));
    let mut forged = payment;
    forged.signature.0[0] = BAD_SIGNATURE;
    assert!(test.is_acknowledged(payment));
    assert_eq!(test.send_request([forged]).0, Ok(vec![Err(Refusal::BadSignature)]));

    // Without finality, the node verifies nothing.
    let network = &mut test.network;
    network.advance_clock(5 * SLOT_MS);
    let input = PoolInput::Submit(0, ClientId(0), vec![payment, forged]);
    network.nodes[0].pass_input(network.now, input);
    let Some((_, Err(Undecided { results }))) = network.nodes[0].machine.get_mut().poll_answer()
    else {
        panic!("expected an undecided payment");
    };
    assert!(matches!(results[..], [Some(Ok(_)), None]), "{results:?}");
}
