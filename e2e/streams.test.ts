// Tabs and native peers share one connection per group to a provider that pushes its versions.
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { SignerSet } from '../js/src/index.ts';
import { launchChromium } from './harness/browser.ts';
import { assertSafety, waitForLinks, waitForStatus } from './harness/checks.ts';
import { CLI_PATH, startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import type { Peer } from './harness/peers.ts';
import { startProcess } from './harness/process.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';
import type { SourceDocument } from './page/types.ts';

const PERIOD_MS = 500;
/** Hermes signs whole seconds. */
const MAX_INTERVAL_MS = 1500;
const MAX_TAKEOVER_MS = 3000;

interface StreamProvider {
  /** One source for each of the provider's formats. */
  sources: SourceDocument[];
  countStreams(): Promise<{ opened: number; open: number }>;
  injectFault(query: string): Promise<void>;
}

async function startStreamProvider(context: TestContext): Promise<StreamProvider> {
  const scenarioPath = join(createTemporaryDirectory(), 'scenario.yaml');
  const interval = { min: `${PERIOD_MS}ms`, max: `${PERIOD_MS}ms` };
  writeFileSync(scenarioPath, JSON.stringify({ feeds: { groups: [{ name: 'events', count: 4, timing: 'stream', batch_limit: 4, interval }] } }));
  const [url = ''] = await startProcess(context, CLI_PATH, ['provider', scenarioPath, '--listen', '127.0.0.1:0', '--readable']).waitForOutput(/^http:\S+/);
  const getJson = async <T>(path: string): Promise<T> => (await (await fetch(url + path)).json()) as T;
  const publicKey = Buffer.from((await getJson<{ public_key: string }>('/catalog')).public_key, 'base64').toString('hex');
  const signers = await getJson<Record<'pyth-hermes' | 'pyth-pro-ed25519', SignerSet>>('/signers?generation=0');
  const socketUrl = url.replace('http', 'ws');
  const common = { kind: 'http', scope: 'public', feed: '{id}', parameters: { id: '1' }, batch: { parameter: 'id', limit: 4, allowedPattern: '[0-9]' } } as const;
  const time = { path: 'data.time', format: 'unixMs' } as const;
  return {
    sources: [
      {
        ...common, key: 'events', trust: { publicKey }, url: `${url}/stream?ids={id}`, stream: {},
        response: { version: '{id}.version', content: '{id}.content', encoding: 'base64', publishedAt: '{id}.published_at', asOf: '{id}.as_of', signature: '{id}.signature', unchanged: '{id}.unchanged' },
      },
      {
        ...common, key: 'hyperliquid', trust: 'trustPeers', url: `${socketUrl}/hyperliquid/ws`, response: { content: 'data.levels', version: time, publishedAt: time },
        stream: {
          subscribe: { method: 'subscribe', subscription: { type: 'l2Book', coin: '{id}' } }, match: { channel: 'l2Book', 'data.coin': '{id}' },
          ping: { send: { method: 'ping' } }, heartbeat: { channel: 'pong' },
        },
      },
      { kind: 'oracle', scheme: 'pyth-hermes', key: 'hermes', scope: 'public', url, stream: true, signers: signers['pyth-hermes'], id: '7'.padStart(64, '0'), pollIntervalMs: 1000 },
      {
        kind: 'oracle', scheme: 'pyth-pro-ed25519', key: 'pro', scope: 'public', url: socketUrl, stream: true, signers: signers['pyth-pro-ed25519'], id: '7',
        pollIntervalMs: 1000, headers: { Authorization: 'Bearer SECRET' },
      },
    ],
    countStreams: async () => {
      const { opened, open } = (await getJson<{ streams: { opened: number; open: string[] | null } }>('/stats')).streams;
      return { opened, open: open?.length ?? 0 };
    },
    injectFault: async (query) => assert.equal((await fetch(`${url}/control/stream?${query}`, { method: 'POST' })).status, 204),
  };
}

/** Waits until every peer shows a live version of each key that was published after now, and returns when each peer first showed each. */
async function waitForNewVersions(peers: Peer[], keys: string[]): Promise<number[]> {
  const startTime = Date.now();
  const delaysMs: number[] = [];
  for (const peer of peers) {
    for (const key of keys) {
      const first = await waitUntil(`${peer.name} shows a new live version of ${key}`, async () => {
        const states = (await peer.listStates()).filter((state) => state.key === key);
        const found = states.find(({ status, publishedAt = 0 }) => status === 'live' && publishedAt > startTime);
        // Without a message, assert parses this file, which blocks for over a minute.
        assert.ok(found, `the last state is ${JSON.stringify(states.at(-1))}`);
        return found;
      });
      delaysMs.push(first.time - startTime);
    }
  }
  return delaysMs.sort((a, b) => a - b);
}

function waitForOpenCount(provider: StreamProvider, count: number): Promise<boolean> {
  return waitUntil(`${count} connections are open`, async () => {
    assert.equal((await provider.countStreams()).open, count);
    return true;
  });
}

/** Returns the peer whose own connection has delivered its last version of `key`. */
function findHolder(peers: Peer[], key: string): Promise<Peer> {
  return waitUntil(`a peer holds the connection of ${key}`, async () => {
    const states = await Promise.all(peers.map((peer) => peer.getState(key)));
    return peers[states.findIndex((state) => state?.status === 'live' && state.origin === 'provider')];
  });
}

async function killHolder(context: TestContext, deployment: Deployment, holder: Peer, key: string): Promise<void> {
  await holder.killProcess();
  const delaysMs = await waitForNewVersions(deployment.listRunningPeers(), [key]);
  context.diagnostic(`after the end of ${holder.name}, the peers showed the next version of ${key} in ${delaysMs.join(', ')} ms`);
  assert.ok((delaysMs[delaysMs.length >> 1] ?? Infinity) < MAX_TAKEOVER_MS, delaysMs.join());
}

test('tabs and native peers share one connection per group', async (context) => {
  const [provider, tracker] = await Promise.all([startStreamProvider(context), startTracker(context)]);
  const deployment = await Deployment.start(context, tracker.url, provider.sources);
  const { keys } = deployment;
  const browsers = await Promise.all([0, 1, 2].map(() => launchChromium(context)));
  // The tabs start first, so that they hold the first connections.
  await waitForLinks(await Promise.all(browsers.map((browser) => deployment.openTab(browser))));
  await waitForNewVersions(deployment.listRunningPeers(), keys);
  deployment.startNativePeers(4);
  await waitForLinks(deployment.listRunningPeers());

  await context.test('one connection per group stays open, and a malformed or oversized message does not end it', async () => {
    await waitForNewVersions(deployment.listRunningPeers(), keys);
    await waitForOpenCount(provider, keys.length);
    const before = await provider.countStreams();
    await provider.injectFault('fault=malformed');
    await provider.injectFault('fault=oversized');
    await sleep(6000);
    await waitForNewVersions(deployment.listRunningPeers(), keys);
    assert.deepEqual(await provider.countStreams(), before);
  });

  await context.test('a killed holder costs under 3 s', async (subtest) => {
    for (const key of ['events', 'hyperliquid']) {
      await killHolder(subtest, deployment, await findHolder(deployment.listRunningPeers(), key), key);
      await sleep(5000);
      await waitForOpenCount(provider, keys.length);
    }
  });

  await context.test('a silent socket is replaced, and a backlog is stale', async () => {
    const { opened } = await provider.countStreams();
    await provider.injectFault('fault=silent');
    await waitUntil('each connection is replaced', async () => (await provider.countStreams()).opened >= opened + keys.length);
    await waitForNewVersions(deployment.listRunningPeers(), keys);
    await provider.injectFault('fault=backlog&delay=8s&for=10s');
    for (const peer of deployment.listRunningPeers()) await waitForStatus(peer, 'events', 'stale');
    await waitForNewVersions(deployment.listRunningPeers(), keys);
    await waitForOpenCount(provider, keys.length);
  });

  await context.test('no stale value was live', () => assertSafety(deployment.listRunningPeers(), MAX_INTERVAL_MS));
});

test('a killed native holder costs under 3 s', async (context) => {
  const [provider, tracker, browser] = await Promise.all([startStreamProvider(context), startTracker(context), launchChromium(context)]);
  const deployment = await Deployment.start(context, tracker.url, provider.sources.slice(0, 2));
  const { keys } = deployment;
  const natives = deployment.startNativePeers(4);
  await waitForLinks(natives);
  await waitForNewVersions(natives, keys);
  await deployment.openTab(browser);
  await waitForLinks(deployment.listRunningPeers());
  await waitForNewVersions(deployment.listRunningPeers(), keys);
  await waitForOpenCount(provider, keys.length);
  await killHolder(context, deployment, await findHolder(natives, 'hyperliquid'), 'hyperliquid');
  await waitForOpenCount(provider, keys.length);
  await assertSafety(deployment.listRunningPeers(), MAX_INTERVAL_MS);
});

test('a tab reads every format in direct and shadow mode, and closes its connections', async (context) => {
  const [provider, tracker, browser] = await Promise.all([startStreamProvider(context), startTracker(context), launchChromium(context)]);
  const deployment = await Deployment.start(context, tracker.url, provider.sources);
  for (const [mode, connectionCount] of [['direct', 1], ['shadow', 2]] as const) {
    const tab = await deployment.openTab(browser, { options: { mode } });
    await waitForNewVersions([tab], deployment.keys);
    await waitForOpenCount(provider, connectionCount * deployment.keys.length);
    await provider.injectFault('fault=close');
    await waitForNewVersions([tab], deployment.keys);
    await assertSafety([tab], MAX_INTERVAL_MS);
    await tab.page.evaluate(() => probe.mesh.close());
    await waitForOpenCount(provider, 0);
  }
});
