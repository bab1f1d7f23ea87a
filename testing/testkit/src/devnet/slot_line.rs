//! The line that a devnet prints at the end of each slot.

use serde::Deserialize;
use slotfin_types::Slot;

use crate::load::{NodeSet, REQUEST_TIMEOUT, SlotsResponse};

#[derive(Default, Deserialize)]
struct SlotProgress {
    slot: Slot,
    payment_count: u32,
    finalized_ms: Option<u64>,
}

/// Describes `slot` as the node with the highest finalized checkpoint sees it.
pub(super) async fn format_slot_line(nodes: &NodeSet, slot: Slot) -> String {
    let statuses = nodes.iter_nodes().filter_map(|node| Some((node, nodes.get_status(node)?)));
    let Some((node, status)) = statuses.max_by_key(|(_, status)| status.finalized.checkpoint_slot)
    else {
        return format!("slot {slot:<5} no node answers");
    };
    let response: Option<SlotsResponse<SlotProgress>> =
        nodes.get_json(node, "/v1/slots", REQUEST_TIMEOUT).await;
    let mut records = response.into_iter().flat_map(|response| response.slots);
    let progress = records.find(|record| record.slot == slot).unwrap_or_default();
    format!(
        "slot {slot:<5} head {:<5} justified {:<5} finalized {:<5} payments {:<6} \
         finality {:<8} ready {}/{}",
        status.head.slot,
        status.justified.checkpoint_slot,
        status.finalized.checkpoint_slot,
        progress.payment_count,
        progress.finalized_ms.map_or("pending".to_owned(), |time_ms| format!("{time_ms} ms")),
        nodes.list_ready_nodes().len(),
        nodes.iter_nodes().len()
    )
}
