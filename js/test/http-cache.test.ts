import { afterEach, expect, test, vi } from 'vitest';
import { UncachedFetcher, type UncachedRequest } from '../src/http-cache.ts';

const KEY_HEADER: UncachedRequest['headers'] = [['x-api-key', 'demo']];
const CACHEABLE = { 'Cache-Control': 'public, max-age=60' };

afterEach(() => void vi.unstubAllGlobals());

/** Sends one request per element of `responses`, and returns how each call of `fetch` avoided the cache. */
async function listBypasses(request: Partial<UncachedRequest>, responses: Record<string, string>[], isHeaderAllowed = true): Promise<string[]> {
  const fetcher = new UncachedFetcher();
  const bypasses: string[] = [];
  for (const headers of responses) {
    const fetch = (_url: string, init: RequestInit): Promise<Response> => {
      const hasHeader = new Headers(init.headers).has('Cache-Control');
      bypasses.push(hasHeader ? 'header' : String(init.cache));
      return hasHeader && !isHeaderAllowed ? Promise.reject(new TypeError('Failed to fetch')) : Promise.resolve(new Response('1', { headers }));
    };
    const defaults = { method: 'GET', url: 'https://api.test/price', headers: KEY_HEADER, body: undefined, isStream: false, isPrivate: false };
    vi.stubGlobal('fetch', fetch);
    await fetcher.send({ ...defaults, ...request }, new AbortController().signal);
  }
  return bypasses;
}

test('a POST keeps the preflight cache', async () => {
  expect(await listBypasses({ method: 'POST' }, [CACHEABLE, CACHEABLE])).toEqual(['default', 'default']);
});

test.for<Record<string, string>>([{}, CACHEABLE, { 'Cache-Control': 'max-age=0, stale-while-revalidate=9' }, { Expires: 'x' }, { 'Last-Modified': 'x' }])(
  'a GET whose responses alternate between max-age=0 and %j is sent once, and always bypasses the cache',
  async (headers) => {
    const expired = { 'Cache-Control': 'max-age=0' };
    expect(await listBypasses({}, [expired, headers, expired, headers])).toEqual(['no-store', 'header', 'header', 'header']);
  },
);

test('only the cache mode is used until the task of the load event has ended', async () => {
  vi.stubGlobal('document', { readyState: 'complete' });
  const bypasses = await listBypasses({}, [CACHEABLE, CACHEABLE]);
  vi.unstubAllGlobals();
  expect(bypasses).toEqual(['no-store', 'no-store']);
});

test('a header that the preflight refuses is tried once, and fails no request', async () => {
  expect(await listBypasses({}, [CACHEABLE, CACHEABLE, CACHEABLE], false)).toEqual(['no-store', 'header', 'no-store', 'no-store']);
});

test('the response of a private source is never written to the cache', async () => {
  expect(await listBypasses({ isPrivate: true }, [{}, { 'Cache-Control': 'no-store' }, { 'Cache-Control': 'no-store' }])).toEqual(['no-store', 'no-store', 'header']);
});

test.for([
  ['https://user:p%40ss@api.test/v1?a=@', 'https://api.test/v1?a=@', `Basic ${btoa('user:p@ss')}`],
  ['https://token@api.test', 'https://api.test', `Basic ${btoa('token:')}`],
  ['https://api.test/@user', 'https://api.test/@user', null],
])('the user information of %s is sent as a header', async ([url, expectedUrl, expectedHeader]) => {
  const fetch = (sentUrl: string, init: RequestInit): Promise<Response> => Promise.resolve(Response.json([sentUrl, new Headers(init.headers).get('Authorization')]));
  const response = await new UncachedFetcher().send({ method: 'GET', url: String(url), headers: [], body: undefined, isStream: false, isPrivate: false, fetch }, new AbortController().signal);
  expect(await response.json()).toEqual([expectedUrl, expectedHeader]);
});

test.for(['https://user:SECRET@api.test/SECRET', '/prices?key=SECRET'])('an error does not name the URL %s', async (url) => {
  const fetch = (sentUrl: string): Promise<Response> => Promise.reject(new TypeError(`cannot fetch ${sentUrl} now`));
  const sending = new UncachedFetcher().send({ method: 'GET', url, headers: [], body: undefined, isStream: false, isPrivate: false, fetch }, new AbortController().signal);
  await expect(sending).rejects.toThrow('cannot fetch (URL) now');
});

type FetchOption = NonNullable<UncachedRequest['fetch']>;

