// Reserves loopback ports as `slotfin devnet` does: a UDP socket with the same number excludes
// other launchers until the process ends.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:net";

const MAX_ATTEMPT_COUNT = 100;
/** That of testing/testkit/src/cluster/ports.rs, whose tests compare the two. */
const RESERVATION_IP = "239.255.0.1";

async function reservePort(port: number): Promise<void> {
  await once(createSocket("udp4").unref().bind(port, RESERVATION_IP), "listening");
  const server = createServer().listen(port, "127.0.0.1");
  await once(server, "listening");
  await once(server.close(), "close");
}

/** Returns the first of `count` consecutive free ports below the ephemeral range. */
export async function reservePorts(count: number): Promise<number> {
  for (let attempt = 1; ; attempt++) {
    const firstPort = randomInt(12_000, 16_384 - count);
    try {
      for (let offset = 0; offset < count; offset++) await reservePort(firstPort + offset);
      return firstPort;
    } catch (error) {
      if (attempt === MAX_ATTEMPT_COUNT) throw error;
    }
  }
}
