//! Downloads the bodies of known headers, one download for each root, and has a job check each.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use slotfin_types::{Block, BlockHeader, Hash, NodeIndex, Topic};

use super::transfer::Transfer;
use crate::{
    ChainConfig,
    context::Context,
    job::{BodyVerdict, FetchedBlock, Task},
    message::{BodyPart, BodyRequest, PartLayout, Request},
};

/// The number of a chain's headers that are examined for bodies to download.
const MAX_LOOKAHEAD_COUNT: usize = 1_024;

/// What a body is downloaded for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BodyPurpose {
    /// An unfinalized block. Its signatures are checked.
    Import,
    /// A finalized block that is executed.
    Sync,
    /// A finalized block that is only stored.
    Backfill,
}

impl BodyPurpose {
    fn is_finalized(self) -> bool {
        self != Self::Import
    }
}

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

fn needs_download(header: &BlockHeader, purpose: BodyPurpose) -> bool {
    header.payment_count > 0 || (purpose.is_finalized() && needs_proof(header))
}

pub(crate) enum BodyStatus {
    Pending,
    Valid(FetchedBlock),
    InvalidSignature,
}

struct Download {
    layout: PartLayout,
    header: BlockHeader,
    purpose: BodyPurpose,
    transfer: Transfer,
    parts: BTreeMap<u32, BodyPart>,
    /// The sender of each part.
    senders: BTreeMap<u32, NodeIndex>,
    /// The last body that failed its check, and the senders of its parts.
    forgery: Option<(Arc<Block>, BTreeMap<u32, NodeIndex>)>,
    status: BodyStatus,
}

/// The bodies that may be in memory at once.
pub(crate) struct BodyWindow {
    roots: Vec<Hash>,
    max_block_count: usize,
    remaining_payment_count: u32,
}

impl BodyWindow {
    /// Excludes the blocks for which `is_excluded` holds.
    pub fn remove_roots(&mut self, is_excluded: impl Fn(&Hash) -> bool) {
        self.roots.retain(|root| !is_excluded(root));
    }

    /// The last block of the window may exceed `max_payment_count`.
    pub fn new(max_block_count: usize, max_payment_count: u32) -> Self {
        Self { roots: Vec::new(), max_block_count, remaining_payment_count: max_payment_count }
    }

    fn is_full(&self) -> bool {
        self.roots.len() >= self.max_block_count || self.remaining_payment_count == 0
    }
}

pub(crate) struct BodyDownloads {
    layout: PartLayout,
    downloads: BTreeMap<Hash, Download>,
}

impl BodyDownloads {
    pub fn new(config: &ChainConfig) -> Self {
        Self { layout: PartLayout::new(config), downloads: BTreeMap::new() }
    }

