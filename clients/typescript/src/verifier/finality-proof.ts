// Checks a finality proof against a validator set: rule R4 of docs/protocol.md, and the signatures.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeInteger, normalizeKey, parseHex, parseInteger } from "../hex.js";
import type { Certificate, Checkpoint, Hex, PartialCertificate, Vote } from "../types.js";
import { hashParts } from "./hashes.js";
import type { ValidatorSet } from "./validator-set.js";

const SIGNATURE_DOMAIN = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/** The upper 32 bits of a round are its epoch. */
const ROUNDS_PER_EPOCH = 2n ** 32n;
const bls = bls12_381.shortSignatures;

export function getRoundEpoch(round: number): number {
  return Number(parseInteger("round", round) / ROUNDS_PER_EPOCH);
}

/** Whether the target is the source's confirm round, or the next vote round. */
function isFinalizing({ source, target }: Vote): boolean {
  const [sourceRound, targetRound] = [
    parseInteger("round", source.round),
    parseInteger("round", target.round),
  ];
  if (sourceRound % 2n !== 0n || sourceRound / ROUNDS_PER_EPOCH !== targetRound / ROUNDS_PER_EPOCH)
    return false;
  const isSameBlock = normalizeKey("root", source.root) === normalizeKey("root", target.root);
  return targetRound === sourceRound + 2n || (targetRound === sourceRound + 1n && isSameBlock);
}

function computeSigningRoot(chainId: Hex, { source, target }: Vote): Uint8Array {
  const slot = (parseInteger("round", target.round) % ROUNDS_PER_EPOCH) / 2n;
  return hashParts([
    utf8ToBytes("slotfin/vote/v1"),
    parseHex("chain_id", chainId, 32),
    encodeInteger("slot", slot, 8),
    parseHex("root", target.root, 32),
    ...[source, target].flatMap(({ round, root }) => [
      encodeInteger("round", round, 8),
      parseHex("root", root, 32),
    ]),
  ]);
}

/** The curve point that validators sign for `vote`. */
export function hashVote(chainId: Hex, vote: Vote): typeof bls12_381.G1.Point.BASE {
  return bls.hash(computeSigningRoot(chainId, vote), SIGNATURE_DOMAIN);
}

function listSigners(partial: PartialCertificate): number[] {
  return [...hexToBytes(partial.signers)].flatMap((byte, byteIndex) =>
    [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => byte & (1 << bit)).map((bit) => 8 * byteIndex + bit),
  );
}

async function checkSignature(
  partial: PartialCertificate,
  chainId: Hex,
  validators: ValidatorSet,
): Promise<void> {
  const { evidence } = partial;
  const signers = new Set(listSigners(partial));
  let keySum = await validators.sumKeys(signers);
  for (const { validator, extra_count } of "proof" in evidence ? evidence.proof.repeats : []) {
    if (extra_count >>> 0 !== extra_count || !signers.delete(validator))
      throw new RangeError(`finality_proof has an invalid repeat of validator ${validator}`);
    keySum = keySum.add(validators.getKey(validator).multiplyUnsafe(BigInt(extra_count)));
  }
  const signatures = "proof" in evidence ? [evidence.proof.signature] : evidence.raw;
  const signatureSum = bls.aggregateSignatures(
    signatures.map((text) => parseHex("signature", text, 48)),
  );
  if (!bls.verify(signatureSum, hashVote(chainId, partial.vote), keySum))
    throw new Error("finality_proof has an invalid signature");
}

/** Returns the checkpoint that `validators` have finalized with `proof`, or throws. */
export async function verifyFinalityProof(
  proof: Certificate,
  chainId: Hex,
  validators: ValidatorSet,
): Promise<Checkpoint> {
  const partialsByVote = new Map<string, PartialCertificate[]>();
  for (const partial of proof.pieces.filter(({ vote }) => isFinalizing(vote))) {
    const key = computeSigningRoot(chainId, partial.vote).join();
    partialsByVote.set(key, [...(partialsByVote.get(key) ?? []), partial]);
  }
  const partials = [...partialsByVote.values()].find((group) =>
    validators.isQuorum(new Set(group.flatMap(listSigners))),
  );
  if (!partials?.[0])
    throw new Error("finality_proof has no finalizing vote by two thirds of stake");
  for (const partial of partials) await checkSignature(partial, chainId, validators);
  const { round, root } = partials[0].vote.source;
  return { round: Number(round), root: normalizeKey("root", root) };
}
