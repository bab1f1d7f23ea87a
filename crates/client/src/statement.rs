//! Reads an account's statement page by page.

use std::time::{Duration, SystemTime};

use slotfin_types::{
    AccountKey, Height, Reference, UnixMs,
    api::StatusResponse,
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
    /// Only the payments with this reference. Any page may then be empty.
    pub reference: Option<Reference>,
    /// Default: oldest first.
    pub order: Order,
    /// The size of a page: 1 to 1,000. Default: 100.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

impl StatementQuery {
    /// An upper bound whose last block another node may have finalized by `time_ms`.
    fn describe_passed_bound(&self, status: &StatusResponse, time_ms: UnixMs) -> Option<String> {
        // The first page has fixed the end of a descending statement.
        if self.order == Order::Descending && self.cursor.is_some() {
            return None;
        }
        let slot = time_ms.saturating_sub(status.genesis_time_ms) / status.slot_duration_ms.max(1);
        let highest_height = status.finalized.height + slot.saturating_sub(status.finalized.slot.0);
        match (self.before_time_ms, self.before_height) {
            (Some(bound), _) if bound <= time_ms => Some(format!("before_time_ms {bound}")),
            (_, Some(bound)) if bound <= highest_height + 1 => {
                Some(format!("before_height {bound}"))
            }
            _ => None,
        }
    }
}

impl Client {
    /// A page of the debits and credits of `account`. One of the nodes must keep the account index.
    /// If an upper bound has passed by this machine's clock, the page is never open-ended.
    pub async fn list_account_payments(
        &self,
        account: AccountKey,
        query: &StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as UnixMs;
        let parameters = serde_urlencoded::to_string(query).expect("each field is a scalar");
        let path = &format!("/v1/accounts/{account}/payments?{parameters}");
        self.try_nodes(|node| async move {
            let page: StatementResponse = node.endpoint.get_json(path, Duration::ZERO).await?;
            let status = self.fetch_checked_status(node).await?;
            match query.describe_passed_bound(&status, time_ms).filter(|_| page.is_open_ended) {
                None => Ok(page),
                Some(bound) => Err(node.endpoint.create_error(format!(
                    "{bound} has passed by this machine's clock, but not by the node's, so payments \
                     above height {} would be missing; correct the clock, or repeat the request later",
                    page.height
                ))),
            }
        }).await
    }
}
