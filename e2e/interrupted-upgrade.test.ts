// Each release's storage is from fixtures/, and its open tab is a model. upgrade-beside-earlier-tab.ts runs the same check with a release's build.
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import type { Page } from 'puppeteer-core';
import { launchChromium } from './harness/browser.ts';
import { startTracker } from './harness/commands.ts';
import { serveSite } from './harness/deployment.ts';
import { deleteHeldEntries, importHeldEntries, type HeldEntries } from './harness/held-entries.ts';
import { FIXTURE_VERSION, importDatabase, startFixtureProvider, type DatabaseDump } from './harness/stored-values.ts';
import { checkInterruptedUpgrade } from './harness/upgrade.ts';

const readFixture = (name: string): unknown => JSON.parse(readFileSync(new URL(`fixtures/${name}.json`, import.meta.url), 'utf8'));

test('an upgrade beside an open tab, with a crash in the middle, loses no held version and no floor', { concurrency: true }, async (context) => {
  const subtests = ['0.1.0', '002b095', '6a2397b', '7296ca5c'].map((release) =>
    context.test(`from ${release}`, async (subtest) => {
      const [siteUrl, tracker, provider] = await Promise.all([serveSite(subtest), startTracker(subtest), startFixtureProvider(subtest, 'fixture')]);
      const heldVersions = release === '0.1.0' ? [] : [FIXTURE_VERSION, FIXTURE_VERSION + 1];
      const openEarlierTab = async (page: Page, isFirst: boolean): Promise<void> => {
        await page.goto(`${siteUrl}/other.html`);
        if (isFirst) await importDatabase(page, readFixture(`values-${release}`) as DatabaseDump);
        if (isFirst && heldVersions.length > 0) await importHeldEntries(page, readFixture(`held-${release}`) as HeldEntries);
        // Such a tab may be frozen, so its connections give way to no change of a database's version.
        await page.evaluate(async () => Object.assign(globalThis, { requests: (await indexedDB.databases()).map(({ name = '' }) => indexedDB.open(name)) }) && undefined);
      };
      const pageUrl = `${siteUrl}/?${provider.buildQuery(tracker.url, 'mesh', 'mesh')}`;
      await checkInterruptedUpgrade(subtest, { launchBrowser: launchChromium, provider, pageUrl, openEarlierTab, handleNewerPeerStop: deleteHeldEntries, heldVersions });
    }),
  );
  await Promise.all(subtests);
});
