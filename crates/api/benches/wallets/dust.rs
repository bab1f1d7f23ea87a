//! The dust flood: valid payments of 1 from many wallets with almost no money.

use std::{net::Ipv4Addr, time::Duration};

use futures_util::future::join_all;
use rand::seq::IndexedRandom as _;
use slotfin_crypto::WalletKey;
use slotfin_types::{
    AccountKey, MAX_EXPIRY_SLOTS, Payment, Reference,
    api::{BatchItem, PaymentStatus},
};
use tokio::time::{Instant, sleep};

use crate::{Run, http::fetch_json, payments::encode_json, spawn_at_rate};

const DUST_WALLET_COUNT: usize = 10_000;
const DUST_BALANCE: u64 = 1_000_000;
const BATCH_SIZE: usize = 200;
/// Wallets that are not funded by then do not flood.
const FUNDING_TIMEOUT: Duration = Duration::from_secs(20);

/// The status of each payment; `None` if it was refused. Each batch has another client address.
async fn submit_batch(run: &Run, name: &str, payments: &[Payment]) -> Vec<Option<PaymentStatus>> {
    let (client, body) = (Ipv4Addr::new(127, 0, 4, rand::random()), encode_json(&payments));
    let result =
        fetch_json::<Vec<BatchItem>>(run.args.proxy, client, "/v1/payments/batch", &body, 10).await;
    run.report.lock().count_result(name, &result);
    let get_status = |item| match item {
        BatchItem::Accepted(payment) => Some(payment.status),
        BatchItem::Refused(_) => None,
    };
    result.map_or(vec![None; payments.len()], |items| items.into_iter().map(get_status).collect())
}

fn sign_payment(
    run: &Run,
    sender: &WalletKey,
    recipient: AccountKey,
    amount: u64,
    lifetime_slots: u32,
) -> Payment {
    let expiry_slot = run.get_current_slot() + lifetime_slots;
    sender.sign_payment(
        &run.status.chain_id,
        recipient,
        amount,
        expiry_slot,
        Reference(rand::random()),
    )
}

/// Pays a batch of new wallets, and returns those whose payment was finalized.
async fn fund_wallets(run: &Run, batch_index: usize) -> Vec<WalletKey> {
    let wallets = Vec::from_iter((0..BATCH_SIZE).map(|_| WalletKey::derive_devnet(rand::random())));
    let payments =
        Vec::from_iter(wallets.iter().zip(batch_index * BATCH_SIZE..).map(|(wallet, index)| {
            let payer = WalletKey::derive_devnet(index as u64 % run.get_flooder_wallet_count());
            sign_payment(run, &payer, wallet.get_account(), DUST_BALANCE, 15)
        }));
    let (deadline, finalized) = (Instant::now() + FUNDING_TIMEOUT, Some(PaymentStatus::Finalized));
    loop {
        let statuses = submit_batch(run, "abuse: funding batches", &payments).await;
        if statuses.iter().all(|status| *status == finalized) || Instant::now() >= deadline {
            let funded =
                wallets.into_iter().zip(statuses).filter(|(_, status)| *status == finalized);
            return funded.map(|(wallet, _)| wallet).collect();
        }
        sleep(Duration::from_millis(500)).await;
    }
}

pub async fn flood_with_dust(run: &'static Run, end: Instant) {
    let start = Instant::now();
    let batches =
        (0..DUST_WALLET_COUNT / BATCH_SIZE).map(|index| tokio::spawn(fund_wallets(run, index)));
    let wallets = &*Vec::from_iter(join_all(batches).await.into_iter().flatten().flatten()).leak();
    println!("0.1% of the money funded {} new accounts in {:.1?}", wallets.len(), start.elapsed());
    let send_batch = |_| async move {
        let is_to_new_accounts = rand::random();
        let sign_dust = |_| {
            let (sender, peer) =
                (wallets.choose(&mut rand::rng())?, wallets.choose(&mut rand::rng())?);
            let recipient =
                if is_to_new_accounts { AccountKey(rand::random()) } else { peer.get_account() };
            Some(sign_payment(run, sender, recipient, 1, MAX_EXPIRY_SLOTS as u32 - 2))
        };
        let payments: Vec<_> = (0..BATCH_SIZE).filter_map(sign_dust).collect();
        let statuses = submit_batch(run, "abuse: dust batches", &payments).await;
        let name = if is_to_new_accounts {
            "abuse: dust to new accounts"
        } else {
            "abuse: dust between dust wallets"
        };
        let admitted_count = statuses.iter().flatten().count();
        let mut report = run.report.lock();
        report.add_count(name, "admitted", admitted_count);
        report.add_count(name, "refused", statuses.len() - admitted_count);
    };
    spawn_at_rate(f64::from(run.args.dust_tps) / BATCH_SIZE as f64, end, send_batch).await;
}
