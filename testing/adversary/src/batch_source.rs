//! Generates signed batches at a fixed rate, without the node's pool and its limits.

use slotfin_core::Effect;
use slotfin_crypto::WalletKey;
use slotfin_mempool::wire::{BatchMessage, BatchStream, MAX_BATCH_PAYMENTS};
use slotfin_types::{MAX_EXPIRY_SLOTS, NodeIndex, Outgoing, Payment, Reference, Slot, UnixMs};

use crate::behavior::FaultyNode;

const BATCH_PERIOD_MS: u64 = 50;
/// After a longer interruption, the payments for the rest of it are not generated.
const MAX_CATCH_UP_MS: u64 = 500;

/// Whether the sender of the payments has an account.
#[derive(Clone, Copy)]
pub(crate) enum Funding {
    Funded,
    Unfunded,
}

/// One stream of batches. Each payment is from a wallet to itself, so no balance changes.
pub(crate) struct BatchSource {
    stream: BatchStream,
    recipients: Vec<NodeIndex>,
    wallet: WalletKey,
    payments_per_ms: f64,
    due_count: f64,
    generation_time: UnixMs,
    next_reference: u128,
}

impl BatchSource {
    /// Sources that start at one time with one `stream_offset` use the same positions.
    pub fn new(
        node: &FaultyNode,
        now: UnixMs,
        stream_offset: u32,
        recipients: Vec<NodeIndex>,
        funding: Funding,
        blocks_per_slot: f64,
    ) -> Self {
        let spec = &node.spec;
        let payments_per_slot = blocks_per_slot * f64::from(spec.set.parameters.max_block_payments);
        let name = format!("{} {now} {stream_offset} {:?}", node.index, recipients.first());
        let digest = slotfin_types::hash_parts(&[name.as_bytes()]);
        Self {
            stream: BatchStream::new(
                spec.chain_id,
                node.index,
                (now as u32).wrapping_add(stream_offset),
            ),
            recipients,
            wallet: WalletKey::derive_devnet(match funding {
                Funding::Funded => 0,
                Funding::Unfunded => u64::MAX,
            }),
            payments_per_ms: payments_per_slot.max(1.0) / spec.clock.timing.slot_ms() as f64,
            due_count: 0.0,
            generation_time: now,
            next_reference: u128::from_le_bytes(digest.0.as_chunks().0[0]) / 2,
        }
    }

    /// Returns `effect` and the batches that are due.
    pub fn add_due_batches(
        sources: &mut [Self],
        node: &FaultyNode,
        now: UnixMs,
        effect: Effect,
    ) -> Vec<Effect> {
        let batches = sources.iter_mut().flat_map(|source| source.generate_batches(node, now));
        std::iter::once(effect).chain(batches).collect()
    }

    fn generate_batches(&mut self, node: &FaultyNode, now: UnixMs) -> Vec<Effect> {
        let elapsed_ms = now.abs_diff(self.generation_time);
        if elapsed_ms < BATCH_PERIOD_MS {
            return Vec::new();
        }
        let due_count =
            self.due_count + self.payments_per_ms * elapsed_ms.min(MAX_CATCH_UP_MS) as f64;
        (self.generation_time, self.due_count) = (now, due_count.fract());
        let slot = node.spec.clock.get_slot(now);
        Vec::from_iter(self.seal_batches(node, slot, due_count as usize).iter().map(|batch| {
            let packet = batch.to_packet(slot);
            Effect::Send(Outgoing { recipients: self.recipients.clone(), packet })
        }))
    }

    /// The next batches of the stream, with `payment_count` new payments.
    pub fn seal_batches(
        &mut self,
        node: &FaultyNode,
        slot: Slot,
        payment_count: usize,
    ) -> Vec<BatchMessage> {
        let account = self.wallet.get_account();
        let payments = Vec::from_iter((0..payment_count).map(|_| {
            self.next_reference += 1;
            let payment = Payment {
                sender: account,
                recipient: account,
                amount: 1,
                expiry_slot: (slot + MAX_EXPIRY_SLOTS).0 as u32,
                reference: Reference(self.next_reference.to_le_bytes()),
                ..Payment::default()
            };
            node.keys.sign_payment(&self.wallet, payment)
        }));
        let batch_size =
            (node.spec.set.parameters.max_block_payments as usize / 4).clamp(1, MAX_BATCH_PAYMENTS);
        let chunks = payments.chunks(batch_size);
        chunks.map(|chunk| self.stream.seal_batch(&*node.keys, chunk.to_vec())).collect()
    }
}
