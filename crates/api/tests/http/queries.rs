//! The `GET` routes, their errors, and the readiness gate.

use reqwest::Method;
use serde_json::json;
use slotfin_replica::SyncState;
use slotfin_types::{
    DeclineCode, Height, Outcome, PaymentId,
    api::{BlockPayment, BlockResponse, ErrorCode},
};

use crate::{
    client::{TestServer, assert_error, wait_until},
    fake_node::{create_account, create_payment},
};

#[tokio::test]
async fn renders_blocks_exactly_as_serde_does() {
    let server = TestServer::start();
    for (height, payment_count) in (1..).zip([0, 1, 255, 256, 257, 1_000]) {
        server.node.finalize_block(
            (0..payment_count).map(|index| create_payment(u64::MAX - index, index)).collect(),
        );
        let block = server.node.state.lock().blocks[height].block.clone();
        let payments =
            block.payments.iter().zip(&block.outcomes).map(|(payment, outcome)| BlockPayment {
                id: server.node.compute_id(payment),
                sender: payment.sender,
                recipient: payment.recipient,
                amount: payment.amount,
                expiry_slot: payment.expiry_slot,
                reference: payment.reference,
                status: outcome.to_status(),
                reason: outcome.to_decline_reason(),
                decline_code: (*outcome == Outcome::InsufficientFunds)
                    .then_some(DeclineCode::InsufficientFunds),
                operation_index: None,
                kind: None,
                transaction_id: None,
            });
        let summary = server.get_json(&format!("/v1/blocks/{height}?payments=False")).await;
        assert_eq!(summary.get("payments"), None);
        assert_eq!(summary["root"], json!(block.header.compute_root()));
        let expected = BlockResponse {
            payments: Some(payments.collect()),
            ..serde_json::from_value(summary).unwrap()
        };
        let text = server.get(&format!("/v1/blocks/{height}")).await.text().await.unwrap();
        assert_eq!(text, serde_json::to_string(&expected).unwrap());
    }
}

#[tokio::test]
async fn names_the_parameter_and_value_of_a_bad_request() {
    let server = TestServer::start();
    let id = PaymentId::default();
    for (path, expected_parts) in [
        ("/v1/payments/xyz", ["id", "xyz"]),
        ("/v1/payments/%ff/receipt", ["id", "%ff"]),
        (&format!("/v1/payments/{id}?wait_ms=-1"), ["wait_ms", "-1"]),
        ("/v1/accounts/12", ["key", "12"]),
        ("/v1/blocks/latest", ["height", "latest"]),
        ("/v1/blocks/0?payments=No", ["payments", "No"]),
        ("/v1/events?from_height=1.5", ["from_height", "1.5"]),
        ("/v1/events?from_height=1&from_height=2", ["from_height", "2"]),
        ("/v1/events?recipient=", ["recipient", "\"\""]),
        ("/v1/events?recipent=00", ["recipent", "recipient"]),
    ] {
        assert_error(server.get(path).await, 400, ErrorCode::Malformed, &expected_parts).await;
    }
    assert_error(server.get("/v2/status").await, 404, ErrorCode::NotFound, &["/v2/status"]).await;
    let response = server.build_request(Method::DELETE, "/v1/payments").send().await.unwrap();
    assert_eq!(response.headers()["allow"], "POST");
    assert_error(response, 405, ErrorCode::MethodNotAllowed, &["DELETE"]).await;
}

#[tokio::test]
async fn reports_missing_history_instead_of_guessing() {
    let server = TestServer::start();
    assert_error(server.get("/v1/blocks/1").await, 404, ErrorCode::NotFound, &[]).await;
    server.node.finalize_block(Vec::new());
    let payment_path = format!("/v1/payments/{}", PaymentId::default());
    for (code, status) in [(ErrorCode::Pruned, 410), (ErrorCode::Syncing, 503)] {
        server.node.state.lock().unavailable_heights.insert(Height(1), code);
        for path in ["/v1/blocks/1", "/v1/events?from_height=1", &payment_path] {
            assert_error(server.get(path).await, status, code, &[]).await;
        }
    }
}

#[tokio::test]
async fn answers_only_node_routes_while_not_ready() {
    let server = TestServer::start();
    let account_path = format!("/v1/accounts/{}", create_account(0));
    assert_eq!(
        server.get_json(&account_path).await,
        json!({"balance": u64::MAX.to_string(), "height": 0, "is_frozen": false, "signers": null})
    );
    server.set_sync_state(SyncState::Recovering);
    let payment_path = format!("/v1/payments/{}", PaymentId::default());
    let receipt_path = format!("{payment_path}/receipt");
    for path in
        ["/health", "/v1/blocks/0", "/v1/events", &account_path, &payment_path, &receipt_path]
    {
        assert_error(server.get(path).await, 503, ErrorCode::Syncing, &["recovering"]).await;
    }
    let payment = create_payment(1, 0);
    for (path, body) in [("/v1/payments", json!(payment)), ("/v1/payments/batch", json!([payment]))]
    {
        assert_error(server.post(path, body.to_string()).await, 503, ErrorCode::Syncing, &[]).await;
    }
    assert!(server.node.state.lock().pending_ids.is_empty());
    assert_eq!(server.get_json("/v1/status").await["sync_state"], "recovering");
    for path in [
        "/",
        "/metrics",
        "/openapi.json",
        "/v1/slots",
        "/v1/peers",
        "/v1/aggregation",
        "/v1/evidence",
    ] {
        assert_eq!(server.get(path).await.status(), 200, "{path}");
    }
}

