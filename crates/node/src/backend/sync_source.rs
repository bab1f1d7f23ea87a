//! Connects the routes for followers to the chain.

use futures_util::future::BoxFuture;
use slotfin_api::{SyncRead, SyncSource};
use slotfin_chain::{SyncRequest, SyncServer};
use slotfin_types::{Round, SlotClock};

use crate::Clock;

pub(super) struct ChainSyncSource {
    pub server: SyncServer,
    pub clock: Clock,
    pub slot_clock: SlotClock,
}

impl SyncSource for ChainSyncSource {
    fn wait_for_finality(&self, round: Round) -> BoxFuture<'_, ()> {
        Box::pin(self.server.wait_for_finality(round))
    }

    fn wait_for_candidate(&self) -> BoxFuture<'_, Vec<u8>> {
        Box::pin(self.server.wait_for_candidate())
    }

    fn encode_report(&self) -> Vec<u8> {
        self.server.encode_report(self.slot_clock.get_slot(self.clock.read_ms()))
    }

    fn prepare_read(&self, body: &[u8]) -> Option<SyncRead> {
        let (request, server, clock) =
            (SyncRequest::decode(body)?, self.server.clone(), self.clock.clone());
        Some(SyncRead {
            class: server.classify_request(&request),
            read_answer: Box::new(move || server.read_answer(clock.read_ms(), &request)),
        })
    }
}
