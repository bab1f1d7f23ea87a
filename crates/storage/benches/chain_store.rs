//! Stores blocks of new payments back to back, and checks 200,000 look-ups and 36,000 receipts
//! after each.
//!
//! `cargo bench -p slotfin-storage --bench chain_store -- [PAYMENTS [BLOCKS [LIFETIME_SLOTS [PERIOD]]]]`
//!
//! One payment in `PERIOD` (10) expires at any allowed slot, and the rest `LIFETIME_SLOTS` after
//! their block or one slot earlier. Half of the look-ups are for absent ids; recent blocks get the most.

use std::{
    collections::BTreeMap,
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotfin_storage::*;
use slotfin_types::*;

type BenchResult<T> = Result<T, Box<dyn Error>>;

/// 50,000 a second.
const LOOKUPS_PER_BLOCK: usize = 200_000;

/// 9,000 a second.
const RECEIPTS_PER_BLOCK: usize = 36_000;

struct Workload {
    spec: ChainSpec,
    payment_count: u32,
    block_count: u32,
    lifetime_slots: u32,
    spread_period: u32,
}

/// An id, and its height and index if a block holds it.
type Query = (PaymentId, Option<(Height, u32)>);

impl Workload {
    fn from_arguments() -> BenchResult<Self> {
        let mut values = [260_000, 100, 15, 10];
        let arguments = std::env::args().skip(1).filter(|argument| argument != "--bench");
        for (value, argument) in values.iter_mut().zip(arguments) {
            *value = argument.parse::<std::num::NonZeroU32>()?.get();
        }
        let [payment_count, block_count, lifetime_slots, spread_period] = values;
        let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)]))?;
        Ok(Self { spec, payment_count, block_count, lifetime_slots, spread_period })
    }

    /// The payment is in the block at `height` if `index` is below `payment_count`.
    fn make_payment(&self, height: u32, index: u32) -> Payment {
        let lifetime = match index % self.spread_period {
            0 => index / self.spread_period % (MAX_EXPIRY_SLOTS as u32 + 1),
            _ => self.lifetime_slots - index % 2,
        };
        let amount = u64::from(height) << 32 | u64::from(index);
        Payment { amount, expiry_slot: height + lifetime, ..Payment::default() }
    }

    fn make_block(&self, parent: &BlockHeader) -> Block {
        let header = BlockHeader {
            slot: parent.slot + 1,
            height: parent.height + 1,
            parent_root: parent.compute_root(),
            payment_count: self.payment_count,
            ..BlockHeader::default()
        };
        let payments =
            (0..self.payment_count).map(|index| self.make_payment(header.height.0 as u32, index));
        let mut block = Block {
            change: None,
            header,
            payments: payments.collect(),
            outcomes: vec![Outcome::Paid; self.payment_count as usize],
        };
        block.header.payments_root = merkle::compute_root(block.compute_leaves());
        block
    }

    fn make_query(&self, random: &mut ChaCha8Rng, tip_height: u32) -> Query {
        let age = f64::from(tip_height.min(100)).powf(random.random()) as u32 - 1;
        let (height, index) = (tip_height - age, random.random_range(0..2 * self.payment_count));
        let id = self.make_payment(height, index).compute_id(&self.spec.chain_id);
        (id, (index < self.payment_count).then_some((Height(height.into()), index)))
    }
}

/// A certificate with the size of a confirm round's: 16 proofs over 4,096 validators.
fn certify_block(header: &BlockHeader) -> CertifiedCheckpoint {
    let checkpoint = Checkpoint { round: header.slot.to_vote_round(), root: header.compute_root() };
    let make_partial = |index: usize| PartialCertificate {
        vote: Vote { source: checkpoint, target: checkpoint },
        signers: (256 * index..256 * (index + 1)).collect(),
        signatures: Signatures::Proof(Proof {
            depth: 0,
            signature: BlsSignature::default(),
            repeats: Vec::new(),
        }),
    };
    let certificate = Arc::new(Certificate { pieces: (0..16).map(make_partial).collect() });
    CertifiedCheckpoint { checkpoint, certificate }
}

/// The number after `prefix` in the file at `path`.
fn read_counter(path: &str, prefix: &str) -> BenchResult<u64> {
    let text = std::fs::read_to_string(path)?;
    let value = text.lines().find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next());
    Ok(value.ok_or_else(|| format!("{path} has no {prefix}"))?.parse()?)
}

fn read_thread_cpu_time() -> BenchResult<Duration> {
    // The kernel updates the counter when the thread enters the scheduler.
    std::thread::yield_now();
    read_counter("/proc/thread-self/schedstat", "").map(Duration::from_nanos)
}

