// The driver's fallback and failure paths in real Chromium. It needs what `make test-e2e` builds.
import assert from 'node:assert/strict';
import { cpSync, rmSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { buildEthereumSources, startAnvil } from '../../../e2e/harness/anvil.ts';
import { launchChromium } from '../../../e2e/harness/browser.ts';
import { assertSafety, waitForAgreement, waitForSharedValue, waitForStatus, waitForUpdates } from '../../../e2e/harness/checks.ts';
import { CLI_PATH, REPOSITORY_ROOT, startTracker } from '../../../e2e/harness/commands.ts';
import { Deployment, serveSite, startMockDeployment } from '../../../e2e/harness/deployment.ts';
import { startProcess } from '../../../e2e/harness/process.ts';
import { createTemporaryDirectory } from '../../../e2e/harness/scope.ts';
import { waitUntil } from '../../../e2e/harness/wait.ts';

const KEY = 'mock/0';

test('a tab beside native peers', async (context) => {
  const trackers = await Promise.all([1, 2, 3].map(() => startTracker(context)));
  const { deployment } = await startMockDeployment(context, { trackerUrl: trackers[2]?.url });
  const nativePeers = deployment.startNativePeers(2);
  await waitForAgreement(nativePeers, KEY);
  await trackers[0]?.process.kill();
  const tab = await deployment.openTab(await launchChromium(context), {
    options: { trackers: trackers.map(({ url }) => url), receiveOnly: true },
    preparePage: (page) =>
      page.evaluateOnNewDocument(`{
        const { postMessage } = Worker.prototype;
        Worker.prototype.postMessage = function (message, transfer) {
          if (transfer?.length) throw new DOMException('not transferable', 'DataCloneError');
          postMessage.call(this, message);
        };
      }`),
  });

  await context.test('joins with one tracker down and one empty, and receives without transferable channels', async () => {
    await waitForSharedValue(tab, KEY);
    assert.equal((await tab.getStats()).paidRequestCount, 0);
  });

  await context.test('turns stale on time when its Worker hangs, and recovers with another', async () => {
    const { peerId } = await tab.getStats();
    await tab.page.workers()[0]?.evaluate('setTimeout(() => { for (;;); })');
    await waitForStatus(tab, KEY, 'stale', 'worker_unresponsive');
    await waitForSharedValue(tab, KEY);
    assert.notEqual((await tab.getStats()).peerId, peerId);
    await assertSafety([tab]);
  });
});

test('without WebAssembly, direct and shadow mode read a real Ethereum node, and mesh mode reports an error', async (context) => {
  const address = '0x00000000000000000000000000000000000fe7c4';
  const anvil = await startAnvil(context, 2);
  await anvil.call('anvil_setBalance', address, '0x10000000000000001');
  const distDirectory = createTemporaryDirectory();
  cpSync(join(REPOSITORY_ROOT, 'dist'), distDirectory, { recursive: true });
  rmSync(join(distDirectory, 'fetchmesh.wasm'));
  const siteUrl = await serveSite(context, distDirectory);
  const deployment = await Deployment.start(context, (await startTracker(context)).url, buildEthereumSources(`${anvil.url}/`, address));
  const peers = deployment.startNativePeers(1);
  const browser = await launchChromium(context);

  for (const mode of ['direct', 'shadow'] as const) {
    const tab = await deployment.openTab(browser, { siteUrl, options: { mode } });
    await waitForAgreement([tab, ...peers], 'chain/block', 1);
    const { content } = await waitForAgreement([tab, ...peers], 'chain/balance', 1);
    assert.equal(JSON.parse(content).balances[address], '18446744073709551617');
  }
  const tab = await deployment.openTab(browser, { siteUrl });
  await waitForStatus(tab, 'chain/block', 'error');
  assert.match((await tab.listEventsOfType('error'))[0]?.message ?? '', /cannot load .*fetchmesh\.wasm: HTTP 404/);
  assert.equal((await tab.getStats()).paidRequestCount, 0);
});

test('the heartbeats of a long poll keep a feed live between versions that are 8 s apart', async (context) => {
  const scenarioPath = join(createTemporaryDirectory(), 'scenario.yaml');
  const group = { name: 'prices', count: 1, cadence: 'irregular', timing: 'long_poll', interval: { min: '8s', max: '8s' } };
  writeFileSync(scenarioPath, JSON.stringify({ feeds: { groups: [group] } }));
  const provider = startProcess(context, CLI_PATH, ['provider', scenarioPath, '--listen', '127.0.0.1:0', '--readable']);
  const [url] = await provider.waitForOutput(/^http:\S+/);
  const deployment = await Deployment.start(context, (await startTracker(context)).url, [
    { kind: 'http', key: KEY, scope: 'public', trust: 'trustPeers', url: `${url}/feeds/0`, response: 'envelope', timing: { mode: 'long_poll' } },
  ]);
  const tab = await deployment.openTab(await launchChromium(context));
  const { version } = await waitForUpdates([tab], KEY, 1);
  await waitUntil('the next version is shown', async () => (await tab.getState(KEY))?.version === version + 1);
  assert.deepEqual((await tab.listStates()).filter((state) => state.version === version).map(({ status }) => status), ['live']);
  // One request for the first version, one per later version, and the one that is open.
  assert.ok((await tab.getStats()).paidRequestCount <= version + 2);
});
