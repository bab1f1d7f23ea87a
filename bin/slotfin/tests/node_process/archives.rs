//! Follows the page on archives, with a static HTTP server.

use std::{fs, path::PathBuf};

use axum::http::{HeaderMap, StatusCode, Uri};
use slotfin_crypto::WalletKey;
use slotfin_types::*;
use tokio::runtime::Runtime;

use crate::{
    harness::{NodeProcess, TestNetwork, allocate_address},
    history::write_history,
    support::{assert_output, read_json, run_json_command, wait_until},
};

/// Serves the files under `directory` until the runtime is dropped, and returns its URL. Paths under
/// `/no-ranges` get whole files.
fn start_file_server(directory: PathBuf) -> (Runtime, String) {
    let serve_file = move |uri: Uri, headers: HeaderMap| {
        let path = uri.path().trim_start_matches("/no-ranges");
        let range = headers.get("range").filter(|_| path == uri.path());
        let range = range.and_then(|text| text.to_str().unwrap()["bytes=".len()..].split_once('-'));
        std::future::ready(match (fs::read(directory.join(&path[1..])), range) {
            (Err(_), _) => (StatusCode::NOT_FOUND, Vec::new()),
            (Ok(bytes), None) => (StatusCode::OK, bytes),
            (Ok(bytes), Some((first, last))) => {
                let [first, last]: [usize; 2] = [first, last].map(|text| text.parse().unwrap());
                match bytes.get(first..bytes.len().min(last + 1)).filter(|it| !it.is_empty()) {
                    Some(part) => (StatusCode::PARTIAL_CONTENT, part.to_vec()),
                    None => (StatusCode::RANGE_NOT_SATISFIABLE, Vec::new()),
                }
            }
        })
    };
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(serve_file)).into_future());
    (runtime, url)
}

/// A split in slot 4, and a payment in each other slot.
fn create_entries(chain_id: &Hash, slot: Slot) -> Vec<Payment> {
    let (sender, recipient) =
        (WalletKey::derive_devnet(0), WalletKey::derive_devnet(1).get_account());
    let (expiry_slot, reference) = (slot.0 as u32 + 15, Reference::default());
    if slot != Slot(4) {
        return vec![sender.sign_payment(chain_id, recipient, slot.0, expiry_slot, reference)];
    }
    let operations = [900, 100].map(|amount| Operation::Transfer { recipient, amount, reference });
    let transaction = Transaction {
        sender: sender.get_account(),
        expiry_slot,
        operations: operations.into(),
        ..Transaction::default()
    };
    WalletKey::sign_with_keys(&[&sender], chain_id, transaction).encode_entries(chain_id)
}

fn set_chain_table(network: &TestNetwork, index: usize, lines: &str) {
    let path = network.get_path(&format!("{index}.toml"));
    fs::write(&path, format!("{}[chain]\n{lines}", fs::read_to_string(&path).unwrap())).unwrap();
}