/** Returns the body that Bob gets, or its error, after Alice has sent two requests through a cache that keeps every response with `headers`. */
async function sendAsSecondUser(buildInit: (init: RequestInit, user: string) => RequestInit, headers: Record<string, string>): Promise<string> {
  const fetcher = new UncachedFetcher();
  let cachedUser: string | undefined;
  const sendAs = (user: string): Promise<string> => {
    const fetch: FetchOption = (url, init) => {
      const { cache, headers: requestHeaders } = buildInit(init, user);
      const isBypassed = cache === 'no-store' || new Headers(requestHeaders).has('Cache-Control');
      return Promise.resolve(Object.defineProperty(new Response(isBypassed ? user : (cachedUser ??= user), { headers }), 'url', { value: url }));
    };
    const request = { method: 'GET', url: 'https://api.test/account', headers: KEY_HEADER, body: undefined, isStream: false, isPrivate: false, fetch };
    return fetcher.send(request, new AbortController().signal).then((response) => response.text(), String);
  };
  for (const user of ['alice', 'alice']) await sendAs(user);
  return sendAs('bob');
}

const passSignal = ({ signal }: RequestInit): RequestInit => ({ signal });

test.for<Record<string, string>>([
  { 'Cache-Control': 'private, max-age=30' },
  { 'Cache-Control': 'max-age=0, stale-while-revalidate=9' },
  { 'Cache-Control': 'no-cache', 'Last-Modified': 'Sat, 09 Jan 2027 12:00:00 GMT' },
  { Expires: 'Sat, 09 Jan 2027 12:00:00 GMT' },
])('web-8: a fetch option that drops init.cache gets no response with %j', async (headers) => {
  expect(await sendAsSecondUser(passSignal, headers)).toContain('must pass on init.cache');
  expect(await sendAsSecondUser((init) => Object.assign(init, { cache: 'default' }), headers)).toContain('must pass on init.cache');
});

test('tabs-8: while a page loads after Back, a fetch option that drops init.cache gets no response that the cache may keep', async () => {
  vi.stubGlobal('document', { readyState: 'loading', addEventListener: () => undefined });
  vi.spyOn(performance, 'getEntriesByType').mockReturnValueOnce([{ type: 'back_forward' } as never]);
  const fetch: FetchOption = (url) => Promise.resolve(Object.defineProperty(new Response('alice', { headers: { 'Cache-Control': 'no-cache' } }), 'url', { value: url }));
  const request = { method: 'GET', url: '/account', headers: [], body: undefined, isStream: false, isPrivate: true, fetch };
  const sending = new UncachedFetcher().send(request, new AbortController().signal);
  vi.unstubAllGlobals();
  await expect(sending).rejects.toThrow('must pass on init.cache');
});

test.fails('retest-4: while a page loads after Back, a fetch option that makes each URL unique gets its response', async () => {
  vi.stubGlobal('document', { readyState: 'loading', addEventListener: () => undefined });
  vi.spyOn(performance, 'getEntriesByType').mockReturnValueOnce([{ type: 'back_forward' } as never]);
  const fetch: FetchOption = (url) => Promise.resolve(Object.defineProperty(new Response('bob', { headers: { 'Cache-Control': 'no-cache' } }), 'url', { value: `${url}?id=${Math.random()}` }));
  const request = { method: 'GET', url: '/account', headers: [], body: undefined, isStream: false, isPrivate: true, fetch };
  expect(await (await new UncachedFetcher().send(request, new AbortController().signal)).text()).toBe('bob');
});

test('web-8: a fetch option that replaces the headers still bypasses the cache', async () => {
  expect(await sendAsSecondUser((init, user) => ({ ...init, headers: { Authorization: user } }), CACHEABLE)).toBe('bob');
});

test.for<Record<string, string>>([{}, { 'Cache-Control': 'no-cache, max-age=5' }, { 'Cache-Control': 'max-age=0, s-maxage=5' }, { 'Cache-Control': 'no-store', 'Last-Modified': 'x' }, { Expires: '0' }])(
  'web-8: a fetch option that drops init.cache keeps working with %j, which no cache reuses',
  async (headers) => {
    const fetch: FetchOption = (url) => Promise.resolve(Object.defineProperty(new Response('1', { headers }), 'url', { value: url }));
    const request = { method: 'GET', url: '/account', headers: [], body: undefined, isStream: false, isPrivate: true, fetch };
    expect(await (await new UncachedFetcher().send(request, new AbortController().signal)).text()).toBe('1');
  },
);

test.fails('web-8: a fetch option that reads init.cache and then overrides it gets no cached response', async () => {
  expect(await sendAsSecondUser((init) => ({ ...init, cache: 'default' }), CACHEABLE)).not.toBe('alice');
});

test.fails('web-8: nor does one that drops init.cache and builds a new Response', async () => {
  const fetcher = new UncachedFetcher();
  let cachedUser: string | undefined;
  const sendAs = (user: string): Promise<string> => {
    const fetch: FetchOption = () => Promise.resolve(new Response((cachedUser ??= user)));
    const request = { method: 'GET', url: '/account', headers: [], body: undefined, isStream: false, isPrivate: true, fetch };
    return fetcher.send(request, new AbortController().signal).then((response) => response.text(), String);
  };
  await sendAs('alice');
  expect(await sendAs('bob')).not.toBe('alice');
});
