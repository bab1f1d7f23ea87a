// A JSON file that a crash leaves in its old or in its new version. It stands for a database.

import {
  closeSync,
  existsSync,
  fsyncSync,
  openSync,
  readFileSync,
  renameSync,
  writeFileSync,
} from "node:fs";
import { join } from "node:path";

function syncPath(path: string): void {
  const descriptor = openSync(path, "r");
  fsyncSync(descriptor);
  closeSync(descriptor);
}

export function loadState<State>(directory: string): State | undefined {
  const path = join(directory, "state.json");
  return existsSync(path) ? JSON.parse(readFileSync(path, "utf8")) : undefined;
}

export function commitState(directory: string, state: unknown): void {
  const temporaryPath = join(directory, "state.json.tmp");
  writeFileSync(temporaryPath, JSON.stringify(state, null, 2));
  syncPath(temporaryPath);
  renameSync(temporaryPath, join(directory, "state.json"));
  syncPath(directory);
}
