//! Downloads the bodies of known headers, one download for each root, and has a job check each.

use std::{collections::BTreeMap, sync::Arc};

use slotfin_types::{Block, BlockHeader, Hash, NodeIndex, Payment, Topic};

use super::transfer::Transfer;
use crate::{
    context::Context,
    job::{BodyVerdict, FetchedBlock, Task},
    message::{BodyPart, BodyRequest, Request, compute_part_range, count_parts},
};

/// The number of a chain's headers that are examined for bodies to download.
const MAX_LOOKAHEAD_COUNT: usize = 1_024;
/// The number of holders among which the bodies of one chain are spread.
const MAX_HOLDER_COUNT: usize = 16;

/// Whether a finalized block is downloaded with its own finality proof. A proof is 230 KiB or more,
/// so most blocks use a descendant's: these bound the headers in a receipt, and the payments that
/// sync executes before it can finalize them.
fn needs_proof(header: &BlockHeader) -> bool {
    let period = match header.payment_count {
        0 => 256,
        1..65_536 => 4,
        _ => 1,
    };
    header.height.0.is_multiple_of(period)
}

fn needs_download(header: &BlockHeader, is_finalized: bool) -> bool {
    header.payment_count > 0 || (is_finalized && needs_proof(header))
}

pub(crate) enum BodyStatus {
    Pending,
    Valid(FetchedBlock),
    InvalidSignature,
}

struct Download {
    header: BlockHeader,
    /// A finality proof covers the block, so its signatures are not checked.
    is_finalized: bool,
    transfer: Transfer,
    parts: BTreeMap<u32, BodyPart>,
    senders: Vec<NodeIndex>,
    status: BodyStatus,
}

/// The bodies that may be in memory at once.
pub(crate) struct BodyWindow {
    roots: Vec<Hash>,
    max_block_count: usize,
    remaining_payment_count: u32,
}

impl BodyWindow {
    /// The last block of the window may exceed `max_payment_count`.
    pub fn new(max_block_count: usize, max_payment_count: u32) -> Self {
        Self { roots: Vec::new(), max_block_count, remaining_payment_count: max_payment_count }
    }

    fn is_full(&self) -> bool {
        self.roots.len() >= self.max_block_count || self.remaining_payment_count == 0
    }
}

#[derive(Default)]
pub(crate) struct BodyDownloads(BTreeMap<Hash, Download>);

