// Every server of these tests is 10 minutes ahead of this machine, which makes the browser and the native peer slow devices.
import assert from 'node:assert/strict';
import { request as sendRequest } from 'node:http';
import { test } from 'node:test';
import { BROWSERS, launchChromium } from './harness/browser.ts';
import { waitForAgreement, waitForStatus } from './harness/checks.ts';
import { startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import type { Peer } from './harness/peers.ts';
import type { Scope } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';
import type { SourceDocument } from './page/types.ts';

const LAGS_MS = { current: 0, lagging: 20_000 };
const getUtc = (): number => Date.now() + 600_000;
const formatDate = (timeMs: number): string => new Date(timeMs).toUTCString();

type HeaderBuilder = (method: string | undefined, ageMs: number) => Record<string, string>;

const SITES = {
  'an origin': () => ({ date: formatDate(getUtc()) }),
  'a CDN that sends the stored Date': (method, ageMs) => (method === 'OPTIONS' ? { date: formatDate(getUtc()) } : { date: formatDate(getUtc() - ageMs), age: String(Math.floor(ageMs / 1000)) }),
  'a CDN that sends a current Date with its Age': (method, ageMs) => ({ date: formatDate(getUtc()), age: method === 'OPTIONS' ? '0' : String(Math.floor(ageMs / 1000)) }),
} as Record<string, HeaderBuilder>;

/** Starts a deployment with a current and a lagging source, neither of which shows its Date to a page. */
async function startDeployment(scope: Scope): Promise<Deployment> {
  const { url } = await startHttpServer(scope, (request, response) => {
    const time = getUtc() - (request.url?.startsWith('/lagging') ? LAGS_MS.lagging : LAGS_MS.current);
    response.sendDate = false;
    response.writeHead(200, { 'access-control-allow-origin': '*' }).end(JSON.stringify({ version: time, time }));
  });
  const common = { kind: 'http', scope: 'public', trust: 'trustPeers', response: { version: 'version', asOf: 'time' }, timing: { mode: 'sampled', periodMs: 1000 } } as const;
  return Deployment.start(scope, (await startTracker(scope)).url, Object.keys(LAGS_MS).map((key): SourceDocument => ({ ...common, key, url: `${url}/${key}` })));
}

/** Serves the deployment's site with the headers of `buildHeaders`, as if it had been cached for an hour. */
async function startSite(scope: Scope, { siteUrl }: Deployment, buildHeaders: HeaderBuilder, serviceWorkerScript = ''): Promise<string> {
  const storedAt = Date.now() - 3_600_000;
  const { url } = await startHttpServer(scope, (request, response) => {
    if (request.url === '/sw.js') return void response.writeHead(200, { 'content-type': 'text/javascript' }).end(serviceWorkerScript);
    response.sendDate = false;
    sendRequest(siteUrl + request.url, (upstream) => {
      const status = request.method === 'OPTIONS' ? 405 : (upstream.statusCode ?? 502);
      upstream.pipe(response.writeHead(status, { 'content-type': upstream.headers['content-type'] ?? 'text/plain', ...buildHeaders(request.method, Date.now() - storedAt) }));
    })
      .on('error', () => response.destroy())
      .end();
  });
  return url;
}

async function assertOnlyCurrentSourceIsLive(peer: Peer): Promise<void> {
  await waitForAgreement([peer], 'current', (await waitForAgreement([peer], 'current')).version + 3000);
  await waitForStatus(peer, 'lagging', 'stale');
  assert.deepEqual((await peer.listStates()).filter(({ key, status }) => key === 'lagging' && status === 'live'), []);
}

test('a slow device tells a current provider from a lagging one', { concurrency: true }, async (context) => {
  const cases = Object.entries(SITES).map(([name, buildHeaders]) =>
    context.test(`behind ${name}`, async (scope) => {
      const [deployment, browser] = await Promise.all([startDeployment(scope), launchChromium(scope)]);
      const siteUrl = await startSite(scope, deployment, buildHeaders);
      for (const mode of ['mesh', 'direct'] as const) {
        const tab = await deployment.openTab(browser, { siteUrl, options: { mode } });
        await assertOnlyCurrentSourceIsLive(tab);
        assert.deepEqual(await tab.listEventsOfType('error'), []);
      }
    }),
  );
  const nativeCase = context.test('in a native peer with clockUrl', async (scope) => {
    const deployment = await startDeployment(scope);
    const clockUrl = await startSite(scope, deployment, () => ({ date: formatDate(getUtc()) }));
    for (const peer of deployment.startNativePeers(1, { options: { clockUrl } })) await assertOnlyCurrentSourceIsLive(peer);
  });
  await Promise.all([...cases, nativeCase]);
});

const SERVICE_WORKERS = {
  "answers the page's path from its cache": `if (new URL(request.url).pathname === '/') event.respondWith(caches.match('/').then((stored) => stored ?? fetch(request)))`,
  'fails every method but GET': `event.respondWith(fetch(request).then(async (response) => (await (await caches.open('all')).put(request, response.clone()), response)))`,
};

for (const [name, handler] of Object.entries(SERVICE_WORKERS)) {
  test(`a feed is live behind a service worker that ${name}`, async (context) => {
    const [deployment, browser] = await Promise.all([startDeployment(context), launchChromium(context)]);
    const script = `addEventListener('install', (event) => event.waitUntil(caches.open('shell').then((cache) => cache.add('/'))));
      addEventListener('fetch', (event) => { const { request } = event; if (request.url.startsWith(location.origin)) ${handler}; });`;
    const siteUrl = await startSite(context, deployment, () => ({ date: formatDate(getUtc()) }), script);
    const { page } = await deployment.openTab(browser, { siteUrl, options: { mode: 'off' } });
    await page.evaluate(() => navigator.serviceWorker.register('/sw.js').then(() => navigator.serviceWorker.ready).then(() => undefined));
    const tab = await deployment.openTab(browser, { siteUrl, options: { mode: 'direct' } });
    assert.ok(await tab.page.evaluate(() => navigator.serviceWorker.controller !== null));
    await assertOnlyCurrentSourceIsLive(tab);
    assert.deepEqual(await tab.listEventsOfType('error'), []);
  });
}

for (const [name, launchBrowser, skip] of BROWSERS) {
  test(`in ${name}, behind an origin without Date a feed is stale and an event says why, unless clockUrl names another`, { skip }, async (context) => {
    const [deployment, browser] = await Promise.all([startDeployment(context), launchBrowser(context)]);
    const siteUrl = await startSite(context, deployment, () => ({}));
    const tab = await deployment.openTab(browser, { siteUrl, options: { mode: 'direct' } });
    await waitForStatus(tab, 'current', 'stale');
    const error = await waitUntil('the tab reports an error', async () => (await tab.listEventsOfType('error'))[0]);
    assert.match(error.message ?? '', /reference clock .* no Date header/);
    const clockUrl = await startSite(context, deployment, () => ({ date: formatDate(getUtc()), 'access-control-allow-origin': '*', 'access-control-expose-headers': 'date' }));
    await assertOnlyCurrentSourceIsLive(await deployment.openTab(browser, { siteUrl, options: { clockUrl } }));
    assert.deepEqual((await tab.listStates()).filter(({ status }) => status === 'live'), []);
  });
}
