//! A sender's allowance of new accounts.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountKey, Height, text::decimal};

/// Payments that a sender plans.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AllowanceRequest {
    /// At most 1,000 of their recipients.
    #[schema(max_items = 1000)]
    pub recipients: Vec<AccountKey>,
    /// The sum of their amounts, in decimal. Default: 0.
    #[serde(default, with = "decimal")]
    #[schema(value_type = String, pattern = r"^\s*\+?0*[0-9]{1,20}\s*$")]
    pub total: u64,
}

/// How many accounts a sender may create, in one node's view. Other senders share a part of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AllowanceResponse {
    /// The height of the finalized tip.
    pub height: Height,
    /// The distinct `recipients` that have no account, and get none from a pending payment.
    pub new_account_count: u64,
    /// The `recipients` that are frozen, so that a payment to them is declined.
    #[serde(default)]
    pub frozen_recipients: Vec<AccountKey>,
    /// The accounts that the sender may create with its finalized balance.
    pub available_count: u64,
    /// The same once `total` has left that balance. Payments in several blocks can count on this many.
    pub available_count_after_total: u64,
    /// The parameter that determines the allowance: `max_new_accounts_per_slot` or `max_accounts`.
    pub limit: String,
    /// Its value.
    pub limit_value: u64,
}
