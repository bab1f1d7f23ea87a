//! A statement equals a scan of all blocks, or fails. It is never short.
#![allow(clippy::unwrap_used, reason = "test helpers")]

mod support;

use std::{fs, sync::Arc};

use rusty_fork::rusty_fork_test;
use slotfin_account_index::{AccountIndex, IndexError};
use slotfin_storage::HistoryError;
use slotfin_types::{
    AccountKey, Block, Height, Operation, Outcome, SignedTransaction, Transaction,
    statement::{IncludedPayment, Order, PageRequest, Position},
};
use support::{TestChain, certify_block, create_account};

const ACCOUNT_COUNT: u64 = 12;

fn create_chain(block_count: u32) -> (TestChain, Vec<Arc<Block>>) {
    let mut chain = TestChain::new(block_count.into(), ACCOUNT_COUNT);
    let blocks = (0..block_count)
        .map(|index| chain.finalize_block((index * 7 + block_count) % 20))
        .collect();
    (chain, blocks)
}

fn index_all_blocks(index: &AccountIndex) {
    while index.index_next_block().unwrap() {}
}

/// `chain` needs 160 blocks, because the newest ones are never pruned.
fn prune_below(chain: &mut TestChain, height: Height) {
    let snapshots = chain.directory.path().join("snapshots");
    fs::create_dir_all(&snapshots).unwrap();
    fs::write(snapshots.join("000000000100.snapshot"), []).unwrap();
    chain.store.prune_below(height).unwrap();
}

/// Compares the statement of every account over the consecutive `blocks`, in both orders.
fn check_statements(index: &AccountIndex, blocks: &[Arc<Block>]) -> Result<(), HistoryError> {
    let first_height = blocks[0].header.height;
    for (rank, order) in
        (0..=ACCOUNT_COUNT).flat_map(|rank| [(rank, Order::Ascending), (rank, Order::Descending)])
    {
        let (account, mut expected, mut actual) = (create_account(rank), Vec::new(), Vec::new());
        for block in blocks {
            let payments = block.payments.iter().zip(&block.outcomes).zip(0..);
            expected.extend(payments.map(|((&payment, &outcome), index)| IncludedPayment {
                header: block.header,
                index,
                payment,
                outcome,
            }));
        }
        expected.retain(|included| {
            [included.payment.sender, included.payment.recipient].contains(&account)
        });
        let positions = first_height.into()..(first_height + blocks.len() as u64).into();
        let mut request = PageRequest { account, positions, order, limit: 5 };
        loop {
            let page = index.read_page(&request)?;
            assert!(page.payments.len() <= request.limit);
            actual.extend(page.payments);
            let Some(last) = actual.last().filter(|_| !page.is_last) else { break };
            let position = Position { height: last.header.height, index: last.index };
            match order {
                Order::Ascending => {
                    request.positions.start = Position { index: last.index + 1, ..position }
                }
                Order::Descending => request.positions.end = position,
            }
        }
        if order == Order::Descending {
            actual.reverse();
        }
        assert_eq!(actual, expected);
    }
    Ok(())
}

#[test]
fn statements_are_complete_while_blocks_arrive_and_after_a_restart() {
    let (mut chain, mut blocks) = create_chain(10);
    let index = chain.create_index();
    assert_eq!(check_statements(&index, &blocks), Err(HistoryError::Missing));
    index_all_blocks(&index);
    blocks.extend([chain.finalize_block(30), chain.finalize_block(0)]);
    check_statements(&index, &blocks).unwrap();
    drop(index);

    let index = chain.create_index();
    assert_eq!([(); 3].map(|()| index.index_next_block().unwrap()), [true, true, false]);
    check_statements(&index, &blocks).unwrap();
}

#[test]
fn statements_are_complete_in_blocks_of_many_chunks() {
    let mut chain = TestChain::new(1, ACCOUNT_COUNT);
    let blocks = [1_100, 70].map(|payment_count| chain.finalize_block(payment_count));
    let index = chain.create_index();
    index_all_blocks(&index);
    check_statements(&index, &blocks).unwrap();
}

#[test]
fn a_statement_has_the_same_rows_before_indexing_after_it_and_after_pruning_and_a_rebuild() {
    let ([sender, account], reference) = ([1, 2].map(create_account), Default::default());
    let operations = vec![
        Operation::Mint { amount: 1, reference },
        Operation::Transfer { recipient: account, amount: 2, reference },
        Operation::SetFrozen { account, is_frozen: true },
        Operation::Seize { account, amount: 3, reference },
        Operation::Burn { amount: 4, reference },
    ];
    let transaction =
        Transaction { sender, signers: vec![account], operations, ..Transaction::default() };
    let signed = SignedTransaction { transaction, signatures: vec![Default::default()] };
    let (mut chain, entries) = (TestChain::new(1, 1), signed.encode_entries(&Default::default()));
    // The first block is pruned below.
    for outcome in [Outcome::Paid, Outcome::OperationFrozen(1), Outcome::Unauthorized] {
        let header = chain.create_block(entries.len() as u32).header;
        let outcomes = vec![outcome; entries.len()];
        let block = Arc::new(Block { header, payments: entries.clone(), outcomes, change: None });
        chain.store.finalize(&certify_block(&block), &[block]).unwrap();
    }
    let check_rows = |index: &AccountIndex| {
        for (account, expected) in
            [(sender, &[1, 2, 3, 4][..]), (account, &[2, 3]), (AccountKey::default(), &[])]
        {
            let positions = Height(2).into()..Height(4).into();
            let request = PageRequest { account, positions, order: Order::Ascending, limit: 100 };
            let rows = index.read_page(&request).unwrap().payments;
            assert_eq!(Vec::from_iter(rows.iter().map(|row| row.payment.amount)), expected);
            assert!(rows.iter().all(|row| row.outcome == Outcome::OperationFrozen(1)));
        }
    };
    (0..157).for_each(|_| drop(chain.finalize_block(0)));
    for _ in 0..2 {
        let index = chain.create_index();
        check_rows(&index);
        index_all_blocks(&index);
        check_rows(&index);
        prune_below(&mut chain, Height(2));
        index_all_blocks(&index);
        check_rows(&index);
        let positions = Height(1).into()..Height(4).into();
        let request = PageRequest { account, positions, order: Order::Ascending, limit: 100 };
        assert_eq!(index.read_page(&request), Err(HistoryError::Pruned));
        drop(index);
        fs::remove_dir_all(chain.get_index_directory()).unwrap();
    }
}

