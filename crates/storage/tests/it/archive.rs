//! Exports of a directory that changes, has gaps or fails, and reads of damaged archives.

use std::sync::Arc;

use parking_lot::Mutex;
use slotfin_storage::*;
use slotfin_types::*;

use crate::{backup::ChangingDisk, fixtures::*};

const FIRST_FILE: &str = "blocks/000000000001.blocks";

pub fn export_from(
    source: Arc<dyn Disk>,
    destination: &MemoryDisk,
    first_height: Option<u64>,
) -> Result<ExportReport> {
    let file = MemoryDisk::default().open_file("genesis", OpenMode::Create).unwrap();
    file.write_at(0, b"genesis").unwrap();
    let setup = ExportSetup {
        source,
        destination: Arc::new(destination.clone()),
        sets: Arc::new(make_spec()).into(),
        genesis_files: [&*file, &*file],
        first_height: first_height.map(Height),
        select_proof: &|proof| Ok(Some(proof)),
    };
    export_archive(setup, &mut drop)
}

fn export_disk(source: &MemoryDisk, destination: &MemoryDisk) -> Result<ExportReport> {
    export_from(Arc::new(source.clone()), destination, None)
}

pub fn open_archive(disk: &MemoryDisk) -> Result<Archive> {
    Archive::open(Box::new(Arc::new(disk.clone())), Some(make_spec().chain_id))
}

/// A directory in which each third of `blocks`, and the last, has a proof.
pub fn create_source(blocks: &[Arc<Block>]) -> (MemoryDisk, ChainStore) {
    let disk = MemoryDisk::default();
    let mut store = open_store(&disk).0;
    finalize_runs(&mut store, blocks);
    (disk, store)
}

pub fn finalize_runs(store: &mut ChainStore, blocks: &[Arc<Block>]) {
    for run in blocks.chunks(3) {
        store.finalize(&certify_block(run.last().unwrap(), 1), run).unwrap();
    }
}

pub fn read_bytes(disk: &MemoryDisk, path: &str) -> Vec<u8> {
    disk.open_file(path, OpenMode::Read).unwrap().read_available(0, usize::MAX).unwrap()
}

pub fn write_bytes(disk: &MemoryDisk, path: &str, bytes: &[u8]) {
    disk.open_file(path, OpenMode::Create).unwrap().write_at(0, bytes).unwrap();
}

/// Asserts that `receipt` links the payment at `index` of `block` to a proof.
fn assert_receipt(receipt: &Receipt, block: &Block, index: usize) {
    assert_eq!((receipt.payment, receipt.outcome), (block.payments[index], block.outcomes[index]));
    assert_eq!(receipt.check_structure(&make_spec()), Ok(&block.header));
}

/// Asserts that the archive has exactly `blocks`, and a receipt for each of their payments.
fn assert_archived(disk: &MemoryDisk, blocks: &[Arc<Block>]) {
    let archive = open_archive(disk).unwrap();
    let (index, last) = (archive.get_index(), blocks.last().unwrap().header);
    assert_eq!(index.first_height, blocks[0].header.height);
    assert_eq!((index.height, index.root), (last.height, last.compute_root()));
    let mut expected_blocks = blocks.iter().rev();
    for last_height in archive.list_last_heights() {
        let mut file = archive.open_file(last_height).unwrap().with_read_ahead();
        for header in file.list_headers().iter().rev() {
            assert_eq!(
                file.read_block(header.height).unwrap().0,
                **expected_blocks.next().unwrap()
            );
        }
    }
    for block in blocks.iter().rev().take(40) {
        for (index, (id, _)) in list_expected_lookups(block).iter().enumerate() {
            assert_receipt(&archive.build_receipt(id).unwrap().unwrap(), block, index);
        }
    }
}

#[track_caller]
fn assert_error<T>(result: Result<T>, expected_text: &str) {
    let text = result.err().expect("it succeeded").to_string();
    assert!(text.contains(expected_text), "{text}");
}

