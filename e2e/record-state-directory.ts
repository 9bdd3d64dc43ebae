// Usage: ./isolate.sh node --import tsx record-state-directory.ts PROGRAM OUTPUT_DIRECTORY
//
// Runs a release's `fetchmesh peer` until it has shown versions 501 to 505 of a public and a private source, kills it, and copies its state directory.
import { cpSync } from 'node:fs';
import { createServer } from 'node:http';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { waitForAgreement } from './harness/checks.ts';
import { startTracker } from './harness/commands.ts';
import { NativePeer } from './harness/peers.ts';
import { createTemporaryDirectory } from './harness/scope.ts';

/** The feeds' ids depend on it. */
const PORT = 8100;
const [programPath = '', outputDirectory = ''] = process.argv.slice(2);

test('record the state directory', async (context) => {
  let version = 501;
  const provider = createServer((_, response) => response.end(JSON.stringify({ v: version }))).listen(PORT, '127.0.0.1');
  context.after(() => provider.close());
  const common = { kind: 'http', trust: 'trustPeers', url: `http://127.0.0.1:${PORT}`, response: { version: 'v' }, timing: { mode: 'sampled', periodMs: 500 } } as const;
  const sources = (['public', 'private'] as const).map((scope) => ({ ...common, key: scope, scope }));
  const [directory, options] = [createTemporaryDirectory(), { namespace: 'test', trackers: [(await startTracker(context)).url] }];
  const peer = new NativePeer(context, 'peer', { options, sources }, { programPath, directory, fileKeys: { sources, feeds: sources.map(({ key }) => ({ source: key })) } });
  for (const next of [501, 502, 503, 504, 505]) {
    version = next;
    for (const { key } of sources) await waitForAgreement([peer], key, version);
  }
  // The last version is held after it has been shown.
  await sleep(1000);
  await peer.killProcess();
  cpSync(join(directory, 'state'), outputDirectory, { recursive: true });
});
