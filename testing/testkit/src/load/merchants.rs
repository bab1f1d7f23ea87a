//! The merchants of `clients = "wallets"`. Each payment has its own, who waits for it with the shipped
//! client, starts at a random node other than the entry node, and has not learned which are down.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use slotfin_client::{Client, ClientOptions};
use slotfin_types::{Hash, Height, NodeIndex};

use super::{NodeSet, Session, queries::create_answer};
use crate::{
    check::Check,
    history::{Submission, SubmissionOutcome},
    records::MerchantWait,
    runtime::read_clock_ms,
};

pub(super) struct Merchants {
    client: Client,
    open_wait_count: AtomicUsize,
}

impl Merchants {
    pub(super) fn new(nodes: &NodeSet, chain_id: Hash) -> anyhow::Result<Self> {
        let options = ClientOptions { chain_id: Some(chain_id), ..ClientOptions::default() };
        Ok(Self { client: Client::new(&nodes.urls, options)?, open_wait_count: 0.into() })
    }

    pub(super) fn is_finished(&self) -> bool {
        self.open_wait_count.load(SeqCst) == 0
    }
}

/// Starts the wait for each of `submissions` that may take effect, if the run has merchants.
pub(super) fn start_waits(session: &Arc<Session>, submissions: &[Submission]) {
    let Some(merchants) = &session.merchants else { return };
    for &Submission { id, entry_node, outcome, .. } in submissions {
        if outcome < SubmissionOutcome::Indeterminate {
            continue;
        }
        let node = session.choose_other_node(entry_node, &session.nodes.get_entry_nodes());
        let (client, session) = (merchants.client.detach(node.to_usize()), session.clone());
        // The drain phase waits only for acknowledged payments.
        let awaited_count = usize::from(outcome == SubmissionOutcome::Acknowledged);
        let merchants = merchants.clone();
        merchants.open_wait_count.fetch_add(awaited_count, SeqCst);
        tokio::spawn(async move {
            let result = client.wait_for_payment(id).await;
            let (recorder, has_failed) = (session.get_recorder(), result.is_err());
            recorder.append_records([MerchantWait { id, end_ms: read_clock_ms(), has_failed }]);
            match result {
                // The recorded chain may end before an answer that nothing waits for.
                Ok(_) if awaited_count == 0 => {}
                Ok(response) => {
                    let node = NodeIndex(client.get_preferred_index() as u32);
                    recorder.append_records([create_answer(id, node, Height(0), &response)]);
                }
                Err(error) => {
                    session
                        .report_violation(Check::Run, format!("a merchant's wait failed: {error}"));
                }
            }
            merchants.open_wait_count.fetch_sub(awaited_count, SeqCst);
        });
    }
}
