//! The cost of the account index, and the time of a page, on a chain of 12,000 payments a block.
//!
//! `cargo bench -p slotfin-account-index -- [BLOCK_COUNT]`. A block takes about 3 MB in `TMPDIR`.
#![allow(clippy::unwrap_used, reason = "a benchmark fails by panicking")]

#[path = "../tests/support/mod.rs"]
mod support;

use std::{collections::HashMap, time::Instant};

use slotfin_types::{
    Height,
    statement::{Order, PageRequest},
};
use support::{TestChain, create_account};

const BLOCK_PAYMENT_COUNT: u32 = 12_000;
const ACCOUNT_COUNT: u64 = 2_000_000;

fn main() {
    let block_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(900);
    let mut chain = TestChain::new(1, ACCOUNT_COUNT);
    // From the busiest account to idle ones.
    let ranks = (0..1_000).map(|step| (ACCOUNT_COUNT as f64).powf(f64::from(step) / 1e3) as u64);
    let mut amounts: HashMap<_, Vec<u64>> =
        ranks.map(|rank| (create_account(rank), Vec::new())).collect();
    for _ in 0..block_count {
        for payment in &chain.finalize_block(BLOCK_PAYMENT_COUNT).payments {
            let other_account = Some(payment.recipient).filter(|key| *key != payment.sender);
            for account in other_account.into_iter().chain([payment.sender]) {
                amounts.entry(account).and_modify(|amounts| amounts.push(payment.amount));
            }
        }
    }

    let (index, start) = (chain.create_index(), Instant::now());
    while index.index_next_block().unwrap() {}
    let payment_count = block_count * u64::from(BLOCK_PAYMENT_COUNT);
    let files = walkdir::WalkDir::new(chain.get_index_directory()).into_iter().flatten();
    let index_bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    println!(
        "indexed {payment_count} payments at {:.0} a second, {} bytes each",
        payment_count as f64 / start.elapsed().as_secs_f64(),
        index_bytes / payment_count
    );

    for (order, limit) in
        [(Order::Ascending, 100), (Order::Descending, 100), (Order::Ascending, 1_000)]
    {
        let mut durations = Vec::new();
        for (&account, amounts) in &amounts {
            let (positions, start) =
                (Height(1).into()..Height(block_count + 1).into(), Instant::now());
            let page = index.read_page(&PageRequest { account, positions, order, limit }).unwrap();
            durations.push(start.elapsed());
            let actual = page.payments.iter().map(|included| &included.payment.amount);
            match order {
                Order::Ascending => assert!(actual.eq(amounts.iter().take(limit))),
                Order::Descending => assert!(actual.eq(amounts.iter().rev().take(limit))),
            }
        }
        durations.sort();
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
        println!("{order:?}, limit {limit}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
    }
}
