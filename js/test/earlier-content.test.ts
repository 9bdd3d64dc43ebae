// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import type { Feed, HttpSourceOptions } from '../src/index.ts';
import { advance, declarePrices, getWorker, openMesh, server, watchFeed } from './page.ts';

const TIMING = { mode: 'sampled', periodMs: 2000 } as const;

/** Declares a feed whose content is the time on a replica that is `getLagMs()` behind. */
function declareClock(getLagMs: () => number, options: Partial<HttpSourceOptions<number>>): Feed<number> {
  return declarePrices({ fetch: () => Promise.resolve(Response.json({ time: Date.now() - getLagMs(), version: 7 })), timing: TIMING, ...options });
}

/** Shows `feed` in `mode`, and returns the values that it shows. */
async function watchValues(feed: Feed<number>, mode: 'direct' | 'mesh'): Promise<{ values: number[]; close(): void }> {
  const [mesh, values] = [openMesh({ mode }), [] as number[]];
  mesh.subscribe(feed, ({ data }) => data !== undefined && values.push(data));
  await advance(100);
  return { values, close: () => mesh.close() };
}

test.for([false, true])('a record without versions that was published before the polled value never shows (hasAsOf: %s)', async (hasAsOf) => {
  server.remoteConfig = { mode: 'direct' };
  const mesh = openMesh({ remoteConfigUrl: '/mesh.json', remoteConfigIntervalMs: 500 });
  let lagMs = 0;
  const feed = declareClock(() => lagMs, { response: { content: 'time', publishedAt: 'time' } });
  await watchFeed(mesh, feed);
  const polledTime = mesh.getState(feed).data as number;
  [lagMs, server.remoteConfig] = [200_000, { mode: 'mesh' }];
  const displayFor = async (durationMs: number, getTime: () => number): Promise<unknown> => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 2000) {
      await advance(2000);
      await getWorker().display(Date.now(), getTime(), { publishedAt: getTime(), asOf: hasAsOf ? Date.now() : undefined });
    }
    return mesh.getState(feed).data;
  };
  expect(await displayFor(70_000, () => Date.now() - lagMs)).toBe(polledTime);
  expect(await displayFor(56_000, () => polledTime - 1)).toBe(polledTime);
  expect(await displayFor(8000, () => polledTime - 1)).toBe(polledTime);
  expect(await displayFor(2000, () => polledTime + 1)).toBe(polledTime + 1);
});

test.for([false, true])('a record with an earlier asOf than the polled value never shows (hasReorgs: %s)', async (hasReorgs) => {
  server.remoteConfig = { mode: 'direct' };
  const mesh = openMesh({ remoteConfigUrl: '/mesh.json', remoteConfigIntervalMs: 500 });
  let lagMs = 0;
  const feed = declareClock(() => lagMs, { hasReorgs, response: { content: 'time', asOf: 'time', ...(hasReorgs && { version: 'version' }) } });
  await watchFeed(mesh, feed);
  const polledTime = mesh.getState(feed).data as number;
  [lagMs, server.remoteConfig] = [30_000, { mode: 'mesh' }];
  while (Date.now() - lagMs < polledTime + 4000) {
    await advance(2000);
    await getWorker().display(hasReorgs ? 7 : Date.now(), Date.now() - lagMs, { asOf: Date.now() - lagMs });
    expect(mesh.getState(feed).data).toBeGreaterThanOrEqual(polledTime);
  }
  expect(mesh.getState(feed).data).toBeGreaterThan(polledTime);
});

test('a record with an earlier asOf shows once the mesh has confirmed it beyond the polled value', async () => {
  const feed = declareClock(() => 0, { response: { content: 'time', asOf: 'time' } });
  const first = await watchValues(feed, 'direct');
  first.close();
  const mesh = openMesh({ mode: 'mesh' });
  await watchFeed(mesh, feed);
  await advance(100);
  await getWorker().display(Date.now() - 3000, 1, { asOf: Date.now() - 3000 });
  expect(mesh.getState(feed)).toMatchObject({ status: 'loading', cached: { data: first.values.at(-1) } });
  for (let index = 0; index < 5; index++) {
    await advance(2000);
    getWorker().send({ type: 'freshness', handle: getWorker().getHandle(), status: 'live', leaseMs: 5000, sentAtWallMs: Date.now() });
  }
  await advance(1);
  expect(mesh.getState(feed)).toMatchObject({ status: 'live', data: 1 });
});

test("polling waits for an advancing replica to pass a peer's value without versions", async () => {
  const feed = declareClock(() => 40_000, { response: { content: 'time', publishedAt: 'time' } });
  const first = await watchValues(feed, 'mesh');
  const sharedTime = Date.now();
  await getWorker().display(sharedTime, sharedTime, { publishedAt: sharedTime });
  first.close();
  const { values } = await watchValues(feed, 'direct');
  await advance(45_000);
  expect([Math.min(...values), Math.max(...values) > sharedTime]).toEqual([sharedTime, true]);
});

test.for([
  ['direct', {}],
  ['direct', { hasReorgs: true, response: { content: 'time', asOf: 'time', version: 'version' } }],
  ['direct', { scope: 'private', trust: undefined }],
  ['mesh', {}],
] as const)('after a value of %s mode and a reload, polling shows nothing with an earlier asOf (%j)', async ([mode, options]) => {
  let lagMs = 0;
  const feed = declareClock(() => lagMs, { response: { content: 'time', asOf: 'time' }, ...options });
  const first = await watchValues(feed, mode);
  if (mode === 'mesh') await getWorker().display(Date.now(), Date.now(), { asOf: Date.now() });
  const shownTime = first.values.at(-1) as number;
  first.close();
  lagMs = 3500;
  const { values } = await watchValues(feed, 'direct');
  await advance(6000);
  expect([Math.min(...values) >= shownTime, Math.max(...values) > shownTime]).toEqual([true, true]);
});
