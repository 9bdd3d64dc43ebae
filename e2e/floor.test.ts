// The version floor of a browser that is killed, which loses what it has not yet written of localStorage.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { Browser } from 'puppeteer-core';
import { BROWSERS, createPage, killBrowser, launchChromium, launchFirefox } from './harness/browser.ts';
import { waitForUpdates } from './harness/checks.ts';
import { startMockDeployment } from './harness/deployment.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';

const KEY = 'mock/0';
const LOG_BYTES = `navigator.storage.getDirectory().then(async (root) => {
  let size = 0;
  for await (const file of (await root.getDirectoryHandle('fetchmesh-values-1')).values()) size += (await file.getFile()).size;
  return size;
})`;

for (const [name, , skip] of BROWSERS) {
  test(`in ${name}, the last shown version outlasts a kill in the Worker's log, and then in IndexedDB`, { skip }, async (context) => {
    const { deployment } = await startMockDeployment(context);
    const profileDirectory = createTemporaryDirectory();
    const launchBrowser = (): Promise<Browser> => (name === 'Firefox' ? launchFirefox : launchChromium)(context, { profileDirectory });
    let browser = await launchBrowser();
    const tab = await deployment.openTab(browser);
    await waitUntil('the log has a version', async () => Number(await tab.page.evaluate(LOG_BYTES)) > 1);
    const { version } = await waitForUpdates([tab], KEY, 1);
    await killBrowser(browser);

    browser = await launchBrowser();
    const page = await createPage(browser);
    await page.goto(`${deployment.siteUrl}/other.html`);
    const assertFloor = async (): Promise<void> => {
      await page.evaluate(() => localStorage.clear());
      const reloaded = await deployment.openTab(browser, { options: { mode: 'off' } });
      const cached = await waitUntil('the stored value is shown', async () => (await reloaded.getState(KEY))?.cached);
      assert.ok(cached.version >= version, `version ${cached.version} was restored after version ${version}`);
      assert.deepEqual(await reloaded.listEventsOfType('error'), []);
    };
    await assertFloor();
    await deployment.openTab(browser, { sources: [] });
    await waitUntil('the next Worker has moved the log', async () => (await page.evaluate(LOG_BYTES)) === 1);
    await assertFloor();
  });
}
