// Wrong values, and the ways back from them.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browser.ts';
import { assertMonotonicVersions, waitForAgreement, waitForLinks, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import { startJsonProvider } from './harness/json-provider.ts';
import type { Peer, Tab } from './harness/peers.ts';
import { waitUntil } from './harness/wait.ts';
import type { PageConfig, SourceDocument } from './page/types.ts';

const KEY = 'price';
const PERIOD_MS = 1000;
const FIXTURE_BODY = { version: 9_000_000_000_000, usd: 1 };

const startTime = Date.now();
const buildProductionBody = (): { version: number; usd: number } => ({ version: 1000 + Math.floor((Date.now() - startTime) / PERIOD_MS), usd: 60_000 });

function waitForPrice(peers: Peer[], expectedUsd: number): Promise<unknown> {
  return waitUntil(`all peers show the price ${expectedUsd} as live`, async () => JSON.parse((await waitForAgreement(peers, KEY)).content).usd === expectedUsd);
}

/** Loads the page again with the same sources, in direct mode. */
async function reloadInDirectMode(tab: Tab): Promise<void> {
  const url = new URL(tab.page.url());
  const config = JSON.parse(url.searchParams.get('config') ?? '') as PageConfig;
  url.searchParams.set('config', JSON.stringify({ ...config, options: { ...config.options, mode: 'direct' } }));
  await tab.page.goto(url.href);
}

test('a tab with a fixture URL in the same namespace shares no value with the others', async (context) => {
  const production = await startJsonProvider(context, KEY, PERIOD_MS, buildProductionBody);
  const fixture = await startJsonProvider(context, KEY, PERIOD_MS, () => FIXTURE_BODY);
  const deployment = await Deployment.start(context, (await startTracker(context)).url, [production.source]);
  const browsers = await Promise.all([launchChromium(context), launchChromium(context)]);
  const tabs = [];
  for (const browser of [...browsers, ...browsers]) tabs.push(await deployment.openTab(browser, { options: { sharePeer: false } }));
  await waitForPrice(tabs, 60_000);

  const fixtureTab = await deployment.openTab(browsers[0], { sources: [fixture.source] });
  await waitForLinks([fixtureTab]);
  await waitForPrice([fixtureTab], 1);
  await waitForUpdates(tabs, KEY, 5);
  for (const tab of [...tabs, fixtureTab]) {
    const prices = new Set((await tab.listStates()).flatMap(({ content }) => (content ? JSON.parse(content).usd : [])));
    assert.deepEqual([...prices], [tab === fixtureTab ? 1 : 60_000], `prices of ${tab.name}`);
  }
  const retrieved = await tabs[0]?.page.evaluate(
    async (source, version) => (await probe.mesh.get(probe.createFeed(source), version))?.data,
    production.source,
    FIXTURE_BODY.version,
  );
  assert.equal(retrieved, undefined);
});

test("direct mode shows the provider's value after a peer has spread a wrong one", async (context) => {
  const production = await startJsonProvider(context, KEY, PERIOD_MS, buildProductionBody);
  const fixture = await startJsonProvider(context, KEY, PERIOD_MS, () => FIXTURE_BODY);
  // The group wrongly declares the two URLs equivalent, and only the peer with the fixture pays.
  const group = (source: SourceDocument): SourceDocument[] => [{ ...source, endpointGroup: 'prices' }];
  const deployment = await Deployment.start(context, (await startTracker(context)).url, group(production.source));
  const [fixturePeer] = deployment.startNativePeers(1, { sources: group(fixture.source) });
  const tab = await deployment.openTab(await launchChromium(context), { options: { receiveOnly: true } });
  await waitForPrice([tab], 1);
  const states = await tab.listStates();
  await fixturePeer?.killProcess();

  await reloadInDirectMode(tab);
  await waitForPrice([tab], 60_000);
  states.push(...(await tab.listStates()));
  await reloadInDirectMode(tab);
  await waitForPrice([tab], 60_000);
  const reloadedStates = await tab.listStates();
  assert.deepEqual(reloadedStates.filter(({ version, cached }) => (version ?? cached?.version) === FIXTURE_BODY.version), []);
  assertMonotonicVersions(tab.name, [...states, ...reloadedStates], ({ version }) => version === FIXTURE_BODY.version);
});

test('the mesh and direct mode follow a restarted sequence in a new epoch, which a reload does not lower', async (context) => {
  let firstVersion = 0;
  const provider = await startJsonProvider(context, KEY, PERIOD_MS, () => ({ version: buildProductionBody().version - firstVersion, usd: firstVersion ? 2 : 1 }));
  const deployment = await Deployment.start(context, (await startTracker(context)).url, [provider.source]);
  const meshTab = await deployment.openTab(await launchChromium(context));
  const peers = [meshTab, await deployment.openTab(await launchChromium(context), { options: { mode: 'direct' } }), ...deployment.startNativePeers(2)];
  await waitForUpdates(peers, KEY, 2);

  firstVersion = buildProductionBody().version;
  await waitForPrice(peers, 2);
  for (const peer of peers) {
    const states = await peer.listStates();
    assertMonotonicVersions(peer.name, states, ({ content = '' }) => JSON.parse(content).usd === 1);
    const epochs = states.flatMap(({ version, epoch = 0 }) => (version === undefined ? [] : epoch));
    assert.equal(Math.max(...epochs) - Math.min(...epochs), 1, `the rise of the epoch of ${peer.name}`);
  }
  const before = await waitForStatus(meshTab, KEY, 'live');
  await meshTab.page.reload();
  await waitForPrice(peers, 2);
  assertMonotonicVersions(meshTab.name, [before, ...(await meshTab.listStates())]);
});

test('the remote file caps the mesh, turns it off and rolls it back', async (context) => {
  let remoteConfig: object = { mode: 'mesh' };
  const { url } = await startHttpServer(context, (_, response) => response.writeHead(200, { 'access-control-allow-origin': '*' }).end(JSON.stringify(remoteConfig)));
  const provider = await startJsonProvider(context, KEY, PERIOD_MS, buildProductionBody);
  const deployment = await Deployment.start(context, (await startTracker(context)).url, [provider.source]);
  const browser = await launchChromium(context);
  const options = { remoteConfigUrl: url, remoteConfigIntervalMs: 200, sharePeer: false };
  const tabs = [await deployment.openTab(browser, { options }), await deployment.openTab(browser, { options })];
  await waitForLinks(tabs);
  await waitForPrice(tabs, 60_000);
  const waitForAll = (status: 'stale' | 'live', reason?: string): Promise<unknown> => Promise.all(tabs.map((tab) => waitForStatus(tab, KEY, status, reason)));

  remoteConfig = { mode: 'mesh', maxRequestsPerMinute: 0 };
  await waitForAll('stale');
  const requestCount = provider.requestTimes.length;
  remoteConfig = { mode: 'off', addedLater: true, rollbackWindowMs: 'none' };
  await waitForAll('stale', 'off');
  for (const tab of tabs) await waitUntil(`${tab.name} has no Worker`, () => tab.page.workers().length === 0);
  remoteConfig = { mode: 'direct', maxRequestsPerMinute: 1e-6 };
  await waitForAll('stale', 'request_capped');
  assert.equal(provider.requestTimes.length, requestCount);

  remoteConfig = { mode: 'mesh', maxRequestsPerMinute: 100 };
  await waitForLinks(tabs);
  await waitForUpdates(tabs, KEY, 3);
});
