//! Follows a recipient's payments by height. Heights are the same on all nodes, so any node can
//! continue where another one stopped.

use eventsource_stream::{Event, EventStreamError, Eventsource as _};
use futures_util::{StreamExt as _, stream::BoxStream};
use slotfin_types::{
    AccountKey, Height,
    api::{BlockResponse, FINALIZED_BLOCK_EVENT},
};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Client, ClientError};

type EventStream = BoxStream<'static, Result<Event, EventStreamError<reqwest::Error>>>;

/// Delivers every finalized block once and in order, with the payments to one recipient.
pub struct PaymentFollower {
    client: Client,
    recipient: AccountKey,
    next_height: Height,
    next_node_index: usize,
    next_connection_time: Instant,
    events: Option<EventStream>,
    /// Kept across cancelled calls, so that frequent cancellation does not hide a stall.
    stall_deadline: Option<Instant>,
}

impl Client {
    /// Follows the payments to `recipient`, starting with the block at `from_height`.
    pub fn follow_payments(&self, recipient: AccountKey, from_height: Height) -> PaymentFollower {
        PaymentFollower {
            client: self.clone(),
            recipient,
            next_height: from_height,
            next_node_index: self.get_preferred_index(),
            next_connection_time: Instant::now(),
            events: None,
            stall_deadline: None,
        }
    }
}

impl PaymentFollower {
    /// The next block. Its `payments` may be empty and include `declined` ones. Store `height + 1`
    /// together with their effects, and resume from it after a restart.
    ///
    /// After an error or a cancellation, the next call continues at the same height.
    pub async fn receive_block(&mut self) -> Result<BlockResponse, ClientError> {
        loop {
            let Some(events) = &mut self.events else {
                self.open_stream().await?;
                continue;
            };
            // Keep-alive comments do not extend the deadline: a partitioned node sends them too.
            let deadline = *self
                .stall_deadline
                .get_or_insert_with(|| Instant::now() + self.client.options.stall_timeout);
            let block = timeout_at(deadline, read_block(events, self.next_height)).await;
            self.stall_deadline = None;
            if let Ok(Some(block)) = block {
                self.next_height = block.height + 1;
                return Ok(block);
            }
            self.events = None;
        }
    }

    async fn open_stream(&mut self) -> Result<(), ClientError> {
        sleep_until(self.next_connection_time).await;
        let options = self.client.options;
        let path =
            &format!("/v1/events?from_height={}&recipient={}", self.next_height, self.recipient);
        let (index, response) = (self.client)
            .try_nodes_from(self.next_node_index, |node| {
                node.send_request(node.build_get(path), options.request_timeout)
            })
            .await?;
        self.events = Some(response.bytes_stream().eventsource().boxed());
        self.next_node_index = index + 1;
        self.next_connection_time = Instant::now() + options.retry_delay;
        Ok(())
    }
}

/// `None` if the stream ends, is malformed or continues with another height than `height`.
async fn read_block(events: &mut EventStream, height: Height) -> Option<BlockResponse> {
    loop {
        let event = events.next().await?.ok()?;
        if event.event == FINALIZED_BLOCK_EVENT {
            return serde_json::from_str(&event.data)
                .ok()
                .filter(|block: &BlockResponse| block.height == height);
        }
    }
}
