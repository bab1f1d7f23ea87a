//! Turns peers' requests into serving jobs, with what the chain holds of each answer in memory.

use slotfin_ledger::Snapshot;
use slotfin_types::{BlockHeader, NodeIndex, Outgoing, Packet, Topic};

use crate::{
    ChainOutput, ChainView,
    block_tree::BlockTree,
    context::Context,
    job::{ServeTask, Task},
    message::{HeadersRequest, MAX_HEADER_COUNT, Message, Request},
    request_queue::RequestQueue,
    served_states::ServedStates,
};

#[derive(Default)]
pub(crate) struct RequestDispatcher {
    block_requests: RequestQueue,
    sync_requests: RequestQueue,
    states: ServedStates,
}

impl RequestDispatcher {
    pub fn is_idle(&self) -> bool {
        self.block_requests.is_empty() && self.sync_requests.is_empty()
    }

    pub fn add_finalized_state(&mut self, snapshot: Snapshot) {
        self.states.add_state(snapshot);
    }

    pub fn queue_request(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        topic: Topic,
        request: Request,
    ) {
        if !self.get_queue(topic).push_request(sender, request) {
            context.send_message(sender, topic, Message::Unavailable(request));
        }
    }

    pub fn start_jobs(&mut self, context: &mut Context, tree: &BlockTree, view: &ChainView) {
        let (now, slot) = (context.now, context.get_slot());
        self.states.expire_pins(now, context.get_timing());
        for topic in [Topic::Blocks, Topic::Sync] {
            while let Some((peer, request)) = self.get_queue(topic).start_request(now) {
                let mut task = ServeTask {
                    peer,
                    topic,
                    slot,
                    request,
                    headers: Vec::new(),
                    block: None,
                    snapshot: None,
                };
                match request {
                    Request::Headers(request) => task.headers = list_held_headers(tree, &request),
                    Request::Body(request) => {
                        task.block = match tree.get_block(&request.root) {
                            Some(executed) => Some(executed.block.clone()),
                            None => {
                                view.get_recent_block(request.height).map(|recent| recent.block)
                            }
                        };
                    }
                    Request::Epoch(_) => {}
                    Request::Snapshot(request) => {
                        task.snapshot = self.states.pin_state(now, &request)
                    }
                }
                context.start_task(Task::Serve(task));
            }
        }
    }

    pub fn send_response(
        &mut self,
        context: &mut Context,
        peer: NodeIndex,
        response: Packet,
        cost_bytes: u64,
    ) {
        self.get_queue(response.topic).complete_request(peer, cost_bytes);
        context.outputs.push_back(ChainOutput::Send(Outgoing::to_node(peer, response)));
    }

    fn get_queue(&mut self, topic: Topic) -> &mut RequestQueue {
        if topic == Topic::Blocks { &mut self.block_requests } else { &mut self.sync_requests }
    }
}

/// The requested root's own header is included even below `min_height`: it shows the peer that the
/// block is not above its finalized tip.
fn list_held_headers(tree: &BlockTree, request: &HeadersRequest) -> Vec<BlockHeader> {
    let find_parent = |child: &BlockHeader| {
        (child.height > request.min_height).then(|| tree.find_header(&child.parent_root))?
    };
    let headers = std::iter::successors(tree.find_header(&request.root), find_parent);
    headers.take(request.max_count.min(MAX_HEADER_COUNT) as usize).collect()
}
