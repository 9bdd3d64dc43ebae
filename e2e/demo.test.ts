// The dashboard of `make demo`, as a visitor uses it.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { test } from 'node:test';
import { createPage, launchChromium } from './harness/browser.ts';
import { CLI_PATH, REPOSITORY_ROOT } from './harness/commands.ts';
import { startProcess } from './harness/process.ts';
import { waitUntil } from './harness/wait.ts';

const FEED_COUNT = 12;

test('the demo', async (context) => {
  const binary = join(REPOSITORY_ROOT, 'bin/dashboard');
  const demo = startProcess(context, binary, ['-open=false', '-peers', '7', '-cli', CLI_PATH, '-page', `${binary}-page`]);
  const [url] = await demo.waitForOutput(/http:\S+/);
  const page = await createPage(await launchChromium(context));
  await page.goto(url);

  const countElements = async (selector: string): Promise<number> => (await page.$$(selector)).length;
  const readCount = (id: string): Promise<number> => page.$eval(id, (element) => Number(element.textContent));
  const listVersions = (): Promise<number[]> => page.$$eval('li.feed', (cards) => cards.map((card) => Number(card.dataset.version)));
  const waitForLog = (text: string): Promise<unknown> => page.waitForSelector(`.log ::-p-text(${text})`);
  const waitForAllLive = (): Promise<unknown> => waitUntil('all feeds are live', async () => (await countElements('.feed[data-status=live]')) === FEED_COUNT);

  await context.test('shows every feed live, and more requests saved than paid', async () => {
    await waitForAllLive();
    await waitUntil('more requests are saved than paid', async () => (await readCount('#saved-count')) > 2 * (await readCount('#paid-count')));
  });

  await context.test('fits a phone without horizontal scrolling', async () => {
    await page.setViewport({ width: 360, height: 800 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  });

  await context.test("keeps every feed updating after a winner's crash and the departure of 30% of the peers", async () => {
    await page.click('button[name=winner-crash]');
    await waitForLog('before it announced');
    await page.click('button[name=departure]');
    await waitForLog('without notice');
    const versions = await listVersions();
    await waitUntil('every feed has a later version', async () => (await listVersions()).every((version, index) => version > (versions[index] ?? Infinity)));
  });

  await context.test('marks the prices stale while the provider is stopped', async () => {
    await page.click('button[name=outage]');
    await waitUntil('all prices are stale', async () => (await countElements('.feed[data-status=stale]:has(.sparkline)')) === 6);
  });

  await context.test('ends with its peers on an interrupt', async () => {
    demo.sendSignal('SIGINT');
    await demo.exited;
    assert.deepEqual(demo.stderrLines, []);
  });
});
