// The client's errors. Only the status `expired` or `declined` proves that a payment will never
// move money; no error does.

import type { Decline, DeclineCode, Hex, LaneProgress } from "./types.js";

/** A request failed, after all retries. */
export class NodeError extends Error {
  override readonly name = "NodeError";

  /**
   * `code` is an error code of the API, `unreachable`, `no_response` or `wrong_chain`. `retryAfterS` is
   * the time for which a state limit refuses the payment, if that outlasts the next block. `decline`
   * says why the ledger would decline it.
   */
  constructor(
    readonly node: string,
    readonly code: string,
    detail: string,
    readonly retryAfterS?: number,
    readonly decline?: Partial<Decline>,
  ) {
    super(`${node}: ${code}: ${detail}`);
  }
}

/** Every request of this call was refused or never sent. Earlier calls are not covered. */
export class NotAcceptedError extends Error {
  override readonly name = "NotAcceptedError";

  constructor(override readonly cause: NodeError) {
    super(`the payment was not accepted: ${cause.message}`);
  }
}

/** A node may hold the payment, or have finalized it. Settle the same payment again. */
export class UndecidedError extends Error {
  override readonly name = "UndecidedError";

  constructor(
    readonly id: Hex,
    override readonly cause: NodeError,
  ) {
    super(
      `payment ${id} may still be finalized, or already is, so do not sign a replacement: ${cause.message}`,
    );
  }
}

/** A lane writer has stopped. After any code, it is safe to write the same lane again. */
export class LaneError extends Error {
  override readonly name = "LaneError";

  /**
   * - `mismatch`: the lane has applied operations that are no prefix of the writer's, and may include
   *   any of them.
   * - `rejected`: those after `progress` have not applied, and nothing that was sent can still apply.
   *   `operationIndex` is the writer's operation that is the cause, if a single one is.
   * - `undecided`: any of them may have applied, or may still.
   *
   * Only `rejected` has `progress`, since only then does the lane show how many have applied.
   */
  constructor(
    readonly code: "mismatch" | "rejected" | "undecided",
    message: string,
    readonly progress?: LaneProgress,
    readonly declineCode?: DeclineCode,
    readonly operationIndex?: number,
  ) {
    super(message);
  }
}

/** A node's finalized chain lacks a block that the follower has delivered. */
export class ForkError extends Error {
  override readonly name = "ForkError";

  constructor(
    readonly node: string,
    readonly height: number,
    readonly deliveredRoot: Hex,
  ) {
    super(
      `the finalized chain has forked: ${node} has another block at height ${height} than the delivered ${deliveredRoot}; release nothing until the books are reconciled`,
    );
  }
}

/** A receipt does not show that money moved. With the code `declined`, it shows that none did. */
export class ReceiptError extends Error {
  override readonly name = "ReceiptError";

  constructor(
    readonly code: "invalid_receipt" | "declined",
    detail: string,
  ) {
    super(`the receipt is no proof of payment: ${detail}`);
  }
}
