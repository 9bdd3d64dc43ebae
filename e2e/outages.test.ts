// Failures of the tracker and of the provider.
import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';
import { ANVIL_CHAIN_ID, buildEthereumSources, startAnvil } from './harness/anvil.ts';
import { launchChromium } from './harness/browser.ts';
import { assertMonotonicVersions, assertSafety, waitForAgreement, waitForLinks, waitForSharedValue, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { MOCK_PERIOD_MS, startTracker } from './harness/commands.ts';
import { Deployment, startMockDeployment } from './harness/deployment.ts';
import { startNpmTracker } from './harness/npm-tracker.ts';
import { waitUntil } from './harness/wait.ts';

const KEY = 'mock/0';

function assertMessageRate(context: TestContext, messageCount: number, startTime: number, peerCount: number, maxPerPeerSecond: number): void {
  const elapsedSeconds = (Date.now() - startTime) / 1000;
  const summary = `${peerCount} peers sent the tracker ${messageCount} messages in ${elapsedSeconds} s`;
  context.diagnostic(summary);
  assert.ok(messageCount < maxPerPeerSecond * peerCount * elapsedSeconds, summary);
}

test('a tracker outage', async (context) => {
  const tracker = await startNpmTracker(context);
  const { deployment, gateway } = await startMockDeployment(context, { trackerUrl: tracker.url });
  const browser = await launchChromium(context);
  const members = [...deployment.startNativePeers(4), await deployment.openTab(browser)];
  await waitForLinks(members);
  await waitForUpdates(members, KEY, 1);

  await context.test('follows a time in which the settled mesh sends the tracker almost nothing', async (subtest) => {
    const [startTime, messageCount] = [Date.now(), tracker.messages.length];
    await waitForUpdates(members, KEY, 3);
    assertMessageRate(subtest, tracker.messages.length - messageCount, startTime, members.length, 0.5);
  });

  tracker.stop();
  const newcomer = await deployment.openTab(await launchChromium(context));

  await context.test('makes a new tab say why it cannot join', async () => {
    await waitForStatus(newcomer, KEY, 'loading', 'tracker_unreachable');
  });

  await context.test('does not stop the mesh from delivering or from repairing a crash', async () => {
    await members.shift()?.killProcess();
    await waitForUpdates(members, KEY, 3);
    assert.deepEqual(gateway.requests.filter(({ peerName }) => peerName === newcomer.name), []);
  });

  await context.test('ends with the new tab joining, and with few tracker messages', async (subtest) => {
    const { messages } = await startNpmTracker(subtest, tracker.port);
    const startTime = Date.now();
    await waitForSharedValue(newcomer, KEY);
    await waitForUpdates(deployment.listRunningPeers(), KEY, 2);
    assertMessageRate(subtest, messages.length, startTime, members.length + 1, 2);
    await assertSafety(deployment.listRunningPeers());
  });
});

test('a 429 without CORS headers makes the feed stale, and the tabs back off together', async (context) => {
  const throttledUpdateCount = 6;
  const { deployment, provider } = await startMockDeployment(context);
  const browsers = await Promise.all([launchChromium(context), launchChromium(context)]);
  const tabs = [];
  for (const browser of [...browsers, ...browsers]) tabs.push(await deployment.openTab(browser, { options: { sharePeer: false } }));
  await waitForLinks(tabs);
  const { version } = await waitForUpdates(tabs, KEY, 1);

  await provider.sendControl('throttle');
  const before = await provider.getStats();
  for (const tab of tabs) await waitForStatus(tab, KEY, 'stale', 'provider_failed');
  const after = await waitUntil(`the provider has published for ${throttledUpdateCount * MOCK_PERIOD_MS} ms`, async () => {
    const stats = await provider.getStats();
    return (stats.feeds[0]?.version ?? 0) >= version + throttledUpdateCount && stats;
  });
  const requestCount = after.requests - before.requests;
  const summary = `${requestCount} throttled requests from ${tabs.length} tabs in ${throttledUpdateCount} periods`;
  context.diagnostic(summary);
  assert.ok(requestCount <= 1.5 * throttledUpdateCount, summary);

  await provider.sendControl('throttle?for=0s');
  await waitForAgreement(tabs, KEY, version + throttledUpdateCount);
  await assertSafety(tabs);
});

test('all peers converge on the new block after a reorg at the same height', async (context) => {
  const address = '0x00000000000000000000000000000000000fe7c4';
  const anvil = await startAnvil(context);
  const [from] = await anvil.call<string[]>('eth_accounts');
  const sources = buildEthereumSources(`${anvil.url}/`, address).map((source) => ({ ...source, timing: { mode: 'sampled', periodMs: 1000 } as const }));
  await anvil.call('anvil_mine', 2);
  await anvil.call('eth_sendTransaction', { from, to: address, value: '0x1' });
  await anvil.call('anvil_mine', 1);
  const deployment = await Deployment.start(context, (await startTracker(context)).url, sources);
  const peers = [...deployment.startNativePeers(2), await deployment.openTab(await launchChromium(context))];
  await waitForLinks(peers);

  async function waitForHead(expectedBalance: string): Promise<string> {
    const head = await anvil.call<{ number: string; hash: string }>('eth_getBlockByNumber', 'latest', false);
    assert.equal(Number(head.number), 3);
    await waitUntil(`all peers show block ${head.hash} and the balance ${expectedBalance}`, async () => {
      assert.equal(JSON.parse((await waitForAgreement(peers, 'chain/block')).content).hash, head.hash);
      assert.equal(JSON.parse((await waitForAgreement(peers, 'chain/balance')).content).balances[address], expectedBalance);
      return true;
    });
    return head.hash;
  }
  const replacedHash = await waitForHead('1');
  await anvil.call('anvil_reorg', 1, [[{ from, to: address, value: '0x2', chainId: ANVIL_CHAIN_ID }, 0]]);
  const newHash = await waitForHead('2');
  assert.notEqual(newHash, replacedHash);
  for (const peer of peers) {
    const states = await peer.listStates();
    assertMonotonicVersions(peer.name, states);
    const hashes = states.filter(({ key, content }) => key === 'chain/block' && content).map(({ content }) => JSON.parse(content ?? '').hash);
    assert.ok(hashes.lastIndexOf(replacedHash) < hashes.indexOf(newHash), `${peer.name} returned to the replaced block`);
  }
});
