// @vitest-environment happy-dom
import { beforeEach, expect, test, vi } from 'vitest';
import { ethereum, httpSource, type HttpSourceOptions, type Mesh, type Source } from '../src/index.ts';
import { advance, events, getWorker, openMesh, runTasks } from './page.ts';

const PERIOD_MS = 2000;
/** The list of each request. */
let requests: string[][];
let respond: (ids: string[]) => Response | undefined;

beforeEach(() => {
  requests = [];
  respond = () => undefined;
  vi.stubGlobal('fetch', (url: string) => {
    const ids = new URL(url).searchParams.get('ids')?.split(',') ?? [];
    requests.push(ids);
    const prices = ids.filter((id) => id !== 'unknown').map((id) => [id, id === 'huge' ? 'x'.repeat(300_000) : `${id} ${Date.now()}`]);
    return Promise.resolve(respond(ids) ?? Response.json(Object.fromEntries(prices)));
  });
});

function declareCoins(options: Partial<HttpSourceOptions<string>> = {}, limit = 50): Source<string> {
  const batch = { parameter: 'id', limit, allowedPattern: '\\w+' };
  return httpSource<string>({ key: 'coins', scope: 'public', trust: 'trustPeers', url: 'https://api.test/?ids={id}', response: { content: '{id}' }, pollIntervalMs: PERIOD_MS, batch, ...options });
}

const listIds = (count: number): string[] => Array.from({ length: count }, (_, index) => `coin${index}`);
const subscribeAll = (mesh: Mesh, source: Source<string>, ids: string[]): (() => void)[] => ids.map((id) => mesh.subscribe(source.withParameters({ id }), () => undefined));

function expectLive(mesh: Mesh, source: Source<string>, ids: string[]): void {
  const states = ids.map((id) => mesh.getState(source.withParameters({ id })));
  expect(states.map(({ status, data }) => `${status} ${data?.split(' ')[0]}`)).toEqual(ids.map((id) => `live ${id}`));
}

async function countRequests(periodCount: number): Promise<number> {
  const before = requests.length;
  await advance(periodCount * PERIOD_MS);
  return requests.length - before;
}

test.for([['direct', 'public'], ['shadow', 'public'], ['mesh', 'private']] as const)('%s mode polls 120 %s feeds with 3 requests per period', async ([mode, scope]) => {
  const [mesh, source] = [openMesh({ mode }), declareCoins({ scope })];
  subscribeAll(mesh, source, listIds(120));
  await advance(100);
  expect(await countRequests(3)).toBe(9);
  expect(Math.max(...requests.map(({ length }) => length))).toBe(50);
  expect(events.filter(({ type }) => type === 'request')).toHaveLength(mesh.getStats().paidRequestCount);
  expectLive(mesh, source, listIds(120));
});

test('a new feed is requested at once, then shares the phase of the others, and leaves the list with its subscription', async () => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins()];
  const [unsubscribe] = subscribeAll(mesh, source, ['a']);
  await advance(700);
  subscribeAll(mesh, source, ['b']);
  await advance(100);
  expectLive(mesh, source, ['a', 'b']);
  unsubscribe?.();
  expect(await countRequests(3)).toBe(3);
  expect(requests.at(-1)).toEqual(['b']);
});

test('an unknown, an oversized and an invalid item fail only their own feeds, and cost no request', async () => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins({ validate: (data) => !data.startsWith('invalid') })];
  subscribeAll(mesh, source, ['unknown', 'huge', 'invalid', 'a']);
  await advance(100);
  expect(await countRequests(3)).toBe(3);
  expectLive(mesh, source, ['a']);
  expect(mesh.getState(source.withParameters({ id: 'unknown' })).error?.message).toContain('no value at response.content');
  expect(mesh.getState(source.withParameters({ id: 'huge' })).error?.message).toContain('content has 300002 bytes');
  expect(mesh.getState(source.withParameters({ id: 'invalid' })).staleReason).toBe('provider_failed');
});

