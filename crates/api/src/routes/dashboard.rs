//! Serves the files in `dashboard/`, which are compiled into the binary.

use axum::{Router, routing::get};

use crate::state::SharedState;

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, the content type and the content of each file.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("../../dashboard/style.css")),
    ("/dashboard/icon.svg", "image/svg+xml", include_str!("../../dashboard/icon.svg")),
    ("/dashboard/address.js", SCRIPT, include_str!("../../dashboard/address.js")),
    ("/dashboard/diagnosis.js", SCRIPT, include_str!("../../dashboard/diagnosis.js")),
    ("/dashboard/dom.js", SCRIPT, include_str!("../../dashboard/dom.js")),
    ("/dashboard/history.js", SCRIPT, include_str!("../../dashboard/history.js")),
    ("/dashboard/lookup-form.js", SCRIPT, include_str!("../../dashboard/lookup-form.js")),
    ("/dashboard/lookup.js", SCRIPT, include_str!("../../dashboard/lookup.js")),
    ("/dashboard/main.js", SCRIPT, include_str!("../../dashboard/main.js")),
    ("/dashboard/metrics.js", SCRIPT, include_str!("../../dashboard/metrics.js")),
    ("/dashboard/peers.js", SCRIPT, include_str!("../../dashboard/peers.js")),
    ("/dashboard/slots.js", SCRIPT, include_str!("../../dashboard/slots.js")),
    ("/dashboard/supply.js", SCRIPT, include_str!("../../dashboard/supply.js")),
    ("/dashboard/tiles.js", SCRIPT, include_str!("../../dashboard/tiles.js")),
    ("/dashboard/timeline.js", SCRIPT, include_str!("../../dashboard/timeline.js")),
    ("/dashboard/validators.js", SCRIPT, include_str!("../../dashboard/validators.js")),
];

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
