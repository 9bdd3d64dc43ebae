import { expect, test } from 'vitest';
import { UncachedFetcher, type UncachedRequest } from '../src/http-cache.ts';

const KEY_HEADER: UncachedRequest['headers'] = [['x-api-key', 'demo']];
const CACHEABLE = { 'Cache-Control': 'public, max-age=60' };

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
    await fetcher.send({ ...defaults, ...request, fetch }, new AbortController().signal);
  }
  return bypasses;
}

test('a POST keeps the preflight cache', async () => {
  expect(await listBypasses({ method: 'POST' }, [CACHEABLE, CACHEABLE])).toEqual(['default', 'default']);
});

test.for<Record<string, string>>([{}, { 'Cache-Control': 'no-cache, max-age=60' }, { 'Cache-Control': 'max-age=0', 'Last-Modified': 'x' }])(
  'a GET whose response has %j keeps the preflight cache',
  async (headers) => expect(await listBypasses({}, [headers, headers, headers])).toEqual(['no-store', 'default', 'default']),
);

test.for<Record<string, string>>([CACHEABLE, { 'Cache-Control': 'max-age=0, stale-while-revalidate=9' }, { Expires: 'x' }, { 'Last-Modified': 'x' }])(
  'a response with %j may come from the cache, so it is requested again and later bypassed by a header',
  async (headers) => expect(await listBypasses({}, [{}, headers, headers])).toEqual(['no-store', 'default', 'no-store', 'header']),
);

test('a header that the preflight refuses is tried once, and fails no request', async () => {
  expect(await listBypasses({}, [CACHEABLE, CACHEABLE, CACHEABLE], false)).toEqual(['no-store', 'header', 'no-store', 'no-store']);
});

test('the response of a private source is never written to the cache', async () => {
  expect(await listBypasses({ isPrivate: true }, [{}, { 'Cache-Control': 'no-store' }, { 'Cache-Control': 'no-store' }])).toEqual(['no-store', 'no-store', 'default']);
});
