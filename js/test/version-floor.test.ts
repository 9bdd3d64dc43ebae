// @vitest-environment happy-dom
import { expect, test, vi } from 'vitest';
import { withTimeout } from '../src/errors.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { ValueStore, waitForRequest } from '../src/value-store.ts';
import { advance, declarePrices, formatState, getWorker, openMesh, server, watchFeed } from './page.ts';

const prices = declarePrices({ pollIntervalMs: 1000 });

/** Shows version 20 in a page that then closes, and makes the provider lag by one version. */
async function showVersionAndLag(): Promise<void> {
  server.version = 20;
  const mesh = openMesh({ mode: 'direct' });
  expect(await watchFeed(mesh, prices)).toEqual(['loading', 'live v20 100']);
  mesh.close();
  server.version = 19;
}

function failOpening(): ReturnType<typeof vi.spyOn> {
  return vi.spyOn(indexedDB, 'open').mockImplementation(() => {
    throw new DOMException('Internal error opening backing store', 'UnknownError');
  });
}

test.for([true, false])('a read that waits for another transaction does not lower the floor (localStorage kept: %s)', async (isKept) => {
  await showVersionAndLag();
  if (!isKept) localStorage.clear();
  const store = (await waitForRequest(indexedDB.open('fetchmesh-values-1'))).transaction('entries', 'readwrite').objectStore('entries');
  let isBlocking = true;
  const extendTransaction = (): unknown => isBlocking && (store.count().onsuccess = extendTransaction);
  extendTransaction();
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  await advance(isKept ? 10_000 : 40_000);
  isBlocking = false;
  await advance(1);
  server.version = 21;
  await advance(3000);
  expect(states.filter((state) => state.startsWith('live'))).toEqual(['live v21 100']);
});

test('a read that fails is repeated', async () => {
  await showVersionAndLag();
  localStorage.clear();
  const opening = failOpening();
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  await advance(10_000);
  opening.mockRestore();
  await advance(1000);
  expect(states).toEqual(['loading', 'loading cached v20 100']);
});

test('while IndexedDB keeps failing, values show from the floor on', async () => {
  await showVersionAndLag();
  failOpening();
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  await advance(4000);
  server.version = 21;
  await advance(1000);
  expect(states).toEqual(['loading', 'live v21 100']);
});

test('without any floor, values show after IndexedDB has failed for 30 s, and those of later feeds after 2 s', async () => {
  failOpening();
  const mesh = openMesh({ mode: 'direct' });
  const states = await watchFeed(mesh, prices);
  await advance(30_000);
  const laterStates = await watchFeed(mesh, declarePrices({ key: 'later' }));
  await advance(2000);
  expect([states.at(-1), laterStates.at(-1)]).toEqual(['live v1 100', 'live v1 100']);
});

test.for(['direct', 'mesh'] as const)('a version that was shown in %s mode while the quota was full stays the floor', async (mode) => {
  await showVersionAndLag();
  const putting = vi.spyOn(IDBObjectStore.prototype, 'put').mockImplementation(() => {
    throw new DOMException('full', 'QuotaExceededError');
  });
  server.version = 30;
  const mesh = openMesh({ mode });
  const firstStates = await watchFeed(mesh, prices);
  if (mode === 'mesh') await getWorker().display(30, 100);
  expect(firstStates.at(-1)).toBe('live v30 100');
  mesh.close();
  putting.mockRestore();

  server.version = 29;
  const states = await watchFeed(openMesh({ mode }), prices);
  if (mode === 'mesh') await getWorker().display(29, 100);
  server.version = 30;
  await (mode === 'mesh' ? getWorker().display(30, 100) : advance(1000));
  expect(states).toEqual(['loading', 'live v30 100']);
});

test('a result that is ready after a long task precedes the timeout', async () => {
  const setTimer = vi.spyOn(globalThis, 'setTimeout');
  const result = withTimeout('reading', 2000, new Promise((resolve) => setImmediate(resolve, 'value')));
  (setTimer.mock.calls[0]?.[0] as () => void)();
  await expect(result).resolves.toBe('value');
});

test.for([-800, 800, 3_600_000])('after a reload, a sample of the mesh that precedes the last poll is not shown (clock error %i ms)', async (clockErrorMs) => {
  const feed = declarePrices({ response: { content: 'price' }, pollIntervalMs: 4000 });
  const direct = openMesh({ mode: 'direct' });
  await watchFeed(direct, feed);
  const polledVersion = Number(direct.getState(feed).version);
  direct.close();
  const states = await watchFeed(openMesh(), feed);
  await getWorker().display(polledVersion - 700 + clockErrorMs, 99, { leaseMs: 4300 });
  await advance(3300);
  await getWorker().display(polledVersion + 3300 + clockErrorMs, 101);
  expect(states.filter((state) => state.startsWith('live'))).toEqual([`live v${polledVersion + 3300 + clockErrorMs} 101`]);
});

