// Six tabs in three Chromium processes and four native peers share each paid request.
import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';
import { buildEthereumSources, startAnvil } from './harness/anvil.ts';
import { assertBill } from './harness/bill.ts';
import { launchChromium } from './harness/browser.ts';
import { assertSafety, waitForAgreement, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { MOCK_MAX_INTERVAL_MS } from './harness/commands.ts';
import { Deployment, startMockDeployment } from './harness/deployment.ts';
import { startGateway, type Gateway } from './harness/gateway.ts';
import { startNpmTracker } from './harness/npm-tracker.ts';
import { Tab } from './harness/peers.ts';
import type { ManagedProcess } from './harness/process.ts';

const BROWSER_COUNT = 3;
const TABS_PER_BROWSER = 2;
const NATIVE_PEER_COUNT = 4;
const MEASURED_UPDATE_COUNT = 24;
/** Each wait has a timeout of its own. */
const UPDATES_PER_WAIT = 8;
const MAX_REQUESTS_PER_UPDATE = 1.5;

interface Baseline {
  deployment: Deployment;
  gateway: Gateway;
  providerProcess: ManagedProcess;
  /** Returns the provider's count of requests for all feeds. */
  countRequests(): Promise<number>;
  /** Asserts that the peers show what the provider published. */
  checkValues(): Promise<void>;
  /** The longest time from a version's `publishedAt` to the publication of the next. */
  maxIntervalMs: number;
}

async function runBaseline(context: TestContext, baseline: Baseline): Promise<void> {
  const { deployment, gateway } = baseline;
  const waitForAllFeeds = (updateCount: number): Promise<unknown> =>
    Promise.all(deployment.keys.map((key) => waitForUpdates(deployment.listRunningPeers(), key, updateCount)));
  const sumVersions = async (): Promise<number> => {
    const states = await Promise.all(deployment.keys.map((key) => waitForAgreement(deployment.listRunningPeers(), key)));
    return states.reduce((sum, { version }) => sum + version, 0);
  };

  const browsers = await Promise.all(Array.from({ length: BROWSER_COUNT }, () => launchChromium(context)));
  deployment.startNativePeers(NATIVE_PEER_COUNT);
  for (let index = 0; index < TABS_PER_BROWSER; index++) await Promise.all(browsers.map((browser) => deployment.openTab(browser, { options: { sharePeer: false } })));

  await context.test('all peers show the same values', async () => {
    await waitForAllFeeds(2);
    assert.equal(deployment.listRunningPeers().length, BROWSER_COUNT * TABS_PER_BROWSER + NATIVE_PEER_COUNT);
    await baseline.checkValues();
  });

  await context.test("the provider's count shows the sharing", async (subtest) => {
    const startTime = Date.now();
    const [versionSumBefore, requestCountBefore] = [await sumVersions(), await baseline.countRequests()];
    for (let count = 0; count < MEASURED_UPDATE_COUNT; count += UPDATES_PER_WAIT) await waitForAllFeeds(UPDATES_PER_WAIT);
    const updateCount = (await sumVersions()) - versionSumBefore;
    const requestCount = (await baseline.countRequests()) - requestCountBefore;
    const summary = `${requestCount} requests for ${updateCount} updates`;
    subtest.diagnostic(summary);
    assertBill({ requestCount, updateCount, feedCount: deployment.keys.length, durationMs: Date.now() - startTime }, MAX_REQUESTS_PER_UPDATE);
    for (const peer of deployment.listRunningPeers()) {
      assert.ok((await peer.getStats()).sharedDisplayCount > 0, `${peer.name} showed no version that another peer bought`);
    }
  });

  await context.test("killing the winner's process between its fetch and its announcement does not stall the feeds", async (subtest) => {
    await assertSafety(deployment.listRunningPeers(), baseline.maxIntervalMs);
    const winner = deployment.getPeer((await gateway.withholdNextResponse()).peerName);
    await winner.killProcess();
    subtest.diagnostic(`killed ${winner.name}`);
    assert.equal(winner.isRunning, false);
    await waitForAllFeeds(3);
  });

  await context.test('stopping the provider shows the stale mark on every page and peer', async () => {
    await baseline.providerProcess.kill();
    for (const peer of deployment.listRunningPeers()) {
      for (const key of deployment.keys) {
        await waitForStatus(peer, key, 'stale');
        if (peer instanceof Tab) assert.match(await peer.getRowText(key), /^STALE \w+ \{/);
      }
    }
  });

  await context.test('no peer violated a safety promise', () => assertSafety(deployment.listRunningPeers(), baseline.maxIntervalMs));
}

test('baseline with the mock provider and fetchmesh tracker', async (context) => {
  const { deployment, provider, gateway } = await startMockDeployment(context, { feedCount: 2 });
  await runBaseline(context, {
    deployment,
    gateway,
    providerProcess: provider.process,
    maxIntervalMs: MOCK_MAX_INTERVAL_MS,
    countRequests: async () => (await provider.getStats()).requests,
    async checkValues() {
      const published = (await (await fetch(`${provider.url}/feeds/0`)).json()) as { version: number; content: string };
      await waitForAgreement(deployment.listRunningPeers(), 'mock/0', published.version);
      const states = (await Promise.all(deployment.listRunningPeers().map((peer) => peer.listStates()))).flat();
      const shown = states.find(({ key, version }) => key === 'mock/0' && version === published.version);
      assert.equal(shown?.content, atob(published.content));
    },
  });
});

test('baseline with anvil and bittorrent-tracker', async (context) => {
  const address = '0x00000000000000000000000000000000000fe7c4';
  const anvil = await startAnvil(context, 2);
  const gateway = await startGateway(context, anvil.url);
  const tracker = await startNpmTracker(context);
  const deployment = await Deployment.start(context, tracker.url, buildEthereumSources(`${gateway.url}/`, address));
  await runBaseline(context, {
    deployment,
    gateway,
    providerProcess: anvil.process,
    // A block's timestamp is rounded down to a whole second.
    maxIntervalMs: 3000,
    countRequests: async () => gateway.requests.length,
    async checkValues() {
      const amountWei = 2n ** 64n + 1n;
      const [sender] = await anvil.call<string[]>('eth_accounts');
      await anvil.call('eth_sendTransaction', { from: sender, to: address, value: `0x${amountWei.toString(16)}` });
      const nextBlockNumber = Number(await anvil.call<string>('eth_blockNumber')) + 1;
      const balance = await waitForAgreement(deployment.listRunningPeers(), 'chain/balance', nextBlockNumber);
      assert.equal(JSON.parse(balance.content).balances[address], String(amountWei));
      const head = await waitForAgreement(deployment.listRunningPeers(), 'chain/block', nextBlockNumber);
      const expected = await anvil.call<{ hash: string }>('eth_getBlockByNumber', `0x${head.version.toString(16)}`, false);
      assert.equal(JSON.parse(head.content).hash, expected.hash);
    },
  });
});
