//! The data format rises exactly when the activation of a protocol version is first stored.

use std::sync::Arc;

use slotfin_storage::*;
use slotfin_types::*;

use crate::{fixtures::*, handovers::*};

/// A terminal block at height 1 that activates version 6, and the epoch after it.
fn create_activation() -> (Arc<Block>, Arc<ChainSpec>) {
    let parameters = vec![ParameterUpdate { name: Name("protocol_version".into()), value: 6 }];
    let signed = sign_change(&make_spec(), Change { parameters, ..Change::default() });
    let block = append_change(&make_chain(1, 1, 1)[1], signed);
    let spec = end_epoch(&make_spec(), &block);
    (block, spec)
}

fn allows_rollback(disk: &MemoryDisk) -> bool {
    open_directory(disk).unwrap().check_format(ProtocolVersion(5)).is_ok()
}

#[test]
fn no_power_loss_leaves_an_activation_in_the_earlier_format() {
    let (block, spec) = create_activation();
    for (seed, is_handover) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        for operation_count in 0.. {
            let disk = MemoryDisk::default();
            let directory = open_directory(&disk).unwrap();
            let (mut store, _) = ChainStore::open(&directory).unwrap();
            let path_count = disk.list_paths().len();
            disk.fail_after(operation_count);
            let result = match is_handover {
                true => EpochStore::new(&directory).save_handover(&spec),
                false => store.stage_block(&block),
            };
            drop((store, directory));
            disk.lose_power(seed << 32 | operation_count);
            let has_new_file = disk.list_paths().len() > path_count;
            assert!(!(has_new_file && allows_rollback(&disk)), "{:?}", disk.list_paths());
            assert!(has_new_file || result.is_err());
            open_store(&disk);
            if result.is_ok() {
                break;
            }
        }
    }
}

#[test]
fn a_pending_change_keeps_the_format_and_a_rejected_handover_does_not_lower_it() {
    let ((block, spec), disk) = (create_activation(), MemoryDisk::default());
    let open_epochs = || EpochStore::new(&open_directory(&disk).unwrap());
    open_epochs().save_pending_change(block.change.as_ref().unwrap()).unwrap();
    assert!(allows_rollback(&disk));
    open_epochs().save_handover(&spec).unwrap();
    assert!(open_epochs().reject_handover(spec.anchor.root).unwrap());
    assert!(!allows_rollback(&disk));
}

#[test]
fn a_backup_has_the_format_of_its_source() {
    let ((block, spec), disk) = (create_activation(), MemoryDisk::default());
    let copy_disk = || {
        let (copy, node) = (MemoryDisk::default(), Some(NodeIndex(0)));
        copy_directory(&disk, Arc::new(copy.clone()), &make_spec(), node, &|_| true, &mut drop)
            .unwrap();
        copy
    };
    open_store(&disk);
    let earlier_copy = copy_disk();
    EpochStore::new(&open_directory(&disk).unwrap()).save_handover(&spec).unwrap();
    finalize_each(&mut open_store(&disk).0, &[block]);
    assert_eq!([earlier_copy, copy_disk()].each_ref().map(allows_rollback), [true, false]);
}

#[test]
fn a_chain_that_starts_with_version_6_starts_with_its_format() {
    let genesis = Genesis { protocol_version: ProtocolVersion(6), ..make_spec().genesis };
    let directory =
        DataDirectory::open(Arc::new(MemoryDisk::default()), &ChainSpec::new(genesis).unwrap());
    let error = directory.unwrap().check_format(ProtocolVersion(5)).unwrap_err();
    assert!(error.to_string().contains("has format version 5"), "{error}");
}
