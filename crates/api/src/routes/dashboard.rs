//! Serves the files in `dashboard/`, which are compiled into the binary.

use axum::{Router, routing::get};

use crate::state::SharedState;

const HTML: &str = "text/html; charset=utf-8";

/// The path, the content type and the content of each file.
const ASSETS: &[(&str, &str, &str)] = &[("/", HTML, include_str!("../../dashboard/index.html"))];

pub(super) fn build_router() -> Router<SharedState> {
    ASSETS.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        let headers = [
            ("content-type", content_type),
            ("content-security-policy", "default-src 'self'; frame-ancestors 'none'"),
            ("x-content-type-options", "nosniff"),
            ("cache-control", "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
