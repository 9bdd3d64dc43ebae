// What a page can start before the package has loaded, and a start without any storage.
import assert from 'node:assert/strict';
import { mkdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { BROWSERS, launchChromium, launchFirefox, trackConnections } from './harness/browser.ts';
import { assertSafety, waitForSharedValue, waitForUpdates } from './harness/checks.ts';
import { REPOSITORY_ROOT, startMockProvider, startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';

const KEY = 'mock/0';
const [, SNIPPET = ''] = /<script>\s*(window\.preconnection = .*?)<\/script>/s.exec(readFileSync(join(REPOSITORY_ROOT, 'docs/integration.md'), 'utf8')) ?? [];

function createProfileWithoutSiteData(): string {
  const directory = createTemporaryDirectory();
  mkdirSync(join(directory, 'Default'));
  writeFileSync(join(directory, 'Default/Preferences'), JSON.stringify({ profile: { default_content_setting_values: { cookies: 2 } } }));
  return directory;
}

for (const [name, launchBrowser, skip] of BROWSERS) {
  test(`in ${name}`, { skip }, async (context) => {
    const [provider, tracker] = await Promise.all([startMockProvider(context), startTracker(context, ['--stun-listen', '127.0.0.1:0'])]);
    const iceServers = (await (await fetch(`${tracker.url.replace('ws:', 'http:')}/ice-servers`)).json()) as RTCIceServer[];
    const deployment = await Deployment.start(context, tracker.url, [provider.buildSource(0, provider.url)]);
    await waitForUpdates(deployment.startNativePeers(3), KEY, 0);

    await context.test("a tab joins on the socket and the connections of the documentation's snippet, and a follower closes them", async () => {
      const browser = await launchBrowser(context);
      const snippet = SNIPPET.replace('wss://tracker.example', tracker.url).replace('stun:tracker.example:3478', [iceServers[0]?.urls].flat()[0] ?? '');
      const openTab = (): ReturnType<Deployment['openTab']> =>
        deployment.openTab(browser, { options: { iceServers }, preparePage: (page) => trackConnections(page).then(() => page.evaluateOnNewDocument(`${snippet}; preconnection.socket.addEventListener('message', () => (window.hasReply = true))`)) });
      const leader = await openTab();
      await waitForSharedValue(leader, KEY);
      assert.deepEqual(await leader.page.evaluate('[window.hasReply, preconnection.peerConnections.some(({ remoteDescription }) => remoteDescription)]'), [true, true]);
      const follower = await openTab();
      await waitForSharedValue(follower, KEY);
      await waitUntil("the follower's are closed", () => follower.page.evaluate("preconnection.socket.readyState === WebSocket.CLOSED && connections.every(({ signalingState }) => signalingState === 'closed')"));
    });

    await context.test('a tab whose site data is blocked gets values from the mesh', async () => {
      const browser = await (name === 'Firefox' ? launchFirefox(context, { preferences: { 'network.cookie.cookieBehavior': 2 } }) : launchChromium(context, { profileDirectory: createProfileWithoutSiteData() }));
      const tab = await deployment.openTab(browser);
      await assert.rejects(tab.page.evaluate('localStorage.length'));
      await waitForSharedValue(tab, KEY);
    });
    await assertSafety(deployment.listRunningPeers());
  });
}
