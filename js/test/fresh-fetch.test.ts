// The caches here are models. e2e/service-worker.test.ts runs the real ones.
import { afterEach, expect, test, vi } from 'vitest';
import { fetchFresh, FreshFetcher, type FreshRequest } from '../src/fresh-fetch.ts';

type FetchOption = NonNullable<FreshRequest['fetch']>;
type ResponseHeaders = Record<string, string>;

const ACCOUNT_URL = 'https://api.test/account';
const CACHEABLE = { 'Cache-Control': 'private, max-age=30' };
const { signal } = new AbortController();

afterEach(() => {
  vi.unstubAllGlobals();
  vi.restoreAllMocks();
});

function createResponse(url: string, body: string, init: ResponseInit = {}, fields: Partial<Pick<Response, 'type' | 'redirected'>> = {}): Response {
  const members = Object.entries({ url, type: 'cors', ...fields }).map(([name, value]): [string, PropertyDescriptor] => [name, { value }]);
  return Object.defineProperties(new Response(body, init), Object.fromEntries(members));
}

/** Returns the body of the response, or the error. */
function readOutcome(fetcher: FreshFetcher, request: Partial<FreshRequest>): Promise<string> {
  return fetcher.send({ method: 'GET', url: ACCOUNT_URL, headers: [], body: undefined, ...request }, signal).then((response) => (response.ok ? response.text() : `HTTP ${response.status}`), String);
}

/** A provider that answers with the user's name, behind an HTTP cache that keeps every response by its URL. */
function createCachedProvider(headers: ResponseHeaders, isStrict = false): (user: string, url: string, cache?: RequestCache) => Promise<Response> {
  const users = new Map<string, string>();
  return (user, url, cache) => {
    if (isStrict && url.includes('_fetchmesh')) return Promise.resolve(createResponse(url, '', { status: 400 }));
    if (cache === 'no-store' || !users.has(url)) users.set(url, user);
    return Promise.resolve(createResponse(url, users.get(url) ?? '', { headers }));
  };
}

/** Returns Bob's outcome, after Alice has sent two requests from the same page and one from another. */
async function sendAsSecondUser(createFetch: (user: string) => FetchOption, request: Partial<FreshRequest> = {}): Promise<string> {
  const fetcher = new FreshFetcher();
  for (const sender of [new FreshFetcher(), fetcher, fetcher]) await readOutcome(sender, { ...request, fetch: createFetch('alice') });
  return readOutcome(fetcher, { ...request, fetch: createFetch('bob') });
}

function simulateBackNavigation(): void {
  vi.stubGlobal('document', { readyState: 'loading', addEventListener: () => undefined });
  vi.spyOn(performance, 'getEntriesByType').mockReturnValue([{ type: 'back_forward' } as never]);
}

type Provider = ReturnType<typeof createCachedProvider>;

test.for<[string, (send: Provider, user: string) => FetchOption]>([
  ['passes on init.cache', (send, user) => (url, init) => send(user, url, init.cache)],
  ['drops init.cache', (send, user) => (url) => send(user, url)],
  ['reads init.cache and overrides it', (send, user) => (url, init) => send(user, url, { ...init, cache: 'default' as const }.cache)],
  ['drops init.cache and builds a new Response', (send, user) => async (url) => new Response(await (await send(user, url)).text())],
  ['drops init.cache and adds a constant parameter', (send, user) => (url) => send(user, `${url}&format=json`)],
  ['drops init.cache and uses a proxy', (send, user) => (url) => send(user, `https://proxy.test/?url=${encodeURIComponent(url)}`)],
])("a fetch option that %s gets its own user's response", async ([, createFetch]) => {
  const send = createCachedProvider(CACHEABLE);
  expect(await sendAsSecondUser((user) => createFetch(send, user))).toBe('bob');
});

test('while a page loads after Back, a fetch option that drops init.cache gets its response', async () => {
  simulateBackNavigation();
  const send = createCachedProvider({ 'Cache-Control': 'no-cache' });
  expect(await sendAsSecondUser((user) => (url) => send(user, url))).toBe('bob');
  expect(await sendAsSecondUser((user) => (url) => send(user, `${url}&id=${Math.random()}`))).toBe('bob');
});

const REUSABLE_HEADERS: ResponseHeaders[] = [
  CACHEABLE,
  { 'Cache-Control': 'max-age=0, stale-while-revalidate=9' },
  { 'Cache-Control': 'no-cache', 'Last-Modified': 'Sat, 09 Jan 2027 12:00:00 GMT' },
  { Expires: 'Sat, 09 Jan 2027 12:00:00 GMT' },
];

