// It runs in plain Node, without a document.
import { expect, test } from 'vitest';
import { httpSource, type FeedState } from '../src/index.ts';
import { createTestMesh } from '../src/testing.ts';

const prices = httpSource<number>({ key: 'prices', scope: 'public', trust: 'trustPeers', url: '/prices/{symbol}' });
const declareFeed = (symbol: string): ReturnType<typeof prices.withParameters> => prices.withParameters({ symbol });

test('a listener gets each state that the test sets for its feed', () => {
  const mesh = createTestMesh();
  const states: FeedState<number>[] = [];
  const unsubscribe = mesh.subscribe(declareFeed('ETH'), (state) => states.push(state));
  mesh.setStale(declareFeed('ETH'), 'isolated');
  mesh.publish(declareFeed('ETH'), 100);
  mesh.publish(declareFeed('BTC'), 9);
  mesh.setStale(declareFeed('ETH'));
  mesh.setError(declareFeed('ETH'), new Error('HTTP 401'));
  mesh.setLoading(declareFeed('ETH'));
  expect(mesh.getState(declareFeed('ETH'))).toBe(states.at(-1));
  unsubscribe();
  mesh.publish(declareFeed('ETH'), 101);
  expect(states).toMatchObject([
    { status: 'loading' },
    { status: 'loading', staleReason: 'isolated' },
    { status: 'live', data: 100, version: 1n },
    { status: 'stale', staleReason: 'expired', data: 100 },
    { status: 'error', error: { message: 'HTTP 401' }, data: 100 },
    { status: 'loading', cached: { data: 100, origin: 'storage', epoch: 0 } },
  ]);
  expect(mesh.inspect(declareFeed('ETH'))).toMatchObject({ status: 'live', version: '2', isSubscribed: false });
});

test('a lower version starts an epoch, and get and fetchDirect return published values', async () => {
  const [mesh, feed] = [createTestMesh(), declareFeed('ETH')];
  await expect(mesh.fetchDirect(feed)).rejects.toThrow('call publish first');
  const first = mesh.publish(feed, 100, { version: 10 });
  expect(mesh.publish(feed, 90, { version: 3 }).epoch).toBe(first.epoch + 1);
  expect([await mesh.get(feed, 10, { hash: first.hash }), await mesh.get(feed, 4)]).toEqual([first, undefined]);
  expect(await mesh.fetchDirect(feed)).toMatchObject({ data: 90, origin: 'provider' });
});

test('get without a hash rejects with the contents of a version that may have several', async () => {
  const [mesh, feed] = [createTestMesh(), declareFeed('ETH')];
  const blocks = httpSource<number>({ key: 'blocks', scope: 'public', trust: 'trustPeers', url: '/blocks', hasReorgs: true, response: { version: 'number' } }).withParameters({});
  const values = [mesh.publish(feed, 100, { version: 10 }), mesh.publish(feed, 90, { version: 10 })];
  await expect(mesh.get(feed, 10)).rejects.toMatchObject({ name: 'UnconfirmedVersionError', values });
  const block = mesh.publish(blocks, 1);
  await expect(mesh.get(blocks, block.version)).rejects.toMatchObject({ values: [block] });
});

test('close gives listeners a last, stale state', () => {
  const [mesh, feed] = [createTestMesh(), declareFeed('ETH')];
  mesh.publish(feed, 100);
  const states: FeedState<number>[] = [];
  mesh.subscribe(feed, (state) => states.push(state));
  mesh.setStats({ linkCount: 7 });
  mesh.close();
  expect(states.at(-1)).toMatchObject({ status: 'stale', staleReason: 'suspended' });
  expect(mesh.getStats()).toMatchObject({ engine: 'stopped', linkCount: 7, watchedFeedCount: 0 });
  expect(() => mesh.subscribe(feed, () => undefined)).toThrow('the mesh is closed');
});

test('private feeds share a state only with equal credentials, and it ends with the last listener', () => {
  const declareAccount = (user: string): typeof prices => httpSource<number>({ key: 'account', scope: 'private', url: '/me', headers: { Authorization: user } });
  const mesh = createTestMesh();
  const unsubscribe = mesh.subscribe(declareAccount('alice'), () => undefined);
  mesh.publish(declareAccount('alice'), 100);
  expect([mesh.getState(declareAccount('alice')).data, mesh.getState(declareAccount('bob')), mesh.countListeners(declareAccount('bob'))]).toEqual([100, { status: 'loading' }, 0]);
  unsubscribe();
  expect(mesh.getState(declareAccount('alice'))).toEqual({ status: 'loading' });
});
