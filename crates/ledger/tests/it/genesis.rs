use slotfin_ledger::{AccountsError, FinalizedState};
use slotfin_types::Height;

use crate::fixture::{TestChain, derive_key, encode_accounts};

fn load_file(committed_file: &[u8], file: &[u8]) -> Option<AccountsError> {
    let chain = TestChain::from_accounts(1, committed_file.to_vec(), 100);
    FinalizedState::from_genesis(&chain.spec, file, [0; 32]).err()
}

#[test]
fn every_balance_of_several_pages_is_loaded() {
    let file = encode_accounts((0..40_000).map(|wallet| (wallet, wallet * 7)));
    let reader = TestChain::from_accounts(1, file, 100).start_node(0, 0).ledger.get_reader();
    for wallet in 0..40_000 {
        assert_eq!(reader.get_account(&derive_key(wallet)), (wallet * 7, Height(0)));
    }
    assert_eq!(reader.get_account(&derive_key(40_000)).0, 0);
}

#[test]
fn wrong_accounts_files_are_refused() {
    let file = encode_accounts([(0, 5), (1, u64::MAX - 5)]);
    assert!(load_file(&file, &file).is_none());
    assert!(load_file(&[], &[]).is_none());
    for wrong_file in [&file[..79], &file[..40], &[], &[&file[..], &[0]].concat()] {
        let error = load_file(&file, wrong_file).unwrap();
        assert!(error.to_string().contains(&format!("has {} bytes", wrong_file.len())), "{error}");
    }
    let other_file = encode_accounts([(0, 6), (1, u64::MAX - 5)]);
    assert!(matches!(load_file(&file, &other_file), Some(AccountsError::WrongHash { .. })));
    let error = load_file(&other_file, &other_file);
    assert!(matches!(error, Some(AccountsError::SupplyOverflow { .. })));
    let file = encode_accounts([(0, 1), (1, 1), (0, 1)]);
    let error = load_file(&file, &file);
    assert!(matches!(error, Some(AccountsError::DuplicateKey { record: 2, first_record: 0, .. })));
}