#[tokio::test]
async fn wait_ends_at_its_timeout_or_at_a_terminal_status() {
    let server = TestServer::start();
    let payment = create_payment(1, 0);
    let path = format!("/v1/payments/{}?wait_ms=", server.node.compute_id(&payment));
    assert_eq!(server.get_json(&format!("{path}10")).await["status"], "unknown");
    server.node.state.lock().payment_read_count = 0;
    let longest_wait_path = format!("{path}{}", u64::MAX);
    let (response, ()) = tokio::join!(server.get_json(&longest_wait_path), async {
        wait_until(async || server.node.state.lock().payment_read_count > 0).await;
        server.node.finalize_block(Vec::new());
        server.node.finalize_block(vec![payment]);
    });
    assert_eq!((&response["status"], &response["height"]), (&json!("finalized"), &json!(2)));
}

#[tokio::test]
async fn wait_ends_when_the_node_is_no_longer_ready() {
    let server = TestServer::start();
    let path = format!("/v1/payments/{}?wait_ms=120000", PaymentId::default());
    let (response, ()) = tokio::join!(server.get(&path), async {
        wait_until(async || server.node.state.lock().payment_read_count > 0).await;
        server.set_sync_state(SyncState::Syncing);
    });
    assert_error(response, 503, ErrorCode::Syncing, &["sync_state"]).await;
}

#[tokio::test]
async fn every_schema_reference_of_the_description_resolves() {
    let description = TestServer::start().get_json("/openapi.json").await;
    assert!(description["paths"]["/v1/payments/{id}/receipt"]["get"].is_object());
    for reference in description.to_string().split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(description.pointer(pointer).is_some(), "{pointer}");
    }
}

#[tokio::test]
async fn every_route_refuses_an_unknown_parameter() {
    let server = TestServer::start();
    let key = create_account(0).to_string();
    for (template, item) in server.get_json("/openapi.json").await["paths"].as_object().unwrap() {
        let path = template.replace("{id}", &key).replace("{key}", &key).replace("{height}", "0");
        let method = if item["post"].is_null() { Method::GET } else { Method::POST };
        let request = server.build_request(method, &format!("{path}?height=1"));
        let response = request.send().await.unwrap();
        assert_error(response, 400, ErrorCode::Malformed, &["\"height\" is unknown"]).await;
    }
}

#[tokio::test]
async fn a_wait_for_many_statuses_ends_when_one_is_terminal() {
    let server = TestServer::start();
    let payments = [1, 2].map(|amount| create_payment(amount, 0));
    let ids = payments.map(|payment| server.node.compute_id(&payment));
    let path = "/v1/payments/statuses?wait_ms=120000";
    let (response, ()) = tokio::join!(server.post(path, json!(ids).to_string()), async {
        wait_until(async || server.node.state.lock().payment_read_count > 1).await;
        server.node.finalize_block(vec![payments[1]]);
    });
    let items: Vec<serde_json::Value> = response.json().await.unwrap();
    assert_eq!([&items[0]["status"], &items[1]["status"]], ["unknown", "finalized"]);
    let response = server.post(path, json!(vec![ids[0]; 1_001]).to_string()).await;
    assert_error(response, 413, ErrorCode::TooLarge, &["1001"]).await;
}

#[tokio::test]
async fn the_description_uses_only_types_that_client_generators_know() {
    let description = TestServer::start().get_json("/openapi.json").await;
    let schemas = &description["components"]["schemas"];
    assert_eq!(schemas["Payment"]["properties"]["amount"]["type"], "string");
    assert_eq!(schemas["StatusResponse"]["properties"]["time_ms"]["format"], "int64");
    for suffix in description.to_string().split("\"format\":\"").skip(1) {
        let format = suffix.split('"').next().unwrap();
        assert!(["int32", "int64", "double", "float"].contains(&format), "{format}");
    }
}

#[tokio::test]
async fn an_address_is_accepted_wherever_a_key_is() {
    let server = TestServer::start();
    let payment = create_payment(1, 0);
    let (address, mut body) = (payment.recipient.to_address(), json!(payment));
    for prefix in ["/v1/accounts/", "/v1/events?recipient="] {
        assert_eq!(server.get(&format!("{prefix}{address}")).await.status(), 200);
        let response = server.get(&format!("{prefix}{address}q")).await;
        assert_error(response, 400, ErrorCode::Malformed, &["mistyped"]).await;
    }
    body["recipient"] = address.into();
    assert_eq!(server.post("/v1/payments", body.to_string()).await.status(), 202);
    assert!(server.node.state.lock().pending_ids.contains(&server.node.compute_id(&payment)));
}

#[tokio::test]
async fn no_cache_may_store_an_answer() {
    let server = TestServer::start();
    for path in [&format!("/v1/accounts/{:064}", 1), "/v1/status", "/v1/blocks/9"] {
        assert_eq!(server.get(path).await.headers()["cache-control"], "no-store", "{path}");
    }
}

#[tokio::test]
#[should_panic(expected = "a receipt's entry has the schema of a submitted payment")]
async fn known_issue_the_receipt_of_a_transaction_may_have_the_amount_0() {
    let description = TestServer::start().get_json("/openapi.json").await;
    let schemas = &description["components"]["schemas"];
    let entry = schemas["Receipt"].to_string();
    assert!(schemas["Payment"]["properties"]["amount"]["pattern"].to_string().contains("[1-9]"));
    assert!(
        !entry.contains("schemas/Payment\""),
        "a receipt's entry has the schema of a submitted payment, whose amount is at least 1"
    );
}

#[tokio::test]
#[should_panic(expected = "generators omit an allOf inside a oneOf")]
async fn known_issue_each_operation_is_described_as_one_object() {
    let description = TestServer::start().get_json("/openapi.json").await;
    for variant in description["components"]["schemas"]["Operation"]["oneOf"].as_array().unwrap() {
        assert!(variant["allOf"].is_null(), "generators omit an allOf inside a oneOf: {variant}");
    }
}
