//! Merkle branches from cached upper levels and one chunk.

use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

#[test]
fn each_branch_equals_that_of_the_whole_tree() {
    let (mut store, _) = open_store(&MemoryDisk::default());
    let (reader, chain_id) = (store.get_reader(), make_spec().chain_id);
    let prover = InclusionProver::new(reader.clone());
    for payment_count in [1, 2, 31, 32, 33, 96, 97, 161, 32_769] {
        let block = make_child(&mut make_random(1), &reader.get_tip(), 1, payment_count);
        finalize_each(&mut store, std::slice::from_ref(&block));
        let (height, tree) = (block.header.height, merkle::MerkleTree::new(block.compute_leaves()));
        prover.insert_tree(height, &[Hash::default()]).unwrap();
        assert!(!prover.is_cached(height));
        if [2, 33, 96].contains(&payment_count) {
            let leaves = block.compute_leaves();
            let roots = leaves.chunks(32).map(|chunk| merkle::compute_root(chunk.to_vec()));
            prover.insert_tree(height, &Vec::from_iter(roots)).unwrap();
            assert!(prover.is_cached(height));
        }
        for index in (0..block.payments.len()).rev().take(200) {
            let (payment, outcome) = (block.payments[index], block.outcomes[index]);
            let expected = InclusionProof {
                payment,
                outcome,
                payment_index: index as u32,
                merkle_branch: tree.get_branch(index),
            };
            assert_eq!(
                prover.prove_inclusion(&payment.compute_id(&chain_id), height),
                Ok(Some(expected))
            );
        }
        assert!(prover.is_cached(height));
        assert_eq!(prover.prove_inclusion(&PaymentId::default(), height), Ok(None));
    }
}

#[test]
fn a_terminal_block_is_stored_with_its_change_as_the_last_leaf() {
    let (disk, chain_id) = (MemoryDisk::default(), make_spec().chain_id);
    let (mut store, _) = open_store(&disk);
    let (reader, prover) = (store.get_reader(), InclusionProver::new(store.get_reader()));
    for payment_count in [0, 1, 32, 33] {
        let mut block = Block::clone(&make_child(
            &mut make_random(payment_count.into()),
            &reader.get_tip(),
            1,
            payment_count,
        ));
        block.change = Some(Default::default());
        let tree = merkle::MerkleTree::new(block.compute_leaves());
        (block.header.payment_count, block.header.payments_root) =
            (payment_count + 1, tree.get_root());
        let blocks = [block.clone().into()];
        finalize_each(&mut store, &blocks);
        assert_blocks_served(&reader, &blocks);
        for (index, payment) in block.payments.iter().enumerate() {
            let proof = prover.prove_inclusion(&payment.compute_id(&chain_id), block.header.height);
            assert_eq!(proof.unwrap().unwrap().merkle_branch, tree.get_branch(index));
        }
    }
    assert_eq!(verify_disk(&disk).defects, [""; 0]);
}

#[test]
fn a_cached_block_is_read_only_in_part_and_a_corrupt_part_is_reported() {
    let (disk, spec) = (MemoryDisk::default(), make_spec());
    let (mut store, _) = open_store(&disk);
    let block = make_child(&mut make_random(1), &spec.genesis_header, 1, 100);
    finalize_each(&mut store, std::slice::from_ref(&block));
    let prove = |prover: &InclusionProver, index: usize| {
        prover.prove_inclusion(&block.payments[index].compute_id(&spec.chain_id), Height(1))
    };
    let prover = InclusionProver::new(store.get_reader());
    let expected = prove(&prover, 99).unwrap();
    // The offset is inside the first chunk, after its first payment.
    let file = disk.open_file("blocks/00000000/000000000001.block", OpenMode::Update).unwrap();
    file.write_at(2_000, &[0xff; 4]).unwrap();
    assert_eq!(prove(&prover, 99), Ok(expected));
    assert_eq!(prove(&prover, 0), Err(HistoryError::Missing));
    assert_eq!(store.get_reader().get_missing_ranges().len(), 1);
}

/// No thread can be created with this stack size, and one test thread is the main thread.
#[test]
fn branches_are_built_when_no_thread_can_be_created() {
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args([
            "--test-threads=1",
            "--exact",
            "inclusion::each_branch_equals_that_of_the_whole_tree",
        ])
        .env("RUST_MIN_STACK", (1u64 << 60).to_string())
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
}

