//! Two other payment indexes under the same workload; select one with `INDEX=fjall|buckets`.
//! Both write the block to a file of its own and compute the ids, as `stage_block` does.

use std::{
    collections::HashMap,
    fs::File,
    io::Write,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use ssz::Encode as _;

use super::*;

/// Maps an id to `height << 32 | index`.
trait PaymentIndex {
    fn insert_block(&mut self, slot: Slot, entries: Vec<(PaymentId, u64)>) -> BenchResult<()>;
    fn find_payment(&self, id: &PaymentId) -> BenchResult<Option<u64>>;
}

struct FjallIndex(fjall::Database, fjall::Keyspace);

impl PaymentIndex for FjallIndex {
    fn insert_block(&mut self, _: Slot, mut entries: Vec<(PaymentId, u64)>) -> BenchResult<()> {
        entries.sort_unstable();
        let mut batch = self.0.batch();
        for (id, value) in entries {
            batch.insert(&self.1, id.0, value.to_le_bytes());
        }
        Ok(batch.commit()?)
    }

    fn find_payment(&self, id: &PaymentId) -> BenchResult<Option<u64>> {
        self.1.get(id.0)?.map(|value| Ok(u64::from_le_bytes((*value).try_into()?))).transpose()
    }
}

const ENTRY_BYTES: usize = 40;
const PAGE_ENTRY_COUNT: usize = 100;

/// A hash map for each open expiry slot, sealed into a sorted file when that slot is finalized.
struct BucketIndex {
    directory: PathBuf,
    open_buckets: BTreeMap<Slot, HashMap<PaymentId, u64>>,
    page_keys: BTreeMap<Slot, Vec<PaymentId>>,
}

impl PaymentIndex for BucketIndex {
    fn insert_block(&mut self, slot: Slot, entries: Vec<(PaymentId, u64)>) -> BenchResult<()> {
        for (id, value) in entries {
            self.open_buckets.entry(id.get_expiry_slot()).or_default().insert(id, value);
        }
        let mut sealed = Vec::from_iter(self.open_buckets.remove(&slot).unwrap_or_default());
        sealed.sort_unstable();
        self.page_keys
            .insert(slot, sealed.chunks(PAGE_ENTRY_COUNT).map(|page| page[0].0).collect());
        write_file(&self.directory.join(format!("{slot}.run")), &sealed.as_ssz_bytes())
    }

    fn find_payment(&self, id: &PaymentId) -> BenchResult<Option<u64>> {
        let slot = id.get_expiry_slot();
        let Some(keys) = self.page_keys.get(&slot) else {
            return Ok(self.open_buckets.get(&slot).and_then(|bucket| bucket.get(id)).copied());
        };
        let page_index = keys.partition_point(|key| key <= id).saturating_sub(1);
        let mut page = [0; ENTRY_BYTES * PAGE_ENTRY_COUNT];
        let offset = (page_index * page.len()) as u64;
        let length =
            File::open(self.directory.join(format!("{slot}.run")))?.read_at(&mut page, offset)?;
        let entry = page[..length].chunks_exact(ENTRY_BYTES).find(|entry| entry[..32] == id.0);
        entry.map(|entry| Ok(u64::from_le_bytes(entry[32..].try_into()?))).transpose()
    }
}

fn write_file(path: &Path, bytes: &[u8]) -> BenchResult<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.write_all(&crc32fast::hash(bytes).to_le_bytes())?;
    Ok(file.sync_data()?)
}

fn open_index(name: &str, root: &Path) -> BenchResult<Box<dyn PaymentIndex>> {
    if name == "buckets" {
        let (open_buckets, page_keys) = Default::default();
        return Ok(Box::new(BucketIndex { directory: root.into(), open_buckets, page_keys }));
    }
    let database = fjall::Database::builder(root.join("fjall")).cache_size(128 << 20).open()?;
    let keyspace = database.keyspace("payments", || {
        fjall::KeyspaceCreateOptions::default()
            .filter_block_pinning_policy(fjall::config::PinningPolicy::all(true))
            .index_block_pinning_policy(fjall::config::PinningPolicy::all(true))
    })?;
    Ok(Box::new(FjallIndex(database, keyspace)))
}

pub fn run_workload(name: &str, workload: &Workload, root: &Path) -> BenchResult<Timings> {
    let (mut index, mut timings) = (open_index(name, root)?, Timings::default());
    let (mut random, mut tip) = (ChaCha8Rng::seed_from_u64(1), workload.spec.genesis_header);
    for height in 1..=workload.block_count {
        let block = workload.make_block(&tip);
        tip = block.header;
        timings.measure_call("store and index", || {
            write_file(&root.join(format!("{height}.block")), &block.as_ssz_bytes())?;
            let ids =
                block.payments.iter().map(|payment| payment.compute_id(&workload.spec.chain_id));
            index.insert_block(tip.slot, ids.zip(tip.height.0 << 32..).collect())
        })?;
        let queries: Vec<_> =
            (0..LOOKUPS_PER_BLOCK).map(|_| workload.make_query(&mut random, height)).collect();
        timings.measure_call("200,000 look-ups", || {
            for (id, expected) in &queries {
                assert_eq!(
                    index.find_payment(id)?.map(|value| (Height(value >> 32), value as u32)),
                    *expected
                );
            }
            Ok(())
        })?;
    }
    let mut total_ns = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        total_ns += read_counter(&format!("{}/schedstat", task?.path().display()), "")?;
    }
    let background = Duration::from_nanos(total_ns).saturating_sub(read_thread_cpu_time()?);
    println!("background CPU per block {:.2?}", background / workload.block_count);
    Ok(timings)
}
