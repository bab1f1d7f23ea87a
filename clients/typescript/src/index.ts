// The client for wallets and merchants. Read `Client` first; docs/clients.md is its manual.

export { Client, type FollowOptions } from "./client.js";
export { NodeError, NotAcceptedError, UndecidedError } from "./errors.js";
export type { ClientOptions } from "./node-pool.js";
export { type VerifiedPayment, verifyReceipt } from "./receipts.js";
export type * from "./types.js";
export { Wallet } from "./wallet.js";