#[test]
fn every_entry_of_a_transaction_is_found_with_its_outcome_and_has_a_receipt() {
    let (disk, spec) = (MemoryDisk::default(), make_spec());
    let (mut store, _) = open_store(&disk);
    let mut block = Block::clone(&make_child(&mut make_random(1), &spec.genesis_header, 1, 20));
    let outcomes = [Outcome::Paid, Outcome::LaneConflict, Outcome::OperationFrozen(29)];
    let transactions = [1, 2, 3].map(|amount| Transaction {
        expiry_slot: 9,
        signers: vec![AccountKey([1; 32])],
        operations: vec![Operation::Burn { amount, reference: Reference::default() }; 30],
        ..Transaction::default()
    });
    for (transaction, outcome) in transactions.iter().cloned().zip(outcomes) {
        let signed = SignedTransaction { transaction, signatures: vec![PaymentSignature([7; 64])] };
        block.payments.extend(signed.encode_entries(&spec.chain_id));
        block.outcomes.resize(block.payments.len(), outcome);
    }
    block.header.payment_count = block.payments.len() as u32;
    block.header.payments_root = merkle::compute_root(block.compute_leaves());
    let blocks = [block.clone().into()];
    finalize_each(&mut store, &blocks);
    assert_blocks_served(&store.get_reader(), &blocks);
    assert_eq!(verify_disk(&disk).defects, [""; 0]);

    // The receipts below come from a rebuilt payment index.
    let file = disk.open_file("blocks/00000000/000000000001.block", OpenMode::Update).unwrap();
    file.set_length(file.get_length().unwrap() - 4 * block.payments.len() as u64).unwrap();
    let row_id = block.payments[21].compute_id(&spec.chain_id);
    assert_eq!(store.get_reader().find_payment(&row_id), Err(HistoryError::Missing));
    store.rebuild_indexes().unwrap();
    assert_blocks_served(&store.get_reader(), &blocks);

    let (prover, mut found) = (InclusionProver::new(store.get_reader()), Vec::new());
    let proof = Certificate::clone(&certify_block(&block, 1).certificate);
    for (index, entry) in (0..).zip(&block.payments) {
        let receipt =
            Receipt::from_block(spec.chain_id, &block, index, vec![block.header], proof.clone());
        let receipt = receipt.unwrap();
        assert_eq!(
            (receipt.version, receipt.check_structure(&spec)),
            (1 + u32::from(index >= 20), Ok(&block.header))
        );
        let inclusion = prover.prove_inclusion(&receipt.id, Height(1)).unwrap().unwrap();
        assert_eq!(
            (inclusion.outcome, &inclusion.merkle_branch),
            (receipt.outcome, &receipt.merkle_branch)
        );
        assert_eq!(prover.read_transaction(Height(1), index, entry).unwrap(), receipt.transaction);
        found.extend(receipt.transaction.clone());
        for transaction in transactions.iter().cloned().map(Some).chain([None]) {
            let is_same = transaction == receipt.transaction;
            let error = Receipt { transaction, ..receipt.clone() }.check_structure(&spec).err();
            assert_eq!(error, (!is_same).then_some(ReceiptError::WrongTransaction));
        }
    }
    assert_eq!(found, transactions);
}

#[test]
fn a_backup_of_a_pruned_chain_keeps_its_transactions_and_its_pending_ones() {
    let (disk, spec, mut random) = (MemoryDisk::default(), make_spec(), make_random(1));
    let create_transaction = |expiry_slot| {
        let (sender, recipient, reference) =
            (derive_account(1), derive_account(2), Reference([3; 16]));
        let operations = vec![
            Operation::Transfer { recipient, amount: 5, reference },
            Operation::SetSigners(SignerSet::from_account(recipient)),
        ];
        let transaction = Transaction {
            sender,
            expiry_slot,
            signers: vec![sender],
            operations,
            ..Transaction::default()
        };
        SignedTransaction { transaction, signatures: vec![PaymentSignature([7; 64])] }
    };
    let (mut blocks, mut parent) = (Vec::new(), spec.genesis_header);
    for slot in 1..=170 {
        let mut block = Block::clone(&make_child(&mut random, &parent, 1, 0));
        block.payments = create_transaction(slot).encode_entries(&spec.chain_id);
        block.outcomes = vec![Outcome::OperationFrozen(0); block.payments.len()];
        block.header.payment_count = block.payments.len() as u32;
        block.header.payments_root = merkle::compute_root(block.compute_leaves());
        parent = block.header;
        blocks.push(std::sync::Arc::new(block));
    }
    let directory = open_directory(&disk).unwrap();
    let (mut store, _) = ChainStore::open(&directory).unwrap();
    finalize_each(&mut store, &blocks);
    save_snapshot(&directory, 170).unwrap();
    store.prune_below(Height(10)).unwrap();
    let pending = create_transaction(200).encode_entries(&spec.chain_id);
    IntakeLog::open(&directory, Slot(0), drop).unwrap().append(&pending, &[]).unwrap();

    let (copy, mut restored) = (MemoryDisk::default(), Vec::new());
    assert_eq!(crate::backup::copy_disk(&disk, &copy).unwrap().defects, [""; 0]);
    let directory = open_directory(&copy).unwrap();
    let reader = ChainStore::open(&directory).unwrap().0.get_reader();
    IntakeLog::open(&directory, Slot(170), |record| restored.extend(record.payments)).unwrap();
    assert_eq!(restored, pending);
    assert_blocks_served(&reader, &blocks[9..]);
    let pruned_id = blocks[8].payments[1].compute_id(&spec.chain_id);
    assert_eq!(reader.find_payment(&pruned_id), Err(HistoryError::Pruned));
    let stored =
        InclusionProver::new(reader).read_transaction(Height(10), 0, &blocks[9].payments[0]);
    assert_eq!(stored, Ok(Some(create_transaction(10).transaction)));
}
