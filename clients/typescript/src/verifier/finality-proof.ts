// Checks a finality proof against a validator set: rule R4 of docs/protocol.md, and the signatures.

import { pippenger } from "@noble/curves/abstract/curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeInteger, normalizeKey, parseHex, parseInteger } from "../hex.js";
import type { Certificate, Checkpoint, Hex, PartialCertificate, Vote } from "../types.js";
import { hashParts } from "./hashes.js";
import type { PublicKey, ValidatorSet } from "./validator-set.js";

const SIGNATURE_DOMAIN = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/** The upper 32 bits of a round are its epoch. */
const ROUNDS_PER_EPOCH = 2n ** 32n;
const NO_QUORUM = "finality_proof has no finalizing vote by two thirds of stake";
const INVALID_SIGNATURE = "finality_proof has an invalid signature";
/** A piece with an invalid raw signature passes with a probability of 2^-64. */
const WEIGHT_BYTES = 8;
const bls = bls12_381.shortSignatures;

type Signature = typeof bls12_381.G1.Point.BASE;

export function getRoundEpoch(round: number): number {
  return Number(parseInteger("round", round) / ROUNDS_PER_EPOCH);
}

/** Whether the vote has the form of rule R1 or R2, within one epoch. */
function isVoteWellFormed({ source, target }: Vote): boolean {
  const [sourceRound, targetRound] = [
    parseInteger("round", source.round),
    parseInteger("round", target.round),
  ];
  if (sourceRound % 2n !== 0n || sourceRound / ROUNDS_PER_EPOCH !== targetRound / ROUNDS_PER_EPOCH)
    return false;
  if (targetRound % 2n === 0n) return sourceRound < targetRound;
  const isSameBlock = normalizeKey("root", source.root) === normalizeKey("root", target.root);
  return targetRound === sourceRound + 1n && isSameBlock;
}

/** Whether the target of a well-formed vote is the source's confirm round, or the next vote round. */
function isFinalizing({ source, target }: Vote): boolean {
  return parseInteger("round", target.round) <= parseInteger("round", source.round) + 2n;
}

function formatCheckpoint({ round, root }: Checkpoint): string {
  return `${parseInteger("round", round)}/${normalizeKey("root", root)}`;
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
export function hashVote(chainId: Hex, vote: Vote): Signature {
  return bls.hash(computeSigningRoot(chainId, vote), SIGNATURE_DOMAIN);
}

function listSigners(partial: PartialCertificate): number[] {
  return [...hexToBytes(partial.signers)].flatMap((byte, byteIndex) =>
    [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => byte & (1 << bit)).map((bit) => 8 * byteIndex + bit),
  );
}

/** The limits on pieces and entries of docs/protocol.md, which bound the work of a verification. */
function checkLimits({ pieces }: Certificate, { validatorCount, hostCount }: ValidatorSet): void {
  const entryCount = pieces.reduce(
    (count, { evidence }) =>
      count + ("proof" in evidence ? evidence.proof.repeats : evidence.raw).length,
    0,
  );
  for (const [unit, count, limit] of [
    ["pieces", pieces.length, 32 + 2 * hostCount + Math.floor(validatorCount / 256)],
    ["raw signatures and repeats", entryCount, 2 * validatorCount],
  ] as const) {
    if (count > limit)
      throw new RangeError(`finality_proof has ${count} ${unit}, expected at most ${limit}`);
  }
}

function isPieceWellFormed(piece: PartialCertificate, validatorCount: number): boolean {
  const { evidence, signers: signersHex, vote } = piece;
  if (signersHex.length % 16 !== 0 || signersHex.length > 16 * Math.ceil(validatorCount / 64))
    return false;
  const signers = listSigners(piece);
  if (!isVoteWellFormed(vote) || signers.some((signer) => signer >= validatorCount)) return false;
  if (!("proof" in evidence)) return true;
  const signerSet = new Set(signers);
  return evidence.proof.repeats.every(
    ({ validator, extra_count }, index, repeats) =>
      extra_count >>> 0 === extra_count &&
      signerSet.has(validator) &&
      validator > (repeats[index - 1]?.validator ?? -1),
  );
}

/** Pieces may have different sources, so only a quorum for one of them shows what is finalized. */
function findFinalizedSource(proof: Certificate, validators: ValidatorSet): Checkpoint {
  const [allSigners, targets] = [new Set<number>(), new Set<string>()];
  const groups = new Map<string, { source: Checkpoint; signers: Set<number> }>();
  for (const [index, piece] of proof.pieces.entries()) {
    const { source, target } = piece.vote;
    const signers = isPieceWellFormed(piece, validators.validatorCount) ? listSigners(piece) : [];
    targets.add(formatCheckpoint(target));
    if (targets.size > 1 || signers.every((signer) => allSigners.has(signer)))
      throw new Error(
        `${NO_QUORUM}: piece ${index} is malformed, has another target than piece 0, or adds no signer`,
      );
    const group = groups.get(formatCheckpoint(source)) ?? { source, signers: new Set() };
    if (isFinalizing(piece.vote)) groups.set(formatCheckpoint(source), group);
    for (const signer of signers) {
      allSigners.add(signer);
      group.signers.add(signer);
    }
  }
  const finalized = [...groups.values()].find(({ signers }) => validators.isQuorum(signers));
  if (!finalized) throw new Error(NO_QUORUM);
  return finalized.source;
}

/** Refuses points outside the subgroup, and the point at infinity. */
function decodeSignature(text: Hex): Signature {
  const signature = bls12_381.G1.Point.fromBytes(parseHex("signature", text, 48));
  if (signature.is0()) throw new Error(INVALID_SIGNATURE);
  return signature;
}

/**
 * One signature and key that match only if the evidence is valid for each signer. Raw signatures get
 * random weights, so neither invalid signatures nor opposite keys cancel.
 */
async function combineEvidence(
  partial: PartialCertificate,
  validators: ValidatorSet,
): Promise<[Signature, PublicKey]> {
  const [{ evidence }, keys] = [partial, await validators.getKeys(listSigners(partial))];
  if ("proof" in evidence) {
    for (const { validator, extra_count } of evidence.proof.repeats)
      keys.push(validators.getKey(validator).multiplyUnsafe(BigInt(extra_count)));
    return [decodeSignature(evidence.proof.signature), keys.reduce((sum, key) => sum.add(key))];
  }
  if (evidence.raw.length !== keys.length)
    throw new Error(`${INVALID_SIGNATURE} count, expected ${keys.length}`);
  const weights = keys.map(() => 1n + bytesToNumberBE(randomBytes(WEIGHT_BYTES)));
  return [
    pippenger(bls12_381.G1.Point, evidence.raw.map(decodeSignature), weights),
    pippenger(bls12_381.G2.Point, keys, weights),
  ];
}

async function checkSignature(
  partial: PartialCertificate,
  chainId: Hex,
  validators: ValidatorSet,
): Promise<void> {
  const [signature, key] = await combineEvidence(partial, validators);
  if (!bls.verify(signature, hashVote(chainId, partial.vote), key))
    throw new Error(INVALID_SIGNATURE);
}

/** Returns the checkpoint that `validators` have finalized with `proof`, or throws. */
export async function verifyFinalityProof(
  proof: Certificate,
  chainId: Hex,
  validators: ValidatorSet,
): Promise<Checkpoint> {
  checkLimits(proof, validators);
  const { round, root } = findFinalizedSource(proof, validators);
  for (const piece of proof.pieces) await checkSignature(piece, chainId, validators);
  return { round: Number(round), root: normalizeKey("root", root) };
}
