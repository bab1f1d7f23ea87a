//! Metrics whose labels come from peers.

use slotfin_api::Sample;

use crate::client::TestServer;

#[tokio::test]
async fn a_peer_version_whose_series_has_the_hash_of_another_is_reported() {
    // With it, the series has the 64-bit FNV-1a hash of `slotfin_epoch`.
    let (server, version) = (TestServer::start(), "0.1.0+97XCf29p9E32L8F");
    let sample = Sample::new("slotfin_peer_info", "Claimed version", 1);
    server.node.state.lock().samples =
        vec![sample.with_label("version", version).with_label("peer", "1")];
    let expected_line = format!(r#"slotfin_peer_info{{peer="1",version="{version}"}} 1"#);
    assert!(server.has_metric_line(&expected_line).await);
    assert!(server.has_metric_line("slotfin_epoch 0").await);
}
