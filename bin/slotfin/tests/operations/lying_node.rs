//! A node that alters its answers cannot make a command pay more than once, or lose a receipt.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use serde_json::{from_str, json};
use slotfin_types::Receipt;

use crate::{
    network::RETRY_FLAG,
    proxy::{Proxy, Request},
    single_node::SingleNode,
};

/// Flips a bit of the signature in the first two receipts, so that a command ends in any case.
fn start_altering_proxy(network: &SingleNode) -> Proxy {
    let receipt_count = Arc::new(AtomicUsize::new(0));
    Proxy::start(&network.api_address, async move |request: Request| {
        let (status, text) = request.forward_to_node().await;
        match from_str::<Receipt>(&text) {
            Ok(mut receipt) if receipt_count.fetch_add(1, Ordering::Relaxed) < 2 => {
                // This byte is part of the signature in a payment and in a transaction's last entry.
                receipt.payment.signature.0[30] ^= 1;
                (status, json!(receipt).to_string())
            }
            _ => (status, text),
        }
    })
}

#[test]
fn a_receipt_with_a_forged_signature_causes_no_second_payment() {
    let network = &SingleNode::start("");
    let reference = format!("--reference {:032}", 7);
    std::thread::scope(|scope| {
        for (recipient_index, flags) in [
            (20, format!("--to @20 --amount 5 {reference}")),
            (21, format!("--split @21=5 --split @22=6 {reference}")),
        ] {
            scope.spawn(move || {
                let proxy = start_altering_proxy(network);
                let command = format!("pay --devnet-wallet 0 {flags} {} @node", proxy.node_flag);
                let id = network.expect_success(&command)["id"].take();
                assert_eq!(network.get_balance(recipient_index), 5, "{flags}");

                let proxy = start_altering_proxy(network);
                let command = format!("status {} {} @node", id.as_str().unwrap(), proxy.node_flag);
                network.expect_output(&command, 0, "finalized at height");
            });
        }
    });
}

#[test]
fn a_fetched_receipt_replaces_no_earlier_one() {
    let network = &SingleNode::start("");
    let result = network.expect_success("pay --devnet-wallet 0 --to @1 --amount 5 --wait @node");
    let command = format!("receipt fetch {} --out receipt.json", result["id"].as_str().unwrap());
    network.expect_success(&format!("{command} @node"));
    let proxy = start_altering_proxy(network);
    network.expect_success(&format!("{command} {} {RETRY_FLAG}", proxy.node_flag));
    network.expect_success("receipt verify receipt.json --genesis genesis.json");
}
