// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import { advance, declarePrices, openMesh, server, watchFeed } from './page.ts';

test.for<[Record<string, string>, string]>([
  [{ 'Cache-Control': 's-maxage=20' }, 'stale'],
  [{ 'Cache-Control': 's-maxage=1, stale-while-revalidate=59' }, 'stale'],
  [{ 'Cache-Control': 'max-age=0, stale-if-error=60' }, 'stale'],
  [{ 'Cache-Control': 's-maxage=20', Age: '0' }, 'live'],
  [{ 'Cache-Control': 'max-age=1' }, 'live'],
])('a polled feed without times whose responses have %j is always %s', async ([headers, expectedStatus]) => {
  server.headers = headers;
  const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ timing: { mode: 'sampled', periodMs: 2000 } }));
  for (; server.version < 30; server.version++) await advance(1000);
  expect(new Set(states.map((state) => state.split(' ')[0]).filter((status) => status !== 'loading'))).toEqual(new Set([expectedStatus]));
});