test('a value for which the provider refuses the whole request is found by bisection, and rejoins when it works', async () => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins()];
  respond = (ids) => (ids.includes('bad') ? new Response('', { status: 404 }) : undefined);
  subscribeAll(mesh, source, [...listIds(31), 'bad']);
  for (let step = 0; step < 8; step++) await advance(10);
  expect(requests.length).toBeLessThanOrEqual(11);
  expectLive(mesh, source, listIds(31));
  expect(mesh.getState(source.withParameters({ id: 'bad' })).error?.message).toBe('provider returned HTTP 404');
  requests = [];
  await advance(3 * PERIOD_MS);
  expect(requests.filter((ids) => !ids.includes('bad')).map(({ length }) => length)).toEqual([31, 31, 31]);
  respond = () => undefined;
  await advance(16_000);
  expect(requests.at(-1)).toHaveLength(32);
});

test.for([0, 1, 2, 3])('a feed that has no value while a bisection finds another feed is live one period after its value returns (position %i)', async (position) => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins()];
  let [isValueMissing, isRemoved] = [true, false];
  respond = (ids) => {
    if (isRemoved && ids.includes('removed')) return new Response('', { status: 400 });
    return Response.json(Object.fromEntries(ids.filter((id) => id !== 'gap' || !isValueMissing).map((id) => [id, `${id} ${Date.now()}`])));
  };
  const ids = ['a', 'b', 'removed'];
  subscribeAll(mesh, source, [...ids.slice(0, position), 'gap', ...ids.slice(position)]);
  await advance(15_000);
  isRemoved = true;
  await advance(15_000);
  isValueMissing = false;
  await advance(PERIOD_MS + 100);
  expectLive(mesh, source, ['a', 'b', 'gap']);
});

test('a batch uses one token of a cap, and waits as a whole for Retry-After', async () => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins({ maxRequestsPerMinute: 4 })];
  respond = () => (requests.length === 1 ? new Response('', { status: 429, headers: { 'Retry-After': '10' } }) : undefined);
  subscribeAll(mesh, source, listIds(10));
  await advance(9900);
  expect(requests).toHaveLength(1);
  await advance(51_000);
  expect(requests.map(({ length }) => length)).toEqual([10, 10, 10, 10]);
  expectLive(mesh, source, listIds(10));
});

test('feeds that differ in another parameter or in their credentials never share a request', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const source = declareCoins({ url: 'https://api.test/?ids={id}&vs={vs}' });
  for (const [id, vs] of [['a', 'usd'], ['b', 'eur'], ['c', 'usd']] as const) mesh.subscribe(source.withParameters({ id, vs }), () => undefined);
  for (const id of ['d', 'e']) subscribeAll(mesh, declareCoins({ headers: { Authorization: id } }), [id]);
  await advance(100);
  expect(requests).toEqual([['a', 'c'], ['b'], ['d'], ['e']]);
});

test('calls and balances of one endpoint share one eth_call without a declaration', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const formatWord = (value: number): string => value.toString(16).padStart(64, '0');
  const result = `0x${[7, 0, 1, ...listIds(40).flatMap((_, index) => [65, index]), 1].map(formatWord).join('')}`;
  // The second request compares the first balance with eth_getBalance.
  respond = () => Response.json({ result: requests.length === 2 ? '0x14' : result });
  const chain = ethereum({ scope: 'public', trust: 'trustPeers', url: 'https://rpc.test', chainId: 1, multicall: 'deployless' });
  const addresses = listIds(20).map((_, index) => `0x${formatWord(index).slice(24)}`);
  const [calls, balances] = [addresses.map((to) => chain.call({ to, data: '0x' })), addresses.map((address) => chain.balances([address]))];
  for (const feed of [...calls, ...balances]) mesh.subscribe<unknown>(feed, () => undefined);
  await advance(1500);
  expect(requests).toHaveLength(2);
  expect(calls.map((feed) => Number(mesh.getState(feed).data?.result))).toEqual(addresses.map((_, index) => index));
  expect(balances.map((feed) => mesh.getState(feed).data?.balances)).toEqual(addresses.map((address, index) => ({ [address]: BigInt(20 + index) })));
});

