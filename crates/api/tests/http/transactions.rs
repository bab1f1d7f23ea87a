//! `POST /v1/transactions`, and the routes of lanes and of the supply.

use serde_json::{Value, json};
use slotfin_types::{
    AccountKey, LaneId, Operation, Outcome, PaymentSignature, SignedTransaction, SignerSet, Slot,
    api::ErrorCode,
};

use crate::{
    client::{TestServer, assert_error},
    fake_node::{BAD_SIGNATURE, create_account},
    rows::{create_transaction, create_transfer},
};

pub fn create_split(transfer_count: u64) -> SignedTransaction {
    create_transaction((1..=transfer_count).map(|amount| create_transfer(amount, 1)).collect())
}

/// The status or the error code of each item.
async fn submit_items(server: &TestServer, items: Value) -> Vec<Value> {
    let response = server.post("/v1/transactions", items.to_string()).await;
    let items: Vec<Value> = response.error_for_status().unwrap().json().await.unwrap();
    items.iter().map(|item| item.get("status").unwrap_or(&item["error"]["code"]).clone()).collect()
}

#[tokio::test]
async fn each_item_gets_its_own_answer() {
    let server = TestServer::start();
    let mut unknown_operation = json!(create_split(1));
    unknown_operation["operations"][0]["type"] = json!("swap");
    let items = json!([
        create_split(62),
        create_split(63),
        7,
        unknown_operation,
        create_split(0),
        create_split(1)
    ]);
    assert_eq!(
        submit_items(&server, items).await,
        ["pending", "malformed", "malformed", "malformed", "malformed", "pending"]
    );
    let ids =
        [62, 1].map(|count| create_split(count).transaction.compute_id(&server.node.spec.chain_id));
    assert_eq!(server.node.state.lock().pending_ids, ids.into());
}

#[tokio::test]
async fn a_request_has_at_most_4096_entries() {
    let server = TestServer::start();
    assert_eq!(submit_items(&server, json!(vec![create_split(62); 64])).await.len(), 64);
    let response =
        server.post("/v1/transactions", json!(vec![create_split(62); 65]).to_string()).await;
    assert_error(response, 413, ErrorCode::TooLarge, &["4096 entries"]).await;
}

#[tokio::test]
async fn the_retry_of_a_finalized_transaction_gets_its_status_if_its_signatures_are_valid() {
    let server = TestServer::start();
    server.node.finalize_transactions(&[
        (create_split(3), Outcome::Paid),
        (create_split(2), Outcome::LaneConflict),
    ]);
    server.node.state.lock().refusal = Some(ErrorCode::WouldDecline);
    let forged =
        SignedTransaction { signatures: vec![PaymentSignature(BAD_SIGNATURE)], ..create_split(3) };
    assert_eq!(
        submit_items(&server, json!([create_split(3), forged, create_split(1), create_split(2)]))
            .await,
        ["finalized", "bad_signature", "would_decline", "declined"]
    );
}

#[tokio::test]
async fn an_entry_of_a_transaction_is_no_payment() {
    let server = TestServer::start();
    server.node.finalize_transactions(&[(create_split(1), Outcome::Paid)]);
    let entries = create_split(1).encode_entries(&server.node.spec.chain_id);
    let response = server.post("/v1/payments", json!(entries[1]).to_string()).await;
    assert_error(response, 400, ErrorCode::BadSignature, &[]).await;
    let response = server.post("/v1/payments/batch", json!(entries).to_string()).await;
    let items: Vec<Value> = response.json().await.unwrap();
    assert_eq!(
        Vec::from_iter(items.iter().map(|item| &item["error"]["code"])),
        ["bad_signature"; 3]
    );
}

#[tokio::test]
async fn a_lane_is_never_read_below_min_height_or_at_a_stale_node() {
    let server = TestServer::start();
    let path = format!("/v1/accounts/{}/lanes/{}", create_account(1), LaneId([7; 16]));
    let waiting_path = format!("{path}?min_height=1");
    assert_error(server.get(&waiting_path).await, 503, ErrorCode::Syncing, &["min_height 1"]).await;
    server.node.finalize_block(Vec::new());
    let expected =
        json!({"count": 7, "digest": "00".repeat(32), "last_transaction_id": null, "height": 1});
    assert_eq!(server.get_json(&waiting_path).await, expected);
    let expected =
        json!({"supply": u64::MAX.to_string(), "issuer": null, "compliance": null, "height": 1});
    assert_eq!(server.get_json("/v1/supply").await, expected);
    assert_error(server.get(&format!("{path}0")).await, 400, ErrorCode::Malformed, &["lane"]).await;

    server.node.state.lock().time_ms = server.node.spec.clock.get_slot_start(Slot(14));
    for path in [&path, "/v1/supply"] {
        assert_error(server.get(path).await, 503, ErrorCode::NoFinality, &[]).await;
    }
}

#[tokio::test]
async fn the_successors_of_a_malformed_transaction_are_refused() {
    let server = TestServer::start();
    let create_item = |lane, lane_count, transfer_count| {
        let mut signed = create_split(transfer_count);
        (signed.transaction.lane, signed.transaction.lane_count) = (LaneId([lane; 16]), lane_count);
        json!(signed)
    };
    let mut unknown_operation = create_item(2, 0, 1);
    unknown_operation["operations"][0]["type"] = json!("swap");
    let items = json!([
        create_item(1, 0, 0),
        unknown_operation,
        create_item(1, 1, 1),
        create_item(2, 1, 1),
        create_item(3, 1, 1),
        // A replacement closes the gap.
        create_item(1, 0, 1),
        create_item(1, 1, 2),
    ]);
    let expected = [
        "malformed",
        "malformed",
        "would_decline",
        "would_decline",
        "pending",
        "pending",
        "pending",
    ];
    assert_eq!(submit_items(&server, items).await, expected);
    assert_eq!(server.node.state.lock().pending_ids.len(), 3);
}

#[tokio::test]
async fn an_invalid_key_of_a_new_signer_set_is_not_reported_as_a_bad_signature() {
    let server = TestServer::start();
    server.node.state.lock().refusal = Some(ErrorCode::BadSignature);
    let valid_key = slotfin_crypto::WalletKey::derive_devnet(0).get_account();
    let items = [valid_key, AccountKey::default()]
        .map(|key| create_transaction(vec![Operation::SetSigners(SignerSet::new(vec![key], 1))]));
    let response = server.post("/v1/transactions", json!(items).to_string()).await;
    let [valid, invalid]: [Value; 2] = response.json().await.unwrap();
    assert_eq!(
        [&valid["error"]["code"], &invalid["error"]["code"]],
        ["bad_signature", "malformed"]
    );
    let message = invalid["error"]["message"].as_str().unwrap();
    assert!(message.contains("operations[0]") && message.contains(&"0".repeat(64)), "{message}");
}
