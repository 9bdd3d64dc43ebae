// @vitest-environment happy-dom
// A page that starts to poll again while the provider answers from a stuck replica.
import { expect, test, vi } from 'vitest';
import { httpSource, type Feed, type Mesh } from '../src/index.ts';
import { ValueStore } from '../src/value-store.ts';
import { advance, declarePrices, getWorker, openMesh, server, watchFeed } from './page.ts';

const listLive = (states: string[]): string[] => states.filter((state) => state.startsWith('live '));

test.for([
  ['public', 'remount'],
  ['public', 'reload'],
  ['private', 'remount'],
  ['private', 'reload'],
] as const)('an overdue version of a %s feed is not live after a %s', async ([scope, action]) => {
  const feed = declarePrices({ scope, timing: { mode: 'declared', periodMs: 4000, jitterMs: 200 } });
  let mesh = openMesh({ mode: 'direct' });
  const unsubscribe = mesh.subscribe(feed, () => undefined);
  await advance(15_000);
  expect(mesh.getState(feed).status).toBe('stale');
  unsubscribe();
  await advance(1500);
  if (action === 'reload') mesh.close();
  if (action === 'reload') mesh = openMesh({ mode: 'direct' });
  const states = await watchFeed(mesh, feed);
  await advance(10_000);
  expect(listLive(states)).toEqual([]);
  server.version++;
  await advance(4000);
  expect(states.at(-1)).toBe('live v2 100');
});

test.for([
  [2000, 'live v1 100'],
  [15_000, 'stale expired v1 100'],
] as const)('the mesh confirms a version that was first polled %d ms ago', async ([ageMs, expectedState]) => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declarePrices({ timing: { mode: 'declared', periodMs: 4000, jitterMs: 200 } })];
  await watchFeed(mesh, feed);
  await advance(ageMs);
  mesh.close();
  const states = await watchFeed(openMesh({ mode: 'mesh' }), feed);
  await getWorker().display(1, 100);
  expect(states.at(-1)?.replace('unconfirmed', 'expired')).toBe(expectedState);
  expect(listLive(states)).toEqual(listLive([expectedState]));
  await getWorker().display(2, 100);
  expect(states.at(-1)).toBe('live v2 100');
});

test('a stored version that is not overdue is live after a reload', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declarePrices({ timing: { mode: 'declared', periodMs: 12_000 } })];
  await watchFeed(mesh, feed);
  await advance(6000);
  mesh.close();
  expect((await watchFeed(openMesh({ mode: 'direct' }), feed)).at(-1)).toBe('live v1 100');
});

test('a private feed whose asOf stood still before the stored one is not shown', async () => {
  let getTime = (): number => Date.now();
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ price: Math.floor(getTime() / 1000), time: getTime() }));
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declarePrices({ scope: 'private', fetch, pollIntervalMs: 2000, response: { content: 'price', asOf: 'time' } })];
  await watchFeed(mesh, feed);
  await advance(15_000);
  mesh.close();
  const stuckAt = Date.now() - 8000;
  getTime = () => stuckAt;
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  await advance(40_000);
  expect(states).toEqual(['loading', 'loading below_stored_version']);
  getTime = () => Date.now();
  await advance(6000);
  expect(states.at(-1)).toMatch(/^live /);
});

/** Declares a batch whose responses have `versions`. */
function declareItems(versions: number[], scope: 'public' | 'private' = 'public'): Feed<number>[] {
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ ...versions.map((version) => ({ version, price: version })) }));
  const [response, batch] = [{ content: '{id}.price', version: '{id}.version' }, { parameter: 'id', limit: 20, allowedPattern: '[0-9]' }];
  const source = httpSource<number>({ key: 'items', scope, trust: 'trustPeers', url: 'https://api.test/?ids={id}', pollIntervalMs: 2000, fetch, response, batch });
  return versions.map((_, id) => source.withParameters({ id }));
}

/** Subscribes to all of `feeds`, and returns the states of the first. */
async function watchFirst(mesh: Mesh, feeds: Feed<number>[]): Promise<string[]> {
  const watching = watchFeed(mesh, feeds[0] as Feed<number>);
  for (const feed of feeds.slice(1)) mesh.subscribe(feed, () => undefined);
  return watching;
}

/** Stores 8 items, of which the last 2 have version 101 and the others 100. */
async function storeItems(scope?: 'private'): Promise<{ versions: number[]; feeds: Feed<number>[] }> {
  const versions = Array<number>(8).fill(100).fill(101, 6);
  const [mesh, feeds] = [openMesh({ mode: 'direct' }), declareItems(versions, scope)];
  await watchFirst(mesh, feeds);
  await advance(3000);
  mesh.close();
  return { versions, feeds };
}

