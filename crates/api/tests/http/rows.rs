//! How blocks, streams, statements and look-ups show transactions.

use serde_json::{Value, json};
use slotfin_types::{
    AccountKey, Operation, Outcome, PaymentId, PaymentSignature, Reference, SignedTransaction,
    SignerSet, Transaction,
};

use crate::{
    client::TestServer,
    fake_node::{FakeNode, create_account, create_payment},
};

/// A transaction of account 9 with one signer.
pub fn create_transaction(operations: Vec<Operation>) -> SignedTransaction {
    let sender = create_account(9);
    let transaction = Transaction {
        sender,
        expiry_slot: 20,
        signers: vec![sender],
        operations,
        ..Transaction::default()
    };
    SignedTransaction { transaction, signatures: vec![PaymentSignature::default()] }
}

pub fn create_transfer(amount: u64, recipient_index: u64) -> Operation {
    Operation::Transfer {
        recipient: create_account(recipient_index),
        amount,
        reference: Reference::default(),
    }
}

impl FakeNode {
    /// Finalizes a block of `transactions` with their outcomes, and returns their ids.
    pub fn finalize_transactions(
        &self,
        transactions: &[(SignedTransaction, Outcome)],
    ) -> Vec<PaymentId> {
        let entries = transactions.iter().flat_map(|(signed, outcome)| {
            signed.encode_entries(&self.spec.chain_id).into_iter().map(|entry| (entry, *outcome))
        });
        let (payments, outcomes) = entries.unzip();
        self.finalize_entries(payments, outcomes);
        Vec::from_iter(
            transactions
                .iter()
                .map(|(signed, _)| signed.transaction.compute_id(&self.spec.chain_id)),
        )
    }
}

/// Block 1 has a transaction of each kind and outcome. Each row has another amount.
fn start_server_with_rows() -> (TestServer, Vec<PaymentId>) {
    let (server, reference, account) =
        (TestServer::start(), Reference::default(), create_account(1));
    let transactions = [
        (vec![create_transfer(1, 1)], Outcome::Unauthorized),
        (
            vec![
                Operation::SetFrozen { account, is_frozen: true },
                Operation::SetSigners(SignerSet::from_account(account)),
            ],
            Outcome::Paid,
        ),
        (vec![create_transfer(2, 1), create_transfer(3, 2)], Outcome::Paid),
        (
            vec![
                Operation::Mint { amount: 4, reference },
                Operation::Burn { amount: 5, reference },
            ],
            Outcome::Paid,
        ),
        (
            vec![Operation::Seize { account, amount: 6, reference }],
            Outcome::OperationUnderfunded(0),
        ),
        (vec![create_transfer(7, 2), create_transfer(8, 1)], Outcome::OperationFrozen(1)),
        (vec![create_transfer(9, 2)], Outcome::LaneConflict),
        (vec![Operation::Mint { amount: 10, reference }], Outcome::SupplyOverflow(0)),
        (vec![create_transfer(11, 1)], Outcome::Unauthorized),
    ];
    let ids = server.node.finalize_transactions(
        &transactions.map(|(operations, outcome)| (create_transaction(operations), outcome)),
    );
    (server, ids)
}

/// The values of `fields` in each item of `list`, as text.
fn describe_rows(list: &Value, fields: &[&str]) -> Vec<String> {
    Vec::from_iter(list.as_array().unwrap().iter().map(|row| {
        let values = fields.iter().filter_map(|field| row.get(field)).map(Value::to_string);
        Vec::from_iter(values).join(" ").replace('"', "")
    }))
}

#[tokio::test]
async fn a_block_lists_the_rows_of_authorized_transactions() {
    let (server, ids) = start_server_with_rows();
    let rows = &server.get_json("/v1/blocks/1").await["payments"];
    assert_eq!(
        describe_rows(
            rows,
            &["amount", "kind", "status", "decline_code", "operation_index", "reason"]
        ),
        [
            "2 transfer finalized",
            "3 transfer finalized",
            "4 mint finalized",
            "5 burn finalized",
            "6 seize declined insufficient_funds 0 insufficient_funds",
            "7 transfer declined frozen 1",
            "8 transfer declined frozen 1",
            "9 transfer declined lane_conflict",
            "10 mint declined supply_overflow 0",
        ]
    );
    assert_eq!(
        [&rows[1]["transaction_id"], &rows[1]["id"]],
        [&json!(ids[2]), &json!(ids[2].derive_entry_id(2))]
    );
}

