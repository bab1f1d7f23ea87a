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

fn run_scenario(text: &str) -> anyhow::Result<serde_json::Value> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    std::fs::write(directory.path().join("wallets.toml"), text)?;
    let (code, text) =
        run_command(&mut create_command(directory.path(), "scenario run wallets.toml --out run"));
    assert_eq!(code, Some(0), "{text}");
    let report = read_json(directory.path().join("run/report.json"));
    assert_eq!(report["passed"], true, "{text}");
    assert!(report["finality_latency_ms"]["max"].is_u64(), "a merchant got no answer\n{text}");
    Ok(report)
}

#[test]
fn promises_hold_with_one_connection_for_each_merchant() -> anyhow::Result<()> {
    run_scenario(SCENARIO).map(drop)
}

#[test]
fn promises_hold_with_merchants_on_a_chain_of_followers() -> anyhow::Result<()> {
    let followers = "follower = [{ nodes = [0, 1] }, { followers = [0] }]";
    let report = run_scenario(&format!("{}{followers}", SCENARIO.replace("direct_", "")))?;
    assert!(report["followers"][1]["delay_ms"]["max"].is_u64(), "{}", report["followers"]);
    Ok(())
}
