//! Cross-origin requests.

use reqwest::Method;
use slotfin_api::{ApiConfig, CorsOrigin};

use crate::client::TestServer;

const ORIGIN: &str = "https://shop.example";

#[tokio::test]
async fn only_a_configured_origin_may_read_answers_and_refusals() {
    for (configured, is_allowed) in [
        (None, false),
        (Some("https://other.example"), false),
        (Some("HTTPS://Shop.Example:443/"), true),
        (Some("*"), true),
    ] {
        let cors_origins =
            configured.iter().map(|text| text.to_string().try_into().unwrap()).collect();
        let server = TestServer::with_config(ApiConfig { cors_origins, ..ApiConfig::default() });
        for (method, path, body_bytes, expected_status) in [
            (Method::GET, "/v1/status", 0, 200),
            (Method::POST, "/v1/payments/batch", (1 << 20) + 1, 413),
            (Method::OPTIONS, "/v1/payments", 0, if configured.is_some() { 200 } else { 405 }),
        ] {
            let request = server.build_request(method, path).body(vec![b' '; body_bytes]);
            let response = request.header("origin", ORIGIN).send().await.unwrap();
            assert_eq!(response.status(), expected_status);
            let header = response.headers().get("access-control-allow-origin");
            assert_eq!(header.map(|value| value.to_str().unwrap()), is_allowed.then_some(ORIGIN));
        }
    }
}

#[test]
fn an_origin_that_can_never_match_is_refused() {
    for text in ["", "shop.example", "https://shop.example/cart", "https://*.example"] {
        assert!(CorsOrigin::try_from(text.to_owned()).is_err(), "{text}");
    }
}
