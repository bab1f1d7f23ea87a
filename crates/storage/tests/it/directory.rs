//! The guards of a data directory, on the real file system.

use std::{fs, path::Path, process::Command, sync::Arc};

use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

fn open_path(path: &Path, spec: &ChainSpec) -> Result<DataDirectory> {
    DataDirectory::open(Arc::new(RealDisk::new(path)), spec)
}

#[test]
fn a_directory_is_locked_while_any_of_its_stores_is_open() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("nested/data");
    let watermarks = WatermarkFile::open(&open_path(&path, &make_spec()).unwrap()).unwrap();
    assert!(matches!(open_path(&path, &make_spec()), Err(StorageError::InUse(_))));
    drop(watermarks);
    assert!(open_path(&path, &make_spec()).is_ok());
}

#[test]
fn foreign_directories_are_refused_and_left_unchanged() {
    let (root, spec) = (tempfile::tempdir().unwrap(), make_spec());
    let disk = RealDisk::new(root.path());
    assert!(DataDirectory::open_existing(Arc::new(disk.clone()), &spec).is_err());
    WatermarkFile::open(&open_path(root.path(), &spec).unwrap()).unwrap();
    let assert_refused = |spec: &ChainSpec, expected: &str| {
        let names = disk.list_directory("").unwrap();
        let message = open_path(root.path(), spec).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
        assert_eq!(disk.list_directory("").unwrap(), names);
    };
    let other_spec = ChainSpec::new(Genesis { genesis_time_ms: 1, ..spec.genesis.clone() });
    assert_refused(&other_spec.unwrap(), &format!("belongs to chain {}", spec.chain_id));

    let [current, future] =
        [4, 6].map(|version| format!("format-{version}-chain-{}", spec.chain_id));
    disk.rename_file(&current, &future).unwrap();
    assert_refused(&spec, "has format version 6");
    disk.remove_file(&future).unwrap();
    assert_refused(&spec, &format!("create an empty file {current}"));
}

#[test]
fn an_io_error_names_the_path_and_the_cause() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("data");
    fs::write(&path, "").unwrap();
    let message = open_path(&path, &make_spec()).err().unwrap().to_string();
    assert!(message.contains(&format!("{}: File exists", path.display())), "{message}");
}

#[test]
fn an_older_directory_gets_the_current_version_before_any_other_write() {
    (1..=3).for_each(check_format_upgrade);
}

fn check_format_upgrade(old_version: u32) {
    let chain_id = make_spec().chain_id;
    let [old_marker, marker] =
        [old_version, 4].map(|version| format!("format-{version}-chain-{chain_id}"));
    for operation_count in 0.. {
        let disk = MemoryDisk::default();
        disk.open_file(&old_marker, OpenMode::Create).unwrap();
        disk.sync_directory("").unwrap();
        DataDirectory::open_existing(Arc::new(disk.clone()), &make_spec()).unwrap();
        assert_eq!(disk.list_paths(), [old_marker.as_str()]);

        disk.fail_after(operation_count);
        let is_complete = open_directory(&disk).is_ok();
        disk.lose_power(operation_count);
        let paths = disk.list_paths();
        let is_upgraded = paths.contains(&marker) && !paths.contains(&old_marker);
        assert!(is_upgraded || (!is_complete && paths == [old_marker.as_str()]), "{paths:?}");
        if is_complete {
            break;
        }
    }
}

/// A child holds copies of all descriptors between its fork and its exec.
#[test]
fn a_dropped_lock_is_released_while_another_thread_spawns_processes() {
    let root = tempfile::tempdir().unwrap();
    let disk = RealDisk::new(root.path());
    let spawner = std::thread::spawn(|| {
        (0..200).for_each(|_| assert!(Command::new("true").status().unwrap().success()));
    });
    while !spawner.is_finished() {
        drop(disk.acquire_lock().unwrap());
    }
    spawner.join().unwrap();
}