test("the page verifies each item of the mesh's request with that item's parameters", async () => {
  const verify = (content: Uint8Array, { id }: Record<string, unknown>): boolean => JSON.parse(new TextDecoder().decode(content)) === id;
  subscribeAll(openMesh(), declareCoins({ trust: { verify } }), ['a']);
  await advance(1);
  const worker = getWorker();
  const items = [['b', '"b"'], ['c', '"a"']].map(([parameter = '', text]) => ({ parameter, content: new TextEncoder().encode(text) }));
  worker.send({ type: 'fetch_sent', request: 1, handle: worker.getHandle() }, { type: 'check_items', request: 1, items });
  await advance(1);
  expect(worker.findMessages('items_checked')).toEqual([{ type: 'items_checked', request: 1, verdicts: [true, false] }]);
});

test.for([true, false])('an outage with HTTP 404 costs a few requests, and ends in one batch (feeds were live: %s)', async (wereLive) => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins()];
  subscribeAll(mesh, source, listIds(48));
  if (wereLive) await advance(100);
  respond = () => new Response('', { status: 404 });
  expect(await countRequests(10)).toBeLessThanOrEqual(wereLive ? 7 : 12);
  expect(listIds(48).filter((id) => mesh.getState(source.withParameters({ id })).status !== 'error')).toEqual([]);
  respond = () => undefined;
  for (requests = []; requests.length === 0; ) await advance(250);
  await advance(1000);
  // A probe in the last millisecond of a step leaves the 48 writes too few tasks, whatever the clock says.
  for (let round = 0; round < 4; round++) await runTasks();
  expectLive(mesh, source, listIds(48));
  await advance(PERIOD_MS);
  expect(await countRequests(3)).toBe(3);
});

test.for([1, 2, 3, 4])('after %i refusals that no feed has caused, the feeds return to one request per period', async (refusalCount) => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins()];
  subscribeAll(mesh, source, listIds(48));
  await advance(100);
  requests = [];
  respond = () => (requests.length <= refusalCount ? new Response('', { status: 404 }) : undefined);
  await advance(4 * PERIOD_MS);
  expect(await countRequests(3)).toBe(3);
  expectLive(mesh, source, listIds(48));
});

test.for<[string, (index: number) => boolean]>([
  ['one in each half', (index) => index === 0 || index === 47],
  ['every fourth', (index) => index % 4 === 0],
  ['all but the last four', (index) => index < 44],
])('refused values do not stop the other feeds: %s', async ([, isRefused]) => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins()];
  const validIds = listIds(48).filter((_, index) => !isRefused(index));
  respond = (ids) => (ids.some((id) => !validIds.includes(id)) ? new Response('', { status: 404 }) : undefined);
  subscribeAll(mesh, source, listIds(48));
  await advance(15 * PERIOD_MS);
  expectLive(mesh, source, validIds);
  requests = [];
  await advance(3 * PERIOD_MS);
  expect(requests.filter((ids) => ids.length > 1).map(({ length }) => length)).toEqual([validIds.length, validIds.length, validIds.length]);
});

test('feeds stay divided for a provider that refuses every large request', async () => {
  const [mesh, source] = [openMesh({ mode: 'direct' }), declareCoins()];
  respond = (ids) => (ids.length > 6 ? new Response('', { status: 414 }) : undefined);
  subscribeAll(mesh, source, listIds(48));
  await advance(15 * PERIOD_MS);
  expectLive(mesh, source, listIds(48));
  expect(await countRequests(10)).toBe(80);
});

