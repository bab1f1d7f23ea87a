//! An account's statement: its payments in the order of the finalized chain, in pages.

use std::{fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    AccountKey, BlockHeader, Hash, Height, Outcome, Payment, PaymentSignature, Slot, UnixMs,
    api::BlockPayment,
};

/// A payment's position in the finalized chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// The block's height.
    pub height: Height,
    /// The payment's index in the block.
    pub index: u32,
}

impl From<Height> for Position {
    fn from(height: Height) -> Self {
        Self { height, index: 0 }
    }
}

/// The order of a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub enum Order {
    /// Oldest first.
    #[default]
    #[serde(rename = "asc")]
    Ascending,
    /// Newest first.
    #[serde(rename = "desc")]
    Descending,
}

impl FromStr for Order {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "asc" => Ok(Self::Ascending),
            "desc" => Ok(Self::Descending),
            _ => Err("expected asc or desc"),
        }
    }
}

/// A request for one page, as the account index receives it.
#[derive(Clone, Debug)]
pub struct PageRequest {
    /// The sender or recipient.
    pub account: AccountKey,
    /// The positions to search, none of them above the finalized tip.
    pub positions: Range<Position>,
    /// The end of `positions` at which the page starts.
    pub order: Order,
    /// The largest number of payments.
    pub limit: usize,
}

/// A payment with its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IncludedPayment {
    /// The block's header.
    pub header: BlockHeader,
    /// The payment's index in the block.
    pub index: u32,
    /// The payment.
    pub payment: Payment,
    /// The payment's effect.
    pub outcome: Outcome,
}

impl IncludedPayment {
    /// `None` unless the statement of `account` lists this.
    pub fn find_direction(&self, account: &AccountKey) -> Option<Direction> {
        match self.payment.list_parties(self.outcome).map(|party| party == Some(account)) {
            [true, true] => Some(Direction::Both),
            [true, false] => Some(Direction::Debit),
            [false, true] => Some(Direction::Credit),
            [false, false] => None,
        }
    }
}

impl Payment {
    /// The debited and the credited account, as far as their statements list this with `outcome`.
    #[inline]
    pub fn list_parties(&self, outcome: Outcome) -> [Option<&AccountKey>; 2] {
        [self.get_debited_account(), self.get_credited_account()]
            .map(|party| party.filter(|_| self.is_listed(outcome)))
    }
}

/// The answer to a [`PageRequest`]. No payment before its last one is omitted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Not empty, unless the page is the last.
    pub payments: Vec<IncludedPayment>,
    /// Whether the requested positions hold no further payment.
    pub is_last: bool,
}

/// The last payment of a page. The root keeps a statement from continuing on another chain.
#[derive(Clone, Copy, Debug)]
pub struct PageCursor {
    /// The payment's position.
    pub position: Position,
    /// The root of its block.
    pub block_root: Hash,
    /// The `height` of a descending statement's first page. Later pages search no newer block.
    pub first_page_height: Option<Height>,
}

impl fmt::Display for PageCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.position.height, self.position.index, self.block_root)?;
        self.first_page_height.map_or(Ok(()), |height| write!(formatter, "-{height}"))
    }
}

impl FromStr for PageCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut fields = text.splitn(4, '-');
        let mut parse_fields = || {
            let (height, index) =
                (Height(fields.next()?.parse().ok()?), fields.next()?.parse().ok()?);
            Some(Self {
                position: Position { height, index },
                block_root: fields.next()?.parse().ok()?,
                first_page_height: fields.next().map(str::parse).transpose().ok()?.map(Height),
            })
        };
        parse_fields().ok_or("expected the next_cursor of the previous page")
    }
}

/// How a payment relates to the account of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// The account is the sender.
    Debit,
    /// The account is the recipient.
    Credit,
    /// The account is both, so its balance is unchanged.
    Both,
}

/// A line of a statement. Only the status `finalized` means that money moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementEntry {
    /// The payment.
    #[serde(flatten)]
    pub payment: BlockPayment,
    /// Whether the account is the sender, the recipient or both.
    pub direction: Direction,
    /// The height of the payment's block.
    pub height: Height,
    /// The slot of that block.
    pub slot: Slot,
    /// The start of that slot, in Unix milliseconds.
    #[schema(value_type = u64)]
    pub time_ms: UnixMs,
    /// The signature in the block, which the id does not cover. Absent for a credit and for a row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub signature: Option<PaymentSignature>,
}

/// A page of a statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementResponse {
    /// The payments, `declined` ones included.
    pub payments: Vec<StatementEntry>,
    /// The `cursor` of the next page, valid at any node; null on the last page.
    pub next_cursor: Option<String>,
    /// The height of the node's finalized tip; with `order=desc`, at the first page. Later blocks
    /// were not searched.
    pub height: Height,
    /// Whether a block above `height` may be within the bounds.
    #[serde(default)]
    #[schema(required)]
    pub is_open_ended: bool,
}
