//! `slotfin keygen`: generates the keys of a node, an observer, an operator or a wallet.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context as _, ensure};
use serde_json::json;
use slotfin_crypto::{NodeSecrets, WalletKey};
use slotfin_genesis::{PublicNode, check_name};
use slotfin_types::{Genesis, directories::create_directories};

use super::{change::operator_file::PublicOperator, key_options::KeyCommandOption, output::Output};

/// The arguments of `slotfin keygen`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    kind: KeyKind,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum KeyKind {
    /// Write NAME.key.json, which is secret, and NAME.public.json for `slotfin genesis`
    Node(NodeArgs),
    /// Write NAME.key.json for a node without validators, and print its identity
    Observer(Destination),
    /// Write NAME.operator.json, which approves changes and can stay offline, and NAME.operator.public.json
    Operator(OperatorArgs),
    /// Write NAME.wallet.json, and print its account and address
    Wallet(Destination),
}

#[derive(clap::Args)]
struct NodeArgs {
    #[command(flatten)]
    destination: Destination,
    /// The address at which the other nodes reach this one; it can change later
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The number of validators that the node hosts
    #[arg(long = "validators", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=Genesis::MAX_VALIDATORS as i64))]
    validator_count: u32,
}

#[derive(clap::Args)]
struct OperatorArgs {
    #[command(flatten)]
    destination: Destination,
    /// Write only the public file, for the key in this secret file of an operator or a node
    #[arg(long = "from", id = "key", value_name = "FILE")]
    existing_key_file: Option<PathBuf>,
    #[command(flatten)]
    key_command: KeyCommandOption,
}

#[derive(clap::Args)]
struct Destination {
    /// The name of the node or wallet, and of its files
    name: String,
    /// The output directory
    #[arg(long = "out", value_name = "DIRECTORY", default_value = ".")]
    output_directory: PathBuf,
}

impl Destination {
    /// Creates the output directory, and returns the path of a file that does not exist yet.
    fn prepare_path(&self, extension: &str) -> anyhow::Result<PathBuf> {
        check_name(&self.name)?;
        create_directories(&self.output_directory).with_context(|| {
            format!("cannot create directory {}", self.output_directory.display())
        })?;
        let path = self.output_directory.join(format!("{}.{extension}", self.name));
        ensure!(
            !path.exists(),
            "{} exists and is never overwritten; choose another name",
            path.display()
        );
        Ok(path)
    }
}

/// Generates the keys.
pub fn run(Args { kind, output }: Args) -> anyhow::Result<ExitCode> {
    output.report_error(match kind {
        KeyKind::Node(args) => generate_node(&args, output),
        KeyKind::Observer(destination) => generate_observer(&destination, output),
        KeyKind::Operator(args) => generate_operator(&args, output),
        KeyKind::Wallet(destination) => generate_wallet(&destination, output),
    })
}

fn generate_node(args: &NodeArgs, output: Output) -> anyhow::Result<ExitCode> {
    let key_path = args.destination.prepare_path("key.json")?;
    let public_path = args.destination.prepare_path("public.json")?;
    let secrets = NodeSecrets::generate(args.validator_count as usize);
    let public_node = PublicNode::new(&args.destination.name, &args.address, &secrets)?;
    secrets.write_file(&key_path)?;
    public_node.write_file(&public_path)?;
    let (identity, key_file, public_file) =
        (secrets.get_identity(), key_path.to_string_lossy(), public_path.to_string_lossy());
    output.print_result(
        &json!({ "identity": identity, "key_file": key_file, "public_file": public_file }),
        &format!("identity     {identity}\nsecret file  {key_file}\npublic file  {public_file}"),
    )
}

fn generate_observer(destination: &Destination, output: Output) -> anyhow::Result<ExitCode> {
    let (secrets, path) = (NodeSecrets::generate(0), destination.prepare_path("key.json")?);
    secrets.write_file(&path)?;
    let (identity, key_file) = (secrets.get_identity(), path.to_string_lossy());
    output.print_result(
        &json!({ "identity": identity, "key_file": key_file }),
        &format!("identity     {identity}\nsecret file  {key_file}"),
    )
}

fn generate_operator(args: &OperatorArgs, output: Output) -> anyhow::Result<ExitCode> {
    let public_path = args.destination.prepare_path("operator.public.json")?;
    let (secrets, key_path) = match args.key_command.select_source(args.existing_key_file.as_ref())
    {
        Some(source) => (source.read_secrets()?, args.existing_key_file.clone()),
        None => {
            let (secrets, path) =
                (NodeSecrets::generate(0), args.destination.prepare_path("operator.json")?);
            secrets.write_file(&path)?;
            (secrets, Some(path))
        }
    };
    PublicOperator::new(&secrets).write_file(&public_path)?;
    let (operator_key, public_file) = (secrets.get_identity(), public_path.to_string_lossy());
    let key_file = key_path.map(|path| path.display().to_string());
    let key_line =
        key_file.as_ref().map_or(String::new(), |file| format!("secret file   {file}\n"));
    output.print_result(
        &json!({ "operator_key": operator_key, "key_file": key_file, "public_file": public_file }),
        &format!("operator key  {operator_key}\n{key_line}public file   {public_file}"),
    )
}

fn generate_wallet(destination: &Destination, output: Output) -> anyhow::Result<ExitCode> {
    let (wallet, path) = (WalletKey::generate(), destination.prepare_path("wallet.json")?);
    wallet.write_file(&path)?;
    let (account, key_file) = (wallet.get_account(), path.to_string_lossy());
    let address = account.to_address();
    output.print_result(
        &json!({ "account": account, "address": address, "key_file": key_file }),
        &format!("account      {account}\naddress      {address}\nsecret file  {key_file}"),
    )
}
