//! The description of the errors that several routes share.

use slotfin_types::api::ErrorResponse;
use utoipa::IntoResponses;

/// The refusals that all payment, account, block and event routes share.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "only describes responses; `ApiError` builds them")]
pub(super) enum DataRouteErrors {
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