#[test]
fn exports_append_files_that_end_with_a_proof_and_change_no_earlier_one() {
    let (chain, archive) = (make_chain(1, 1_030, 3), MemoryDisk::default());
    let (source, mut store) = create_source(&[]);
    assert_eq!(export_disk(&source, &archive).unwrap().height, Height(0));
    finalize_runs(&mut store, &chain[1..=1_010]);
    assert_eq!(export_disk(&source, &archive).unwrap().block_count, 1_010);
    let first_bytes = read_bytes(&archive, FIRST_FILE);
    finalize_runs(&mut store, &chain[1_011..]);
    for expected_count in [20, 0] {
        assert_eq!(export_disk(&source, &archive).unwrap().block_count, expected_count);
    }
    assert_eq!(read_bytes(&archive, FIRST_FILE), first_bytes);
    let last_heights =
        open_archive(&archive).unwrap().list_last_heights().map(|it| it.0).collect::<Vec<_>>();
    assert_eq!(last_heights, [1_030, 1_010, 1_002]);
    assert_archived(&archive, &chain[1..]);
    let absent_id = PaymentId::new(chain[1_005].header.slot.0 as u32, &Hash([7; 32]));
    assert_eq!(open_archive(&archive).unwrap().build_receipt(&absent_id).unwrap(), None);
}

/// Releases read each other's archives, so these bytes never change.
#[test]
fn the_format_is_frozen() {
    let archive = MemoryDisk::default();
    export_disk(&create_source(&make_chain(2, 20, 3)[1..]).0, &archive).unwrap();
    let bytes = ["archive.json", FIRST_FILE].map(|path| read_bytes(&archive, path));
    assert_eq!(
        hash_parts(&[&bytes.concat()]).to_string(),
        "a141603d75f2631b03fc1945130cbbac5be339cb85869282892cc9a314dc740b"
    );
}

#[test]
fn an_export_needs_no_help_from_a_node_that_finalizes_between_its_operations() {
    let (chain, archive) = (make_chain(3, 150, 3), MemoryDisk::default());
    let (disk, mut store) = create_source(&chain[1..=3]);
    let mut runs = Vec::from_iter(chain[4..].chunks(3).map(<[_]>::to_vec)).into_iter();
    let mut step_count = 0;
    let run_node_step = Mutex::new(move || {
        step_count += 1;
        (step_count % 7 == 0).then(|| runs.next().map(|run| finalize_runs(&mut store, &run)));
    });
    let source = Arc::new(ChangingDisk { disk, run_node_step });
    let mut export_count = 0;
    while export_from(source.clone(), &archive, None).unwrap().height < Height(150) {
        export_count += 1;
    }
    assert!(export_count > 1);
    assert_archived(&archive, &chain[1..]);
}

