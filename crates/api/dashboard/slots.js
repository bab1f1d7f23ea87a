// Corrects the slot records of a node that was paused or cut off. It has no record of some slots, and
// its times for others tell when it caught up, not how long a step took.

import { isVoterInSlot } from "./validators.js";

const MAX_RECORD_COUNT = 64;
const TIME_FIELDS = /** @type {const} */ ([
  "validated_ms",
  "voted_ms",
  "justified_ms",
  "confirmed_ms",
  "root_ms",
  "finalized_ms",
]);

/** @param {number} slot @returns {SlotRecord} */
function createEmptyRecord(slot) {
  return {
    slot,
    proposer: null,
    payment_count: 0,
    validated_ms: null,
    voted_ms: null,
    justified_ms: null,
    justified_on: null,
    confirmed_ms: null,
    root_ms: null,
    finalized_ms: null,
  };
}

/** @param {NodeStatus} status @param {SlotRecord} record @returns {SlotRecord} */
function removeLateTimes(status, record) {
  const slotMs = status.slot_duration_ms;
  const firstStepMs = Math.min(record.validated_ms ?? Infinity, record.voted_ms ?? Infinity);
  const isMissed = isVoterInSlot(status, record.slot) && firstStepMs > slotMs;
  // The next slot's vote may still finalize a slot in which the node took part.
  const maxTimeMs = isMissed ? slotMs : 2 * slotMs;
  const result = { ...record, proposer: isMissed ? null : record.proposer };
  for (const field of TIME_FIELDS) if ((record[field] ?? 0) > maxTimeMs) result[field] = null;
  return result;
}

/** One record for each slot from the first to the last. @param {NodeStatus} status @param {SlotRecord[]} records */
export function normalizeRecords(status, records) {
  if (records.length === 0) return [];
  const recordsBySlot = new Map(records.map((record) => [record.slot, record]));
  const lastSlot = records[records.length - 1].slot;
  const firstSlot = Math.max(records[0].slot, lastSlot + 1 - MAX_RECORD_COUNT);
  return Array.from({ length: lastSlot + 1 - firstSlot }, (_, index) => {
    const record = recordsBySlot.get(firstSlot + index);
    return record ? removeLateTimes(status, record) : createEmptyRecord(firstSlot + index);
  });
}
