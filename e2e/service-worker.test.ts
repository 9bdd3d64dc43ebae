// A real service worker between a tab and its provider, in Chromium and Firefox.
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { describe, test, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Browser } from 'puppeteer-core';
import { createPage, firefoxPath, launchChromium, launchFirefox } from './harness/browser.ts';
import { waitForAgreement, waitForLinks, waitForStatus, waitForUpdates } from './harness/checks.ts';
import { REPOSITORY_ROOT, startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import { serveDirectories, startHttpServer } from './harness/http.ts';
import type { Peer, Tab } from './harness/peers.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { registerServiceWorker, STRATEGIES, writeServiceWorker } from './harness/service-workers.ts';
import { waitUntil } from './harness/wait.ts';
import type { SourceDocument } from './page/types.ts';

type HttpDocument = SourceDocument & { kind: 'http' };

const PERIOD_MS = 1000;

interface Provider {
  /** The provider refuses a request whose URL this accepts, without CORS headers, so that a page sees a network error. */
  isRefused: (url: URL) => boolean;
  /** The URLs of all requests but preflights. */
  requestUrls: URL[];
  /** Returns a source without versions. At a path that starts with `strict`, an unknown parameter is an error, and only the strategy `http-cache` gets a lifetime. */
  declareSource(key: string, strategy: string): HttpDocument;
}

/** Starts a provider whose responses have a new number each, and the request's user. */
async function startProvider(context: TestContext): Promise<Provider> {
  const { url: origin } = await startHttpServer(context, (request, response) => {
    const url = new URL(request.url ?? '', origin);
    const cacheControl = url.pathname.startsWith('/strict') && url.searchParams.get('strategy') !== 'http-cache' ? 'no-cache' : 'private, max-age=600';
    const headers = { 'access-control-allow-origin': '*', 'access-control-allow-headers': 'authorization, content-type', 'cache-control': cacheControl };
    if (request.method === 'OPTIONS') return void response.writeHead(204, headers).end();
    provider.requestUrls.push(url);
    if (provider.isRefused(url)) return void response.writeHead(429).end();
    if (url.pathname.startsWith('/strict') && url.searchParams.size > 1) return void response.writeHead(400, headers).end();
    response.writeHead(200, headers).end(JSON.stringify({ number: provider.requestUrls.length, user: request.headers.authorization }));
  });
  const provider: Provider = {
    isRefused: () => false,
    requestUrls: [],
    declareSource: (key, strategy) => ({
      ...{ kind: 'http', key, scope: 'public', trust: 'trustPeers', timing: { mode: 'sampled', periodMs: PERIOD_MS } },
      url: `${origin}/${key}?strategy=${strategy}`,
      body: strategy === 'post' ? { id: 1 } : undefined,
    }),
  };
  return provider;
}

interface Site {
  deployment: Deployment;
  siteUrl: string;
  /** A further directory that the site serves. */
  directory: string;
}

/** Serves the test page with a service worker's script. */
async function startSite(context: TestContext, sources: SourceDocument[], headers: Record<string, string> = {}): Promise<Site> {
  const deployment = await Deployment.start(context, (await startTracker(context)).url, sources);
  const directory = createTemporaryDirectory();
  writeServiceWorker(directory);
  for (const name of ['index.html', 'other.html', 'app.js']) writeFileSync(join(directory, name), await (await fetch(`${deployment.siteUrl}/${name}`)).text());
  const { url } = await serveDirectories(context, { '/dist/': join(REPOSITORY_ROOT, 'dist'), '/': directory }, headers);
  return { deployment, siteUrl: url, directory };
}

/** Returns the data of a `fetchDirect`, or the message of its error. */
function fetchDirect(tab: Tab, source: SourceDocument): Promise<{ number?: number; user?: string; message?: string }> {
  return tab.page.evaluate((document) => probe.mesh.fetchDirect(probe.createFeed(document)).then(({ data }) => data as object, ({ message }: Error) => ({ message })), source);
}

async function listNumbers(peer: Peer, key: string): Promise<number[]> {
  const states = (await peer.listStates()).filter((state) => state.key === key && state.content !== undefined);
  return states.map(({ content = '' }) => (JSON.parse(content) as { number: number }).number);
}

async function checkOutage(context: TestContext, browser: Browser, mode: 'direct' | 'shadow' | 'mesh'): Promise<void> {
  const provider = await startProvider(context);
  const sources = [
    ...STRATEGIES.map((strategy) => provider.declareSource(strategy, strategy)),
    ...['network-first', 'cache-first', 'stale-while-revalidate'].map((strategy) => provider.declareSource(`strict-${strategy}`, strategy)),
  ];
  const { deployment, siteUrl } = await startSite(context, sources);
  // Firefox reports each failed request as an error of the page.
  const tab = await deployment.openTab(browser, { siteUrl, options: { mode }, preparePage: (page) => registerServiceWorker(page.removeAllListeners('pageerror'), siteUrl) });
  const declareAccount = (source: HttpDocument, user: string): HttpDocument => ({ ...source, scope: 'private', trust: undefined, headers: { Authorization: user } }) as HttpDocument;
  const accounts = sources.map((source) => ({ ...source, url: source.url.replace('?', '/account?') }));
  // A service worker that ignores the query would answer with these, which fails the request.
  const draftUrls = sources.filter(({ key }) => !key.includes('ignore-search')).map(({ url }) => `${url}&draft=1`);
  await tab.page.evaluate(async (urls) => {
    for (const url of urls) await (await caches.open('drafts')).put(url, new Response('an unsent order'));
  }, draftUrls);

  for (const source of sources) {
    await waitUntil(`${source.key} has shown 4 responses`, async () => new Set(await listNumbers(tab, source.key)).size >= 4);
    const lastNumber = provider.requestUrls.length;
    const { number = 0, message } = await waitUntil('a fetchDirect succeeds', async () => {
      const result = await fetchDirect(tab, source);
      // A poll of the same path can store its response between this request's deletion and its lookup.
      return !(source.key === 'cache-first-ignore-search' && result.message) && result;
    });
    assert.ok(number > lastNumber, `fetchDirect of ${source.key} gave ${message ?? number} after response ${lastNumber}`);
  }
  for (const account of accounts) {
    for (const user of ['alice', 'bob', 'alice']) assert.equal((await fetchDirect(tab, declareAccount(account, user))).user, user, account.key);
  }
  const unprovableAccount = provider.declareSource('strict-http-cache', 'http-cache');
  for (const user of ['alice', 'bob']) assert.match((await fetchDirect(tab, declareAccount(unprovableAccount, user))).message ?? '', /a cache in the browser may have answered/);
  const storedCount = await tab.page.evaluate(async () => (await (await caches.open('runtime')).keys()).length);
  assert.ok(storedCount <= 2 * sources.length + accounts.length, `Cache Storage has ${storedCount} responses after ${provider.requestUrls.length} requests`);

  provider.isRefused = () => true;
  for (const source of sources) await waitForStatus(tab, source.key, 'stale');
  for (const source of [...sources, ...accounts.map((account) => declareAccount(account, 'bob'))]) {
    assert.equal((await fetchDirect(tab, source)).number, undefined, `fetchDirect of ${source.scope} ${source.key} in the outage`);
  }
  const statuses = await tab.page.evaluate(async (documents, durationMs) => {
    const seen = new Set<string>();
    for (const document of documents) probe.mesh.subscribe(probe.createFeed(document), ({ status, data }) => seen.add(`${status} ${JSON.stringify(data)}`));
    await new Promise((resolve) => setTimeout(resolve, durationMs));
    return [...seen];
  }, accounts.map((account) => declareAccount(account, 'bob')), 2 * PERIOD_MS);
  assert.deepEqual(statuses.filter((status) => status !== 'loading undefined'), []);
  for (const source of sources) assert.equal((await tab.getState(source.key))?.status, 'stale', source.key);
  assert.deepEqual(await tab.page.evaluate(async () => (await (await caches.open('drafts')).keys()).map(({ url }) => url)), draftUrls);
  assert.deepEqual(await tab.listEventsOfType('uncaught'), []);
}

const skipFirefox = !firefoxPath && !process.env.CI;

describe('behind a service worker', { concurrency: 3 }, () => {
  for (const [browserName, launch, modes] of [['Chromium', launchChromium, ['direct', 'shadow', 'mesh']], ['Firefox', launchFirefox, ['mesh']]] as const) {
    const skip = browserName === 'Firefox' && skipFirefox;
    for (const mode of modes) {
      test(`${browserName} in ${mode} mode shows only new responses, and neither an old one nor another user's in an outage`, { skip }, async (context) => {
        await checkOutage(context, await launch(context), mode);
      });
    }

    test(`${browserName} follows a precached configuration to off, also after pushState`, { skip }, async (context) => {
      const { deployment, siteUrl, directory } = await startSite(context, [(await startProvider(context)).declareSource('price', 'network-only')]);
      const names = ['cache-first.json', 'cache-first-ignore-search.json', 'stale-while-revalidate.json'];
      const otherOrigin = await serveDirectories(context, { '/': directory }, { 'access-control-allow-origin': siteUrl });
      const writeConfig = (mode: string): void => [...names, 'add-headers.json'].forEach((name) => writeFileSync(join(directory, name), JSON.stringify({ mode })));
      const browser = await launch(context);
      writeConfig('direct');
      await registerServiceWorker(await createPage(browser), siteUrl, { precachedPaths: names });
      const tabs: Tab[] = [];
      for (const [index, remoteConfigUrl] of [...names.map((name) => `./${name}`), `${otherOrigin.url}/add-headers.json`].entries()) {
        const tab = await deployment.openTab(browser, { siteUrl, options: { namespace: `site-${index}`, remoteConfigUrl, remoteConfigIntervalMs: 200 } });
        await waitForStatus(tab, 'price', 'live');
        await tab.page.evaluate(() => history.pushState(null, '', '/markets/btc/'));
        tabs.push(tab);
      }
      writeConfig('off');
      for (const tab of tabs) await waitForStatus(tab, 'price', 'stale', 'off');
      assert.equal(await tabs[0]?.page.evaluate(async () => (await (await caches.open('precache')).keys()).length), names.length);
    });

    test(`${browserName} follows a configuration to off although the service worker has a copy for every spelling of its path`, { skip }, async (context) => {
      const { deployment, siteUrl, directory } = await startSite(context, [(await startProvider(context)).declareSource('price', 'network-only')], { 'access-control-allow-origin': '*' });
      const browser = await launch(context);
      writeFileSync(join(directory, 'by-name.json'), '{"mode":"direct"}');
      await registerServiceWorker(await createPage(browser), siteUrl, { precachedPaths: ['by-name.json'] });
      const tab = await deployment.openTab(browser, { siteUrl, options: { remoteConfigUrl: './by-name.json', remoteConfigIntervalMs: 200 } });
      await waitForStatus(tab, 'price', 'live');
      writeFileSync(join(directory, 'by-name.json'), '{"mode":"off"}');
      await waitForStatus(tab, 'price', 'stale', 'off');
    });
  }

  // With the scope /dist/ it controls the Worker and not the page.
  for (const scope of ['/', '/dist/']) {
    test(`a refused visitor whose service worker has the scope ${scope} takes no peer back`, async (context) => {
      const provider = await startProvider(context);
      const sources = ['first', 'second', 'third'].map((key) => ({ ...provider.declareSource(key, 'network-first'), endpointGroup: 'provider' }));
      const { deployment, siteUrl } = await startSite(context, sources);
      const tab = await deployment.openTab(await launchChromium(context), { siteUrl });
      for (const { key } of sources) await waitForAgreement([tab], key);
      // It claims the open tab, whose Worker has sent the requests until now.
      await registerServiceWorker(tab.page, siteUrl, { scope });
      for (const { key } of sources) await waitForUpdates([tab], key, 2);
      await sleep(2 * PERIOD_MS);

      const peers = [tab, ...deployment.startNativePeers(1)];
      await waitForLinks(peers);
      const firstIndex = provider.requestUrls.length;
      provider.isRefused = ({ searchParams }) => searchParams.get('tab') === tab.name;
      await waitUntil('the visitor was refused 3 times', () => provider.requestUrls.slice(firstIndex).filter(provider.isRefused).length >= 3);
      const lastNumber = provider.requestUrls.length;
      for (const peer of peers) {
        for (const { key } of sources) {
          await waitUntil(`${peer.name} shows a later ${key}`, async () => (await listNumbers(peer, key)).some((number) => number > lastNumber));
          const numbers = await listNumbers(peer, key);
          assert.deepEqual(numbers, numbers.toSorted((a, b) => a - b), `${key} on ${peer.name}`);
        }
      }
      const failedCount = (await tab.listEventsOfType('request')).filter(({ message }) => message).length;
      assert.ok(failedCount >= 3, `the visitor reported ${failedCount} of at least 3 failures`);
    });
  }
});
