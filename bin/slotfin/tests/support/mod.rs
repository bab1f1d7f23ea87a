//! What every test of the `slotfin` binary needs: commands, child processes, polling and HTTP.
#![allow(dead_code, reason = "each test binary uses a subset")]
#![allow(clippy::unwrap_used, reason = "a failed setup step fails the test")]

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt as _,
    path::Path,
    process::{Child, Command},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Only bounds a test that hangs.
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Kills the process when a test ends or panics.
pub struct ChildGuard(pub Child);

impl ChildGuard {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// `slotfin` in the working directory `directory`, with `arguments` split at whitespace.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_slotfin"));
    command.current_dir(directory).args(arguments.split_whitespace());
    command.env("SLOTFIN_STATE_DIR", "state");
    command
}

/// Returns the exit code, and standard error followed by standard output.
pub fn run_command(command: &mut Command) -> (Option<i32>, String) {
    let output = command.output().unwrap();
    (output.status.code(), String::from_utf8([output.stderr, output.stdout].concat()).unwrap())
}

#[track_caller]
pub fn assert_output(directory: &Path, arguments: &str, expected_code: i32, expected_text: &str) {
    let (code, text) = run_command(&mut create_command(directory, arguments));
    assert_eq!(code, Some(expected_code), "{arguments}: {text}");
    assert!(text.contains(expected_text), "{arguments}: {text}");
}

#[track_caller]
pub fn wait_for_value<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    wait_for_value(|| condition().then_some(()));
}

/// The JSON answer to a GET of `url`, or to a POST of `body`; `None` if there is none.
pub fn fetch_json(url: &str, body: Option<Value>) -> Option<Value> {
    let client = reqwest::blocking::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
    let request = body.map_or_else(|| client.get(url), |body| client.post(url).json(&body));
    request.send().ok()?.json().ok()
}

pub fn read_json(path: impl AsRef<Path>) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// A copy of the files of the first release. Git does not store the mode that key files need.
pub fn copy_fixture() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1/.");
    let status = Command::new("cp").arg("-R").args([&source, directory.path()]).status();
    assert!(status.unwrap().success());
    for name in ["north.key", "south.key", "shop.key", "payer.wallet", "payee.wallet"] {
        let path = directory.path().join(format!("{name}.json"));
        fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
    }
    directory
}

#[track_caller]
pub fn run_json_command(directory: &Path, arguments: &str) -> Value {
    let output = create_command(directory, arguments).arg("--json").output().unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}
