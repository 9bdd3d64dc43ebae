// Links between different browsers, through STUN and TURN, and over a slow uplink.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { networkInterfaces } from 'node:os';
import { test } from 'node:test';
import type { Page } from 'puppeteer-core';
import { createNetworkEmulator, firefoxPath, launchChromium, launchFirefox, trackConnections } from './harness/browser.ts';
import { assertSafety, waitForAgreement, waitForSharedValue, waitForUpdates } from './harness/checks.ts';
import { startCoturnAt, TURN_USER, turnserverPath } from './harness/coturn.ts';
import { startMockDeployment } from './harness/deployment.ts';
import { startJsonProvider } from './harness/json-provider.ts';
import type { Tab } from './harness/peers.ts';
import { skipIfMissing } from './harness/process.ts';
import type { Scope } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';

const KEY = 'mock/0';
const coturnOptions = { skip: skipIfMissing('coturn', turnserverPath) };

/** Starts coturn and returns its HOST:PORT. Chromium does not use an ICE server on a loopback address. */
function startCoturn(scope: Scope): Promise<string> {
  const address = Object.values(networkInterfaces()).flat().find((entry) => entry?.family === 'IPv4' && !entry.internal)?.address;
  assert.ok(address, 'the machine has no IPv4 address other than loopback');
  return startCoturnAt(scope, address);
}

/** Returns the types of the candidates in the remote descriptions of a tab's connected links. */
async function listRemoteCandidateTypes(tab: Tab): Promise<string[]> {
  const descriptions = await tab.page.evaluate(() => connections.filter(({ connectionState }) => connectionState === 'connected').map(({ remoteDescription }) => remoteDescription?.sdp));
  return [...new Set(descriptions.join().match(/(?<= typ )\w+/g))];
}

test('Chromium and Firefox share one mesh', { skip: skipIfMissing('Firefox', firefoxPath) }, async (context) => {
  const { deployment } = await startMockDeployment(context);
  const [chromium, firefox] = await Promise.all([launchChromium(context), launchFirefox(context)]);
  const tabs = [await deployment.openTab(chromium), await deployment.openTab(firefox)];
  // With two peers, each value from a peer has crossed between the browsers.
  await Promise.all(tabs.map((tab) => waitForSharedValue(tab, KEY)));
  deployment.startNativePeers(1);
  await deployment.openTab(firefox, { options: { sharePeer: false } });
  await waitForUpdates(deployment.listRunningPeers(), KEY, 2);
  await assertSafety(deployment.listRunningPeers());
});

test('tabs that cannot use host candidates link through the addresses that STUN reports', coturnOptions, async (context) => {
  const { deployment } = await startMockDeployment(context);
  const options = { iceServers: [{ urls: `stun:${await startCoturn(context)}` }] };
  // Behind a NAT, a remote peer's host candidates are unreachable.
  async function preparePage(page: Page): Promise<void> {
    await trackConnections(page);
    await page.evaluateOnNewDocument(() => {
      const { setRemoteDescription } = RTCPeerConnection.prototype as { setRemoteDescription(description: RTCSessionDescriptionInit): Promise<void> };
      RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }: RTCSessionDescriptionInit) {
        return setRemoteDescription.call(this, { type, sdp: sdp?.replace(/a=candidate:.* typ host.*\r?\n/g, '') });
      };
    });
  }
  const first = await deployment.openTab(await launchChromium(context), { options, preparePage });
  const second = await deployment.openTab(await launchChromium(context), { options: { ...options, receiveOnly: true }, preparePage });
  await waitForSharedValue(second, KEY);
  for (const tab of [first, second]) assert.deepEqual(await listRemoteCandidateTypes(tab), ['srflx']);
});

test('a tab with only a TURN relay shares with a tab and a native peer', coturnOptions, async (context) => {
  const { deployment } = await startMockDeployment(context);
  const iceServers = [{ urls: `turn:${await startCoturn(context)}`, ...TURN_USER }];
  const relayedTab = await deployment.openTab(await launchChromium(context), { options: { iceServers, iceTransportPolicy: 'relay' } });
  const otherTab = await deployment.openTab(await launchChromium(context), { options: { iceServers, receiveOnly: true }, preparePage: trackConnections });
  await waitForSharedValue(otherTab, KEY);
  assert.deepEqual(await listRemoteCandidateTypes(otherTab), ['relay']);
  deployment.startNativePeers(1);
  await waitForSharedValue(relayedTab, KEY);
  await assertSafety(deployment.listRunningPeers());
});

test('a burst over a 1 Mbps uplink throws nothing and does not block a small feed', async (context) => {
  const uploadBytesPerSecond = 125_000;
  const payloadBytes = 250_000;
  const pullerCount = 4;
  let body = { version: 1, padding: '' };
  const large = await startJsonProvider(context, 'large', 1000, () => body);
  const { deployment } = await startMockDeployment(context);
  deployment.sources.push(large.source);
  const tab = await deployment.openTab(await launchChromium(context), {
    preparePage: async (page) => (await createNetworkEmulator(page))({ uploadBytesPerSecond }),
  });
  const pullers = deployment.startNativePeers(pullerCount, { options: { receiveOnly: true } });
  for (const key of deployment.keys) await waitForAgreement([tab, ...pullers], key);

  body = { version: 2, padding: randomBytes(payloadBytes / 2).toString('hex') };
  const startTime = Date.now();
  await waitUntil('every puller shows the large version', async () => (await Promise.all(pullers.map((peer) => peer.getState('large')))).every((state) => state?.version === 2));
  const durationMs = Date.now() - startTime;
  context.diagnostic(`${pullerCount} copies of ${payloadBytes} bytes took ${durationMs} ms`);
  assert.ok(durationMs > (500 * pullerCount * payloadBytes) / uploadBytesPerSecond, 'the upload limit had no effect');
  for (const peer of pullers) {
    const staleStates = (await peer.listStates()).filter(({ key, time, status }) => key === KEY && time > startTime && status !== 'live');
    assert.deepEqual(staleStates, []);
  }
  assert.deepEqual([...(await tab.listEventsOfType('error')), ...(await tab.listEventsOfType('uncaught'))], []);
});
