//! One node cannot make a caller sign a replacement while another healthy node is listed.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::{Json, Router, http::Uri, routing::get};
use futures_util::future::join_all;
use serde_json::json;
use slotfin_client::{Client, LaneError, LanePosition, LaneWriter, SubmitError, TransactionSigner};
use slotfin_types::{
    Operation, PaymentId, Reference,
    api::{
        ErrorCode, LaneResponse, PaymentResponse,
        PaymentStatus::{self, Declined, Expired, Finalized, Pending},
    },
};

use crate::{
    CHAIN_ID, WalletKey, create_client, create_response, create_status, mock_healthy_node,
    mock_refusal, mock_status, sign_vector, start_node_with_status, start_nodes,
};

/// The slots are so long that the first node answers each call before any hedged request.
async fn start_unhedged_nodes(routers: impl IntoIterator<Item = Router>) -> Client {
    start_nodes_with_slots(3_600_000, routers).await
}

/// The nodes have finalized the current slot.
async fn start_nodes_with_slots(slot_ms: u64, routers: impl IntoIterator<Item = Router>) -> Client {
    let mut status = create_status(CHAIN_ID);
    (status["slot_duration_ms"], status["clock_offset_ms"]) = (json!(slot_ms), json!(0));
    status["current_slot"] = status["finalized"]["checkpoint_slot"].clone();
    let urls = routers.into_iter().map(|router| start_node_with_status(status.clone(), router));
    let client = create_client(&join_all(urls).await);
    client.get_node_status().await.unwrap();
    client.detach(0)
}

#[tokio::test]
async fn a_settlement_does_not_believe_one_node_beside_an_honest_one() {
    let client = start_nodes([Expired, Pending].map(mock_status)).await;
    let result = client.settle_payment(&sign_vector(&client).await).await;
    assert!(matches!(result, Err(SubmitError::Undecided(..))), "{result:?}");
}

#[tokio::test]
async fn no_call_returns_a_failure_that_another_node_denies() {
    for status in [Expired, Declined] {
        let client = start_unhedged_nodes([status, Finalized].map(mock_status)).await;
        let signed = sign_vector(&client).await;
        let errors = [
            client.detach(0).submit_payment(&signed).await.unwrap_err().to_string(),
            client.detach(0).resubmit_payment(&signed).await.unwrap_err().to_string(),
            client.detach(0).wait_for_submitted(&signed).await.unwrap_err().to_string(),
            client.detach(0).wait_for_payment(signed.id).await.unwrap_err().to_string(),
            client.detach(0).get_payment_status(signed.id).await.unwrap_err().to_string(),
            client.detach(0).settle_payment(&signed).await.unwrap_err().to_string(),
        ];
        assert!(errors.iter().all(|error| error.contains("denies it")), "{errors:?}");
    }
}

#[tokio::test]
async fn a_second_node_cannot_turn_a_failure_into_a_success() {
    let client = start_unhedged_nodes([Declined, Finalized].map(mock_status)).await;
    let signed = sign_vector(&client).await;
    for _ in 0..2 {
        let result = client.settle_payment(&signed).await;
        assert!(matches!(result, Err(SubmitError::Undecided(..))), "{result:?}");
    }
}

#[tokio::test]
async fn a_repeated_submission_avoids_the_node_whose_failure_two_others_deny() {
    let honest_node = mock_healthy_node(Arc::default());
    let routers = [mock_status(Expired), honest_node.clone(), honest_node];
    let client = start_unhedged_nodes(routers).await;
    let signed = sign_vector(&client).await;
    assert!(matches!(client.submit_payment(&signed).await, Err(SubmitError::Undecided(..))));
    assert_eq!(client.submit_payment(&signed).await.unwrap().status, Finalized);
}

#[tokio::test]
async fn a_failure_counts_if_two_nodes_confirm_it_or_none_denies_it() {
    for routers in [
        vec![mock_status(Expired)],
        vec![mock_status(Expired), mock_refusal(ErrorCode::NoFinality)],
        [Expired, Finalized, Expired].map(mock_status).into(),
    ] {
        let client = start_unhedged_nodes(routers).await;
        let response = client.settle_payment(&sign_vector(&client).await).await.unwrap();
        assert_eq!(response.status, Expired);
    }
}

/// Counts the requests other than `/v1/status`.
fn mock_counting_node(status: PaymentStatus, request_count: Arc<AtomicUsize>) -> Router {
    Router::new().fallback(async move |uri: Uri, body: String| {
        request_count.fetch_add(1, Relaxed);
        Json(match serde_json::from_str::<Vec<PaymentId>>(&body) {
            Ok(ids) => {
                ids.iter().map(|&id| json!(PaymentResponse::without_block(id, status))).collect()
            }
            Err(_) => json!(create_response(&uri, &body, status).0),
        })
    })
}

#[tokio::test]
async fn a_success_costs_no_request_and_concurrent_cross_checks_share_theirs() {
    for (status, expected_counts) in [(Finalized, 0..1), (Expired, 1..100)] {
        let request_count = Arc::<AtomicUsize>::default();
        let routers = [Arc::default(), request_count.clone()]
            .map(|request_count| mock_counting_node(status, request_count));
        let client = start_unhedged_nodes(routers).await;
        let calls = (0..200).map(|index| client.get_payment_status(PaymentId([index; 32])));
        assert!(join_all(calls).await.into_iter().all(|result| result.unwrap().status == status));
        assert!(expected_counts.contains(&request_count.load(Relaxed)), "{request_count:?}");
    }
}

#[tokio::test]
async fn a_lane_is_not_rejected_if_another_node_shows_more_operations() {
    for count in [0, 1] {
        let routers = [0, count].map(|count| {
            let lane = get(Json(LaneResponse { count, ..LaneResponse::default() }));
            mock_refusal(ErrorCode::WouldDecline).route("/v1/accounts/{key}/lanes/{lane}", lane)
        });
        // A round of the writer takes a quarter of a slot.
        let client = start_nodes_with_slots(20_000, routers).await;
        let signer = TransactionSigner::from(WalletKey::derive_devnet(0));
        let (recipient, reference) = (signer.get_account(), Reference::default());
        let rows = [Operation::Transfer { recipient, amount: 5, reference }];
        let start = LanePosition::from_name("may");
        let writer = LaneWriter::new(&client, &signer, start, &rows, Default::default());
        match writer.write_operations().await {
            Err(LaneError::Rejected(_)) if count == 0 => {}
            Err(LaneError::Undecided(cause)) if count == 1 && cause.contains("denies it") => {}
            result => panic!("{count}: {result:?}"),
        }
    }
}

/// A second answer would delay every settlement. `cross_check_status` and a receipt both show it.
#[tokio::test]
#[should_panic(expected = "the second node lacks the payment")]
async fn known_issue_a_settlement_believes_one_nodes_finalized() {
    let client = start_unhedged_nodes([Finalized, Expired].map(mock_status)).await;
    let result = client.settle_payment(&sign_vector(&client).await).await;
    assert!(
        !result.is_ok_and(|response| response.status == Finalized),
        "the second node lacks the payment"
    );
}
