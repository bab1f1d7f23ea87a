//! Payrolls and drafts against the model.

use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use futures_util::future::join_all;
use rand::{Rng as _, SeedableRng as _, rngs::StdRng, seq::SliceRandom as _};
use slotfin_crypto::WalletKey;
use slotfin_types::{
    AccountKey, DeclineCode, Operation, Reference, SignerSet, api::PaymentStatus, hash_parts,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    model::{CHAIN_ID, ModelNetwork, SLOT_DURATION},
    *,
};

const SEED_COUNT: u64 = 400;
const NAMES: [&str; 2] = ["january", "february"];

fn create_recipient(index: usize) -> AccountKey {
    AccountKey(hash_parts(&[&index.to_le_bytes()]).0)
}

fn create_row(recipient_index: usize, amount: u64) -> Operation {
    let recipient = create_recipient(recipient_index);
    Operation::Transfer { recipient, amount, reference: Reference::default() }
}

fn create_rows(row_count: usize) -> Vec<Operation> {
    (0..row_count).map(|index| create_row(index, 10)).collect()
}

fn get_recipient(row: &Operation) -> AccountKey {
    let Operation::Transfer { recipient, .. } = row else { panic!("{row:?} is no transfer") };
    *recipient
}

fn read_applied(network: &ModelNetwork, name: &str) -> Vec<Operation> {
    network.chain.lock().applied.get(&LaneId::from_name(name)).cloned().unwrap_or_default()
}

async fn write_rows(
    network: &ModelNetwork,
    name: &str,
    rows: &[Operation],
    options: LaneOptions,
) -> Result<LaneProgress, LaneError> {
    let signer = TransactionSigner::from(WalletKey::derive_devnet(0));
    let writer = LaneWriter::new(network, &signer, LanePosition::from_name(name), rows, options);
    writer.write_operations().await
}

/// A copy of the payroll, as somebody may have edited it. Each recipient stays on one row.
fn draw_file(generator: &mut StdRng, row_count: usize) -> Vec<Operation> {
    let (mut rows, index) = (create_rows(row_count), generator.random_range(0..row_count));
    match generator.random_range(0..10) {
        0 => rows[index] = create_row(index, 11),
        1 if row_count > 1 => drop(rows.remove(index)),
        2 => rows[index..].shuffle(generator),
        3 => rows.insert(index, create_row(row_count, 10)),
        4 => rows = create_rows(row_count + index),
        _ => {}
    }
    rows
}

/// Runs one command with no state of any other, checks its verdict, and returns the verdict's name.
async fn run_command(network: ModelNetwork, seed: u64, row_count: usize) -> &'static str {
    let generator = &mut StdRng::seed_from_u64(seed << 8 | network.command_index as u64);
    let (name, rows) =
        (NAMES[usize::from(generator.random_bool(0.2))], draw_file(generator, row_count));
    sleep(Duration::from_millis(generator.random_range(0..20_000))).await;
    // Another number of signers moves the boundaries between transactions.
    let keys = (0..generator.random_range(1..=2)).map(WalletKey::derive_devnet).collect();
    let signer = TransactionSigner::new(AccountKey::default(), keys);
    let options = LaneOptions::default();
    let writer = LaneWriter::new(&network, &signer, LanePosition::from_name(name), &rows, options);
    let kill_ms =
        if generator.random_bool(0.3) { generator.random_range(0..8_000) } else { 1 << 30 };
    let result = timeout(Duration::from_millis(kill_ms), writer.write_operations()).await;
    let (applied, reported_count) =
        (read_applied(&network, name), writer.get_progress().applied_count);
    assert!(applied.starts_with(&rows[..reported_count]), "seed {seed}: a reported row is unpaid");
    match result {
        Ok(Ok(_)) => assert_eq!(reported_count, rows.len(), "seed {seed}"),
        Ok(Err(LaneError::Mismatch(_))) => assert!(!rows.starts_with(&applied), "seed {seed}"),
        Ok(Err(LaneError::Rejected(_))) => {
            let chain = network.chain.lock();
            let is_pending = chain.pool.iter().any(|(index, _)| *index == network.command_index);
            assert!(!is_pending, "seed {seed}: rows that are reported as unpaid may still be paid");
        }
        Ok(Err(LaneError::Undecided(_))) | Err(_) => {}
    }
    match result {
        Ok(Ok(_)) => "paid",
        Ok(Err(LaneError::Mismatch(_))) => "mismatch",
        Ok(Err(LaneError::Rejected(_))) => "rejected",
        Ok(Err(LaneError::Undecided(_))) => "undecided",
        Err(_) => "killed",
    }
}

