//! Crashes each workload at every disk operation, and checks that what it acknowledged survives.

use std::sync::Arc;

use rand::Rng;
use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

fn tolerate_injected_failure<T>(result: Result<T>) -> Option<T> {
    result
        .inspect_err(|error| assert!(error.to_string().contains("no storage space"), "{error}"))
        .ok()
}

/// Runs `run_workload`, which records its acknowledgements in a `Progress`, on a disk that fails
/// at operation 0, 1, 2 and so on. After each failure the power is lost and `check_disk` runs.
fn crash_at_every_operation<Progress: Default>(
    seed_count: u64,
    run_workload: impl Fn(&DataDirectory, &mut Progress) -> Result<()>,
    check_disk: impl Fn(&MemoryDisk, &Progress),
) {
    for seed in 0..seed_count {
        for operation_count in 0.. {
            println!("seed {seed}, crash after {operation_count} operations");
            let (disk, mut progress) = (MemoryDisk::default(), Progress::default());
            disk.fail_after(operation_count);
            let result =
                open_directory(&disk).and_then(|directory| run_workload(&directory, &mut progress));
            disk.lose_power(seed << 32 | operation_count);
            check_disk(&disk, &progress);
            if tolerate_injected_failure(result).is_some() {
                break;
            }
        }
    }
}

fn make_watermarks(step: u64) -> Watermarks {
    Watermarks {
        source_round: Round(step),
        target_round: Round(2 * step),
        proposal_slot: Slot(step),
        // The record grows, as it does after an upgrade to data format 4.
        open_slot: (step > 2).then_some(Slot(step)),
    }
}

fn open_watermarks(disk: &MemoryDisk) -> Result<WatermarkFile> {
    WatermarkFile::open(&open_directory(disk)?)
}

#[test]
fn saved_watermarks_survive_power_loss() {
    crash_at_every_operation(
        20,
        |directory, saved_step: &mut u64| {
            let mut file = WatermarkFile::open(directory)?;
            (1..6)
                .try_for_each(|step| file.save(make_watermarks(step)).map(|()| *saved_step = step))
        },
        |disk, saved_step| {
            let stored = open_watermarks(disk).unwrap().get_watermarks();
            assert!(
                [*saved_step, saved_step + 1].map(make_watermarks).contains(&stored),
                "{stored:?}"
            );
        },
    );
}

/// A kill leaves unsynced writes visible; a later power loss must not take back what was read.
#[test]
fn watermarks_never_fall_across_kills_and_power_losses() {
    for seed in 0..200 {
        let (disk, mut random, mut known_step) = (MemoryDisk::default(), make_random(seed), 0);
        for _ in 0..20 {
            disk.fail_after(random.random_range(0..10));
            if let Some(mut file) = tolerate_injected_failure(open_watermarks(&disk)) {
                assert!(file.get_watermarks().source_round.0 >= known_step, "seed {seed}");
                known_step = file.get_watermarks().source_round.0;
                while file.save(make_watermarks(known_step + 1)).is_ok() {
                    known_step += 1;
                }
            }
            if random.random() {
                disk.lose_power(random.random());
            }
        }
    }
}

#[derive(Default)]
struct ChainProgress {
    finalized_height: usize,
    lock_height: usize,
}

/// Locks and finalizes `chain` from the stored tip on, in steps of one to three blocks, with forks.
fn advance_chain(
    store: &mut ChainStore,
    chain: &[Arc<Block>],
    progress: &mut ChainProgress,
) -> Result<()> {
    let mut height = store.get_reader().get_tip().height.0 as usize;
    while height + 1 < chain.len() {
        let next_height = (height + 1 + height % 3).min(chain.len() - 1);
        let (blocks, last) = (&chain[height + 1..=next_height], &chain[next_height]);
        store.stage_block(&make_child(&mut make_random(0), &chain[height].header, 1, 2))?;
        store.stage_block(&blocks[0])?;
        store.save_lock(&certify_block(last, 3), blocks)?;
        progress.lock_height = next_height;
        store.finalize(&certify_block(last, 2), &[])?;
        progress.finalized_height = next_height;
        store.save_root_proof(&certify_block(&chain[height], 1))?;
        height = next_height;
    }
    Ok(())
}

fn assert_progress_kept(stored: &StoredChain, chain: &[Arc<Block>], progress: &ChainProgress) {
    let height = stored.finalized_header.height.0 as usize;
    assert!(height >= progress.finalized_height, "the tip fell to height {height}");
    assert_eq!(stored.finalized_header, chain[height].header);
    assert_eq!(stored.finality, (height > 0).then(|| certify_block(&chain[height], 2)));
    if progress.lock_height > height {
        assert_eq!(stored.lock, Some(certify_block(&chain[progress.lock_height], 3)));
        let mut needed = chain[height + 1..=progress.lock_height].iter();
        assert!(needed.all(|block| stored.unfinalized_blocks.contains(block)));
    }
}

