//! Compares TCP and QUIC under a node's traffic: proofs in bursts, batches, probes and a bulk sync.
//! Run one process with `--serve` and one without, with the same transport options.

mod endpoint;

use std::{
    collections::BTreeMap,
    sync::{LazyLock, mpsc::Sender},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use clap::Parser;
use endpoint::{Input, Output, STREAM_COUNT};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
    time::sleep,
};

const PROOF_BYTES: u64 = 230 << 10;
const BATCH_BYTES: u64 = 3 << 10;
const BULK_BYTES: u64 = 256 << 10;
/// Message kinds. The first four are also stream indices.
const PROBE: usize = 0;
const PROOF: usize = 1;
const BATCH: usize = 2;
const BULK: usize = 3;
const KEEPALIVE: usize = 4;

#[derive(Parser)]
struct Arguments {
    /// The address to listen on or to connect to.
    address: String,
    /// Receive instead of sending.
    #[arg(long)]
    serve: bool,
    /// Use QUIC instead of TCP.
    #[arg(long)]
    quic: bool,
    /// The congestion control algorithm.
    #[arg(long, default_value = "bbr")]
    congestion: String,
    /// The lower bound of the congestion window, for QUIC with CUBIC.
    #[arg(long, default_value_t = 0)]
    min_window_kib: u64,
    /// Send a keepalive on the proof stream every 100 ms.
    #[arg(long)]
    keepalive: bool,
    /// Send batches on the proof stream.
    #[arg(long)]
    shared: bool,
    /// Split each proof over all four streams.
    #[arg(long)]
    striped: bool,
    /// Saturate the first peer's sync stream.
    #[arg(long)]
    bulk: bool,
    /// The number of connected peers. The first 15 receive proofs and batches.
    #[arg(long, default_value_t = 15)]
    peers: usize,
    /// The duration of the measurement.
    #[arg(long, default_value_t = 24)]
    seconds: u64,
    /// The time between bursts.
    #[arg(long, default_value_t = 4000)]
    period_ms: u64,
    /// The offset of bursts from a multiple of the period in Unix time.
    #[arg(long, default_value_t = 0)]
    phase_ms: u64,
}

/// A message's header. The receiver returns it with the last two fields set.
#[derive(Clone, Copy, Default)]
struct Header {
    kind: usize,
    byte_count: u64,
    sent_us: u64,
    received_us: u64,
    receiver_cpu_us: u64,
}

impl Header {
    async fn read_from(input: &mut Input) -> Result<Self> {
        let mut bytes = [[0; 8]; 5];
        input.read_exact(bytes.as_flattened_mut()).await?;
        let [kind, byte_count, sent_us, received_us, receiver_cpu_us] =
            bytes.map(u64::from_le_bytes);
        Ok(Self { kind: kind as usize, byte_count, sent_us, received_us, receiver_cpu_us })
    }

    async fn write_to(self, output: &mut Output, body_bytes: u64) -> Result<()> {
        let fields = [
            self.kind as u64,
            self.byte_count,
            self.sent_us,
            self.received_us,
            self.receiver_cpu_us,
        ];
        let mut bytes = fields.map(u64::to_le_bytes).concat();
        bytes.resize(bytes.len() + body_bytes as usize, 0);
        output.write_all(&bytes).await?;
        Ok(output.flush().await?)
    }
}

struct Sample {
    peer: usize,
    header: Header,
    answered_us: u64,
}

fn get_unix_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn get_cpu_us() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    (time.tv_sec * 1_000_000 + time.tv_nsec / 1000) as u64
}

async fn answer_messages(mut input: Input, mut output: Output) -> Result<()> {
    loop {
        let header = Header::read_from(&mut input).await?;
        anyhow::ensure!(header.byte_count <= BULK_BYTES, "byte_count exceeds {BULK_BYTES}");
        input.read_exact(&mut vec![0; header.byte_count as usize]).await?;
        let answer = Header { received_us: get_unix_us(), receiver_cpu_us: get_cpu_us(), ..header };
        answer.write_to(&mut output, 0).await?;
    }
}

async fn collect_answers(peer: usize, mut input: Input, samples: Sender<Sample>) -> Result<()> {
    loop {
        let header = Header::read_from(&mut input).await?;
        samples.send(Sample { peer, header, answered_us: get_unix_us() })?;
    }
}

fn spawn_writer(mut output: Output) -> mpsc::Sender<Header> {
    let (sender, mut receiver) = mpsc::channel::<Header>(8);
    tokio::spawn(async move {
        while let Some(header) = receiver.recv().await {
            header.write_to(&mut output, header.byte_count).await?;
        }
        anyhow::Ok(())
    });
    sender
}

/// Sends `byte_count` bytes, split over `queues`, every `period_ms`, or continuously if it is 0.
async fn send_messages(
    queues: Vec<mpsc::Sender<Header>>,
    kind: usize,
    byte_count: u64,
    period_ms: u64,
    phase_ms: u64,
    end_us: u64,
) -> Result<usize> {
    let mut proof_count = 0;
    loop {
        if let Some(elapsed_us) = (get_unix_us() - phase_ms * 1000).checked_rem(period_ms * 1000) {
            sleep(Duration::from_micros(period_ms * 1000 - elapsed_us)).await;
        }
        let (sent_us, byte_count) = (get_unix_us(), byte_count / queues.len() as u64);
        if sent_us > end_us {
            return Ok(proof_count);
        }
        for queue in &queues {
            queue.send(Header { kind, byte_count, sent_us, ..Header::default() }).await?;
        }
        proof_count += usize::from(kind == PROOF);
    }
}