async fn run_seed(seed: u64) -> Vec<&'static str> {
    let (network, generator) = (ModelNetwork::start(seed), &mut StdRng::seed_from_u64(!seed));
    let row_count = generator.random_range(1..400);
    network.chain.lock().fault_probability = [0.0, 0.02, 0.1, 0.3][generator.random_range(0..4)];
    if generator.random_bool(0.2) {
        network.chain.lock().balance = generator.random_range(0..20 * row_count as u64);
    }
    let commands = (0..generator.random_range(1..6)).map(|command_index| {
        run_command(ModelNetwork { command_index, ..network.clone() }, seed, row_count)
    });
    let freeze = async {
        sleep(Duration::from_millis(generator.random_range(0..60_000))).await;
        let account = create_recipient(generator.random_range(0..2 * row_count));
        network.chain.lock().frozen_accounts.insert(account);
    };
    let (verdicts, ()) = tokio::join!(join_all(commands), freeze);

    // The causes are gone, and the transactions of killed commands have expired.
    sleep(SLOT_DURATION * 40).await;
    {
        let mut chain = network.chain.lock();
        (chain.fault_probability, chain.balance) = (0.0, u64::MAX);
        chain.frozen_accounts.clear();
    }
    for name in NAMES {
        let mut rows = read_applied(&network, name);
        let recipients: HashSet<_> = rows.iter().map(get_recipient).collect();
        assert_eq!(recipients.len(), rows.len(), "seed {seed}: a row of {name} is paid twice");
        rows.extend(
            create_rows(row_count)
                .into_iter()
                .filter(|row| !recipients.contains(&get_recipient(row))),
        );
        let result = write_rows(&network, name, &rows, LaneOptions::default()).await;
        assert!(result.is_ok() && read_applied(&network, name) == rows, "seed {seed}: {result:?}");
    }
    verdicts
}

#[tokio::test(start_paused = true)]
async fn edited_concurrent_and_killed_payrolls_pay_no_row_twice_and_succeed_only_if_all_are_paid() {
    let mut verdicts = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        verdicts.extend(run_seed(seed).await);
    }
    assert_eq!(Vec::from_iter(verdicts), ["killed", "mismatch", "paid", "rejected", "undecided"]);
}

#[tokio::test(start_paused = true)]
async fn ten_thousand_rows_share_the_next_block_and_none_is_declined() {
    let (network, start) = (ModelNetwork::start(0), Instant::now());
    write_rows(&network, "may", &create_rows(10_000), LaneOptions::default()).await.unwrap();
    assert!(start.elapsed() < SLOT_DURATION * 3 / 2, "{:?}", start.elapsed());
    let chain = network.chain.lock();
    assert!(chain.statuses.values().all(|response| response.status == PaymentStatus::Finalized));
}

#[tokio::test(start_paused = true)]
async fn a_payroll_on_a_slow_uplink_keeps_its_requests_short_and_the_link_busy() {
    let (network, rows, start) = (ModelNetwork::start(0), create_rows(20_000), Instant::now());
    // 1 Mbit/s, with 160 bytes of JSON for an entry.
    let entry_upload_time = Duration::from_micros(1_280);
    network.chain.lock().entry_upload_time = entry_upload_time;
    write_rows(&network, "may", &rows, LaneOptions::default()).await.unwrap();
    assert_eq!(read_applied(&network, "may"), rows);
    let upload_time = entry_upload_time * rows.len() as u32;
    assert!(start.elapsed() < upload_time * 3 / 2 + SLOT_DURATION, "{:?}", start.elapsed());
    let chain = network.chain.lock();
    assert!(chain.max_upload_delay < SLOT_DURATION / 2, "{:?}", chain.max_upload_delay);
    assert!(chain.statuses.values().all(|response| response.status == PaymentStatus::Finalized));
}

