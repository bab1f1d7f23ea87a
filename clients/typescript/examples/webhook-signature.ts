// The headers of a delivery. The signature is the HMAC-SHA-256 of "ID.TIMESTAMP.BODY", in base64.

import { createHmac, timingSafeEqual } from "node:crypto";
import type { IncomingHttpHeaders } from "node:http";

/** A recorded delivery cannot be replayed after this time. */
const MAX_AGE_S = 300;

function computeSignature(secret: string, id: string, timestamp: string, body: string): string {
  return `v1,${createHmac("sha256", secret).update(`${id}.${timestamp}.${body}`).digest("base64")}`;
}

export function signDelivery(secret: string, id: string, body: string, timeMs = Date.now()) {
  const timestamp = `${Math.floor(timeMs / 1_000)}`;
  return {
    "webhook-id": id,
    "webhook-timestamp": timestamp,
    "webhook-signature": computeSignature(secret, id, timestamp, body),
  };
}

/** For the receiver. `body` must be the request's text, before any parsing. */
export function verifyDelivery(
  secret: string,
  headers: IncomingHttpHeaders,
  body: string,
): boolean {
  const [id, timestamp] = [`${headers["webhook-id"]}`, `${headers["webhook-timestamp"]}`];
  const expected = Buffer.from(computeSignature(secret, id, timestamp, body));
  const actual = Buffer.from(`${headers["webhook-signature"]}`);
  const isRecent = Math.abs(Date.now() / 1_000 - Number(timestamp)) <= MAX_AGE_S;
  return isRecent && actual.length === expected.length && timingSafeEqual(actual, expected);
}
