// The dashboard of `make demo`, as a visitor uses it.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'puppeteer-core';
import { createPage, launchChromium } from './harness/browser.ts';
import { CLI_PATH, REPOSITORY_ROOT } from './harness/commands.ts';
import { startProcess } from './harness/process.ts';
import { waitUntil } from './harness/wait.ts';

const FEED_COUNT = 12;
const PRICE_COUNT = 6;
/** Longer than any latency of a live feed. */
const AWAY_MS = 10_000;

interface Bill {
  paidCount: number;
  savedCount: number;
  /** The sum of the entries of "Who fetched". */
  listedCount: number;
}

function readBill(page: Page): Promise<Bill> {
  return page.evaluate(() => {
    const sumCounts = (selector: string): number => [...document.querySelectorAll(selector)].reduce((sum, element) => sum + Number(element.textContent), 0);
    return { paidCount: sumCounts('#paid-count'), savedCount: sumCounts('#saved-count'), listedCount: sumCounts('.peers b') };
  });
}

async function fetchProviderCount(page: Page): Promise<number> {
  const response = await fetch(await page.$eval('a[href$="/stats"]', (link) => link.href));
  return ((await response.json()) as { requests: number }).requests;
}

/** The bill grows while it is read, so it must lie between the provider's counts before and after the page's next refresh. */
async function checkBill(page: Page): Promise<Bill> {
  const countBefore = await fetchProviderCount(page);
  const { paidCount: shownBefore } = await readBill(page);
  const isStateResponse = (response: { url(): string }): boolean => response.url().includes('/demo/tabs/');
  // The first response may be to a request from before the count, and the third shows that the second is rendered.
  for (let index = 0; index < 3; index++) await page.waitForResponse(isStateResponse);
  const bill = await readBill(page);
  const countAfter = await fetchProviderCount(page);
  assert.ok(Math.max(countBefore, shownBefore) <= bill.paidCount && bill.paidCount <= countAfter, `the bill is ${bill.paidCount}, expected ${countBefore} to ${countAfter}`);
  assert.equal(bill.listedCount, bill.paidCount, 'the entries of "Who fetched" add up to the bill');
  return bill;
}