#[test]
fn a_gap_is_an_error_until_it_is_backfilled() {
    let (mut chain, mut blocks) = create_chain(3);
    blocks.extend((0..7).map(|_| chain.create_block(10)));
    chain.store.finalize_after_gap(&certify_block(&blocks[9]), &blocks[9..]).unwrap();
    let index = chain.create_index();
    for block_index in (3..9).rev() {
        index_all_blocks(&index);
        assert_eq!(check_statements(&index, &blocks), Err(HistoryError::Missing));
        check_statements(&index, &blocks[block_index + 1..]).unwrap();
        assert!(chain.store.backfill_block(&blocks[block_index], None).unwrap());
    }
    check_statements(&index, &blocks).unwrap();
}

#[test]
fn pruned_heights_are_an_error() {
    let (mut chain, blocks) = create_chain(160);
    let index = chain.create_index();
    index_all_blocks(&index);
    prune_below(&mut chain, Height(6));
    for _ in 0..2 {
        assert_eq!(check_statements(&index, &blocks[4..20]), Err(HistoryError::Pruned));
        check_statements(&index, &blocks[5..20]).unwrap();
        index_all_blocks(&index);
    }
}

#[test]
fn the_index_of_another_chain_is_rebuilt() {
    let (indexed_chain, _) = create_chain(9);
    index_all_blocks(&indexed_chain.create_index());
    for block_count in [12, 8] {
        let (chain, blocks) = create_chain(block_count);
        let index =
            AccountIndex::new(indexed_chain.get_index_directory(), chain.store.get_reader());
        assert!(matches!(index.index_next_block(), Err(IndexError::Mismatch(_))));
        index_all_blocks(&index);
        check_statements(&index, &blocks).unwrap();
    }
}

/// Flips a bit of the field in the first block's file whose bytes `encode_field` returns.
fn check_corrupt_field(encode_field: fn(&Block) -> Vec<u8>) {
    let (chain, blocks) = create_chain(8);
    let index = chain.create_index();
    index_all_blocks(&index);
    let path = chain.directory.path().join("blocks/00000000/000000000001.block");
    let mut bytes = fs::read(&path).unwrap();
    let field = encode_field(&blocks[0]);
    let offset = bytes.windows(field.len()).position(|window| window == field).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(check_statements(&index, &blocks), Err(HistoryError::Missing));
    assert_eq!(chain.store.get_reader().get_missing_ranges()[0].first, Height(1));
}

#[test]
fn a_corrupt_payment_is_never_served_and_its_block_is_reported() {
    // A node without an account source stores whole keys.
    check_corrupt_field(|block| block.payments[0].sender.0.to_vec());
    // The first 7 bytes of the varint of a random 64-bit amount.
    check_corrupt_field(|block| {
        (0..7).map(|index| (block.payments[3].amount >> (7 * index)) as u8 | 0x80).collect()
    });
}

// The test harness cannot exit while a thread is parked in the panic hook.
rusty_fork_test! {
    #[test]
    fn any_damaged_file_of_the_index_costs_only_a_rebuild() {
        let (chain, blocks) = create_chain(8);
        let damages: [fn(Vec<u8>) -> Vec<u8>; 2] = [
            |bytes| bytes[..bytes.len().min(2_000) / 2].to_vec(),
            |bytes| {
                (0..)
                    .zip(bytes)
                    .take(1 << 16)
                    .map(|(offset, byte)| byte ^ u8::from(offset % 500 == 2))
                    .collect()
            },
        ];
        for (file_index, damage_bytes) in (0..).flat_map(|index| damages.map(|damage| (index, damage)))
        {
            index_all_blocks(&chain.create_index());
            let entries =
                walkdir::WalkDir::new(chain.get_index_directory()).sort_by_file_name().into_iter();
            let Some(file) = entries.flatten().filter(|entry| entry.path().is_file()).nth(file_index)
            else {
                return assert!(file_index > 2);
            };
            fs::write(file.path(), damage_bytes(fs::read(file.path()).unwrap())).unwrap();
            let index = chain.create_index();
            let _ = index.index_next_block();
            index_all_blocks(&index);
            check_statements(&index, &blocks).unwrap();
            drop(index);
            fs::remove_dir_all(chain.get_index_directory()).unwrap();
        }
    }
}
