// @vitest-environment happy-dom
// Storage is a floor, and never evidence: any start may be from an old copy.
import { beforeEach, expect, test, vi } from 'vitest';
import type { DerivedFeed } from '../src/derived-feed.ts';
import type { Feed, FeedState, Mesh, Mode } from '../src/index.ts';
import { StartEpoch } from '../src/start-epoch.ts';
import { advance, declarePrices, formatState, getWorker, openMesh, origin, server, setDeviceClockError, watchFeed } from './page.ts';
import { copyStorage } from './stored-copy.ts';

const MODES = ['direct', 'shadow', 'mesh'] as const;
const prices = declarePrices({ pollIntervalMs: 1000 });

beforeEach(() => void vi.mocked(StartEpoch.prototype.getEpoch).mockRestore());

/** Makes the transport of `mode` deliver `version`, whose price is the same number. */
async function deliverVersion(mode: Mode, version: number, coreEpoch = 0): Promise<void> {
  Object.assign(server, { version, price: version, status: 200 });
  await (mode === 'mesh' ? getWorker().display(version, version, { epoch: coreEpoch }) : advance(2000));
}

/** Opens a page while the provider fails. */
async function openPage(mode: Mode, feed: Feed<number> = prices): Promise<{ mesh: Mesh; states: string[] }> {
  server.status = 503;
  const mesh = openMesh({ mode });
  return { mesh, states: await watchFeed(mesh, feed) };
}

/** Shows `version` in a page that then closes. Returns its state before the close. */
async function runPage(mode: Mode, version: number, feed: Feed<number> = prices): Promise<FeedState<number>> {
  const { mesh } = await openPage(mode, feed);
  await deliverVersion(mode, version);
  const state = mesh.getState(feed);
  mesh.close();
  return state;
}

test.for(MODES)('in %s mode the value of an old copy is only cached, however long nothing answers', async (mode) => {
  await runPage(mode, 48);
  const restoreCopy = await copyStorage();
  await runPage(mode, 71);
  await restoreCopy();
  const { mesh, states } = await openPage(mode);
  await advance(60_000);
  expect(states.filter((state) => !state.startsWith('loading'))).toEqual([]);
  expect(mesh.getState(prices)).toEqual({ status: 'loading', staleReason: mode === 'mesh' ? undefined : 'provider_failed', cached: expect.objectContaining({ data: 48, version: 48n, epoch: 0, origin: 'storage' }) });
  await deliverVersion(mode, 72);
  await advance(mode === 'mesh' ? 0 : 90_000);
  expect(mesh.getState(prices)).toMatchObject({ status: 'live', data: 72 });
  expect(mesh.getState(prices)).not.toHaveProperty('cached');
});

test.for(MODES)('in %s mode the stored version is a value once it is delivered again, in a higher epoch', async (mode) => {
  const { epoch = Infinity } = await runPage(mode, 48);
  const state = await runPage(mode, 48);
  expect(state).toMatchObject({ status: 'live', version: 48n, data: 48, origin: mode === 'mesh' ? 'peer' : 'provider' });
  expect(state.epoch).toBeGreaterThan(epoch);
});

test.for(MODES)('in %s mode the higher epoch of a start does not admit a version below the stored one', async (mode) => {
  await runPage(mode, 48);
  expect(formatState(await runPage(mode, 47))).toBe('loading cached v48 48');
});

test('in off mode and after a rejected request the stored value is cached too', async () => {
  await runPage('direct', 48);
  expect((await openPage('off')).states.at(-1)).toBe('loading off cached v48 48');
  server.status = 401;
  expect((await watchFeed(openMesh({ mode: 'direct' }), prices)).at(-1)).toMatch(/^error .*401.* cached v48 48$/);
});

test.for(['mesh', 'direct', 'private'] as const)('a copy from before a withdrawal does not lower the epoch (%s)', async (kind) => {
  const mode = kind === 'mesh' ? 'mesh' : 'direct';
  const feed = kind === 'private' ? declarePrices({ pollIntervalMs: 1000, scope: 'private', owner: 'alice' }) : prices;
  await runPage(mode, 5000, feed);
  const restoreCopy = await copyStorage();
  const { mesh } = await openPage(mode, feed);
  await deliverVersion(mode, 5001);
  const { epoch: firstEpoch = Infinity } = mesh.getState(feed);
  for (let version = 100; version < 110; version++) await deliverVersion(mode, version, 1);
  expect(mesh.getState(feed)).toMatchObject({ epoch: firstEpoch + 1, version: 109n });
  mesh.close();
  await advance(2000);
  await restoreCopy();
  // A snapshot of a virtual machine also restores its clock.
  setDeviceClockError(-3_600_000);
  expect((await runPage(mode, 5002, feed)).epoch).toBeGreaterThan(firstEpoch + 1);
});

test('without a reference clock the epoch rises although localStorage was cleared or damaged, or the clock was set back', async () => {
  origin.isReachable = false;
  const changes = [() => undefined, () => localStorage.clear(), () => localStorage.setItem('fetchmesh/test/epoch', '1e300'), () => setDeviceClockError(-3_600_000)];
  let lastEpoch = 0;
  for (const applyChange of changes) {
    applyChange();
    const { epoch = 0 } = await runPage('direct', 48);
    expect([epoch > lastEpoch, Number.isSafeInteger(epoch)]).toEqual([true, true]);
    lastEpoch = epoch;
  }
});

test("the floor is the highest version of two tabs, although the other tab's epoch is higher", async () => {
  const first = await openPage('mesh');
  const firstWorker = getWorker();
  await firstWorker.display(10, 10);
  const { epoch } = first.mesh.getState(prices);
  await runPage('mesh', 11);
  await firstWorker.display(12, 12);
  expect(first.mesh.getState(prices)).toMatchObject({ epoch, version: 12n });
  expect(formatState(await runPage('mesh', 11))).toBe('loading cached v12 12');
});

test.for([true, false])('a page that returns from the back-forward cache starts again only if another page has started (%s)', async (hasOtherPage) => {
  const { mesh } = await openPage('direct');
  await deliverVersion('direct', 48);
  const { epoch: firstEpoch } = mesh.getState(prices);
  dispatchEvent(new Event('pagehide'));
  const { epoch: otherEpoch = Infinity } = hasOtherPage ? await runPage('direct', 48) : {};
  server.status = 503;
  dispatchEvent(Object.assign(new Event('pageshow'), { persisted: true }));
  await advance(1);
  expect(mesh.getState(prices)).toMatchObject(hasOtherPage ? { status: 'loading', cached: { version: 48n } } : { status: 'stale', version: 48n });
  await deliverVersion('direct', 48);
  const { status, epoch = 0 } = mesh.getState(prices);
  expect([status, hasOtherPage ? epoch > otherEpoch : epoch === firstEpoch]).toEqual(['live', true]);
});

test('a derived feed derives the cached value, and lacks it if that throws', async () => {
  await runPage('direct', 48);
  const { mesh } = await openPage('mesh');
  const buildView = (id: string, derive: (price: number) => number): DerivedFeed<number, number> => ({ id, key: prices.key, parameters: {}, base: prices, derive });
  const doubled = buildView('doubled', (price) => 2 * price);
  expect(formatState(mesh.getState(doubled))).toBe('loading cached v48 96');
  expect(mesh.getState(doubled)).toBe(mesh.getState(doubled));
  expect(mesh.getState(buildView('failing', () => JSON.parse('') as number))).toEqual({ status: 'loading' });
});
