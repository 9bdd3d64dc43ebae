// Usage: ./isolate.sh node --import tsx upgrade-beside-earlier-tab.ts CHECKOUT
//
// Runs the check of interrupted-upgrade.test.ts in both browsers, with the release that `make build` has built in CHECKOUT as the open tab.
import { existsSync, rmSync, symlinkSync } from 'node:fs';
import { join, resolve } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'puppeteer-core';
import { launchChromium, launchFirefox } from './harness/browser.ts';
import { waitForAgreement } from './harness/checks.ts';
import { REPOSITORY_ROOT, startTracker } from './harness/commands.ts';
import { serveSite } from './harness/deployment.ts';
import { Tab } from './harness/peers.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { FIXTURE_SOURCE_NAMES, FIXTURE_VERSION, startFixtureProvider } from './harness/stored-values.ts';
import { checkInterruptedUpgrade } from './harness/upgrade.ts';
import { waitUntil } from './harness/wait.ts';

/** A tab of 0.3.0 notices the stop of another peer within 4 s, and deletes within 10 s more. */
const DELETION_TIME_MS = 15_000;

const earlierCheckout = resolve(process.argv[2] ?? '');
const heldVersions = existsSync(join(earlierCheckout, 'js/src/worker/held-store.ts')) ? [FIXTURE_VERSION, FIXTURE_VERSION + 1] : [];

for (const launchBrowser of [launchChromium, launchFirefox]) {
  test(`${launchBrowser.name} with a tab of ${earlierCheckout}`, async (context) => {
    const distLink = join(createTemporaryDirectory(), 'dist');
    const deploy = (checkout: string): void => {
      rmSync(distLink, { force: true });
      symlinkSync(join(checkout, 'dist'), distLink);
    };
    const [siteUrl, tracker, provider] = await Promise.all([serveSite(context, distLink), startTracker(context), startFixtureProvider(context)]);
    const pageUrl = `${siteUrl}/?${provider.buildQuery(tracker.url, 'mesh', 'mesh')}`;
    const openEarlierTab = async (page: Page, isFirst: boolean): Promise<void> => {
      const tab = new Tab('earlier tab', page);
      deploy(earlierCheckout);
      await page.goto(pageUrl);
      await waitUntil('the earlier engine runs', async () => (await tab.getStats()).engine === 'running');
      for (const version of isFirst ? [FIXTURE_VERSION, FIXTURE_VERSION + 1] : []) {
        provider.version = version;
        for (const name of FIXTURE_SOURCE_NAMES) await waitForAgreement([tab], `mesh/${name}`, version);
        if (heldVersions.length > 0) await waitUntil(`version ${version} is held`, async () => (await tab.listEventsOfType('held')).filter((event) => event.version === version).length >= 2);
      }
      deploy(REPOSITORY_ROOT);
    };
    await checkInterruptedUpgrade(context, { launchBrowser, provider, pageUrl, openEarlierTab, handleNewerPeerStop: () => sleep(DELETION_TIME_MS), heldVersions });
  });
}