fn print_report(
    samples: &[Sample],
    proof_count: usize,
    start_us: u64,
    end_us: u64,
    cpu_us: u64,
) -> Result<()> {
    let get_round_trip_us = |sample: &&Sample| sample.answered_us - sample.header.sent_us;
    let get_delay_us =
        |sample: &Sample| sample.header.received_us as i64 - sample.header.sent_us as i64;
    // The exchange with the shortest round trip gives the offset between the two clocks.
    let fastest = samples.iter().min_by_key(get_round_trip_us).context("no answer received")?;
    let offset_us = get_delay_us(fastest) - get_round_trip_us(&fastest) as i64 / 2;
    print!("rtt_ms={} sent={proof_count}", get_round_trip_us(&fastest) / 1000);
    for (name, kind) in [("proof", PROOF), ("batch", BATCH)] {
        let mut delays = BTreeMap::new();
        for sample in samples.iter().filter(|sample| sample.header.kind == kind) {
            let delay_ms = delays.entry((sample.header.sent_us, sample.peer)).or_insert(0);
            *delay_ms = ((get_delay_us(sample) - offset_us) / 1000).max(*delay_ms);
        }
        // The first burst starts from the initial window in every variant.
        let mut sorted: Vec<_> = delays.values().skip(15).collect();
        sorted.sort();
        let percentiles = [50, 90, 99]
            .map(|percent| sorted.get(sorted.len() * percent / 100).map_or(-1, |ms| **ms));
        print!(" {name}s={} p50/90/99_ms={percentiles:?}", delays.len());
    }
    let headers = samples.iter().map(|sample| sample.header);
    let bulk_bytes: u64 = samples
        .iter()
        .filter(|sample| sample.header.kind == BULK && sample.answered_us < end_us)
        .map(|sample| sample.header.byte_count)
        .sum();
    let total_bytes = headers.clone().map(|header| header.byte_count).sum::<u64>() as f64;
    let cpu_times = headers.map(|header| header.receiver_cpu_us);
    let receiver_cpu_us = cpu_times.clone().max().unwrap_or(0) - cpu_times.min().unwrap_or(0);
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!(
        " bulk_mbit_s={} cpu_ns_per_byte={:.1}+{:.1} rss_kib={} descriptors={}",
        bulk_bytes * 8 / (end_us - start_us),
        cpu_us as f64 * 1000.0 / total_bytes,
        receiver_cpu_us as f64 * 1000.0 / total_bytes,
        status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap_or("?"),
        std::fs::read_dir("/proc/self/fd")?.count(),
    );
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    static ARGUMENTS: LazyLock<Arguments> = LazyLock::new(Arguments::parse);
    let arguments = &*ARGUMENTS;
    let address = tokio::net::lookup_host(&arguments.address)
        .await?
        .next()
        .context("address does not resolve")?;
    if arguments.serve {
        return endpoint::serve_peers(arguments, address).await;
    }
    let peers = endpoint::connect_peers(arguments, address).await?;
    let (start_us, start_cpu_us) = (get_unix_us(), get_cpu_us());
    let end_us = start_us + arguments.seconds * 1_000_000;
    let (sample_sender, samples) = std::sync::mpsc::channel();
    let (mut proof_tasks, mut open_queues) = (Vec::new(), Vec::new());
    for (peer, streams) in peers.into_iter().enumerate() {
        let mut queues = Vec::new();
        for (input, output) in streams {
            tokio::spawn(collect_answers(peer, input, sample_sender.clone()));
            queues.push(spawn_writer(output));
        }
        let spawn_sender =
            |streams: std::ops::RangeInclusive<usize>, kind, byte_count, period_ms, phase_ms| {
                tokio::spawn(send_messages(
                    queues[streams].to_vec(),
                    kind,
                    byte_count,
                    period_ms,
                    phase_ms,
                    end_us,
                ))
            };
        spawn_sender(PROBE..=PROBE, PROBE, 100, 1000, peer as u64 * 67);
        if peer < 15 {
            let streams = if arguments.striped { 0..=STREAM_COUNT - 1 } else { PROOF..=PROOF };
            proof_tasks.push(spawn_sender(
                streams,
                PROOF,
                PROOF_BYTES,
                arguments.period_ms,
                arguments.phase_ms,
            ));
            let stream = if arguments.shared { PROOF } else { BATCH };
            spawn_sender(stream..=stream, BATCH, BATCH_BYTES, 100, arguments.phase_ms / 40);
            if arguments.keepalive {
                spawn_sender(PROOF..=PROOF, KEEPALIVE, 0, 100, 0);
            }
        }
        if peer == 0 && arguments.bulk {
            spawn_sender(BULK..=BULK, BULK, BULK_BYTES, 0, 0);
        }
        open_queues.push(queues);
    }
    sleep(Duration::from_secs(arguments.seconds) + Duration::from_millis(arguments.period_ms))
        .await;
    let mut proof_count = 0;
    for task in proof_tasks {
        proof_count += task.await??;
    }
    let samples: Vec<_> = samples.try_iter().collect();
    print_report(&samples, proof_count, start_us, end_us, get_cpu_us() - start_cpu_us)
}
