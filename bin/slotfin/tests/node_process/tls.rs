//! A node that serves wallets over TLS.

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    harness::{TestNetwork, allocate_address},
    support::{wait_for_value, wait_until},
};

/// Writes a new certificate with its key, and returns a client that trusts only it.
fn write_certificate(network: &TestNetwork) -> reqwest::blocking::Client {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    network.write_file("chain.pem", identity.cert.pem());
    network.write_file("key.pem", identity.signing_key.serialize_pem());
    let root = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
    let builder = reqwest::blocking::Client::builder().no_proxy().pool_max_idle_per_host(0);
    builder.tls_built_in_root_certs(false).add_root_certificate(root).build().unwrap()
}

#[test]
fn payments_are_served_over_tls_and_a_reload_takes_only_a_usable_certificate() {
    let (network, address) = (TestNetwork::create_files(1), allocate_address());
    let config = std::fs::read_to_string(network.get_path("0.toml")).unwrap();
    let files = "certificate_file = 'chain.pem'\nkey_file = 'key.pem'";
    network.write_file("0.toml", format!("{config}[api.tls]\nlisten = '{address}'\n{files}"));
    network.start_node(0).assert_exit(1, "cannot load api.tls.certificate_file");

    let client = write_certificate(&network);
    let node = network.start_ready_nodes(1).remove(0);
    let (url, payment) = (format!("https://{address}/v1/payments"), node.sign_payments([1]));
    let get_status = |client: &reqwest::blocking::Client| {
        wait_for_value(|| {
            let Ok(response) = client.post(&url).json(&payment[0]).send() else {
                return Some(None);
            };
            let answer: Value = response.json().unwrap();
            (answer["status"] != "undecided").then(|| answer["status"].as_str().map(str::to_owned))
        })
    };
    wait_until(|| get_status(&client).as_deref() == Some("finalized"));

    network.write_file("chain.pem", "");
    node.send_signal(Signal::HUP);
    wait_until(|| node.read_log().contains("kept the loaded TLS certificate"));
    let renewed_client = write_certificate(&network);
    assert_eq!(get_status(&renewed_client), None);
    assert_eq!(get_status(&client).as_deref(), Some("finalized"));

    node.send_signal(Signal::HUP);
    wait_until(|| node.read_log().contains("reloaded the configuration"));
    assert_eq!(get_status(&renewed_client).as_deref(), Some("finalized"));
    assert!(!node.read_log().contains("need a restart"));
}
