//! What the commands that send transactions share. With `--name`, the operations take that name's
//! lane, so they apply once however often the command runs. With `--draft`, others sign them later.

mod drafting;
mod lane_name;
mod lane_run;
mod options;
mod summary;

use std::process::ExitCode;

use anyhow::{bail, ensure};
use slotfin_client::{
    Client, ClientError, LanePosition, SubmitError, TransactionSigner, TransactionWithId,
    check_accounts,
};
use slotfin_types::{
    AccountKey, Operation, PaymentId,
    api::{PaymentResponse, PaymentStatus},
};

pub use self::{
    lane_name::LaneName,
    lane_run::LaneRun,
    options::{SettlementOptions, TransactionOptions},
    summary::{describe_operation, sum_amounts},
};
use super::client_options::report_undecided;

/// Sends the operations that `create_operations` gives for the sender, in one transaction.
pub fn run_transaction(
    mut options: TransactionOptions,
    create_operations: impl FnOnce(&TransactionOptions, AccountKey) -> anyhow::Result<Vec<Operation>>,
) -> anyhow::Result<ExitCode> {
    let result = options.settlement.load_genesis().and_then(|()| {
        let signer = options.load_signer()?;
        let operations = create_operations(&options, signer.get_account())?;
        check_accounts(&operations).map_err(ClientError::InvalidRecipient)?;
        options.settlement.nodes.run_with_client(async |client| match &options.name {
            Some(name) => {
                let start = name.to_position();
                let run =
                    LaneRun::start(&client, &options.settlement, &signer, start, &operations, true);
                options.finish_run(&client, &signer, run.await?).await
            }
            None => settle_without_lane(&client, &options.settlement, &signer, &operations).await,
        })
    });
    options.settlement.report_error(result)
}

async fn settle_without_lane(
    client: &Client,
    options: &SettlementOptions,
    signer: &TransactionSigner,
    operations: &[Operation],
) -> anyhow::Result<ExitCode> {
    ensure!(
        !client.get_signer_set(signer.get_account()).await?.requires_lane(),
        "the sender's threshold is below its number of keys, so --name is required"
    );
    let result = loop {
        let transaction = sign_new_transaction(client, options, signer, operations).await?;
        let id = transaction.id;
        // Printed first, so that an interrupted command leaves the id to ask about.
        eprintln!("submitting transaction {id}");
        let settlement = async {
            match client.submit_transaction(&transaction).await {
                Ok(response) if response.status.is_terminal() => Ok(response),
                Err(error @ SubmitError::NotAccepted(_)) => Err(error),
                _ => client.wait_for_transaction(&transaction).await,
            }
        };
        let result = options.timeout.apply_timeout(client, id, settlement).await;
        if let Some(result) =
            confirm_signature(result, client.is_signature_finalized(&transaction)).await
        {
            break result;
        }
    };
    let response = match result {
        Err(SubmitError::Undecided(id, cause)) => report_undecided(id, cause),
        result => result?,
    };
    options.output.print_payment(&response, true)
}

/// Equal commands in one slot can sign one id, so `finalized` counts only with this command's unique
/// signature. `None` if another command has won the id; this one must then sign again.
pub async fn confirm_signature(
    result: Result<PaymentResponse, SubmitError>,
    is_signature_finalized: impl Future<Output = Result<bool, ClientError>>,
) -> Option<Result<PaymentResponse, SubmitError>> {
    let Ok(PaymentResponse { id, status: PaymentStatus::Finalized, .. }) = result else {
        return Some(result);
    };
    match is_signature_finalized.await {
        Ok(true) => Some(result),
        Ok(false) => {
            eprintln!("payment {id} is that of an equal command, so this one signs another");
            None
        }
        Err(cause) => Some(Err(SubmitError::Undecided(id, cause))),
    }
}

/// An equal command in this slot has the same id, so the expiry slot rises until neither a node nor a
/// record has the id. The signatures are unique to this call.
async fn sign_new_transaction(
    client: &Client,
    options: &SettlementOptions,
    signer: &TransactionSigner,
    operations: &[Operation],
) -> anyhow::Result<TransactionWithId> {
    let (chain_id, first_expiry_slot) = client.choose_expiry_slot().await?;
    for expiry_slot in first_expiry_slot..=u32::MAX {
        let mut signed =
            signer.sign_operations(&chain_id, expiry_slot, LanePosition::NONE, operations)?;
        signed.signed.signatures = Vec::from_iter(signer.get_keys().iter().map(|key| {
            key.create_unique_transaction_signature(&chain_id, &signed.signed.transaction)
        }));
        if is_unused_id(client, signed.id).await?
            && options.state_directory.record_submission(signed.id, &signed, true)
        {
            return Ok(signed);
        }
    }
    bail!("no expiry slot gives a new transaction id")
}

/// Whether no node holds `id`, and no block does.
pub async fn is_unused_id(client: &Client, id: PaymentId) -> Result<bool, SubmitError> {
    let response = client.get_payment_status(id).await.map_err(SubmitError::NotAccepted)?;
    Ok(matches!(response.status, PaymentStatus::Unknown | PaymentStatus::Expired))
}
