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

/** Any `threshold` of `keys` act for an account. */
export interface SignerSet {
  keys: Hex[];
  threshold: number;
}

type OperationWith<Amount> =
  | { type: "transfer"; recipient: Account; amount: Amount; reference: Hex }
  | ({ type: "set_signers" } & SignerSet)
  | { type: "mint" | "burn"; amount: Amount; reference: Hex }
  | { type: "set_frozen"; account: Account; is_frozen: boolean }
  | { type: "seize"; account: Account; amount: Amount; reference: Hex };

/** One step of a transaction, in its JSON form. */
export type Operation = OperationWith<Decimal>;
/** An operation whose accounts may be addresses. */
export type OperationInput = OperationWith<bigint | Decimal>;

export interface TransactionBody {
  sender: Hex;
  expiry_slot: number;
  lane: Hex;
  lane_count: number;
  lane_digest: Hex;
  operations: Operation[];
}

export interface UnsignedTransaction extends TransactionBody {
  signers: Hex[];
}

export interface Transaction extends TransactionBody {
  signatures: { key: Hex; signature: Hex }[];
}

/** Store it before the first submission, unless it has a lane. */
export interface SignedTransaction {
  id: Hex;
  transaction: Transaction;
}

/** A lane after `count` operations. An outbox stores it with its last confirmed row. */
export interface LanePosition {
  lane: Hex;
  count: number;
  digest: Hex;
}

export interface LaneRecord {
  count: number;
  digest: Hex;
  last_transaction_id: Hex | null;
  height: number;
}

/** As of `height`, the first `appliedCount` operations have applied, whoever sent them. */
export interface LaneProgress {
  appliedCount: number;
  /** The transaction that applied the last of them. Its receipt proves all of them. */
  lastTransactionId: Hex | null;
  height: number;
}

export interface AccountState {
  balance: bigint;
  is_frozen: boolean;
  /** By default, the account's own key. */
  signers: SignerSet;
  height: number;
}

export interface Supply {
  supply: bigint;
  issuer: Hex | null;
  compliance: Hex | null;
  height: number;
}

export type DeclineCode =
  "insufficient_funds" | "frozen" | "unauthorized" | "lane_conflict" | "supply_overflow";

export interface Decline {
  decline_code: DeclineCode;
  /** The operation of a transaction that is the cause, if a single one is. */
  operation_index?: number;
}

/** A row of a transaction has both, and a plain payment has neither. */
export interface RowOrigin {
  kind?: "transfer" | "mint" | "burn" | "seize";
  transaction_id?: Hex;
}

type Outcome =
  { status: "finalized" } | ({ status: "declined"; reason?: "insufficient_funds" } & Decline);
type Inclusion = {
  slot: number;
  height: number;
  block_root: Hex;
  /** Absent for the id of a transaction. */
  payment?: Omit<PaymentBody, "expiry_slot"> & RowOrigin;
};
type PaymentKey = { id: Hex; expiry_slot: number };

/** Only `finalized` means that the money moved. */
export type TerminalStatus = PaymentKey & ((Outcome & Inclusion) | { status: "expired" });
export type PaymentStatus =
  TerminalStatus | (PaymentKey & ({ status: "pending" } | { status: "unknown" }));
export type BlockPayment = PaymentBody & { id: Hex } & RowOrigin & Outcome;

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
  outcome: "paid" | DeclineCode;
  operation_index?: number;
  /** In the receipt of a transaction's id. */
  transaction?: UnsignedTransaction;
  payment_index: number;
  merkle_branch: Hex[];
  headers: BlockHeader[];
  finality_proof: Certificate;
  /** The handovers that lead to the epoch of `finality_proof`; absent in epoch 0. */
  handovers?: Handover[];
}
