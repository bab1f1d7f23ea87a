//! The encoding and the signatures of transactions, and the published test vectors.
#![cfg(test)]

use serde_json::json;
use slotfin_crypto::{
    SignatureBackend, WalletKey, verify_entries, verify_payments, verify_signer, verify_transaction,
};
use slotfin_types::{
    AccountKey, Hash, LaneId, Operation, Outcome, Payment, Reference, SignedTransaction, SignerSet,
    Transaction, TransactionError, split_units,
};
use ssz::{Decode as _, Encode as _};

const CHAIN_ID: Hash = Hash([0x11; 32]);
const REFERENCE: Reference = Reference([0x22; 16]);

fn get_account(wallet_index: u64) -> AccountKey {
    WalletKey::derive_devnet(wallet_index).get_account()
}

fn create_transfer(amount: u64) -> Operation {
    Operation::Transfer { recipient: get_account(1), amount, reference: REFERENCE }
}

fn sign_by_wallets(wallet_indexes: &[u64], transaction: Transaction) -> SignedTransaction {
    let keys = Vec::from_iter(wallet_indexes.iter().copied().map(WalletKey::derive_devnet));
    WalletKey::sign_with_keys(&Vec::from_iter(&keys), &CHAIN_ID, transaction)
}

fn create_transaction(operations: Vec<Operation>) -> Transaction {
    Transaction { sender: get_account(0), expiry_slot: 1042, operations, ..Transaction::default() }
}

/// A single transfer without a lane, and a transaction with every operation.
fn create_examples() -> [SignedTransaction; 2] {
    let (account, reference) = (get_account(5), REFERENCE);
    let every_operation = Transaction {
        lane: LaneId::from_name("payroll 2027-01"),
        lane_count: 7,
        lane_digest: Hash([0x33; 32]),
        ..create_transaction(vec![
            create_transfer(u64::MAX),
            Operation::SetSigners(SignerSet::new([2, 3, 4].map(get_account).to_vec(), 2)),
            Operation::Mint { amount: 300, reference },
            Operation::Burn { amount: 200, reference },
            Operation::SetFrozen { account, is_frozen: true },
            Operation::Seize { account, amount: 100, reference },
        ])
    };
    [
        sign_by_wallets(&[0], create_transaction(vec![create_transfer(1250)])),
        sign_by_wallets(&[0, 2, 3], every_operation),
    ]
}