#[test]
fn locks_and_finalized_blocks_survive_power_loss() {
    let chain = make_chain(1, 8, 2);
    crash_at_every_operation(
        20,
        |directory, progress| advance_chain(&mut ChainStore::open(directory)?.0, &chain, progress),
        |disk, progress| {
            let (mut store, stored) = open_store(disk);
            assert_progress_kept(&stored, &chain, progress);
            advance_chain(&mut store, &chain, &mut ChainProgress::default()).unwrap();
            assert_blocks_served(&store.get_reader(), &chain);
            assert_eq!(disk.list_directory("staged").unwrap(), [""; 0]);
        },
    );
}

/// The sizes give several writes, with and without a remainder, and the index thread.
#[test]
fn a_block_of_many_writes_is_whole_or_absent_after_power_loss() {
    for (payment_count, seed_count) in [(4_096, 12), (4_100, 12), (33_000, 2)] {
        let mut chain = make_chain(1, 0, 1);
        chain.push(make_child(&mut make_random(1), &chain[0].header, 1, payment_count));
        let (block, lookups) = (&chain[1], list_expected_lookups(&chain[1]));
        let ids = Vec::from_iter(lookups.iter().map(|(id, _)| *id));
        crash_at_every_operation(
            seed_count,
            |directory, progress| {
                let mut store = ChainStore::open(directory)?.0;
                store.stage_executed_blocks([(&**block, &ids[..], &[][..])])?;
                advance_chain(&mut store, &chain, progress)
            },
            |disk, progress| {
                let (mut store, stored) = open_store(disk);
                assert_progress_kept(&stored, &chain, progress);
                advance_chain(&mut store, &chain, &mut ChainProgress::default()).unwrap();
                assert!(store.get_reader().read_block(Height(1)).as_ref() == Ok(block));
                for (id, expected) in lookups.iter().step_by(16) {
                    assert_eq!(store.get_reader().find_payment(id).as_ref(), Ok(expected));
                }
            },
        );
    }
}

/// Also crashes during recovery itself.
#[test]
fn the_chain_only_grows_across_kills_and_power_losses() {
    for seed in 0..200 {
        let (disk, mut random) = (MemoryDisk::default(), make_random(seed));
        let (chain, mut progress) = (make_chain(seed, 20, 2), ChainProgress::default());
        while progress.finalized_height < 20 {
            disk.fail_after(random.random_range(0..50));
            let opened = open_directory(&disk).and_then(|directory| ChainStore::open(&directory));
            if let Some((mut store, stored)) = tolerate_injected_failure(opened) {
                println!("seed {seed}, height {}", progress.finalized_height);
                assert_progress_kept(&stored, &chain, &progress);
                progress.finalized_height = stored.finalized_header.height.0 as usize;
                assert_blocks_served(&store.get_reader(), &chain[1..=progress.finalized_height]);
                tolerate_injected_failure(advance_chain(&mut store, &chain, &mut progress));
            }
            if random.random() {
                disk.lose_power(random.random());
            }
        }
    }
}

#[test]
fn kills_and_power_losses_neither_set_nor_clear_the_data_loss_flag() {
    for seed in 0..200 {
        let (disk, mut random) = (MemoryDisk::default(), make_random(seed));
        let (chain, mut progress) = (make_chain(seed, 20, 2), ChainProgress::default());
        let expected = (seed % 4 == 0).then_some(DataLoss::Restored);
        open_directory(&disk).unwrap().set_data_loss(expected).unwrap();
        while progress.finalized_height < 20 {
            disk.fail_after(random.random_range(0..60));
            tolerate_injected_failure(open_directory(&disk).and_then(|directory| {
                let (mut store, stored) = ChainStore::open(&directory)?;
                progress.finalized_height = stored.finalized_header.height.0 as usize;
                assert_eq!(directory.get_data_loss(), expected, "seed {seed}");
                WatermarkFile::open(&directory)?.save(make_watermarks(seed))?;
                advance_chain(&mut store, &chain, &mut progress)
            }));
            if random.random() {
                disk.lose_power(random.random());
            }
        }
    }
}

