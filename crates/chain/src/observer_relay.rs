//! Passes an observer's request for pruned history to other observers, and their answer back.
//! Observers have no sessions with each other, and may be the only unpruned nodes. The requester
//! verifies the answer.

use slotfin_types::{Height, NodeIndex, Topic, UnixMs};

use crate::{
    context::Context,
    message::{Message, Request},
};

const MAX_RELAY_COUNT: usize = 1_024;
const MAX_RELAY_COUNT_PER_PEER: usize = 128;

struct Relay {
    requester: NodeIndex,
    request: Request,
    /// The observers that have not refused the request. The last one is being asked.
    candidates: Vec<NodeIndex>,
    start_time: UnixMs,
}

#[derive(Default)]
pub(crate) struct ObserverRelay {
    /// The transport gives observers the indexes from this one on.
    pub first_observer: NodeIndex,
    relays: Vec<Relay>,
}

impl ObserverRelay {
    /// Relays `request`, which this node cannot serve, if it is an observer's and for a block below
    /// `first_retained_height`. Returns whether it did.
    pub fn relay_request(
        &mut self,
        context: &mut Context,
        requester: NodeIndex,
        request: Request,
        first_retained_height: Height,
    ) -> bool {
        let height = match request {
            Request::Headers(request) => request.height,
            Request::Body(request) => Some(request.height),
            Request::State(_) | Request::Epoch(_) => None,
        };
        if requester < self.first_observer
            || height.is_none_or(|height| height >= first_retained_height)
        {
            return false;
        }
        self.relays.retain(|relay| {
            (relay.requester, relay.request) != (requester, request)
                && !context.has_elapsed(relay.start_time, context.get_timing().slot_ms())
        });
        let is_candidate = |peer: &NodeIndex| *peer >= self.first_observer && *peer != requester;
        let mut candidates = Vec::from_iter(context.peers.iter_reachable().filter(is_candidate));
        let peer_count = self.relays.iter().filter(|relay| relay.requester == requester).count();
        if candidates.is_empty()
            || self.relays.len() >= MAX_RELAY_COUNT
            || peer_count >= MAX_RELAY_COUNT_PER_PEER
        {
            return false;
        }
        // A repeated request starts elsewhere, so a silent or lying observer only delays it.
        let time_bytes = context.now.to_le_bytes();
        let seed = slotfin_types::hash_parts(&[&time_bytes]).0;
        let offset = usize::from(u16::from_le_bytes([seed[0], seed[1]])) % candidates.len();
        candidates.rotate_left(offset);
        context.send_request(candidates[candidates.len() - 1], Topic::Sync, request);
        self.relays.push(Relay { requester, request, candidates, start_time: context.now });
        true
    }

    /// Passes `message` on if it answers a relayed request, or asks the next observer.
    pub fn handle_answer(&mut self, context: &mut Context, sender: NodeIndex, message: &Message) {
        let request = message.get_answered_request();
        self.relays.retain_mut(|relay| {
            if Some(relay.request) != request
                || relay.candidates.pop_if(|asked| *asked == sender).is_none()
            {
                return true;
            }
            let answer = match (message, relay.candidates.last()) {
                (Message::Headers(_) | Message::Body(_), _) => message.clone(),
                (_, None) => Message::Unavailable(relay.request),
                (_, Some(next)) => {
                    context.send_request(*next, Topic::Sync, relay.request);
                    return true;
                }
            };
            context.send_message(relay.requester, Topic::Sync, answer);
            false
        });
    }
}
