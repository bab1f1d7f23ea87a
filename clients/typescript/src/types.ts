// The API's JSON bodies, with their wire names. docs/api.md describes each field.

/** Bytes as lower-case hex. */
export type Hex = string;
/** An account as 64 hex digits, or as an address (`slotfin1...`). */
export type Account = string;
/** An unsigned 64-bit integer in decimal. Convert it with `BigInt`, never with `Number`. */
export type Decimal = string;

export interface Transfer {
  recipient: Account;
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
  /** All payments, or those to the followed recipient, `declined` ones included. */
  payments: BlockPayment[];
}

export type StatementEntry = BlockPayment & {
  direction: "debit" | "credit" | "both";
  height: number;
  slot: number;
  /** The start of the block's slot, in Unix milliseconds. */
  time_ms: number;
};

export interface StatementEnd {
  /** The statement is complete as of this height. */
  height: number;
  /** Whether a block above `height` may be within the bounds. */
  is_open_ended: boolean;
}

export interface StatementPage extends StatementEnd {
  payments: StatementEntry[];
  next_cursor: string | null;
}

export interface NodeStatus {
  chain_id: Hex;
  genesis_time_ms: number;
  time_ms: number;
  current_slot: number;
  slot_duration_ms: number;
  clock_offset_ms: number;
  sync_state: "ready" | "recovering" | "syncing";
  is_stale: boolean;
  diagnosis?: { code: string; message: string } | null;
  first_retained_height: number;
  /** Present while the node fetches blocks, including older ones. */
  sync_progress?: {
    stage: string;
    completed_count: number;
    total_count: number;
    missing_heights?: { first: number; last: number }[];
  } | null;
  head: { slot: number; height: number; root: Hex };
  finalized: { checkpoint_slot: number; slot: number; height: number; root: Hex };
}

export interface BlockHeader {
  slot: number;
  height: number;
  parent_root: Hex;
  proposer: number;
  payment_count: number;
  payments_root: Hex;
  parent_state_root: Hex;
}

export interface Checkpoint {
  round: number;
  root: Hex;
}

export interface Vote {
  source: Checkpoint;
  target: Checkpoint;
}

export interface Proof {
  depth: number;
  signature: Hex;
  repeats: { validator: number; extra_count: number }[];
}

export interface PartialCertificate {
  vote: Vote;
  signers: Hex;
  evidence: { raw: Hex[] } | { proof: Proof };
}

export interface Certificate {
  pieces: PartialCertificate[];
}

export interface Validator {
  public_key: Hex;
  proof_of_possession: Hex;
  stake: Decimal;
  node: number;
}

/** The content of `genesis.json`. */
export interface Genesis {
  format_version: number;
  protocol_version?: number;
  genesis_time_ms: number;
  slot_duration_ms?: number;
  prover_profile: string;
  max_block_payments: number;
  max_accounts?: number;
  max_new_accounts_per_slot?: number;
  max_unexpired_ids?: number;
  account_count: number;
  accounts_hash: Hex;
  nodes: { name: string; identity: Hex }[];
  validators: Validator[];
}

/** The difference between the validator sets of `epoch` and of the next epoch. */
export interface Change {
  chain_id: Hex;
  epoch: number;
  expiry_slot: number;
  removed_nodes: number[];
  nodes: {
    node: number;
    name: string;
    identity: Hex;
    operator_key: Hex;
    validators: Omit<Validator, "node">[];
  }[];
  parameters: { name: string; value: Decimal }[];
}

export interface NodeSignature {
  node: number;
  signature: Hex;
}

/** The proof that an epoch's validators finalized a change. */
export interface Handover {
  change: { change: Change; approvals: NodeSignature[]; acceptances: NodeSignature[] };
  merkle_branch: Hex[];
  header: BlockHeader;
  finality_proof: Certificate;
}

/** It proves nothing until `verifyReceipt` accepts it. */
export interface Receipt extends SignedPayment {
  version: number;
  chain_id: Hex;
  outcome: "paid" | "insufficient_funds";
  payment_index: number;
  merkle_branch: Hex[];
  headers: BlockHeader[];
  finality_proof: Certificate;
  /** The handovers that lead to the epoch of `finality_proof`; absent in epoch 0. */
  handovers?: Handover[];
}
