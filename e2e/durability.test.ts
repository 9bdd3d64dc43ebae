// A tab that is a holder keeps the saved versions in IndexedDB.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { UnconfirmedVersionError } from 'fetchmesh';
import type { Browser } from 'puppeteer-core';
import { firefoxPath, launchChromium, launchFirefox } from './harness/browser.ts';
import { startMockDeployment, type Deployment } from './harness/deployment.ts';
import type { Peer, Tab } from './harness/peers.ts';
import { skipIfMissing } from './harness/process.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';

const SAVED_COUNT = 3;

/** A saved version and its hash. */
type Saved = [version: number, hash: string];

async function listSavedVersions(peers: Peer[]): Promise<Saved[]> {
  const events = await Promise.all(peers.map((peer) => peer.listEventsOfType('saved')));
  return [...new Map(events.flat().map(({ version, hash }) => [version ?? NaN, hash ?? '']))];
}

/** Returns the results of `get` for each version, with its hash or without. An `UnconfirmedVersionError` gives its values. */
function getVersions(tab: Tab, versions: Saved[], isByHash: boolean): Promise<Saved[]> {
  return tab.page.evaluate(async (saved, isByHash) => {
    const feeds = probe.config.sources.map((source) => probe.createFeed(source));
    const calls = feeds.flatMap((feed) => saved.map(([version, hash]) => probe.mesh.get(feed, version, isByHash ? { hash } : {})));
    const results = await Promise.all(calls.map((call) => (isByHash ? call : call.catch((error: UnconfirmedVersionError) => error.values))));
    return results.flat().map((value): Saved => [Number(value?.version), value?.hash ?? '']);
  }, versions, isByHash);
}

/** Saves versions on `holder` and two native peers, kills those, and returns the versions. */
async function leaveLastHolder(deployment: Deployment, holder: Tab): Promise<Saved[]> {
  const nativePeers = deployment.startNativePeers(2);
  await waitUntil('versions are saved', async () => (await listSavedVersions([holder, ...nativePeers])).length >= SAVED_COUNT);
  await Promise.all(nativePeers.map((peer) => peer.killProcess()));
  return listSavedVersions([holder, ...nativePeers]);
}

async function assertRetrievable(deployment: Deployment, browser: Browser, versions: Saved[]): Promise<void> {
  const requester = await deployment.openTab(browser, { options: { receiveOnly: true } });
  assert.deepEqual(await Promise.all([getVersions(requester, versions, true), getVersions(requester, versions, false)]), [versions, versions]);
  await requester.page.close();
}

test('the last holder of saved versions is a tab', async (context) => {
  const { deployment } = await startMockDeployment(context);
  const profileDirectory = createTemporaryDirectory();
  const holder = await deployment.openTab(await launchChromium(context, { profileDirectory }));
  const versions = await leaveLastHolder(deployment, holder);
  const requesterBrowser = await launchChromium(context);

  await context.test('they can be retrieved after its reload', async () => {
    await holder.page.reload();
    await assertRetrievable(deployment, requesterBrowser, versions);
    assert.deepEqual(await holder.listEventsOfType('error'), []);
  });

  await context.test('they can be retrieved from a new tab after its browser was killed', async () => {
    await holder.killProcess();
    await deployment.openTab(await launchChromium(context, { profileDirectory }));
    await assertRetrievable(deployment, requesterBrowser, versions);
  });
});

test('a Firefox tab serves saved versions after its reload', { skip: skipIfMissing('Firefox', firefoxPath) }, async (context) => {
  const { deployment } = await startMockDeployment(context);
  const holder = await deployment.openTab(await launchFirefox(context));
  const versions = await leaveLastHolder(deployment, holder);
  await holder.page.reload();
  await assertRetrievable(deployment, await launchChromium(context), versions);
});
