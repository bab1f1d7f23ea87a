// The API's JSON bodies, with their wire names. docs/api.md describes each field.

/** Bytes as lower-case hex. */
export type Hex = string;
/** An unsigned 64-bit integer in decimal. Convert it with `BigInt`, never with `Number`. */
export type Decimal = string;

export interface Transfer {
  recipient: Hex;
  amount: bigint;
  /** The invoice number: 16 bytes. Default: random. */
  reference?: Hex;
}

export interface PaymentBody {
  sender: Hex;
  recipient: Hex;
  amount: Decimal;
  expiry_slot: number;
  reference: Hex;
}

export interface Payment extends PaymentBody {
  signature: Hex;
}

/** Store it, as JSON for example, before the first submission. */
export interface SignedPayment {
  id: Hex;
  payment: Payment;
}

type Outcome = { status: "finalized" } | { status: "declined"; reason: "insufficient_funds" };
type Inclusion = { slot: number; height: number; block_root: Hex };
type PaymentKey = { id: Hex; expiry_slot: number };

/** Only `finalized` means that the money moved. */
export type TerminalStatus = PaymentKey & ((Outcome & Inclusion) | { status: "expired" });
export type PaymentStatus =
  TerminalStatus | (PaymentKey & ({ status: "pending" } | { status: "unknown" }));
export type BlockPayment = PaymentBody & { id: Hex } & Outcome;

export interface Block {
  height: number;
  slot: number;
  root: Hex;
  parent_root: Hex;
  proposer: number;
  payment_count: number;
  /** The payments to the followed recipient, `declined` ones included. */
  payments: BlockPayment[];
}

export interface NodeStatus {
  chain_id: Hex;
  current_slot: number;
  slot_duration_ms: number;
  clock_offset_ms: number;
  sync_state: "ready" | "recovering" | "syncing";
  head: { slot: number; height: number; root: Hex };
  finalized: { checkpoint_slot: number; slot: number; height: number; root: Hex };
}

/** It proves nothing until `verifyReceipt` accepts it. */
export interface Receipt extends SignedPayment {
  version: number;
  chain_id: Hex;
  outcome: "paid" | "insufficient_funds";
  payment_index: number;
  merkle_branch: Hex[];
  headers: unknown[];
  finality_proof: unknown;
}
