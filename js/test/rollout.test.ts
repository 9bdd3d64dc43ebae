// @vitest-environment happy-dom
import { expect, test, vi } from 'vitest';
import { parseRemoteConfig, selectMode } from '../src/rollout.ts';
import { advance, declarePrices, events, FakeWorker, getWorker, openMesh, server, watchFeed } from './page.ts';

const prices = declarePrices();
const REMOTE = { remoteConfigUrl: '/mesh.json', remoteConfigIntervalMs: 1000 };

test('percentages divide browsers into modes', () => {
  expect([0, 9.99, 10, 39.99, 40, 99.99].map((percentile) => selectMode({ mesh: 10, shadow: 30 }, percentile))).toEqual([
    'mesh', 'mesh', 'shadow', 'shadow', 'direct', 'direct',
  ]);
});

test.for<[string, string]>([
  ['{"mode":"on"}', 'mode is "on"'],
  ['{"mode":{"mesh":70,"shadow":40}}', 'mode.shadow is 40, expected a number from 0 to 30'],
  ['{"mode":"mesh","sources":{"a":{"mseh":5}}}', 'unknown key "mseh"'],
  ['[]', 'expected an object'],
])('the remote configuration %s is refused', ([text, message]) => {
  expect(() => parseRemoteConfig(text)).toThrow(message);
});

test('a feed stays live from direct through shadow to mesh and back', async () => {
  vi.spyOn(Math, 'random').mockReturnValue(0.5);
  server.remoteConfig = { mode: 'direct' };
  const mesh = openMesh(REMOTE);
  const states = await watchFeed(mesh, prices);
  expect(FakeWorker.instances).toHaveLength(0);

  server.remoteConfig = { mode: 'shadow' };
  await advance(1100);
  await getWorker().display(2, 102, { leaseMs: 30_000 });
  expect(states.at(-1)).toBe('live v1 100');

  server.remoteConfig = { mode: 'mesh' };
  await advance(10_000);
  expect(states.at(-1)).toBe('live v2 102');
  expect(server.requestTimes).toHaveLength(1);

  Object.assign(server, { version: 3, price: 103, remoteConfig: { mode: 'direct', rollbackWindowMs: 10_000 } });
  await advance(5500);
  expect(server.requestTimes).toHaveLength(1);
  await advance(1500);
  expect(states).toEqual(['loading', 'live v1 100', 'live v2 102', 'live v3 103']);
  expect(getWorker().isTerminated).toBe(true);
  expect(events.flatMap((event) => (event.type === 'mode_changed' ? event.mode : []))).toEqual(['direct', 'shadow', 'mesh', 'direct']);
});

test('a feed that goes from direct to mesh polls until the mesh is live', async () => {
  server.remoteConfig = { mode: 'direct' };
  const states = await watchFeed(openMesh(REMOTE), prices);
  server.remoteConfig = { mode: 'direct', sources: { prices: 'mesh' } };
  await advance(6000);
  await getWorker().display(1, 100, { leaseMs: 30_000 });
  await advance(10_000);
  expect(states).toEqual(['loading', 'live v1 100']);
  expect(server.requestTimes).toHaveLength(2);
});

test('a missing or invalid file changes no mode, in a new tab too', async () => {
  server.remoteConfig = { mode: 'mesh' };
  const mesh = openMesh(REMOTE);
  await watchFeed(mesh, prices);
  server.remoteConfig = { mode: 'off' as 'mesh', rollbackWindowMs: 0 };
  await advance(2000);
  server.remoteConfig = undefined;
  const reloaded = openMesh(REMOTE);
  await watchFeed(reloaded, prices);
  expect([mesh, reloaded].map((each) => each.getStats().modes)).toEqual([{ prices: 'mesh' }, { prices: 'mesh' }]);
  expect(server.requestTimes).toEqual([]);
  expect(events).toContainEqual({ type: 'error', error: expect.objectContaining({ message: expect.stringContaining('mode is "off"') }) });
});

