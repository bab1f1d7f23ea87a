//! The client for wallets and merchants. [`Client`] pays and queries through any of several nodes,
//! [`LaneWriter`] pays a payroll or a refund exactly once, [`PaymentFollower`] delivers a recipient's
//! payments, and [`ReceiptVerifier`] checks a payment offline, without trust in a node.
//!
//! ```no_run
//! use slotfin_client::{Client, ClientOptions, ReceiptVerifier, WalletKey, types};
//!
//! # async fn pay_invoice(recipient: types::AccountKey) -> Result<(), Box<dyn std::error::Error>> {
//! let urls = ["http://127.0.0.1:8100", "http://127.0.0.1:8101"];
//! let client = Client::new(urls, ClientOptions::default())?;
//! let wallet = WalletKey::read_file("payer.wallet.json".as_ref())?;
//! let signed = client.sign_payment(&wallet, recipient, 1_250, types::Reference([7; 16])).await?;
//! // Store `signed` here. After a crash, settle the stored payment instead of signing another.
//! println!("{}", client.settle_payment(&signed).await?.status);
//!
//! let spec = types::ChainSpec::from_json(&std::fs::read_to_string("genesis.json")?)?;
//! ReceiptVerifier::new(spec)?.verify_paid(&client.fetch_receipt(signed.id).await?)?;
//! # Ok(())
//! # }
//! ```

mod allowance;
mod backoff;
mod batcher;
mod client;
mod cross_check;
mod endpoint;
mod error;
mod events;
mod failover;
mod finalized_signature;
mod follower;
mod hedge_budget;
mod hedging;
mod lanes;
mod node;
mod payment_uri;
mod payments;
mod receipts;
mod signed_ids;
mod statement;
mod submission;
mod submission_window;
mod transactions;
mod url;
mod validators;

pub use client::{Client, ClientOptions};
pub use error::{ClientError, SubmitError};
pub use events::EventParser;
pub use follower::{Cursor, PaymentFollower};
pub use lanes::{
    Draft, DraftError, DraftTerms, LaneError, LaneOptions, LanePosition, LaneProgress, LaneSigner,
    LaneWriter, Rejection, normalize_lane_name,
};
pub use payment_uri::{PaymentUri, PaymentUriError};
pub use payments::{MAX_CONCURRENT_SETTLEMENTS, SignedPayment};
pub use receipts::{ReceiptVerifier, VerificationError};
pub use slotfin_crypto::{InvalidAccount, WalletKey, check_account};
pub use slotfin_types as types;
pub use statement::StatementQuery;
pub use transactions::{TransactionSigner, TransactionWithId, check_accounts};
pub use url::{normalize_url, redact_url};
