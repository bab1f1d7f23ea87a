// The client for wallets and merchants. Read `Client` first; docs/clients.md is its manual.

export { formatAddress, normalizeAccount } from "./account.js";
export {
  Client,
  type FollowOptions,
  type SettlementResult,
  type StatementOptions,
} from "./client.js";
export { ForkError, NodeError, NotAcceptedError, ReceiptError, UndecidedError } from "./errors.js";
export { type Cursor, getCursorAfter } from "./follower.js";
export type { ClientOptions } from "./node-pool.js";
export { formatPaymentUri, type PaymentUri, parsePaymentUri } from "./payment-uri.js";
export type * from "./types.js";
export { ReceiptVerifier, type VerifiedPayment, verifyReceipt } from "./verifier/receipts.js";
export { Wallet } from "./wallet.js";
