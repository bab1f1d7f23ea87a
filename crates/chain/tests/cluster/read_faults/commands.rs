//! Failed reads of the source and of the destination of the offline commands.

use std::{error::Error, sync::Arc};

use slotfin_chain::rebuild_final_state;
use slotfin_storage::{
    Archive, ArchiveIndex, ChainReader, DataDirectory, Disk as _, EpochStore, ExportSetup,
    MemoryDisk, OpenMode, copy_directory, create_backup, export_archive, has_marker, update_backup,
    verify_directory,
};
use slotfin_types::{Height, ValidatorSets};

use super::{CRASHES, Fixture, assert_file_named, assert_same_files, read_files, sweep_reads};
use crate::node::create_genesis_state;

/// What a command prints.
type Output = Result<String, Box<dyn Error>>;
/// Gets the source and the destination.
type Command = fn(&Fixture, &MemoryDisk, &MemoryDisk) -> Output;

fn write_backup(fixture: &Fixture, source: &MemoryDisk, destination: &MemoryDisk) -> Output {
    let copy = if has_marker(destination)? { update_backup } else { create_backup };
    let (destination, node) = (Arc::new(destination.clone()), Some(fixture.get_node()));
    let report = copy(source, destination, &fixture.spec, node, &|_| true, &mut drop)?;
    Ok(format!("{report:?}"))
}

fn restore_backup(fixture: &Fixture, source: &MemoryDisk, destination: &MemoryDisk) -> Output {
    let (destination, node) = (Arc::new(destination.clone()), Some(fixture.get_node()));
    let report = copy_directory(source, destination, &fixture.spec, node, &|_| true, &mut drop)?;
    Ok(format!("{report:?}"))
}

fn verify_data(fixture: &Fixture, source: &MemoryDisk, _: &MemoryDisk) -> Output {
    let directory = DataDirectory::open_existing(Arc::new(source.clone()), &fixture.spec)?;
    let report = verify_directory(&directory, &|_| true, &mut drop)?;
    // A torn proof is a defect of any directory after a power loss.
    match report.defects.iter().find(|defect| defect.contains("os error")) {
        Some(defect) => Err(defect.as_str().into()),
        None => Ok(format!("{report:?}")),
    }
}

fn export_balances(fixture: &Fixture, source: &MemoryDisk, _: &MemoryDisk) -> Output {
    let (disk, sets) = (Arc::new(source.clone()), ValidatorSets::from(fixture.spec.clone()));
    EpochStore::from_disk(disk.clone()).load_handovers(&sets)?;
    let directory = DataDirectory::open_existing(disk, &fixture.spec)?;
    let reader = ChainReader::open_read_only(&directory)?;
    let load_genesis = || Ok(create_genesis_state(&fixture.spec, [1; 32]));
    let ledger = rebuild_final_state(&sets, &directory, &reader, [1; 32], load_genesis)?;
    Ok(ledger.take_snapshot().compute_state_root().to_string())
}

fn export_blocks(fixture: &Fixture, source: &MemoryDisk, destination: &MemoryDisk) -> Output {
    let file = MemoryDisk::default().open_file("genesis", OpenMode::Create)?;
    let setup = ExportSetup {
        source: Arc::new(source.clone()),
        destination: Arc::new(destination.clone()),
        sets: fixture.spec.clone().into(),
        genesis_files: [&*file, &*file],
        first_height: Some(Height(23)),
        select_proof: &|proof| Ok(Some(proof)),
    };
    Ok(format!("{:?}", export_archive(setup, &mut drop)?))
}

impl Fixture {
    /// The result of `command` on an empty destination.
    fn create_output(&self, command: Command, source: &MemoryDisk) -> MemoryDisk {
        let destination = MemoryDisk::default();
        command(self, &source.copy_deep(), &destination).unwrap();
        destination
    }