test('older items of a batch refute its unchanged ones', async () => {
  const source = declareCoins({ response: { content: '{id}.price', version: '{id}.version' }, timing: { mode: 'sampled', periodMs: PERIOD_MS } });
  const [mesh, ids] = [openMesh({ mode: 'direct' }), ['quiet', ...listIds(4)]];
  let getVersion = (): number => Math.floor(Date.now() / 1000);
  respond = () => Response.json(Object.fromEntries(ids.map((id) => [id, { price: id, version: id === 'quiet' ? 1 : getVersion() }])));
  subscribeAll(mesh, source, ids);
  await advance(10_100);
  expectLive(mesh, source, ids);
  const laggingVersion = getVersion() - 6;
  getVersion = () => laggingVersion;
  await advance(5000);
  expect(mesh.getState(source.withParameters({ id: 'quiet' })).status).toBe('stale');
  getVersion = () => Math.floor(Date.now() / 1000);
  // After a lagging replica, a lease needs two answers.
  await advance(2 * PERIOD_MS);
  expectLive(mesh, source, ids);
});

test('items whose versions fell stop refuting their batch once another item advances', async () => {
  const source = declareCoins({ response: { content: '{id}.price', version: '{id}.version' }, timing: { mode: 'sampled', periodMs: PERIOD_MS } });
  const [mesh, ids] = [openMesh({ mode: 'direct' }), ['healthy', ...listIds(2)]];
  let [healthyVersion, otherVersion] = [1, 500];
  respond = () => Response.json(Object.fromEntries(ids.map((id) => [id, { price: id, version: id === 'healthy' ? healthyVersion : otherVersion }])));
  subscribeAll(mesh, source, ids);
  await advance(10_100);
  otherVersion--;
  await advance(10_000);
  healthyVersion++;
  await advance(20_000);
  expectLive(mesh, source, ['healthy']);
});

/** Updates 2 of 8 quiet items, and the others `delayMs` later. Then the 2 go back. Returns the status of another item 30 s after that. */
async function takeBackUpdates(delayMs: number): Promise<string> {
  const source = declareCoins({ response: { content: '{id}.price', version: '{id}.version' } });
  const [mesh, ids, versions] = [openMesh({ mode: 'direct' }), listIds(8), Array<number>(8).fill(100)];
  respond = () => Response.json(Object.fromEntries(ids.map((id, index) => [id, { price: id, version: versions[index] }])));
  subscribeAll(mesh, source, ids);
  await advance(10_100);
  versions.fill(101, ...(delayMs < 0 ? [2] : [0, 2]));
  await advance(Math.abs(delayMs));
  versions.fill(101);
  await advance(8000);
  versions.fill(100, 0, 2);
  await advance(30_000);
  return mesh.getState(source.withParameters({ id: 'coin7' })).status;
}

test('items that go back do not refute a quiet batch that has a later update than theirs', async () => {
  expect(await takeBackUpdates(4000)).toBe('live');
});

test('items that lack the latest update of a quiet batch refute it, as those of a stuck replica must', async () => {
  expect(await takeBackUpdates(-4000)).toBe('stale');
});

test.fails('hooks-4: items that go back do not refute a quiet batch that was updated together with them', async () => {
  expect(await takeBackUpdates(0)).toBe('live');
});

test('a batch stays outdated when its older items are unsubscribed, until an item advances', async () => {
  const source = declareCoins({ response: { content: '{id}.price', version: '{id}.version' } });
  const [mesh, ids, versions] = [openMesh({ mode: 'direct' }), listIds(8), Array<number>(8).fill(100)];
  respond = () => Response.json(Object.fromEntries(ids.map((id, index) => [id, { price: id, version: versions[index] }])));
  const unsubscribers = subscribeAll(mesh, source, ids);
  await advance(10_100);
  versions.fill(101, 0, 2);
  await advance(8000);
  versions.fill(100, 0, 2);
  await advance(8000);
  for (const unsubscribe of unsubscribers.slice(0, 2)) unsubscribe();
  await advance(60_000);
  expect(mesh.getState(source.withParameters({ id: 'coin7' })).status).toBe('stale');
  versions[2] = 101;
  await advance(8000);
  expectLive(mesh, source, ids.slice(2));
});