#[tokio::test]
async fn a_block_of_many_chunks_is_valid_json_whatever_it_leaves_out() {
    let server = TestServer::start();
    let signed = create_transaction(vec![create_transfer(u64::MAX, 1); 62]);
    let (listed, unlisted) = (Outcome::OperationUnderfunded(61), Outcome::Unauthorized);
    for (height, outcomes) in
        (1..).zip([[unlisted; 3], [unlisted, listed, unlisted], [listed, unlisted, listed]])
    {
        let transactions =
            outcomes.into_iter().flat_map(|outcome| vec![(signed.clone(), outcome); 40]);
        server.node.finalize_transactions(&Vec::from_iter(transactions));
        // With this header, the length is counted before the body is sent.
        let request = server.build_request(reqwest::Method::GET, &format!("/v1/blocks/{height}"));
        let block: Value = request
            .header("x-forwarded-for", "192.0.2.1")
            .send()
            .await
            .unwrap()
            .json()
            .await
            .unwrap();
        assert_eq!(block["payments"].as_array().unwrap().len(), (height - 1) * 40 * 62);
    }
}

#[tokio::test]
async fn streams_and_statements_show_an_account_only_what_may_change_its_balance() {
    let (server, _) = start_server_with_rows();
    for (account, credits, statement) in [
        (create_account(1), &["2", "8"][..], &["2 credit", "6 debit", "8 credit"][..]),
        (AccountKey::default(), &[], &[]),
        (
            create_account(9),
            &["4", "6", "10"],
            &[
                "2 debit",
                "3 debit",
                "4 credit",
                "5 debit",
                "6 credit",
                "7 debit",
                "8 debit",
                "9 debit",
                "10 credit",
            ],
        ),
    ] {
        let mut stream = server.get(&format!("/v1/events?from_height=1&recipient={account}")).await;
        let event = String::from_utf8(stream.chunk().await.unwrap().unwrap().into()).unwrap();
        let block: Value = serde_json::from_str(event.split_once("data: ").unwrap().1).unwrap();
        assert_eq!(describe_rows(&block["payments"], &["amount"]), credits);
        let page = server.get_json(&format!("/v1/accounts/{account}/payments")).await;
        assert_eq!(
            describe_rows(&page["payments"], &["amount", "direction", "signature"]),
            statement
        );
    }
}

#[tokio::test]
async fn a_single_look_up_has_the_fields_of_its_row() {
    let (server, ids) = start_server_with_rows();
    let row_id = ids[5].derive_entry_id(1);
    let row = server.get_json(&format!("/v1/payments/{row_id}")).await;
    let expected = json!({
        "sender": create_account(9), "recipient": create_account(2), "amount": "7",
        "reference": Reference::default(), "kind": "transfer", "transaction_id": ids[5],
    });
    assert_eq!(row["payment"], expected);
    let fields = ["status", "decline_code", "operation_index", "reason", "payment"];
    for (id, expected) in
        [(ids[5], "declined frozen 1"), (ids[0].derive_entry_id(1), "declined unauthorized")]
    {
        let status = server.get_json(&format!("/v1/payments/{id}")).await;
        assert_eq!(describe_rows(&json!([status]), &fields), [expected]);
    }
    let statuses = server.post("/v1/payments/statuses", json!([row_id]).to_string()).await;
    assert_eq!(describe_rows(&statuses.json().await.unwrap(), &fields), ["declined frozen 1"]);
}

#[tokio::test]
async fn a_wait_for_a_row_ends_with_the_answer_of_a_look_up() {
    let (server, signed) = (TestServer::start(), create_transaction(vec![create_transfer(1, 1)]));
    let row_id = signed.transaction.compute_id(&server.node.spec.chain_id).derive_entry_id(1);
    let path = format!("/v1/payments/{row_id}?wait_ms=50000");
    let finalize = async {
        server.wait_for_metric("slotfin_http_waits", 1).await;
        server.node.finalize_transactions(&[(signed, Outcome::Paid)]);
    };
    let (answer, ()) = tokio::join!(server.get_json(&path), finalize);
    assert_eq!(answer["payment"]["amount"], "1");
    assert_eq!(answer, server.get_json(&path).await);
}

/// The answers as the Rust client of commit 353a9c9 parses them. Its enums refuse an unknown value.
#[expect(dead_code, reason = "only parsing is tested")]
mod released {
    use serde::Deserialize;
    use slotfin_types::{AccountKey, Hash, PaymentId, Reference};

    #[derive(Deserialize)]
    #[serde(rename_all = "snake_case")]
    pub enum PaymentStatus {
        Pending,
        Unknown,
        Finalized,
        Declined,
        Expired,
    }