#[tokio::test(start_paused = true)]
async fn a_payroll_at_a_rolled_back_node_pays_no_row_twice_and_reports_none_as_unpaid() {
    for (row_count, is_edited) in [(100, false), (300, false), (300, true)] {
        let (network, mut rows) = (ModelNetwork::start(0), create_rows(row_count));
        write_rows(&network, "may", &rows[..100], LaneOptions::default()).await.unwrap();
        sleep(SLOT_DURATION * 20).await;
        if is_edited {
            rows[0] = create_row(0, 11);
        }
        network.chain.lock().rollback_height = Some(0);
        let result = write_rows(&network, "may", &rows, LaneOptions::default()).await;
        assert!(matches!(result, Err(LaneError::Undecided(_))), "{result:?}");
        assert_eq!(read_applied(&network, "may"), create_rows(100));

        network.chain.lock().rollback_height = None;
        let result = write_rows(&network, "may", &rows, LaneOptions::default()).await;
        assert_eq!(result.err(), is_edited.then_some(LaneError::Mismatch(100)));
        let paid_count = if is_edited { 100 } else { row_count };
        assert_eq!(read_applied(&network, "may"), create_rows(paid_count));
    }
}

#[tokio::test(start_paused = true)]
async fn a_recipient_that_is_frozen_in_flight_is_named_and_can_be_removed() {
    let (network, mut rows) = (ModelNetwork::start(0), create_rows(200));
    let freeze = async {
        sleep(SLOT_DURATION / 2).await;
        network.chain.lock().frozen_accounts.insert(create_recipient(100));
    };
    let (result, ()) =
        tokio::join!(write_rows(&network, "may", &rows, LaneOptions::default()), freeze);
    let Err(LaneError::Rejected(rejection)) = result else { panic!("{result:?}") };
    assert_eq!(
        (rejection.decline_code, rejection.operation_index),
        (Some(DeclineCode::Frozen), Some(100))
    );
    assert_eq!(read_applied(&network, "may"), rows[..62]);
    rows.remove(100);
    write_rows(&network, "may", &rows, LaneOptions::default()).await.unwrap();
    assert_eq!(read_applied(&network, "may"), rows);
}

#[tokio::test(start_paused = true)]
async fn transactions_shrink_to_the_chain_s_limit_unless_they_are_atomic() {
    let (network, rows) = (ModelNetwork::start(0), create_rows(100));
    network.chain.lock().max_entry_count = 10;
    for rows in [&rows[..], &rows[..20]] {
        let result =
            write_rows(&network, "may", rows, LaneOptions { is_atomic: true, timeout: None }).await;
        assert!(matches!(result, Err(LaneError::Rejected(_))), "{result:?}");
        assert_eq!(read_applied(&network, "may"), []);
    }
    write_rows(&network, "may", &rows, LaneOptions::default()).await.unwrap();
    assert_eq!(read_applied(&network, "may"), rows);
}

#[tokio::test(start_paused = true)]
async fn an_outbox_continues_from_its_stored_position() {
    let (network, rows) = (ModelNetwork::start(0), create_rows(5));
    write_rows(&network, "refunds", &rows[..3], LaneOptions::default()).await.unwrap();
    // The shop has crashed before it stored the position after the third row.
    let start = LanePosition::from_name("refunds").add_operations(&rows[..2]);
    let signer = TransactionSigner::from(WalletKey::derive_devnet(0));
    let writer = LaneWriter::new(&network, &signer, start, &rows[2..], LaneOptions::default());
    assert_eq!(writer.write_operations().await.unwrap().applied_count, 3);
    assert_eq!(read_applied(&network, "refunds"), rows);
}

