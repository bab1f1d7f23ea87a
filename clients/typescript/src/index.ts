// The client for wallets and merchants. Read `Client` first; docs/clients.md is its manual.

export { formatAddress, normalizeAccount } from "./account.js";
export {
  Client,
  type DraftOptions,
  type FollowOptions,
  type SettlementResult,
  type StatementOptions,
} from "./client.js";
export {
  ForkError,
  LaneError,
  NodeError,
  NotAcceptedError,
  ReceiptError,
  UndecidedError,
} from "./errors.js";
export { type Cursor, getCursorAfter } from "./follower.js";
export { Draft, type DraftFile, type DraftTerms } from "./lanes/draft.js";
export type { LaneOptions } from "./lanes/writer.js";
export type { ClientOptions } from "./node-pool.js";
export { formatPaymentUri, type PaymentUri, parsePaymentUri } from "./payment-uri.js";
export { advanceLane, deriveEntryId, getLaneStart } from "./transaction-format.js";
export { type LaneSigner, TransactionSigner } from "./transaction-signer.js";
export type * from "./types.js";
export {
  ReceiptVerifier,
  type VerifiedPayment,
  type VerifiedTransaction,
  verifyReceipt,
} from "./verifier/receipts.js";
export { Wallet } from "./wallet.js";
