//! The options of the commands that send transactions.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context as _, ensure};
use slotfin_client::{Client, LaneError, TransactionSigner, WalletKey};
use slotfin_types::{AccountKey, Reference};

use super::{LaneName, LaneRun, drafting::DraftOptions};
use crate::commands::{
    client_options::{NodeOptions, TimeoutOption},
    output::Output,
    state_directory::StateDirectory,
    trust_options::TrustOptions,
};

/// The sender, its keys, and how its operations are sent.
#[derive(clap::Args)]
#[command(mut_arg("genesis", |argument| argument.requires("name")))]
pub struct TransactionOptions {
    /// A wallet file that signs, from `slotfin keygen wallet`; repeat it for several signers
    #[arg(long, value_name = "FILE", required_unless_present_any = ["devnet_wallet", "draft"])]
    key_file: Vec<PathBuf>,
    /// Sign with this devnet wallet
    #[arg(long, value_name = "N")]
    devnet_wallet: Vec<u64>,
    /// The account for which the keys act [default: that of the only key]
    #[arg(long = "from", value_name = "ACCOUNT")]
    sender: Option<AccountKey>,
    /// Such as 2027-02 or refund-1042, in any case. Commands with one sender and name take effect once,
    /// from any machine
    #[arg(long)]
    pub name: Option<LaneName>,
    #[command(flatten)]
    draft: DraftOptions,
    #[command(flatten)]
    pub settlement: SettlementOptions,
}

impl TransactionOptions {
    /// Reads the keys.
    pub fn load_signer(&self) -> anyhow::Result<TransactionSigner> {
        let devnet_keys =
            self.devnet_wallet.iter().map(|index| Ok(WalletKey::derive_devnet(*index)));
        let keys = self.key_file.iter().map(|path| WalletKey::read_file(path)).chain(devnet_keys);
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let own_account = keys.first().filter(|_| keys.len() == 1).map(WalletKey::get_account);
        let sender = self.sender.or(own_account).context("expected --from, or exactly one key")?;
        Ok(TransactionSigner::new(sender, keys))
    }

    /// Whether these options allow a plain payment.
    pub fn is_plain(&self) -> bool {
        self.name.is_none() && self.sender.is_none()
    }

    /// Whether the command only writes a draft.
    pub fn is_draft(&self) -> bool {
        self.draft.draft.is_some()
    }

    /// The default reference: derived from `--name`, so that a repetition is equal, or else random.
    pub fn choose_reference(
        &self,
        sender: AccountKey,
        account: AccountKey,
        amount: u64,
    ) -> Reference {
        match &self.name {
            Some(name) => name.derive_reference(sender, account, amount),
            None => Reference(rand::random()),
        }
    }

    /// Sends the remaining operations of `run`, or writes them to `--draft`.
    pub async fn finish_run(
        &self,
        client: &Client,
        signer: &TransactionSigner,
        run: LaneRun<'_>,
    ) -> anyhow::Result<ExitCode> {
        match &self.draft.draft {
            Some(path) => {
                ensure!(
                    !run.get_remaining().is_empty(),
                    "this --name has already applied these operations"
                );
                self.draft.create_draft(client, signer, &run, path, self.settlement.output).await
            }
            None => run.write_operations().await,
        }
    }
}

/// The nodes, how long to wait for them, and whether to trust them.
#[derive(clap::Args)]
pub struct SettlementOptions {
    /// Succeed only if a receipt proves the result under this genesis.json [default: trust the nodes]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// A trusted checkpoint: a copy of /v1/handovers from a node that you trust
    #[arg(long, value_name = "FILE", requires = "genesis")]
    checkpoint: Option<PathBuf>,
    #[command(flatten)]
    pub state_directory: StateDirectory,
    #[command(flatten)]
    pub timeout: TimeoutOption,
    #[command(flatten)]
    pub nodes: NodeOptions,
    #[command(flatten)]
    pub output: Output,
}

impl SettlementOptions {
    /// `None` without `--genesis`.
    pub fn get_trust(&self) -> Option<TrustOptions> {
        Some(TrustOptions { genesis: self.genesis.clone()?, checkpoint: self.checkpoint.clone() })
    }

    /// Checks `--genesis` before anything is sent, and skips the nodes of other chains.
    pub fn load_genesis(&mut self) -> anyhow::Result<()> {
        let Some(trust) = self.get_trust() else { return Ok(()) };
        self.nodes.require_chain(trust.load_sets()?.get_latest().chain_id)
    }

    /// [`Output::report_error`]. A lane that cannot be read leaves open what earlier commands have paid.
    pub fn report_error(&self, result: anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
        match result {
            Err(error) if matches!(error.downcast_ref(), Some(LaneError::Undecided(_))) => {
                self.output.report_undecided_error(error)
            }
            result => self.output.report_error(result),
        }
    }
}
