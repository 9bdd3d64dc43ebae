// nat.test.ts runs this file in namespaces of its own.
import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';
import { BROWSERS, launchChromium, launchFirefox } from './harness/browser.ts';
import { assertSafety, waitForSharedValue, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { startMockProvider, startTracker } from './harness/commands.ts';
import { Deployment, type TabOptions } from './harness/deployment.ts';
import { Host, Internet, PUBLIC_ADDRESS } from './harness/nat.ts';
import type { Tab } from './harness/peers.ts';
import { waitUntil } from './harness/wait.ts';

const KEY = 'mock/0';
const toPublicUrl = (url: string): string => url.replace('127.0.0.1', PUBLIC_ADDRESS);

async function testNetworks(context: TestContext, internet: Internet, browserName: string): Promise<void> {
  const provider = await startMockProvider(context);
  const tracker = await startTracker(context, ['--stun-listen', ':0', '--turn-address', PUBLIC_ADDRESS]);
  const trackerOrigin = tracker.url.replace('ws:', 'http:');
  const source = provider.buildSource(0, toPublicUrl(provider.url));
  const deployment = await Deployment.start(context, toPublicUrl(tracker.url), [source]);
  const siteUrl = toPublicUrl(deployment.siteUrl);
  const iceServersUrl = `${toPublicUrl(trackerOrigin)}/ice-servers`;
  const countAllocations = async (): Promise<number> => Number(/^fetchmesh_tracker_turn_allocations (\d+)/m.exec(await (await fetch(`${trackerOrigin}/metrics`)).text())?.[1]);
  const openTab = async (blocksUdp: boolean, tabOptions: TabOptions): Promise<Tab> => {
    const host = await internet.moveBehindNat(await Host.create(context), 'cone');
    if (blocksUdp) host.run("nft 'add table ip firewall; add chain ip firewall outbound { type filter hook postrouting priority filter; }; add rule ip firewall outbound oifname uplink meta l4proto udp drop'");
    const extraArguments = ['--no-proxy-server', `--unsafely-treat-insecure-origin-as-secure=${siteUrl}`];
    const preferences = { 'dom.securecontext.allowlist': PUBLIC_ADDRESS, 'network.proxy.type': 0 };
    const launchBrowser = browserName === 'Firefox' ? launchFirefox : launchChromium;
    return deployment.openTab(await launchBrowser(context, { commandPrefix: host.commandPrefix, extraArguments, preferences }), { ...tabOptions, siteUrl });
  };
  const measureFirstLiveMs = async (tab: Tab): Promise<number> => {
    await waitForStatus(tab, KEY, 'live');
    return Math.round(((await tab.listStates()).find(({ status }) => status === 'live')?.time ?? NaN) - (await tab.page.evaluate(() => performance.timeOrigin)));
  };
  for (let index = 0; index < 4; index++) deployment.startNativePeers(1, { commandPrefix: (await internet.createPublicHost()).commandPrefix });
  await waitForUpdates(deployment.listRunningPeers(), KEY, 1);
  const fallback = { options: { directFallback: true }, sources: [{ ...source, maxRequestsPerMinute: 600 }] };

  await Promise.all([
    context.test('a tab whose UDP is blocked uses TURN for two links, and another tab for none', async (subtest) => {
      await waitForSharedValue(await openTab(false, { options: { iceServersUrl } }), KEY);
      await waitUntil('no allocation is left', async () => (await countAllocations()) === 0);
      const blocked = await openTab(true, { options: { iceServersUrl } });
      subtest.diagnostic(`${browserName} is live after ${await measureFirstLiveMs(blocked)} ms`);
      await waitForSharedValue(blocked, KEY);
      await waitForUpdates([blocked], KEY, 4);
      assert.ok([1, 2].includes(await countAllocations()));
    }),
    context.test('without TURN its direct fallback lasts, and it never reports that it has joined', async () => {
      const blocked = await openTab(true, fallback);
      await waitForStatus(blocked, KEY, 'live');
      await waitForUpdates([blocked], KEY, 10);
      assert.deepEqual(await blocked.listEventsOfType('joined'), []);
    }),
    context.test('without WebRTC the fallback starts at once, and a source without a cap is an error', async () => {
      const uncapped = provider.buildSource(1, toPublicUrl(provider.url));
      const tab = await openTab(false, { ...fallback, sources: [...fallback.sources, uncapped], preparePage: (page) => page.evaluateOnNewDocument('delete window.RTCPeerConnection') });
      await waitForStatus(tab, KEY, 'live');
      const errors = (await tab.listEventsOfType('error')).filter(({ message }) => message?.includes('directFallback'));
      assert.deepEqual(errors.map(({ message }) => message), ['directFallback does not apply to source "mock/1", which has no maxRequestsPerMinute']);
      assert.equal(await tab.page.evaluate((key) => probe.mesh.getStats().modes[key], KEY), 'mesh');
    }),
  ]);
  await assertSafety(deployment.listRunningPeers());
}

test('one tracker process serves tabs on every network', { concurrency: true }, async (context) => {
  assert.equal(process.pid, 1, 'this test changes the network: run nat.test.ts');
  const internet = new Internet(context);
  await Promise.all(BROWSERS.map(([name, , skip]) => context.test(`in ${name}`, { skip, concurrency: true }, (subtest) => testNetworks(subtest, internet, name))));
});