#[test]
fn an_interrupted_snapshot_sync_and_backfill_can_be_completed() {
    let chain = make_chain(2, 9, 2);
    crash_at_every_operation(
        20,
        |directory, progress: &mut ChainProgress| {
            let (mut store, _) = ChainStore::open(directory)?;
            advance_chain(&mut store, &chain[..2], progress)?;
            store.finalize_after_gap(&certify_block(&chain[6], 2), &chain[5..=6])?;
            progress.finalized_height = 6;
            backfill_all(&mut store, &chain)?;
            advance_chain(&mut store, &chain, progress)
        },
        |disk, progress| {
            let (mut store, stored) = open_store(disk);
            assert_progress_kept(&stored, &chain, progress);
            backfill_all(&mut store, &chain).unwrap();
            let height = stored.finalized_header.height.0 as usize;
            assert_blocks_served(&store.get_reader(), &chain[1..=height]);
        },
    );
}

#[test]
fn snapshots_are_atomic_and_the_two_highest_are_kept() {
    crash_at_every_operation(
        10,
        |directory, saved: &mut Vec<Height>| {
            for height in 1..5 {
                save_snapshot(directory, height)?;
                *saved = (1..=height).rev().take(2).map(Height).collect();
                assert_eq!(SnapshotStore::open(directory)?.list_heights()?, *saved);
            }
            Ok(())
        },
        |disk, saved| {
            let store = SnapshotStore::open(&open_directory(disk).unwrap()).unwrap();
            let heights = store.list_heights().unwrap();
            assert!(heights.first() >= saved.first() && heights.len() >= saved.len());
            assert_eq!(disk.list_directory("snapshots").unwrap().len(), heights.len());
            for height in heights {
                let snapshot = store.open_snapshot(height).unwrap();
                store.remove_snapshot(height).unwrap();
                assert_eq!(snapshot.get_metadata(), height.0.to_le_bytes());
                let chunks: Vec<_> = (0..).map_while(|index| snapshot.read_chunk(index)).collect();
                assert_eq!(chunks, [0, 1, 2].map(|index| make_chunk(height.0, index)));
            }
        },
    );
}

#[test]
fn acknowledged_payments_are_replayed_until_they_expire() {
    let mut random = make_random(3);
    let payments: Vec<_> = (0..18).map(|index| make_payment(&mut random, 10 + index)).collect();
    crash_at_every_operation(
        20,
        |directory, acknowledged_count: &mut usize| {
            for segment in payments.chunks(6) {
                let mut log = IntakeLog::open(directory, Slot(0), drop)?;
                for group in segment.chunks(2) {
                    log.append(group, &[])?;
                    *acknowledged_count += group.len();
                }
            }
            Ok(())
        },
        |disk, acknowledged_count| {
            let directory = open_directory(disk).unwrap();
            for expired_count in [0, 5, 6, 7, 18] {
                let mut replayed = payments[..expired_count].to_vec();
                let finalized_slot = Slot(9 + expired_count as u64);
                IntakeLog::open(&directory, finalized_slot, |group| {
                    replayed.extend(group.payments)
                })
                .unwrap();
                assert!(replayed.len() >= *acknowledged_count && payments.starts_with(&replayed));
            }
            assert_eq!(disk.list_directory("intake").unwrap(), [""; 0]);
        },
    );
}

/// Equal records put an intact stale one at each position where the next would start.
#[test]
fn a_reused_segment_file_keeps_its_acknowledged_records_and_shows_no_stale_one() {
    let payment = make_payment(&mut make_random(3), 0);
    let make_group = |expiry_slot| [Payment { expiry_slot, ..payment }; 2];
    crash_at_every_operation(
        20,
        |directory, acknowledged: &mut (u32, usize)| {
            let mut log = IntakeLog::open(directory, Slot(0), drop)?;
            for (expiry_slot, record_count) in [(10, 5), (11, 3), (12, 6)] {
                *acknowledged = (expiry_slot, 0);
                log.drop_expired(Slot(u64::from(expiry_slot) - 1))?;
                for _ in 0..record_count {
                    log.append(&make_group(expiry_slot), &[])?;
                    acknowledged.1 += 1;
                }
            }
            Ok(())
        },
        |disk, &(expiry_slot, record_count)| {
            if record_count == 6 {
                assert_eq!(disk.list_directory("intake").unwrap(), ["000000000002.commits"]);
            }
            let (directory, mut records) = (open_directory(disk).unwrap(), Vec::new());
            IntakeLog::open(&directory, Slot(0), |record| records.push(record)).unwrap();
            for IntakeRecord { segment_number, payments, .. } in &records {
                assert_eq!(*payments, make_group(10 + *segment_number as u32));
            }
            records.retain(|record| record.payments[0].expiry_slot == expiry_slot);
            assert!((record_count..=record_count + 1).contains(&records.len()));
        },
    );
}
