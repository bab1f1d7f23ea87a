//! Sharing by balance, with the default chain parameters unless a test says otherwise.

use std::sync::Arc;

use slotfin_mempool::PoolConfig;
use slotfin_types::{ChainSpec, Genesis, Payment};

use crate::fixture::{SLOT_MS, TestChain, create_payment, derive_key, encode_accounts};
use crate::network::TestNetwork;

/// The balance of each of two million equal wallets, of which wallets 1 to 1,000 exist here.
const MEAN_BALANCE: u64 = 1_000_000_000;
/// Wallet 0 has 0.1% of the money.
const RICH_BALANCE: u64 = 2_000 * MEAN_BALANCE;
const TINY_WALLET: u64 = 1_002;
const FIRST_NEW_WALLET: u64 = 10_000;

struct TestEconomy {
    network: TestNetwork,
    reference: u64,
    lifetime_slots: u64,
}

impl TestEconomy {
    fn new(edit_genesis: impl FnOnce(&mut Genesis)) -> Self {
        let others = [(0, RICH_BALANCE), (1_001, 1_997_000 * MEAN_BALANCE), (TINY_WALLET, 100)];
        let accounts =
            encode_accounts((1..=1_000).map(|wallet| (wallet, MEAN_BALANCE)).chain(others));
        let mut chain = TestChain::from_accounts(2, accounts, Genesis::DEFAULT_MAX_BLOCK_PAYMENTS);
        let mut genesis = chain.spec.genesis.clone();
        edit_genesis(&mut genesis);
        chain.spec = Arc::new(ChainSpec::new(genesis).unwrap());
        Self { network: TestNetwork::from_chain(chain), reference: 0, lifetime_slots: 15 }
    }

    /// Submits each `(sender, recipient, amount)` at `node`. Returns the number admitted.
    fn count_admitted(
        &mut self,
        node: u64,
        transfers: impl IntoIterator<Item = (u64, u64, u64)>,
    ) -> u64 {
        let expiry_slot = (self.network.now / SLOT_MS + self.lifetime_slots) as u32;
        let payments = transfers.into_iter().map(|(sender, recipient, amount)| {
            self.reference += 1;
            Payment { expiry_slot, ..create_payment(sender, recipient, amount, self.reference) }
        });
        let results =
            self.network.nodes[node as usize % 2].submit_payments(self.network.now, payments);
        self.network.advance_clock(self.network.now + 50);
        results.iter().flatten().count() as u64
    }

    /// Finalizes a block after `slot_count` slots without any.
    fn skip_slots(&mut self, slot_count: u64) {
        self.network.now += slot_count * SLOT_MS;
        self.network.run_slot(0);
        self.network.nodes.iter().for_each(|node| drop(node.log.take()));
    }

    fn get_balance(&self, wallet: u64) -> u64 {
        self.network.nodes[0].ledger.get_reader().get_account(&derive_key(wallet)).0
    }
}

#[test]
fn a_thousandth_of_the_money_creates_10_000_accounts_at_once_and_under_30_000_a_day() {
    for (wallet_count, moves_money) in [(1, false), (1, true), (50, true), (4_000, true)] {
        let mut economy = TestEconomy::new(|_| {});
        let payroll = (FIRST_NEW_WALLET..).take(10_000).map(|recipient| (0, recipient, 1));
        let (mut created_count, mut wallets) = (economy.count_admitted(0, payroll), vec![0]);
        assert_eq!(created_count, 10_000);
        for hour in 1..=24 {
            economy.skip_slots(0);
            let first_wallet = FIRST_NEW_WALLET + hour % (10_000 / wallet_count) * wallet_count;
            if moves_money {
                let transfers = Vec::from_iter((0..wallet_count).map(|index| {
                    let sender = wallets[index as usize % wallets.len()];
                    let amount = economy.get_balance(sender) * wallets.len() as u64 / wallet_count;
                    (sender, first_wallet + index, amount)
                }));
                assert_eq!(economy.count_admitted(hour, transfers), wallet_count);
                wallets = Vec::from_iter(first_wallet..first_wallet + wallet_count);
            }
            economy.skip_slots(0);
            economy.skip_slots(897);
            let creations = wallets.iter().cycle().zip(hour << 20..).take(12_000);
            created_count += economy
                .count_admitted(hour, creations.map(|(sender, recipient)| (*sender, recipient, 1)));
            let honest = (1..=40).map(|index| (40 * hour - 40 + index, (hour << 20) - index, 1));
            assert_eq!(economy.count_admitted(hour, honest), 40);
        }
        assert!(
            (15_000..30_000).contains(&created_count),
            "{created_count} by {wallet_count} wallets"
        );
    }
}

