//! Cross-origin access for browsers. It wraps the limits as well as the router, so that a page can
//! read a 413 or a 429, which it would otherwise have to treat as a lost response.

use axum::{
    http::{HeaderName, HeaderValue, Method, Request, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};

const PREFLIGHT_HEADERS: [(HeaderName, &str); 3] = [
    (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, last-event-id"),
    (header::ACCESS_CONTROL_MAX_AGE, "7200"),
];

/// `*`, or an origin in the form that browsers send, such as `https://shop.example`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct CorsOrigin(String);

impl TryFrom<String> for CorsOrigin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let origin = text.trim().trim_end_matches('/').to_ascii_lowercase();
        let is_valid = origin.parse::<Uri>().is_ok_and(|uri| {
            uri.scheme().is_some() && uri.path() == "/" && !origin.contains(['*', '?', '#', '@'])
        });
        if !is_valid && origin != "*" {
            return Err(format!("origin is {text:?}, expected \"*\" or scheme://host[:port]"));
        }
        let default_port = if origin.starts_with("https:") { ":443" } else { ":80" };
        Ok(Self(origin.strip_suffix(default_port).unwrap_or(&origin).to_owned()))
    }
}

/// Answers the preflight request of an allowed origin, and passes any other to `handle_request`.
pub(crate) async fn apply_cors<B, F: Future<Output = Response>>(
    allowed_origins: &[CorsOrigin],
    request: Request<B>,
    handle_request: impl FnOnce(Request<B>) -> F,
) -> Response {
    let origin = (request.headers().get(header::ORIGIN).cloned()).filter(|origin| {
        allowed_origins.iter().any(|allowed| allowed.0 == "*" || allowed.0 == *origin)
    });
    let mut response = if origin.is_some() && request.method() == Method::OPTIONS {
        (StatusCode::NO_CONTENT, PREFLIGHT_HEADERS).into_response()
    } else {
        handle_request(request).await
    };
    let headers = response.headers_mut();
    if !allowed_origins.is_empty() {
        headers.insert(header::VARY, header::ORIGIN.into());
    }
    if let Some(origin) = origin {
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers
            .insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from(header::RETRY_AFTER));
    }
    response
}
