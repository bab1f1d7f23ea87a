//! Routes peers' responses to the downloads, and turns their requests into serving jobs.

use slotfin_types::{BlockHeader, NodeIndex, Outgoing, Packet, Topic};

use super::{Chain, sync::ActiveSync};
use crate::{
    ChainOutput,
    job::{ServeTask, Task},
    message::{HeadersRequest, MAX_HEADER_COUNT, Message, Request},
    request_queue::RequestQueue,
};

impl Chain {
    pub(super) fn handle_packet(&mut self, sender: NodeIndex, packet: &Packet) {
        if packet.is_relayed_by(sender) {
            return;
        }
        match Message::from_packet(packet) {
            None => self.context.peers.record_fault(self.context.now, sender),
            Some(Message::Request(request)) => {
                if !self.get_request_queue(packet.topic).push_request(sender, request) {
                    self.context.send_message(sender, packet.topic, Message::Unavailable(request));
                }
            }
            Some(Message::Unavailable(request)) => self.handle_unavailable(sender, &request),
            Some(Message::Headers(run)) => {
                self.extend_sync(sender, &run);
                self.extend_fetches(sender, &run);
                self.extend_backfill(sender, &run);
            }
            Some(Message::Body(part)) => self.bodies.handle_part(&mut self.context, sender, part),
            Some(Message::Snapshot(chunk)) => {
                if let Some(ActiveSync { chain, snapshot: Some(snapshot), .. }) = &mut self.sync {
                    snapshot.handle_chunk(&mut self.context, sender, &chunk, chain);
                }
            }
        }
    }

    fn handle_unavailable(&mut self, sender: NodeIndex, request: &Request) {
        match request {
            Request::Headers(request) => {
                let fetch_chains = self.fetches.values_mut().map(|fetch| &mut fetch.chain);
                let sync_chain = self.sync.iter_mut().map(|sync| &mut sync.chain);
                for chain in fetch_chains.chain(sync_chain).chain(&mut self.backfill.chain) {
                    chain.handle_unavailable(sender, request);
                }
            }
            Request::Body(request) => self.bodies.handle_unavailable(sender, request),
            Request::Snapshot(request) => {
                if let Some(ActiveSync { snapshot: Some(snapshot), .. }) = &mut self.sync {
                    snapshot.handle_unavailable(sender, request);
                }
            }
        }
    }

    pub(super) fn start_serving(&mut self) {
        let (now, slot) = (self.context.now, self.context.get_slot());
        for topic in [Topic::Blocks, Topic::Sync] {
            while let Some((peer, request)) = self.get_request_queue(topic).start_request(now) {
                let mut task =
                    ServeTask { peer, topic, slot, request, headers: Vec::new(), block: None };
                match request {
                    Request::Headers(request) => task.headers = self.list_held_headers(&request),
                    Request::Body(request) => {
                        task.block = match self.tree.get_block(&request.root) {
                            Some(executed) => Some(executed.block.clone()),
                            None => self
                                .view
                                .get_recent_block(request.height)
                                .map(|recent| recent.block),
                        };
                    }
                    Request::Snapshot(_) => {}
                }
                self.context.start_task(Task::Serve(task));
            }
        }
    }

    pub(super) fn send_response(&mut self, peer: NodeIndex, response: Packet, cost_bytes: u64) {
        self.get_request_queue(response.topic).complete_request(peer, cost_bytes);
        self.context.outputs.push_back(ChainOutput::Send(Outgoing::to_node(peer, response)));
    }

    /// The requested root's own header is included even below `min_height`: it shows the peer that
    /// the block is not above its finalized tip.
    fn list_held_headers(&self, request: &HeadersRequest) -> Vec<BlockHeader> {
        let find_parent = |child: &BlockHeader| {
            (child.height > request.min_height)
                .then(|| self.tree.find_header(&child.parent_root))?
        };
        let headers = std::iter::successors(self.tree.find_header(&request.root), find_parent);
        headers.take(request.max_count.min(MAX_HEADER_COUNT) as usize).collect()
    }

    fn get_request_queue(&mut self, topic: Topic) -> &mut RequestQueue {
        if topic == Topic::Blocks { &mut self.block_requests } else { &mut self.sync_requests }
    }
}
