//! Failed reads during a start.

use std::sync::Arc;

use slotfin_chain::ChainError;
use slotfin_storage::{
    DataDirectory, IntakeLog, MissingRange, ReadFault, ValueFile, WatermarkFile,
};
use slotfin_types::{Checkpoint, DataLoss, Hash, Height, Payment, Slot, Watermarks};

use super::{
    Crash, Fixture, VALUE_NAMES, assert_file_named, assert_files_kept, link_headers, read_files,
    sweep_reads,
};
use crate::{
    harness::{Cluster, SLOT_MS},
    node::derive_account,
};

/// What a start has read from the disk.
#[derive(Debug, PartialEq)]
struct RestoredData {
    data_loss: Option<DataLoss>,
    tip_root: Hash,
    lock: Option<Checkpoint>,
    pending_change: Option<Hash>,
    watermarks: Watermarks,
    values: Vec<Option<u64>>,
    payments: Vec<Payment>,
}

impl Fixture {
    /// Opens the chain of the tested node, and then its other files.
    fn start_node(&self, cluster: &mut Cluster) -> Result<RestoredData, ChainError> {
        let (slot, node) = (cluster.get_slot(), &mut cluster.nodes[self.index]);
        node.process = None;
        let directory = DataDirectory::open(Arc::new(node.disk.clone()), &self.spec)?;
        let watermarks = WatermarkFile::open(&directory)?.get_watermarks();
        let open_value = |name| ValueFile::open(&directory, name).map(|(_, value)| value);
        let values = VALUE_NAMES.into_iter().map(open_value).collect::<Result<_, _>>()?;
        let mut payments = Vec::new();
        IntakeLog::open(&directory, Slot(0), |record| payments.extend(record.payments))?;
        drop(directory);
        node.try_open_process(&self.spec, self.get_node(), [1; 32])?;
        let (restored, view) = (&node.process.as_ref().unwrap().restored, node.get_view());
        Ok(RestoredData {
            data_loss: restored.data_loss,
            tip_root: restored.finalized_header.compute_root(),
            lock: restored.lock.as_ref().map(|lock| lock.checkpoint),
            pending_change: view.get_epochs().get_pending_change(slot).map(|change| change.id),
            watermarks,
            values,
            payments,
        })
    }

    /// Runs the started node for two slots. Returns its missing blocks, and fails unless it has the
    /// state of its tip.
    fn run_node(&self, cluster: &mut Cluster) -> Vec<MissingRange> {
        cluster.run_for(2 * SLOT_MS);
        let view = cluster.nodes[self.index].get_view();
        let state_height = view.get_balance(&derive_account(0)).map(|(_, height)| height);
        assert_eq!(state_height, Ok(view.get_tip().height));
        let missing_ranges = view.get_reader().get_missing_ranges();
        link_headers(view.get_reader());
        missing_ranges
    }

    /// Starts the other members, from which the started node must get every block.
    fn heal_from_peers(&self, cluster: &mut Cluster) {
        (0..self.disks.len())
            .filter(|index| *index != self.index)
            .for_each(|index| cluster.restart_node(index));
        cluster.connect_node(self.index);
        let reader = cluster.nodes[self.index].get_view().get_reader().clone();
        (1..=reader.get_tip().height.0).for_each(|height| _ = reader.scrub_block(Height(height)));
        cluster.run_for(SLOT_MS);
        cluster.finalize_slots(2, 0);
        cluster.assert_same_history(self.index, 0);
    }
}

fn sweep_start(member_count: usize, crash: Crash) {
    let fixture = Fixture::new(member_count, crash);
    let mut cluster = fixture.create_cluster();
    let expected = fixture.start_node(&mut cluster).unwrap();
    assert!(expected.data_loss.is_none() && expected.tip_root == fixture.tip.root);
    assert!(expected.lock > Some(fixture.tip) && expected.pending_change.is_some());
    let read_count = cluster.nodes[fixture.index].disk.get_access_count();
    let expected_ranges = fixture.run_node(&mut cluster);
    let expected_files = read_files(&cluster.nodes[fixture.index].disk);

    sweep_reads(read_count, |read_index, fault| {
        let mut cluster = fixture.create_cluster();
        let disk = cluster.nodes[fixture.index].disk.clone();
        disk.fail_read_after(read_index, fault);
        match fixture.start_node(&mut cluster) {
            Err(error) => assert_file_named(&error.to_string(), &disk.clear_read_faults()),
            Ok(restored) => {
                assert_eq!(restored, expected);
                if fault == ReadFault::BadSector && member_count > 1 {
                    return fixture.heal_from_peers(&mut cluster);
                }
                if fault == ReadFault::BadSector {
                    fixture.run_node(&mut cluster);
                }
                let failed_paths = disk.clear_read_faults();
                cluster.connect_node(fixture.index);
                cluster.run_for(2 * SLOT_MS);
                if cluster.nodes[fixture.index].get_view().get_balance(&derive_account(0)).is_ok() {
                    assert_eq!(fixture.run_node(&mut cluster), expected_ranges);
                } else {
                    // No peer runs, and only a start loads a snapshot.
                    cluster.run_for(20 * SLOT_MS);
                    let error = cluster.nodes[fixture.index].error.take().unwrap();
                    assert_file_named(&error.to_string(), &failed_paths);
                }
            }
        }
        assert_eq!(fixture.start_node(&mut cluster).unwrap(), expected);
        assert_eq!(fixture.run_node(&mut cluster), expected_ranges);
        assert_files_kept(&disk, &expected_files);
    });
}

#[test]
fn a_sole_member_loses_nothing_after_a_kill() {
    sweep_start(1, Crash::Kill);
}

#[test]
fn a_sole_member_loses_nothing_after_a_power_loss() {
    sweep_start(1, Crash::PowerLoss);
}

#[test]
fn one_of_four_members_loses_nothing_after_a_kill() {
    sweep_start(4, Crash::Kill);
}

#[test]
fn one_of_four_members_loses_nothing_after_a_power_loss() {
    sweep_start(4, Crash::PowerLoss);
}
