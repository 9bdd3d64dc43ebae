// An upgrade that a crash interrupts, in a browser in which a tab of the earlier release is open.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import type { Browser, Page } from 'puppeteer-core';
import { createPage, killBrowser } from './browser.ts';
import { waitForAgreement } from './checks.ts';
import { Tab } from './peers.ts';
import { createTemporaryDirectory, type Scope } from './scope.ts';
import { FIXTURE_SOURCE_NAMES, FIXTURE_VERSION, type FixtureProvider } from './stored-values.ts';
import { waitUntil } from './wait.ts';

export interface Upgrade {
  launchBrowser: (scope: Scope, options: { profileDirectory: string }) => Promise<Browser>;
  provider: FixtureProvider;
  /** The URL of the test page with this release, for the sources with the key prefix `mesh`. */
  pageUrl: string;
  /** Makes `page` a tab of the earlier release. The first one stores FIXTURE_VERSION, and holds `heldVersions`. */
  openEarlierTab: (page: Page, isFirst: boolean) => Promise<unknown>;
  /** Resolves when that tab has done what the stop of a newer peer makes it do. */
  handleNewerPeerStop: (page: Page) => Promise<unknown>;
  heldVersions: number[];
}

const KEYS = FIXTURE_SOURCE_NAMES.map((name) => `mesh/${name}`);

/** Fails if a tab of this release lacks a held version, or shows one below the earlier release's floor. */
export async function checkInterruptedUpgrade(scope: Scope, { launchBrowser, provider, pageUrl, openEarlierTab, handleNewerPeerStop, heldVersions }: Upgrade): Promise<void> {
  const profileDirectory = createTemporaryDirectory();
  let browser = await launchBrowser(scope, { profileDirectory });
  let earlierPage = await createPage(browser);
  await openEarlierTab(earlierPage, true);
  provider.version = FIXTURE_VERSION - 1;
  await (await createPage(browser)).goto(pageUrl);
  await earlierPage.evaluate(async () => {
    while (!(await indexedDB.databases()).some(({ name }) => name?.startsWith('fetchmesh-held-2/')));
  });
  await killBrowser(browser);

  browser = await launchBrowser(scope, { profileDirectory });
  earlierPage = await createPage(browser);
  await openEarlierTab(earlierPage, false);
  const hashes = heldVersions.map((version) => createHash('sha256').update(String(version / 4)).digest('hex'));
  for (const isLast of [false, true]) {
    const tab = new Tab('tab', await createPage(browser));
    await tab.page.goto(pageUrl);
    await waitUntil('the stored values have been read, and the private source has been polled', async () => {
      const [states, requests] = [await tab.listStates(), await tab.listEventsOfType('request')];
      return states.some(({ cached, version }) => cached ?? version) && requests.some(({ key }) => key === 'mesh/private');
    });
    const found = await tab.page.evaluate((versions, hashes) => {
      const price = probe.createFeed(probe.config.sources[0] as (typeof probe.config.sources)[0]);
      return Promise.all(versions.map(async (version, index) => Number((await probe.mesh.get(price, version, { hash: hashes[index] }))?.version)));
    }, heldVersions, hashes);
    assert.deepEqual(found, heldVersions);
    if (isLast) {
      provider.version = FIXTURE_VERSION + 2;
      for (const key of KEYS) await waitForAgreement([tab], key, provider.version);
    }
    assert.deepEqual((await tab.listStates()).filter(({ version = Infinity }) => version < FIXTURE_VERSION), []);
    assert.deepEqual(await tab.listEventsOfType('error'), []);
    await tab.page.close();
    if (!isLast) await handleNewerPeerStop(earlierPage);
  }
}
