//! The end of a process does not cost the index. The test has its own binary, because a forked
//! child would briefly hold the file locks of other tests.
#![allow(clippy::unwrap_used, reason = "test helpers")]

mod support;

use std::{
    fs,
    process::{Command, Stdio},
};

use slotfin_account_index::AccountIndex;
use support::TestChain;

/// Makes [`a_kill_while_the_index_opens_keeps_the_index`] the child that opens this directory.
const CHILD_DIRECTORY_VARIABLE: &str = "ACCOUNT_INDEX_TEST_DIRECTORY";

#[test]
fn a_kill_while_the_index_opens_keeps_the_index() {
    let mut chain = TestChain::new(1, 12);
    (0..8).for_each(|_| drop(chain.finalize_block(10)));
    if let Some(directory) = std::env::var_os(CHILD_DIRECTORY_VARIABLE) {
        let _ = AccountIndex::new(directory.into(), chain.store.get_reader()).index_next_block();
        return;
    }
    let index = chain.create_index();
    while index.index_next_block().unwrap() {}
    drop(index);
    // The child blocks while the database reads this file, for as long as it is a FIFO.
    let version_path = chain.get_index_directory().join("database/version");
    let version = fs::read(&version_path).unwrap();
    fs::remove_file(&version_path).unwrap();
    assert!(Command::new("mkfifo").arg(&version_path).status().unwrap().success());
    let mut child = Command::new(std::env::current_exe().unwrap())
        .arg("a_kill_while_the_index_opens_keeps_the_index")
        .env(CHILD_DIRECTORY_VARIABLE, chain.get_index_directory())
        .env("TMPDIR", chain.directory.path())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let _writer = fs::File::options().write(true).open(&version_path).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    fs::remove_file(&version_path).unwrap();
    fs::write(&version_path, version).unwrap();

    assert!(!chain.create_index().index_next_block().unwrap(), "a block is indexed again");
}
