// Files that real nodes wrote, and changed copies of them.

import { readFileSync } from "node:fs";

const FIXTURES = new URL("../../../../bin/slotfin/tests/fixtures/", import.meta.url);
export const readFixture = (name: string) =>
  JSON.parse(readFileSync(new URL(name, FIXTURES), "utf8"));

/** Yields `value` with one of its numbers or hex strings changed, for each of them. */
export function* listMutations(value: unknown, path = ""): Generator<[string, unknown]> {
  if (typeof value === "number") yield [path, value + 1];
  else if (typeof value === "string")
    yield [path, value.slice(0, -1) + (value.endsWith("1") ? "2" : "1")];
  else {
    for (const [key, child] of Object.entries(value as object)) {
      for (const [childPath, mutation] of listMutations(child, `${path}/${key}`))
        yield [childPath, Object.assign(structuredClone(value as object), { [key]: mutation })];
    }
  }
}
