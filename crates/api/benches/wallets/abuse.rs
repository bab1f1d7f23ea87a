//! Requests that aim to exhaust the node's connections, memory or CPU.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use bytes::Bytes;
use futures_util::FutureExt as _;
use serde::de::IgnoredAny;
use slotfin_types::PaymentId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Run,
    dust::flood_with_dust,
    http::{Connection, fetch_json},
    payments::encode_json,
    spawn_at_rate,
};

const ABANDONED_WAITS_PER_S: f64 = 8_300.0;
const INVENTED_WAIT_COUNT: u32 = 12_000;
/// The most that fit the limit of a small body.
const IDS_PER_WAIT: usize = 120;
const MALFORMED_CONNECTION_COUNT: usize = 40;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Abuse {
    /// Every 20 s, 16,600 waits within 2 s that are abandoned; at the proxy and the node in turn
    Abandoned,
    /// 12,000 requests that each wait for 120 invented ids
    Invented,
    /// 40 connections, half of them to the node, that each send 1 MB of 0x7F twice a second
    Malformed,
    /// 0.1% of the money funds 10,000 wallets, which pay new accounts and each other
    Dust,
}

impl Abuse {
    pub async fn run_until(self, run: &'static Run, end: Instant) {
        let spawn_task = |task| drop(tokio::spawn(timeout_at(end, task)));
        match self {
            Self::Abandoned => spawn_task(abandon_waits(run).boxed()),
            Self::Invented => (0..INVENTED_WAIT_COUNT)
                .for_each(|_| spawn_task(wait_for_invented_ids(run).boxed())),
            Self::Malformed => (0..MALFORMED_CONNECTION_COUNT)
                .for_each(|index| spawn_task(send_malformed_bodies(run, index).boxed())),
            Self::Dust => flood_with_dust(run, end).await,
        }
    }
}

/// Any of the last 130 blocks could hold it.
fn invent_id(run: &Run) -> PaymentId {
    let mut id = PaymentId(rand::random());
    id.0[..4].copy_from_slice(&(run.get_current_slot() + 20).to_be_bytes());
    id
}

async fn abandon_waits(run: &'static Run) {
    // Closed connections keep their ports for a minute, so each round has another address.
    for (round, server) in
        (0..=u8::MAX).cycle().zip([run.args.proxy, run.args.node].into_iter().cycle())
    {
        let abandon_wait = |_| async move {
            let path = format!("/v1/payments/{}?wait_ms=120000", invent_id(run));
            let result =
                fetch_json::<IgnoredAny>(server, Ipv4Addr::new(127, 0, 1, round), &path, &[], 2)
                    .await;
            run.report.lock().count_result("abuse: abandoned waits", &result);
        };
        spawn_at_rate(ABANDONED_WAITS_PER_S, Instant::now() + Duration::from_secs(2), abandon_wait)
            .await;
        sleep(Duration::from_secs(18)).await;
    }
}

/// Repeats a request at most once in `period`, on one connection for as long as that works.
async fn repeat_request(
    run: &Run,
    name: &str,
    (server, client): (SocketAddr, Ipv4Addr),
    period: Duration,
    path: &str,
    create_body: impl Fn() -> Bytes,
) {
    loop {
        let Ok(mut connection) = Connection::open(server, client).await else {
            sleep(period).await;
            continue;
        };
        loop {
            let delay = sleep(period);
            let result = connection.fetch_json::<IgnoredAny>(path, &create_body()).await;
            run.report.lock().count_result(name, &result);
            if result.is_err_and(|error| !error.to_string().starts_with("status")) {
                break;
            }
            delay.await;
        }
    }
}

async fn wait_for_invented_ids(run: &Run) {
    sleep(Duration::from_secs(10).mul_f64(rand::random())).await;
    let create_body =
        || encode_json(&Vec::from_iter((0..IDS_PER_WAIT).map(|_| invent_id(run)))).into();
    let (route, path) =
        ((run.args.proxy, Ipv4Addr::new(127, 0, 2, 1)), "/v1/payments/statuses?wait_ms=120000");
    repeat_request(run, "abuse: invented ids", route, Duration::from_secs(1), path, create_body)
        .await;
}

async fn send_malformed_bodies(run: &Run, index: usize) {
    let (body, period) =
        (Bytes::from(format!("\"{}\"", "\x7f".repeat(1_000_000))), Duration::from_millis(500));
    sleep(period.mul_f64(rand::random())).await;
    let route = ([run.args.proxy, run.args.node][index % 2], Ipv4Addr::new(127, 0, 3, 1));
    repeat_request(run, "abuse: malformed bodies", route, period, "/v1/payments/batch", || {
        body.clone()
    })
    .await;
}
