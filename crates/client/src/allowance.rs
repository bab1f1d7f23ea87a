//! Checks planned payments against the sender's allowance of new accounts.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use slotfin_types::{
    AccountKey,
    api::{AllowanceRequest, AllowanceResponse, MAX_BATCH_PAYMENTS},
};

use crate::{Client, ClientError};

const MAX_CONCURRENT_QUERIES: usize = 4;

impl Client {
    /// How many of `recipients` have no account, which are frozen, and how many accounts `sender` may
    /// create, before and after it has paid `total`. There may be any number of recipients.
    pub async fn query_allowance(
        &self,
        sender: AccountKey,
        recipients: impl IntoIterator<Item = AccountKey>,
        total: u64,
    ) -> Result<AllowanceResponse, ClientError> {
        let path = &format!("/v1/accounts/{sender}/allowance");
        let send_query = async |recipients: &[AccountKey]| {
            let request = &AllowanceRequest { recipients: recipients.to_vec(), total };
            let query = self.try_nodes(|node| async move {
                let response: AllowanceResponse =
                    node.endpoint.post_json(path, request, Duration::ZERO).await?;
                self.fetch_checked_status(node).await.map(|_| response)
            });
            query.await
        };
        let recipients = Vec::from_iter(BTreeSet::from_iter(recipients));
        let mut chunks = recipients.chunks(MAX_BATCH_PAYMENTS);
        let first = send_query(chunks.next().unwrap_or_default()).await?;
        let responses = stream::iter(chunks).map(send_query).buffered(MAX_CONCURRENT_QUERIES);
        let add_counts = async |sum: AllowanceResponse, next: AllowanceResponse| {
            let new_account_count = sum.new_account_count.saturating_add(next.new_account_count);
            let mut frozen_recipients = sum.frozen_recipients;
            frozen_recipients.extend(&next.frozen_recipients);
            Ok(AllowanceResponse { new_account_count, frozen_recipients, ..next })
        };
        responses.try_fold(first, add_counts).await
    }
}
