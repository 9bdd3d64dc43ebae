// @vitest-environment happy-dom
// Public feeds whose headers select their data. testdata/parsing-cases.json has the headers that do.
import { expect, test, vi } from 'vitest';
import type { Feed } from '../src/index.ts';
import { advance, declarePrices, openMesh, server, watchFeed } from './page.ts';

const declareIn = (currency: string): Feed<number> => declarePrices({ headers: { 'X-Currency': currency } });
const answerInCurrency = (_: string, { headers }: RequestInit): Promise<Response> => Promise.resolve(Response.json({ version: 1, price: new Headers(headers).get('X-Currency') === 'eur' ? 90 : 100 }));

test('each currency has its own state and its own cached value', async () => {
  vi.stubGlobal('fetch', answerInCurrency);
  const mesh = openMesh({ mode: 'direct' });
  expect([await watchFeed(mesh, declareIn('usd')), await watchFeed(mesh, declareIn('eur'))]).toEqual([['loading', 'live v1 100'], ['loading', 'live v1 90']]);
  mesh.close();
  const next = openMesh({ mode: 'off' });
  expect([(await watchFeed(next, declareIn('usd'))).at(-1), (await watchFeed(next, declareIn('eur'))).at(-1)]).toEqual(['loading off cached v1 100', 'loading off cached v1 90']);
});

test('the version that 0.4.0 stored without the headers is the floor, and its content is not cached', async () => {
  server.version = 50;
  const earlier = openMesh({ mode: 'direct' });
  await watchFeed(earlier, declarePrices());
  earlier.close();
  server.version = 49;
  const states = await watchFeed(openMesh({ mode: 'direct' }), declareIn('eur'));
  await advance(15_000);
  Object.assign(server, { version: 50, price: 90 });
  await advance(5000);
  expect(states).toEqual(['loading', expect.stringMatching(/ v50 90$/)]);
});

test.fails('selecting-fetch: a currency that a fetch function adds gives another feed', async () => {
  const declareWithFetch = (currency: string): Feed<number> => declarePrices({ fetch: (url, init) => answerInCurrency(url, { ...init, headers: { 'X-Currency': currency } }) });
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, declareWithFetch('usd'));
  expect((await watchFeed(mesh, declareWithFetch('eur'))).at(-1)).toBe('live v1 90');
});

test.fails('again-7: users who differ in the credential in X-Payment-Token share a feed', () => {
  expect(declarePrices({ headers: { 'X-Payment-Token': 'alice' } }).id).toBe(declarePrices({ headers: { 'X-Payment-Token': 'bob' } }).id);
});

test('again-8: the currency in X-Key-Currency is part of the feed id', () => {
  expect(declarePrices({ headers: { 'X-Key-Currency': 'usd' } }).id).not.toBe(declarePrices({ headers: { 'X-Key-Currency': 'eur' } }).id);
});