/// One of the equal wallets is split into 2,000, which offer a block of payments in every slot.
#[test]
fn a_dust_flood_leaves_block_space_and_ids_to_ordinary_and_to_tiny_wallets() {
    let mut economy = TestEconomy::new(|genesis| {
        (genesis.max_block_payments, genesis.max_unexpired_ids) = (32_768, Some(8 * 32_768));
    });
    let dust_wallets = FIRST_NEW_WALLET..FIRST_NEW_WALLET + 2_000;
    let funding = dust_wallets.clone().map(|wallet| (0, wallet, MEAN_BALANCE / 2_000));
    assert_eq!(economy.count_admitted(0, funding), 2_000);
    economy.skip_slots(0);
    let mut flood_counts = Vec::new();
    for slot in 0..20 {
        economy.lifetime_slots = 150;
        let flood = dust_wallets.clone().cycle().take(20_000).map(|wallet| (wallet, wallet, 1));
        flood_counts
            .push(economy.count_admitted(0, flood.clone()) + economy.count_admitted(1, flood));
        economy.lifetime_slots = 15;
        // Wallet 1 sends 1% of the payments.
        let senders = (1..=1_000).cycle().take(1_485).chain([1; 15]);
        let senders = Vec::from_iter(senders.chain((slot % 17 == 1).then_some(TINY_WALLET)));
        let admitted_count =
            economy.count_admitted(slot, senders.iter().map(|sender| (*sender, 2, 1)));
        assert_eq!(admitted_count, senders.len() as u64, "slot {slot}");
        economy.skip_slots(0);
        assert_eq!(economy.network.nodes[0].pool.get_stats().pending_payments, 0);
    }
    assert!(
        (20_000..32_000).contains(&flood_counts[0]) && flood_counts[19] < 1_000,
        "{flood_counts:?}"
    );
}

/// The pool's memory holds far less than a block, so the backlog refuses nobody.
#[test]
fn a_dust_flood_leaves_the_pool_s_memory_to_ordinary_and_to_tiny_wallets() {
    for flooded_nodes in [0..1, 0..2] {
        let mut economy = TestEconomy::new(|_| {});
        let (chain, dust_wallet) = (&economy.network.chain, FIRST_NEW_WALLET);
        let config = PoolConfig { max_stored_bytes: Some(12 << 20), ..PoolConfig::default() };
        economy.network.nodes =
            Vec::from_iter((0..2).map(|index| chain.start_configured_node(index, 0, config)));
        assert_eq!(economy.count_admitted(0, [(0, dust_wallet, 1)]), 1);
        economy.skip_slots(0);
        for node in flooded_nodes.cycle().take(30) {
            economy.count_admitted(node, [(dust_wallet, dust_wallet, 1); 1_000]);
        }
        assert_eq!(economy.count_admitted(0, [(dust_wallet, dust_wallet, 1)]), 0);
        let senders = (1..=1_000).chain([TINY_WALLET]);
        assert_eq!(economy.count_admitted(0, senders.map(|sender| (sender, 2, 1))), 1_001);
    }
}

/// 2,000 wallets of 10,000 beside an idle treasury.
fn create_treasury_network(max_block_payments: u32) -> TestNetwork {
    let balances = (0..2_000).map(|wallet| (wallet, 10_000)).chain([(2_000, 10_u64.pow(18))]);
    TestNetwork::from_chain(TestChain::from_accounts(
        1,
        encode_accounts(balances),
        max_block_payments,
    ))
}

#[test]
fn each_small_wallet_beside_a_treasury_can_create_an_account() {
    let network = create_treasury_network(Genesis::DEFAULT_MAX_BLOCK_PAYMENTS);
    for (first_recipient, expected_count) in [(FIRST_NEW_WALLET, 2_000), (2 * FIRST_NEW_WALLET, 0)]
    {
        let payments =
            (0..2_000).map(|sender| create_payment(sender, first_recipient + sender, 1, 0));
        let results = network.nodes[0].submit_payments(0, payments);
        assert_eq!(results.iter().flatten().count(), expected_count);
    }
}

#[test]
fn small_wallets_beside_a_treasury_are_refused_only_once_a_block_is_nearly_full() {
    let network = create_treasury_network(1_600);
    let payments = (0..2_000).map(|sender| create_payment(sender, 0, 1, 0));
    let admitted_count = network.nodes[0].submit_payments(0, payments).iter().flatten().count();
    assert!((1_500..2_000).contains(&admitted_count), "{admitted_count}");
}
