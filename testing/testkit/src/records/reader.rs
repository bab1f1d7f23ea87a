//! Reads the record files.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead as _, BufReader, Read as _},
    path::Path,
};

use anyhow::{Context as _, anyhow, ensure};

use super::{
    BINARY_HEADER, FilteredEvent, LongPoll, LongestJob, OBSERVATIONS_FILE, Observation, Record,
    UsageSample,
};
use crate::{
    check::Violation,
    files::read_text,
    history::{BlockSample, ChainTransaction, SlotSample, SupplySample},
};

fn read_next<T: Record>(
    reader: &mut BufReader<File>,
    bytes: &mut [u8],
) -> anyhow::Result<Option<T>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    reader.read_exact(bytes)?;
    T::from_ssz_bytes(bytes).map(Some).map_err(|error| anyhow!("{error:?}"))
}

/// Streams the records of one type.
pub(crate) fn iter_records<T: Record>(
    directory: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<T>>> {
    let path = directory.join(T::FILE_NAME);
    let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut reader = BufReader::with_capacity(1 << 20, file);
    let mut header = [0; BINARY_HEADER.len()];
    ensure!(
        reader.read_exact(&mut header).is_ok() && header == *BINARY_HEADER,
        "{} does not start with \"{}\"",
        path.display(),
        BINARY_HEADER.escape_ascii()
    );
    let mut bytes = vec![0; <T as ssz::Decode>::ssz_fixed_len()];
    Ok(std::iter::from_fn(move || {
        let record = read_next(&mut reader, &mut bytes);
        record.with_context(|| format!("invalid record in {}", path.display())).transpose()
    }))
}

pub(crate) fn read_records<T: Record>(directory: &Path) -> anyhow::Result<Vec<T>> {
    iter_records(directory)?.collect()
}

/// The lines of `observations.jsonl`, by type.
#[derive(Debug, Default)]
pub(crate) struct Observations {
    pub(crate) blocks: Vec<BlockSample>,
    pub(crate) follower_blocks: Vec<BlockSample>,
    /// With the number of payments of each. They are in `blocks` too.
    pub(crate) listed_blocks: Vec<(BlockSample, usize)>,
    pub(crate) transactions: BTreeMap<slotfin_types::Height, Vec<ChainTransaction>>,
    pub(crate) supplies: Vec<SupplySample>,
    pub(crate) filtered_events: Vec<FilteredEvent>,
    pub(crate) long_polls: Vec<LongPoll>,
    pub(crate) slots: Vec<SlotSample>,
    pub(crate) usage: Vec<UsageSample>,
    pub(crate) jobs: Vec<LongestJob>,
    pub(crate) generator_stalled_ms: u64,
    pub(crate) violations: Vec<Violation>,
}

impl Observations {
    pub(crate) fn read_file(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(OBSERVATIONS_FILE);
        let mut all = Self::default();
        for (line_number, line) in (1..).zip(read_text(&path)?.lines()) {
            let observation = serde_json::from_str(line).with_context(|| {
                format!("cannot parse line {line_number} of {}", path.display())
            })?;
            match observation {
                Observation::Block(block) => all.blocks.push(block),
                Observation::FollowerBlock(block) => all.follower_blocks.push(block),
                Observation::ListedBlock { block, payment_count } => {
                    all.blocks.push(block);
                    all.listed_blocks.push((block, payment_count));
                }
                Observation::Transactions(height, list) => {
                    _ = all.transactions.insert(height, list)
                }
                Observation::Supply(sample) => all.supplies.push(sample),
                Observation::FilteredEvent(event) => all.filtered_events.push(event),
                Observation::LongPoll(poll) => all.long_polls.push(poll),
                Observation::Slot(sample) => all.slots.push(sample),
                Observation::Usage(sample) => all.usage.push(sample),
                Observation::LongestJob(job) => all.jobs.push(job),
                Observation::GeneratorStall { delay_ms } => all.generator_stalled_ms += delay_ms,
                Observation::Violation(violation) => all.violations.push(violation),
            }
        }
        Ok(all)
    }
}
