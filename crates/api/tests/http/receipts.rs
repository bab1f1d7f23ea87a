//! Served receipts, and their structural check.

use serde_json::{Value, json};
use slotfin_types::{Hash, Height, Outcome, Receipt, api::ErrorCode};

use crate::{
    client::{TestServer, assert_error},
    fake_node::create_payment,
};

fn build_path(server: &TestServer, amount: u64) -> String {
    format!("/v1/payments/{}/receipt", server.node.compute_id(&create_payment(amount, 0)))
}

/// Payments of 1 to 11 at height 1, under a finality proof for height 3.
fn start_server_with_chain() -> TestServer {
    let server = TestServer::start();
    server.node.finalize_block((1..=11).map(|amount| create_payment(amount, 0)).collect());
    server.node.finalize_block(Vec::new());
    server.node.finalize_block(Vec::new());
    server
}

#[tokio::test]
async fn each_included_payment_has_a_valid_receipt() {
    let server = start_server_with_chain();
    for amount in 1..=11 {
        let receipt: Receipt = server.get(&build_path(&server, amount)).await.json().await.unwrap();
        assert_eq!(receipt.check_structure(&server.node.spec).unwrap().height, Height(1));
        assert_eq!(receipt.outcome == Outcome::Paid, amount != 7);
    }
    assert_error(server.get(&build_path(&server, 12)).await, 404, ErrorCode::NotFound, &["id"])
        .await;
}

#[tokio::test]
async fn a_tampered_receipt_fails_its_check() {
    let server = start_server_with_chain();
    let declined = server.get_json(&build_path(&server, 7)).await;
    let other_hash = json!(Hash([9; 32]));
    let changes: [(&str, &Value, &str); 12] = [
        ("/version", &json!(2), "version is 2"),
        ("/chain_id", &other_hash, "chain_id"),
        ("/id", &other_hash, "the payment has id"),
        ("/payment/amount", &json!("8"), "the payment has id"),
        ("/outcome", &json!("paid"), "merkle_branch"),
        ("/payment_index", &json!(7), "merkle_branch"),
        ("/merkle_branch/1", &other_hash, "merkle_branch"),
        ("/headers", &json!([]), "headers is empty"),
        ("/headers/1/slot", &json!(5), "headers[2].parent_root"),
        ("/headers/2/slot", &json!(7), "the last header"),
        ("/finality_proof/pieces/0/signers", &json!("0100000000000000"), "two thirds"),
        ("/finality_proof/pieces/0/vote/target/round", &json!(16), "finalizing vote"),
    ];
    for (pointer, value, expected_part) in changes {
        let mut tampered = declined.clone();
        *tampered.pointer_mut(pointer).unwrap() = value.clone();
        let receipt: Receipt = serde_json::from_value(tampered).unwrap();
        let message = receipt.check_structure(&server.node.spec).unwrap_err().to_string();
        assert!(message.contains(expected_part), "{pointer}: {message}");
    }
}
