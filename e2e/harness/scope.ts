import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';

/** The owner of started resources. The `TestContext` of node:test is a Scope. */
export interface Scope {
  after(release: () => unknown): void;
}

/** Creates a directory that is removed when the test process exits, after its users have ended. */
export function createTemporaryDirectory(): string {
  const directory = mkdtempSync(join(tmpdir(), 'fetchmesh-e2e-'));
  temporaryDirectories.push(directory);
  return directory;
}

const temporaryDirectories: string[] = [];
process.on('exit', () => {
  for (const directory of temporaryDirectories) rmSync(directory, { recursive: true, force: true, maxRetries: 3 });
});
