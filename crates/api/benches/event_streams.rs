//! Measures the time from a new finalized tip until every event stream has received its event,
//! over loopback sockets. It needs about 10,100 file descriptors (`ulimit -n`).

#![expect(clippy::unwrap_used, reason = "a benchmark fails by panicking")]

#[path = "../tests/http/fake_node.rs"]
mod fake_node;

use std::{
    net::TcpListener,
    sync::Arc,
    time::{Duration, Instant},
};

use fake_node::{FakeNode, create_account, create_payment};
use futures_util::future::try_join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::{Client, Response};
use slotfin_api::{ApiConfig, ApiServer, ThreadHooks};
use slotfin_types::Payment;

const BLOCK_COUNT: usize = 7;
const WALLET_COUNT: f64 = 2e6;

/// Recipients are log-uniform, which is Zipf's law with exponent 1.
fn generate_payments(rng: &mut ChaCha8Rng, payment_count: usize) -> Vec<Payment> {
    let generate_payment = |_| {
        create_payment(rng.random_range(1..100_000), WALLET_COUNT.powf(rng.random()) as u64 - 1)
    };
    (0..payment_count).map(generate_payment).collect()
}

async fn read_event(mut stream: Response) -> Response {
    let mut last_bytes = Vec::new();
    while !last_bytes.ends_with(b"}\n\n") {
        let chunk = stream.chunk().await.unwrap().unwrap();
        last_bytes.extend_from_slice(&chunk[chunk.len().saturating_sub(3)..]);
    }
    stream
}

async fn measure_delivery(
    payment_count: usize,
    stream_count: u64,
    is_filtered: bool,
) -> Vec<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/v1/events", listener.local_addr().unwrap());
    let node = Arc::new(FakeNode::new());
    let _server =
        ApiServer::start(ApiConfig::default(), listener, node.clone(), ThreadHooks::default())
            .unwrap();
    let client = Client::builder().no_proxy().build().unwrap();
    let mut streams = Vec::new();
    for index in 0..stream_count {
        let query = [("recipient", is_filtered.then(|| create_account(index)))];
        streams
            .push(client.get(&url).query(&query).send().await.unwrap().error_for_status().unwrap());
    }
    let (mut rng, mut durations) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
    for _ in 0..BLOCK_COUNT {
        let readers: Vec<_> = streams.into_iter().map(read_event).map(tokio::spawn).collect();
        node.finalize_block(generate_payments(&mut rng, payment_count));
        let start = Instant::now();
        streams = try_join_all(readers).await.unwrap();
        durations.push(start.elapsed());
    }
    durations.sort();
    durations
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    for payment_count in [12_000, 36_000, 260_000] {
        for (stream_count, is_filtered) in [(1, false), (8, false), (1, true), (5_000, true)] {
            let durations = measure_delivery(payment_count, stream_count, is_filtered).await;
            println!(
                "{payment_count:>6} payments, {stream_count:>4} streams, filtered {is_filtered:<5}: \
                 median {:.1?}, worst {:.1?}",
                durations[BLOCK_COUNT / 2],
                durations[BLOCK_COUNT - 1],
            );
        }
    }
}