    /// Adds the first bodies of `headers` to `window`, and starts their downloads.
    pub fn start_downloads<'a>(
        &mut self,
        window: &mut BodyWindow,
        headers: impl Iterator<Item = &'a (Hash, BlockHeader)>,
        holders: &[NodeIndex],
        purpose: BodyPurpose,
    ) {
        let headers = headers.take(MAX_LOOKAHEAD_COUNT);
        for (root, header) in headers.filter(|(_, header)| needs_download(header, purpose)) {
            if window.is_full() {
                return;
            }
            if window.roots.contains(root) {
                continue;
            }
            let create_download = || Download::new(*header, self.layout, holders.to_vec(), purpose);
            self.downloads
                .entry(*root)
                .or_insert_with(create_download)
                .transfer
                .add_holders(holders);
            window.roots.push(*root);
            window.remaining_payment_count =
                window.remaining_payment_count.saturating_sub(header.payment_count);
        }
    }

    /// Drops the downloads outside `windows`, and sends the due requests of the others in order.
    pub fn send_requests(&mut self, context: &mut Context, windows: &[BodyWindow]) {
        let roots = windows.iter().flat_map(|window| &window.roots);
        self.downloads.retain(|root, _| roots.clone().any(|retained| retained == root));
        for &root in roots {
            let Some(download) = self.downloads.get_mut(&root) else { continue };
            let Download { header, purpose, .. } = *download;
            let topic = if purpose.is_finalized() { Topic::Sync } else { Topic::Blocks };
            download.transfer.send_requests(context, topic, |part_index| {
                let includes_proof =
                    part_index == 0 && purpose.is_finalized() && needs_proof(&header);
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
    pub fn get_status(
        &self,
        root: &Hash,
        header: &BlockHeader,
        purpose: BodyPurpose,
    ) -> BodyStatus {
        if !needs_download(header, purpose) {
            let block = Arc::new(Block { header: *header, ..Block::default() });
            return BodyStatus::Valid(FetchedBlock {
                block,
                proof: None,
                prepared_payments: Arc::default(),
            });
        }
        match self.downloads.get(root).map(|download| &download.status) {
            Some(BodyStatus::Valid(fetched)) => BodyStatus::Valid(fetched.clone()),
            Some(BodyStatus::InvalidSignature) => BodyStatus::InvalidSignature,
            Some(BodyStatus::Pending) | None => BodyStatus::Pending,
        }
    }

    pub fn is_stalled(&self, root: &Hash) -> bool {
        self.downloads.get(root).is_some_and(|download| download.transfer.is_stalled())
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &Request) {
        if let Request::Body(request) = request
            && let Some(download) = self.downloads.get_mut(&request.root)
        {
            download.transfer.skip_peer(sender);
        }
    }

    pub fn handle_part(&mut self, context: &mut Context, sender: NodeIndex, part: BodyPart) {
        if let Some(download) = self.downloads.get_mut(&part.request.root) {
            download.handle_part(context, sender, part);
        }
    }

    pub fn handle_verdict(&mut self, context: &mut Context, root: &Hash, verdict: BodyVerdict) {
        let Some(download) = self.downloads.get_mut(root) else { return };
        match verdict {
            BodyVerdict::Valid(fetched) => {
                download.penalize_forgers(context, &fetched.block);
                download.status = BodyStatus::Valid(fetched);
            }
            BodyVerdict::InvalidSignature => download.status = BodyStatus::InvalidSignature,
            BodyVerdict::Forged(block) => {
                let part_senders = std::mem::take(&mut download.senders);
                let senders: BTreeSet<_> = part_senders.values().copied().collect();
                tracing::warn!(%root, ?senders, "received a forged body or proof");
                match senders.first().filter(|_| senders.len() == 1) {
                    Some(sender) => context.peers.record_fault(context.now, *sender),
                    None => download.forgery = Some((block, part_senders)),
                }
                download.parts.clear();
                download.transfer.reject_parts();
            }
        }
    }
}

impl Download {
    fn new(
        header: BlockHeader,
        layout: PartLayout,
        holders: Vec<NodeIndex>,
        purpose: BodyPurpose,
    ) -> Self {
        let part_bytes = layout.compute_part_bytes(&header);
        Self {
            layout,
            header,
            purpose,
            transfer: Transfer::new(holders, layout.count_parts(&header), part_bytes),
            parts: BTreeMap::new(),
            senders: BTreeMap::new(),
            forgery: None,
            status: BodyStatus::Pending,
        }
    }

    fn handle_part(&mut self, context: &mut Context, sender: NodeIndex, part: BodyPart) {
        let index = part.request.part_index;
        if !self.transfer.is_expected_part(sender, index) {
            return;
        }
        let leaf_count = self.layout.compute_part_range(&self.header, index).len();
        let expected_count = leaf_count.wrapping_sub(part.change.is_some().into());
        if part.payments.len() != expected_count
            || part.outcomes.len() != expected_count
            || (part.change.is_some() && index + 1 != self.layout.count_parts(&self.header))
            || (part.proof.is_some() && (index > 0 || !self.purpose.is_finalized()))
        {
            context.peers.record_fault(context.now, sender);
            return self.transfer.skip_peer(sender);
        }
        self.senders.insert(index, sender);
        self.parts.insert(index, part);
        self.transfer.record_part(index);
        if self.transfer.is_complete() {
            let fetched = self.assemble_block();
            context.start_task(Task::CheckBody { fetched, purpose: self.purpose });
        }
    }

    /// Compares an earlier forgery with the `valid` body, so that honest senders are not penalized
    /// with the liar. If the bodies are equal, the proof in part 0 was forged.
    fn penalize_forgers(&mut self, context: &mut Context, valid: &Block) {
        let Some((forged, senders)) = self.forgery.take() else { return };
        for (index, sender) in senders {
            if self.layout.get_part(&forged, index) != self.layout.get_part(valid, index)
                || (index == 0 && *forged == *valid)
            {
                context.peers.record_fault(context.now, sender);
            }
        }
    }

    fn assemble_block(&mut self) -> FetchedBlock {
        let count = self.header.payment_count as usize;
        let (mut payments, mut outcomes) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let (mut proof, mut change) = (None, None);
        for part in std::mem::take(&mut self.parts).into_values() {
            payments.extend(part.payments);
            outcomes.extend(part.outcomes);
            (proof, change) = (proof.or(part.proof), part.change);
        }
        FetchedBlock {
            block: Arc::new(Block { header: self.header, payments, outcomes, change }),
            proof,
            prepared_payments: Arc::default(),
        }
    }
}
