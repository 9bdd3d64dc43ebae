// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import { advance, declarePrices, getWorker, openMesh, server, watchFeed } from './page.ts';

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

test.for([-3_600_000, 3_600_000])("a poll replaces a sample of the mesh once no cache can have kept it since, although the feed's clock is %i ms ahead", async (clockErrorMs) => {
  const feed = declarePrices({ response: { content: 'price' }, timing: { mode: 'sampled', periodMs: 1000, maxIntervalMs: 12_000 } });
  const mesh = openMesh();
  await watchFeed(mesh, feed);
  await getWorker().display(Date.now() + clockErrorMs, 99);
  mesh.close();
  server.headers = { 'Cache-Control': 'public, max-age=3' };
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  await advance(2500);
  expect(states.filter((state) => !state.startsWith('loading'))).toEqual([]);
  await advance(5000);
  expect(states.at(-1)).toMatch(/ 100$/);
});
