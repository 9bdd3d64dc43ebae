// During a deploy, tabs of the old and of the new release are open at the same time.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { BROWSERS, launchChromium } from './harness/browser.ts';
import { assertSafety, waitForSharedValue, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { REPOSITORY_ROOT } from './harness/commands.ts';
import { copyDistDirectory, serveSite, startMockDeployment } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import { waitUntil } from './harness/wait.ts';

/** Returns the directory of a package whose wire protocol has another version. */
async function buildIncompatibleRelease(): Promise<string> {
  const directory = copyDistDirectory();
  const sourcePath = join(REPOSITORY_ROOT, 'internal/core/network/message.go');
  const source = readFileSync(sourcePath, 'utf8');
  const modified = source.replace(/(rotocolVersion\s+=) (\d+)/, '$1 $2 + 1');
  assert.notEqual(modified, source, `${sourcePath} does not define the protocol version`);
  const [modifiedPath, overlayPath] = [join(directory, 'message.go'), join(directory, 'overlay.json')];
  writeFileSync(modifiedPath, modified);
  writeFileSync(overlayPath, JSON.stringify({ Replace: { [sourcePath]: modifiedPath } }));
  const buildArguments = ['build', '-buildmode=c-shared', '-buildvcs=false', '-trimpath', '-overlay', overlayPath, '-o', join(directory, 'fetchmesh.wasm'), './cmd/wasm'];
  await promisify(execFile)('go', buildArguments, { cwd: REPOSITORY_ROOT, env: { ...process.env, GOOS: 'wasip1', GOARCH: 'wasm' } });
  return directory;
}

test('a release that changes a source shares the unchanged sources with the old release', async (context) => {
  const { deployment, provider, gateway } = await startMockDeployment(context, { feedCount: 2 });
  // The new release keeps mock/0, and reads another feed under the key mock/1. The provider signs that feed for mock/2.
  const sources = [provider.buildSource(0, gateway.url), { ...provider.buildSource(2, gateway.url), key: 'mock/1', trust: 'trustPeers' as const }];
  const oldPeers = [...deployment.startNativePeers(2), await deployment.openTab(await launchChromium(context))];
  const newTab = await deployment.openTab(await launchChromium(context), { sources });
  await waitForSharedValue(newTab, 'mock/0');
  const [oldState, newState] = await Promise.all([waitForUpdates(oldPeers, 'mock/1', 1), waitForUpdates([newTab], 'mock/1', 1)]);
  assert.deepEqual([JSON.parse(oldState.content).symbol, JSON.parse(newState.content).symbol], ['ETH/USD', 'SOL/USD']);
  const newTabPaths = new Set(gateway.requests.filter(({ peerName }) => peerName === newTab.name).map(({ path }) => path));
  assert.ok(!newTabPaths.has('/feeds/1'), 'the new release requested a feed that only the old release watches');
  await assertSafety(oldPeers);
  await assertSafety([newTab]);
});

test('the first tabs of a release with another wire protocol are live beside the old mesh', async (context) => {
  const siteUrl = await serveSite(context, await buildIncompatibleRelease());
  const { deployment } = await startMockDeployment(context);
  const oldPeers = deployment.startNativePeers(7);
  await waitForUpdates(oldPeers, 'mock/0', 0);
  const [browser, tabOptions] = [await launchChromium(context), { siteUrl, options: { sharePeer: false } }];
  const newTabs = [await deployment.openTab(browser, tabOptions), await deployment.openTab(browser, tabOptions)];
  await waitForUpdates([...oldPeers, ...newTabs], 'mock/0', 2);
  await Promise.all(newTabs.map((tab) => waitForSharedValue(tab, 'mock/0')));
  await assertSafety([...oldPeers, ...newTabs]);
});

for (const [name, launchBrowser, skip] of BROWSERS) {
  test(`in ${name}, minRelease ends the requests of an older tab, which gets an event and says why it is stale`, { skip }, async (context) => {
    let remoteConfig: object = { mode: 'mesh', minRelease: '1.9' };
    const { url } = await startHttpServer(context, (_, response) => response.writeHead(200, { 'access-control-allow-origin': '*' }).end(JSON.stringify(remoteConfig)));
    const { deployment, provider, gateway } = await startMockDeployment(context);
    const [browser, options] = [await launchBrowser(context), { remoteConfigUrl: url, remoteConfigIntervalMs: 200 }];
    const oldTab = await deployment.openTab(browser, { options: { ...options, release: '1.9' }, sources: [provider.buildSource(1, gateway.url)] });
    const newTab = await deployment.openTab(browser, { options: { ...options, release: '1.10' } });
    await waitForStatus(oldTab, 'mock/1', 'live');

    remoteConfig = { mode: 'mesh', minRelease: '1.10', rollbackWindowMs: 1000 };
    await waitForStatus(oldTab, 'mock/1', 'stale', 'outdated');
    await waitUntil('the old tab has no Worker', async () => (await oldTab.getStats()).engine === 'stopped' && (name !== 'Chromium' || oldTab.page.workers().length === 0));
    const requestCount = gateway.requests.length;
    await waitForUpdates([newTab], 'mock/0', 2);
    assert.deepEqual(new Set(gateway.requests.slice(requestCount).map(({ path }) => path)), new Set(['/feeds/0']));
    assert.deepEqual([(await oldTab.listEventsOfType('outdated')).length, (await newTab.listEventsOfType('outdated')).length], [1, 0]);
  });
}
