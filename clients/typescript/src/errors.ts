// The client's errors. Only the status `expired` or `declined` proves that a payment will never
// move money; no error does.

import type { Hex } from "./types.js";

/** A request failed, after all retries. */
export class NodeError extends Error {
  override readonly name = "NodeError";

  /**
   * `code` is an error code of the API, `unreachable`, `no_response` or `wrong_chain`. `retryAfterS` is
   * the time for which a state limit refuses the payment, if that outlasts the next block.
   */
  constructor(
    readonly node: string,
    readonly code: string,
    detail: string,
    readonly retryAfterS?: number,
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
