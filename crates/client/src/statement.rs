//! Reads an account's statement page by page.

use slotfin_types::{
    AccountKey, Height, UnixMs,
    statement::{Order, StatementResponse},
};

use crate::{Client, ClientError};

/// Selects a page of a statement. Each lower bound is inclusive, and each upper bound is exclusive.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct StatementQuery {
    /// The lowest height.
    pub from_height: Option<Height>,
    /// The lowest height to exclude.
    pub before_height: Option<Height>,
    /// The earliest time.
    pub from_time_ms: Option<UnixMs>,
    /// The earliest time to exclude.
    pub before_time_ms: Option<UnixMs>,
    /// Default: oldest first.
    pub order: Order,
    /// The size of a page: 1 to 1,000. Default: 100.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

impl Client {
    /// A page of the debits and credits of `account`. One of the nodes must keep the account index.
    pub async fn list_account_payments(
        &self,
        account: AccountKey,
        query: &StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        let query = serde_urlencoded::to_string(query).expect("each field is a scalar");
        self.get_json(&format!("/v1/accounts/{account}/payments?{query}")).await
    }
}
