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

/** The one cache of Cache Storage. A key keeps its fragment, which no lookup compares. */
class CacheModel {
  readonly entries = new Map<string, [responseUrl: string, body: string, fields: { redirected: boolean }]>();

  listKeys(url: string, { ignoreSearch }: CacheQueryOptions = {}): string[] {
    const trim = (text: string): string => text.replace(ignoreSearch ? /[?#].*/ : /#.*/, '');
    return [...this.entries.keys()].filter((key) => trim(key) === trim(url));
  }

  /** Stores a response that was received at `responseUrl`, and returns it. */
  put(url: string, body: string, responseUrl = url.replace(/#.*/, '')): Response {
    for (const key of this.listKeys(url)) this.entries.delete(key);
    this.entries.set(url, [responseUrl, body, { redirected: !url.startsWith(responseUrl) }]);
    return this.find(url) as Response;
  }

  findAll(url: string, options?: CacheQueryOptions): Response[] {
    const keys = this.listKeys(url, options);
    return [...this.entries].filter(([key]) => keys.includes(key)).map(([, [responseUrl, body, fields]]) => createResponse(responseUrl, body, {}, fields));
  }

  find(url: string, options?: CacheQueryOptions): Response | undefined {
    return this.findAll(url, options)[0];
  }
}

/** Makes `respond` the service worker of a page of https://site.test. */
function installServiceWorker(respond: (url: string, cache: CacheModel) => Response | Promise<Response>): CacheModel {
  const cache = new CacheModel();
  let lastRequest: Promise<unknown> = Promise.resolve();
  const requestLock = (_: string, { mode }: LockOptions, run: () => Promise<unknown>): Promise<unknown> => (mode === 'shared' ? run() : (lastRequest = lastRequest.then(run, run)));
  vi.stubGlobal('location', new URL('https://site.test'));
  vi.stubGlobal('navigator', { serviceWorker: { controller: {} }, locks: { request: requestLock } });
  vi.stubGlobal('fetch', async (url: string) => respond(url, cache));
  const methods = {
    keys: (url: string, options: CacheQueryOptions) => Promise.resolve(cache.listKeys(url, options).map((key) => ({ url: key }))),
    match: ({ url }: Request) => Promise.resolve(cache.find(url)),
    matchAll: (url: string, options: CacheQueryOptions) => Promise.resolve(cache.findAll(url, options)),
    delete: ({ url }: Request) => Promise.resolve(cache.listKeys(url).map((key) => cache.entries.delete(key))),
  };
  vi.stubGlobal('caches', { match: (url: string, options: CacheQueryOptions) => Promise.resolve(cache.find(url, options)), keys: () => Promise.resolve(['runtime']), open: () => Promise.resolve(methods) });
  return cache;
}

/** As `installServiceWorker`, before a provider that refuses the nonce in the query. */
function installBeforeStrictProvider(respond: Parameters<typeof installServiceWorker>[0]): CacheModel {
  return installServiceWorker((url, cache) => (/[?&]_fetchmesh/.test(url) ? createResponse(url, '', { status: 400 }) : respond(url, cache)));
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
  installServiceWorker((url) => createResponse(url, 'new', { headers: url.includes('dated') ? { Date: new Date().toUTCString() } : {} }, { type: 'basic' }));
  expect(await readOutcome(new FreshFetcher(), { url: 'https://site.test/dated' })).toBe('new');
  expect(await readOutcome(new FreshFetcher(), { url: 'https://site.test/price' })).toContain('has constructed the response');
});

test.for<[string, number, ResponseHeaders, boolean, string]>([
  ['a current Date', 0, {}, true, 'body'],
  ['a Date 10 s ago', -10_000, {}, false, 'Date is not the time'],
  ['a Date in 10 s', 10_000, {}, false, 'Date is not the time'],
  ['a Date as old as its Age', -10_000, { Age: '10' }, true, 'body'],
  ['a Date within max-age', -10_000, { 'Cache-Control': 'max-age=60' }, false, 'body'],
  ['a Date within max-age, for a private source', -10_000, { 'Cache-Control': 'max-age=60' }, true, 'Date is not the time'],
])("the outcome of a response from the page's origin with %s, on a device whose clock is an hour ahead", async ([, shiftMs, headers, isPrivate, expectedOutcome]) => {
  const offset = Date.now() - 3_600_000 - performance.now();
  installServiceWorker((url) => createResponse(url, 'body', { headers: { ...headers, Date: new Date(performance.now() + offset + shiftMs).toUTCString() } }, { type: 'basic' }));
  const fetcher = new FreshFetcher(() => Promise.resolve({ minOffset: offset, maxOffset: offset }));
  expect(await readOutcome(fetcher, { url: 'https://site.test/account', isPrivate })).toContain(expectedOutcome);
});

type Strategy = (url: string, cache: CacheModel, body: string) => Response;

test.for<[string, Strategy]>([
  ['stores nothing', (_, __, body) => createResponse(ACCOUNT_URL, body)],
  ['is network-first', (url, cache, body) => cache.put(url, body)],
  ['is cache-first', (url, cache, body) => cache.find(url) ?? cache.put(url, body)],
  ['stores a response after it has returned it', (url, cache, body) => (setTimeout(() => cache.put(url, body), 15), cache.find(url) ?? createResponse(ACCOUNT_URL, body))],
])("if the provider refuses the nonce and the service worker %s, each request gets its own response", async ([, respond]) => {
  let count = 0;
  installBeforeStrictProvider((url, cache) => respond(url, cache, String(++count)));
  const fetcher = new FreshFetcher();
  for (const expectedBody of ['1', '2']) {
    expect(await readOutcome(fetcher, { isPrivate: true })).toBe(expectedBody);
    await new Promise((resolve) => setTimeout(resolve, 30));
  }
  expect(await Promise.all([readOutcome(fetcher, {}), readOutcome(fetcher, {})])).toEqual(['3', '4']);
});

test.for<[string, Partial<FreshRequest>, (cache: CacheModel) => Response]>([
  ['of an overlapping request', {}, (cache) => cache.put(`${ACCOUNT_URL}#_fetchmesh=0123456789abcdef`, 'old')],
  ["of the application's overlapping request", {}, (cache) => cache.put(ACCOUNT_URL, 'old')],
  ['for another query', {}, (cache) => cache.put(`${ACCOUNT_URL}?id=2`, 'old')],
  ['for another query, after a redirect', {}, (cache) => cache.put(`${ACCOUNT_URL}?id=2`, 'old', 'https://api.test/2')],
  ['for another query, through a fetch option', { fetch: (url) => fetch(url) }, (cache) => cache.put(`${ACCOUNT_URL}?id=2`, 'old')],
  ['that the HTTP cache can have kept', {}, () => createResponse(ACCOUNT_URL, 'old', { headers: CACHEABLE })],
  ['to a POST', { method: 'POST' }, () => createResponse(ACCOUNT_URL, 'old')],
])("if the provider refuses the nonce, a service worker's response %s is refused", async ([, request, respond]) => {
  installBeforeStrictProvider((_, cache) => respond(cache));
  expect(await readOutcome(new FreshFetcher(), request)).toContain('a cache in the browser');
});

test('a copy that the service worker deletes as it answers is refused', async () => {
  const cache = installBeforeStrictProvider((url) => {
    const copy = cache.find(url) as Response;
    cache.entries.clear();
    return copy;
  });
  cache.put(ACCOUNT_URL, 'old');
  expect(await readOutcome(new FreshFetcher(), {})).toContain('a cache in the browser');
});

test('a POST without cacheBusting is accepted from a provider that refuses the nonce', async () => {
  installBeforeStrictProvider((url) => createResponse(url, 'new'));
  expect(await readOutcome(new FreshFetcher(), { method: 'POST', cacheBusting: false })).toBe('new');
});

test.for<[string, Partial<FreshRequest>, typeof installServiceWorker]>([
  ['a GET', {}, installServiceWorker],
  ['a POST', { method: 'POST' }, installServiceWorker],
  ['a GET without cacheBusting', { cacheBusting: false }, installServiceWorker],
  ['a GET whose nonce is refused', { url: `${ACCOUNT_URL}?id=1` }, installBeforeStrictProvider],
])("%s leaves the application's entries for its path in Cache Storage", async ([, request, install]) => {
  const cache = install((url) => createResponse(url.replace(/#.*/, ''), 'new'));
  const keys = [ACCOUNT_URL, `${ACCOUNT_URL}?draft=1`, `${ACCOUNT_URL}?_fetchmesh=mine`];
  for (const key of keys) cache.put(key, 'saved');
  expect(await readOutcome(new FreshFetcher(), request)).toBe('new');
  expect([...cache.entries.keys()]).toEqual(keys);
});

test("a response that has replaced the application's entry stays for an outage", async () => {
  let isDown = false;
  const cache = installBeforeStrictProvider((url) => (isDown ? (cache.find(url) as Response) : cache.put(url, 'new')));
  const fetcher = new FreshFetcher();
  cache.put(ACCOUNT_URL, 'saved');
  for (let index = 0; index < 2; index++) expect(await readOutcome(fetcher, {})).toBe('new');
  isDown = true;
  expect(await readOutcome(fetcher, {})).toContain('a cache in the browser');
  expect(await cache.find(ACCOUNT_URL)?.text()).toBe('new');
});

test("a service worker's copy of a URL that the fetch option has chosen is refused", async () => {
  installServiceWorker((url) => createResponse(url, 'old')).put('https://other.test/account', 'old');
  expect(await readOutcome(new FreshFetcher(), { fetch: () => fetch('https://other.test/account') })).toContain('set cacheBusting to false');
});

test("the application's entry is refused if a fetch option constructs its response from it", async () => {
  installServiceWorker((url, cache) => cache.find(url, { ignoreSearch: true }) as Response).put(ACCOUNT_URL, 'old');
  expect(await readOutcome(new FreshFetcher(), { fetch: async (url) => new Response(await (await fetch(url)).text()) })).toContain('set cacheBusting to false');
});

test("the site's offline page is refused as an answer, and stays in Cache Storage", async () => {
  const cache = installServiceWorker(() => createResponse('https://site.test/offline', 'old'));
  cache.put('https://site.test/offline', 'old');
  for (const request of [{}, { fetch }]) expect(await readOutcome(new FreshFetcher(), request)).toContain('a cache in the browser');
  expect(cache.entries.size).toBe(1);
});

test.for<[string, Partial<FreshRequest>]>([
  ['as declared', {}],
  ['that redirects to a trailing slash', { url: `${ACCOUNT_URL}s` }],
  ['that the fetch option replaces', { fetch: (url) => fetch(`https://proxy.test/?url=${url}`) }],
])('a service worker that stores every response keeps at most two for a path %s', async ([, request]) => {
  const cache = installServiceWorker((url) => cache.put(url, 'new', url.replace('accounts?', 'accounts/?')));
  const fetcher = new FreshFetcher();
  for (let index = 0; index < 10; index++) expect(await readOutcome(fetcher, request)).toBe('new');
  expect(cache.entries.size).toBeLessThanOrEqual(2);
});

test("a HEAD deletes no copy of the site's page, and its response is checked whatever its status", async () => {
  const cache = installServiceWorker(() => createResponse('https://site.test/', '', { status: 404, headers: { Date: 'x' } }, { type: 'basic' }));
  cache.put('https://site.test/', 'page');
  await expect(fetchFresh('https://site.test/', { method: 'HEAD', signal })).rejects.toThrow('an earlier request');
  expect(cache.entries.size).toBe(1);
});