/// The node stops after each operation of a finalization, among them the commit before the renames.
#[test]
fn an_export_succeeds_at_each_step_of_a_finalization() {
    let chain = make_chain(4, 9, 3);
    for operation_count in 0.. {
        let ((source, mut store), archive) = (create_source(&chain[1..=6]), MemoryDisk::default());
        source.fail_after(operation_count);
        let result = store.finalize(&certify_block(&chain[9], 1), &chain[7..]);
        let height = export_disk(&source, &archive).unwrap().height.0 as usize;
        assert!(height == 9 || (result.is_err() && height == 6));
        assert_archived(&archive, &chain[1..=height]);
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn an_interrupted_export_loses_nothing_and_the_next_one_completes_it() {
    let chain = make_chain(5, 12, 3);
    let [earlier_source, source] = [6, 12].map(|height| create_source(&chain[1..=height]).0);
    for (is_update, seed) in
        [false, true].into_iter().flat_map(|it| (0..4).map(move |seed| (it, seed)))
    {
        for operation_count in 0.. {
            let archive = MemoryDisk::default();
            is_update.then(|| export_disk(&earlier_source, &archive).unwrap());
            archive.fail_after(operation_count);
            let result = export_disk(&source, &archive);
            archive.lose_power(seed);
            let height = open_archive(&archive).map_or(0, |it| it.get_index().height.0 as usize);
            assert!(height >= if result.is_ok() { 12 } else { 6 * usize::from(is_update) });
            (height > 0).then(|| assert_archived(&archive, &chain[1..=height]));
            export_disk(&source, &archive).unwrap();
            assert_archived(&archive, &chain[1..]);
            if result.is_ok() {
                break;
            }
        }
    }
}

/// A cache, or a copy that skips existing names, would keep an incomplete file for ever.
#[test]
fn no_file_is_incomplete_under_its_final_name() {
    let (source, complete) = (create_source(&make_chain(12, 6, 3)[1..]).0, MemoryDisk::default());
    export_disk(&source, &complete).unwrap();
    for operation_count in 0.. {
        let archive = MemoryDisk::default();
        archive.fail_after(operation_count);
        let result = export_disk(&source, &archive);
        let visible = archive.copy_deep();
        archive.lose_power(operation_count);
        for path in ["genesis.json", "accounts.bin", FIRST_FILE] {
            for disk in [&visible, &archive] {
                assert!(
                    disk.open_file(path, OpenMode::Read).is_err()
                        || read_bytes(disk, path) == read_bytes(&complete, path),
                    "{path} is incomplete after {operation_count} operations"
                );
            }
        }
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn an_export_stops_at_the_last_proof_below_a_gap_or_a_damaged_block() {
    let (chain, archive) = (make_chain(6, 30, 3), MemoryDisk::default());
    let (source, mut store) = create_source(&chain[1..=9]);
    store.finalize_after_gap(&certify_block(&chain[30], 1), &chain[20..]).unwrap();
    let path = "blocks/00000000/000000000008.block";
    let bytes = read_bytes(&source, path);
    write_bytes(&source, path, &bytes[..100]);
    assert_error(export_disk(&source, &archive), path);
    assert_archived(&archive, &chain[1..=6]);
    write_bytes(&source, path, &bytes);
    for _ in 0..2 {
        assert_error(
            export_disk(&source, &archive),
            "needs block 10, but the node has not yet fetched",
        );
        assert_archived(&archive, &chain[1..=9]);
    }
    backfill_all(&mut store, &chain).unwrap();
    finalize_runs(&mut store, &chain[30..]);
    export_disk(&source, &archive).unwrap();
    assert_archived(&archive, &chain[1..]);
}

#[test]
fn a_pruned_node_starts_an_archive_only_at_an_explicit_height() {
    let (chain, archive) = (make_chain(7, 180, 1), MemoryDisk::default());
    let source = MemoryDisk::default();
    let directory = open_directory(&source).unwrap();
    let mut store = ChainStore::open(&directory).unwrap().0;
    finalize_runs(&mut store, &chain[1..]);
    save_snapshot(&directory, 180).unwrap();
    store.prune_below(Height(20)).unwrap();
    assert_error(export_disk(&source, &archive), "has pruned the blocks below height 20");
    export_from(Arc::new(source.clone()), &archive, Some(20)).unwrap();
    assert_archived(&archive, &chain[20..]);
    assert_error(
        export_from(Arc::new(source.clone()), &archive, Some(21)),
        "its first height is 20",
    );
    assert_eq!(export_disk(&source, &archive).unwrap().first_height, Height(20));
}

#[test]
fn an_export_refuses_a_directory_that_the_node_cannot_continue() {
    let (chain, archive) = (make_chain(8, 9, 3), MemoryDisk::default());
    let source = create_source(&chain[1..]).0;
    export_disk(&source, &archive).unwrap();
    let index = read_bytes(&archive, "archive.json");
    for (tip_height, expected) in
        [(6, "above the node's"), (9, "not in the node's"), (12, "not in the node's")]
    {
        let other_source = create_source(&make_chain(9, tip_height, 3)[1..]).0;
        assert_error(export_disk(&other_source, &archive), expected);
    }
    let lock = archive.acquire_lock().unwrap();
    assert_error(export_disk(&source, &archive), "another process is writing");
    drop(lock);
    assert_eq!(read_bytes(&archive, "archive.json"), index);
    assert_error(export_disk(&source, &source.copy_deep()), "but no archive.json");
    assert_error(export_disk(&MemoryDisk::default(), &archive), "no marker file");

    let (text, chain_id) = (String::from_utf8(index).unwrap(), make_spec().chain_id.to_string());
    for (edited, expected) in [
        (text.replace(&chain_id, &Hash([1; 32]).to_string()), "the archive is of chain 0101"),
        (text.replace(r#""format":1"#, r#""format":2"#), "format is 2"),
        (text.replace(r#""height":9"#, r#""height":12"#), "files do not ascend"),
        (text[..50].into(), "not the index of an archive"),
    ] {
        write_bytes(&archive, "archive.json", edited.as_bytes());
        assert_error(export_disk(&source, &archive), expected);
    }
}

#[test]
fn a_damaged_last_file_is_reported_after_the_new_blocks_are_saved() {
    let (chain, archive) = (make_chain(10, 9, 3), MemoryDisk::default());
    export_disk(&create_source(&chain[1..=6]).0, &archive).unwrap();
    let bytes = read_bytes(&archive, FIRST_FILE);
    write_bytes(&archive, FIRST_FILE, &bytes[..bytes.len() - 1]);
    assert_error(export_disk(&create_source(&chain[1..]).0, &archive), FIRST_FILE);
    write_bytes(&archive, FIRST_FILE, &bytes);
    assert_archived(&archive, &chain[1..]);
}

/// Each of these sizes is the server's choice, and a node holds what it reads in memory.
#[test]
fn an_oversized_index_table_or_block_is_refused_before_it_is_read() {
    const OVERSIZED_BYTES: usize = 17 << 20;
    let archive = MemoryDisk::default();
    export_disk(&create_source(&make_chain(13, 1, 3)[1..]).0, &archive).unwrap();
    let (index, mut bytes) =
        (read_bytes(&archive, "archive.json"), read_bytes(&archive, FIRST_FILE));
    let open_first_file = |index: &[u8]| {
        write_bytes(&archive, "archive.json", index);
        open_archive(&archive)?.open_file(Height(1)).map(drop)
    };
    assert_error(
        open_first_file(&[index.clone(), vec![b' '; OVERSIZED_BYTES]].concat()),
        "archive.json: it has more than 16777216 bytes",
    );
    let text = String::from_utf8(index.clone()).unwrap();
    assert_error(
        open_first_file(
            text.replace(r#""height":1,"#, r#""height":120000,"#)
                .replace(r#""last_height":1,"#, r#""last_height":120000,"#)
                .as_bytes(),
        ),
        "its table has more than 16777216 bytes",
    );
    let long_text = format!(r#"{{"format":"{}"}}"#, "a".repeat(10_000));
    assert!(open_first_file(long_text.as_bytes()).unwrap_err().to_string().len() < 1_000);

    // The table ends with the last row's end_offset and the checksum.
    let table_offset =
        serde_json::from_slice::<serde_json::Value>(&index).unwrap()["files"][0]["table_offset"]
            .as_u64()
            .unwrap();
    bytes.truncate(bytes.len() - 12);
    bytes.extend((2 * OVERSIZED_BYTES as u64).to_le_bytes());
    bytes.extend(crc32fast::hash(&bytes[table_offset as usize..]).to_le_bytes());
    write_bytes(&archive, FIRST_FILE, &bytes);
    assert_error(open_first_file(&index), "the records of block 1 have 35651584 bytes");
}

#[test]
fn any_truncation_or_flipped_byte_yields_an_error_or_the_right_receipt() {
    let (chain, archive) = (make_chain(11, 4, 3), MemoryDisk::default());
    export_disk(&create_source(&chain[1..]).0, &archive).unwrap();
    let block = chain.iter().find(|block| !block.payments.is_empty()).unwrap();
    let (id, bytes) = (list_expected_lookups(block)[0].0, read_bytes(&archive, FIRST_FILE));
    let build_receipt = |bytes: &[u8]| {
        write_bytes(&archive, FIRST_FILE, bytes);
        open_archive(&archive).unwrap().build_receipt(&id)
    };
    for offset in 0..bytes.len() {
        assert_error(build_receipt(&bytes[..offset]), FIRST_FILE);
        let mut flipped = bytes.clone();
        flipped[offset] ^= 1 << (offset % 8);
        match build_receipt(&flipped) {
            Ok(receipt) => assert_receipt(&receipt.unwrap(), block, 0),
            result => assert_error(result, FIRST_FILE),
        }
    }
}

/// A server that answers 403 for an absent file, and times out on a response of over 4 MiB.
struct RestrictedSource(Arc<MemoryDisk>);

impl RestrictedSource {
    fn check_result(&self, path: &str, result: Result<Vec<u8>>) -> Result<Vec<u8>> {
        let cause = match result {
            Ok(bytes) if bytes.len() > 4 << 20 => std::io::Error::other("timed out"),
            _ if self.0.open_file(path, OpenMode::Read).is_err() => std::io::Error::other("403"),
            result => return result,
        };
        Err(StorageError::Io { operation: "read", path: path.into(), cause })
    }

    fn open_archive(disk: &MemoryDisk) -> Archive {
        Archive::open(Box::new(Self(Arc::new(disk.clone()))), None).unwrap()
    }
}

impl ArchiveSource for RestrictedSource {
    fn describe_path(&self, path: &str) -> std::path::PathBuf {
        path.into()
    }

    fn read_range(&self, path: &str, offset: u64, length: usize) -> Result<Vec<u8>> {
        self.check_result(path, self.0.read_range(path, offset, length))
    }

    fn read_file(&self, path: &str, max_length: usize) -> Result<Vec<u8>> {
        self.check_result(path, self.0.read_file(path, max_length))
    }
}

#[test]
fn a_forbidden_file_hides_no_receipt_of_a_lower_file() {
    let (chain, disk) = (make_chain(1, 12, 1), MemoryDisk::default());
    let (source, mut store) = create_source(&chain[1..=6]);
    export_disk(&source, &disk).unwrap();
    finalize_runs(&mut store, &chain[7..]);
    export_disk(&source, &disk).unwrap();
    disk.remove_file("blocks/000000000007.blocks").unwrap();
    let archive = RestrictedSource::open_archive(&disk);
    for block in &chain[1..] {
        for (index, (id, _)) in list_expected_lookups(block).iter().enumerate() {
            match block.header.height <= Height(6) {
                true => assert_receipt(&archive.build_receipt(id).unwrap().unwrap(), block, index),
                false => assert_error(archive.build_receipt(id), "07.blocks: 403"),
            }
        }
    }
}

#[test]
fn large_opening_balances_are_verified_in_bounded_reads() {
    let (disk, account_count) = (MemoryDisk::default(), 250_000);
    export_disk(&create_source(&[]).0, &disk).unwrap();
    let bytes = Vec::from_iter((0..account_count * 40).map(|index| (index % 251) as u8));
    let accounts_hash = hash_parts(&[&bytes]);
    let genesis = Genesis { account_count, accounts_hash, ..make_spec().genesis };
    let verify_content = |content: &[u8]| {
        write_bytes(&disk, "accounts.bin", content);
        RestrictedSource::open_archive(&disk).verify_accounts(&genesis)
    };
    verify_content(&bytes).unwrap();
    assert_error(verify_content(&bytes[1..]), "accounts.bin");
    assert_error(verify_content(&[&bytes[..], &[0]].concat()), "it has the hash");
    assert_error(verify_content(&[&bytes[1..], &[0]].concat()), "it has the hash");
}
