// A JSON file that a crash leaves in its old or in its new version. It stands for a database.

import {
  closeSync,
  fsyncSync,
  openSync,
  readFileSync,
  renameSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { join } from "node:path";

function syncPath(path: string): void {
  const descriptor = openSync(path, "r");
  fsyncSync(descriptor);
  closeSync(descriptor);
}

/** Undefined only if `directory` exists and lacks the file. Every other failure throws. */
export function readOptionalFile(directory: string, name: string): string | undefined {
  try {
    return readFileSync(join(directory, name), "utf8");
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code !== "ENOENT") throw error;
    statSync(directory);
  }
}

export function loadState<State>(directory: string): State | undefined {
  const text = readOptionalFile(directory, "state.json");
  return text === undefined ? undefined : JSON.parse(text);
}

export function commitState(directory: string, state: unknown): void {
  const temporaryPath = join(directory, "state.json.tmp");
  writeFileSync(temporaryPath, JSON.stringify(state, null, 2));
  syncPath(temporaryPath);
  renameSync(temporaryPath, join(directory, "state.json"));
  syncPath(directory);
}
