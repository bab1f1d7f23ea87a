// The fields of the API's responses that the dashboard reads. Only the type checker uses this file.

type Severity = "healthy" | "warning" | "critical" | "inactive";

interface NodeStatus {
  chain_id: string;
  genesis_time_ms: number;
  slot_duration_ms: number;
  validator_count: number;
  node_count: number;
  prover_profile: string;
  time_ms: number;
  current_slot: number;
  sync_state: string;
  sync_progress: { stage: string; completed_count: number; total_count: number } | null;
  head: { slot: number; height: number; root: string };
  justified: { checkpoint_slot: number; root: string };
  finalized: { checkpoint_slot: number; slot: number; height: number; root: string };
  node_index: number | null;
  is_follower: boolean;
  retirement: { may_stop: boolean } | null;
  signing_blocker: string | null;
  diagnosis: { code: string; message: string } | null;
  live_stake: string;
  total_stake: string;
  clock_offset_ms: number;
  uplink: {
    measured_mbit_s: number | null;
    typical_mbit_s: number | null;
    is_slow: boolean;
    shedding: string;
  };
}

interface SlotRecord {
  slot: number;
  proposer: number | null;
  payment_count: number;
  validated_ms: number | null;
  voted_ms: number | null;
  justified_ms: number | null;
  justified_on: string | null;
  confirmed_ms: number | null;
  root_ms: number | null;
  finalized_ms: number | null;
}

interface Peer {
  node: number;
  name: string | null;
  former_name: string | null;
  stake: string;
  is_reachable: boolean;
  is_live: boolean;
  round_trip_ms: number;
  clock_offset_ms: number;
  finalized_round: number;
  job_time_percent: number;
  upload_mbit_s: number | null;
  has_slow_uplink: boolean;
}

interface ProvingJob {
  shape: { raw_votes: number; children: number; signers_in_children: number; depth: number };
  start_ms: number;
  end_ms: number;
}

interface PlanPosition extends ProvingJob {
  node: number;
  parent: number | null;
  is_top: boolean;
}

interface AggregationReport {
  slot: number;
  vote_plan: { positions: PlanPosition[] };
  confirm_plan: { positions: PlanPosition[] };
  recent_jobs: (ProvingJob & { slot: number; class: string })[];
  job_time_percent: number;
}

interface BlockHeader {
  slot: number;
  height: number;
  root: string;
  parent_root: string;
  proposer: number;
  payment_count: number;
}

interface PaymentStatus {
  id: string;
  status: string;
  expiry_slot: number;
  decline_code?: string;
  operation_index?: number;
  payment?: PaymentDetails;
  slot?: number;
  height?: number;
  block_root?: string;
}

interface PaymentDetails {
  sender: string;
  recipient: string;
  amount: string;
  reference: string;
  kind?: "transfer" | "mint" | "burn" | "seize";
  transaction_id?: string;
}

interface SignerSet {
  keys: string[];
  threshold: number;
}

interface Operation extends Partial<SignerSet> {
  type: string;
  amount?: string;
  recipient?: string;
  account?: string;
  is_frozen?: boolean;
}

interface Transaction {
  sender: string;
  lane: string;
  lane_count: number;
  operations: Operation[];
}

interface StatementEntry extends PaymentDetails {
  id: string;
  direction: "debit" | "credit" | "both";
  status: string;
  time_ms: number;
}

interface Account {
  address: string;
  balance: string;
  is_frozen: boolean;
  signers: SignerSet | null;
  height: number;
  /** Its recent payments, or why the node does not serve them. */
  payments: StatementEntry[] | Error;
}

interface Member {
  node: number;
  name: string;
  identity: string;
  operator_key: string;
  validator_count: number;
  stake: string;
}

interface SetSummary {
  epoch: number;
  validator_count: number;
  total_stake: string;
  parameters: Record<string, number | string>;
  nodes: Member[];
}

interface PendingChange {
  id: string;
  expiry_slot: number;
  is_accepted: boolean;
  next_set: SetSummary;
}

interface CompletedChange {
  id: string;
  height: number;
  slot: number;
  previous_set: SetSummary;
}

interface Validators {
  current_set: SetSummary;
  pending_change: PendingChange | null;
  last_change: CompletedChange | null;
}

interface Snapshot {
  status: NodeStatus;
  slots: SlotRecord[];
  peers: Peer[];
  aggregation: AggregationReport;
  /** The last finalized blocks, newest first. Empty while the node does not serve them. */
  blocks: BlockHeader[];
  /** Null while the node does not serve it. */
  supply: { supply: string; issuer: string | null; compliance: string | null } | null;
}

interface Diagnosis {
  severity: Severity;
  title: string;
  detail: string;
}
