//! The effect of a payment or a transaction in its block.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The effect of a payment or a transaction. All entries of a transaction have the same outcome.
/// An argument is the index of the first operation that could not apply, which is below 64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "OutcomeFields", try_from = "OutcomeFields")]
pub enum Outcome {
    /// The money moved, and every operation applied.
    Paid,
    /// The balance of a payment's sender was below the amount.
    InsufficientFunds,
    /// The sender, or the recipient of a payment, is frozen.
    Frozen,
    /// The signers may not act for the sender, or the sender may not use an operation.
    Unauthorized,
    /// `lane_count` or `lane_digest` differs from the lane's record.
    LaneConflict,
    /// The operation's amount exceeded the balance that it debits.
    OperationUnderfunded(u8),
    /// The operation credits or debits a frozen account.
    OperationFrozen(u8),
    /// The operation would raise the supply above 2^64 - 1.
    SupplyOverflow(u8),
}

/// Why a payment or a transaction was declined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeclineCode {
    /// A balance was below an amount.
    InsufficientFunds,
    /// A party is frozen.
    Frozen,
    /// The signers may not act for the sender, or the sender may not use an operation.
    Unauthorized,
    /// The lane was at another position.
    LaneConflict,
    /// The supply would exceed 2^64 - 1.
    SupplyOverflow,
}

impl std::fmt::Display for DeclineCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The low bits of an outcome byte hold the index of an operation.
const INDEX_MASK: u8 = 0x3f;

impl Outcome {
    /// The encoding in blocks and leaves.
    #[inline]
    pub fn to_byte(self) -> u8 {
        match self {
            Self::Paid => 0,
            Self::InsufficientFunds => 1,
            Self::Frozen => 2,
            Self::Unauthorized => 3,
            Self::LaneConflict => 4,
            Self::OperationUnderfunded(index) => 0x40 | index & INDEX_MASK,
            Self::OperationFrozen(index) => 0x80 | index & INDEX_MASK,
            Self::SupplyOverflow(index) => 0xc0 | index & INDEX_MASK,
        }
    }

    /// The inverse of [`Self::to_byte`].
    #[inline]
    pub fn from_byte(byte: u8) -> Option<Self> {
        Some(match byte {
            0 => Self::Paid,
            1 => Self::InsufficientFunds,
            2 => Self::Frozen,
            3 => Self::Unauthorized,
            4 => Self::LaneConflict,
            5..0x40 => return None,
            0x40..0x80 => Self::OperationUnderfunded(byte & INDEX_MASK),
            0x80..0xc0 => Self::OperationFrozen(byte & INDEX_MASK),
            0xc0.. => Self::SupplyOverflow(byte & INDEX_MASK),
        })
    }

    /// `None` for [`Self::Paid`].
    pub fn get_decline_code(self) -> Option<DeclineCode> {
        Some(match self {
            Self::Paid => return None,
            Self::InsufficientFunds | Self::OperationUnderfunded(_) => {
                DeclineCode::InsufficientFunds
            }
            Self::Frozen | Self::OperationFrozen(_) => DeclineCode::Frozen,
            Self::Unauthorized => DeclineCode::Unauthorized,
            Self::LaneConflict => DeclineCode::LaneConflict,
            Self::SupplyOverflow(_) => DeclineCode::SupplyOverflow,
        })
    }

    /// The index of the operation that caused the decline, if a single one did.
    pub fn get_operation_index(self) -> Option<u8> {
        match self {
            Self::OperationUnderfunded(index)
            | Self::OperationFrozen(index)
            | Self::SupplyOverflow(index) => Some(index),
            _ => None,
        }
    }

    /// The outcome with these results of [`Self::get_decline_code`] and
    /// [`Self::get_operation_index`], if there is one.
    pub fn from_decline(code: Option<DeclineCode>, operation_index: Option<u8>) -> Option<Self> {
        (0..=u8::MAX).filter_map(Self::from_byte).find(|outcome| {
            (outcome.get_decline_code(), outcome.get_operation_index()) == (code, operation_index)
        })
    }
}

impl ssz::Encode for Outcome {
    fn is_ssz_fixed_len() -> bool {
        true
    }

    fn ssz_fixed_len() -> usize {
        1
    }

    fn ssz_bytes_len(&self) -> usize {
        1
    }

    #[inline]
    fn ssz_append(&self, output: &mut Vec<u8>) {
        output.push(self.to_byte());
    }
}

impl ssz::Decode for Outcome {
    fn is_ssz_fixed_len() -> bool {
        true
    }

    fn ssz_fixed_len() -> usize {
        1
    }

    #[inline]
    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, ssz::DecodeError> {
        let byte = u8::from_ssz_bytes(bytes)?;
        Self::from_byte(byte).ok_or(ssz::DecodeError::UnionSelectorInvalid(byte))
    }
}

/// The effect of a payment or a transaction in its block.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = Outcome)]
enum OutcomeName {
    Paid,
    InsufficientFunds,
    Frozen,
    Unauthorized,
    LaneConflict,
    SupplyOverflow,
}

const DECLINE_NAMES: [(DeclineCode, OutcomeName); 5] = [
    (DeclineCode::InsufficientFunds, OutcomeName::InsufficientFunds),
    (DeclineCode::Frozen, OutcomeName::Frozen),
    (DeclineCode::Unauthorized, OutcomeName::Unauthorized),
    (DeclineCode::LaneConflict, OutcomeName::LaneConflict),
    (DeclineCode::SupplyOverflow, OutcomeName::SupplyOverflow),
];

/// The outcome in a receipt.
#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct OutcomeFields {
    /// Only `paid` means that the money moved.
    outcome: OutcomeName,
    /// The index of the operation that caused a transaction's decline, if a single one did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, maximum = 63)]
    operation_index: Option<u8>,
}

impl From<Outcome> for OutcomeFields {
    fn from(outcome: Outcome) -> Self {
        let pair = DECLINE_NAMES.iter().find(|pair| Some(pair.0) == outcome.get_decline_code());
        Self {
            outcome: pair.map_or(OutcomeName::Paid, |pair| pair.1),
            operation_index: outcome.get_operation_index(),
        }
    }
}

impl TryFrom<OutcomeFields> for Outcome {
    type Error = &'static str;

    fn try_from(fields: OutcomeFields) -> Result<Self, Self::Error> {
        let code = DECLINE_NAMES.iter().find(|pair| pair.1 == fields.outcome).map(|pair| pair.0);
        Self::from_decline(code, fields.operation_index)
            .ok_or("operation_index does not fit outcome")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_outcome_round_trips_as_a_byte_and_as_json() {
        let outcomes = (0..=u8::MAX).filter_map(|byte| Some((byte, Outcome::from_byte(byte)?)));
        assert_eq!(outcomes.clone().count(), 5 + 3 * 64);
        for (byte, outcome) in outcomes {
            assert_eq!(outcome.to_byte(), byte);
            let json = serde_json::to_string(&outcome).unwrap();
            assert_eq!(serde_json::from_str::<Outcome>(&json).unwrap(), outcome);
        }
        let json = r#"{"outcome":"paid","operation_index":0}"#;
        assert!(serde_json::from_str::<Outcome>(json).is_err());
    }
}