#[tokio::test(start_paused = true)]
async fn the_zero_lane_which_has_no_record_is_refused() {
    let (network, rows) = (ModelNetwork::start(0), create_rows(70));
    let signer = TransactionSigner::from(WalletKey::derive_devnet(0));
    let writer =
        LaneWriter::new(&network, &signer, LanePosition::NONE, &rows, LaneOptions::default());
    let error = writer.write_operations().await.unwrap_err();
    assert!(matches!(error, LaneError::Rejected(_)) && error.to_string().contains("lane is zero"));
    assert!(network.chain.lock().applied.is_empty());
}

fn get_account(wallet_index: u64) -> AccountKey {
    WalletKey::derive_devnet(wallet_index).get_account()
}

/// Two transactions for any two of the wallets 1 to 3, valid for six hours.
fn create_draft() -> Draft {
    let reference = Reference::default();
    let operations = Vec::from_iter((1..=70).map(|amount| Operation::Transfer {
        recipient: get_account(9),
        amount,
        reference,
    }));
    let signers = SignerSet::new([1, 2, 3].map(get_account).into(), 2);
    let terms = DraftTerms {
        chain_id: CHAIN_ID,
        sender: get_account(0),
        position: LanePosition::from_name("invoice"),
        signer_subsets: DraftTerms::list_signer_subsets(&signers, &operations, &[]),
        operations,
        first_expiry_slot: 15,
        last_expiry_slot: 5_415,
    };
    Draft::new(terms).unwrap()
}

fn sign_copies(wallet_indexes: [u64; 2]) -> Draft {
    let [mut first, second] = wallet_indexes.map(|index| {
        let mut copy = create_draft();
        copy.add_signatures(&WalletKey::derive_devnet(index)).unwrap();
        assert_eq!(copy.find_complete_subset(), None);
        serde_json::from_str::<Draft>(&serde_json::to_string(&copy).unwrap()).unwrap()
    });
    first.merge_signatures(second).unwrap();
    first
}

async fn submit_draft(network: &ModelNetwork, draft: &Draft) -> Result<LaneProgress, LaneError> {
    let DraftTerms { position, operations, .. } = draft.get_terms();
    LaneWriter::new(network, draft, *position, operations, LaneOptions::default())
        .write_operations()
        .await
}

