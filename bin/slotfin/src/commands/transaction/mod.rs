//! What the commands that send transactions share. With `--name`, the operations take that name's
//! lane, so they apply once however often the command runs. With `--draft`, others sign them later.

mod drafting;
mod equal_commands;
mod funds;
mod known_chains;
mod lane_name;
mod lane_run;
mod options;
mod requested_state;
mod summary;

use std::process::ExitCode;

use anyhow::ensure;
use slotfin_client::{
    Client, ClientError, LanePosition, SubmitError, TransactionSigner, TransactionWithId,
    check_accounts,
};
use slotfin_types::{AccountKey, Hash, Operation, PaymentId, api::PaymentStatus};

use self::requested_state::check_requested_state;
pub use self::{
    equal_commands::SigningAttempts,
    lane_name::LaneName,
    lane_run::LaneRun,
    options::{SettlementOptions, TransactionCommand, TransactionOptions, refuse_flags},
    summary::{describe_operation, sum_amounts},
};
use super::client_options::report_undecided;

/// [`send_operations`], unless `options` are a usage error.
pub fn run_transaction(
    options: TransactionOptions,
    create_operations: impl FnOnce(&TransactionCommand, AccountKey) -> Vec<Operation>,
) -> anyhow::Result<ExitCode> {
    let output = options.settlement.output;
    match options.select_mode() {
        Ok(command) => send_operations(command, create_operations),
        Err(error) => output.report_usage_error(&error),
    }
}

/// Sends the operations that `create_operations` gives for the sender, in one transaction.
pub fn send_operations(
    mut options: TransactionCommand,
    create_operations: impl FnOnce(&TransactionCommand, AccountKey) -> Vec<Operation>,
) -> anyhow::Result<ExitCode> {
    let result = options.settlement.load_genesis().and_then(|()| {
        let signer = options.load_signer()?;
        let operations = create_operations(&options, signer.get_account());
        check_accounts(&operations).map_err(ClientError::InvalidRecipient)?;
        options.settlement.nodes.run_with_client(async |client| match options.get_name() {
            Some(name) => {
                let start = name.resolve_start(&client, signer.get_account()).await?;
                let run =
                    LaneRun::start(&client, &options.settlement, &signer, start, &operations, true);
                options.finish_run(&client, &signer, run.await?).await
            }
            None => {
                options.check_chain(&client, signer.get_account(), None, true).await?;
                settle_without_lane(&client, &options.settlement, &signer, &operations).await
            }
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
    let mut attempts = SigningAttempts::default();
    let result = loop {
        let signing = attempts.sign_new_id(client, &options.state_directory, |chain_id, slot| {
            sign_uniquely(signer, chain_id, slot, operations)
        });
        let transaction = signing.await?;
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
        let is_own = async |client: &Client| client.is_signature_finalized(&transaction).await;
        if let Some(result) = attempts.confirm_signature(client, result, is_own).await {
            break result;
        }
    };
    let response = match result {
        Err(SubmitError::Undecided(id, cause)) => report_undecided(id, cause),
        result => result?,
    };
    if response.status == PaymentStatus::Finalized {
        check_requested_state(client, signer.get_account(), operations, response.height).await?;
    }
    options.output.print_payment(&response, true)
}

/// The signatures are unique to this call.
fn sign_uniquely(
    signer: &TransactionSigner,
    chain_id: &Hash,
    expiry_slot: u32,
    operations: &[Operation],
) -> anyhow::Result<(PaymentId, TransactionWithId)> {
    let mut signed =
        signer.sign_operations(chain_id, expiry_slot, LanePosition::NONE, operations)?;
    signed.signed.signatures =
        Vec::from_iter(signer.get_keys().iter().map(|key| {
            key.create_unique_transaction_signature(chain_id, &signed.signed.transaction)
        }));
    Ok((signed.id, signed))
}
