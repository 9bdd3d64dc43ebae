// Usage: ./isolate.sh node --import tsx record-held-entries.ts DIST_DIRECTORY OUTPUT_FILE
//
// Runs a release's build in Chromium until it holds two versions of each public feed, and exports the entries that it wrote.
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { createPage, launchChromium } from './harness/browser.ts';
import { serveSite } from './harness/deployment.ts';
import { exportHeldEntries } from './harness/held-entries.ts';
import { startNpmTracker } from './harness/npm-tracker.ts';
import { Tab } from './harness/peers.ts';
import { FIXTURE_VERSION, startFixtureProvider } from './harness/stored-values.ts';
import { waitUntil } from './harness/wait.ts';

const [distDirectory, outputPath = ''] = process.argv.slice(2);

test('record the held entries', async (context) => {
  const [siteUrl, tracker, provider] = await Promise.all([serveSite(context, distDirectory), startNpmTracker(context), startFixtureProvider(context, 'fixture')]);
  const tab = new Tab('tab', await createPage(await launchChromium(context)));
  await tab.page.goto(`${siteUrl}/?${provider.buildQuery(tracker.url, 'mesh', 'mesh')}`);
  for (const version of [FIXTURE_VERSION, FIXTURE_VERSION + 1]) {
    provider.version = version;
    await waitUntil(`version ${version} is held`, async () => (await tab.listEventsOfType('held')).filter((event) => event.version === version).length >= 2);
  }
  writeFileSync(outputPath, `${JSON.stringify(await exportHeldEntries(tab.page), undefined, 1)}\n`);
});
