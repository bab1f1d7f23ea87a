//! A node whose input or log is a FIFO that does not make progress.

use std::{io::Write as _, net::TcpStream, process::Command};

use serde_json::Value;

use rustix::process::Signal;

use crate::{
    harness::TestNetwork,
    support::{wait_for_value, wait_until},
};

#[test]
fn the_stored_status_is_served_while_the_state_loads() {
    let network = TestNetwork::create_files(1);
    let node = network.start_ready_nodes(1).remove(0);
    let earlier_height = node.send_request("/v1/status", None)["finalized"]["height"].as_u64();
    drop(node);

    let node = network.start_in_shell(0, "mkfifo fifo && export SLOTFIN_ACCOUNTS_FILE=fifo");
    // The first read checks the file's hash, and the second loads the state.
    let accounts = std::fs::read(network.get_path("accounts.bin")).unwrap();
    wait_until(|| network.get_path("fifo").exists());
    network.write_file("fifo", &accounts);
    wait_until(|| node.send_request("/v1/status", None) != Value::Null);
    let status = node.send_request("/v1/status", None);
    assert_eq!(status["sync_state"], "recovering");
    assert!(status["finalized"]["height"].as_u64() >= earlier_height);
    assert_eq!(node.send_request("/v1/blocks/0", None)["error"]["code"], "syncing");

    network.write_file("fifo", accounts);
    node.wait_until_ready();
    let route = format!("/v1/payments/{}?wait_ms=120000", node.submit_payment(1));
    assert_eq!(node.send_request(&route, None)["status"], "finalized");
}

#[test]
fn a_node_finalizes_and_stops_although_its_standard_error_is_full() {
    let network = TestNetwork::create_files(1);
    let fill_pipe = "! dd if=/dev/zero of=fifo bs=4096 oflag=nonblock 2>/dev/null";
    let node = network.start_in_shell(0, &format!("mkfifo fifo && exec 2<>fifo && {fill_pipe}"));
    node.wait_until_ready();
    node.wait_until_finalized(&node.submit_payment(1));
    node.send_signal(Signal::TERM);
    node.assert_exit(0, "");
}

#[test]
fn a_stalled_read_of_a_recent_payment_blocks_no_other_request() {
    let network = TestNetwork::create_files(1);
    let node = network.start_ready_nodes(1).remove(0);
    let route = format!("/v1/payments/{}?wait_ms=120000", node.submit_payment(1));
    let height = wait_for_value(|| node.send_request(&route, None)["height"].as_u64());
    let fifo_path = network.get_path("fifo");
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    let block_path = network.get_path(&format!("data-0/blocks/00000000/{height:012}.block"));
    std::fs::rename(fifo_path, block_path).unwrap();
    let _sockets = [(); 8].map(|()| {
        let mut socket = TcpStream::connect(&node.api_address).unwrap();
        socket.write_all(format!("GET {route} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
        assert_eq!(node.send_request("/health/live", None)["status"], "live");
        socket
    });
}

#[test]
fn a_blocked_read_of_a_reload_is_logged_and_delays_no_other_setting() {
    let network = TestNetwork::create_files(1);
    let config = std::fs::read_to_string(network.get_path("0.toml")).unwrap();
    let without_observers = config.split("observers").next().unwrap();
    network.write_file("0.toml", without_observers);
    let (member, observer) = (network.start_ready_nodes(1).remove(0), network.start_node(1));
    let replace_with_fifo = |name: &str| {
        std::fs::remove_file(network.get_path(name)).unwrap();
        let status = Command::new("mkfifo").arg("-m600").arg(network.get_path(name)).status();
        assert!(status.unwrap().success());
    };

    replace_with_fifo("0.toml");
    member.send_signal(Signal::HUP);
    wait_until(|| member.read_log().contains("cannot load the configuration: the read is blocked"));

    std::fs::remove_file(network.get_path("0.toml")).unwrap();
    network.write_file("0.toml", &config);
    replace_with_fifo("0.key");
    member.send_signal(Signal::HUP);
    wait_until(|| member.read_log().contains("cannot load key_file: the read is blocked"));
    observer.wait_until_ready();
}