test('the demo', async (context) => {
  const binary = join(REPOSITORY_ROOT, 'bin/dashboard');
  const flags = ['-open=false', '-peers', '7', '-cli', CLI_PATH, '-page', `${binary}-page`];
  let demo = startProcess(context, binary, flags);
  const [url] = await demo.waitForOutput(/http:\S+/);
  const page = await createPage(await launchChromium(context));
  await page.goto(url);

  const countElements = async (selector: string): Promise<number> => (await page.$$(selector)).length;
  const listVersions = (): Promise<number[]> => page.$$eval('li.feed', (cards) => cards.map((card) => Number(card.dataset.version)));
  const waitForLog = (text: string): Promise<unknown> => page.waitForSelector(`.log ::-p-text(${text})`);
  const waitForAllLive = (): Promise<unknown> => waitUntil('all feeds are live', async () => (await countElements('.feed[data-status=live]')) === FEED_COUNT);
  const waitForLaterVersions = async (): Promise<void> => {
    const versions = await listVersions();
    await waitUntil('every feed has a later version', async () => (await listVersions()).every((version, index) => version > (versions[index] ?? Infinity)));
  };

  await context.test('shows every feed live, and more requests saved than paid', async () => {
    await waitForAllLive();
    await waitUntil('more requests are saved than paid', async () => {
      const { savedCount, paidCount } = await readBill(page);
      return savedCount > 2 * paidCount;
    });
    await checkBill(page);
  });

  await context.test('shows a balance that the proxy has paid for and signed', async () => {
    await page.waitForSelector('.feed[data-status=live] ::-p-text(signed by the proxy)');
    await page.waitForSelector('.feed[data-status=live] ::-p-text(streamed by)');
    await page.waitForSelector('.peers ::-p-text(proxy-)');
  });

  await context.test('runs no animation, although its data changes', async () => {
    await page.evaluate("globalThis.animationCount = 0; for (const type of ['transitionrun', 'animationstart']) addEventListener(type, () => animationCount++)");
    await waitForLaterVersions();
    assert.equal(await page.evaluate('animationCount'), 0);
  });

  await context.test('fits a phone without horizontal scrolling', async () => {
    await page.setViewport({ width: 360, height: 800 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  });

  await context.test('shows one bill in every tab, and keeps the savings of a tab that reloads', async (subtest) => {
    const other = await createPage(await launchChromium(subtest));
    await other.goto(url);
    await other.waitForSelector('.feed[data-status=live]');
    const countDisplays = ({ paidCount, savedCount }: Bill): number => paidCount + savedCount;
    const first = await checkBill(page);
    const second = await checkBill(other);
    await page.reload();
    await page.waitForSelector('.peers .own');
    const reloaded = await checkBill(page);
    assert.ok(countDisplays(first) <= countDisplays(second) && countDisplays(second) <= countDisplays(reloaded), JSON.stringify([first, second, reloaded]));
    await page.waitForSelector('.peers ::-p-text(tab-)');
  });

  await context.test('leaves the time on another page out of the latency', async () => {
    await waitForAllLive();
    await page.evaluate(() => (document.body.dataset.isKept = 'true'));
    await page.goto(`${url}style.css`);
    await sleep(AWAY_MS);
    const returnedAt = Date.now();
    await page.evaluate(() => history.back());
    await waitUntil('the page is restored from the back/forward cache', () => page.evaluate(() => document.body.dataset.isKept === 'true').catch(() => false));
    await waitForAllLive();
    const text = await page.$eval('::-p-text(Latency p99) + dd', (element) => element.textContent);
    const latencyMs = text.endsWith(' ms') ? parseFloat(text) : 1000 * parseFloat(text);
    // A version from before the return may be 5 s old without being late.
    assert.ok(!(latencyMs > Math.max(5000, Date.now() - returnedAt)), `the p99 latency is ${text}`);
  });

  await context.test("keeps every feed updating after a winner's crash and the departure of 30% of the peers", async () => {
    await page.click('button[name=winner-crash]');
    await waitForLog('before it announced');
    await waitForLog('after the crash');
    await checkBill(page);
    await page.click('button[name=departure]');
    await waitForLog('one a second');
    await waitForLog('without notice');
    await waitForLaterVersions();
    await checkBill(page);
  });

  await context.test('bills the busy feeds', async () => {
    const { paidCount } = await readBill(page);
    await page.click('button[name=traffic]');
    await waitUntil('the provider has counted two requests for each busy feed', async () => (await fetchProviderCount(page)) > paidCount + 400);
    await checkBill(page);
  });

  await context.test('marks the prices stale while the provider is stopped, with a reason and an age', async () => {
    await page.click('button[name=outage]');
    const selector = '.feed[data-status=stale]:has(.sparkline) .feed-footer';
    await waitUntil('all prices are stale', async () => (await countElements(selector)) === PRICE_COUNT);
    for (const text of await page.$$eval(selector, (footers) => footers.map((footer) => footer.textContent))) assert.match(text, /^[a-z]+( [a-z]+){2,}\d+ s old$/);
    await checkBill(page);
  });

  await context.test('inspects a stale price', async () => {
    await page.click('.feed:has(.sparkline) .badge');
    const { status, leaseEndsAt, inspectedAt } = JSON.parse(await page.$eval('.inspector pre', (element) => element.textContent));
    assert.deepEqual([status, leaseEndsAt > 0 && leaseEndsAt <= inspectedAt], ['stale', true]);
  });

  await context.test('ends with its peers on an interrupt', async () => {
    demo.sendSignal('SIGINT');
    await demo.exited;
    assert.deepEqual(demo.stderrLines, []);
  });

  await context.test('moves an open tab to the next run', async () => {
    await page.waitForSelector('[role=alert]');
    const reloaded = page.waitForNavigation();
    demo = startProcess(context, binary, [...flags, '-listen', new URL(url).host]);
    await reloaded;
    await waitForAllLive();
    await checkBill(page);
  });
});
