// The tabs of one browser share a peer, and replace its leader, while 20 feeds change twice a second.
import assert from 'node:assert/strict';
import { appendFileSync } from 'node:fs';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import type { Page } from 'puppeteer-core';
import { BROWSERS } from './harness/browser.ts';
import { assertSafety, waitForStatus } from './harness/checks.ts';
import { startTracker } from './harness/commands.ts';
import { copyDistDirectory, Deployment, serveSite, type TabOptions } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import type { Tab } from './harness/peers.ts';
import { waitUntil } from './harness/wait.ts';
import type { SourceDocument } from './page/types.ts';

const FEED_COUNT = 20;
const PERIOD_MS = 500;
const REVOKED_KEY = 'revoked';

interface Provider {
  buildSource(key: string, apiKey?: string): SourceDocument;
  requests: { key: string; apiKey: string | undefined }[];
}

/** Each feed's version counts periods since the Unix epoch. */
async function startProvider(context: TestContext): Promise<Provider> {
  const requests: Provider['requests'] = [];
  const { url } = await startHttpServer(context, (request, response) => {
    const apiKey = request.headers['x-api-key'] as string | undefined;
    if (request.method !== 'OPTIONS') requests.push({ key: request.url?.slice(1) ?? '', apiKey });
    const version = Math.floor(Date.now() / PERIOD_MS);
    response.writeHead(apiKey === REVOKED_KEY ? 401 : 200, { 'access-control-allow-origin': '*', 'access-control-allow-headers': '*' });
    response.end(JSON.stringify({ version, time: version * PERIOD_MS }));
  });
  const common = { kind: 'http', scope: 'public', trust: 'trustPeers', response: { version: 'version', publishedAt: 'time' }, timing: { mode: 'declared', periodMs: PERIOD_MS } } as const;
  return { requests, buildSource: (key, apiKey) => ({ ...common, key, url: `${url}/${key}`, ...(apiKey && { headers: { 'x-api-key': apiKey } }) }) };
}

/** Waits until `tabs` have one peer other than `previousPeerId`, and returns its leader. */
function waitForLeader(tabs: Tab[], previousPeerId = ''): Promise<Tab> {
  return waitUntil(`${tabs.map(({ name }) => name).join(', ')} share a new peer`, async () => {
    const stats = await Promise.all(tabs.map((tab) => tab.getStats()));
    const leaders = tabs.filter((_, index) => stats[index]?.isLeader);
    assert.equal(leaders.length, 1);
    assert.equal(new Set(stats.map(({ peerId }) => peerId)).size, 1);
    return stats.every(({ engine, peerId }) => engine === 'running' && peerId !== previousPeerId) && leaders[0];
  });
}

/** Waits until each of `tabs` has shown live, for each of `keys`, a version from after this call. */
async function waitForNewVersions(tabs: Tab[], keys: string[]): Promise<void> {
  const startTime = Date.now();
  for (const tab of tabs) {
    await waitUntil(`${tab.name} has new versions`, () =>
      tab.page.evaluate((expected, since) => expected.every((key) => probe.states.some((state) => state.key === key && state.status === 'live' && (state.publishedAt ?? 0) > since)), keys, startTime),
    );
  }
}

