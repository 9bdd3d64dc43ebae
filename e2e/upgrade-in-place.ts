// Usage: ./isolate.sh node --import tsx upgrade-in-place.ts CHECKOUT
//
// Runs the release that `make build` has built in CHECKOUT, and then this one on the same state directory or browser profile.
// It checks what that release stores: version floors, held versions from 0.2.0 on, and ledgers from 0.3.0 on.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { existsSync, rmSync, symlinkSync } from 'node:fs';
import { join, resolve } from 'node:path';
import { test, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { createPage, launchChromium, launchFirefox } from './harness/browser.ts';
import { waitForAgreement } from './harness/checks.ts';
import { REPOSITORY_ROOT, startTracker } from './harness/commands.ts';
import { serveSite } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import { NativePeer, Tab, type Peer } from './harness/peers.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';
import type { PageConfig, SourceDocument } from './page/types.ts';

const PERIOD_MS = 2000;
const FLOOR_VERSION = 500;
const MAX_REQUESTS_PER_VERSION = 8;
/** In this time a peer without a ledger spends over half of a stopped version's requests. */
const STOPPED_DURATION_MS = 60_000;
const FLOOR_KEYS = ['public', 'private'] as const;

const earlierCheckout = resolve(process.argv[2] ?? '');
const storesHeldVersions = existsSync(join(earlierCheckout, 'js/src/worker/held-store.ts'));
const storesLedgers = existsSync(join(earlierCheckout, 'js/src/floor-store.ts'));

/** Starts a peer of the release in `checkout`. Each call has the same storage. */
type PeerStarter = (checkout: string, config: PageConfig) => Promise<{ peer: Peer; stop(): Promise<void> }>;

function prepareNativePeer(context: TestContext, signal: NodeJS.Signals): PeerStarter {
  const directory = createTemporaryDirectory();
  return (checkout, config) => {
    // Release 0.1.0 takes no source inside a feed.
    const fileKeys = { sources: config.sources, feeds: config.sources.map(({ key }) => ({ source: key })) };
    const peer = new NativePeer(context, 'native', config, { programPath: join(checkout, 'bin/fetchmesh'), directory, fileKeys });
    return Promise.resolve({ peer, stop: () => (peer.process.sendSignal(signal), peer.process.exited) });
  };
}

async function prepareTab(context: TestContext, launchBrowser: typeof launchFirefox): Promise<PeerStarter> {
  const [profileDirectory, distLink] = [createTemporaryDirectory(), join(createTemporaryDirectory(), 'dist')];
  const siteUrl = await serveSite(context, distLink);
  return async (checkout, config) => {
    rmSync(distLink, { force: true });
    symlinkSync(join(checkout, 'dist'), distLink);
    const browser = await launchBrowser(context, { profileDirectory });
    const peer = new Tab('tab', await createPage(browser));
    await peer.page.goto(`${siteUrl}/?${new URLSearchParams({ config: JSON.stringify(config) })}`);
    return { peer, stop: () => browser.close() };
  };
}

interface Provider {
  sources: SourceDocument[];
  /** The version of the feeds of FLOOR_KEYS. */
  floorFeedVersion: number;
  /** The version at which the feed `periodic` stops. */
  lastVersion: number;
  getPeriodicVersion(): number;
  countRequests(key: string, version: number): number;
}

async function startProvider(context: TestContext): Promise<Provider> {
  const requests: { key: string; version: number }[] = [];
  const startedAt = Date.now();
  const { url } = await startHttpServer(context, (request, response) => {
    const key = new URL(request.url ?? '', url).pathname.slice(1);
    const version = key === 'periodic' ? provider.getPeriodicVersion() : provider.floorFeedVersion;
    requests.push({ key, version });
    response.writeHead(200, { 'access-control-allow-origin': '*', 'access-control-allow-headers': '*', 'cache-control': 'no-store' });
    response.end(JSON.stringify({ version, price: version / 4, time: startedAt + (version - 1) * PERIOD_MS }));
  });
  const common = { kind: 'http', scope: 'public', trust: 'trustPeers', response: { version: 'version', content: 'price' } } as const;
  const sources: SourceDocument[] = [
    { ...common, key: 'periodic', url: `${url}/periodic`, response: { ...common.response, publishedAt: 'time' }, timing: { mode: 'declared', periodMs: PERIOD_MS } },
    ...FLOOR_KEYS.map((key) => ({ ...common, key, scope: key, url: `${url}/${key}`, timing: { mode: 'sampled', periodMs: PERIOD_MS } }) as const),
  ];
  const provider: Provider = {
    sources,
    floorFeedVersion: FLOOR_VERSION,
    lastVersion: Infinity,
    getPeriodicVersion: () => Math.min(1 + Math.floor((Date.now() - startedAt) / PERIOD_MS), provider.lastVersion),
    countRequests: (key, version) => requests.filter((request) => request.key === key && request.version === version).length,
  };
  return provider;
}

/** Retrieves `versions` of the first source by hash, in a new browser that watches nothing. */
async function retrieveVersions(context: TestContext, { options, sources }: PageConfig, versions: number[]): Promise<number[]> {
  const page = await createPage(await launchChromium(context));
  await page.goto(`${await serveSite(context)}/?${new URLSearchParams({ config: JSON.stringify({ options, sources: [] }) })}`);
  const calls = versions.map((version) => ({ version, hash: createHash('sha256').update(String(version / 4)).digest('hex') }));
  return page.evaluate(
    (source, calls) => Promise.all(calls.map(async ({ version, hash }) => Number((await probe.mesh.get(probe.createFeed(source), version, { hash }))?.version))),
    sources[0] as SourceDocument,
    calls,
  );
}

async function checkUpgrade(context: TestContext, startPeer: PeerStarter): Promise<void> {
  const [tracker, provider] = await Promise.all([startTracker(context), startProvider(context)]);
  const config: PageConfig = { options: { namespace: 'upgrade', trackers: [tracker.url] }, sources: provider.sources };
  const earlier = await startPeer(earlierCheckout, config);
  for (const key of FLOOR_KEYS) await waitForAgreement([earlier.peer], key, FLOOR_VERSION);
  const { version: firstVersion } = await waitForAgreement([earlier.peer], 'periodic');
  const lastVersion = (provider.lastVersion = Math.max(firstVersion, provider.getPeriodicVersion()) + 10);
  await waitForAgreement([earlier.peer], 'periodic', lastVersion);
  await sleep(storesLedgers ? STOPPED_DURATION_MS : PERIOD_MS);
  const heldVersions = (await earlier.peer.listEventsOfType('held')).flatMap(({ key, version }) => (key === 'periodic' && version ? [version] : []));
  await earlier.stop();
  const earlierRequestCount = provider.countRequests('periodic', lastVersion);

  provider.floorFeedVersion = FLOOR_VERSION - 1;
  const { peer } = await startPeer(REPOSITORY_ROOT, config);
  for (const key of FLOOR_KEYS) await waitUntil(`${key} has had two lower responses`, () => provider.countRequests(key, FLOOR_VERSION - 1) >= 2);
  provider.floorFeedVersion = FLOOR_VERSION + 1;
  for (const key of FLOOR_KEYS) await waitForAgreement([peer], key, FLOOR_VERSION + 1);
  assert.deepEqual((await peer.listStates()).filter(({ key, version = Infinity }) => key !== 'periodic' && version < FLOOR_VERSION), []);

  if (storesHeldVersions) {
    assert.ok(heldVersions.includes(lastVersion), `the earlier release held the versions ${heldVersions.join()}, expected ${lastVersion} among them`);
    assert.deepEqual(await retrieveVersions(context, config, heldVersions), heldVersions);
    context.diagnostic(`retrieved ${heldVersions.length} held versions`);
  }
  await sleep(STOPPED_DURATION_MS);
  const requestCount = provider.countRequests('periodic', lastVersion);
  context.diagnostic(`the stopped version had ${earlierRequestCount} requests before the upgrade, and ${requestCount - earlierRequestCount} after it`);
  if (storesLedgers) assert.ok(requestCount <= MAX_REQUESTS_PER_VERSION, `the stopped version had ${requestCount} requests`);
  assert.deepEqual(await peer.listEventsOfType('error'), []);
}

test(`the storage of ${earlierCheckout} opens whole`, { concurrency: true }, async (context) => {
  await Promise.all([
    context.test('a native peer that was stopped', (subtest) => checkUpgrade(subtest, prepareNativePeer(subtest, 'SIGTERM'))),
    context.test('a native peer that was killed', (subtest) => checkUpgrade(subtest, prepareNativePeer(subtest, 'SIGKILL'))),
    context.test('Chromium', async (subtest) => checkUpgrade(subtest, await prepareTab(subtest, launchChromium))),
    context.test('Firefox', async (subtest) => checkUpgrade(subtest, await prepareTab(subtest, launchFirefox))),
  ]);
});
