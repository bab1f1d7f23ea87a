//! Renders finalized blocks as `BlockResponse` JSON, in chunks.
//!
//! This is on the path from finality to the merchant, and a block has up to 262,144 payments. The
//! first chunk is sent while later ones are still unrendered. Each reader renders its own chunks,
//! which was faster than keeping shared ones (journal/block-json-and-event-streams.md).

use std::sync::Arc;

use bytes::Bytes;
use slotfin_types::{AccountKey, BlockHeader, Outcome, api::BlockResponse};
use tokio::sync::{OnceCell, OwnedSemaphorePermit};

use crate::{ApiResult, FinalizedBlock, blocking::run_blocking};

/// Makes chunks of about 90 KB.
const CHUNK_PAYMENTS: usize = 256;
const TYPICAL_PAYMENT_JSON_BYTES: usize = 360;

/// The response for `header`, without the list of payments.
pub(crate) fn describe_header(header: &BlockHeader) -> BlockResponse {
    BlockResponse {
        height: header.height,
        slot: header.slot,
        root: header.compute_root(),
        parent_root: header.parent_root,
        proposer: header.proposer,
        payment_count: header.payment_count,
        payments: None,
    }
}

/// A block with its index by recipient, which is built on first use.
pub(crate) struct BlockJson {
    source: FinalizedBlock,
    /// The JSON up to the first payment.
    prefix: Bytes,
    /// Pairs of a recipient's key prefix and a payment index, sorted.
    recipient_index: OnceCell<Vec<(u64, usize)>>,
    _memory_permit: Option<OwnedSemaphorePermit>,
}

impl BlockJson {
    /// `memory_permit` is released when the last reader drops the block.
    pub(crate) fn new(source: FinalizedBlock, memory_permit: Option<OwnedSemaphorePermit>) -> Self {
        let mut prefix = serde_json::to_vec(&describe_header(&source.block.header))
            .expect("a block response has only string keys");
        prefix.pop();
        prefix.extend_from_slice(br#","payments":["#);
        Self {
            prefix: prefix.into(),
            source,
            recipient_index: OnceCell::new(),
            _memory_permit: memory_permit,
        }
    }

    pub(crate) fn get_payment_count(&self) -> usize {
        self.source.block.payments.len()
    }

    /// The indexes of the payments to `recipient`, ascending.
    pub(crate) async fn find_payments_to(&self, recipient: &AccountKey) -> ApiResult<Vec<usize>> {
        let build_index = || {
            let block = Arc::clone(&self.source.block);
            run_blocking(move || {
                let prefixes =
                    block.payments.iter().map(|payment| get_key_prefix(&payment.recipient));
                let mut entries: Vec<_> = prefixes.zip(0..).collect();
                entries.sort_unstable();
                entries
            })
        };
        let entries = self.recipient_index.get_or_try_init(build_index).await?;
        let key_prefix = get_key_prefix(recipient);
        Ok(entries[entries.partition_point(|entry| entry.0 < key_prefix)..]
            .iter()
            .take_while(|entry| entry.0 == key_prefix)
            .map(|entry| entry.1)
            .filter(|index| self.source.block.payments[*index].recipient == *recipient)
            .collect())
    }

    /// The block's JSON on one line, with the payments at `selected_indexes`, or with all.
    pub(crate) fn iter_chunks<'a>(
        &'a self,
        selected_indexes: Option<&'a [usize]>,
    ) -> impl Iterator<Item = Bytes> + Send + 'a {
        let payment_count = selected_indexes.map_or(self.get_payment_count(), <[usize]>::len);
        let payments = (0..payment_count).step_by(CHUNK_PAYMENTS).map(move |start| {
            let range = start..payment_count.min(start + CHUNK_PAYMENTS);
            let chunk = match selected_indexes {
                Some(indexes) => self.render_payments(indexes[range].iter().copied()),
                None => self.render_payments(range),
            };
            if start == 0 { chunk.slice(1..) } else { chunk }
        });
        [self.prefix.clone()].into_iter().chain(payments).chain([Bytes::from_static(b"]}")])
    }

    /// Renders a comma and a `BlockPayment` for each index. Hex and digits need no escaping, which
    /// is where `serde_json` spends its time; a test keeps the two outputs identical.
    fn render_payments(&self, indexes: impl ExactSizeIterator<Item = usize>) -> Bytes {
        let mut json = String::with_capacity(indexes.len() * TYPICAL_PAYMENT_JSON_BYTES);
        let (mut long_hex, mut short_hex) = (hex::Buffer::<32>::new(), hex::Buffer::<16>::new());
        let mut digits = itoa::Buffer::new();
        for index in indexes {
            let payment = &self.source.block.payments[index];
            json.extend([r#",{"id":""#, long_hex.format(&self.source.payment_ids[index].0)]);
            json.extend([r#"","sender":""#, long_hex.format(&payment.sender.0)]);
            json.extend([r#"","recipient":""#, long_hex.format(&payment.recipient.0)]);
            json.extend([r#"","amount":""#, digits.format(payment.amount)]);
            json.extend([r#"","expiry_slot":"#, digits.format(payment.expiry_slot)]);
            json.extend([r#","reference":""#, short_hex.format(&payment.reference.0)]);
            json.push_str(match self.source.block.outcomes[index] {
                Outcome::Paid => r#"","status":"finalized"}"#,
                Outcome::InsufficientFunds => {
                    r#"","status":"declined","reason":"insufficient_funds"}"#
                }
            });
        }
        json.into()
    }
}

fn get_key_prefix(key: &AccountKey) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| key.0[index]))
}
