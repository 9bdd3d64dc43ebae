// A tab that is a holder keeps the saved versions in IndexedDB.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browser.ts';
import { startMockDeployment } from './harness/deployment.ts';
import type { Peer, Tab } from './harness/peers.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';

const SAVED_COUNT = 3;

async function listSavedVersions(peers: Peer[]): Promise<number[]> {
  const events = await Promise.all(peers.map((peer) => peer.listEventsOfType('saved')));
  return [...new Set(events.flat().map(({ version }) => version ?? NaN))];
}

/** Returns the version of each result of `get`. */
function getVersions(tab: Tab, versions: number[]): Promise<number[]> {
  return tab.page.evaluate((numbers) => {
    const feeds = probe.config.sources.map((source) => probe.createFeed(source));
    return Promise.all(feeds.flatMap((feed) => numbers.map(async (version) => Number((await probe.mesh.get(feed, version))?.version))));
  }, versions);
}

test('the last holder of saved versions is a tab', async (context) => {
  const { deployment } = await startMockDeployment(context);
  const profileDirectory = createTemporaryDirectory();
  const nativePeers = deployment.startNativePeers(2);
  const holder = await deployment.openTab(await launchChromium(context, { profileDirectory }));
  await waitUntil('versions are saved', async () => (await listSavedVersions([holder, ...nativePeers])).length >= SAVED_COUNT);
  const versions = await listSavedVersions([holder, ...nativePeers]);
  await Promise.all(nativePeers.map((peer) => peer.killProcess()));
  const requesterBrowser = await launchChromium(context);

  async function assertRetrievable(): Promise<void> {
    const requester = await deployment.openTab(requesterBrowser, { options: { receiveOnly: true } });
    assert.deepEqual(await getVersions(requester, versions), versions);
    await requester.page.close();
  }

  await context.test('they can be retrieved after its reload', async () => {
    await holder.page.reload();
    await assertRetrievable();
    assert.deepEqual(await holder.listEventsOfType('error'), []);
  });

  await context.test('they can be retrieved from a new tab after its browser was killed', async () => {
    await holder.killProcess();
    await deployment.openTab(await launchChromium(context, { profileDirectory }));
    await assertRetrievable();
  });
});
