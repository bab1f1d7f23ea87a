// Payment URIs, by which a merchant tells a wallet what to pay, in a link or a QR code.

import { bytesToHex } from "@noble/hashes/utils.js";
import { checkPublicKeys } from "#platform";
import { formatAddress, parseAccount } from "./account.js";
import { normalizeKey, parseAmount, parseHex } from "./hex.js";
import type { Account, Hex } from "./types.js";

const MAX_URI_LENGTH = 1_024;

export interface PaymentUri {
  recipient: Account;
  /** If it is absent, the payer chooses. */
  amount?: bigint;
  reference?: Hex;
  /** The only chain on which a wallet may pay. Pass it to the `Client`. */
  chainId?: Hex;
}

const normalizeReference = (text: Hex) => bytesToHex(parseHex("reference", text, 16));

/** `slotfin:ADDRESS?amount=1250&reference=HEX&chain_id=HEX` */
export function formatPaymentUri({ recipient, amount, reference, chainId }: PaymentUri): string {
  const query = new URLSearchParams();
  if (amount !== undefined) query.set("amount", `${parseAmount("amount", amount)}`);
  if (reference !== undefined) query.set("reference", normalizeReference(reference));
  if (chainId !== undefined) query.set("chain_id", normalizeKey("chainId", chainId));
  return `slotfin:${formatAddress(recipient)}${`${query}` && `?${query}`}`;
}

/** @throws {RangeError} also for an unknown or repeated parameter. */
export function parsePaymentUri(text: string): PaymentUri {
  if (text.length > MAX_URI_LENGTH)
    throw new RangeError(
      `the URI has ${text.length} characters, expected at most ${MAX_URI_LENGTH}`,
    );
  // The alphanumeric mode of a QR code has only upper case. A recipient in hex has no checksum.
  const [, address, query = ""] =
    /^slotfin:(slotfin[^?]*)(?:\?(.*))?$/s.exec(text.trim().toLowerCase()) ?? [];
  if (!address) throw new RangeError('expected "slotfin:" and an address (slotfin1...)');
  const key = parseAccount("the address", address);
  if (!checkPublicKeys([key])[0])
    throw new RangeError("the address is not a valid Ed25519 public key");
  const [uri, names] = [{ recipient: bytesToHex(key) } as PaymentUri, new Set<string>()];
  for (const parameter of query.split("&").filter(Boolean)) {
    const [, name = "", value = ""] = /^([^=]*)=?(.*)$/s.exec(parameter) ?? [];
    if (names.has(name)) throw new RangeError(`${name} is repeated`);
    names.add(name);
    if (name === "amount") uri.amount = parseAmount(name, value);
    else if (name === "reference") uri.reference = normalizeReference(value);
    else if (name === "chain_id") uri.chainId = normalizeKey(name, value);
    else throw new RangeError(`${JSON.stringify(name)} is not amount, reference or chain_id`);
  }
  return uri;
}
