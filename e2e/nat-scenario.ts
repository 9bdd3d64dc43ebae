// nat.test.ts runs this file in namespaces of its own.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browser.ts';
import { assertSafety, waitForSharedValue, waitForUpdates } from './harness/checks.ts';
import { startMockProvider, startTracker } from './harness/commands.ts';
import { startCoturnAt } from './harness/coturn.ts';
import { Deployment } from './harness/deployment.ts';
import { Host, Internet, PUBLIC_ADDRESS } from './harness/nat.ts';

const KEY = 'mock/0';
const toPublicUrl = (url: string): string => url.replace('127.0.0.1', PUBLIC_ADDRESS);

test('peers behind NATs', async (context) => {
  assert.equal(process.pid, 1, 'this test changes the network: run nat.test.ts');
  const internet = new Internet(context);
  const provider = await startMockProvider(context);
  const trackerUrl = toPublicUrl((await startTracker(context)).url);
  const deployment = await Deployment.start(context, trackerUrl, [provider.buildSource(0, toPublicUrl(provider.url))]);
  const siteUrl = toPublicUrl(deployment.siteUrl);
  const options = { iceServers: [{ urls: `stun:${await startCoturnAt(context, PUBLIC_ADDRESS)}` }] };
  const createHostBehind = async (kind: 'cone' | 'symmetric'): Promise<Host> => internet.moveBehindNat(await Host.create(context), kind);
  const startNativePeer = ({ commandPrefix }: Host): unknown => deployment.startNativePeers(1, { options, commandPrefix });
  const waitUntilAllShare = async (): Promise<void> => {
    await Promise.all(deployment.listRunningPeers().map((peer) => waitForSharedValue(peer, KEY)));
    await waitForUpdates(deployment.listRunningPeers(), KEY, 1);
  };
  const [tabHost, nativeHost] = [await createHostBehind('cone'), await createHostBehind('cone')];

  await context.test('a tab and a native peer link through two NATs', async () => {
    startNativePeer(nativeHost);
    const extraArguments = ['--no-proxy-server', `--unsafely-treat-insecure-origin-as-secure=${siteUrl}`];
    await deployment.openTab(await launchChromium(context, { commandPrefix: tabHost.commandPrefix, extraArguments }), { options, siteUrl });
    await waitUntilAllShare();
  });

  await context.test('peers behind symmetric NATs join through a peer with a public address', async () => {
    for (const host of [await internet.createPublicHost(), await createHostBehind('symmetric'), await createHostBehind('symmetric')]) startNativePeer(host);
    await waitUntilAllShare();
  });

  await context.test('a tab and a native peer share again after they move to other networks', async () => {
    for (const host of [tabHost, nativeHost]) await internet.moveBehindNat(host, 'cone');
    await waitUntilAllShare();
  });
  await assertSafety(deployment.listRunningPeers());
});
