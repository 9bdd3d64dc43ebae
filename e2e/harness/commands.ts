import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';
import type { SourceDocument } from '../page/types.ts';
import { startProcess, type ManagedProcess } from './process.ts';
import { createTemporaryDirectory, type Scope } from './scope.ts';

export const REPOSITORY_ROOT: string = fileURLToPath(new URL('../..', import.meta.url));

/** Built by `make build`. */
export const CLI_PATH: string = join(REPOSITORY_ROOT, 'bin/fetchmesh');

export const MOCK_PERIOD_MS = 2000;
const MOCK_JITTER_MS = 50;
export const MOCK_MAX_INTERVAL_MS: number = MOCK_PERIOD_MS + MOCK_JITTER_MS;

export interface RunningCommand {
  url: string;
  process: ManagedProcess;
}

/** Starts `fetchmesh tracker`. */
export async function startTracker(scope: Scope, flags: string[] = []): Promise<RunningCommand> {
  const started = startProcess(scope, CLI_PATH, ['tracker', '--listen', '127.0.0.1:0', ...flags]);
  return { url: (await started.waitForOutput(/^ws:\S+/))[0], process: started };
}

/** The part of the mock provider's GET /stats that the tests read. */
export interface ProviderStats {
  requests: number;
  feeds: Record<string, { requests: number; version: number; versions: Record<string, number> }>;
}

export interface MockProvider extends RunningCommand {
  getStats(): Promise<ProviderStats>;
  /** Sends a POST to /control/`command`, such as `throttle?for=10s`. */
  sendControl(command: string): Promise<void>;
  /** Returns the source `mock/INDEX`, requested at `baseUrl`. */
  buildSource(index: number, baseUrl: string): SourceDocument;
}

/** Starts `fetchmesh provider` with four signed price feeds that change every MOCK_PERIOD_MS. */
export async function startMockProvider(scope: Scope): Promise<MockProvider> {
  const scenarioPath = join(createTemporaryDirectory(), 'scenario.yaml');
  const period = `${MOCK_PERIOD_MS}ms`;
  // The provider signs a group's name as the source key.
  const groups = [0, 1, 2, 3].map((index) => ({ name: `mock/${index}`, count: 1, interval: { min: period, max: period }, jitter: `${MOCK_JITTER_MS}ms` }));
  writeFileSync(scenarioPath, JSON.stringify({ feeds: { groups } }));
  const started = startProcess(scope, CLI_PATH, ['provider', scenarioPath, '--listen', '127.0.0.1:0', '--readable', '--opaque-throttle']);
  const [url] = await started.waitForOutput(/^http:\S+/);
  const catalog = (await (await fetch(`${url}/catalog`)).json()) as { public_key: string };
  return {
    url,
    process: started,
    getStats: async () => (await (await fetch(`${url}/stats`)).json()) as ProviderStats,
    async sendControl(command) {
      const response = await fetch(`${url}/control/${command}`, { method: 'POST' });
      if (!response.ok) throw new Error(`control ${command} failed: ${await response.text()}`);
    },
    buildSource: (index, baseUrl) => ({
      kind: 'http',
      key: `mock/${index}`,
      feed: String(index),
      provider: 'mock',
      scope: 'public',
      trust: { publicKey: Buffer.from(catalog.public_key, 'base64').toString('hex') },
      url: `${baseUrl}/feeds/${index}`,
      endpointGroup: `mock/${index}`,
      response: 'envelope',
      timing: { mode: 'declared', periodMs: MOCK_PERIOD_MS, jitterMs: MOCK_JITTER_MS },
    }),
  };
}
