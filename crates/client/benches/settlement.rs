//! Settles 10,000 payments of one payer on a running devnet, and reads that payer's statement.
//!
//! The arguments are node URLs. A run starts in each quarter of a slot, because the wait for the
//! next block is most of its time.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures_util::future::try_join_all;
use slotfin_client::{Client, ClientOptions, StatementQuery, WalletKey};
use slotfin_types::{Reference, api::PaymentStatus};

const PAYMENT_COUNT: usize = 10_000;

async fn measure_settlement(
    client: &Client,
    payer: &WalletKey,
    slot_quarter: u64,
    uses_single_calls: bool,
) -> anyhow::Result<Duration> {
    let recipients: Vec<_> =
        (0..PAYMENT_COUNT).map(|_| WalletKey::generate().get_account()).collect();
    let status = client.get_node_status().await?;
    let slot_ms = status.slot_duration_ms;
    let offset_ms = (status.time_ms - status.genesis_time_ms) % slot_ms;
    tokio::time::sleep(Duration::from_millis(
        (slot_ms + slot_quarter * slot_ms / 4 - offset_ms) % slot_ms,
    ))
    .await;

    let (start, mut payments) = (Instant::now(), Vec::new());
    for recipient in recipients {
        payments.push(client.sign_payment(payer, recipient, 1, Reference(rand::random())).await?);
    }
    let results = if uses_single_calls {
        let tasks = payments.iter().map(|&signed| {
            let client = client.clone();
            tokio::spawn(async move { client.settle_payment(&signed).await })
        });
        try_join_all(tasks).await?
    } else {
        client.settle_payments(&payments).await
    };
    for (signed, result) in payments.iter().zip(results) {
        let response = result?;
        ensure!((response.id, response.status) == (signed.id, PaymentStatus::Finalized));
    }
    Ok(start.elapsed())
}

async fn measure_statement(client: &Client, payer: &WalletKey) -> anyhow::Result<()> {
    let (mut query, mut durations, mut payment_count) = (StatementQuery::default(), Vec::new(), 0);
    while durations.is_empty() || query.cursor.is_some() {
        let start = Instant::now();
        let page = client.list_account_payments(payer.get_account(), &query).await?;
        durations.push(start.elapsed());
        payment_count += page.payments.len();
        query.cursor = page.next_cursor;
    }
    ensure!(payment_count == 8 * PAYMENT_COUNT + 1, "the statement has {payment_count} payments");
    durations.sort();
    let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!("statement, {} pages over HTTP: p50 {p50:.2?}, p99 {p99:.2?}", durations.len());
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let urls = std::env::args().skip(1).filter(|argument| argument != "--bench");
    let (client, payer) = (Client::new(urls, ClientOptions::default())?, WalletKey::generate());
    let funding = client
        .sign_payment(
            &WalletKey::derive_devnet(0),
            payer.get_account(),
            1 << 20,
            Reference::default(),
        )
        .await?;
    client.settle_payment(&funding).await?;
    for (name, uses_single_calls) in [("settle_payments", false), ("settle_payment", true)] {
        let mut durations = Vec::new();
        for slot_quarter in 0..4 {
            durations
                .push(measure_settlement(&client, &payer, slot_quarter, uses_single_calls).await?);
        }
        println!("Rust {name}, {PAYMENT_COUNT} payments with signing: {durations:.2?}");
    }
    measure_statement(&client, &payer).await
}
