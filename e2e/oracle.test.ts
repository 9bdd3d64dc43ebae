// Oracle proofs in real browsers, against the mock provider's own keys.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { join } from 'node:path';
import { test } from 'node:test';
import { promisify } from 'node:util';
import type { RemoteConfig, SignerSet } from '../js/src/index.ts';
import { launchChromium } from './harness/browser.ts';
import { assertSafety, waitForLinks, waitForSharedValue, waitForStatus } from './harness/checks.ts';
import { REPOSITORY_ROOT, startMockProvider, startTracker, type MockProvider } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import type { Peer, Tab } from './harness/peers.ts';
import { startProcess } from './harness/process.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';
import type { SourceDocument } from './page/types.ts';

const SCHEMES = ['pyth-hermes', 'pyth-pro-ed25519', 'pyth-pro-ecdsa'] as const;
const PERIOD_MS = 2000;
const FEED_NUMBER = 7;

type Scheme = (typeof SCHEMES)[number];
type OracleDocument = Extract<SourceDocument, { kind: 'oracle' }>;

const formatId = (scheme: string, number: number): string => (scheme === 'pyth-hermes' ? number.toString(16).padStart(64, '0') : String(number));

async function getSigners(provider: MockProvider, generation: number): Promise<Record<Scheme, SignerSet>> {
  return (await (await fetch(`${provider.url}/signers?generation=${generation}`)).json()) as Record<Scheme, SignerSet>;
}

async function buildSource(provider: MockProvider, scheme: Scheme, key: string = scheme): Promise<OracleDocument> {
  return { kind: 'oracle', scheme, key, scope: 'public', url: provider.url, signers: (await getSigners(provider, 0))[scheme], id: formatId(scheme, FEED_NUMBER) };
}

async function waitForNewPrices(peers: Peer[], keys: string[], delayMs: number): Promise<void> {
  const minimum = Date.now() + delayMs;
  for (const peer of peers) {
    for (const key of keys) {
      await waitUntil(`${peer.name} shows a new live price of ${key}`, async () => {
        const state = await peer.getState(key);
        assert.ok(state?.status === 'live' && (state.publishedAt ?? 0) > minimum, JSON.stringify(state));
        return true;
      });
    }
  }
}

/** Asserts that every value shown, live or not, is the provider's price of this feed at the value's time. */
async function assertTruePrices(peers: Peer[]): Promise<void> {
  for (const peer of peers) {
    for (const { key, content, publishedAt = 0 } of await peer.listStates()) {
      const price = String(FEED_NUMBER * 1e8 + ((publishedAt / 1000) % 1e6));
      if (content) assert.deepEqual(JSON.parse(content), { price, confidence: '5000', exponent: -8, publishTime: publishedAt }, `${peer.name} showed a wrong value of ${key}`);
    }
  }
  // A signed time is in whole seconds, and a sample is taken up to a second after it.
  await assertSafety(peers, PERIOD_MS + 1000);
}

async function hasLoadedCurve({ page }: Tab): Promise<boolean> {
  const findCurve = (): boolean => performance.getEntriesByType('resource').some(({ name }) => name.includes('secp256k1'));
  return (await Promise.all([page.evaluate(findCurve), ...page.workers().map((worker) => worker.evaluate(findCurve))])).includes(true);
}