/// For each operation, its wall times and its total CPU time.
#[derive(Default)]
struct Timings(BTreeMap<&'static str, (Vec<Duration>, Duration)>);

impl Timings {
    fn measure_call<T>(
        &mut self,
        name: &'static str,
        call: impl FnOnce() -> BenchResult<T>,
    ) -> BenchResult<T> {
        let (cpu_start, wall_start) = (read_thread_cpu_time()?, Instant::now());
        let output = call()?;
        let (wall_times, cpu_time) = self.0.entry(name).or_default();
        wall_times.push(wall_start.elapsed());
        *cpu_time += read_thread_cpu_time()? - cpu_start;
        Ok(output)
    }

    fn print_summary(self) {
        for (name, (mut wall_times, cpu_time)) in self.0 {
            wall_times.sort();
            let count = wall_times.len();
            let (median, max, cpu) =
                (wall_times[count / 2], wall_times[count - 1], cpu_time / count as u32);
            println!("{name:16} p50 {median:>9.2?}  max {max:>9.2?}  mean CPU {cpu:>9.2?}");
        }
    }
}

fn check_queries(reader: &ChainReader, queries: &[Query]) -> BenchResult<()> {
    for (id, expected) in queries {
        let found = match reader.find_payment(id)? {
            PaymentLookup::Included(location) => Some((location.height, location.index)),
            PaymentLookup::Expired | PaymentLookup::Undecided => None,
        };
        assert_eq!(found, *expected, "payment {id}");
    }
    Ok(())
}

/// Reads what the receipts of the first `receipt_count` included payments of `queries` need.
fn check_receipts(
    reader: &ChainReader,
    prover: &InclusionProver,
    queries: &[Query],
    receipt_count: usize,
) -> BenchResult<()> {
    for (id, expected) in queries.iter().filter(|query| query.1.is_some()).take(receipt_count) {
        let PaymentLookup::Included(PaymentLocation { height, .. }) = reader.find_payment(id)?
        else {
            return Err(format!("payment {id} is not found").into());
        };
        let proof = prover.prove_inclusion(id, height)?;
        assert_eq!(proof.map(|proof| (height, proof.payment_index)), *expected);
        reader.find_proof(height)?;
    }
    Ok(())
}

fn run_workload(workload: &Workload, directory: &DataDirectory) -> BenchResult<Timings> {
    let (mut store, _) = ChainStore::open(directory)?;
    let mut watermarks = WatermarkFile::open(directory)?;
    let mut intake = IntakeLog::open(directory, Slot(0), drop)?;
    let (reader, mut timings) = (store.get_reader(), Timings::default());
    let (prover, mut random) = (InclusionProver::new(reader.clone()), ChaCha8Rng::seed_from_u64(1));
    let mut make_queries = |count, tip_height| -> Vec<Query> {
        (0..count).map(|_| workload.make_query(&mut random, tip_height)).collect()
    };
    for height in 1..=workload.block_count {
        let block = workload.make_block(&reader.get_tip());
        let certified = certify_block(&block.header);
        timings.measure_call("stage_block", || Ok(store.stage_block(&block)?))?;
        timings.measure_call("save watermarks", || Ok(watermarks.save(Watermarks::default())?))?;
        timings.measure_call("save_lock", || Ok(store.save_lock(&certified, &[])?))?;
        timings.measure_call("finalize", || Ok(store.finalize(&certified, &[])?))?;
        timings.measure_call("intake of 100", || {
            Ok(intake.append(&[Payment::default(); 100], &[])?)
        })?;
        let queries = make_queries(LOOKUPS_PER_BLOCK, height);
        timings.measure_call("200,000 look-ups", || check_queries(&reader, &queries))?;
        let first_query = [(
            block.payments[0].compute_id(&workload.spec.chain_id),
            Some((block.header.height, 0)),
        )];
        timings
            .measure_call("first receipt", || check_receipts(&reader, &prover, &first_query, 1))?;
        timings.measure_call("36,000 receipts", || {
            check_receipts(&reader, &prover, &queries, RECEIPTS_PER_BLOCK)
        })?;
    }
    let queries = make_queries(1_000, workload.block_count.div_ceil(2));
    timings.measure_call("1,000 old ids", || check_queries(&reader, &queries))?;
    // From 410 blocks on, all blocks that may hold such an id are below the 256 cached ones.
    let old_heights = 140..workload.block_count.saturating_sub(270);
    if !old_heights.is_empty() {
        let make_absent_query = |index: u32| {
            let height = old_heights.start + index * 7_919 % old_heights.len() as u32;
            let payment = Payment { amount: index.into(), ..workload.make_payment(height, 1) };
            (payment.compute_id(&workload.spec.chain_id), None)
        };
        let queries = Vec::from_iter((0..1_000).map(make_absent_query));
        timings.measure_call("1,000 old absent", || check_queries(&reader, &queries))?;
    }
    drop(store);
    timings.measure_call("open", || Ok(ChainStore::open(directory)?))?;
    Ok(timings)
}

fn main() -> BenchResult<()> {
    let workload = Workload::from_arguments()?;
    let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let directory = DataDirectory::open(Arc::new(RealDisk::new(root.path())), &workload.spec)?;
    run_workload(&workload, &directory)?.print_summary();
    let payment_count = u64::from(workload.payment_count) * u64::from(workload.block_count);
    let written_bytes = read_counter("/proc/self/io", "wchar:")? / payment_count;
    let peak_mib = read_counter("/proc/self/status", "VmHWM:")? / 1024;
    println!("{written_bytes} bytes written per payment, peak RSS {peak_mib} MiB");
    Ok(())
}
