//! `slotfin issuer`: the operations of the issuer and of the compliance account, and the supply.

use std::process::ExitCode;

use slotfin_types::{AccountKey, Operation, Reference};

use super::{
    client_options::NodeOptions,
    output::Output,
    transaction::{TransactionOptions, run_transaction},
};

/// A subcommand of `slotfin issuer`.
#[derive(clap::Subcommand)]
pub enum Action {
    /// As the issuer, add to its balance and to the supply
    Mint(AmountArgs),
    /// As the issuer, subtract from its balance and from the supply
    Burn(AmountArgs),
    /// As the compliance account, stop an account's payments and credits
    Freeze(FreezeArgs),
    /// As the compliance account, end a freeze
    Unfreeze(FreezeArgs),
    /// As the issuer, take money from a frozen account
    Seize {
        /// The frozen account
        account: AccountKey,
        #[command(flatten)]
        args: AmountArgs,
    },
    /// Show the sum of all balances, the issuer and the compliance account
    Supply {
        #[command(flatten)]
        nodes: NodeOptions,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
#[command(mut_arg("name", |argument| argument.required(true)))]
pub struct AmountArgs {
    /// An integer of at least 1
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: u64,
    /// The label in the statement: 32 hex digits [default: derived from --name]
    #[arg(long, value_name = "HEX")]
    reference: Option<Reference>,
    #[command(flatten)]
    options: TransactionOptions,
}

impl AmountArgs {
    fn send_operation(
        self,
        create_operation: impl FnOnce(u64, Reference) -> Operation,
    ) -> anyhow::Result<ExitCode> {
        let Self { amount, reference, options } = self;
        run_transaction(options, |options, sender| {
            let reference =
                reference.unwrap_or_else(|| options.choose_reference(sender, sender, amount));
            vec![create_operation(amount, reference)]
        })
    }
}

#[derive(clap::Args)]
pub struct FreezeArgs {
    /// An address, or 64 hex digits
    account: AccountKey,
    #[command(flatten)]
    options: TransactionOptions,
}

fn set_frozen(
    FreezeArgs { account, options }: FreezeArgs,
    is_frozen: bool,
) -> anyhow::Result<ExitCode> {
    run_transaction(options, |_, _| vec![Operation::SetFrozen { account, is_frozen }])
}

/// Runs `action`.
pub fn run(action: Action) -> anyhow::Result<ExitCode> {
    match action {
        Action::Mint(args) => {
            args.send_operation(|amount, reference| Operation::Mint { amount, reference })
        }
        Action::Burn(args) => {
            args.send_operation(|amount, reference| Operation::Burn { amount, reference })
        }
        Action::Freeze(args) => set_frozen(args, true),
        Action::Unfreeze(args) => set_frozen(args, false),
        Action::Seize { account, args } => {
            args.send_operation(|amount, reference| Operation::Seize { account, amount, reference })
        }
        Action::Supply { nodes, output } => output
            .report_error(nodes.run_with_client(async |client| {
            let response = client.get_supply().await?;
            let [issuer, compliance] = [response.issuer, response.compliance]
                .map(|key| key.map_or("none".into(), |key| key.to_address()));
            let text = format!(
                "supply      {}\nissuer      {issuer}\ncompliance  {compliance}\nheight      {}",
                response.supply, response.height
            );
            output.print_result(&response, &text)
        })),
    }
}
