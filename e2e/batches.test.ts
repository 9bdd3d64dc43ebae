// Five browsers with different watchlists fetch their feeds in a few shared requests.
import assert from 'node:assert/strict';
import { json } from 'node:stream/consumers';
import { test, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Feed, MeshOptions, SignerSet } from '../js/src/index.ts';
import { ANVIL_CHAIN_ID, installMulticall3, startAnvil } from './harness/anvil.ts';
import { launchChromium } from './harness/browser.ts';
import { waitForLinks } from './harness/checks.ts';
import { startMockProvider, startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import type { Tab } from './harness/peers.ts';
import { waitUntil } from './harness/wait.ts';
import type { SourceDocument } from './page/types.ts';

const PERIOD_MS = 3000;
const MEASURED_PERIOD_COUNT = 8;
const MAX_REQUESTS_PER_PERIOD = 6;
const CORS_HEADERS = { 'access-control-allow-origin': '*', 'access-control-allow-headers': '*', 'access-control-max-age': '600' };
/** Each list has 28 of 100 feeds, and overlaps with the next. */
const WATCHLISTS = [0, 1, 2, 3, 4].map((tab) => Array.from({ length: 28 }, (_, index) => (20 * tab + index) % 100));

const formatWord = (value: number): string => value.toString(16).padStart(64, '0');

interface Row {
  status: string;
  version: number;
  content: string;
  error: string;
}

declare global {
  var watchlist: Feed<unknown>[];
}

async function openTabs(context: TestContext, count: number, options: Partial<MeshOptions> = {}): Promise<Tab[]> {
  const deployment = await Deployment.start(context, (await startTracker(context)).url, []);
  const browsers = await Promise.all(Array.from({ length: count }, () => launchChromium(context)));
  return Promise.all(browsers.map((browser) => deployment.openTab(browser, { options })));
}

function subscribeAll(tab: Tab, sources: SourceDocument[]): Promise<void> {
  return tab.page.evaluate((documents) => {
    globalThis.watchlist = documents.map((document) => probe.createFeed(document));
    for (const feed of watchlist) probe.mesh.subscribe(feed, () => undefined);
  }, sources);
}

function listRows(tab: Tab): Promise<Row[]> {
  return tab.page.evaluate(() =>
    watchlist
      .map((feed) => probe.mesh.getState(feed))
      .map(({ status, version, content, error }) => ({ status, version: Number(version ?? 0), content: new TextDecoder().decode(content), error: error?.message ?? '' })),
  );
}

interface Market {
  buildSource(number: number): SourceDocument;
  /** A feed that the provider has no value for, and the start of its error. */
  failingSource: SourceDocument;
  expectedError: RegExp;
  checkContent(number: number, row: Row): void;
  getLatestVersion(): number | Promise<number>;
  countRequests(): number;
}

async function checkWatchlists(context: TestContext, market: Market): Promise<void> {
  const tabs = await openTabs(context, WATCHLISTS.length);
  await waitForLinks(tabs);
  await Promise.all(tabs.map((tab, index) => subscribeAll(tab, [...(WATCHLISTS[index] ?? []).map((number) => market.buildSource(number)), market.failingSource])));
  const waitForLatestVersions = async (): Promise<void> => {
    const minimum = await market.getLatestVersion();
    for (const [index, tab] of tabs.entries()) {
      await waitUntil(`${tab.name} shows version ${minimum} of its whole list, and the error of one feed`, async () => {
        const rows = await listRows(tab);
        assert.match(rows.pop()?.error ?? '', market.expectedError);
        assert.deepEqual(rows.filter(({ status, version }) => status !== 'live' || version < minimum), []);
        return true;
      });
      for (const [position, row] of (await listRows(tab)).slice(0, -1).entries()) market.checkContent(WATCHLISTS[index]?.[position] ?? NaN, row);
    }
  };
  await waitForLatestVersions();
  const startupCount = market.countRequests();
  await sleep(2 * PERIOD_MS);

  const [startCount, startTime] = [market.countRequests(), performance.now()];
  const statuses: string[] = [];
  while (performance.now() - startTime < MEASURED_PERIOD_COUNT * PERIOD_MS) {
    for (const tab of tabs) statuses.push(...(await listRows(tab)).slice(0, -1).map(({ status }) => status));
    await sleep(500);
  }
  const perPeriod = ((market.countRequests() - startCount) * PERIOD_MS) / (performance.now() - startTime);
  const liveFraction = statuses.filter((status) => status === 'live').length / statuses.length;
  context.diagnostic(`${perPeriod.toFixed(2)} requests per period, live ${(100 * liveFraction).toFixed(1)}% of the time, ${startupCount} requests until every feed was live`);
  assert.ok(perPeriod <= MAX_REQUESTS_PER_PERIOD, `${perPeriod} requests per period`);
  assert.ok(liveFraction >= 0.9, `feeds were live ${liveFraction} of the time`);
  await waitForLatestVersions();
  for (const tab of tabs) {
    assert.equal(await tab.page.evaluate(() => probe.mesh.getStats().watchedFeedCount), 29);
    assert.deepEqual(await tab.listEventsOfType('uncaught'), []);
  }
}

test('five browsers pay at most 6 requests per period for 100 coins', { timeout: 300_000 }, async (context) => {
  const getUpdateTime = (): number => Math.floor(Date.now() / PERIOD_MS) * PERIOD_MS;
  let requestCount = 0;
  const { url } = await startHttpServer(context, (request, response) => {
    if (request.method === 'GET') requestCount++;
    const seconds = getUpdateTime() / 1000;
    const coins = new URL(request.url ?? '', url).searchParams.get('ids')?.split(',').filter((coin) => coin.startsWith('coin-')) ?? [];
    response.writeHead(200, CORS_HEADERS).end(JSON.stringify(Object.fromEntries(coins.map((coin) => [coin, { usd: `${coin}@${seconds}`, last_updated_at: seconds }]))));
  });
  const buildSource = (coin: string): SourceDocument => ({
    kind: 'http', key: 'coingecko/usd/v1', scope: 'public', trust: 'trustPeers', parameters: { coin },
    url: `${url}/api/v3/simple/price?ids={coin}&vs_currencies=usd&include_last_updated_at=true`,
    response: { content: '{coin}', omit: ['last_updated_at'], version: { path: '{coin}.last_updated_at', format: 'unixSeconds' } },
    timing: { mode: 'sampled', periodMs: PERIOD_MS },
    batch: { parameter: 'coin', limit: 250, allowedPattern: '[a-z0-9-]{1,64}' },
  });
  await checkWatchlists(context, {
    buildSource: (number) => buildSource(`coin-${number}`),
    failingSource: buildSource('delisted'),
    expectedError: /^unknown_item/,
    checkContent: (number, { version, content }) => assert.equal(content, `{"usd":"coin-${number}@${version / 1000}"}`),
    getLatestVersion: getUpdateTime,
    countRequests: () => requestCount,
  });
});

test('five browsers pay at most 6 requests per block for 100 calls', { timeout: 300_000 }, async (context) => {
  const anvil = await startAnvil(context, PERIOD_MS / 1000);
  const [counter, reverting] = [`0x${'c0'.repeat(20)}`, `0x${'de'.repeat(20)}`];
  await installMulticall3(anvil);
  // The counter returns its argument plus the block number.
  await anvil.call('anvil_setCode', counter, '0x600435430160005260206000f3');
  await anvil.call('anvil_setCode', reverting, '0x60006000fd');
  let requestCount = 0;
  const { url } = await startHttpServer(context, (request, response) => {
    const forward = async (): Promise<void> => {
      const { id, method, params } = (await json(request)) as { id: number; method: string; params: unknown[] };
      requestCount++;
      const result = await anvil.call(method, ...params);
      response.writeHead(200, CORS_HEADERS).end(JSON.stringify({ jsonrpc: '2.0', id, result }));
    };
    if (request.method === 'OPTIONS') response.writeHead(204, CORS_HEADERS).end();
    else forward().catch(() => response.destroy());
  });
  const buildSource = (to: string, number: number): SourceDocument => ({
    kind: 'ethereum', key: 'calls', scope: 'public', trust: 'trustPeers', url, chainId: ANVIL_CHAIN_ID, blockTimeMs: PERIOD_MS,
    query: 'call', to, data: `0x12345678${formatWord(1000 * number)}`, batch: { allowedContracts: [counter, reverting] },
  });
  await checkWatchlists(context, {
    buildSource: (number) => buildSource(counter, number),
    failingSource: buildSource(reverting, 0),
    expectedError: /^reverted/,
    checkContent: (number, { version, content }) => assert.equal((JSON.parse(content) as { result: string }).result, `0x${formatWord(1000 * number + version)}`),
    getLatestVersion: async () => Number(await anvil.call<string>('eth_blockNumber')),
    countRequests: () => requestCount,
  });
});

for (const mode of ['direct', 'mesh'] as const) {
  test(`a batched Hermes response gives each feed its own verified price in ${mode} mode`, async (context) => {
    const provider = await startMockProvider(context);
    const signers = ((await (await fetch(`${provider.url}/signers?generation=0`)).json()) as Record<string, SignerSet>)['pyth-hermes'];
    const tabs = await openTabs(context, mode === 'mesh' ? 2 : 1, { mode });
    const numbers = Array.from({ length: 20 }, (_, index) => index + 1);
    const source = { kind: 'oracle', scheme: 'pyth-hermes', key: 'pyth', scope: 'public', url: provider.url, signers, batch: { limit: 100 } } as const;
    for (const tab of tabs) await subscribeAll(tab, numbers.map((number) => ({ ...source, id: formatWord(number) })));
    let requestCount = 0;
    for (const tab of tabs) {
      const rows = await waitUntil(`${tab.name} shows every price`, async () => {
        const current = await listRows(tab);
        return current.every(({ status }) => status === 'live') && current;
      });
      assert.deepEqual(rows.map(({ content }) => Math.floor(Number((JSON.parse(content) as { price: string }).price) / 1e8)), numbers);
      requestCount += (await tab.getStats()).paidRequestCount;
    }
    assert.ok(requestCount < numbers.length, `${requestCount} requests`);
  });
}
