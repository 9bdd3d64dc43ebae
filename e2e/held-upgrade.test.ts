// The versions that a tab of an earlier release held. record-held-entries.ts has exported them from Chromium running that release's build.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import type { UnconfirmedVersionError } from 'fetchmesh';
import { createPage, launchChromium } from './harness/browser.ts';
import { startTracker } from './harness/commands.ts';
import { serveSite } from './harness/deployment.ts';
import { importHeldEntries, type HeldEntries } from './harness/held-entries.ts';
import { Tab } from './harness/peers.ts';
import { FIXTURE_VERSION, startFixtureProvider } from './harness/stored-values.ts';
import { waitUntil } from './harness/wait.ts';

const VERSIONS = [FIXTURE_VERSION, FIXTURE_VERSION + 1];

for (const release of ['002b095', '6a2397b', '7296ca5c']) {
  test(`the versions that a tab of ${release} held are retrieved after the upgrade`, async (context) => {
    const [siteUrl, tracker, provider] = await Promise.all([serveSite(context), startTracker(context), startFixtureProvider(context, 'fixture')]);
    const tab = new Tab('tab', await createPage(await launchChromium(context)));
    await tab.page.goto(`${siteUrl}/other.html`);
    await importHeldEntries(tab.page, JSON.parse(readFileSync(new URL(`fixtures/held-${release}.json`, import.meta.url), 'utf8')) as HeldEntries);
    provider.status = 503;
    await tab.page.goto(`${siteUrl}/?${provider.buildQuery(tracker.url, 'mesh', 'mesh')}`);
    await waitUntil('both versions of both feeds are held', async () => (await tab.listEventsOfType('held')).length === 2 * VERSIONS.length);

    const hashes = VERSIONS.map((version) => createHash('sha256').update(String(version / 4)).digest('hex'));
    const found = await tab.page.evaluate(async (versions, hashes) => {
      const [price, , block] = probe.config.sources.map((source) => probe.createFeed(source));
      if (!price || !block) throw new Error('the page lacks a source');
      const prices = await Promise.all(versions.map((version, index) => probe.mesh.get(price, version, { hash: hashes[index] })));
      const blocks = await Promise.all(versions.map((version) => probe.mesh.get(block, version).catch((error: UnconfirmedVersionError) => error.values)));
      return [...prices, ...blocks.flat()].map((value) => Number(value?.version));
    }, VERSIONS, hashes);
    assert.deepEqual(found, [...VERSIONS, ...VERSIONS]);
    assert.deepEqual(await tab.listEventsOfType('error'), []);
  });
}
