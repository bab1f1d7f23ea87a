//! Check 3 finds each wrong outcome of a transaction, and a wrong supply.

use slotfin_testkit::{
    check::PaymentChecker,
    history::{BlockSample, ChainTransaction, SupplySample},
};
use slotfin_types::{api::SupplyResponse, *};

const PAYER: AccountKey = AccountKey([1; 32]);
const PAYEE: AccountKey = AccountKey([2; 32]);
const ISSUER: AccountKey = AccountKey([3; 32]);
const COMPLIANCE: AccountKey = AccountKey([4; 32]);

fn create_history() -> Vec<ChainTransaction> {
    let (reference, lane) = (Reference::default(), LaneId([1; 16]));
    let pay = |amount| Operation::Transfer { recipient: PAYEE, amount, reference };
    let items = [
        (PAYER, lane, vec![pay(10), pay(20)], Outcome::Paid),
        (PAYER, lane, vec![pay(10)], Outcome::LaneConflict),
        (PAYER, LaneId::NONE, vec![pay(70), pay(1)], Outcome::OperationUnderfunded(1)),
        (
            PAYER,
            LaneId::NONE,
            vec![Operation::Mint { amount: 1, reference }],
            Outcome::Unauthorized,
        ),
        (
            ISSUER,
            LaneId::NONE,
            vec![
                Operation::Mint { amount: 9, reference },
                Operation::Burn { amount: 2, reference },
            ],
            Outcome::Paid,
        ),
        (
            ISSUER,
            LaneId::NONE,
            vec![Operation::Mint { amount: u64::MAX, reference }],
            Outcome::SupplyOverflow(0),
        ),
        (
            COMPLIANCE,
            LaneId::NONE,
            vec![Operation::SetFrozen { account: PAYEE, is_frozen: true }],
            Outcome::Paid,
        ),
        (PAYER, LaneId::NONE, vec![pay(1)], Outcome::OperationFrozen(0)),
        (PAYEE, LaneId::NONE, vec![pay(1)], Outcome::Frozen),
        (
            ISSUER,
            LaneId::NONE,
            vec![Operation::Seize { account: PAYEE, amount: 30, reference }],
            Outcome::Paid,
        ),
    ];
    Vec::from_iter(items.map(|(sender, lane, operations, outcome)| {
        let transaction = Transaction {
            sender,
            lane,
            operations,
            signers: vec![sender],
            expiry_slot: 9,
            ..Default::default()
        };
        ChainTransaction { transaction, outcome }
    }))
}

fn list_violations(transactions: &[ChainTransaction], supply: u64) -> Vec<String> {
    let get_opening_balance = |account: &AccountKey| if *account == PAYER { 100 } else { 0 };
    let mut checker =
        PaymentChecker::new(Hash::default(), Vec::new(), Vec::new(), &get_opening_balance);
    let response = SupplyResponse {
        supply,
        issuer: Some(ISSUER),
        compliance: Some(COMPLIANCE),
        height: Height(1),
    };
    checker.set_supplies(100, vec![SupplySample { node: NodeIndex(0), response }]);
    checker.add_block(
        &BlockSample { height: Height(1), slot: Slot(1), ..Default::default() },
        &[],
        transactions,
    );
    checker.finish().1.into_iter().map(|violation| violation.message).collect()
}

#[test]
fn only_the_right_outcomes_and_supply_pass() {
    assert_eq!(list_violations(&create_history(), 107), [""; 0]);
    assert!(list_violations(&create_history(), 109)[0].contains("add up to 107"));
    for index in 0..create_history().len() {
        let mut history = create_history();
        let outcome = &mut history[index].outcome;
        *outcome = if *outcome == Outcome::Paid { Outcome::LaneConflict } else { Outcome::Paid };
        assert_eq!(list_violations(&history, 107).len(), 1, "{index}");
    }
}
