//! Follows a recipient's payments, or all, block by block. Heights are the same on all nodes, so any node can
//! continue where another one stopped, and each block must name the previous one as its parent.

use bytes::Bytes;
use futures_util::{
    FutureExt as _,
    future::{BoxFuture, Shared},
};
use reqwest::Response;
use serde::{Deserialize, Serialize};
use slotfin_types::{
    AccountKey, Hash, Height, Slot,
    api::{BlockResponse, StatusResponse},
};
use tokio::time::{Duration, Instant, sleep_until, timeout_at};

use crate::{Client, ClientError, EventParser, client::ClockSample};

/// No finalized block is further ahead of the clock of a node that follows the network.
const CLOCK_MARGIN_SLOTS: u64 = 2;
const TRANSFER_TIMEOUT_DECAY: f64 = 15.0 / 16.0;

/// A position in the finalized chain. Store it together with the effects of the blocks before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The height of the next block.
    pub from_height: Height,
    /// The root of the last delivered block. Without it, the next block is taken on trust.
    pub parent_root: Option<Hash>,
}

struct EventStream {
    node: String,
    node_index: usize,
    response: Response,
    parser: EventParser,
    unparsed_bytes: Bytes,
    /// Kept across cancelled calls, so that frequent cancellation does not hide a stall.
    stall_deadline: Option<Instant>,
    /// Gives the index of another node that has the next block. Kept for the same reason.
    search: Shared<BoxFuture<'static, usize>>,
    /// The next blocks for which `search` is not used. If every node is slow to start a block, another
    /// switch would only repeat the delay.
    awaited_block_count: u64,
    /// When the data of the next block began to arrive.
    data_start_time: Option<Instant>,
}

type Connection = BoxFuture<'static, Result<(usize, (EventStream, StatusResponse)), ClientError>>;

/// Delivers every finalized block once and in order, with all payments or those to one recipient.
pub struct PaymentFollower {
    client: Client,
    recipient: Option<AccountKey>,
    cursor: Cursor,
    /// A slot that is not before that of the cursor's parent block.
    max_parent_slot: Option<Slot>,
    next_node_index: usize,
    /// Whether the last stream was left for a node that has the next block.
    has_switched: bool,
    /// The slots for which a block's data may arrive before another node is asked for it. A switch
    /// doubles them, in case this client's link is the slow one, and each block lowers them toward 1.
    max_transfer_slots: f64,
    next_connection_time: Instant,
    /// Kept across cancelled calls, so that it passes a silent node. The lock only makes it `Sync`.
    connection: parking_lot::Mutex<Option<Connection>>,
    stream: Option<EventStream>,
}

impl Client {
    /// Follows the payments to `recipient`, starting with the block at `from_height`. After a
    /// restart, prefer [`Client::resume_payments`], which also detects a fork across the restart.
    pub fn follow_payments(&self, recipient: AccountKey, from_height: Height) -> PaymentFollower {
        self.resume_payments(recipient, Cursor { from_height, parent_root: None })
    }

    /// Follows the payments to `recipient` from a stored [`PaymentFollower::get_cursor`].
    pub fn resume_payments(&self, recipient: AccountKey, cursor: Cursor) -> PaymentFollower {
        PaymentFollower { recipient: Some(recipient), ..self.follow_blocks(cursor) }
    }

    /// Follows all payments from `cursor`, for a custodian with many accounts or for an explorer.
    pub fn follow_blocks(&self, cursor: Cursor) -> PaymentFollower {
        PaymentFollower {
            client: self.clone(),
            recipient: None,
            cursor,
            max_parent_slot: None,
            next_node_index: self.get_preferred_index(),
            has_switched: false,
            max_transfer_slots: 1.0,
            next_connection_time: Instant::now(),
            connection: None.into(),
            stream: None,
        }
    }
}

impl PaymentFollower {
    /// The position after the last delivered block.
    pub fn get_cursor(&self) -> Cursor {
        self.cursor
    }

    /// The next block. Its `payments` may be empty and include `declined` ones. Fails with
    /// [`ClientError::Fork`] if it is no child of the last delivered block, or if the chain has
    /// become too short to hold that block.
    ///
    /// After an error or a cancellation, the next call continues at the same cursor.
    pub async fn receive_block(&mut self) -> Result<BlockResponse, ClientError> {
        loop {
            let Some(stream) = &mut self.stream else {
                self.open_stream().await?;
                continue;
            };
            let Cursor { from_height, parent_root } = self.cursor;
            let transfer_timeout = self.client.get_slot_duration().mul_f64(self.max_transfer_slots);
            let block = stream.read_block(self.client.get_stall_timeout(), transfer_timeout).await;
            let Some(block) = block.filter(|block| block.height == from_height) else {
                let (client, index) = (&self.client, stream.node_index);
                client.nodes[index].backoff.record_failure();
                let holder_index = stream.search.peek().copied();
                self.has_switched = holder_index.is_some();
                if stream.data_start_time.is_some_and(|time| time.elapsed() >= transfer_timeout) {
                    self.max_transfer_slots *= 2.0;
                }
                self.next_node_index = holder_index.unwrap_or(client.choose_next_index(index));
                self.stream = None;
                continue;
            };
            if let Some(expected) = parent_root.filter(|root| *root != block.parent_root) {
                let node = stream.node.clone();
                self.stream = None;
                return Err(ClientError::Fork { node, height: from_height - 1, expected });
            }
            self.cursor = Cursor { from_height: from_height + 1, parent_root: Some(block.root) };
            self.max_parent_slot = Some(block.slot);
            self.max_transfer_slots = (self.max_transfer_slots * TRANSFER_TIMEOUT_DECAY).max(1.0);
            stream.search =
                search_block(&self.client, stream.node_index, from_height + 1, block.slot + 1);
            return Ok(block);
        }
    }

