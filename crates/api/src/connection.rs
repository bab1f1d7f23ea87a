//! Accepts TCP connections and serves HTTP/1.1 on them, within the limits.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    http::{HeaderValue, Request, header::CONNECTION},
    response::{IntoResponse, Response},
};
use futures_util::FutureExt;
use hyper::{
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use slotfin_types::api::ErrorCode;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::Semaphore,
};
use tokio_io_timeout::TimeoutWriter;

use crate::{
    ApiError,
    config::to_duration,
    connection_table::ConnectionPermit,
    cors::apply_cors,
    error::RETRY_AFTER_SECONDS,
    routes::build_router,
    socket::{MAX_HEAD_BYTES, MonitoredSocket},
    state::{ApiState, SharedState},
};

/// Connections over the limit that are being sent their 429. Further ones are closed at once.
const MAX_REFUSED_CONNECTIONS: usize = 128;
/// Without this, the kernel holds megabytes for each client that does not read.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 << 10;
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

type RouterService = TowerToHyperService<Router>;

/// Accepts connections, and assigns them to `workers` round-robin, until the future is dropped.
pub(crate) async fn accept_connections(
    state: &SharedState,
    listener: TcpListener,
    workers: &[Handle],
) {
    let router = TowerToHyperService::new(build_router(state.clone()));
    let refusal_permits = Arc::new(Semaphore::new(MAX_REFUSED_CONNECTIONS));
    for worker in workers.iter().cycle() {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        match state.limits.admit_connection(address.ip().to_canonical()) {
            Ok(permit) => {
                // The worker registers the socket with its own I/O driver.
                let Ok(socket) = socket.into_std() else { continue };
                let connection = serve_connection(state.clone(), router.clone(), socket, permit);
                worker.spawn(connection);
            }
            Err(error) => {
                state.metrics.count_response(Some(error.0.code));
                if let Ok(permit) = refusal_permits.clone().try_acquire_owned() {
                    tokio::spawn(async move {
                        // A client discards a response that arrives before its request has left.
                        if tokio::time::timeout(LINGER_TIMEOUT, socket.peek(&mut [0])).await.is_ok()
                        {
                            close_socket(socket, encode_refusal(error).as_bytes()).await;
                        }
                        drop(permit);
                    });
                }
            }
        }
    }
}

async fn serve_connection(
    state: SharedState,
    router: RouterService,
    socket: std::net::TcpStream,
    permit: ConnectionPermit,
) {
    let Ok(mut socket) = socket.set_nodelay(true).and_then(|()| TcpStream::from_std(socket)) else {
        return;
    };
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    let activity = &permit.activity;
    let mut writer = TimeoutWriter::new(MonitoredSocket::new(
        &mut socket,
        activity.clone(),
        &state.limits.buffer_quota,
    ));
    writer.set_timeout(Some(to_duration(state.config.send_timeout_ms)));
    let service = service_fn(|request| {
        activity.record_head();
        async {
            let handler = |request| handle_request(&state, &router, &permit, request);
            let response = apply_cors(&state.config.cors_origins, request, handler).await;
            state.metrics.count_response(response.extensions().get::<ErrorCode>().copied());
            activity.record_response();
            Ok::<_, Infallible>(response)
        }
    });
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(to_duration(state.config.header_timeout_ms))
        .half_close(true)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(Box::pin(writer)), service);
    // The server waits at shutdown until all such receivers are dropped.
    let mut is_stopping = state.is_stopping.subscribe();
    let result = tokio::select! {
        result = &mut connection => Some(result),
        () = activity.evicted.notified() => None,
        () = is_stopping.wait_for(|is_stopping| *is_stopping).map(drop) => {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
            Some((&mut connection).await)
        }
    };
    drop(connection);
    let Some(result) = result else {
        // A reset frees the kernel's buffers at once.
        let _ = socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO));
        return;
    };
    if let Err(error) = result {
        tracing::debug!(%error, client = %permit.client, "an API connection failed");
    }
    tokio::select! {
        () = close_socket(socket, &[]) => {}
        () = activity.evicted.notified() => {}
    }
}

async fn handle_request(
    state: &ApiState,
    router: &RouterService,
    permit: &ConnectionPermit,
    request: Request<Incoming>,
) -> Response {
    let (mut parts, body) = request.into_parts();
    // The body is read before any other refusal, so that the connection stays usable after one.
    let body = match state.limits.read_body(permit, parts.uri.path(), Body::new(body)).await {
        Ok(body) => body,
        Err(error) => {
            return ([(CONNECTION, HeaderValue::from_static("close"))], error).into_response();
        }
    };
    permit.activity.record_body();
    if let Err(error) = state.limits.check_request_rate(permit.client) {
        return error.into_response();
    }
    parts.extensions.insert(permit.client);
    router.call(Request::from_parts(parts, Body::from(body.bytes.clone()))).await.into_response()
}

/// The response to a connection whose request is never parsed.
fn encode_refusal(error: ApiError) -> String {
    let body = serde_json::json!(error.into_body()).to_string();
    format!(
        "HTTP/1.1 429 Too Many Requests\r\ncontent-type: application/json\r\nconnection: close\r\n\
         retry-after: {RETRY_AFTER_SECONDS}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// Sends `last_bytes` and discards input until the client closes. Closing with unread input would
/// reset the connection, and a client that is still sending would never see its 413 or 429.
async fn close_socket(mut socket: TcpStream, last_bytes: &[u8]) {
    let linger = async {
        socket.write_all(last_bytes).await?;
        socket.shutdown().await?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    };
    let _ = tokio::time::timeout(LINGER_TIMEOUT, linger).await;
}
