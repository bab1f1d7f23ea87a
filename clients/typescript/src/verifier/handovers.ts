// Derives each epoch's validator set from the previous one and a handover proof.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeInteger, parseHex, parseInteger } from "../hex.js";
import type { Change, Genesis, Handover, Hex, NodeSignature, Validator } from "../types.js";
import { getRoundEpoch, verifyFinalityProof } from "./finality-proof.js";
import { checkHash, computeBlockRoot, hashParts, verifyBranch } from "./hashes.js";
import { verifyIdentitySignature } from "./identity-signature.js";
import { ValidatorSet } from "./validator-set.js";

interface Member {
  identity: Hex;
  operator_key: Hex;
}

/** The nodes and validators of one epoch. */
export interface EpochSet {
  epoch: number;
  /** By node index. */
  members: Map<number, Member>;
  entries: Validator[];
  validators: ValidatorSet;
}

export function createGenesisSet(genesis: Genesis): EpochSet {
  const members = genesis.nodes.map(({ identity }) => ({ identity, operator_key: identity }));
  const entries = genesis.validators.map((entry) => ({ ...entry }));
  return {
    epoch: 0,
    members: new Map(members.entries()),
    entries,
    validators: new ValidatorSet(entries),
  };
}

function encodeList<T>(items: T[], encodeItem: (item: T) => Uint8Array[]): Uint8Array[] {
  return [encodeInteger("length", items.length, 4), ...items.flatMap(encodeItem)];
}

function encodeName(name: string): Uint8Array[] {
  const bytes = utf8ToBytes(name);
  return [encodeInteger("length", bytes.length, 4), bytes];
}

function computeChangeId(change: Change): Uint8Array {
  return hashParts([
    utf8ToBytes("slotfin/change/v1"),
    parseHex("chain_id", change.chain_id, 32),
    encodeInteger("epoch", change.epoch, 4),
    encodeInteger("expiry_slot", change.expiry_slot, 8),
    ...encodeList(change.removed_nodes, (node) => [encodeInteger("removed_nodes", node, 4)]),
    ...encodeList(change.nodes, (update) => [
      encodeInteger("node", update.node, 4),
      ...encodeName(update.name),
      parseHex("identity", update.identity, 32),
      parseHex("operator_key", update.operator_key, 32),
      ...encodeList(update.validators, (validator) => [
        parseHex("public_key", validator.public_key, 96),
        parseHex("proof_of_possession", validator.proof_of_possession, 48),
        encodeInteger("stake", validator.stake, 8),
      ]),
    ]),
    ...encodeList(change.parameters, ({ name, value }) => [
      ...encodeName(name),
      encodeInteger("value", value, 8),
    ]),
  ]);
}

function applyChange(current: EpochSet, change: Change): EpochSet {
  // The id is the same for an index in a string, so the set must be too.
  const updates = change.nodes.map((update) => ({ ...update, node: Number(update.node) }));
  const replacedNodes = new Set([
    ...change.removed_nodes.map(Number),
    ...updates.map(({ node }) => node),
  ]);
  const members = new Map([...current.members].filter(([node]) => !replacedNodes.has(node)));
  for (const { node, identity, operator_key } of updates)
    members.set(node, { identity, operator_key });
  const entries = [
    ...current.entries.filter(({ node }) => !replacedNodes.has(node)),
    ...updates.flatMap(({ node, validators }) => validators.map((entry) => ({ ...entry, node }))),
  ].sort((left, right) => left.node - right.node);
  return { epoch: current.epoch + 1, members, entries, validators: new ValidatorSet(entries) };
}

/** Verifies `signatures`, and returns three times their stake minus twice the total of `set`. */
function computeQuorumMargin(
  signatures: NodeSignature[],
  digest: Uint8Array,
  set: EpochSet,
  keyName: keyof Member,
): bigint {
  for (const { node, signature } of signatures) {
    const key = set.members.get(node)?.[keyName];
    if (
      !key ||
      !verifyIdentitySignature(
        parseHex("signature", signature, 64),
        digest,
        parseHex(keyName, key, 32),
      )
    )
      throw new Error(`the signature by the ${keyName} of node ${node} is invalid`);
  }
  const signers = new Set(signatures.map(({ node }) => node));
  return set.entries.reduce(
    (margin, { node, stake }) =>
      margin + (signers.has(node) ? 1n : -2n) * parseInteger("stake", stake),
    0n,
  );
}

/**
 * Returns the set that follows `current`, or throws. The form of the change and its proofs of
 * possession are not checked, because the validators of `current` finalize only a valid change.
 */
export async function verifyHandover(
  handover: Handover,
  current: EpochSet,
  chainId: Hex,
): Promise<EpochSet> {
  const [{ change, approvals, acceptances }, header] = [handover.change, handover.header];
  checkHash("chain_id", change.chain_id, chainId);
  const id = computeChangeId(change);
  const leaf = hashParts([Uint8Array.of(2), id]);
  if (!verifyBranch(leaf, header.payment_count - 1, handover.merkle_branch, header))
    throw new Error("merkle_branch does not make the change the last leaf under payments_root");
  const next = applyChange(current, change);
  const computeDigest = (kind: string) => hashParts([utf8ToBytes(`slotfin/change-${kind}/v1`), id]);
  if (computeQuorumMargin(approvals, computeDigest("approval"), current, "operator_key") < 0n)
    throw new Error("the approvals hold less than two thirds of stake");
  if (computeQuorumMargin(acceptances, computeDigest("acceptance"), next, "identity") <= 0n)
    throw new Error("the acceptances hold at most two thirds of the new stake");
  // Only the old set, and only a proof of this very header, can end the epoch.
  const { round, root } = await verifyFinalityProof(
    handover.finality_proof,
    chainId,
    current.validators,
  );
  if (getRoundEpoch(round) !== current.epoch)
    throw new Error(`finality_proof is of epoch ${getRoundEpoch(round)}`);
  checkHash("the block of finality_proof", root, computeBlockRoot(header));
  return next;
}
