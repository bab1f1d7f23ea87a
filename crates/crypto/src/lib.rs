//! Keys, signatures and the stand-in prover.
//!
//! Validators sign with BLS12-381 ([`NodeSecrets`], [`ValidatorKeys`]), a [`Prover`] merges their
//! votes at a modelled CPU cost, and wallets sign with Ed25519 ([`WalletKey`],
//! [`verify_payments`]). The rules about *what* may be signed belong to the `consensus` crate.

mod bisection;
mod bls;
mod cpu_time;
mod ed25519;
mod epoch_keys;
mod identity_key;
mod key_file;
mod key_ring;
mod merge;
mod prover;
mod secrets;
mod validator_keys;
mod wallet_file;

pub use cpu_time::get_thread_cpu_time;
pub use ed25519::{
    DEVNET_WALLET_BALANCE, InvalidAccount, SignatureBackend, WalletKey, check_account,
    check_new_keys, compute_devnet_balance, find_valid_accounts, is_framed_root, verify_entries,
    verify_identity_signatures, verify_payment, verify_payments, verify_signer, verify_transaction,
    verify_transactions,
};
pub use epoch_keys::EpochKeys;
pub use identity_key::{IdentityKey, verify_identity_signature};
pub use key_file::KeyFileError;
pub use key_ring::KeyRing;
pub use prover::StandInProver;
pub use secrets::{NodeSecrets, is_devnet_identity};
pub use slotfin_types::Prover;
pub use validator_keys::{KeyError, ValidatorKeys};
