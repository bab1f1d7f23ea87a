//! Renders finalized blocks as `BlockResponse` JSON, in chunks.
//!
//! This is on the path from finality to the merchant, and a block has up to 262,144 payments. The
//! first chunk is sent while later ones are still unrendered. Each reader renders its own chunks,
//! which was faster than keeping shared ones (journal/block-json-and-event-streams.md).

use std::{ops::Range, sync::Arc, time::Instant};

use slotfin_types::{
    AccountKey, BlockHeader, Outcome,
    api::{BlockPayment, BlockResponse},
};
use tokio::sync::{OnceCell, OwnedSemaphorePermit};

use crate::{ApiResult, FinalizedBlock, blocking::run_blocking, memory::SMALL_CHUNK_BYTES};

/// Exceeds the longest JSON of a payment or row, with the end of a block and of an event.
const MAX_PAYMENT_JSON_BYTES: usize = 640;

/// The response for `header`, without the list of payments. The header counts a change as a payment.
pub(crate) fn describe_header(header: &BlockHeader, has_change: bool) -> BlockResponse {
    BlockResponse {
        height: header.height,
        slot: header.slot,
        root: header.compute_root(),
        parent_root: header.parent_root,
        proposer: header.proposer,
        payment_count: header.payment_count - u32::from(has_change),
        payments: None,
    }
}

/// The key prefix of a payment's recipient, and the payment's index.
pub(crate) type RecipientEntry = (u64, usize);

/// A block with its index by recipient, which is built on first use.
pub(crate) struct BlockJson {
    payment_bytes: OnceCell<usize>,
    source: FinalizedBlock,
    /// The index of the first entry that the block lists.
    first_listed_index: usize,
    /// The JSON up to the first payment.
    pub(crate) prefix: String,
    /// Sorted by key prefix, recipient and index.
    recipient_index: OnceCell<Vec<RecipientEntry>>,
    pub(crate) load_time: Instant,
    /// `None` for a block that was loaded near the tip.
    pub(crate) memory_permit: Option<OwnedSemaphorePermit>,
}

impl BlockJson {
    /// `memory_permit` is released when the last reader drops the block.
    pub(crate) fn new(source: FinalizedBlock, memory_permit: Option<OwnedSemaphorePermit>) -> Self {
        let response = describe_header(&source.block.header, source.block.change.is_some());
        let mut prefix =
            serde_json::to_string(&response).expect("a block response has only string keys");
        prefix.pop();
        prefix.push_str(r#","payments":["#);
        let mut entries = source.block.payments.iter().zip(&source.block.outcomes);
        Self {
            first_listed_index: entries
                .position(|(entry, outcome)| entry.is_listed(*outcome))
                .unwrap_or(0),
            payment_bytes: OnceCell::new(),
            prefix,
            source,
            recipient_index: OnceCell::new(),
            load_time: Instant::now(),
            memory_permit,
        }
    }

    /// The size of the JSON of all payments.
    pub(crate) async fn count_payment_bytes(self: &Arc<Self>) -> ApiResult<usize> {
        let block = self.clone();
        let count_bytes = move || {
            let (mut json, mut positions, mut byte_count) =
                (String::new(), 0..block.get_payment_count(), 0);
            while !positions.is_empty() {
                json.clear();
                block.render_payments(&mut json, SMALL_CHUNK_BYTES, &mut positions, None);
                byte_count += json.len();
            }
            byte_count
        };
        self.payment_bytes.get_or_try_init(|| run_blocking(count_bytes)).await.copied()
    }

    pub(crate) fn get_payment_count(&self) -> usize {
        self.source.block.payments.len()
    }

    /// The payments and rows to `recipient`, by ascending index.
    pub(crate) async fn find_payments_to(
        &self,
        recipient: &AccountKey,
    ) -> ApiResult<&[RecipientEntry]> {
        let build_index = || {
            let block = Arc::clone(&self.source.block);
            run_blocking(move || {
                let mut entries = Vec::with_capacity(block.payments.len());
                for (index, (entry, outcome)) in
                    block.payments.iter().zip(&block.outcomes).enumerate()
                {
                    let [_, credited] = entry.list_parties(*outcome);
                    entries.extend(credited.map(|key| (get_key_prefix(key), index)));
                }
                entries.sort_unstable();
                for run in entries.chunk_by_mut(|left, right| left.0 == right.0) {
                    run.sort_by_key(|entry| block.payments[entry.1].recipient);
                }
                entries
            })
        };
        let entries = self.recipient_index.get_or_try_init(build_index).await?;
        let compare_entry = |entry: &RecipientEntry| {
            (entry.0.cmp(&get_key_prefix(recipient)))
                .then_with(|| self.source.block.payments[entry.1].recipient.cmp(recipient))
        };
        let start = entries.partition_point(|entry| compare_entry(entry).is_lt());
        Ok(&entries[start..entries.partition_point(|entry| compare_entry(entry).is_le())])
    }

    /// Appends as many of the payments at `positions` as fit in `capacity_bytes`, and removes them
    /// from `positions`. A position refers to `selected_indexes`, or without them to the block.
    ///
    /// Hex and digits need no escaping, which is where `serde_json` spends its time. So a paid payment
    /// is written here, and a test keeps the two outputs identical.
    pub(crate) fn render_payments(
        &self,
        json: &mut String,
        capacity_bytes: usize,
        positions: &mut Range<usize>,
        selected_indexes: Option<&[RecipientEntry]>,
    ) {
        let max_bytes = positions.len() * MAX_PAYMENT_JSON_BYTES;
        json.reserve_exact(max_bytes.min(capacity_bytes - json.len()));
        let first_position = selected_indexes.map_or(self.first_listed_index, |_| 0);
        let (mut long_hex, mut short_hex) = (hex::Buffer::<32>::new(), hex::Buffer::<16>::new());
        let mut digits = itoa::Buffer::new();
        while json.len() + MAX_PAYMENT_JSON_BYTES <= capacity_bytes
            && let Some(position) = positions.next()
        {
            let index = selected_indexes.map_or(position, |entries| entries[position].1);
            let (payment, outcome) =
                (&self.source.block.payments[index], self.source.block.outcomes[index]);
            if !payment.is_listed(outcome) {
                continue;
            }
            if position > first_position {
                json.push(',');
            }
            if outcome != Outcome::Paid || payment.is_transaction_entry() {
                let row = BlockPayment::new(self.source.payment_ids[index], payment, outcome);
                json.push_str(&serde_json::to_string(&row).expect("a row has only string keys"));
                continue;
            }
            json.extend([r#"{"id":""#, long_hex.format(&self.source.payment_ids[index].0)]);
            json.extend([r#"","sender":""#, long_hex.format(&payment.sender.0)]);
            json.extend([r#"","recipient":""#, long_hex.format(&payment.recipient.0)]);
            json.extend([r#"","amount":""#, digits.format(payment.amount)]);
            json.extend([r#"","expiry_slot":"#, digits.format(payment.expiry_slot)]);
            json.extend([r#","reference":""#, short_hex.format(&payment.reference.0)]);
            json.push_str(r#"","status":"finalized"}"#);
        }
    }
}

fn get_key_prefix(key: &AccountKey) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| key.0[index]))
}