    fn start_connection(&self) -> Connection {
        let (client, from_height) = (self.client.clone(), self.cursor.from_height);
        let (start_time, first_index) = (self.next_connection_time, self.next_node_index);
        let filter = self.recipient.map(|key| format!("&recipient={key}")).unwrap_or_default();
        let path = format!("/v1/events?from_height={from_height}{filter}");
        Box::pin(async move {
            sleep_until(start_time).await;
            let (client, path, delay) = (&client, &path, client.get_hedge_delay());
            let connection = client.try_nodes_from(first_index, delay, |node| async move {
                let status = client.fetch_checked_status(node).await?;
                let stream = EventStream {
                    node: node.endpoint.to_string(),
                    response: node.endpoint.open_stream(path).await?,
                    parser: EventParser::default(),
                    unparsed_bytes: Bytes::new(),
                    stall_deadline: None,
                    node_index: node.index,
                    awaited_block_count: 0,
                    data_start_time: None,
                    search: search_block(client, node.index, from_height, Slot(0)),
                };
                Ok((stream, status))
            });
            connection.await
        })
    }

    async fn open_stream(&mut self) -> Result<(), ClientError> {
        let connection =
            self.connection.get_mut().take().unwrap_or_else(|| self.start_connection());
        let result = self.connection.get_mut().insert(connection).await;
        *self.connection.get_mut() = None;
        let (index, (mut stream, status)) = result?;
        self.next_node_index = self.client.choose_next_index(index);
        if std::mem::take(&mut self.has_switched) {
            stream.awaited_block_count =
                (status.finalized.height.0 + 1).saturating_sub(self.cursor.from_height.0);
        }
        self.next_connection_time = Instant::now() + self.client.options.retry_delay;
        if let Some(expected) = self.cursor.parent_root {
            let clock = ClockSample::new(&status);
            let slot_bound = clock.is_reliable.then_some(clock.current_slot + CLOCK_MARGIN_SLOTS);
            self.max_parent_slot = self.max_parent_slot.or(slot_bound);
            let (tip, height) = (status.finalized, self.cursor.from_height - 1);
            if tip.height < height && self.max_parent_slot.is_some_and(|slot| tip.slot >= slot) {
                return Err(ClientError::Fork { node: stream.node, height, expected });
            }
        }
        self.stream = Some(stream);
        Ok(())
    }
}

/// From when the block of `slot` is overdue, looks for a node other than `followed_index` that has
/// finalized `height`.
fn search_block(
    client: &Client,
    followed_index: usize,
    height: Height,
    slot: Slot,
) -> Shared<BoxFuture<'static, usize>> {
    let client = client.clone();
    let search = async move {
        let client = &client;
        client.wait_until_overdue(slot).await;
        let polls = client.poll_other_nodes(
            || followed_index,
            |node, _| async move {
                let status = client.fetch_checked_status(node).await?;
                Ok((status.is_ready() && status.finalized.height >= height).then_some(()))
            },
        );
        let (index, ()) = polls.await;
        // The followed node may be only a few milliseconds behind.
        tokio::time::sleep(client.get_hedge_interval()).await;
        index
    };
    search.boxed().shared()
}

impl EventStream {
    /// `None` if the stream ends, is malformed, or has no event data for `stall_timeout`. Also if another
    /// node has the block, and this one has not begun it or has sent it for `transfer_timeout`.
    async fn read_block(
        &mut self,
        stall_timeout: Duration,
        transfer_timeout: Duration,
    ) -> Option<BlockResponse> {
        loop {
            let has_new_bytes = !self.unparsed_bytes.is_empty();
            let block = self.parser.parse_block(&mut self.unparsed_bytes).ok()?;
            // A large block may take long on a slow link. Keep-alive comments do not extend the
            // deadline, because a partitioned node sends them too.
            if block.is_some() || (has_new_bytes && self.parser.is_inside_data()) {
                self.stall_deadline = None;
            }
            if block.is_some() {
                self.awaited_block_count = self.awaited_block_count.saturating_sub(1);
                self.data_start_time = None;
                return block;
            }
            let deadline =
                *self.stall_deadline.get_or_insert_with(|| Instant::now() + stall_timeout);
            let switch_time = match self.parser.is_inside_data() {
                true => {
                    Some(*self.data_start_time.get_or_insert_with(Instant::now) + transfer_timeout)
                }
                false => (self.awaited_block_count == 0).then(Instant::now),
            };
            let search = async {
                sleep_until(switch_time?).await;
                Some(self.search.clone().await)
            };
            self.unparsed_bytes = tokio::select! {
                biased;
                chunk = timeout_at(deadline, self.response.chunk()) => chunk.ok()?.ok()??,
                Some(_) = search => return None,
            };
        }
    }
}
