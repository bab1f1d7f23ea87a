//! The routes for wallets, merchants and followers. Metrics, diagnostics, the dashboard and changes are for the
//! operator, on `api.listen`.

use slotfin_types::api::ErrorCode;

use crate::{ApiError, ApiResult};

/// As in `deploy/Caddyfile`. A `*` matches any rest.
const PUBLIC_PATHS: &[&str] = &[
    "/v1/payments",
    "/v1/payments/*",
    "/v1/transactions",
    "/v1/accounts/*",
    "/v1/supply",
    "/v1/blocks/*",
    "/v1/events",
    "/v1/status",
    "/v1/validators",
    "/v1/genesis",
    "/v1/handovers",
    "/v1/finality",
    "/v1/sync",
    "/health",
    "/health/serving",
    "/health/live",
    "/openapi.json",
];

pub(crate) fn check_public_path(path: &str) -> ApiResult<()> {
    let is_match = |pattern: &&str| {
        pattern.strip_suffix('*').map_or(path == *pattern, |prefix| path.starts_with(prefix))
    };
    if PUBLIC_PATHS.iter().any(is_match) {
        return Ok(());
    }
    let message = format!("path {path:?} is not a public route; api.listen serves the others");
    Err(ApiError::new(ErrorCode::NotFound, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_proxy_serves_the_same_paths() {
        let text = include_str!("../../../deploy/Caddyfile");
        let line = text.lines().find_map(|line| line.trim().strip_prefix("@public path "));
        assert_eq!(Vec::from_iter(line.unwrap().split(' ')), PUBLIC_PATHS);
    }
}