/// `UPDATE_VECTORS=1` rewrites the file.
#[test]
fn the_published_vectors_match_the_encoding() {
    let vectors = create_examples().map(|signed| {
        let (transaction, entries) = (&signed.transaction, signed.encode_entries(&CHAIN_ID));
        let id = transaction.compute_id(&CHAIN_ID);
        let entries = Vec::from_iter(entries.iter().map(|entry| {
            json!({
                "bytes": hex::encode(entry.as_ssz_bytes()),
                "id": entry.compute_id(&CHAIN_ID),
                "paid_leaf": entry.compute_leaf(Outcome::Paid),
            })
        }));
        json!({
            "transaction": signed,
            "message": hex::encode(transaction.encode_message(&CHAIN_ID)),
            "id": id,
            "next_lane_digest": transaction.compute_next_lane(id).digest,
            "entries": entries,
        })
    });
    let outcomes = [0, 1, 2, 3, 4, 0x40, 0x81, 0xfd]
        .map(|byte| json!({ "byte": byte, "fields": Outcome::from_byte(byte) }));
    let actual = json!({
        "chain_id": CHAIN_ID,
        "signers": "devnet wallets 0; and 0, 2 and 3",
        "lane_names": { "payroll 2027-01": LaneId::from_name("payroll 2027-01") },
        "outcomes": outcomes,
        "vectors": vectors,
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/transaction-vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{actual:#}\n")).unwrap();
    }
    let expected = std::fs::read_to_string(path).unwrap();
    assert_eq!(actual, serde_json::from_str::<serde_json::Value>(&expected).unwrap());
}

#[test]
fn a_transaction_round_trips_as_entries_and_as_json() {
    for signed in create_examples() {
        let (transaction, entries) = (&signed.transaction, signed.encode_entries(&CHAIN_ID));
        assert_eq!(entries.len(), transaction.count_entries());
        assert_eq!(SignedTransaction::decode_entries(&CHAIN_ID, &entries).as_ref(), Ok(&signed));
        let mut json = json!(signed);
        json["signatures"].as_array_mut().unwrap().reverse();
        assert_eq!(serde_json::from_value::<SignedTransaction>(json).unwrap(), signed);

        let id = transaction.compute_id(&CHAIN_ID);
        assert_eq!(entries[0].compute_id(&CHAIN_ID), id);
        for row in entries.iter().filter(|entry| entry.is_row()) {
            let index = row.get_entry_info().unwrap().operation_index.into();
            assert_eq!(transaction.compute_row_id(&id, index), row.compute_id(&CHAIN_ID));
            assert_eq!(transaction.operations[index].get_amount(), Some(row.amount));
        }
    }
}

#[test]
fn each_backend_signs_alike_and_verifies_the_message() {
    let [signed, _] = create_examples();
    let (transaction, signature) = (&signed.transaction, &signed.signatures[0]);
    for backend in SignatureBackend::ALL {
        let key = WalletKey::with_backend(backend, *WalletKey::derive_devnet(0).get_seed());
        assert_eq!(key.sign_transaction(&CHAIN_ID, transaction), *signature);
    }
    let key = ed25519_zebra::VerificationKey::try_from(transaction.sender.0).unwrap();
    key.verify(&signature.0.into(), &transaction.encode_message(&CHAIN_ID)).unwrap();
    assert!(verify_signer(&CHAIN_ID, transaction, &transaction.sender, signature));
    assert!(!verify_signer(&Hash::default(), transaction, &transaction.sender, signature));
}

#[test]
fn a_change_of_any_byte_invalidates_every_entry() {
    let [_, signed] = create_examples();
    let bytes = signed.encode_entries(&CHAIN_ID).as_ssz_bytes();
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1 << (index % 8);
        let entries = Vec::<Payment>::from_ssz_bytes(&changed).unwrap();
        assert!(!verify_entries(&CHAIN_ID, &entries).contains(&true), "byte {index}");
    }
}

#[test]
fn only_payments_and_whole_transactions_are_valid() {
    let [short, long] = create_examples().map(|signed| signed.encode_entries(&CHAIN_ID));
    let payment =
        [WalletKey::derive_devnet(0).sign_payment(&CHAIN_ID, get_account(1), 1, 1042, REFERENCE)];
    let units: [(&[Payment], bool); 8] = [
        (&short, true),
        (&short, true),
        (&payment, true),
        (&long[..4], false),
        (&long, true),
        (&long[1..], false),
        (&[Payment { amount: 2, ..payment[0] }], false),
        (&short[1..2], false),
    ];
    let entries = units.map(|(entries, _)| entries).concat();
    assert!(split_units(&entries).eq(units.map(|(entries, _)| entries)));
    let expected = units.map(|(entries, is_valid)| vec![is_valid; entries.len()]).concat();
    assert_eq!(verify_entries(&CHAIN_ID, &entries), expected);
    assert!(!verify_payments(&CHAIN_ID, &long).contains(&true));
    assert!(!verify_entries(&Hash::default(), &entries).contains(&true));
}

#[test]
fn each_defect_is_named() {
    let set_signers = |keys: &[AccountKey], threshold| {
        Operation::SetSigners(SignerSet::new(keys.to_vec(), threshold))
    };
    let keys = Vec::from_iter((0..9).map(get_account));
    let assert_defect = |signed: &SignedTransaction, expected: &str| {
        let message = verify_transaction(&CHAIN_ID, signed).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        assert!(!verify_entries(&CHAIN_ID, &signed.encode_entries(&CHAIN_ID)).contains(&true));
    };
    for (operations, expected) in [
        (vec![], "operations is empty"),
        (vec![create_transfer(1); 63], "has 65 entries"),
        (vec![create_transfer(1), create_transfer(0)], "operations[1].amount is 0"),
        (vec![set_signers(&keys, 9)], "keys has 9 elements"),
        (vec![set_signers(&[keys[0]; 2], 2)], "keys must be distinct"),
        (vec![set_signers(&keys[..2], 3)], "threshold is 3"),
        (vec![set_signers(&keys[..2], 0)], "threshold is 0"),
        (vec![set_signers(&keys[..2], 1)], "requires a lane"),
        (vec![set_signers(&keys[..1], 1); 2], "only one"),
        (vec![set_signers(&[AccountKey::default()], 1)], "not a valid Ed25519 public key"),
    ] {
        assert_defect(&sign_by_wallets(&[0], create_transaction(operations)), expected);
    }
    let valid = create_transaction(vec![create_transfer(1); 62]);
    assert_eq!(verify_transaction(&CHAIN_ID, &sign_by_wallets(&[0], valid)), Ok(()));
    let valid = create_transaction(vec![create_transfer(1)]);
    assert_defect(&sign_by_wallets(&[], valid.clone()), "signers has 0 keys");
    assert_defect(&sign_by_wallets(&[0, 0], valid.clone()), "signers must be distinct");
    let positioned = Transaction { lane_count: 1, ..valid.clone() };
    assert_defect(&sign_by_wallets(&[0], positioned), "zero without a lane");
    let mut signed = sign_by_wallets(&[0, 1], valid);
    signed.signatures[1] = signed.signatures[0];
    assert_eq!(verify_transaction(&CHAIN_ID, &signed), Err(TransactionError::InvalidSignature(1)));
    signed.signatures.pop();
    assert_defect(&signed, "there are 1 signatures");
}
