//! Sets `SLOTFIN_VERSION` to the package's version, followed by the commit where it is known.

use std::{env, process::Command};

/// The output of `git rev-parse` for this workspace's own repository, never for an enclosing one.
fn run_rev_parse(arguments: &[&str]) -> Option<String> {
    let mut command = Command::new("git");
    let output =
        command.args(["--git-dir=../../.git", "rev-parse"]).args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let mut version = env!("CARGO_PKG_VERSION").to_owned();
    // In other profiles, each commit would rebuild the node and its test binaries.
    if env::var("PROFILE").is_ok_and(|profile| profile == "release")
        && let Some(commit) = run_rev_parse(&["--short=7", "HEAD"])
        && let Some(reflog_path) = run_rev_parse(&["--git-path", "logs/HEAD"])
    {
        // Git appends to this file whenever HEAD moves. Cargo treats a missing file as changed.
        println!("cargo::rerun-if-changed={reflog_path}");
        version += &format!(" ({commit})");
    }
    println!("cargo::rustc-env=SLOTFIN_VERSION={version}");
}
