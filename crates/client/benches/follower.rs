//! The time that a follower takes for one block, from a mock node that has its JSON ready.

use std::time::Instant;

use axum::{Json, Router, routing::get};
use bytes::Bytes;
use serde_json::json;
use slotfin_client::{Client, ClientOptions};
use slotfin_types::{
    AccountKey, Hash, Height, PaymentId, Reference,
    api::{BlockPayment, BlockResponse, PaymentStatus},
};

fn create_block(payment_count: u32) -> anyhow::Result<BlockResponse> {
    let create_payment = |expiry_slot| BlockPayment {
        id: PaymentId(rand::random()),
        sender: AccountKey(rand::random()),
        recipient: AccountKey::default(),
        amount: rand::random_range(1..100_000),
        expiry_slot,
        reference: Reference(rand::random()),
        status: PaymentStatus::Finalized,
        reason: None,
        decline_code: None,
        operation_index: None,
        kind: None,
        transaction_id: None,
    };
    let root = Hash::default();
    let header = json!({
        "height": 1, "slot": 1, "root": root, "parent_root": root, "proposer": 0,
        "payment_count": payment_count,
    });
    let payments = Some((0..payment_count).map(create_payment).collect());
    Ok(BlockResponse { payments, ..serde_json::from_value(header)? })
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let tip = json!({ "checkpoint_slot": 0, "slot": 0, "height": 0, "root": Hash::default() });
    let status = json!({
        "chain_id": Hash::default(), "genesis_time_ms": 0, "slot_duration_ms": 4000,
        "validator_count": 1, "node_count": 1, "prover_profile": "test", "time_ms": 0,
        "current_slot": 0, "sync_state": "ready", "head": tip, "justified": tip, "finalized": tip,
        "live_stake": "1", "total_stake": "1", "clock_offset_ms": 0,
    });
    for payment_count in [12_000, 100_000, 262_144] {
        let block = create_block(payment_count)?;
        let event = format!("event: finalized_block\ndata: {}\n\n", serde_json::to_string(&block)?);
        let router = Router::new()
            .route("/v1/status", get(Json(status.clone())))
            .route("/v1/events", get(Bytes::from(event)));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let client = Client::new([listener.local_addr()?.to_string()], ClientOptions::default())?;
        tokio::spawn(axum::serve(listener, router).into_future());
        let start = Instant::now();
        let received =
            client.follow_payments(AccountKey::default(), Height(1)).receive_block().await?;
        println!("Rust follower, {payment_count} payments: {:.2?}", start.elapsed());
        anyhow::ensure!(received == block, "the received block differs from the sent one");
    }
    Ok(())
}
