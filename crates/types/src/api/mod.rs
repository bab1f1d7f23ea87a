//! The JSON bodies of the HTTP API, shared by the server and by Rust clients. Their doc comments
//! are the descriptions in `/openapi.json`.

mod allowance;
mod chain;
mod error;
mod health;
mod payment;
mod status;
mod sync;

pub use allowance::{AllowanceRequest, AllowanceResponse};
pub use chain::{
    AccountResponse, BlockPayment, BlockResponse, FINALIZED_BLOCK_EVENT, LaneResponse,
    SupplyResponse,
};
pub use error::{ErrorCode, ErrorDetail, ErrorResponse, UndecidedResponse};
pub use health::HealthError;
pub use payment::{
    BatchItem, DeclineReason, MAX_BATCH_PAYMENTS, MAX_REQUEST_ENTRIES, PaymentDetails,
    PaymentResponse, PaymentStatus, RowKind,
};
pub use status::{
    Diagnosis, FinalizedStatus, HeadStatus, HeightRange, JustifiedStatus, READY_SYNC_STATE,
    Retirement, StatusResponse, SyncProgress, UplinkStatus, VersionStatus,
};
pub use sync::{SyncClass, TIME_HEADER};