test('the remote configuration caps polling, and feeds take turns', async () => {
  server.remoteConfig = { mode: 'direct', maxRequestsPerMinute: 2 };
  const mesh = openMesh(REMOTE);
  const feeds = ['a', 'b', 'c'].map((key) => declarePrices({ key }));
  for (const feed of feeds) await watchFeed(mesh, feed);
  await advance(59_000);
  expect(server.requestTimes).toHaveLength(2);
  await advance(2000);
  expect(feeds.map((feed) => mesh.getState(feed).data)).toEqual([100, 100, 100]);
});

test('the cap of a source covers all its feeds and fetchDirect', async () => {
  const source = declarePrices({ url: '/prices/{id}', maxRequestsPerMinute: 5 });
  const mesh = openMesh({ mode: 'direct' });
  for (const id of [1, 2]) await watchFeed(mesh, source.withParameters({ id }));
  await expect(mesh.fetchDirect(source.withParameters({ id: 3 }))).resolves.toMatchObject({ data: 100, origin: 'provider' });
  await advance(59_000);
  await expect(mesh.fetchDirect(source.withParameters({ id: 3 }))).rejects.toThrow('reached maxRequestsPerMinute, 5');
  expect(mesh.getStats().paidRequestCount).toBe(5);
  expect(server.requestTimes).toHaveLength(5);
});

test('polling obeys Retry-After, and HTTP 401 is an error until it ends', async () => {
  Object.assign(server, { status: 429, headers: { 'Retry-After': '20' } });
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  await advance(19_000);
  expect(server.requestTimes).toHaveLength(1);
  Object.assign(server, { status: 401, headers: {} });
  await advance(11_500);
  server.status = 200;
  await advance(25_000);
  expect(states).toEqual(['loading', 'loading provider_throttled', 'error provider returned HTTP 401', 'live v1 100']);
});

test('a repeated error is reported once, and a different one replaces it', async () => {
  server.status = 401;
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  await advance(30_000);
  expect(server.requestTimes.length).toBeGreaterThan(1);
  server.status = 403;
  await advance(100_000);
  expect(states).toEqual(['loading', 'error provider returned HTTP 401', 'error provider returned HTTP 403']);
});

test('without WebAssembly, shadow mode polls and mesh mode pays only with the capped fallback', async () => {
  FakeWorker.canLoad = false;
  const uncapped = await watchFeed(openMesh({ directFallback: true }), prices);
  const notOptedIn = await watchFeed(openMesh(), declarePrices({ maxRequestsPerMinute: 20 }));
  await advance(5000);
  for (const states of [uncapped, notOptedIn]) expect(states.at(-1)).toBe('error the mesh engine failed: HTTP 404');
  expect(server.requestTimes).toEqual([]);

  const shadow = await watchFeed(openMesh({ mode: 'shadow' }), prices);
  const fallback = await watchFeed(openMesh({ directFallback: true }), declarePrices({ maxRequestsPerMinute: 20 }));
  await advance(100);
  for (const states of [shadow, fallback]) expect(states.at(-1)).toBe('live v1 100');
});

test('shadow mode reports matches, mismatches and misses', async () => {
  await watchFeed(openMesh({ mode: 'shadow' }), prices);
  await getWorker().display(1, 100);
  server.version = 2;
  await getWorker().display(2, 666);
  await advance(4000);
  server.version = 3;
  await advance(10_000);
  expect(events.flatMap((event) => (event.type === 'shadow_compared' ? `v${event.version} ${event.result}` : []))).toEqual([
    'v1 match', 'v2 mismatch', 'v3 mesh_missed',
  ]);
});

test('get asks the engine, and is refused in direct mode', async () => {
  const result = openMesh().get(prices, 7);
  await advance(1);
  const [{ handle = 0, version } = {}] = getWorker().findMessages('get');
  const entry = { version: 7n, revision: 0n, content: new TextEncoder().encode('107'), record: undefined, publishedAt: 5 };
  getWorker().send({ type: 'record', handle, entry, origin: 'peer' });
  expect(version).toBe(7n);
  await expect(result).resolves.toMatchObject({ data: 107, version: 7n, publishedAt: 5 });
  await expect(openMesh({ mode: 'direct' }).get(prices, 7)).rejects.toThrow('private or in direct mode');
});