test('sources that differ in timing are two feeds with one floor', async () => {
  await showVersionAndLag();
  const mesh = openMesh({ mode: 'direct' });
  const slow = declarePrices({ pollIntervalMs: 60_000 });
  expect((await watchFeed(mesh, slow)).at(-1)).toBe('loading cached v20 100');
  await watchFeed(mesh, prices);
  server.version = 21;
  await advance(10_000);
  expect([slow, prices].map((feed) => formatState(mesh.getState(feed)))).toEqual(['loading cached v20 100', 'live v21 100']);
});

async function dumpStorage(): Promise<string> {
  const store = (await waitForRequest(indexedDB.open('fetchmesh-values-1'))).transaction('entries').objectStore('entries');
  const rows = await Promise.all([waitForRequest(store.getAllKeys()), waitForRequest(store.getAll())]);
  return JSON.stringify([rows, Object.entries(localStorage)], (_, value: unknown) => (typeof value === 'bigint' ? String(value) : value));
}

test.for(['storageId', 'format1Id'] as const)('the parameters of a private feed are not stored, and a row under its plain %s keeps the floor', async (idName) => {
  const source = declarePrices({ scope: 'private', trust: undefined, url: '/accounts/{user}', pollIntervalMs: 1000 });
  const [alice, bob] = [source.withParameters({ user: 'alice' }), source.withParameters({ user: 'bob' })];
  const entry = { epoch: 0, version: 20n, revision: 0n, content: undefined, publishedAt: undefined, record: undefined };
  const earlierStore = new ValueStore(() => undefined);
  for (const feed of [alice, bob]) await earlierStore.write(`"test"${getDefinition(feed)[idName]}`, entry);
  server.version = 19;
  const states = await watchFeed(openMesh(), alice);
  server.version = 21;
  await advance(1000);
  expect(states).toEqual(['loading', 'loading below_stored_version', 'live v21 100']);
  expect(await dumpStorage()).not.toMatch(/alice|bob/);
});

test('a private row of release 0.1.0 is the floor of the first endpoint only', async () => {
  const declareAccount = (url: string): typeof prices => declarePrices({ scope: 'private', trust: undefined, url, pollIntervalMs: 1000 });
  const entry = { epoch: 0, version: 20n, revision: 0n, content: undefined, publishedAt: undefined, record: undefined };
  await new ValueStore(() => undefined).write(`"test"${getDefinition(declareAccount('/first')).format1Id}`, entry);
  server.version = 19;
  for (const [url, expected] of [['/first', ['loading', 'loading below_stored_version']], ['/second', ['loading', 'live v19 100']], ['/first', ['loading', 'loading below_stored_version']]] as const) {
    localStorage.clear();
    const mesh = openMesh();
    expect(await watchFeed(mesh, declareAccount(url))).toEqual(expected);
    mesh.close();
  }
});

test('a decode function that changes its argument changes neither the content nor the stored value', async () => {
  const feed = declarePrices({ decode: (bytes) => Number(new TextDecoder().decode(bytes.reverse())) });
  server.price = 123;
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  expect(new TextDecoder().decode(mesh.getState(feed).content)).toBe('123');
  expect((await watchFeed(openMesh(), feed)).at(-1)).toBe('loading cached v1 321');
});

test.for(['parse', 'decode'])('no record is stored that %s has rejected', async (name) => {
  await watchFeed(openMesh(), declarePrices({ [name]: () => Promise.reject(new Error('invalid')) }));
  await getWorker().display(21, 100);
  expect(await new ValueStore(() => undefined).read(`"test"${getDefinition(prices).storageId}`)).toBeUndefined();
});

test('no record is stored until one has replaced a polled value', async () => {
  await showVersionAndLag();
  await watchFeed(openMesh(), prices);
  const write = vi.spyOn(ValueStore.prototype, 'write');
  for (const version of [19, 21]) await getWorker().display(version, 100);
  expect(write.mock.calls.map(([, { version }]) => version)).toEqual([21n]);
});

test('an outdated floor in localStorage does not replace a database that opens slowly', async () => {
  await showVersionAndLag();
  for (const key of Object.keys(localStorage).filter((name) => name.startsWith('fetchmesh-floor'))) localStorage.setItem(key, '1 0 10 0 0');
  const opened = await waitForRequest(indexedDB.open('fetchmesh-values-1'));
  const request = { result: opened } as IDBOpenDBRequest;
  vi.spyOn(indexedDB, 'open').mockReturnValueOnce(request);
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  await advance(10_000);
  request.onsuccess?.(new Event('success'));
  await advance(1000);
  expect(states).toEqual(['loading', 'loading cached v20 100']);
});

test('after a reload, a private feed without versions ignores a replica that is 25 s behind until it has caught up', async () => {
  const feed = declarePrices({ scope: 'private', trust: undefined, pollIntervalMs: 1000, response: { content: 'time', publishedAt: 'time' } });
  let lagMs = 0;
  vi.stubGlobal('fetch', () => Promise.resolve(Response.json({ time: Date.now() - lagMs })));
  const first = openMesh();
  await watchFeed(first, feed);
  const shownTime = first.getState(feed).data ?? Infinity;
  first.close();
  lagMs = 25_000;
  const times: number[] = [];
  openMesh().subscribe(feed, ({ data }) => data !== undefined && times.push(data));
  await advance(30_000);
  expect(times[0]).toBeGreaterThanOrEqual(shownTime);
});
