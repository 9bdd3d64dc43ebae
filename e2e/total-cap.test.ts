import assert from 'node:assert/strict';
import { test } from 'node:test';
import { BROWSERS } from './harness/browser.ts';
import { assertSafety, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { startMockDeployment } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';

const KEY = 'mock/0';

test('maxTotalRequestsPerMinute of the remote file slows a feed down until it is removed', { concurrency: true }, async (context) => {
  await Promise.all(BROWSERS.map(([name, launchBrowser, skip]) => context.test(`in ${name}`, { skip }, async (subtest) => {
    // The feed has 30 updates a minute.
    let remoteConfig: object = { mode: 'mesh', maxTotalRequestsPerMinute: 4 };
    const { url } = await startHttpServer(subtest, (_, response) => response.writeHead(200, { 'access-control-allow-origin': '*' }).end(JSON.stringify(remoteConfig)));
    const { deployment } = await startMockDeployment(subtest);
    const tab = await deployment.openTab(await launchBrowser(subtest), { options: { remoteConfigUrl: url, remoteConfigIntervalMs: 200, optionalRequestBudget: 1 } });
    await waitForStatus(tab, KEY, 'stale', 'request_capped');
    remoteConfig = { mode: 'mesh' };
    await waitForUpdates([tab], KEY, 1);
    const staleCount = (await tab.listStates()).filter(({ staleReason }) => staleReason === 'request_capped').length;
    await waitForUpdates([tab], KEY, 4);
    assert.equal((await tab.listStates()).filter(({ staleReason }) => staleReason === 'request_capped').length, staleCount);
    assert.deepEqual(await tab.listEventsOfType('error'), []);
    await assertSafety([tab]);
  })));
});
