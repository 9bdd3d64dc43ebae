// The browser storage that an earlier release wrote. record-stored-values.ts has exported it from Chromium running that release's build.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test, type TestContext } from 'node:test';
import { createPage, launchChromium } from './harness/browser.ts';
import { assertMonotonicVersions, waitForAgreement, waitForStatus } from './harness/checks.ts';
import { startTracker } from './harness/commands.ts';
import { serveSite } from './harness/deployment.ts';
import { Tab } from './harness/peers.ts';
import { exportDatabase, FIXTURE_SOURCE_NAMES, FIXTURE_VERSION, importDatabase, startFixtureProvider, type DatabaseDump } from './harness/stored-values.ts';
import { waitUntil } from './harness/wait.ts';

const MODES = ['mesh', 'direct'] as const;

function readFixture(release: string): DatabaseDump {
  return JSON.parse(readFileSync(new URL(`fixtures/values-${release}.json`, import.meta.url), 'utf8')) as DatabaseDump;
}

function waitForRequests(tab: Tab, keys: string[]): Promise<unknown> {
  return waitUntil('the provider has answered for every source', async () => {
    const requests = await tab.listEventsOfType('request');
    return keys.every((key) => requests.some((request) => request.key === key));
  });
}

/** Waits until each public source is loading with the fixture's value as cached, and asserts that the private one has none. */
async function waitForCachedValues(tab: Tab, keyPrefix: string): Promise<void> {
  const waitForCached = (name: string): Promise<{ version: number; content: string } | undefined> =>
    waitUntil(`${name} has a cached value`, async () => (await waitForStatus(tab, `${keyPrefix}/${name}`, 'loading')).cached);
  assert.deepEqual(await waitForCached('price'), { version: FIXTURE_VERSION, content: '125' });
  assert.equal((await waitForCached('block'))?.version, FIXTURE_VERSION);
  assert.equal((await waitForStatus(tab, `${keyPrefix}/private`, 'loading')).cached, undefined);
}

async function checkUpgrade(context: TestContext, release: string): Promise<void> {
  const dump = readFixture(release);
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
      // The private row is the floor of a source with an owner, and of one without.
      await tab.page.goto(`${siteUrl}/?${provider.buildQuery(tracker.url, writerMode, mode, mode === 'mesh' ? 'alice' : undefined)}`);
      await waitForRequests(tab, keys);
      await waitForCachedValues(tab, writerMode);

      provider.version = FIXTURE_VERSION + 1;
      for (const key of keys) await waitForAgreement([tab], key, FIXTURE_VERSION + 1);
      const states = await tab.listStates();
      assert.deepEqual(states.filter(({ version = Infinity }) => version <= FIXTURE_VERSION), []);
      assert.equal(new Set(states.flatMap(({ epoch }) => epoch ?? [])).size, 1);
      assert.deepEqual(await tab.listEventsOfType('error'), []);
      assert.doesNotMatch(JSON.stringify((await exportDatabase(tab.page, dump.name)).rows), /private|alice/);
      await tab.page.close();
    }),
  );
  await Promise.all(subtests);
}

for (const release of ['0.1.0', '002b095', '6a2397b', '7296ca5c']) {
  test(`the values that ${release} stored open with their version floor`, { concurrency: true }, (context) => checkUpgrade(context, release));
}

test('the floors that 6a2397b stored in localStorage hold without its database', { concurrency: true }, async (context) => {
  const browser = await launchChromium(context);
  const checkMode = async (subtest: TestContext, mode: (typeof MODES)[number]): Promise<void> => {
    const [siteUrl, tracker, provider] = await Promise.all([serveSite(subtest), startTracker(subtest), startFixtureProvider(subtest, 'fixture')]);
    const keys = FIXTURE_SOURCE_NAMES.map((name) => `${mode}/${name}`);
    const tab = new Tab('tab', await createPage(browser));
    await tab.page.goto(`${siteUrl}/other.html`);
    await importDatabase(tab.page, { ...readFixture('6a2397b'), rows: [] });
    provider.version = FIXTURE_VERSION - 1;
    await tab.page.goto(`${siteUrl}/?${provider.buildQuery(tracker.url, mode, mode)}`);
    await waitForRequests(tab, keys);
    provider.version = FIXTURE_VERSION + 1;
    for (const key of keys) await waitForAgreement([tab], key, provider.version);
    assert.deepEqual((await tab.listStates()).filter(({ version = Infinity }) => version < FIXTURE_VERSION), []);
  };
  await Promise.all(MODES.map((mode) => context.test(`in ${mode} mode`, (subtest) => checkMode(subtest, mode))));
});

test('an old copy of the storage lowers neither a version nor the epoch', { concurrency: true }, async (context) => {
  const browser = await launchChromium(context);
  const checkMode = async (subtest: TestContext, mode: (typeof MODES)[number]): Promise<void> => {
    const [siteUrl, tracker, provider] = await Promise.all([serveSite(subtest), startTracker(subtest), startFixtureProvider(subtest, 'fixture')]);
    const keys = FIXTURE_SOURCE_NAMES.map((name) => `${mode}/${name}`);
    const tab = new Tab('tab', await createPage(browser));
    const loadOnOldCopy = async (): Promise<void> => {
      await tab.page.goto(`${siteUrl}/other.html`);
      await (await tab.page.createCDPSession()).send('Storage.clearDataForOrigin', { origin: siteUrl, storageTypes: 'indexeddb,local_storage,file_systems' });
      await importDatabase(tab.page, readFixture('6a2397b'));
      await tab.page.goto(`${siteUrl}/?${provider.buildQuery(tracker.url, mode, mode)}`);
    };
    provider.version = FIXTURE_VERSION + 1;
    await loadOnOldCopy();
    for (const key of keys) await waitForAgreement([tab], key, provider.version);
    const earlierStates = await tab.listStates();

    provider.status = 503;
    await loadOnOldCopy();
    await waitForRequests(tab, keys);
    await waitForCachedValues(tab, mode);
    provider.status = 200;
    for (const key of keys) await waitForAgreement([tab], key, provider.version);
    assertMonotonicVersions(tab.name, [...earlierStates, ...(await tab.listStates())]);
  };
  await Promise.all(MODES.map((mode) => context.test(`in ${mode} mode`, (subtest) => checkMode(subtest, mode))));
});
