//! `slotfin export-balances` on a stopped node.

use std::fs;

use serde_json::json;
use slotfin_crypto::{NodeSecrets, WalletKey};
use slotfin_genesis::PublicNode;
use slotfin_types::*;

use crate::{
    harness::TestNetwork,
    history::write_history,
    support::{assert_output, run_json_command},
};

/// No point of prime order.
const INVALID_KEY: AccountKey = AccountKey([0xff; 32]);

fn get_account(wallet_index: u64) -> AccountKey {
    WalletKey::derive_devnet(wallet_index).get_account()
}

/// Wallet 0 pays 100 to wallet 2, which then gives control to wallet 3, and 7 to an invalid key. In
/// each later slot it pays 1 to wallet 1.
fn create_entries(chain_id: &Hash, slot: Slot) -> Vec<Payment> {
    let expiry_slot = slot.0 as u32 + 15;
    let sign_payment = |recipient, amount| {
        let sender = WalletKey::derive_devnet(0);
        vec![sender.sign_payment(chain_id, recipient, amount, expiry_slot, Reference::default())]
    };
    match slot.0 {
        1 => sign_payment(get_account(2), 100),
        2 => {
            let operations =
                vec![Operation::SetSigners(SignerSet { keys: vec![get_account(3)], threshold: 1 })];
            let transaction = Transaction {
                sender: get_account(2),
                expiry_slot,
                operations,
                lane: LaneId([1; 16]),
                ..Transaction::default()
            };
            let keys = [2, 3].map(WalletKey::derive_devnet);
            WalletKey::sign_with_keys(&keys.each_ref(), chain_id, transaction)
                .encode_entries(chain_id)
        }
        3 => sign_payment(INVALID_KEY, 7),
        _ => sign_payment(get_account(1), 1),
    }
}

fn read_file(network: &TestNetwork, name: &str) -> String {
    fs::read_to_string(network.get_path(name)).unwrap()
}

#[test]
fn a_new_genesis_accepts_the_balances_without_the_restricted_accounts() {
    let mut network = TestNetwork::create_files(1);
    write_history(&mut network, 9, create_entries);
    let directory = &network.get_path("");
    let report = run_json_command(directory, "export-balances --config 0.toml");
    assert_eq!([&report["height"], &report["total_balance"]], [&json!(9), &json!("1000000")]);
    let [payer, payee, shared, signer] = [0, 1, 2, 3].map(|index| get_account(index).to_address());
    assert_eq!(
        read_file(&network, "balances.csv"),
        format!("account,balance\n{payer},999887\n{payee},6\n")
    );
    assert_eq!(
        read_file(&network, "restricted.csv"),
        format!(
            "account,balance,reason,threshold,signers\n{shared},100,signers,1,{signer}\n{},7,invalid_key,,\n",
            INVALID_KEY.to_address()
        )
    );
    let public_node = PublicNode::new("north", "127.0.0.1:1", &NodeSecrets::generate(1)).unwrap();
    public_node.write_file(&network.get_path("north.json")).unwrap();
    let genesis =
        run_json_command(directory, "genesis north.json=1 --balances balances.csv --out new");
    assert_eq!(genesis["total_balance"], report["balances"]["total_balance"]);

    // A kill between the commit of the tip and its rename.
    let staged_path = format!("data-0/staged/{}.block", report["root"].as_str().unwrap());
    fs::rename(
        directory.join("data-0/blocks/00000000/000000000009.block"),
        directory.join(staged_path),
    )
    .unwrap();
    assert_eq!(run_json_command(directory, "export-balances --config 0.toml"), report);
    network.write_file("balances.csv", "account,balance\n");
    assert_output(directory, "export-balances --config 0.toml", 1, "is not overwritten");
    fs::remove_file(directory.join("data-0/blocks/00000000/000000000005.block")).unwrap();
    assert_output(
        directory,
        "export-balances --config 0.toml --out other",
        1,
        "block 5 is unavailable",
    );
    assert!(!directory.join("other").exists());
}

#[test]
fn a_pruned_node_exports_from_its_snapshots_once_it_has_stopped() {
    let mut network = TestNetwork::create_files(1);
    write_history(&mut network, 170, create_entries);
    let (directory, config) = (&network.get_path(""), read_file(&network, "0.toml"));
    run_json_command(directory, "export-balances --config 0.toml --out before");
    network.write_file(
        "0.toml",
        config + "[chain]\nretained_blocks = 151\nsnapshot_interval_blocks = 100",
    );
    let node = network.start_ready_nodes(1).remove(0);
    node.wait_until_pruned(5);
    // Only a later block verifies a snapshot.
    (1..=2).for_each(|amount| node.wait_until_finalized(&node.submit_payment(amount)));
    assert_output(directory, "export-balances --config 0.toml", 1, "is in use by another process");
    drop(node);
    run_json_command(directory, "export-balances --config 0.toml");
    let expected = read_file(&network, "before/balances.csv")
        .replace(",999726\n", ",999723\n")
        .replace(",167\n", ",170\n");
    assert_eq!(read_file(&network, "balances.csv"), expected);
}
