//! The server-sent event stream of finalized blocks.
//!
//! A stream is a cursor over the finalized chain, not a subscription with a queue. It cannot skip a
//! height, catching up and following the tip are one code path, and a slow client only falls behind.

use std::{io, sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use slotfin_types::{
    AccountKey, Height,
    api::{ErrorCode, FINALIZED_BLOCK_EVENT},
};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, timeout_at},
};

use super::DataRouteErrors;
use crate::{
    ApiError, ApiResult,
    block_json::BlockJson,
    config::to_duration,
    parameters::{QueryParameters, parse_parameter},
    state::SharedState,
    streaming::{BodySender, spawn_body},
};

const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(5);
const RESPONSE_HEADERS: [(&str, &str); 3] = [
    ("content-type", "text/event-stream"),
    ("cache-control", "no-cache"),
    ("x-accel-buffering", "no"),
];

/// Streams finalized blocks in height order, without gaps.
///
/// Each event has the name `finalized_block`, the height as its id, and a `BlockResponse` as its
/// data. The stream ends when the node is no longer ready; resume it at any node.
#[utoipa::path(get, path = "/v1/events", tag = "chain",
    params(
        ("from_height" = Option<u64>, Query,
            description = "The first height. The default is the next block to be finalized."),
        ("recipient" = Option<AccountKey>, Query,
            description = "Lists only the payments to this key. Each block still has an event."),
        ("Last-Event-ID" = Option<u64>, Header, nullable = false,
            description = "Resumes after this height. It overrides `from_height`."),
    ),
    responses(
        (status = 200, description = "The stream.", content_type = "text/event-stream"),
        DataRouteErrors,
    )
)]
pub(super) async fn stream_events(
    State(state): State<SharedState>,
    query: QueryParameters,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let recipient = query.parse_value("recipient")?;
    let from_height = query.parse_value("from_height")?.map(Height);
    let first_height = parse_last_event_id(&headers)?.map(|height| height + 1).or(from_height);
    state.check_ready()?;
    let permit = state.stream_permits.clone().try_acquire_owned().map_err(|_| {
        let max_streams = state.config.max_event_streams;
        ApiError::new(
            ErrorCode::Overloaded,
            format!("api.max_event_streams ({max_streams}) is reached"),
        )
    })?;
    let next_height = first_height.unwrap_or_else(|| state.get_tip().height + 1);
    let send_timeout = to_duration(state.config.send_timeout_ms);
    let stream = EventStream { state, recipient, next_height, _permit: permit };
    // Missing or pruned history can be an HTTP error only before the response starts.
    let first_event = stream.read_event().await?;
    let body = spawn_body(send_timeout, |sender| stream.send_events(first_event, sender));
    Ok((RESPONSE_HEADERS, body).into_response())
}

fn parse_last_event_id(headers: &HeaderMap) -> ApiResult<Option<Height>> {
    let value = headers.get("last-event-id").filter(|value| !value.is_empty());
    let text = value.map(|value| String::from_utf8_lossy(value.as_bytes()));
    text.map(|text| parse_parameter("Last-Event-ID", &text).map(Height)).transpose()
}

struct BlockEvent {
    block: Arc<BlockJson>,
    /// The payments that pass the stream's filter, if it has one.
    selected_indexes: Option<Vec<usize>>,
}

struct EventStream {
    state: SharedState,
    recipient: Option<AccountKey>,
    next_height: Height,
    _permit: OwnedSemaphorePermit,
}

impl EventStream {
    /// The event at `next_height`; `None` if that block is not yet finalized.
    async fn read_event(&self) -> ApiResult<Option<BlockEvent>> {
        self.state.check_ready()?;
        let tip_height = self.state.get_tip().height;
        if self.next_height > tip_height {
            return Ok(None);
        }
        let block = self.state.blocks.read_block(self.next_height, tip_height).await?;
        let selected_indexes = match &self.recipient {
            Some(recipient) => Some(block.find_payments_to(recipient).await?),
            None => None,
        };
        Ok(Some(BlockEvent { block, selected_indexes }))
    }

    async fn send_events(
        mut self,
        first_event: Option<BlockEvent>,
        sender: BodySender,
    ) -> io::Result<()> {
        let mut changes = self.state.subscribe_changes();
        if let Some(event) = first_event {
            self.send_event(event, &sender).await?;
        }
        // Only a write moves this deadline. Blocks below `next_height` wake the stream too.
        let mut keep_alive_time = Instant::now() + KEEP_ALIVE_PERIOD;
        loop {
            match self.read_event().await {
                Ok(Some(event)) => self.send_event(event, &sender).await?,
                Ok(None) if timeout_at(keep_alive_time, changes.changed()).await.is_ok() => {
                    continue;
                }
                Ok(None) => sender.send_chunks([Bytes::from_static(b": keep-alive\n\n")]).await?,
                // A comment, so that each `data` line of a stream is a block.
                Err(error) => {
                    return sender.send_chunks([format!(": {}\n\n", error.0).into()]).await;
                }
            }
            keep_alive_time = Instant::now() + KEEP_ALIVE_PERIOD;
        }
    }

    async fn send_event(&mut self, event: BlockEvent, sender: &BodySender) -> io::Result<()> {
        let fields = format!("event: {FINALIZED_BLOCK_EVENT}\nid: {}\ndata: ", self.next_height);
        let data = event.block.iter_chunks(event.selected_indexes.as_deref());
        let terminator = Bytes::from_static(b"\n\n");
        self.next_height = self.next_height + 1;
        sender.send_chunks([fields.into()].into_iter().chain(data).chain([terminator])).await
    }
}
