//! The JSON form of a signed transaction, which pairs each signer with its signature.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa::openapi::{RefOr, Schema};

use super::{LaneId, Operation, SignedTransaction, Transaction};
use crate::{AccountKey, Hash, PaymentSignature};

/// A signer with its signature.
#[derive(Serialize, Deserialize, ToSchema)]
struct KeySignature {
    /// The signer.
    key: AccountKey,
    /// Its signature over the transaction's message, which lists all signers in ascending order.
    signature: PaymentSignature,
}

/// Operations that apply atomically, with their signatures.
#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct SignedFields {
    /// The account for which the signers act.
    sender: AccountKey,
    /// The last slot whose block may hold the transaction.
    #[schema(format = Int64, maximum = 4294967295u64)]
    expiry_slot: u32,
    /// The lane; zeros or absent for none.
    #[serde(default)]
    lane: LaneId,
    /// The lane's `count` at which the transaction applies.
    #[serde(default)]
    lane_count: u64,
    /// The lane's `digest` at which the transaction applies.
    #[serde(default)]
    lane_digest: Hash,
    /// All of these apply, in order, or none does.
    operations: Vec<Operation>,
    /// One for each signer, in any order.
    signatures: Vec<KeySignature>,
}

impl From<SignedTransaction> for SignedFields {
    fn from(SignedTransaction { transaction, signatures }: SignedTransaction) -> Self {
        let Transaction { sender, expiry_slot, lane, lane_count, lane_digest, signers, operations } =
            transaction;
        let pairs = signers.into_iter().zip(signatures);
        let signatures = pairs.map(|(key, signature)| KeySignature { key, signature }).collect();
        Self { sender, expiry_slot, lane, lane_count, lane_digest, operations, signatures }
    }
}

impl From<SignedFields> for SignedTransaction {
    fn from(mut fields: SignedFields) -> Self {
        fields.signatures.sort_by_key(|pair| pair.key);
        let SignedFields { sender, expiry_slot, lane, lane_count, lane_digest, operations, .. } =
            fields;
        let (signers, signatures) =
            fields.signatures.iter().map(|pair| (pair.key, pair.signature)).unzip();
        let transaction =
            Transaction { sender, expiry_slot, lane, lane_count, lane_digest, signers, operations };
        Self { transaction, signatures }
    }
}

impl utoipa::PartialSchema for SignedTransaction {
    fn schema() -> RefOr<Schema> {
        SignedFields::schema()
    }
}

impl ToSchema for SignedTransaction {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        SignedFields::schemas(schemas);
    }
}
