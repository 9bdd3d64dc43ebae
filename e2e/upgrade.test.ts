// The IndexedDB that an earlier release wrote. record-stored-values.ts has exported it from Chromium running that release's build.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test, type TestContext } from 'node:test';
import { createPage, launchChromium } from './harness/browser.ts';
import { waitForAgreement, waitForStatus } from './harness/checks.ts';
import { startTracker } from './harness/commands.ts';
import { serveSite } from './harness/deployment.ts';
import { Tab } from './harness/peers.ts';
import { exportDatabase, FIXTURE_SOURCE_NAMES, FIXTURE_VERSION, importDatabase, startFixtureProvider, type DatabaseDump } from './harness/stored-values.ts';
import { waitUntil } from './harness/wait.ts';

const MODES = ['mesh', 'direct'] as const;

async function checkUpgrade(context: TestContext, release: string): Promise<void> {
  const dump = JSON.parse(readFileSync(new URL(`fixtures/values-${release}.json`, import.meta.url), 'utf8')) as DatabaseDump;
  const browser = await launchChromium(context);
  const subtests = MODES.flatMap((writerMode) => MODES.map((mode) => [writerMode, mode] as const)).map(([writerMode, mode]) =>
    context.test(`stored in ${writerMode} mode and opened in ${mode} mode`, async (subtest) => {
      // Each site is another origin, with its own database.
      const [siteUrl, tracker, provider] = await Promise.all([serveSite(subtest), startTracker(subtest), startFixtureProvider(subtest, 'fixture')]);
      const keys = FIXTURE_SOURCE_NAMES.map((name) => `${writerMode}/${name}`);
      const tab = new Tab('tab', await createPage(browser));
      await tab.page.goto(`${siteUrl}/other.html`);
      await importDatabase(tab.page, dump);

      provider.version = FIXTURE_VERSION - 1;
      await tab.page.goto(`${siteUrl}/?${provider.buildQuery(tracker.url, writerMode, mode)}`);
      await waitUntil('the lagging provider has answered for every source', async () => {
        const requests = await tab.listEventsOfType('request');
        return keys.every((key) => requests.some((request) => request.key === key));
      });
      const { version, content, origin } = await waitForStatus(tab, `${writerMode}/price`, 'stale');
      assert.deepEqual([version, content, origin], [FIXTURE_VERSION, '125', 'storage']);
      assert.equal((await waitForStatus(tab, `${writerMode}/block`, 'stale')).version, FIXTURE_VERSION);

      provider.version = FIXTURE_VERSION + 1;
      for (const key of keys) await waitForAgreement([tab], key, FIXTURE_VERSION + 1);
      assert.deepEqual((await tab.listStates()).filter((state) => (state.version ?? Infinity) < FIXTURE_VERSION || state.epoch), []);
      assert.deepEqual(await tab.listEventsOfType('error'), []);
      assert.doesNotMatch(JSON.stringify((await exportDatabase(tab.page, dump.name)).rows), /private/);
      await tab.page.close();
    }),
  );
  await Promise.all(subtests);
}

for (const release of ['0.1.0', '002b095']) {
  test(`the values that ${release} stored open with their version floor`, { concurrency: true }, (context) => checkUpgrade(context, release));
}
