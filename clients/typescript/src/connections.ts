// Without TLS a browser has 6 connections to an origin, for all clients of a page. Requests that stay
// open take only some of them, and the waits and followers beyond those poll.

const MAX_OPEN_REQUESTS = { wait: 2, stream: 2 };

/** By kind and origin. */
const openRequestCounts = new Map<string, number>();

/** Returns the function that releases the connection; undefined if `kind` has reached its limit. */
export function reserveConnection(
  url: string,
  kind: keyof typeof MAX_OPEN_REQUESTS,
): (() => void) | undefined {
  if (!("location" in globalThis && url.startsWith("http:"))) return () => {};
  const key = `${kind} ${new URL(url).origin}`;
  const getCount = () => openRequestCounts.get(key) ?? 0;
  if (getCount() >= MAX_OPEN_REQUESTS[kind]) return undefined;
  openRequestCounts.set(key, getCount() + 1);
  return () => openRequestCounts.set(key, getCount() - 1);
}
