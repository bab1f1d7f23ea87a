//! An archive of an earlier release's files, which ends in a terminal block. Never regenerate
//! `fixtures/archive-1.tar.gz`, the same archive in format 1.

use std::{fs, process::Command};

use crate::{
    fixture::{Fixture, TIP_HEIGHT, get_source_directory},
    support::{assert_output, read_json, run_json_command},
};

fn assert_archive_works(fixture: &Fixture) {
    let run_command = |arguments: &str| run_json_command(fixture.get_directory(), arguments);
    let report = run_command("archive verify archive --genesis genesis.json");
    assert_eq!([&report["height"], &report["payment_count"]], [TIP_HEIGHT, 4]);
    let receipt = read_json(fixture.get_directory().join("receipt.json"));
    let id = receipt["id"].as_str().unwrap();
    run_command(&format!("receipt fetch {id} --archive archive --out fetched.json"));
    run_command("receipt verify fetched.json --genesis genesis.json");
    let mut fetched = read_json(fixture.get_directory().join("fetched.json"));
    // A root proof replaced the block's proof after `receipt.json` was fetched.
    fetched["finality_proof"] = receipt["finality_proof"].clone();
    assert_eq!(fetched, receipt);
}

#[test]
fn a_backup_and_then_its_node_extend_one_archive_across_epochs() {
    let fixture = Fixture::new();
    let directory = fixture.get_directory();
    for (data_directory, height, handover_count) in
        [("backup", 5, 1), ("data/north", TIP_HEIGHT, 2)]
    {
        let arguments =
            format!("archive export archive --config north.toml --data-dir {data_directory}");
        assert_eq!(run_json_command(directory, &arguments)["height"], height);
        assert_eq!(
            read_json(directory.join("archive/archive.json"))["handover_count"],
            handover_count
        );
    }
    assert_archive_works(&fixture);

    let assert_defect = |path: &str, edit_bytes: &dyn Fn(Vec<u8>) -> Vec<u8>, expected_text| {
        let path = directory.join("archive").join(path);
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, edit_bytes(bytes.clone())).unwrap();
        assert_output(directory, "archive verify archive --genesis genesis.json", 1, expected_text);
        fs::write(&path, bytes).unwrap();
    };
    let truncate = |bytes: Vec<u8>| bytes[..bytes.len() - 2].to_vec();
    assert_defect("genesis.json", &truncate, "genesis.json is corrupt");
    assert_defect("accounts.bin", &truncate, "genesis has accounts_hash");
    assert_defect("handovers/000000000001.handover", &truncate, "truncated or corrupt");
    let other_handover =
        fs::read(directory.join("archive/handovers/000000000000.handover")).unwrap();
    assert_defect(
        "handovers/000000000001.handover",
        &|_| other_handover.clone(),
        "epoch 1 is invalid",
    );
    for (old_text, new_text, expected_text) in [
        ("handover_count\":2", "handover_count\":1", "block 7 contradicts the handovers"),
        ("last_slot\":", "last_slot\":1", "archive.json: last_slot of blocks/"),
    ] {
        let edit_text =
            |bytes| String::from_utf8(bytes).unwrap().replace(old_text, new_text).into();
        assert_defect("archive.json", &edit_text, expected_text);
    }
}

#[test]
fn an_archive_of_format_1_stays_readable() {
    let fixture = Fixture::new();
    let path = get_source_directory().join("../archive-1.tar.gz");
    let status =
        Command::new("tar").arg("-xzf").arg(path).current_dir(fixture.get_directory()).status();
    assert!(status.unwrap().success());
    assert_archive_works(&fixture);
}
