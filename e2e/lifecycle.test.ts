// One tab, in a mesh of native peers, goes through the states of a page's life.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { createNetworkEmulator, createPage, launchChromium, trackConnections, type NetworkEmulator } from './harness/browser.ts';
import { assertMonotonicVersions, assertSafety, FRESHNESS_BOUND_MS, waitForSharedValue, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { MOCK_MAX_INTERVAL_MS, MOCK_PERIOD_MS, startTracker } from './harness/commands.ts';
import { Deployment, startMockDeployment } from './harness/deployment.ts';
import { startJsonProvider } from './harness/json-provider.ts';
import type { Tab } from './harness/peers.ts';
import { signalProcessGroup } from './harness/process.ts';
import { waitUntil } from './harness/wait.ts';

const KEY = 'mock/0';
/** After this many updates, the version that a suspended tab showed is beyond the freshness bound. */
const OUTDATING_UPDATE_COUNT = Math.ceil(FRESHNESS_BOUND_MS / MOCK_PERIOD_MS) + 1;

/** Asserts that no value became live when it was already outdated, as one from a queue filled during a pause would. */
async function assertNoOutdatedLiveState(tab: Tab): Promise<void> {
  const states = await tab.listStates();
  assertMonotonicVersions(tab.name, states);
  for (const { status, time, version, publishedAt = 0 } of states) {
    const ageMs = time - publishedAt;
    assert.ok(status !== 'live' || ageMs <= MOCK_MAX_INTERVAL_MS + FRESHNESS_BOUND_MS, `version ${version} became live at an age of ${ageMs} ms`);
  }
}

test('a tab in a mesh', async (context) => {
  const { deployment } = await startMockDeployment(context);
  const nativePeers = deployment.startNativePeers(3);
  const browser = await launchChromium(context);
  let emulateNetwork: NetworkEmulator = () => Promise.reject(new Error('the page is not prepared'));
  const tab = await deployment.openTab(browser, {
    async preparePage(page) {
      await trackConnections(page);
      emulateNetwork = await createNetworkEmulator(page);
      await emulateNetwork({});
    },
  });
  const { page } = tab;
  await waitForSharedValue(tab, KEY);

  await context.test('has its last value as cached after a reload, and continues in a higher epoch', async () => {
    const before = await waitForStatus(tab, KEY, 'live');
    await page.reload();
    await waitForSharedValue(tab, KEY);
    const states = await tab.listStates();
    const { status, cached } = states.find((state) => state.cached) ?? {};
    assert.equal(status, 'loading');
    assert.ok((cached?.version ?? 0) >= (before.version ?? Infinity), `version ${cached?.version} was restored after version ${before.version}`);
    assert.ok((states.at(-1)?.epoch ?? 0) > (before.epoch ?? Infinity), `epoch ${states.at(-1)?.epoch} followed epoch ${before.epoch}`);
    assertMonotonicVersions(tab.name, [before, ...states]);
    await assertSafety([tab]);
  });

  await context.test('closes its connections in pagehide, and returns from the back-forward cache stale and then live', async () => {
    await page.evaluate(() => {
      addEventListener('pagehide', () => (sessionStorage.signalingStates = connections.map(({ signalingState }) => signalingState).join()));
    });
    await page.goto(`${deployment.siteUrl}/other.html`);
    assert.match(await page.evaluate(() => sessionStorage.signalingStates), /^closed(,closed)*$/);
    await waitForUpdates(nativePeers, KEY, 1);
    for (const peer of nativePeers) await waitUntil(`${peer.name} has dropped the link`, async () => (await peer.getStats()).linkCount < nativePeers.length);
    await page.goBack();
    await waitForSharedValue(tab, KEY);
    const [restoration] = await tab.listEventsOfType('restored_from_cache');
    assert.ok(restoration, 'the page was loaded again, so the back-forward cache did not admit it');
    assert.match(restoration.message ?? '', /^STALE \w+ \{/);
    await assertSafety([tab]);
  });

  await context.test('is stale while offline, and rejoins when online', async () => {
    await emulateNetwork({ offline: true });
    await waitForStatus(tab, KEY, 'stale', 'offline');
    await waitForUpdates(nativePeers, KEY, 1);
    assert.match(await tab.getRowText(KEY), /^STALE offline/);
    await emulateNetwork({});
    await waitForSharedValue(tab, KEY);
    await assertSafety([tab]);
  });

  await context.test('is stale from its freeze until it has rejoined', async () => {
    const session = await page.createCDPSession();
    await session.send('Page.setWebLifecycleState', { state: 'frozen' });
    await waitForUpdates(nativePeers, KEY, OUTDATING_UPDATE_COUNT);
    await session.send('Page.setWebLifecycleState', { state: 'active' });
    await waitForSharedValue(tab, KEY);
    assert.match((await tab.listEventsOfType('resume')).at(-1)?.message ?? '', /^STALE suspended \{/);
    await assertSafety([tab]);
  });

  await context.test('shows no outdated version as live after its process was stopped without an event', async () => {
    signalProcessGroup(browser.process()?.pid, 'SIGSTOP');
    await waitForUpdates(nativePeers, KEY, OUTDATING_UPDATE_COUNT);
    const resumedAt = Date.now();
    signalProcessGroup(browser.process()?.pid, 'SIGCONT');
    await waitForSharedValue(tab, KEY);
    assert.equal((await tab.listStates()).find(({ time }) => time >= resumedAt)?.status, 'stale');
    await assertNoOutdatedLiveState(tab);
  });

  await context.test('has not made its neighbors violate a safety promise', () => assertSafety(nativePeers));
});

test('a reloaded tab never shows an older version, even if the provider has only that', async (context) => {
  let version = 10;
  const { source, requestTimes } = await startJsonProvider(context, 'counter', 1000, () => ({ version }));
  const deployment = await Deployment.start(context, (await startTracker(context)).url, [source]);
  const tab = await deployment.openTab(await launchChromium(context));
  await waitForStatus(tab, source.key, 'live');

  version = 7;
  await tab.page.reload();
  const requestCount = requestTimes.length;
  await waitUntil('the tab has fetched the older version twice', () => requestTimes.length >= requestCount + 2);
  assert.match(await tab.getRowText(source.key), /^LOADING .*"version":10/);

  version = 11;
  await waitForStatus(tab, source.key, 'live');
  const shownVersions = new Set((await tab.listStates()).map((state) => state.version));
  assert.deepEqual([...shownVersions], [undefined, 11]);
});

test("the engine's timers are not throttled in a hidden tab whose page timers are", async (context) => {
  const periodMs = 250;
  const sampleCount = 6;
  let version = 0;
  const { source, requestTimes } = await startJsonProvider(context, 'counter', periodMs, () => ({ version: ++version }));
  const deployment = await Deployment.start(context, (await startTracker(context)).url, [source]);
  const browser = await launchChromium(context);
  const tab = await deployment.openTab(browser);
  await waitForStatus(tab, source.key, 'live');
  await (await createPage(browser)).bringToFront();
  await waitUntil('the tab is hidden', () => tab.page.evaluate(() => document.visibilityState === 'hidden'));

  const measurePageTimers = (): Promise<number[]> =>
    tab.page.evaluate(
      async (delayMs, count) => {
        const times: number[] = [];
        while (times.length < count) times.push(await new Promise((resolve) => setTimeout(() => resolve(Date.now()), delayMs)));
        return times;
      },
      periodMs,
      sampleCount,
    );
  const computeMeanGapMs = (times: number[]): number => ((times.at(-1) ?? 0) - (times[0] ?? 0)) / (times.length - 1);
  const pageTimes = await waitUntil("the page's timers fire once a second", async () => {
    const times = await measurePageTimers();
    return computeMeanGapMs(times) >= 900 && times;
  });
  const pageGapMs = computeMeanGapMs(pageTimes);
  const requestGapMs = computeMeanGapMs(requestTimes.filter((time) => time >= (pageTimes[0] ?? 0)));
  const summary = `with a period of ${periodMs} ms, page timers fired every ${pageGapMs.toFixed(0)} ms and the engine fetched every ${requestGapMs.toFixed(0)} ms`;
  context.diagnostic(summary);
  assert.ok(requestGapMs < 0.75 * pageGapMs, summary);
});
