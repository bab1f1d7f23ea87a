//! The options of the commands that send transactions.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{bail, ensure};
use slotfin_client::{Client, LaneError, TransactionSigner, WalletKey};
use slotfin_types::{AccountKey, Reference};

use super::{
    LaneName, LaneRun,
    drafting::{DraftOptions, DraftRequest},
    known_chains::{ChainUse, KnownChains},
};
use crate::commands::{
    client_options::{NodeOptions, TimeoutOption},
    output::Output,
    state_directory::StateDirectory,
    trust_options::TrustOptions,
};

/// The sender, its keys, and how its operations are sent. clap waives a `requires` whose target
/// conflicts with a present flag, so [`Self::select_mode`] has the rules between these flags.
#[derive(clap::Args)]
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

/// What a command does with its operations.
pub enum SendingMode {
    /// Sends them in a new transaction.
    WithoutLane,
    /// Sends those that the lane of this name lacks.
    Lane(LaneName),
    /// Writes those to a draft.
    Draft(LaneName, DraftRequest),
}

/// [`TransactionOptions`] in which every flag has an effect.
pub struct TransactionCommand {
    key_files: Vec<PathBuf>,
    devnet_wallets: Vec<u64>,
    sender: Option<AccountKey>,
    pub mode: SendingMode,
    pub settlement: SettlementOptions,
}

/// Fails if one of `flags`, each with whether it is present, would be ignored under `condition`.
pub fn refuse_flags(condition: &str, flags: &[(&str, bool)]) -> anyhow::Result<()> {
    match flags.iter().find(|(_, is_present)| *is_present) {
        Some((flag, _)) => bail!("{flag} cannot be used {condition}"),
        None => Ok(()),
    }
}

impl TransactionOptions {
    /// Every error is a usage error.
    pub fn select_mode(self) -> anyhow::Result<TransactionCommand> {
        let Self { key_file, devnet_wallet, sender, name, draft, settlement } = self;
        ensure!(
            sender.is_some() || key_file.len() + devnet_wallet.len() == 1,
            "expected --from, or exactly one key"
        );
        let mode = match (name, draft.into_request()?) {
            (Some(name), Some(request)) => {
                refuse_flags("with --draft", &[("--timeout-s", settlement.has_timeout())])?;
                SendingMode::Draft(name, request)
            }
            (Some(name), None) => SendingMode::Lane(name),
            (None, request) => {
                let flags =
                    [("--draft", request.is_some()), ("--genesis", settlement.genesis.is_some())];
                refuse_flags("without --name", &flags)?;
                SendingMode::WithoutLane
            }
        };
        let (key_files, devnet_wallets) = (key_file, devnet_wallet);
        Ok(TransactionCommand { key_files, devnet_wallets, sender, mode, settlement })
    }
}

impl TransactionCommand {
    /// Reads the keys.
    pub fn load_signer(&self) -> anyhow::Result<TransactionSigner> {
        let devnet_keys =
            self.devnet_wallets.iter().map(|index| Ok(WalletKey::derive_devnet(*index)));
        let keys = self.key_files.iter().map(|path| WalletKey::read_file(path)).chain(devnet_keys);
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let sender = self.sender.unwrap_or_else(|| keys[0].get_account());
        Ok(TransactionSigner::new(sender, keys))
    }

    /// Whether a single transfer can be a plain payment.
    pub fn is_plain(&self) -> bool {
        matches!(self.mode, SendingMode::WithoutLane) && self.sender.is_none()
    }

    /// Whether the command only writes a draft.
    pub fn is_draft(&self) -> bool {
        matches!(self.mode, SendingMode::Draft(..))
    }

    /// The value of `--name`.
    pub fn get_name(&self) -> Option<&LaneName> {
        match &self.mode {
            SendingMode::WithoutLane => None,
            SendingMode::Lane(name) | SendingMode::Draft(name, _) => Some(name),
        }
    }

    /// The default reference: derived from `--name`, so that a repetition is equal, or else random.
    pub fn choose_reference(
        &self,
        sender: AccountKey,
        account: AccountKey,
        amount: u64,
    ) -> Reference {
        match self.get_name() {
            Some(name) => name.derive_reference(sender, account, amount),
            None => Reference(rand::random()),
        }
    }

    /// Fails unless the sender may sign on the chain of the nodes. With `--name`, `run` has read its lane.
    /// `is_signing` records that use.
    pub async fn check_chain(
        &self,
        client: &Client,
        sender: AccountKey,
        run: Option<&LaneRun<'_>>,
        is_signing: bool,
    ) -> anyhow::Result<()> {
        // Each new devnet has the same wallets.
        if !self.devnet_wallets.is_empty() {
            return Ok(());
        }
        let (chain_id, position) = (client.get_chain_id().await?, run.map(LaneRun::get_position));
        let current = ChainUse { chain_id, lane: position.map(|position| position.lane) };
        let known_chains = KnownChains::load(&self.settlement.state_directory, sender);
        if self.settlement.nodes.chain_id.is_none() {
            known_chains.check_default_chain(chain_id)?;
        }
        if position.is_some_and(|position| position.count == 0) {
            known_chains.check_unused_lane(current)?;
        }
        if is_signing {
            known_chains.record_use(current);
        }
        Ok(())
    }

    /// Sends the remaining operations of `run`, or writes them to `--draft`.
    pub async fn finish_run(
        &self,
        client: &Client,
        signer: &TransactionSigner,
        run: LaneRun<'_>,
    ) -> anyhow::Result<ExitCode> {
        self.check_chain(client, signer.get_account(), Some(&run), true).await?;
        match &self.mode {
            SendingMode::Draft(_, request) => {
                ensure!(
                    !run.get_remaining().is_empty(),
                    "this --name has already applied these operations"
                );
                request.create_draft(client, signer, &run, self.settlement.output).await
            }
            SendingMode::Lane(_) | SendingMode::WithoutLane => run.write_operations().await,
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
    /// Whether `--timeout-s` is present.
    pub fn has_timeout(&self) -> bool {
        self.timeout.get_timeout().is_some()
    }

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