test.for([0, 1000])('stored versions that are read within %i ms refute a batch, until they return', async (readDelayMs) => {
  const { versions, feeds } = await storeItems();
  versions.fill(100);
  const { read } = ValueStore.prototype;
  let readCount = 0;
  vi.spyOn(ValueStore.prototype, 'read').mockImplementation(async function (this: ValueStore, ...keys) {
    if (readCount++ > 0 && readDelayMs > 0) await new Promise((resolve) => setTimeout(resolve, readDelayMs));
    return read.apply(this, keys);
  });
  const states = await watchFirst(openMesh({ mode: 'direct' }), feeds);
  await advance(150_000);
  expect(listLive(states)).toEqual([]);
  versions.fill(101, 6);
  await advance(6000);
  expect(states.at(-1)).toBe('live v100 100');
});

test('an item that is ahead of an old stored version does not vouch for a stuck replica', async () => {
  const { versions, feeds } = await storeItems();
  versions.fill(100).fill(105, 1, 2);
  const states = await watchFirst(openMesh({ mode: 'direct' }), feeds);
  await advance(10_000);
  expect(listLive(states)).toEqual([]);
});

test('a batch that has its stored versions is live from its first poll', async () => {
  const { feeds } = await storeItems();
  expect((await watchFirst(openMesh({ mode: 'direct' }), feeds)).at(-1)).toBe('live v100 100');
});

test("another user's stored versions do not refute a private batch", async () => {
  const { versions, feeds } = await storeItems('private');
  versions.fill(100);
  const states = await watchFirst(openMesh({ mode: 'direct' }), feeds);
  await advance(30_000);
  expect(states.at(-1)).toBe('live v100 100');
});

test('versions that the mesh has delivered refute a batch after a rollback', async () => {
  server.remoteConfig = { mode: 'mesh', rollbackWindowMs: 0 };
  const [mesh, feeds] = [openMesh({ remoteConfigUrl: '/mesh.json', remoteConfigIntervalMs: 1000 }), declareItems(Array<number>(8).fill(100))];
  await advance(100);
  for (const feed of feeds.slice(6)) {
    await watchFeed(mesh, feed);
    await getWorker().display(101, 101);
  }
  const states = await watchFirst(mesh, feeds.slice(0, 6));
  server.remoteConfig = { mode: 'direct', rollbackWindowMs: 0 };
  await advance(40_000);
  expect(states.at(-1)).toBe('stale expired v100 100');
  expect(listLive(states)).toEqual([]);
});

test.for([1, 2])('%i polled versions that are ahead of the mesh refute its batch, until another item advances', async (olderCount) => {
  const { feeds } = await storeItems();
  await advance(1000);
  const mesh = openMesh({ mode: 'mesh' });
  for (const feed of feeds.slice(-olderCount)) {
    await watchFeed(mesh, feed);
    await getWorker().display(100, 100, { leaseMs: 6000 });
  }
  const states = await watchFeed(mesh, feeds[0] as Feed<number>);
  await getWorker().display(100, 100);
  expect(listLive(states)).toEqual([]);
  await getWorker().display(101, 101);
  expect(states.at(-1)).toBe('live v101 101');
});

test('a batch of the mesh stays refuted when its older items are unsubscribed', async () => {
  const { feeds } = await storeItems();
  await advance(1000);
  const mesh = openMesh({ mode: 'mesh' });
  const unsubscribers = [];
  for (const feed of feeds.slice(-2)) {
    unsubscribers.push(mesh.subscribe(feed, () => undefined));
    await advance(1);
    await getWorker().display(100, 100, { leaseMs: 60_000 });
  }
  const states = await watchFeed(mesh, feeds[0] as Feed<number>);
  await getWorker().display(100, 100, { leaseMs: 60_000 });
  for (const unsubscribe of unsubscribers) unsubscribe();
  await advance(10_000);
  expect(listLive(states)).toEqual([]);
});

test('stored versions still refute a batch after its lagging replica has advanced', async () => {
  const { versions, feeds } = await storeItems();
  versions.fill(100);
  const states = await watchFirst(openMesh({ mode: 'direct' }), feeds);
  await advance(10_000);
  versions[1] = 101;
  await advance(10_000);
  expect(listLive(states)).toEqual([]);
});

const OVERDUE_TIMING = { mode: 'declared', periodMs: 4000, jitterMs: 200 } as const;
const RESPONSES = {
  versions: { content: 'price', version: 'version' },
  'publish times': { content: 'price', publishedAt: 'time' },
  'neither versions nor times': { content: 'price' },
};

