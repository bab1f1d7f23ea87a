//! Applies a client's limits to a request, passes it to the router, and accounts for its response.

use std::{
    io,
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use axum::{
    Json, Router,
    body::Body,
    http::{HeaderValue, Method, Request, Version, header::CONNECTION},
    response::{IntoResponse as _, Response},
};
use bytes::Bytes;
use futures_util::{FutureExt as _, future::BoxFuture};
use hyper::body::{Body as _, Frame, Incoming, SizeHint};
use hyper_util::service::TowerToHyperService;
use slotfin_types::api::ErrorCode;
use tokio::sync::Notify;
use tower::{Service as _, ServiceBuilder, util::BoxCloneSyncService};

use crate::{
    ApiResult,
    client_address::identify_client,
    connection::Connection,
    cors::build_cors_layer,
    limits::{MAX_PAYMENT_BODY_BYTES, create_memory_refusal},
    memory::attach_guard,
    quota::Lease,
    routes::{StatusQuery, build_router},
    socket::OpenRequest,
    state::{ApiState, SharedState},
    streaming::SMALL_CHUNK_BYTES,
};

/// These routes are exempt from the limits on connections and on the request rate.
const MONITORING_PATHS: [&str; 3] = ["/health", "/health/live", "/metrics"];
/// The stream, the task and the handler of a request.
const REQUEST_BYTES: usize = 4 << 10;
const HEADER_OVERHEAD_BYTES: usize = 64;

/// An error aborts the request without a response.
pub(crate) type ApiService =
    TowerToHyperService<BoxCloneSyncService<Request<Incoming>, Response<ResponseBody>, io::Error>>;

/// A service for requests that have their [`Connection`] as an extension.
pub(crate) fn build_service(state: &SharedState) -> ApiService {
    let cors = build_cors_layer(&state.config.cors_origins);
    let (state, router) = (state.clone(), build_router(state.clone()));
    let serve = move |request| serve_request(state.clone(), router.clone(), Box::new(request));
    let service = ServiceBuilder::new().option_layer(cors).service_fn(serve);
    TowerToHyperService::new(BoxCloneSyncService::new(service))
}

/// `request` is boxed, because a future keeps the space of its arguments during a wait.
async fn serve_request(
    state: SharedState,
    router: Router,
    mut request: Box<Request<Incoming>>,
) -> io::Result<Response<ResponseBody>> {
    let connection: Arc<Connection> =
        request.extensions_mut().remove().expect("serve_connection adds the extension");
    let client = identify_client(&state.config.trusted_proxies, connection.peer, request.headers());
    let is_http2 = request.version() == Version::HTTP_2;
    let is_monitoring = MONITORING_PATHS.contains(&request.uri().path());
    let has_effect =
        request.method() == Method::POST && request.uri().path() != "/v1/payments/statuses";
    let mut open_request = OpenRequest::new(connection.activity.clone(), is_http2);
    let eviction_signal = Arc::<Notify>::default();
    let respond = async {
        if let Some(refusal) = connection.refusal.as_ref().filter(|_| !is_monitoring) {
            return Err(refusal.clone());
        }
        // Otherwise the request counts as its client's connection.
        let _lease = (is_http2 || connection.is_proxy)
            .then(|| {
                state.limits.lease_request_memory(
                    client,
                    estimate_bytes(&request),
                    is_monitoring,
                    &eviction_signal,
                )
            })
            .transpose()?;
        let routing =
            route_request(&state, router, client, is_monitoring, request, &mut open_request);
        let query = {
            let mut response = Box::pin(routing).await?;
            let Some(query) = response.extensions_mut().remove::<StatusQuery>() else {
                return Ok(response);
            };
            query
        };
        Ok(Json(query.read_status(&state, client).await?).into_response())
    };
    let mut response = tokio::select! {
        biased;
        result = respond => result.into_response(),
        () = eviction_signal.notified() => match has_effect {
            true => return Err(io::ErrorKind::OutOfMemory.into()),
            false => create_memory_refusal(client).into_response(),
        },
    };
    open_request.record_response();
    state.metrics.count_response(response.extensions().get::<ErrorCode>().copied());
    if connection.refusal.is_some() && is_http2 {
        connection.activity.close_signal.notify_one();
    } else if connection.refusal.is_some() || !(is_http2 || open_request.is_complete()) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    let (parts, body) = response.into_parts();
    let mut body = ResponseBody { body, _request: Some(open_request), ..ResponseBody::default() };
    if is_http2 {
        body.lease_memory(&state, &connection, client).or(Err(io::ErrorKind::OutOfMemory))?;
    }
    Ok(Response::from_parts(parts, body))
}

/// The memory of `request` without a large body, which has its own lease.
fn estimate_bytes(request: &Request<Incoming>) -> usize {
    let header_bytes = (request.headers().iter())
        .map(|(name, value)| HEADER_OVERHEAD_BYTES + name.as_str().len() + value.len());
    let target_bytes = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let body_bytes =
        request.size_hint().upper().unwrap_or(u64::MAX).min(MAX_PAYMENT_BODY_BYTES as u64);
    REQUEST_BYTES + header_bytes.sum::<usize>() + target_bytes + body_bytes as usize
}

/// Buffers the body, and calls `router` with `client` as an extension.
async fn route_request(
    state: &ApiState,
    mut router: Router,
    client: IpAddr,
    is_monitoring: bool,
    request: Box<Request<Incoming>>,
    open_request: &mut OpenRequest,
) -> ApiResult<Response> {
    if !is_monitoring {
        state.get_worker_waits().yield_to_answers().await;
    }
    let (mut parts, body) = request.into_parts();
    // The body is read before any other refusal, so that the connection stays usable after one.
    let body = state.limits.read_body(client, parts.uri.path(), Body::new(body)).await?;
    open_request.record_body();
    if !is_monitoring && body.len() <= MAX_PAYMENT_BODY_BYTES {
        // `read_body` has counted a larger one.
        state.limits.check_request_rate(client, body.len())?;
    }
    parts.extensions.insert(client);
    Ok(router.call(Request::from_parts(parts, Body::from(body))).await.into_response())
}

/// Keeps its request open until it has ended, and its lease until its data is written.
#[derive(Default)]
pub(crate) struct ResponseBody {
    body: Body,
    lease: Option<Arc<Lease>>,
    eviction: Option<BoxFuture<'static, ()>>,
    _request: Option<OpenRequest>,
}

impl ResponseBody {
    /// A client can leave the responses of all its streams unread, which only a reset of its
    /// connection frees. A proxy reads them, so only its streamed ones count, each by itself.
    fn lease_memory(
        &mut self,
        state: &ApiState,
        connection: &Connection,
        client: IpAddr,
    ) -> ApiResult<()> {
        let body_bytes = self.body.size_hint().exact();
        let signal = match (connection.is_proxy, body_bytes) {
            (false, _) => connection.activity.eviction_signal.clone(),
            (true, Some(_)) => return Ok(()),
            (true, None) => Arc::default(),
        };
        let byte_count = REQUEST_BYTES + body_bytes.map_or(SMALL_CHUNK_BYTES, |size| size as usize);
        self.lease =
            Some(Arc::new(state.limits.lease_request_memory(client, byte_count, true, &signal)?));
        self.eviction = connection.is_proxy.then(|| signal.notified_owned().boxed());
        Ok(())
    }
}

impl hyper::body::Body for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.eviction.as_mut().is_some_and(|eviction| eviction.poll_unpin(context).is_ready()) {
            return Poll::Ready(Some(Err(axum::Error::new("the response was evicted"))));
        }
        Pin::new(&mut self.body).poll_frame(context).map_ok(|frame| match &self.lease {
            Some(lease) => frame.map_data(|data| attach_guard(data, lease.clone())),
            None => frame,
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
