// Offline verification of receipts. Node.js has no BLS12-381, so this runs `slotfin receipt verify`.

import { execFile } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Hex, PaymentBody, Receipt } from "./types.js";

export interface VerifiedPayment extends Omit<PaymentBody, "expiry_slot"> {
  id: Hex;
  chain_id: Hex;
  height: number;
  slot: number;
}

/**
 * Resolves only if the receipt proves that money moved on the chain of `genesisFile`. The caller
 * must compare the recipient, amount and reference of the result with its order.
 */
export async function verifyReceipt(
  receipt: Receipt,
  genesisFile: string,
  slotfinBinary = "slotfin",
): Promise<VerifiedPayment> {
  const directory = await mkdtemp(join(tmpdir(), "slotfin-receipt-"));
  try {
    const file = join(directory, "receipt.json");
    await writeFile(file, JSON.stringify(receipt));
    const args = ["receipt", "verify", file, `--genesis=${genesisFile}`, "--json"];
    return JSON.parse((await promisify(execFile)(slotfinBinary, args)).stdout);
  } finally {
    await rm(directory, { recursive: true });
  }
}
