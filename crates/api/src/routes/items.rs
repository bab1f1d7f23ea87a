//! Parses the payments and the transactions of a request.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use slotfin_types::{
    AccountKey, DeclineCode, Hash, LaneId, Payment, SignedTransaction, Transaction,
    api::{ErrorCode, ErrorDetail, MAX_REQUEST_ENTRIES},
};

use crate::{ApiError, ApiResult};

/// The fields that a malformed transaction may still have.
#[derive(Deserialize)]
struct LanePosition {
    sender: AccountKey,
    lane: LaneId,
    #[serde(default)]
    lane_count: u64,
}

/// The payments or transactions of a request.
#[derive(Default)]
pub(super) struct Items {
    /// Those of the well-formed items.
    pub(super) entries: Vec<Payment>,
    /// For each item, its part of `entries`.
    pub(super) ranges: Vec<ApiResult<Range<usize>>>,
}

impl Items {
    pub(super) fn from_payments(
        payments: impl IntoIterator<Item = ApiResult<Payment>, IntoIter: ExactSizeIterator>,
    ) -> Self {
        let payments = payments.into_iter();
        let count = payments.len();
        let mut items =
            Self { entries: Vec::with_capacity(count), ranges: Vec::with_capacity(count) };
        payments.for_each(|payment| items.push_item(payment.map(|payment| [payment])));
        items
    }

    /// The pool never sees a malformed transaction, so its successors in its lane are refused here.
    pub(super) fn from_transactions(chain_id: &Hash, texts: &[&RawValue]) -> ApiResult<Self> {
        let (mut items, mut lane_gaps) = (Self::default(), BTreeMap::new());
        for text in texts {
            let item = parse_transaction(text);
            if item.is_err()
                && let Ok(LanePosition { sender, lane, lane_count }) =
                    serde_json::from_str(text.get())
                && lane != LaneId::NONE
            {
                lane_gaps.entry((sender, lane)).or_insert(lane_count);
            }
            items.push_item(item.and_then(|signed| {
                let Transaction { sender, lane, lane_count, .. } = signed.transaction;
                match lane_gaps.get(&(sender, lane)) {
                    Some(gap_count) if *gap_count < lane_count => return Err(create_gap_refusal()),
                    Some(gap_count) if *gap_count == lane_count => {
                        _ = lane_gaps.remove(&(sender, lane))
                    }
                    _ => {}
                }
                Ok(signed.encode_entries(chain_id))
            }));
            if items.entries.len() > MAX_REQUEST_ENTRIES {
                let message = format!("body has more than {MAX_REQUEST_ENTRIES} entries");
                return Err(ApiError::new(ErrorCode::TooLarge, message));
            }
        }
        Ok(items)
    }

    fn push_item(&mut self, item: ApiResult<impl AsRef<[Payment]>>) {
        self.ranges.push(item.map(|entries| {
            let start = self.entries.len();
            self.entries.extend_from_slice(entries.as_ref());
            start..self.entries.len()
        }));
    }
}

pub(super) fn parse_payment(item: &RawValue) -> ApiResult<Payment> {
    let payment: Payment = parse_object("payment", item)?;
    // Such a signature is never valid, and would give the payment the id of another's transaction.
    if payment.is_transaction_entry() {
        let message = "signature is not a canonical Ed25519 signature".to_owned();
        return Err(ApiError::new(ErrorCode::BadSignature, message));
    }
    Ok(payment)
}

fn parse_transaction(item: &RawValue) -> ApiResult<SignedTransaction> {
    let signed = parse_object::<SignedTransaction>("transaction", item)?;
    (signed.check_structure().map(|()| signed))
        .map_err(|error| ApiError::new(ErrorCode::Malformed, error.to_string()))
}

fn create_gap_refusal() -> ApiError {
    let message = "an earlier transaction of this lane in the same request is malformed".to_owned();
    let detail = ErrorDetail::new(ErrorCode::WouldDecline, message);
    ErrorDetail { decline_code: Some(DeclineCode::LaneConflict), ..detail }.into()
}

fn parse_object<T: DeserializeOwned>(name: &str, item: &RawValue) -> ApiResult<T> {
    let json = item.get();
    let refuse = |message| ApiError::new(ErrorCode::Malformed, message);
    if !json.starts_with('{') {
        return Err(refuse(format!("{name} is {json:.80}, expected a JSON object")));
    }
    // Tracking the field's name allocates for each field, so only a failed parse repeats with it.
    serde_json::from_str(json)
        .or_else(|_| {
            serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(json))
        })
        .map_err(|cause| refuse(cause.to_string()))
}