fn read_metric(node: &NodeProcess, name: &str) -> Option<u64> {
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let text =
        client.get(format!("http://{}/metrics", node.api_address)).send().ok()?.text().ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

#[test]
fn a_wiped_node_and_old_receipts_are_restored_after_all_nodes_have_pruned_their_blocks() {
    let mut network = TestNetwork::create_files(2);
    let ids = write_history(&mut network, 200, create_entries);
    let directory = &network.get_path("");
    let (_server, url) = start_file_server(directory.clone());
    assert_eq!(
        run_json_command(directory, "archive export archive --config 0.toml")["height"],
        200
    );

    set_chain_table(&network, 0, "retained_blocks = 151\nsnapshot_interval_blocks = 100");
    let pruning_node = network.start_ready_nodes(1).remove(0);
    let [payment_id, transaction_id, row_id] = [ids[0][0], ids[3][0], ids[3][1]];
    pruning_node.wait_until_pruned(40);
    let fetch_command = format!("receipt fetch {payment_id} --node {}", pruning_node.api_address);
    assert_output(directory, &fetch_command, 1, "pruned");
    pruning_node.wait_until_finalized(&pruning_node.submit_payment(1));
    let export_blocks = || run_json_command(directory, "archive export archive --config 0.toml");
    wait_until(|| export_blocks()["height"].as_u64() > Some(200));

    let unreachable_url = format!("http://user:secret@{}", allocate_address());
    set_chain_table(&network, 1, &format!("archive_urls = ['{unreachable_url}', '{url}/archive']"));
    let wiped_node = network.start_node(1);
    wiped_node.wait_until_ready();
    wait_until(|| read_metric(&wiped_node, "slotfin_chain_missing_blocks") == Some(0));
    wait_until(|| read_metric(&wiped_node, "slotfin_archives_failing") == Some(1));
    let height = read_json(directory.join("archive/archive.json"))["height"].as_u64();
    wait_until(|| read_metric(&wiped_node, "slotfin_archive_height") == height);
    wait_until(|| wiped_node.read_log().contains("chain.archive_urls[0] has failed"));
    assert!(!wiped_node.read_log().contains("secret"));

    for (id, expected_text) in
        [(payment_id, "paid       1\n"), (transaction_id, "applied"), (row_id, "paid       900")]
    {
        let sources = [
            format!("--node {}", wiped_node.api_address),
            "--archive archive".into(),
            format!("--archive {unreachable_url} --archive {url}/archive"),
        ];
        let receipts =
            sources.map(|it| run_json_command(directory, &format!("receipt fetch {id} {it}")));
        assert!(receipts.iter().all(|receipt| *receipt == receipts[0]), "{receipts:?}");
        network.write_file("receipt.json", receipts[2].to_string());
        assert_output(
            directory,
            "receipt verify receipt.json --genesis genesis.json",
            0,
            expected_text,
        );
    }
    drop(wiped_node);
    let verify_command = format!("archive verify {url}/archive --genesis genesis.json");
    assert_eq!(run_json_command(directory, &verify_command)["block_count"].as_u64(), height);
}

#[test]
fn pruning_waits_until_an_archive_serves_the_blocks() {
    let mut network = TestNetwork::create_files(1);
    write_history(&mut network, 200, create_entries);
    let directory = &network.get_path("");
    run_json_command(directory, "archive export archive --config 0.toml");
    let [blocks_path, moved_path] = ["archive/blocks", "moved"].map(|name| directory.join(name));
    fs::rename(&blocks_path, &moved_path).unwrap();
    let settings =
        "retained_blocks = 151\nsnapshot_interval_blocks = 1\narchive_urls = ['archive']";
    set_chain_table(&network, 0, settings);
    let node = network.start_ready_nodes(1).remove(0);
    wait_until(|| node.read_log().contains("wrote a snapshot"));
    node.wait_until_finalized(&node.submit_payment(1));
    wait_until(|| read_metric(&node, "slotfin_archive_delayed_blocks") >= Some(48));
    wait_until(|| read_metric(&node, "slotfin_archives_failing") == Some(1));
    assert_eq!(read_metric(&node, "slotfin_archive_height"), Some(0));
    assert_eq!(read_metric(&node, "slotfin_retained_blocks"), Some(151));

    // A start prunes before any thread reads the archives.
    drop(node);
    let node = network.start_ready_nodes(1).remove(0);
    assert!(directory.join("data-0/blocks/00000000/000000000001.block").exists());
    fs::rename(&moved_path, &blocks_path).unwrap();
    node.wait_until_pruned(40);
    wait_until(|| read_metric(&node, "slotfin_archive_height") == Some(200));
    assert_eq!(read_metric(&node, "slotfin_archive_delayed_blocks"), Some(0));
}

#[test]
fn unreachable_foreign_and_truncated_archives_give_errors_that_name_the_cause() {
    let [(network, ids), (other_network, _)] = [6, 7].map(|block_count| {
        let mut network = TestNetwork::create_files(1);
        network.genesis.max_block_payments -= block_count as u32;
        let ids = write_history(&mut network, block_count, create_entries);
        run_json_command(&network.get_path(""), "archive export archive --config 0.toml");
        (network, ids)
    });
    let (directory, id) = (&network.get_path(""), ids[0][0]);
    network.write_file("follower.toml", "upstreams = ['127.0.0.1:1']\ndata_dir = 'data-0'");
    for source in ["--config follower.toml", "--data-dir data-0"] {
        assert_eq!(
            run_json_command(directory, &format!("archive export archive {source}"))["height"],
            6
        );
    }
    let (_server, url) = start_file_server(directory.clone());
    let assert_errors = |location: &str, fetch_text: &str, verify_text: &str| {
        let fetch_command = format!("receipt fetch {id} --archive {location}");
        assert_output(directory, &fetch_command, 1, fetch_text);
        assert_output(directory, &fetch_command, 1, "does not show that the payment failed");
        let verify_command = format!("archive verify {location} --genesis genesis.json");
        assert_output(directory, &verify_command, 1, verify_text);
    };
    for (location, expected_text) in [
        (format!("http://{}", allocate_address()), "Connection refused"),
        (format!("{url}/absent"), "absent/archive.json: HTTP status 404"),
        (format!("{url}/no-ranges/archive"), "ignores the Range header"),
        ("absent".into(), "absent/archive.json: No such file"),
        ("ftp://archive".into(), "the URL is invalid"),
    ] {
        assert_errors(&location, expected_text, expected_text);
    }
    let foreign = other_network.get_path("archive").display().to_string();
    assert_errors(&foreign, "not among the heights 1 to 7 of chain", "the archive is of chain");
    assert_output(
        directory,
        &format!("archive export {foreign} --config 0.toml"),
        1,
        "is of chain",
    );

    let file = fs::File::options()
        .write(true)
        .open(directory.join("archive/blocks/000000000001.blocks"))
        .unwrap();
    for length in [file.metadata().unwrap().len() - 1, 100] {
        file.set_len(length).unwrap();
        for location in ["archive".into(), format!("{url}/archive")] {
            assert_errors(&location, "01.blocks: truncated", "01.blocks: truncated");
        }
    }
}

/// The input of the figures in `docs/archives.md`. Its signatures are random bytes.
#[test]
#[ignore = "writes gigabytes to the directory that HISTORY_DIRECTORY names"]
fn write_large_history() {
    let [block_count, payment_count] = ["BLOCK_COUNT", "PAYMENT_COUNT"]
        .map(|name| std::env::var(name).unwrap().parse::<u64>().unwrap());
    let mut network = TestNetwork::create_files(2);
    let wallets =
        Vec::from_iter((0..100_000).map(|index| WalletKey::derive_devnet(index).get_account()));
    let hash =
        slotfin_genesis::write_accounts(&network.get_path("accounts.bin"), 100_000, |index| {
            (wallets[index as usize], 1 << 40)
        });
    (network.genesis.account_count, network.genesis.accounts_hash) = (100_000, hash.unwrap());
    let ids = write_history(&mut network, block_count, |_, slot| {
        let draw_account = || wallets[(rand::random::<f64>().powi(3) * 100_000.0) as usize];
        let create_payment = |_| Payment {
            sender: draw_account(),
            recipient: draw_account(),
            amount: rand::random_range(1..100_000),
            expiry_slot: slot.0 as u32 + 15,
            reference: Reference(rand::random()),
            signature: PaymentSignature(std::array::from_fn(|index| {
                (rand::random::<u8>() | 1) >> (index / 63 * 4)
            })),
        };
        (0..payment_count).map(create_payment).collect()
    });
    network.write_file("ids.json", serde_json::to_vec(&ids).unwrap());
    fs::rename(network.get_path(""), std::env::var("HISTORY_DIRECTORY").unwrap()).unwrap();
}
