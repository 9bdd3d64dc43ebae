// @vitest-environment happy-dom
// A page keeps its own order while site data is blocked or cleared.
import { IDBFactory } from 'fake-indexeddb';
import { beforeEach, expect, test, vi } from 'vitest';
import type { Feed, FeedState, Mesh } from '../src/index.ts';
import { MAX_PAGE_FLOOR_COUNT, PageFloors } from '../src/page-floors.ts';
import { StartEpoch } from '../src/start-epoch.ts';
import { waitForRequest } from '../src/value-store.ts';
import { advance, declarePrices, getWorker, openMesh, server } from './page.ts';

const prices = declarePrices({ pollIntervalMs: 1000 });
const LOSSES = ['blocked', 'cleared'] as const;

beforeEach(() => void vi.mocked(StartEpoch.prototype.getEpoch).mockRestore());

function blockSiteData(): void {
  const denyAccess = (): never => {
    throw new DOMException('Access is denied for this document.', 'SecurityError');
  };
  vi.spyOn(globalThis, 'localStorage', 'get').mockImplementation(denyAccess);
  vi.spyOn(IDBFactory.prototype, 'open').mockImplementation(denyAccess);
}

async function clearSiteData(): Promise<void> {
  localStorage.clear();
  await waitForRequest(indexedDB.deleteDatabase('fetchmesh-values-1'));
}

/** Subscribes while the provider or the mesh delivers each of `versions` in turn, and returns the states with a value. */
async function runSubscription(mesh: Mesh, mode: 'direct' | 'mesh', versions: number[], feed: Feed<number> = prices): Promise<FeedState<number>[]> {
  const states: FeedState<number>[] = [];
  server.version = versions[0] ?? 0;
  const unsubscribe = mesh.subscribe(feed, (state) => state.version !== undefined && states.push(state));
  await advance(1);
  let coreEpoch = mode === 'mesh' ? (getWorker().findMessages('subscribe').at(-1)?.restoredEpoch ?? 0) : 0;
  for (const version of versions) {
    if (version < server.version) coreEpoch++;
    Object.assign(server, { version, price: version });
    if (mode === 'mesh') await getWorker().display(version, version, { epoch: coreEpoch });
    await advance(2000);
  }
  unsubscribe();
  await advance(2000);
  return states;
}

const CASES = LOSSES.flatMap((loss) => (['direct', 'mesh'] as const).map((mode) => [loss, mode] as const));

test.for(CASES)('with %s site data a new subscription in %s mode continues in the epoch of a restarted numbering', async ([loss, mode]) => {
  if (loss === 'blocked') blockSiteData();
  const mesh = openMesh({ mode });
  const before = await runSubscription(mesh, mode, [5000, 1, 2, 3, 4]);
  expect(before.at(-1)?.epoch).toBe((before[0]?.epoch ?? 0) + 1);
  if (loss === 'cleared') await clearSiteData();
  expect((await runSubscription(mesh, mode, [5])).at(-1)).toMatchObject({ epoch: before.at(-1)?.epoch, version: 5n });
});

test.for(CASES)('with %s site data a new subscription in %s mode does not follow a lagging replica', async ([loss, mode]) => {
  if (loss === 'blocked') blockSiteData();
  const mesh = openMesh({ mode });
  await runSubscription(mesh, mode, [500]);
  if (loss === 'cleared') await clearSiteData();
  expect(new Set((await runSubscription(mesh, mode, [495, 496, 501])).map(({ version }) => version))).toEqual(new Set([501n]));
});

test('after a logout that clears site data, the next user of a private feed without an owner loads in a new epoch', async () => {
  const [mesh, account] = [openMesh({ mode: 'direct' }), declarePrices({ scope: 'private', pollIntervalMs: 1000 })];
  const [first] = await runSubscription(mesh, 'direct', [50], account);
  await clearSiteData();
  expect((await runSubscription(mesh, 'direct', Array<number>(11).fill(7), account)).at(-1)).toMatchObject({ epoch: (first?.epoch ?? 0) + 1, version: 7n });
});

test.for([
  ['blocked', {}],
  ['blocked', { Authorization: 'alice' }],
  ['cleared', { Authorization: 'alice' }],
] as const)('with %s site data a private feed with the same headers (%j) keeps its floor', async ([loss, headers]) => {
  if (loss === 'blocked') blockSiteData();
  const [mesh, account] = [openMesh({ mode: 'direct' }), declarePrices({ scope: 'private', pollIntervalMs: 1000, headers })];
  await runSubscription(mesh, 'direct', [50], account);
  if (loss === 'cleared') await clearSiteData();
  expect(await runSubscription(mesh, 'direct', Array<number>(15).fill(7), account)).toEqual([]);
});

test.for(LOSSES)("with %s site data a page that returns from the back-forward cache is above the next page's epoch", async (loss) => {
  if (loss === 'blocked') blockSiteData();
  const mesh = openMesh({ mode: 'direct' });
  mesh.subscribe(prices, () => undefined);
  await advance(2000);
  dispatchEvent(new Event('pagehide'));
  const nextPage = openMesh({ mode: 'direct' });
  const [{ epoch: nextEpoch = Infinity } = {}] = await runSubscription(nextPage, 'direct', [2]);
  nextPage.close();
  if (loss === 'cleared') await clearSiteData();
  dispatchEvent(new Event('pageshow'));
  await advance(2000);
  expect(mesh.getState(prices).epoch).toBeGreaterThan(nextEpoch);
});

test('a feed whose floor has been evicted continues above its last epoch, and the others keep theirs', () => {
  const floors = new PageFloors();
  const position = { epoch: 0, version: 1n, revision: 0n, content: undefined, publishedAt: undefined, record: undefined };
  floors.raise('evicted', { ...position, epoch: 3 });
  for (let index = 0; index < MAX_PAGE_FLOOR_COUNT; index++) floors.raise(String(index), position);
  expect([floors.getPosition('evicted'), floors.getEpochOffset('evicted'), floors.getPosition('0'), floors.getEpochOffset('0')]).toEqual([undefined, 4, position, 0]);
});

test.for([{ version: 5n }, { version: undefined }, { epoch: 'damaged' }])('a stored row whose position has changed (%#) does not lower the floor', async (damage) => {
  await runSubscription(openMesh({ mode: 'direct' }), 'direct', [500]);
  const store = (await waitForRequest(indexedDB.open('fetchmesh-values-1'))).transaction('entries', 'readwrite').objectStore('entries');
  const [[key], [row]] = await Promise.all([waitForRequest(store.getAllKeys()), waitForRequest(store.getAll() as IDBRequest<object[]>)]);
  await waitForRequest(store.put({ ...row, ...damage }, key));
  const states = await runSubscription(openMesh({ mode: 'direct' }), 'direct', [495, 501]);
  expect(states.map(({ epoch, version }) => [Number.isSafeInteger(epoch), version])).toEqual([[true, 501n]]);
});
