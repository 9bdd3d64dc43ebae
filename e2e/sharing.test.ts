// What tabs hold for each other, and what they never send.
import assert from 'node:assert/strict';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import type { Page } from 'puppeteer-core';
import { launchChromium } from './harness/browser.ts';
import { waitForAgreement, waitForLinks, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { copyDistDirectory, serveSite, startMockDeployment } from './harness/deployment.ts';
import { startJsonProvider } from './harness/json-provider.ts';
import { startNpmTracker } from './harness/npm-tracker.ts';
import type { Tab } from './harness/peers.ts';
import { waitUntil } from './harness/wait.ts';

const KEY = 'mock/0';

test('the peers of one browser count as one holder', async (context) => {
  const { deployment } = await startMockDeployment(context);
  const countEvents = async (type: string): Promise<number> =>
    (await Promise.all(deployment.listRunningPeers().map((peer) => peer.listEventsOfType(type)))).flat().length;
  const browser = await launchChromium(context);
  for (let index = 0; index < 4; index++) await deployment.openTab(browser, { options: { sharePeer: false } });
  deployment.startNativePeers(1);
  await waitForLinks(deployment.listRunningPeers());
  await waitForUpdates(deployment.listRunningPeers(), KEY, 4);
  assert.ok((await countEvents('held')) > 0);
  assert.equal(await countEvents('saved'), 0, 'five peers on two devices reported a version as saved');

  await deployment.openTab(await launchChromium(context));
  await waitUntil('three devices have saved a version', async () => (await countEvents('saved')) > 0);
});

declare global {
  /** The data channel messages that the tab has sent or received, with one character per byte. */
  var capturedPackets: { direction: 'sent' | 'received'; text: string }[];
}

/** Runs in the page and in the Worker. It sees each packet before encryption or after decryption. */
function capturePackets(): void {
  const output = new BroadcastChannel(`capture-${location.port}`);
  const capture = (direction: string, data: ArrayBuffer | Uint8Array): void => output.postMessage({ direction, text: String.fromCharCode(...new Uint8Array(data)) });
  const { send } = RTCDataChannel.prototype as { send(data: Uint8Array): void };
  const observedChannels = new WeakSet<RTCDataChannel>();
  Object.assign(RTCDataChannel.prototype, {
    send(this: RTCDataChannel, data: Uint8Array) {
      capture('sent', data);
      send.call(this, data);
    },
    addEventListener(this: RTCDataChannel, ...parameters: Parameters<EventTarget['addEventListener']>) {
      if (!observedChannels.has(this)) EventTarget.prototype.addEventListener.call(this, 'message', (event) => capture('received', (event as MessageEvent).data));
      observedChannels.add(this);
      EventTarget.prototype.addEventListener.apply(this, parameters);
    },
  });
}

test('private sources and credentials are absent from peer and tracker traffic', async (context) => {
  const secrets = {
    header: 'secret-header-4f1c',
    query: 'secret-query-9b27',
    privateKey: 'secret-portfolio/v1',
    privateName: 'secret-account-77d0',
    privateProvider: 'secret-broker',
    privateContent: 'secret-position-e35a',
  };
  const tracker = await startNpmTracker(context);
  const { deployment, provider, gateway } = await startMockDeployment(context, { trackerUrl: tracker.url });
  let version = 0;
  const { source } = await startJsonProvider(context, secrets.privateKey, 1000, () => ({ version: ++version, position: secrets.privateContent }));
  const publicSource = provider.buildSource(0, gateway.url);
  const sources = [
    { ...publicSource, url: `${publicSource.url}?key=${secrets.query}`, headers: { 'x-api-key': secrets.header } },
    { ...source, scope: 'private' as const, feed: secrets.privateName, provider: secrets.privateProvider },
  ];

  const distDirectory = copyDistDirectory();
  const workerPath = join(distDirectory, 'worker.js');
  writeFileSync(workerPath, `globalThis.__name = (target) => target; (${capturePackets})();\n${readFileSync(workerPath, 'utf8')}`);
  const siteUrl = await serveSite(context, distDirectory);
  async function preparePage(page: Page): Promise<void> {
    await page.evaluateOnNewDocument(capturePackets);
    await page.evaluateOnNewDocument(() => {
      globalThis.capturedPackets = [];
      new BroadcastChannel(`capture-${location.port}`).onmessage = ({ data }) => capturedPackets.push(data);
    });
  }
  // Every link has a tab at one end, so the tabs capture the native peer's traffic too.
  const tabs: Tab[] = [];
  for (let index = 0; index < 2; index++) tabs.push(await deployment.openTab(await launchChromium(context), { siteUrl, sources, preparePage }));
  const peers = [...tabs, ...deployment.startNativePeers(1, { sources })];
  await waitForLinks(peers);
  for (const peer of peers) assert.equal((await waitForStatus(peer, secrets.privateKey, 'live')).origin, 'provider');
  let latest = await waitForUpdates(peers, KEY, 3);

  // No tab sends a version that the native peer fetches as the feed's root.
  const packets = await waitUntil('the capture has the content of one version in both directions', async () => {
    const shared = latest;
    latest = await waitForAgreement(peers, KEY, shared.version + 1);
    const captured = (await Promise.all(tabs.map((tab) => tab.page.evaluate(() => capturedPackets)))).flat();
    for (const direction of ['sent', 'received']) {
      assert.ok(captured.some((packet) => packet.direction === direction && packet.text.includes(shared.content)), `no ${direction} packet has the public content`);
    }
    return captured;
  });
  context.diagnostic(`captured ${packets.length} packets and ${tracker.messages.length} tracker messages`);
  assert.ok(packets.some(({ text }) => text.includes(KEY)), 'no packet has the key of the public source');
  assert.ok(gateway.requests.every(({ headers }) => headers['x-api-key'] === secrets.header));
  const traffic = [...packets.map(({ text }) => text), ...tracker.messages].join('\n');
  for (const [name, secret] of Object.entries({ ...secrets, providerHost: new URL(gateway.url).host })) {
    assert.ok(!traffic.includes(secret), `the traffic contains ${name}`);
  }
});
