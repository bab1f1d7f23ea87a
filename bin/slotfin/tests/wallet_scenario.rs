//! Runs the wallet load on real node processes, with one connection for each waiting merchant.

mod support;

use support::{create_command, read_json, run_command};

const SCENARIO: &str = r#"
name = "direct-wallets"
seed = 1
duration_s = 12
network = { nodes = 4, validators = 16, wallets = 10000 }
traffic = { clients = "direct_wallets", sender_skew = 0.8, entry_skew = 0.7 }
load = [{ at_s = 0, tps = 100 }]
"#;

#[test]
fn promises_hold_with_one_connection_for_each_merchant() -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    std::fs::write(directory.path().join("wallets.toml"), SCENARIO)?;
    let (code, text) =
        run_command(&mut create_command(directory.path(), "scenario run wallets.toml --out run"));
    assert_eq!(code, Some(0), "{text}");
    let report = read_json(directory.path().join("run/report.json"));
    assert_eq!(report["passed"], true, "{text}");
    assert!(report["finality_latency_ms"]["max"].is_u64(), "a merchant got no answer\n{text}");
    Ok(())
}
