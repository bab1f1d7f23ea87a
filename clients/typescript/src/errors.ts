// The client's errors. Only the status `expired` or `declined` proves that a payment will never
// move money; no error does.

import type { Hex } from "./types.js";

/** A request failed, after all retries. */
export class NodeError extends Error {
  override readonly name = "NodeError";

  /** `code` is an error code of the API, `unreachable`, `no_response` or `wrong_chain`. */
  constructor(
    readonly node: string,
    readonly code: string,
    detail: string,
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

/** A node may hold the payment. Submit the same payment again, or wait for its status. */
export class UndecidedError extends Error {
  override readonly name = "UndecidedError";

  constructor(
    readonly id: Hex,
    override readonly cause: NodeError,
  ) {
    super(`payment ${id} may still be finalized, so do not sign a replacement: ${cause.message}`);
  }
}