test.for(REUSABLE_HEADERS)('a response with %j is refused if the provider refuses the nonce, or the fetch option drops it', async (headers) => {
  const [sendToStrict, send] = [createCachedProvider(headers, true), createCachedProvider(headers)];
  expect(await sendAsSecondUser((user) => (url) => sendToStrict(user, url))).toContain('set cacheBusting to false');
  expect(await sendAsSecondUser((user) => () => send(user, ACCOUNT_URL))).toContain('set cacheBusting to false');
  const rebuild = async (response: Response): Promise<Response> => new Response(await response.text(), { status: response.status });
  expect(await sendAsSecondUser((user) => (url) => sendToStrict(user, url).then(rebuild))).toContain('set cacheBusting to false');
});

test('while a page loads after Back, a response without the nonce is refused unless it has no-store', async () => {
  simulateBackNavigation();
  const send = createCachedProvider({ 'Cache-Control': 'no-cache' });
  expect(await sendAsSecondUser((user) => () => send(user, ACCOUNT_URL))).toContain('set cacheBusting to false');
});

test.for<ResponseHeaders>([{}, { 'Cache-Control': 'max-age=0, s-maxage=5' }, { 'Cache-Control': 'no-store', 'Last-Modified': 'x' }, { Expires: '0' }])(
  'a provider that refuses the nonce and sends %j costs one further request, which is reported',
  async (headers) => {
    const [fetcher, send, onRepeat] = [new FreshFetcher(), createCachedProvider(headers, true), vi.fn()];
    const fetch = vi.fn<FetchOption>((url, init) => send('alice', url, init.cache));
    const sendRequest = (): Promise<string> => readOutcome(fetcher, { fetch, onRepeat });
    expect([await sendRequest(), ...(await Promise.all([sendRequest(), sendRequest()]))]).toEqual(['alice', 'alice', 'alice']);
    expect(fetch.mock.calls.map(([url]) => url)).toEqual([expect.stringContaining('_fetchmesh='), ACCOUNT_URL, ACCOUNT_URL, ACCOUNT_URL]);
    expect(onRepeat).toHaveBeenCalledOnce();
  },
);

test('a refusal is not repeated once the provider has accepted the nonce, and an expired token does not end its use', async () => {
  const [fetcher, statuses] = [new FreshFetcher(), [401, 200, 200, 401]];
  const fetch = vi.fn<FetchOption>((url) => Promise.resolve(createResponse(url, 'alice', { status: statuses.shift() ?? 500, headers: CACHEABLE })));
  const outcomes = [await readOutcome(fetcher, { fetch }), await readOutcome(fetcher, { fetch }), await readOutcome(fetcher, { fetch })];
  expect(outcomes).toEqual([expect.stringContaining('set cacheBusting to false'), 'alice', 'HTTP 401']);
  expect(fetch).toHaveBeenCalledTimes(4);
});

test.for<[string, Partial<FreshRequest>, string]>([
  ['a URL with a query', { url: `${ACCOUNT_URL}?ids=a,b&text=c%20d#top` }, `${ACCOUNT_URL}?ids=a,b&text=c%20d&_fetchmesh=NONCE`],
  ['a relative URL', { url: '/account' }, '/account?_fetchmesh=NONCE'],
  ['a POST', { method: 'POST' }, ACCOUNT_URL],
  ['a source without cacheBusting', { cacheBusting: false }, ACCOUNT_URL],
])('the URL that a fetch option gets for %s', async ([, request, expectedUrl]) => {
  const fetch: FetchOption = (url) => Promise.resolve(createResponse(url, url.replace(/[0-9a-f]{16}$/, 'NONCE'), { headers: CACHEABLE }));
  expect(await readOutcome(new FreshFetcher(), { ...request, fetch })).toBe(expectedUrl);
});

/** Makes `respond` the service worker of a page of https://site.test. Returns the URLs in Cache Storage. */
function installServiceWorker(respond: (url: string) => Response): Set<string> {
  const storedUrls = new Set<string>();
  const listMatches = (url: string): string[] => [...storedUrls].filter((stored) => stored.split('?')[0] === url.split('?')[0]);
  vi.stubGlobal('location', new URL('https://site.test'));
  vi.stubGlobal('navigator', { serviceWorker: { controller: {} } });
  vi.stubGlobal('fetch', (url: string) => Promise.resolve(respond(url)));
  vi.stubGlobal('caches', {
    match: (url: string) => Promise.resolve(listMatches(url)[0]),
    keys: () => Promise.resolve(['runtime']),
    open: () => Promise.resolve({ delete: (url: string) => Promise.resolve(listMatches(url).map((stored) => storedUrls.delete(stored))) }),
  });
  return storedUrls;
}

