//! A panic inside the account index costs a rebuild, and never stops the node.

use std::fs;

use crate::{fixture_network::FixtureNetwork, network::RETRY_FLAG, support::wait_until};

#[test]
fn a_panic_of_the_index_database_does_not_stop_the_node() {
    let network = FixtureNetwork::new();
    // The database panics on a keyspace whose name is no integer.
    let keyspace = network.get_directory().join("data/north/account-index/database/keyspaces/q");
    let start_node =
        || network.start_node("north", |config| config["api"]["account_index"] = true.into());
    let payee = network.read_json("receipt.json")["payment"]["recipient"].take();
    let command = format!("statement {} @north {RETRY_FLAG}", payee.as_str().unwrap());
    let id = network.read_json("receipt.json")["id"].take();

    let node = start_node();
    network.expect_output(&command, 0, id.as_str().unwrap());
    wait_until(|| keyspace.with_file_name("1").exists());
    drop(node);
    fs::rename(keyspace.with_file_name("1"), &keyspace).unwrap();

    let mut node = start_node();
    wait_until(|| {
        assert_eq!(node.0.try_wait().unwrap(), None, "the node has stopped");
        !keyspace.exists()
    });
    network.expect_output(&command, 0, id.as_str().unwrap());
}
