import { afterEach, expect, test, vi } from 'vitest';
import { FreshFetcher, type FreshRequest } from '../src/fresh-fetch.ts';
import { createMesh, httpSource } from '../src/index.ts';

const KEY_HEADER: FreshRequest['headers'] = [['x-api-key', 'demo']];
const CACHEABLE = { 'Cache-Control': 'public, max-age=60' };

afterEach(() => void vi.unstubAllGlobals());

/** Sends one request per element of `responses`, and returns how each call of `fetch` avoided the cache. */
async function listBypasses(request: Partial<FreshRequest>, responses: Record<string, string>[], isHeaderAllowed = true): Promise<string[]> {
  const fetcher = new FreshFetcher();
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

test('a POST keeps the preflight cache in a browser, and bypasses the cache of a server', async () => {
  expect(await listBypasses({ method: 'POST' }, [CACHEABLE])).toEqual(['no-store']);
  vi.stubGlobal('location', new URL('https://site.test'));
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
  const response = await new FreshFetcher().send({ method: 'GET', url: String(url), headers: [], body: undefined, isStream: false, isPrivate: false, fetch, cacheBusting: false }, new AbortController().signal);
  expect(await response.json()).toEqual([expectedUrl, expectedHeader]);
});

test.for(['https://user:SECRET@api.test/SECRET', '/prices?key=SECRET', '/prices?key=SECRET#top'])('an error does not name the URL %s', async (url) => {
  const fetch = (sentUrl: string): Promise<Response> => Promise.reject(new TypeError(`cannot fetch ${sentUrl} now`));
  const sending = new FreshFetcher().send({ method: 'GET', url, headers: [], body: undefined, isStream: false, isPrivate: false, fetch }, new AbortController().signal);
  await expect(sending).rejects.toThrow('cannot fetch (URL) now');
});

/** Calls `fetchDirect` on a server whose `fetch` throws `refusal` for the mode `no-store`, and otherwise answers with the URL. */
async function fetchOnServer(refusal: Error): Promise<unknown> {
  vi.stubGlobal('fetch', (url: string, { cache }: RequestInit) => (cache === 'no-store' ? Promise.reject(refusal) : Promise.resolve(Response.json(url))));
  const feed = httpSource({ key: 'price', scope: 'public', trust: 'trustPeers', url: 'https://api.test/price' });
  return (await createMesh({ namespace: 'test', trackers: ['wss://tracker.test'] }).fetchDirect(feed)).data;
}

test('in a static export of Next.js, each request has a URL that its cache has not seen', async () => {
  const refusal = Object.assign(new Error('cannot be rendered statically'), { code: 'NEXT_STATIC_GEN_BAILOUT' });
  const urls = [await fetchOnServer(refusal), await fetchOnServer(refusal)];
  expect(urls[0]).toMatch(/^https:\/\/api\.test\/price#/);
  expect(urls[1]).not.toBe(urls[0]);
});

test('the error with which Next.js makes a route dynamic reaches it unchanged', async () => {
  const signal = Object.assign(new Error('Dynamic server usage: fetch https://api.test/price'), { digest: 'DYNAMIC_SERVER_USAGE' });
  await expect(fetchOnServer(signal)).rejects.toBe(signal);
});
