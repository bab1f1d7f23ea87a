// Writes an account's key as its address: bech32m (BIP 350) with the prefix "slotfin".

const PREFIX = "slotfin";
const ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATOR = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
const CHECKSUM_CONSTANT = 0x2bc830a3;

/** The `count` groups of 5 bits of `value`, highest first. @param {bigint} value @param {number} count */
function splitIntoGroups(value, count) {
  return [...value.toString(32).padStart(count, "0")].map((digit) => Number.parseInt(digit, 32));
}

/** @param {number} checksum @param {number} group */
function updateChecksum(checksum, group) {
  return GENERATOR.reduce(
    (result, term, index) => ((checksum >> (25 + index)) & 1 ? result ^ term : result),
    ((checksum & 0x1ffffff) << 5) ^ group,
  );
}

/** @param {string} key 64 hex digits. */
export function formatAddress(key) {
  const codes = [...PREFIX].map((character) => character.charCodeAt(0));
  const prefix = [...codes.map((code) => code >> 5), 0, ...codes.map((code) => code & 31)];
  const data = splitIntoGroups(BigInt(`0x${key}`) << 4n, 52);
  const remainder = [...prefix, ...data, 0, 0, 0, 0, 0, 0].reduce(updateChecksum, 1);
  const groups = [...data, ...splitIntoGroups(BigInt(remainder ^ CHECKSUM_CONSTANT), 6)];
  return `${PREFIX}1${groups.map((group) => ALPHABET[group]).join("")}`;
}