for (const [name, launchBrowser, skip] of BROWSERS) {
  test(`in ${name}, tabs share one peer`, { skip }, async (context) => {
    const provider = await startProvider(context);
    const sources = Array.from({ length: FEED_COUNT }, (_, index) => provider.buildSource(`price-${index}`));
    const deployment = await Deployment.start(context, (await startTracker(context)).url, sources);
    const { keys } = deployment;
    const nativePeers = deployment.startNativePeers(2);
    const browser = await launchBrowser(context);
    const distDirectory = copyDistDirectory();
    appendFileSync(join(distDirectory, 'worker.js'), `globalThis.hangChannel = new BroadcastChannel('hang'); hangChannel.onmessage = () => { for (;;); };`);
    const siteUrl = await serveSite(context, distDirectory);
    const openTab = (tabOptions: TabOptions = {}): Promise<Tab> => deployment.openTab(browser, { siteUrl, ...tabOptions });
    let tabs = [await openTab()];
    await waitForLeader(tabs);
    tabs.push(await openTab(), await openTab());

    /** Runs `stopLeader`, and waits until the other tabs have replaced it. */
    async function replaceLeader(stopLeader: (page: Page) => Promise<unknown>): Promise<Tab> {
      const leader = await waitForLeader(tabs);
      const { peerId } = await leader.getStats();
      const followers = tabs.filter((tab) => tab !== leader);
      await stopLeader(leader.page);
      await waitForLeader(followers, peerId);
      await waitForNewVersions(followers, keys);
      return leader;
    }

    await context.test('the first tab leads, and all show each feed', async () => {
      assert.equal(await waitForLeader(tabs), tabs[0]);
      await waitForNewVersions(tabs, keys);
    });

    await context.test("a follower inspects its feeds by the peer's figures", async () => {
      const peerIds = await Promise.all(nativePeers.map(async (peer) => (await peer.getStats()).peerId));
      await waitUntil('a feed has a native parent, a lease and a planned request', async () => {
        const inspections = await tabs[2]?.page.evaluate(() => probe.config.sources.map((source) => probe.mesh.inspect(probe.createFeed(source))));
        return inspections?.some(({ parent, leaseEndsAt, nextRequestAt, inspectedAt }) => peerIds.includes(parent ?? '') && (leaseEndsAt ?? 0) > inspectedAt && Math.abs((nextRequestAt ?? 0) - inspectedAt) < 5000);
      });
    });

    await context.test("a follower's statistics have the deployment's peers and requests", async () => {
      await waitUntil('the estimates are of three peers, and of at least one request for every second update', async () => {
        const { tabCountEstimate = 0, requestsPerMinuteEstimate = 0 } = (await tabs[2]?.getStats()) ?? {};
        return Math.round(tabCountEstimate) === 3 && requestsPerMinuteEstimate > (FEED_COUNT * 60_000) / PERIOD_MS / 2;
      });
    });

    await context.test("a feed of followers alone is requested with a current watcher's credentials, and by that tab", async () => {
      const openWatcher = (apiKey: string): Promise<Tab> => openTab({ sources: [provider.buildSource('own', apiKey)] });
      const listKeysSince = (index: number): Set<string | undefined> => new Set(provider.requests.slice(index).filter(({ key }) => key === 'own').map(({ apiKey }) => apiKey));
      const alice = await openWatcher('alice');
      assert.equal((await waitForStatus(alice, 'own', 'live')).origin, 'provider');
      const bob = await openWatcher('bob');
      await waitForNewVersions([alice, bob], ['own']);
      assert.equal((await alice.getStats()).isLeader, false);
      assert.ok((await alice.getStats()).paidRequestCount > 0);

      await alice.page.close();
      await waitUntil("the feed is requested with bob's key", () => listKeysSince(0).has('bob'));
      const index = provider.requests.length;
      await waitForNewVersions([bob], ['own']);
      assert.deepEqual(listKeysSince(index), new Set(['bob']));
      assert.deepEqual(listKeysSince(0), new Set(['alice', 'bob']));
      await bob.page.close();
    });

    await context.test("a tab with a revoked key does not stop another's feed", async () => {
      const revoked = await openTab({ sources: [provider.buildSource('renewed', REVOKED_KEY)] });
      await waitForStatus(revoked, 'renewed', 'error');
      assert.equal(await revoked.page.evaluate((source) => probe.mesh.inspect(probe.createFeed(source)).lastHttpStatus, provider.buildSource('renewed', REVOKED_KEY)), 401);
      const valid = await openTab({ sources: [provider.buildSource('renewed', 'valid')] });
      await waitForNewVersions([valid], ['renewed']);
      assert.deepEqual((await valid.listStates()).filter(({ status }) => status === 'error'), []);
      for (const tab of [revoked, valid]) await tab.page.close();
    });

    await context.test("neither a private feed nor a public one's credential reaches another tab", async () => {
      const preparePage = (page: Page): Promise<unknown> =>
        page.evaluateOnNewDocument(`{
          const { postMessage } = BroadcastChannel.prototype;
          globalThis.broadcasts = [];
          BroadcastChannel.prototype.postMessage = function (message) {
            broadcasts.push(JSON.stringify(message, (_, value) => (typeof value === 'bigint' ? String(value) : value)));
            postMessage.call(this, message);
          };
        }`);
      const tab = await openTab({ preparePage, sources: [provider.buildSource('keyed', 'secret-key'), { ...provider.buildSource('secret-account', 'secret-token'), scope: 'private' }] });
      await waitForNewVersions([tab], ['keyed', 'secret-account']);
      assert.deepEqual(new Set(provider.requests.filter(({ key }) => key === 'keyed').map(({ apiKey }) => apiKey)), new Set(['secret-key']));
      const broadcasts = (await tab.page.evaluate('broadcasts.join()')) as string;
      assert.match(broadcasts, /keyed/);
      assert.doesNotMatch(broadcasts, /secret-/);
      await tab.page.close();
    });

    await context.test('a tab with sharePeer false, or of another release, has its own peer', async () => {
      const { peerId } = await (await waitForLeader(tabs)).getStats();
      for (const options of [{ sharePeer: false }, { release: '2.0' }] satisfies TabOptions['options'][]) {
        const tab = await openTab({ options, sources: [] });
        await waitForLeader([tab], peerId);
        await tab.page.close();
      }
    });

    await context.test('a leader that closes is replaced', async () => {
      await assertSafety(tabs);
      const closed = await replaceLeader((page) => page.close());
      tabs = [...tabs.filter((tab) => tab !== closed), await openTab()];
    });

    await context.test('a leader whose Worker hangs is replaced, and follows', async () => {
      const leader = await waitForLeader(tabs);
      const { peerId } = await leader.getStats();
      await leader.page.evaluate(() => new BroadcastChannel('hang').postMessage(''));
      await waitForLeader(tabs, peerId);
      await waitForNewVersions(tabs, keys);
    });

    // Firefox neither freezes a page on request, nor gives each tab a process.
    if (name === 'Chromium') {
      await context.test('a leader that is frozen is replaced, and follows when it resumes', async () => {
        const session = await (await waitForLeader(tabs)).page.createCDPSession();
        await replaceLeader(() => session.send('Page.setWebLifecycleState', { state: 'frozen' }));
        await session.send('Page.setWebLifecycleState', { state: 'active' });
        await waitForLeader(tabs);
        await waitForNewVersions(tabs, keys);
      });

      await context.test('a leader whose page hangs is replaced, and follows when it resumes', async () => {
        let endHang = (): void => undefined;
        const hasEnded = new Promise<void>((resolve) => (endHang = resolve));
        const server = await startHttpServer(context, (_, response) => void hasEnded.then(() => response.writeHead(200, { 'access-control-allow-origin': '*' }).end()));
        const blockPage = (page: Page): Promise<unknown> =>
          page.evaluate(`setTimeout(() => { const request = new XMLHttpRequest(); request.open('GET', '${server.url}', false); request.send(); })`);
        await assertSafety(tabs);
        const resumed = await replaceLeader(blockPage).finally(endHang);
        await waitForLeader(tabs);
        await waitForNewVersions(tabs, keys);
        // Its listeners could not run when its leases ended.
        await resumed.page.close();
        tabs = tabs.filter((tab) => tab !== resumed);
      });

      await context.test('a leader that crashes is replaced', async () => {
        const crashed = await replaceLeader(async (page) => {
          const hasCrashed = new Promise((resolve) => page.once('error', resolve));
          (await page.createCDPSession()).send('Page.crash').catch(() => undefined);
          await hasCrashed;
        });
        tabs = tabs.filter((tab) => tab !== crashed);
      });
    }

    await context.test('no tab has shown an older version, or an outdated one as live', () => assertSafety([...tabs, ...nativePeers]));
  });
}
