//! The server-sent event stream of finalized blocks.
//!
//! A stream is a cursor over the finalized chain, not a subscription with a queue. It cannot skip a
//! height, catching up and following the tip are one code path, and a slow client only falls behind.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use slotfin_types::{AccountKey, Height, api::FINALIZED_BLOCK_EVENT};
use tokio::time::{Instant, timeout_at};

use super::errors::DataRouteErrors;
use crate::{
    ApiResult,
    block_reader::BlockReader,
    parameters::{QueryParameters, parse_parameter},
    quota::Lease,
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
    Extension(client): Extension<IpAddr>,
    query: QueryParameters,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let recipient = query.parse_value("recipient")?;
    let from_height = query.parse_value("from_height")?.map(Height);
    let first_height = parse_last_event_id(&headers)?.map(|height| height + 1).or(from_height);
    state.check_ready()?;
    let eviction_signal = Arc::default();
    let lease = state.limits.lease_stream(client, &eviction_signal)?;
    let next_height = first_height.unwrap_or_else(|| state.get_tip().height + 1);
    let stream =
        EventStream { state: state.clone(), client, recipient, next_height, _lease: lease };
    // Missing or pruned history can be an HTTP error only before the response starts.
    let first_event = stream.read_event().await?;
    let body = spawn_body(&state, |sender| async move {
        tokio::select! {
            result = stream.send_events(first_event, sender) => result,
            () = eviction_signal.notified() => Err(io::ErrorKind::QuotaExceeded.into()),
        }
    });
    Ok((RESPONSE_HEADERS, body).into_response())
}

fn parse_last_event_id(headers: &HeaderMap) -> ApiResult<Option<Height>> {
    let value = headers.get("last-event-id").filter(|value| !value.is_empty());
    let text = value.map(|value| String::from_utf8_lossy(value.as_bytes()));
    text.map(|text| parse_parameter("Last-Event-ID", &text).map(Height)).transpose()
}

struct EventStream {
    state: SharedState,
    client: IpAddr,
    recipient: Option<AccountKey>,
    next_height: Height,
    _lease: Lease,
}

impl EventStream {
    /// The event at `next_height`; `None` if that block is not yet finalized.
    async fn read_event(&self) -> ApiResult<Option<BlockReader>> {
        self.state.check_ready()?;
        let tip_height = self.state.get_tip().height;
        if self.next_height > tip_height {
            return Ok(None);
        }
        BlockReader::open(self.state.clone(), self.client, self.next_height).await.map(Some)
    }

    async fn send_events(
        mut self,
        first_event: Option<BlockReader>,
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
                Ok(None) => sender.send_text(": keep-alive\n\n".into()).await?,
                // A comment, so that each `data` line of a stream is a block.
                Err(error) => {
                    return sender.send_text(format!(": {}\n\n", error.0)).await;
                }
            }
            keep_alive_time = Instant::now() + KEEP_ALIVE_PERIOD;
        }
    }

    async fn send_event(&mut self, event: BlockReader, sender: &BodySender) -> io::Result<()> {
        let fields = format!("event: {FINALIZED_BLOCK_EVENT}\nid: {}\ndata: ", self.next_height);
        self.next_height = self.next_height + 1;
        event.send_block(sender, self.recipient.as_ref(), fields, "\n\n").await
    }
}