    #[derive(Deserialize)]
    #[serde(rename_all = "snake_case")]
    pub enum DeclineReason {
        InsufficientFunds,
    }

    #[derive(Deserialize)]
    #[serde(rename_all = "snake_case")]
    pub enum Direction {
        Debit,
        Credit,
        Both,
    }

    #[derive(Deserialize)]
    pub struct PaymentResponse {
        id: PaymentId,
        pub status: PaymentStatus,
        expiry_slot: u64,
        reason: Option<DeclineReason>,
        slot: Option<u64>,
        height: Option<u64>,
        block_root: Option<Hash>,
    }

    #[derive(Deserialize)]
    pub struct BlockPayment {
        id: PaymentId,
        sender: AccountKey,
        recipient: AccountKey,
        #[serde(with = "slotfin_types::text::decimal")]
        pub amount: u64,
        expiry_slot: u32,
        reference: Reference,
        pub status: PaymentStatus,
        reason: Option<DeclineReason>,
    }

    #[derive(Deserialize)]
    pub struct BlockResponse {
        height: u64,
        slot: u64,
        root: Hash,
        parent_root: Hash,
        proposer: u32,
        payment_count: u32,
        pub payments: Option<Vec<BlockPayment>>,
    }

    #[derive(Deserialize)]
    pub struct StatementEntry {
        #[serde(flatten)]
        pub payment: BlockPayment,
        direction: Direction,
        height: u64,
        slot: u64,
        time_ms: u64,
    }

    #[derive(Deserialize)]
    pub struct StatementResponse {
        pub payments: Vec<StatementEntry>,
        next_cursor: Option<String>,
        height: u64,
    }
}

fn list_paid_amounts(rows: impl IntoIterator<Item = released::BlockPayment>) -> Vec<u64> {
    let rows =
        rows.into_iter().filter(|row| matches!(row.status, released::PaymentStatus::Finalized));
    rows.map(|row| row.amount).collect()
}

#[tokio::test]
async fn a_released_client_parses_every_kind_and_decline_and_credits_only_paid_rows() {
    let ((server, mut ids), account) = (start_server_with_rows(), create_account(9));
    ids.extend(Vec::from_iter(ids.iter().map(|id| id.derive_entry_id(1))));
    let payments = Vec::from_iter((21..=24).map(|amount| create_payment(amount, 9)));
    ids.extend(payments.iter().map(|payment| server.node.compute_id(payment)));
    let outcomes =
        [Outcome::Paid, Outcome::InsufficientFunds, Outcome::Frozen, Outcome::Unauthorized];
    server.node.finalize_entries(payments, outcomes.into());

    for (height, paid, credited) in [(1, &[2, 3, 4, 5][..], 4), (2, &[21], 21)] {
        let response = server.get(&format!("/v1/blocks/{height}")).await;
        let block: released::BlockResponse = response.json().await.unwrap();
        assert_eq!(list_paid_amounts(block.payments.unwrap()), paid);
        let path = format!("/v1/events?from_height={height}&recipient={account}");
        let event = server.get(&path).await.chunk().await.unwrap().unwrap();
        let data =
            str::from_utf8(&event).unwrap().lines().find_map(|line| line.strip_prefix("data: "));
        let block: released::BlockResponse = serde_json::from_str(data.unwrap()).unwrap();
        assert_eq!(list_paid_amounts(block.payments.unwrap()), [credited]);
    }
    let response = server.get(&format!("/v1/accounts/{account}/payments")).await;
    let page: released::StatementResponse = response.json().await.unwrap();
    assert_eq!(
        list_paid_amounts(page.payments.into_iter().map(|entry| entry.payment)),
        [2, 3, 4, 5, 21]
    );

    let response = server.post("/v1/payments/statuses", json!(ids).to_string()).await;
    let mut statuses: Vec<released::PaymentResponse> = response.json().await.unwrap();
    for id in &ids {
        statuses.push(server.get(&format!("/v1/payments/{id}")).await.json().await.unwrap());
    }
    let count_statuses = |is_match: fn(&released::PaymentStatus) -> bool| {
        statuses.iter().filter(|response| is_match(&response.status)).count()
    };
    assert_eq!(
        count_statuses(|status| matches!(status, released::PaymentStatus::Finalized)),
        2 * 7
    );
    assert_eq!(
        count_statuses(|status| matches!(status, released::PaymentStatus::Declined)),
        2 * 15
    );
}
