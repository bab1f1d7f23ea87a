//! Cross-origin access for browsers. It wraps the limits as well as the router, so that a page can
//! read a 413 or a 429, which it would otherwise have to treat as a lost response.

use std::time::Duration;

use axum::http::{HeaderName, Method, Uri, header};
use serde::{Deserialize, Serialize};
use tower_http::cors::{AllowOrigin, CorsLayer};

const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7_200);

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

/// `None` without `origins`.
pub(crate) fn build_cors_layer(origins: &[CorsOrigin]) -> Option<CorsLayer> {
    let origins = Some(origins.to_vec()).filter(|origins| !origins.is_empty())?;
    let layer = CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| {
            origins.iter().any(|allowed| allowed.0 == "*" || allowed.0 == *origin)
        }))
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([
            header::AUTHORIZATION,
            header::CONTENT_TYPE,
            HeaderName::from_static("last-event-id"),
        ])
        .expose_headers([header::RETRY_AFTER])
        .vary([header::ORIGIN]);
    Some(layer.max_age(PREFLIGHT_MAX_AGE))
}