impl BodyDownloads {
    /// Adds the first bodies of `headers` to `window`, and starts their downloads.
    pub fn start_downloads<'a>(
        &mut self,
        window: &mut BodyWindow,
        headers: impl Iterator<Item = &'a (Hash, BlockHeader)>,
        holders: &[NodeIndex],
        is_finalized: bool,
    ) {
        let headers = headers.take(MAX_LOOKAHEAD_COUNT);
        for (root, header) in headers.filter(|(_, header)| needs_download(header, is_finalized)) {
            if window.is_full() {
                return;
            }
            if window.roots.contains(root) {
                continue;
            }
            self.0.entry(*root).or_insert_with(|| {
                let mut holders: Vec<_> = holders.iter().copied().take(MAX_HOLDER_COUNT).collect();
                if !window.roots.is_empty() {
                    let rotation = header.height.0 as usize % holders.len().max(1);
                    holders.rotate_left(rotation);
                }
                Download::new(*header, holders, is_finalized)
            });
            window.roots.push(*root);
            window.remaining_payment_count =
                window.remaining_payment_count.saturating_sub(header.payment_count);
        }
    }

    /// Drops the downloads outside `windows`, and sends the due requests of the others in order.
    pub fn send_requests(&mut self, context: &mut Context, windows: &[BodyWindow]) {
        let roots = windows.iter().flat_map(|window| &window.roots);
        self.0.retain(|root, _| roots.clone().any(|retained| retained == root));
        for &root in roots {
            let Some(download) = self.0.get_mut(&root) else { continue };
            let Download { header, is_finalized, .. } = *download;
            let topic = if is_finalized { Topic::Sync } else { Topic::Blocks };
            download.transfer.send_requests(context, topic, |part_index| {
                let includes_proof = part_index == 0 && is_finalized && needs_proof(&header);
                Request::Body(BodyRequest {
                    root,
                    height: header.height,
                    part_index,
                    includes_proof,
                })
            });
        }
    }

    /// The header of an empty block is all of it, so it is ready without a download.
    pub fn get_status(&self, root: &Hash, header: &BlockHeader, is_finalized: bool) -> BodyStatus {
        if !needs_download(header, is_finalized) {
            let block = Arc::new(Block { header: *header, ..Block::default() });
            return BodyStatus::Valid(FetchedBlock { block, proof: None });
        }
        match self.0.get(root).map(|download| &download.status) {
            Some(BodyStatus::Valid(fetched)) => BodyStatus::Valid(fetched.clone()),
            Some(BodyStatus::InvalidSignature) => BodyStatus::InvalidSignature,
            Some(BodyStatus::Pending) | None => BodyStatus::Pending,
        }
    }

    pub fn is_stalled(&self, root: &Hash) -> bool {
        self.0.get(root).is_some_and(|download| download.transfer.is_stalled())
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &BodyRequest) {
        if let Some(download) = self.0.get_mut(&request.root) {
            download.transfer.skip_peer(sender);
        }
    }

    pub fn handle_part(&mut self, context: &mut Context, sender: NodeIndex, part: BodyPart) {
        if let Some(download) = self.0.get_mut(&part.request.root) {
            download.handle_part(context, sender, part);
        }
    }

    pub fn handle_verdict(&mut self, context: &mut Context, root: &Hash, verdict: BodyVerdict) {
        let Some(download) = self.0.get_mut(root) else { return };
        match verdict {
            BodyVerdict::Valid(fetched) => download.status = BodyStatus::Valid(fetched),
            BodyVerdict::InvalidSignature => download.status = BodyStatus::InvalidSignature,
            BodyVerdict::Forged => {
                tracing::warn!(%root, senders = ?download.senders, "received a forged body or proof");
                for sender in download.senders.drain(..) {
                    context.peers.record_fault(context.now, sender);
                }
                download.parts.clear();
                download.transfer.reject_parts();
            }
        }
    }
}

impl Download {
    fn new(header: BlockHeader, holders: Vec<NodeIndex>, is_finalized: bool) -> Self {
        let part_bytes = compute_part_range(&header, 0).len() * Payment::ENCODED_BYTES;
        Self {
            header,
            is_finalized,
            transfer: Transfer::new(holders, count_parts(&header), part_bytes),
            parts: BTreeMap::new(),
            senders: Vec::new(),
            status: BodyStatus::Pending,
        }
    }

    fn handle_part(&mut self, context: &mut Context, sender: NodeIndex, part: BodyPart) {
        let index = part.request.part_index;
        if !self.transfer.is_expected_part(sender, index) {
            return;
        }
        let expected_count = compute_part_range(&self.header, index).len();
        if part.payments.len() != expected_count
            || part.outcomes.len() != expected_count
            || (part.proof.is_some() && (index > 0 || !self.is_finalized))
        {
            context.peers.record_fault(context.now, sender);
            return self.transfer.skip_peer(sender);
        }
        if !self.senders.contains(&sender) {
            self.senders.push(sender);
        }
        self.parts.insert(index, part);
        self.transfer.record_part(context.now, index);
        if self.transfer.is_complete() {
            let fetched = self.assemble_block();
            context
                .start_task(Task::CheckBody { fetched, verifies_signatures: !self.is_finalized });
        }
    }

    fn assemble_block(&mut self) -> FetchedBlock {
        let count = self.header.payment_count as usize;
        let (mut payments, mut outcomes) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let mut proof = None;
        for part in std::mem::take(&mut self.parts).into_values() {
            payments.extend(part.payments);
            outcomes.extend(part.outcomes);
            proof = proof.or(part.proof);
        }
        FetchedBlock { block: Arc::new(Block { header: self.header, payments, outcomes }), proof }
    }
}
