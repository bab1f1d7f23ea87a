//! The file and process conventions of service managers and orchestrators.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::{PermissionsExt as _, chown, symlink},
    process::Command,
};

use rustix::process::{Signal, geteuid};

use crate::harness::TestNetwork;

/// Neither has an entry in the user database.
const USER_ID: u32 = 54_321;
const GROUP_ID: u32 = 54_322;

/// Lays the files out as the kubelet does. Only root can also switch to an arbitrary user.
#[test]
fn a_node_runs_from_read_only_mounts_and_ignores_user_signals() {
    let network = TestNetwork::create_files(1);
    network.new_nodes.lock().unwrap().clear();
    let accept_arguments = "accept-checkpoint genesis --config 0.toml";
    let set_mode = |name: &str, mode| {
        if geteuid().is_root() {
            chown(network.get_path(name), None, Some(GROUP_ID)).unwrap();
        }
        fs::set_permissions(network.get_path(name), Permissions::from_mode(mode)).unwrap();
    };
    fs::create_dir(network.get_path("..version")).unwrap();
    symlink("..version", network.get_path("..data")).unwrap();
    for name in ["0.toml", "0.key", "genesis.json", "accounts.bin"] {
        let target = format!("..data/{name}");
        fs::rename(network.get_path(name), network.get_path(&target)).unwrap();
        symlink(target, network.get_path(name)).unwrap();
        set_mode(name, 0o440);
    }
    fs::create_dir_all(network.get_path("data-0/lost+found")).unwrap();
    set_mode("data-0/lost+found", 0o700);
    set_mode("data-0", 0o2770);
    set_mode("..version", 0o755);
    set_mode(".", 0o755);
    let shell_setup = if geteuid().is_root() {
        set_mode("0.key", 0o640);
        // The new user may be unable to reach the build directory.
        let command = format!(
            "setpriv --reuid {USER_ID} --regid {USER_ID} --groups {GROUP_ID} env -i ./slotfin"
        );
        format!(
            "install -m 755 \"$0\" slotfin && {command} {accept_arguments} && exec {command} \"$@\""
        )
    } else {
        format!("unset HOME && \"$0\" {accept_arguments}")
    };
    let node = network.start_in_shell(0, &shell_setup);
    node.wait_until_ready();
    node.send_signal(Signal::USR1);
    node.send_signal(Signal::USR2);
    node.wait_until_finalized(&node.submit_payment(1));
    node.send_signal(Signal::TERM);
    node.assert_exit(0, "stopped");
}

/// PID 1 receives only the signals that it handles. Exit code 0 shows that a handler ran.
#[test]
fn sigterm_is_handled_while_the_node_starts() {
    let network = TestNetwork::create_files(1);
    let path = network.get_path("genesis.fifo");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let node = network.start_in_shell(0, "export SLOTFIN_GENESIS_FILE=genesis.fifo");
    let _writer = File::options().write(true).open(path).unwrap();
    node.send_signal(Signal::USR1);
    node.send_signal(Signal::TERM);
    node.assert_exit(0, "");
}

#[test]
fn oversized_files_are_refused() {
    for name in ["0.toml", "0.key", "genesis.json"] {
        let network = TestNetwork::create_files(1);
        let file = File::options().write(true).open(network.get_path(name)).unwrap();
        file.set_len(2 << 30).unwrap();
        network.start_node(0).assert_exit(1, "it exceeds");
    }
    let network = TestNetwork::create_files(1);
    network.start_in_shell(0, "ln -sf /dev/zero 0.toml").assert_exit(1, "it exceeds");
}
