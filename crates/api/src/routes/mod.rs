//! The route table. Each handler's attribute gives its path, so the router and `/openapi.json`
//! come from one source.

mod chain;
mod dashboard;
mod diagnostics;
mod events;
mod payments;
mod status;
mod submission;

use axum::{
    Json, Router,
    http::{Method, Uri},
};
use slotfin_types::api::{ErrorCode, ErrorResponse};
pub(crate) use status::describe_status;
use utoipa::{IntoResponses, OpenApi};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{ApiError, state::SharedState};

#[derive(OpenApi)]
#[openapi(info(
    title = "slotfin",
    description = "Submit payments and follow their finality. Bytes are hex, and amounts and \
                   stake are decimal strings. Release goods only on the status `finalized`."
))]
struct ApiDescription;

/// The refusals that all payment, account, block and event routes share.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "only describes responses; `ApiError` builds them")]
enum DataRouteErrors {
    /// `malformed` or `bad_signature`.
    #[response(status = 400)]
    Malformed(ErrorResponse),
    /// `pruned`: the node no longer has the history that the answer needs.
    #[response(status = 410)]
    Pruned(ErrorResponse),
    /// `overloaded`: a limit is reached.
    #[response(status = 429, headers(("Retry-After" = u32, description = "Seconds")))]
    Overloaded(ErrorResponse),
    /// `syncing` or `no_finality`.
    #[response(status = 503, headers(("Retry-After" = u32, description = "Seconds")))]
    Unavailable(ErrorResponse),
}

fn build_documented_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(submission::submit_payment))
        .routes(routes!(submission::submit_batch))
        .routes(routes!(payments::get_payment))
        .routes(routes!(payments::get_receipt))
        .routes(routes!(chain::get_account))
        .routes(routes!(chain::get_block))
        .routes(routes!(events::stream_events))
        .routes(routes!(status::get_status))
        .routes(routes!(status::get_health))
        .routes(routes!(diagnostics::get_metrics))
        .routes(routes!(diagnostics::get_slots))
        .routes(routes!(diagnostics::get_peers))
        .routes(routes!(diagnostics::get_aggregation))
        .routes(routes!(diagnostics::get_evidence))
        .routes(routes!(get_openapi))
}

pub(crate) fn build_router(state: SharedState) -> Router {
    Router::from(build_documented_routes())
        .merge(dashboard::build_router())
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .with_state(state)
}

/// This description.
#[utoipa::path(get, path = "/openapi.json", tag = "node",
    responses((status = 200, description = "An OpenAPI 3.1 document.", body = Object)))]
async fn get_openapi() -> Json<&'static utoipa::openapi::OpenApi> {
    static DESCRIPTION: std::sync::OnceLock<utoipa::openapi::OpenApi> = std::sync::OnceLock::new();
    Json(DESCRIPTION.get_or_init(|| build_documented_routes().into_openapi()))
}

async fn refuse_path(uri: Uri) -> ApiError {
    let message = format!("path {:?} is not a route; /openapi.json lists them", uri.path());
    ApiError::new(ErrorCode::NotFound, message)
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("method {method} is not allowed for path {:?}", uri.path());
    ApiError::new(ErrorCode::MethodNotAllowed, message)
}