    /// `check_failure` gets the destination of each run that has failed.
    fn sweep_command(
        &self,
        command: Command,
        initial_disks: [&MemoryDisk; 2],
        check_failure: impl Fn(&MemoryDisk),
    ) {
        let disks = initial_disks.map(MemoryDisk::copy_deep);
        let expected_output = command(self, &disks[0], &disks[1]).unwrap();
        let read_counts = disks.each_ref().map(MemoryDisk::get_access_count);
        let expected_files = [initial_disks[0], &disks[1]].map(read_files);
        sweep_reads(read_counts[0] + read_counts[1], |read_index, fault| {
            let [source, destination] = &initial_disks.map(MemoryDisk::copy_deep);
            let (faulty_disk, read_index) = match read_index.checked_sub(read_counts[0]) {
                Some(read_index) => (destination, read_index),
                None => (source, read_index),
            };
            faulty_disk.fail_read_after(read_index, fault);
            let result = command(self, source, destination);
            let failed_paths = faulty_disk.clear_read_faults();
            assert!(!failed_paths.is_empty());
            assert_same_files(&read_files(source), &expected_files[0]);
            match result {
                Ok(output) => {
                    assert_eq!(output, expected_output);
                    assert_same_files(&read_files(destination), &expected_files[1]);
                }
                Err(error) => {
                    assert_file_named(&error.to_string(), &failed_paths);
                    check_failure(destination);
                }
            }
        });
    }
}

fn list_fixtures() -> Vec<Fixture> {
    [1, 4].into_iter().flat_map(|count| CRASHES.map(|crash| Fixture::new(count, crash))).collect()
}

fn assert_no_marker(destination: &MemoryDisk) {
    assert!(!has_marker(destination).unwrap());
}

#[test]
fn a_first_backup_is_complete_or_has_no_marker() {
    for fixture in list_fixtures() {
        let disks = [&fixture.disks[fixture.index], &MemoryDisk::default()];
        fixture.sweep_command(write_backup, disks, assert_no_marker);
    }
}

#[test]
fn an_updated_backup_stays_restorable() {
    for fixture in list_fixtures() {
        let backup = fixture.create_output(write_backup, &fixture.earlier_disks[1]);
        fixture.sweep_command(write_backup, [&fixture.disks[fixture.index], &backup], |backup| {
            fixture.create_output(restore_backup, backup);
        });
    }
}

#[test]
fn a_restore_is_complete_or_has_no_marker() {
    for fixture in list_fixtures() {
        let backup = fixture.create_output(write_backup, &fixture.disks[fixture.index]);
        fixture.sweep_command(restore_backup, [&backup, &MemoryDisk::default()], assert_no_marker);
    }
}

/// Sweeps `command` over a node's directory and over its backup.
fn sweep_reading_command(command: Command) {
    for fixture in list_fixtures() {
        let disk = &fixture.disks[fixture.index];
        for source in [disk, &fixture.create_output(write_backup, disk)] {
            fixture.sweep_command(command, [source, &MemoryDisk::default()], |_| {});
        }
    }
}

#[test]
fn a_verification_reports_a_failed_read_or_the_usual_result() {
    sweep_reading_command(verify_data);
}

#[test]
fn an_export_of_balances_changes_nothing() {
    sweep_reading_command(export_balances);
}

#[test]
fn the_next_export_completes_an_archive() {
    for fixture in list_fixtures() {
        let source = &fixture.disks[fixture.index];
        let archive = fixture.create_output(export_blocks, &fixture.earlier_disks[1]);
        fixture.sweep_command(export_blocks, [source, &archive], |archive| {
            export_blocks(&fixture, source, archive).unwrap();
            let archive = Archive::open(Box::new(Arc::new(archive.clone())), None).unwrap();
            let ArchiveIndex { first_height, height, root, .. } = *archive.get_index();
            assert_eq!(root, fixture.tip.root);
            for height in (first_height.0..=height.0).map(Height) {
                archive.open_file(height).unwrap().read_block(height).unwrap();
            }
        });
    }
}