test('a modified peer that forges, replays or swaps proofs gets no value shown, and the feeds stay live', async (context) => {
  const executable = join(createTemporaryDirectory(), 'modified-peer');
  await promisify(execFile)('go', ['build', '-buildvcs=false', '-o', executable, './e2e/modified-peer'], { cwd: REPOSITORY_ROOT });
  const [provider, tracker] = await Promise.all([startMockProvider(context), startTracker(context)]);
  const sources = await Promise.all(SCHEMES.flatMap((scheme) => ['forge', 'replay', 'swap', 'repeat'].map((behavior) => buildSource(provider, scheme, `${scheme}/${behavior}`))));
  const deployment = await Deployment.start(context, tracker.url, sources);
  const { keys } = deployment;
  const tabs: Tab[] = [];
  for (let index = 0; index < 3; index++) tabs.push(await deployment.openTab(await launchChromium(context)));
  await waitForLinks(tabs);
  await waitForNewPrices(tabs, keys, PERIOD_MS);

  const startTime = Date.now();
  const feeds = sources.map(({ id, ...source }) => ({ source, id, otherId: formatId(source.scheme, FEED_NUMBER + 1), behavior: source.key.split('/')[1] }));
  const options = await tabs[0]?.page.evaluate(() => probe.config.options);
  const modified = startProcess(context, executable, [JSON.stringify({ ...options, feeds })]);
  for (const key of keys) {
    await waitUntil(`the modified peer sends a record of ${key}`, () => modified.stdoutLines.includes(key));
    if (key.endsWith('/repeat')) continue; // That record is valid, and only old.
    await waitUntil(`a tab rejects a record of ${key}`, async () => (await Promise.all(tabs.map((tab) => tab.listEventsOfType('rejected')))).flat().some((event) => event.key === key));
  }
  // The first records are then too old for a lease, and a new tab has nothing to compare them with.
  await waitForNewPrices(tabs, keys, 4 * PERIOD_MS);
  const newTab = await deployment.openTab(await launchChromium(context));
  await waitForNewPrices([...tabs, newTab], keys, 2 * PERIOD_MS);

  assert.ok(modified.isRunning, modified.stderrLines.join('\n'));
  await assertTruePrices([...tabs, newTab]);
  for (const tab of tabs) assert.deepEqual((await tab.listStates()).filter(({ time, status }) => time > startTime && status !== 'live'), [], `${tab.name} left live`);
  context.diagnostic(`${modified.stdoutLines.length} records rewritten in ${Date.now() - startTime} ms`);
});

test('open tabs follow a rotation of signers in one mesh, and direct mode refuses unknown signers', async (context) => {
  const [provider, tracker] = await Promise.all([startMockProvider(context), startTracker(context)]);
  const [previous, next] = await Promise.all([getSigners(provider, 0), getSigners(provider, 1)]);
  const signers = Object.fromEntries(SCHEMES.map((scheme) => [scheme, [previous[scheme], next[scheme]]]));
  const remoteConfig: RemoteConfig = { mode: 'mesh' };
  const remote = await startHttpServer(context, (_request, response) => void response.writeHead(200, { 'Access-Control-Allow-Origin': '*' }).end(JSON.stringify(remoteConfig)));
  const deployment = await Deployment.start(context, tracker.url, await Promise.all(SCHEMES.map((scheme) => buildSource(provider, scheme))));
  const { keys } = deployment;
  const options = { remoteConfigUrl: remote.url, remoteConfigIntervalMs: 200 };
  const watcher = await deployment.openTab(await launchChromium(context), { options });
  const holder = await deployment.openTab(await launchChromium(context), { options, sources: [] });
  const watchers = [watcher, ...deployment.startNativePeers(1, { options: { signers } })];
  const directBrowser = await launchChromium(context);
  const outdated = await deployment.openTab(directBrowser, { options: { mode: 'direct' } });
  await waitForNewPrices([...watchers, outdated], keys, 0);
  for (const key of keys) await waitForSharedValue(watcher, key);

  remoteConfig.signers = signers;
  await waitForNewPrices(watchers, keys, PERIOD_MS);
  await provider.sendControl('rotate?generation=1');
  const rotationTime = Date.now();
  await waitForNewPrices(watchers, keys, PERIOD_MS);
  for (const key of keys) {
    await waitForSharedValue(watcher, key);
    assert.ok(((await waitForStatus(outdated, key, 'stale', 'provider_failed')).publishedAt ?? 0) <= rotationTime);
  }
  assert.match((await outdated.listEventsOfType('request')).at(-1)?.message ?? '', /accepted signers/);
  await waitUntil('the tab that watches nothing holds new versions of every scheme', () =>
    holder.page.evaluate((after) => new Set(probe.events.filter(({ type, time }) => type === 'held' && time > after).map(({ feedId }) => feedId)).size === 3, rotationTime + PERIOD_MS),
  );
  await assertTruePrices([...watchers, outdated]);
  for (const peer of [...watchers, holder]) assert.deepEqual(await peer.listEventsOfType('rejected'), []);
  assert.deepEqual([outdated.page.workers().length, await hasLoadedCurve(outdated), await hasLoadedCurve(holder)], [0, true, true]);

  // A namespace of its own keeps the tab from relaying the other schemes.
  const edwardsOnly = await deployment.openTab(directBrowser, { options: { namespace: 'ed25519', signers }, sources: deployment.sources.slice(1, 2) });
  await waitForNewPrices([edwardsOnly], ['pyth-pro-ed25519'], 0);
  assert.equal(await hasLoadedCurve(edwardsOnly), false);
});