test('a feed that fails every batch, and alone fails only as an item, is isolated once', async () => {
  const [mesh, source, ids] = [openMesh({ mode: 'direct' }), declareCoins(), listIds(16)];
  respond = (requested) => (requested.includes('unknown') && requested.length > 1 ? new Response('', { status: 400 }) : undefined);
  subscribeAll(mesh, source, [...ids, 'unknown']);
  await advance(20 * PERIOD_MS);
  expect(await countRequests(20)).toBeLessThanOrEqual(24);
  expectLive(mesh, source, ids);
});

test('an item that is subscribed again does not vouch for a stuck replica', async () => {
  const source = declareCoins({ response: { content: '{id}.price', version: '{id}.version' } });
  const [mesh, ids, versions] = [openMesh({ mode: 'direct' }), listIds(8), Array<number>(9).fill(100)];
  respond = () => Response.json(Object.fromEntries([...ids, 'returning'].map((id, index) => [id, { price: id, version: versions[index] }])));
  subscribeAll(mesh, source, ids);
  const subscribeReturning = (): (() => void) => mesh.subscribe(source.withParameters({ id: 'returning' }), () => {});
  const unsubscribe = subscribeReturning();
  await advance(10_100);
  unsubscribe();
  await advance(4000);
  // The replica has the second version of the returning item, and lacks the later updates of two others.
  versions[8] = 101;
  versions.fill(101, 0, 2);
  await advance(8000);
  versions.fill(100, 0, 2);
  await advance(4000);
  subscribeReturning();
  await advance(20_000);
  expect(mesh.getState(source.withParameters({ id: 'coin7' })).status).toBe('stale');
});

test('an item that is first polled on a lagging replica does not vouch for it when it advances there', async () => {
  const source = declareCoins({ response: { content: '{id}.price', version: '{id}.version' } });
  const [mesh, ids, versions] = [openMesh({ mode: 'direct' }), listIds(7), Array<number>(8).fill(100)];
  respond = () => Response.json(Object.fromEntries([...ids, 'added'].map((id, index) => [id, { price: id, version: versions[index] }])));
  subscribeAll(mesh, source, ids);
  await advance(10_100);
  versions.fill(101, 0, 2);
  await advance(8000);
  versions.fill(100, 0, 2);
  await advance(4000);
  mesh.subscribe(source.withParameters({ id: 'added' }), () => {});
  await advance(8000);
  versions[7] = 101;
  await advance(20_000);
  expect(mesh.getState(source.withParameters({ id: 'coin6' })).status).toBe('stale');
});

test('an item whose new version is invalid does not vouch for a stuck replica', async () => {
  const source = declareCoins({ response: { content: '{id}.price', version: '{id}.version' }, validate: (data) => data !== 'invalid' });
  const [mesh, ids, versions] = [openMesh({ mode: 'direct' }), listIds(9), Array<number>(9).fill(100)];
  respond = () => Response.json(Object.fromEntries(ids.map((id, index) => [id, { price: index === 8 && versions[8] === 101 ? 'invalid' : id, version: versions[index] }])));
  subscribeAll(mesh, source, ids);
  await advance(10_100);
  versions[8] = 101;
  await advance(4000);
  versions.fill(101, 0, 2);
  await advance(8000);
  versions.fill(100, 0, 2);
  await advance(20_000);
  expect(mesh.getState(source.withParameters({ id: 'coin7' })).status).toBe('stale');
});

test.for([['public', 1], ['private', 5]] as const)('five %s feeds that each have their own fetch function send %d requests', async ([scope, expectedCount]) => {
  const mesh = openMesh({ mode: 'direct' });
  for (const id of listIds(5)) subscribeAll(mesh, declareCoins({ scope, fetch: (url, init) => fetch(url, init) }), [id]);
  await advance(100);
  expect(requests).toHaveLength(expectedCount);
});
