//! The cases of `clients/lane-writer-cases.json`, which the TypeScript writer runs too.

use serde::Deserialize;
use slotfin_crypto::WalletKey;
use slotfin_types::{Operation, Reference, SignerSet};

use super::{
    model::{CHAIN_ID, ModelNetwork},
    *,
};

/// The type, the amount and the count of equal operations.
type OperationRuns = Vec<(String, u64, usize)>;

#[derive(Deserialize)]
struct DraftCase {
    name: String,
    operations: OperationRuns,
}

#[derive(Deserialize)]
struct WriterCase {
    name: String,
    balance: u64,
    /// These have applied in a block that the follower which serves lanes does not have yet.
    #[serde(default)]
    earlier_operations: OperationRuns,
    draft: Option<DraftCase>,
    operations: OperationRuns,
    verdict: String,
    applied_count: usize,
}

fn create_operations(runs: &OperationRuns) -> Vec<Operation> {
    let (recipient, reference) = (WalletKey::derive_devnet(0).get_account(), Reference::default());
    let operations = runs.iter().flat_map(|&(ref kind, amount, count)| {
        let operation = match kind.as_str() {
            "mint" => Operation::Mint { amount, reference },
            "set_signers" => Operation::SetSigners(SignerSet::from_account(recipient)),
            _ => Operation::Transfer { recipient, amount, reference },
        };
        vec![operation; count]
    });
    operations.collect()
}

fn sign_draft(wallet: &WalletKey, case: &DraftCase) -> Draft {
    let terms = DraftTerms {
        chain_id: CHAIN_ID,
        sender: wallet.get_account(),
        position: LanePosition::from_name(&case.name),
        operations: create_operations(&case.operations),
        signer_subsets: vec![vec![wallet.get_account()]],
        first_expiry_slot: 15,
        last_expiry_slot: 135,
    };
    let mut draft = Draft::new(terms).unwrap();
    draft.add_signatures(wallet).unwrap();
    draft
}

async fn write_runs(
    network: &ModelNetwork,
    signer: &dyn LaneSigner,
    runs: &OperationRuns,
) -> &'static str {
    let (start, operations) = (LanePosition::from_name("may"), create_operations(runs));
    let writer = LaneWriter::new(network, signer, start, &operations, LaneOptions::default());
    match writer.write_operations().await {
        Ok(_) => "paid",
        Err(LaneError::Mismatch(_)) => "mismatch",
        Err(LaneError::Rejected(_)) => "rejected",
        Err(LaneError::Undecided(_)) => "undecided",
    }
}

#[tokio::test(start_paused = true)]
async fn the_writer_gives_the_verdict_of_each_shared_case() {
    let text = include_str!("../../../../clients/lane-writer-cases.json");
    let (wallet, mut failures) = (WalletKey::derive_devnet(0), Vec::new());
    let signer = TransactionSigner::from(wallet.clone());
    for case in serde_json::from_str::<Vec<WriterCase>>(text).unwrap() {
        let network = ModelNetwork::start(0);
        network.chain.lock().balance = case.balance;
        assert_eq!(write_runs(&network, &signer, &case.earlier_operations).await, "paid");
        network.chain.lock().follower_height = Some(0);
        let verdict = match &case.draft {
            Some(draft) => {
                write_runs(&network, &sign_draft(&wallet, draft), &case.operations).await
            }
            None => write_runs(&network, &signer, &case.operations).await,
        };
        let applied_count = network.chain.lock().applied.values().flatten().count();
        if (verdict, applied_count) != (&case.verdict, case.applied_count) {
            failures.push(format!("{}: {verdict} after {applied_count} operations", case.name));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}
