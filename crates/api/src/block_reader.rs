//! Sends one block to one client. While the client is slow, the reader releases the block whenever
//! the cache needs its memory, and loads it again once the client has read on.

use std::{io, net::IpAddr, pin::pin, sync::Arc};

use slotfin_types::{AccountKey, Height};
use tokio::time::timeout;

use crate::{
    ApiError, ApiResult, block_cache::MIN_HOLD_DURATION, block_json::BlockJson, state::SharedState,
    streaming::BodySender,
};

const BLOCK_SUFFIX: &str = "]}";

pub(crate) struct BlockReader {
    state: SharedState,
    client: IpAddr,
    height: Height,
    block: Arc<BlockJson>,
}

impl BlockReader {
    pub(crate) async fn open(
        state: SharedState,
        client: IpAddr,
        height: Height,
    ) -> ApiResult<Self> {
        let block = read_block(&state, client, height).await?;
        Ok(Self { state, client, height, block })
    }

    /// The size of the block's JSON with all payments.
    pub(crate) async fn count_bytes(&self) -> ApiResult<usize> {
        Ok(self.block.prefix.len() + self.block.count_payment_bytes().await? + BLOCK_SUFFIX.len())
    }

    /// Sends `prefix`, the block's JSON on one line, and `suffix`. With a `recipient`, only the
    /// payments to it are listed. Fails unless the client reads it all within the send timeout.
    pub(crate) async fn send_block(
        self,
        sender: &BodySender,
        recipient: Option<&AccountKey>,
        prefix: String,
        suffix: &str,
    ) -> io::Result<()> {
        let Self { state, client, height, block } = self;
        let convert_error = |error: ApiError| io::Error::other(error.0.to_string());
        let (mut json, mut held_block, mut sent_count) = (prefix + &block.prefix, Some(block), 0);
        let send_chunks = async {
            loop {
                let mut reservation = pin!(sender.reserve_chunk());
                let permit = loop {
                    held_block.take_if(|block| state.blocks.must_release(block));
                    if held_block.is_none() {
                        break reservation.await?;
                    } else if let Ok(permit) = timeout(MIN_HOLD_DURATION, &mut reservation).await {
                        break permit?;
                    }
                };
                let block = match held_block.take() {
                    Some(block) => block,
                    None => read_block(&state, client, height).await.map_err(convert_error)?,
                };
                let selected = match recipient {
                    Some(key) => Some(block.find_payments_to(key).await.map_err(convert_error)?),
                    None => None,
                };
                let mut positions =
                    sent_count..selected.map_or(block.get_payment_count(), <[_]>::len);
                block.render_payments(
                    &mut json,
                    permit.get_capacity_bytes(),
                    &mut positions,
                    selected,
                );
                if positions.is_empty() {
                    return sender.send_chunk(json + BLOCK_SUFFIX + suffix, permit);
                }
                sender.send_chunk(std::mem::take(&mut json), permit)?;
                (held_block, sent_count) = (Some(block), positions.start);
            }
        };
        timeout(sender.send_timeout, send_chunks).await?
    }
}

/// The future is boxed, so that it takes no memory in a stream that waits.
async fn read_block(
    state: &SharedState,
    client: IpAddr,
    height: Height,
) -> ApiResult<Arc<BlockJson>> {
    Box::pin(state.blocks.read_block(client, height, state.get_tip().height)).await
}