#[tokio::test(start_paused = true)]
async fn two_signer_subsets_pay_a_draft_once_hours_later() {
    let (network, drafts) = (ModelNetwork::start(0), [[1, 2], [2, 3]].map(sign_copies));
    sleep(Duration::from_secs(5 * 3_600)).await;
    for result in join_all(drafts.iter().map(|draft| submit_draft(&network, draft))).await {
        result.unwrap();
    }
    assert_eq!(read_applied(&network, "invoice"), drafts[0].get_terms().operations);

    let late_network = ModelNetwork::start(0);
    sleep(Duration::from_secs(7 * 3_600)).await;
    let error = submit_draft(&late_network, &drafts[0]).await.unwrap_err();
    assert!(error.to_string().contains("the draft has expired"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_declined_draft_is_paid_once_its_cause_is_gone() {
    let (network, draft) = (ModelNetwork::start(0), sign_copies([1, 3]));
    sleep(SLOT_DURATION * 5 / 4).await;
    let withdrawal = async {
        sleep(SLOT_DURATION / 2).await;
        network.chain.lock().balance = 0;
    };
    let (result, ()) = tokio::join!(submit_draft(&network, &draft), withdrawal);
    assert!(matches!(result, Err(LaneError::Rejected(_))), "{result:?}");
    network.chain.lock().balance = u64::MAX;
    submit_draft(&network, &draft).await.unwrap();
}

#[test]
fn each_variant_of_a_draft_has_valid_signatures() {
    let draft = sign_copies([3, 2]);
    let DraftTerms { position, operations, .. } = draft.get_terms();
    for (index, min_expiry_slot) in [(0, 0), (0, 16), (61, 75), (61, 5_415)] {
        let (applied, remaining) = operations.split_at(index);
        let variant = draft
            .sign_prefix(&CHAIN_ID, min_expiry_slot, position.add_operations(applied), remaining)
            .unwrap();
        slotfin_crypto::verify_transaction(&CHAIN_ID, &variant.signed).unwrap();
        assert!(
            (min_expiry_slot..min_expiry_slot + 60)
                .contains(&variant.signed.transaction.expiry_slot)
        );
    }
}

#[test]
fn a_draft_is_valid_through_its_last_expiry_slot() {
    let draft = sign_copies([1, 2]);
    let DraftTerms { position, operations, .. } = draft.get_terms();
    let sign_in_slot = |slot: u32| draft.sign_prefix(&CHAIN_ID, slot + 15, *position, operations);
    let variant = sign_in_slot(5_415).unwrap().signed;
    slotfin_crypto::verify_transaction(&CHAIN_ID, &variant).unwrap();
    assert_eq!(variant.transaction.expiry_slot, 5_415);
    assert!(sign_in_slot(5_416).unwrap_err().contains("the draft has expired"));
}

#[test]
fn an_altered_draft_and_a_foreign_key_are_refused() {
    let mut draft = sign_copies([1, 2]);
    let text = serde_json::to_string(&draft).unwrap();
    for (old, new) in
        [("\"amount\":\"70\"", "\"amount\":\"71\""), (":5415", ":5416"), (":5415", ":5355")]
    {
        let error = serde_json::from_str::<Draft>(&text.replace(old, new)).unwrap_err();
        assert!(error.to_string().contains("are not for this draft's terms"), "{error}");
    }
    let foreign_key = WalletKey::derive_devnet(4);
    assert_eq!(draft.add_signatures(&foreign_key), Err(DraftError::ForeignKey(get_account(4))));
    let other =
        Draft::new(DraftTerms { last_expiry_slot: 15, ..draft.get_terms().clone() }).unwrap();
    assert_ne!(other.get_terms().compute_fingerprint(), draft.get_terms().compute_fingerprint());
    assert_eq!(draft.merge_signatures(other), Err(DraftError::DifferentTerms));
    let endless =
        Draft::new(DraftTerms { last_expiry_slot: u32::MAX, ..draft.get_terms().clone() });
    assert!(matches!(endless, Err(DraftError::TooManyVariants(_))));
}

#[test]
fn the_subsets_of_a_rotation_meet_both_thresholds() {
    let create_keys =
        |indexes: &[u8]| Vec::from_iter(indexes.iter().map(|&index| AccountKey([index; 32])));
    let (current, next) =
        (SignerSet::new(create_keys(&[1, 2, 3]), 2), SignerSet::new(create_keys(&[1, 2, 4]), 2));
    let list_subsets = |candidates: &[u8]| {
        DraftTerms::list_signer_subsets(
            &current,
            &[Operation::SetSigners(next.clone())],
            &create_keys(candidates),
        )
    };
    assert_eq!(list_subsets(&[]), [&[1, 2][..], &[1, 3, 4], &[2, 3, 4]].map(create_keys));
    assert_eq!(list_subsets(&[2, 3, 4]), [create_keys(&[2, 3, 4])]);
    assert!(list_subsets(&[3, 4]).is_empty());
}

/// Compiles only if a writer can run in a spawned task.
#[test]
fn the_future_of_a_writer_is_send() {
    let client = crate::Client::new(["127.0.0.1:1"], Default::default()).unwrap();
    let signer = TransactionSigner::from(WalletKey::derive_devnet(0));
    let writer = LaneWriter::new(&client, &signer, LanePosition::NONE, &[], LaneOptions::default());
    let _: Box<dyn Send> = Box::new(writer.write_operations());
    assert_eq!(writer.get_progress(), LaneProgress::default());
}
