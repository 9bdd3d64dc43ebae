// Usage: ./isolate.sh node --import tsx record-stored-values.ts DIST_DIRECTORY DATABASE_NAME OUTPUT_FILE [ENDPOINT_GROUP]
//
// Runs a release's build in Chromium, once in mesh mode and once in direct mode, and exports the database that it wrote.
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { createPage, launchChromium } from './harness/browser.ts';
import { waitForStatus } from './harness/checks.ts';
import { serveSite } from './harness/deployment.ts';
import { startNpmTracker } from './harness/npm-tracker.ts';
import { Tab } from './harness/peers.ts';
import { exportDatabase, FIXTURE_SOURCE_NAMES, startFixtureProvider } from './harness/stored-values.ts';

const [distDirectory, databaseName = '', outputPath = '', endpointGroup] = process.argv.slice(2);

test(`record ${databaseName}`, async (context) => {
  const [siteUrl, tracker, provider] = await Promise.all([serveSite(context, distDirectory), startNpmTracker(context), startFixtureProvider(context, endpointGroup)]);
  const tab = new Tab('tab', await createPage(await launchChromium(context)));
  for (const mode of ['mesh', 'direct'] as const) {
    await tab.page.goto(`${siteUrl}/?${provider.buildQuery(tracker.url, mode, mode)}`);
    for (const name of FIXTURE_SOURCE_NAMES) await waitForStatus(tab, `${mode}/${name}`, 'live');
  }
  writeFileSync(outputPath, `${JSON.stringify(await exportDatabase(tab.page, databaseName), undefined, 1)}\n`);
});
