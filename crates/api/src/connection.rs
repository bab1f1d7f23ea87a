//! Serves HTTP/1.1 or HTTP/2 on one connection.

use std::{
    io,
    net::{IpAddr, Shutdown},
    pin::pin,
    sync::{Arc, LazyLock},
    time::Duration,
};

use axum::http::Request;
use futures_util::FutureExt as _;
use hyper::{
    body::Incoming,
    service::{Service as _, service_fn},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto::Builder,
};
use socket2::SockRef;
use tokio::{net::TcpStream, time::timeout};
use tokio_io_timeout::TimeoutWriter;

use crate::{
    ApiError,
    config::to_duration,
    connection_table::ConnectionPermit,
    request::ApiService,
    socket::{Activity, MAX_HEAD_BYTES, MonitoredSocket},
    state::SharedState,
};

/// Without this, the kernel holds megabytes for each client that does not read.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 << 10;
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection has one worker, so a busy proxy must open several.
const MAX_HTTP2_STREAMS: u32 = 256;
/// The part of a refused body that is still transferred.
const HTTP2_STREAM_WINDOW_BYTES: u32 = 64 << 10;

static PROTOCOLS: LazyLock<Builder<TokioExecutor>> = LazyLock::new(|| {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().header_read_timeout(None).half_close(true).max_buf_size(MAX_HEAD_BYTES);
    builder
        .http2()
        .max_concurrent_streams(MAX_HTTP2_STREAMS)
        .initial_stream_window_size(HTTP2_STREAM_WINDOW_BYTES)
        // At these limits a connection is closed, which would let one user of a proxy end the
        // requests of all others by cancelling its own.
        .max_pending_accept_reset_streams(16 * MAX_HTTP2_STREAMS as usize)
        .max_local_error_reset_streams(None);
    builder
});

/// What the requests of a connection know about it.
pub(crate) struct Connection {
    pub(crate) peer: IpAddr,
    pub(crate) is_proxy: bool,
    pub(crate) activity: Arc<Activity>,
    /// Set if the connection is over a limit.
    pub(crate) refusal: Option<ApiError>,
}

pub(crate) async fn serve_connection(
    state: SharedState,
    service: ApiService,
    socket: std::net::TcpStream,
    connection: Connection,
    _permit: Option<ConnectionPermit>,
) {
    let Ok(socket) = socket.set_nodelay(true).and_then(|()| TcpStream::from_std(socket)) else {
        return;
    };
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    let ((reader, writer), connection) = (socket.into_split(), Arc::new(connection));
    let (socket, activity) = (writer.as_ref(), &connection.activity);
    let buffer_quota = state.limits.buffer_quota.clone();
    let mut stream =
        TimeoutWriter::new(MonitoredSocket::new(reader, activity.clone(), buffer_quota));
    stream.set_timeout(Some(to_duration(state.config.send_timeout_ms)));
    let request_connection = connection.clone();
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(request_connection.clone());
        service.call(request)
    });
    // The server waits at shutdown until all such receivers are dropped.
    let mut is_stopping = state.is_stopping.subscribe();
    let serve_requests = async {
        let mut protocol =
            pin!(PROTOCOLS.serve_connection(TokioIo::new(Box::pin(stream)), service));
        tokio::select! {
            biased;
            result = &mut protocol => return result,
            () = activity.wait_for_disconnect(socket) => return Ok(()),
            () = activity.wait_until_idle(to_duration(state.config.header_timeout_ms)) => {}
            () = activity.close_signal.notified() => {}
            () = is_stopping.wait_for(|is_stopping| *is_stopping).map(drop) => {}
        }
        protocol.as_mut().graceful_shutdown();
        timeout(LINGER_TIMEOUT, protocol).await?
    };
    let serve_and_close = async {
        if let Err(error) = serve_requests.await {
            tracing::debug!(%error, peer = %connection.peer, "an API connection failed");
        }
        timeout(LINGER_TIMEOUT, close_socket(socket)).await
    };
    tokio::select! {
        _ = serve_and_close => {}
        // A reset frees the kernel's buffers at once.
        () = activity.eviction_signal.notified() => drop(SockRef::from(socket).set_linger(Some(Duration::ZERO))),
    }
    writer.forget();
}

/// Discards input until the client closes. Closing with unread input would reset the connection, and
/// a client that is still sending would never see its 413 or 429.
async fn close_socket(socket: &TcpStream) -> io::Result<()> {
    SockRef::from(socket).shutdown(Shutdown::Write)?;
    loop {
        socket.readable().await?;
        match socket.try_read(&mut [0; 8 << 10]) {
            Ok(0) => return Ok(()),
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => tokio::task::consume_budget().await,
        }
    }
}