test.for([
  ['versions', 'reload'],
  ['publish times', 'reload'],
  ['neither versions nor times', 'remount'],
] as const)('overdue content of a private feed with %s is not live after any %s, until it changes', async ([fields, action]) => {
  let body = { price: 100, version: 1, time: Date.now() };
  const feed = declarePrices({ scope: 'private', fetch: () => Promise.resolve(Response.json(body)), response: RESPONSES[fields], timing: OVERDUE_TIMING });
  let mesh = openMesh({ mode: 'direct' });
  let unsubscribe = mesh.subscribe(feed, () => undefined);
  await advance(15_000);
  const statuses: string[] = [];
  for (let index = 0; index < 3; index++) {
    unsubscribe();
    if (action === 'reload') mesh.close();
    if (action === 'reload') mesh = openMesh({ mode: 'direct' });
    unsubscribe = mesh.subscribe(feed, ({ status }) => statuses.push(status));
    await advance(2000);
  }
  expect(new Set(statuses)).toEqual(new Set(['loading', 'stale']));
  for (const price of [101, 100]) {
    statuses.length = 0;
    body = { price, version: body.version + 1, time: Date.now() };
    await advance(4000);
    expect([mesh.getState(feed).data, statuses.at(-1)]).toEqual([price, 'live']);
  }
});

test('a stalled sample of a proxy is not live after a reload, although each of its versions was stored', async () => {
  const proxy = { url: 'https://proxy.test/', publicKey: 'ab'.repeat(32) };
  const feed = httpSource<number>({ key: 'k', scope: 'public', proxy, timing: { mode: 'sampled', periodMs: 2000, maxIntervalMs: 4000 } });
  const mesh = openMesh({ mode: 'mesh' });
  const displaySample = (price: number, leaseMs = 5000): Promise<void> => getWorker().display(Date.now(), price, { leaseMs, publishedAt: Date.now() });
  await watchFeed(mesh, feed);
  for (let elapsedMs = 0; elapsedMs < 20_000; elapsedMs += 2000) {
    await displaySample(100, Math.min(5000, 9000 - elapsedMs));
    await advance(2000);
  }
  mesh.close();
  const states = await watchFeed(openMesh({ mode: 'mesh' }), feed);
  await displaySample(100);
  expect([listLive(states), states.at(-1)]).toEqual([[], expect.stringMatching(/^stale .* 100$/)]);
  await advance(2000);
  await displaySample(101);
  expect(states.at(-1)).toMatch(/^live .* 101$/);
});

test('overdue polled content without versions is not live in any later page of the mesh, until it changes', async () => {
  const feed = declarePrices({ response: { content: 'price' }, timing: OVERDUE_TIMING });
  let mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  await advance(15_000);
  let states: string[] = [];
  for (let index = 0; index < 3; index++) {
    mesh.close();
    states = await watchFeed((mesh = openMesh({ mode: 'mesh' })), feed);
    await advance(1000);
    await getWorker().display(Date.now(), 100);
    expect(listLive(states)).toEqual([]);
  }
  for (const price of [101, 100]) {
    await advance(1000);
    await getWorker().display(Date.now(), price);
    expect(states.at(-1)).toBe(`live v${Date.now()} ${price}`);
  }
});

test.for([
  [2000, ['live v1 100']],
  [15_000, []],
] as const)('the mesh confirms a version with a hint that was first polled %d ms ago', async ([ageMs, expectedStates]) => {
  const publishedAt = Date.now();
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ price: 100, version: 1, time: publishedAt, next: publishedAt + 4000 }));
  const feed = declarePrices({ fetch, response: { content: 'price', version: 'version', publishedAt: 'time', nextAt: 'next' }, timing: { mode: 'hint' } });
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  await advance(ageMs);
  mesh.close();
  const states = await watchFeed(openMesh({ mode: 'mesh' }), feed);
  await getWorker().display(1, 100, { publishedAt });
  expect(listLive(states)).toEqual(expectedStates);
  await getWorker().display(2, 100, { publishedAt: Date.now() });
  expect(states.at(-1)).toBe('live v2 100');
});

/** Enters `mesh` mode behind a stuck replica. `states` are those of a quiet item, and 2 other items are older. */
async function enterMeshBehindReplica(): Promise<{ states: string[]; unsubscribeOlderItems: () => void; watchItem: (index: number) => Promise<string[]> }> {
  const { feeds } = await storeItems();
  await advance(1000);
  const mesh = openMesh({ mode: 'mesh' });
  const unsubscribers: (() => void)[] = [];
  for (const feed of feeds.slice(-2)) {
    unsubscribers.push(mesh.subscribe(feed, () => undefined));
    await advance(1);
    await getWorker().display(100, 100, { leaseMs: 600_000 });
  }
  const states = await watchFeed(mesh, feeds[0] as Feed<number>);
  await getWorker().display(100, 100, { leaseMs: 600_000 });
  return { states, unsubscribeOlderItems: () => unsubscribers.forEach((unsubscribe) => unsubscribe()), watchItem: (index) => watchFeed(mesh, feeds[index] as Feed<number>) };
}

