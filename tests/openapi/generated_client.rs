//! Reads a finalized payment, and submits it again, through a client that OpenAPI Generator made.
//! Its integers have a fixed width, so a wrong `format` fails. The arguments are a URL and an id.

use openapi::{
    apis::{chain_api, configuration::Configuration, node_api, payments_api},
    models::{BatchItem, PaymentStatus},
};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let node = &Configuration { base_path: arguments[1].clone(), ..Configuration::default() };
    let id = &arguments[2];
    let time_ms: i64 = node_api::get_status(node)?.time_ms;
    assert!(time_ms > 1 << 40);
    node_api::get_slots(node)?;
    node_api::get_peers(node)?;
    node_api::get_aggregation(node)?;

    let payment = *payments_api::get_receipt(node, id, Some(1_000), None)?.payment;
    assert_eq!(payment.amount, "5");
    let mut response = payments_api::submit_payment(node, payment.clone())?;
    assert_eq!(response.status, PaymentStatus::Finalized);
    assert_eq!(response.payment.take().flatten().ok_or("no payment")?.amount, "5");
    let expected_items = [BatchItem::PaymentResponse(response.into())];
    assert_eq!(payments_api::submit_batch(node, vec![payment.clone()])?, expected_items);
    assert_eq!(payments_api::get_payments(node, vec![id.clone()], None)?, expected_items);

    let (account, end_ms) = (&payment.recipient, Some(time_ms));
    let reference = Some(payment.reference.as_str());
    let get_page = |credits| {
        chain_api::get_statement(
            node, account, None, None, None, end_ms, None, None, None, credits, reference,
        )
    };
    assert_eq!(&get_page(None)?.payments[0].id, id);
    assert!(get_page(Some(false))?.payments.iter().all(|entry| &entry.id != id));
    Ok(())
}