test.for<[string, (url: string) => Response]>([
  ["an earlier request's URL", () => createResponse(`${ACCOUNT_URL}?_fetchmesh=0123456789abcdef`, 'old')],
  ["an earlier request's URL after a redirect", () => createResponse(`${ACCOUNT_URL}/2?_fetchmesh=0123456789abcdef`, 'old', {}, { redirected: true })],
  ['the URL without the nonce', () => createResponse(ACCOUNT_URL, 'old')],
  ['the type of a constructed response', (url) => createResponse(url, 'old', { headers: { Date: 'x' } }, { type: 'basic' })],
])("a service worker's response with %s is refused", async ([, respond]) => {
  installServiceWorker(respond);
  for (const method of ['GET', 'POST']) expect(await readOutcome(new FreshFetcher(), { method })).toContain('exclude this URL from');
});

test("a response from the page's origin counts as constructed unless it has a Date", async () => {
  installServiceWorker((url) => createResponse(url, 'new', { headers: url.includes('dated') ? { Date: 'x' } : {} }, { type: 'basic' }));
  expect(await readOutcome(new FreshFetcher(), { url: 'https://site.test/dated' })).toBe('new');
  expect(await readOutcome(new FreshFetcher(), { url: 'https://site.test/price' })).toContain('has constructed the response');
});

test.for<[string, Partial<FreshRequest>, boolean, string]>([
  ['a public GET', {}, true, 'new'],
  ['a private GET that it does not store', { isPrivate: true }, false, 'new'],
  ['a private GET that it stores', { isPrivate: true }, true, 'set cacheBusting to false'],
  ['a POST', { method: 'POST' }, false, 'set cacheBusting to false'],
  ['a POST without cacheBusting', { method: 'POST', cacheBusting: false }, false, 'new'],
])('with a service worker and a provider that refuses the nonce, the outcome of %s', async ([, request, isStoring, expectedOutcome]) => {
  const storedUrls = installServiceWorker((url) => {
    if (url.includes('_fetchmesh')) return createResponse(url, '', { status: 400 });
    const body = storedUrls.has(url) ? 'old' : 'new';
    if (isStoring) storedUrls.add(url);
    return createResponse(url, body);
  });
  const fetcher = new FreshFetcher();
  for (let index = 0; index < 3; index++) expect(await readOutcome(fetcher, request)).toContain(expectedOutcome);
});

test("a service worker's copy of a URL that the fetch option has chosen is refused", async () => {
  installServiceWorker((url) => createResponse(url, 'old')).add('https://other.test/account');
  expect(await readOutcome(new FreshFetcher(), { fetch: () => fetch('https://other.test/account') })).toContain('set cacheBusting to false');
});

test("the site's offline page is refused as an answer, and stays in Cache Storage", async () => {
  const storedUrls = installServiceWorker(() => createResponse('https://site.test/offline', 'old')).add('https://site.test/offline');
  for (const request of [{}, { fetch }]) expect(await readOutcome(new FreshFetcher(), request)).toContain('a cache in the browser');
  expect(storedUrls.size).toBe(1);
});

test.for<[string, Partial<FreshRequest>]>([
  ['as declared', {}],
  ['that redirects to a trailing slash', { url: `${ACCOUNT_URL}s` }],
  ['that the fetch option replaces', { fetch: (url) => fetch(`https://proxy.test/?url=${url}`) }],
])('a service worker that stores every response keeps at most two for a path %s', async ([, request]) => {
  const storedUrls = installServiceWorker((url) => {
    storedUrls.add(url);
    return createResponse(url.replace('accounts?', 'accounts/?'), 'new', {}, { redirected: url.includes('accounts?') });
  });
  const fetcher = new FreshFetcher();
  for (let index = 0; index < 10; index++) expect(await readOutcome(fetcher, request)).toBe('new');
  expect(storedUrls.size).toBeLessThanOrEqual(2);
});

test("a HEAD deletes no copy of the site's page, and its response is checked whatever its status", async () => {
  const storedUrls = installServiceWorker(() => createResponse('https://site.test/', '', { status: 404, headers: { Date: 'x' } }, { type: 'basic' })).add('https://site.test/');
  await expect(fetchFresh('https://site.test/', { method: 'HEAD', signal })).rejects.toThrow('an earlier request');
  expect(storedUrls.size).toBe(1);
});
