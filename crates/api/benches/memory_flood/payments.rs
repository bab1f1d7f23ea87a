//! The two open-loop loads. Both send their batches to the nodes in turn.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::Rng as _;
use serde::Deserialize;
use slotfin_crypto::WalletKey;
use slotfin_types::{AccountKey, Hash, MAX_EXPIRY_SLOTS, Payment, Reference};

use crate::{Run, merchant::get_merchant_account};

/// 40,000 payments a second.
const FLOOD_BATCH: (usize, Duration) = (1_000, Duration::from_millis(25));
/// 3,000 payments a second. The first of each batch pays the merchant, and is timed.
const ORDINARY_BATCH: (usize, Duration) = (30, Duration::from_millis(10));
const ORDINARY_EXPIRY_SLOTS: u32 = 15;
/// Wallet 0 sends the flood, and wallet 1 is the merchant.
const ORDINARY_WALLETS: std::ops::Range<u64> = 2..100_000;
const BATCHES_PER_STATUS_QUERY: usize = 40;

#[derive(Debug, Default)]
pub struct Totals {
    flood_offered: usize,
    flood_acknowledged: usize,
    ordinary_batches: usize,
    /// Attempts in which an ordinary batch was not acknowledged whole, by cause.
    ordinary_retries: BTreeMap<String, usize>,
}

#[derive(Deserialize)]
struct BatchEntry {
    error: Option<EntryError>,
}

#[derive(Deserialize)]
struct EntryError {
    message: String,
}

/// One scheduled batch.
#[derive(Clone, Copy)]
struct Tick {
    index: usize,
    time: Instant,
    chain_id: Hash,
    slot: u32,
}

async fn schedule_batches<F: Future<Output = ()> + Send + 'static>(
    run: Arc<Run>,
    period: Duration,
    send_batch: impl Fn(Arc<Run>, Tick) -> F,
) -> anyhow::Result<()> {
    let mut interval = tokio::time::interval(period);
    loop {
        let status = run.fetch_status().await?;
        let (chain_id, slot) = (status.chain_id, status.current_slot.0 as u32);
        for index in 0..BATCHES_PER_STATUS_QUERY {
            let time = interval.tick().await.into_std();
            tokio::spawn(send_batch(run.clone(), Tick { index, time, chain_id, slot }));
        }
    }
}

/// Returns the refusals.
async fn submit_batch(
    run: &Run,
    node_index: usize,
    payments: &[Payment],
) -> reqwest::Result<Vec<EntryError>> {
    let url = format!("{}/v1/payments/batch", run.nodes[node_index % run.nodes.len()].api_url);
    let entries: Vec<BatchEntry> =
        run.client.post(url).json(payments).send().await?.error_for_status()?.json().await?;
    Ok(entries.into_iter().filter_map(|entry| entry.error).collect())
}

pub async fn send_flood(run: Arc<Run>) -> anyhow::Result<()> {
    let (batch_size, period) = FLOOD_BATCH;
    let send_batch = move |run: Arc<Run>, tick: Tick| async move {
        let sign_batch = move || {
            let (wallet, expiry_slot) =
                (WalletKey::derive_devnet(0), tick.slot + MAX_EXPIRY_SLOTS as u32);
            Vec::from_iter((0..batch_size).map(|_| {
                let recipient = AccountKey(rand::random());
                wallet.sign_payment(&tick.chain_id, recipient, 1, expiry_slot, Reference::default())
            }))
        };
        let Ok(payments) = tokio::task::spawn_blocking(sign_batch).await else { return };
        run.payments.lock().flood_offered += batch_size;
        let count = submit_batch(&run, tick.index, &payments)
            .await
            .map_or(0, |errors| batch_size - errors.len());
        run.payments.lock().flood_acknowledged += count;
    };
    schedule_batches(run, period, send_batch).await
}

pub async fn send_ordinary_payments(run: Arc<Run>) -> anyhow::Result<()> {
    let (batch_size, period) = ORDINARY_BATCH;
    let wallets = &*Vec::from_iter(ORDINARY_WALLETS.map(WalletKey::derive_devnet)).leak();
    let merchant = get_merchant_account();
    let send_batch = move |run: Arc<Run>, tick: Tick| async move {
        let draw_wallet = || &wallets[rand::rng().random_range(0..wallets.len())];
        let payments = Vec::from_iter((0..batch_size).map(|index| {
            let recipient = if index == 0 { merchant } else { draw_wallet().get_account() };
            let (expiry_slot, reference) =
                (tick.slot + ORDINARY_EXPIRY_SLOTS, Reference(rand::random()));
            draw_wallet().sign_payment(&tick.chain_id, recipient, 1, expiry_slot, reference)
        }));
        run.merchant.lock().send_times.insert(payments[0].compute_id(&tick.chain_id), tick.time);
        run.payments.lock().ordinary_batches += 1;
        for node_index in tick.index..tick.index + run.nodes.len() {
            let cause = match submit_batch(&run, node_index, &payments)
                .await
                .map(|mut errors| errors.pop())
            {
                Ok(None) => break,
                Ok(Some(error)) => error.message,
                Err(error) => error.without_url().to_string(),
            };
            *run.payments.lock().ordinary_retries.entry(cause).or_default() += 1;
        }
    };
    schedule_batches(run, period, send_batch).await
}