test('unsubscribed older items refute a batch of the mesh until another item passes its polled version', async () => {
  const { states, unsubscribeOlderItems } = await enterMeshBehindReplica();
  unsubscribeOlderItems();
  await advance(300_000);
  expect(listLive(states)).toEqual([]);
  await getWorker().display(101, 101);
  expect(states.at(-1)).toMatch(/^live /);
});

test('older items are polled with their batch after they were unsubscribed, until the provider has caught up', async () => {
  const { versions, feeds } = await storeItems();
  versions.fill(100);
  const mesh = openMesh({ mode: 'direct' });
  const unsubscribers = feeds.slice(6).map((feed) => mesh.subscribe(feed, () => undefined));
  const states = await watchFirst(mesh, feeds.slice(0, 6));
  await advance(10_000);
  for (const unsubscribe of unsubscribers) unsubscribe();
  const previousCount = mesh.getStats().paidRequestCount;
  await advance(200_000);
  expect(listLive(states)).toEqual([]);
  expect(mesh.getStats().paidRequestCount - previousCount).toBeLessThanOrEqual(101);
  versions.fill(101, 6);
  await advance(6000);
  expect(states.at(-1)).toBe('live v100 100');
  expect(feeds.slice(6).map((feed) => mesh.getState(feed).status)).toEqual(['loading', 'loading']);
});

test('older items are not polled once their batch has no listener', async () => {
  const { versions, feeds } = await storeItems();
  versions.fill(100);
  const mesh = openMesh({ mode: 'direct' });
  const unsubscribers = feeds.map((feed) => mesh.subscribe(feed, () => undefined));
  for (const index of [6, 0]) {
    await advance(10_000);
    for (const unsubscribe of unsubscribers.splice(index)) unsubscribe();
  }
  await advance(1000);
  const previousCount = mesh.getStats().paidRequestCount;
  await advance(10_000);
  expect(mesh.getStats().paidRequestCount).toBe(previousCount);
});

test('polled versions refute a batch of the mesh while its replica advances below them', async () => {
  const { states, watchItem } = await enterMeshBehindReplica();
  await watchItem(1);
  for (const version of [90, 91, 92]) {
    await getWorker().display(version, version);
    expect(listLive(states)).toEqual([]);
    await advance(100_000);
  }
  await getWorker().display(100, 100);
  expect(listLive(states)).toEqual([]);
  await getWorker().display(101, 101);
  expect(states.at(-1)).toBe('live v100 100');
});

test('stored versions refute a replica that advances and is over 2 minutes behind', async () => {
  const { versions, feeds } = await storeItems();
  versions.fill(100);
  const states = await watchFirst(openMesh({ mode: 'direct' }), feeds);
  await advance(130_000);
  versions[1] = 101;
  await advance(10_000);
  expect(listLive(states)).toEqual([]);
});

test('a private batch stays refuted for over 2 minutes after its older items were unsubscribed', async () => {
  const versions = Array<number>(8).fill(100).fill(101, 6);
  const [mesh, feeds] = [openMesh({ mode: 'direct' }), declareItems(versions, 'private')];
  const unsubscribers = feeds.map((feed) => mesh.subscribe(feed, () => undefined));
  await advance(5000);
  versions.fill(100);
  await advance(10_000);
  for (const unsubscribe of unsubscribers.slice(6)) unsubscribe();
  await advance(130_000);
  expect(mesh.getState(feeds[0] as Feed<number>).status).toBe('stale');
});

test('overdue polled content with a publish time and no version is not live in the mesh', async () => {
  const publishedAt = Date.now();
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ price: 100, time: publishedAt }));
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declarePrices({ fetch, response: RESPONSES['publish times'], timing: OVERDUE_TIMING })];
  await watchFeed(mesh, feed);
  await advance(15_000);
  mesh.close();
  const states = await watchFeed(openMesh({ mode: 'mesh' }), feed);
  await getWorker().display(Date.now(), 100, { publishedAt });
  expect(listLive(states)).toEqual([]);
});

test.for(['a record', 'a lease'])('a later publication of that content is live if the mesh delivers it as %s', async (form) => {
  const publishedAt = Date.now();
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ price: 100, time: publishedAt }));
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declarePrices({ fetch, response: RESPONSES['publish times'], timing: OVERDUE_TIMING })];
  await watchFeed(mesh, feed);
  await advance(15_000);
  mesh.close();
  const states = await watchFeed(openMesh({ mode: 'mesh' }), feed);
  await getWorker().display(Date.now(), 100, { publishedAt: form === 'a record' ? Date.now() : publishedAt });
  await advance(2000);
  if (form === 'a lease') getWorker().send({ type: 'freshness', handle: getWorker().getHandle(), status: 'live', leaseMs: 5000, sentAtWallMs: Date.now() });
  await advance(100);
  expect(states.at(-1)).toMatch(/^live/);
});
