// @vitest-environment happy-dom
import { expect, test, vi } from 'vitest';
import { ValueStore } from '../src/value-store.ts';
import { advance, declarePrices, events, getWorker, openMesh, server, watchFeed } from './page.ts';

const prices = declarePrices();

test('after a reload the last value is cached, and no older version is shown', async () => {
  const first = openMesh();
  await watchFeed(first, prices);
  await getWorker().display(20, 100);
  first.close();

  server.version = 19;
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  expect(states.at(-1)).toBe('loading cached v20 100');
  server.version = 21;
  await advance(4000);
  expect(states.at(-1)).toBe('live v21 100');
  expect(states.join()).not.toContain('v19');
});

test('a version is stored before a listener sees it', async () => {
  const mesh = openMesh();
  const write = vi.spyOn(ValueStore.prototype, 'write');
  const outcomes: unknown[] = [];
  mesh.subscribe(prices, ({ status }) => status === 'live' && outcomes.push(write.mock.settledResults[0]?.type));
  await advance(1);
  await getWorker().display(3, 100);
  expect(outcomes).toEqual(['fulfilled']);
});

test('a slower tab does not overwrite a newer version', async () => {
  await watchFeed(openMesh(), prices);
  const fast = getWorker();
  await watchFeed(openMesh(), prices);
  await fast.display(16, 116);
  await getWorker().display(9, 109);
  expect((await watchFeed(openMesh(), prices)).at(-1)).toBe('loading cached v16 116');
  expect(await watchFeed(openMesh({ namespace: 'other' }), prices)).toEqual(['loading']);
});

test('tabs of one browser have one device id', () => {
  const devices = [1, 2].map(() => (openMesh(), getWorker().findMessages('start')[0]?.options.device));
  expect(devices[0]).toBeGreaterThan(0);
  expect(devices[1]).toBe(devices[0]);
});

test('the content of a private source is not stored and does not reach the Worker', async () => {
  const secret = declarePrices({ key: 'secret', scope: 'private', trust: undefined });
  expect(await watchFeed(openMesh(), secret)).toEqual(['loading', 'live v1 100']);
  expect(getWorker().received.map(({ type }) => type)).toEqual(['start', 'visibility', 'set_request_cap', 'set_request_limits', 'set_signers', 'set_reference_clock']);
  server.status = 503;
  expect(await watchFeed(openMesh(), secret)).toEqual(['loading', 'loading provider_failed']);
});

test('values are shown when IndexedDB is unavailable', async () => {
  vi.stubGlobal('indexedDB', undefined);
  expect(await watchFeed(openMesh({ mode: 'direct' }), prices)).toEqual(['loading', 'live v1 100']);
  expect(events.filter(({ type }) => type === 'error')).toHaveLength(1);
});

test('values are shown at once if site data is blocked, although Chromium reports that as an UnknownError', async () => {
  vi.spyOn(indexedDB, 'open').mockImplementation(() => {
    throw new DOMException('The user denied permission to access the database.', 'UnknownError');
  });
  const denyAccess = (): never => {
    throw new DOMException('Access is denied for this document.', 'SecurityError');
  };
  vi.spyOn(globalThis, 'localStorage', 'get').mockImplementation(denyAccess);
  expect(await watchFeed(openMesh({ mode: 'direct' }), prices)).toEqual(['loading', 'live v1 100']);
});

test('a reorg replaces the content under one version, across a reload too', async () => {
  const feed = declarePrices({ hasReorgs: true });
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  server.price = 99;
  await advance(4000);
  expect(states).toEqual(['loading', 'live v1 100', 'live v1 99']);
  expect((await watchFeed(openMesh(), feed)).at(-1)).toBe('loading cached v1 99');
});

test('without provider versions, a tab with a fast clock still follows the mesh', async () => {
  const feed = declarePrices({ response: { content: 'price' } });
  const direct = openMesh({ mode: 'direct' });
  await watchFeed(direct, feed);
  await advance(4000);
  const polledVersion = Date.now() - 4001;
  expect(direct.getState(feed).version).toBe(BigInt(polledVersion));
  direct.close();

  const states = await watchFeed(openMesh(), feed);
  await getWorker().display(polledVersion - 60_000, 101);
  await getWorker().display(polledVersion - 58_000, 102);
  expect(states.slice(-2)).toEqual([`live v${polledVersion + 1} 101`, `live v${polledVersion + 2} 102`]);
});

test('writers of one feed keep a row each, and a new writer deletes the lower ones', async () => {
  const stores = [0, 1, 2].map(() => new ValueStore(() => undefined));
  const writeAndCount = async (index: number, version: bigint): Promise<number> => {
    await stores[index]?.write('feed', { epoch: 0, version, revision: 0n, content: undefined, publishedAt: undefined, record: undefined });
    return new Promise((resolve) => {
      const opening = indexedDB.open('fetchmesh-values-1');
      opening.onsuccess = () => {
        const counting = opening.result.transaction('entries').objectStore('entries').count();
        counting.onsuccess = () => resolve(counting.result);
      };
    });
  };
  const rowCounts = [];
  for (const [index, version] of [[0, 1n], [0, 5n], [0, 5n], [1, 2n], [1, 3n], [0, 6n]] as const) rowCounts.push(await writeAndCount(index, version));
  expect(await stores[1]?.read('feed')).toMatchObject({ version: 6n });
  expect([...rowCounts, await writeAndCount(2, 7n)]).toEqual([1, 1, 1, 2, 2, 2, 1]);
});
