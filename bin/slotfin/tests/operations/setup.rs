//! `keygen` and `genesis`, without running nodes.

use std::os::unix::fs::PermissionsExt as _;

use slotfin_node::NodeConfig;

use crate::workspace::{GENESIS_COMMAND, OPERATORS, Workspace};

#[test]
fn secrets_are_private_and_never_overwritten_or_printed() {
    let workspace = Workspace::with_keys();
    for (file, command) in [
        ("north.key.json", "keygen node north --address 127.0.0.1:1"),
        ("north.key.json", "keygen observer north"),
        ("payer.wallet.json", "keygen wallet payer"),
    ] {
        let original = workspace.read_file(file);
        workspace.expect_error(command, "never overwritten");
        assert_eq!(workspace.read_file(file), original);
        assert_eq!(
            workspace.resolve_path(file).metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    let key_file = workspace.read_json("north.key.json");
    let seed = key_file["identity_seed"].as_str().unwrap();
    assert!(!workspace.read_file("north.public.json").contains(seed));
    for command in
        ["genesis north.key.json=1 --balances balances.csv", "balance --key-file north.key.json"]
    {
        assert!(!workspace.expect_error(command, "line ").to_string().contains(seed));
    }
    let mut wallet = workspace.read_json("payer.wallet.json");
    wallet["seed"] = seed.into();
    workspace.write_file("payer.wallet.json", &wallet.to_string());
    workspace.expect_error("balance --key-file payer.wallet.json", "not the public key of seed");
}

#[test]
fn invalid_inputs_are_named_and_write_nothing() {
    let workspace = Workspace::with_keys();
    workspace.expect_error("keygen node a/b --address 127.0.0.1:1", "name is \"a/b\"");
    workspace.expect_error("keygen node other --address 127.0.0.1", "expected host:port");
    assert!(!workspace.resolve_path("other.key.json").exists());

    let command = format!("{GENESIS_COMMAND} --out network");
    workspace.expect_error(&command.replace("east", "north"), "have the same identity");
    workspace.expect_error(&command.replace("=1001", "=15"), "the stake of node west is 15");
    let tiny_limit = format!("{command} --max-unexpired-ids 1");
    workspace.expect_error(&tiny_limit, "max_unexpired_ids is 1, expected at least 15000");
    let mut public_file = workspace.read_json("south.public.json");
    let validators = &mut public_file["validators"];
    validators[3]["proof_of_possession"] = validators[4]["proof_of_possession"].clone();
    workspace.write_file("south.public.json", &public_file.to_string());
    workspace.expect_error(&command, "the public file of node south is invalid");
    assert!(!workspace.resolve_path("network").exists());
}

#[test]
fn the_chain_id_covers_the_slot_duration_and_the_order_of_operators() {
    let workspace = Workspace::with_keys();
    let command = format!("{GENESIS_COMMAND} --genesis-time-ms 1");
    let reordered = command.replace("north.public.json=1000 east", "east.public.json=1000 north");
    let chain_id = workspace.get_field(&command, "chain_id");
    for other_command in [
        format!("{command} --slot-duration-ms 6000 --out slow"),
        format!("{reordered} --out other"),
    ] {
        assert_ne!(workspace.get_field(&other_command, "chain_id"), chain_id);
    }
    assert_eq!(workspace.read_json("slow/genesis.json")["slot_duration_ms"], 6_000);
    let output = workspace.run_command(&format!("{command} --slot-duration-ms 1999 --out fast"));
    assert_eq!(output.status.code(), Some(2));
}

#[test]
fn genesis_is_reproducible_and_never_overwritten() {
    let workspace = Workspace::with_keys();
    let first = workspace.expect_success(GENESIS_COMMAND);
    assert_eq!([&first["total_stake"], &first["total_balance"]], ["4001", "1000000"]);
    let command =
        format!("{GENESIS_COMMAND} --out audit --genesis-time-ms {}", first["genesis_time_ms"]);
    assert_eq!(workspace.expect_success(&command)["chain_id"], first["chain_id"]);
    workspace.expect_error(GENESIS_COMMAND, "genesis.json exists");
    let api_ports = OPERATORS.map(|name| {
        NodeConfig::read_file(&workspace.resolve_path(&format!("{name}.toml")))
            .unwrap()
            .api
            .listen
            .port()
    });
    assert_eq!(api_ports, [8100, 8101, 8102, 8103]);
}

#[test]
fn genesis_prints_the_first_step_with_its_warning() {
    let output = Workspace::with_keys().run_command(GENESIS_COMMAND);
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        text.contains("slotfin accept-checkpoint genesis --config")
            && text.contains("Never repeat"),
        "{text}"
    );
}

/// The audit log is what reveals a rollback of `data_dir`.
#[test]
fn generated_configurations_and_the_systemd_unit_keep_an_audit_log_outside_data_dir() {
    let workspace = Workspace::with_keys();
    workspace.expect_success(GENESIS_COMMAND);
    let audit_paths = OPERATORS.map(|name| {
        let config = NodeConfig::read_file(&workspace.resolve_path(&format!("{name}.toml")));
        let NodeConfig { audit_log, data_dir, .. } = config.unwrap();
        audit_log.filter(|path| !path.starts_with(data_dir)).unwrap()
    });
    assert_eq!(std::collections::BTreeSet::from(audit_paths).len(), OPERATORS.len());

    let unit = include_str!("../../../../deploy/slotfin.service");
    let find_value = |prefix| unit.lines().find_map(|line| line.strip_prefix(prefix)).unwrap();
    let audit_path = find_value("Environment=SLOTFIN_AUDIT_LOG=");
    assert!(audit_path.starts_with(&format!("/var/log/{}/", find_value("LogsDirectory="))));
    assert!(include_str!("../../../../deploy/logrotate.conf").contains(audit_path));
}
