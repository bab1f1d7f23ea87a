//! Nodes whose answers keep arriving, too slowly.

use super::*;

/// `prefix`, and then 50 spaces a second without end.
pub fn create_trickling_body(prefix: &'static str) -> Body {
    let spaces = stream::repeat(" ").then(async |space| {
        tokio::time::sleep(Duration::from_millis(20)).await;
        space
    });
    Body::from_stream(stream::iter([prefix]).chain(spaces).map(Ok::<_, Infallible>))
}

#[tokio::test]
async fn a_follower_leaves_a_node_that_sends_a_block_slower_than_the_chain_grows() {
    let slow = Router::new().fallback(async || create_trickling_body("data: "));
    let fast = Router::new().fallback(format_event(1));
    let urls = [start_node_with_slots(2_000, slow).await, start_node_with_slots(2_000, fast).await];
    let options =
        ClientOptions { stall_timeout: Duration::from_secs(600), ..ClientOptions::default() };
    let mut follower =
        Client::new(urls, options).unwrap().follow_payments(AccountKey::default(), Height(1));
    let block = timeout(Duration::from_secs(60), follower.receive_block()).await;
    assert_eq!(block.unwrap().unwrap().height, Height(1));
}

#[tokio::test]
async fn a_call_ends_although_its_only_node_keeps_sending_bytes() {
    let url =
        start_node(CHAIN_ID, Router::new().fallback(async || create_trickling_body(""))).await;
    let (request_timeout, retry_timeout) = (Duration::from_millis(500), Duration::ZERO);
    let options = ClientOptions { request_timeout, retry_timeout, ..ClientOptions::default() };
    let client = Client::new([url], options).unwrap();
    let result = timeout(Duration::from_secs(60), client.get_balance(AccountKey::default())).await;
    assert!(matches!(result, Ok(Err(ClientError::NoResponse { .. }))), "{result:?}");
}
