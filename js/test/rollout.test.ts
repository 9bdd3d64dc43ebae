// @vitest-environment happy-dom
import { expect, onTestFinished, test, vi } from 'vitest';
import { ConnectionPool } from '../src/engine/connection-pool.ts';
import { VerifiedFormat } from '../src/direct/verified-format.ts';
import { oracle, type RemoteConfig } from '../src/index.ts';
import { parseRemoteConfig } from '../src/remote-config.ts';
import { selectMode } from '../src/rollout.ts';
import { advance, declarePrices, events, FakeWorker, getWorker, openMesh, server, watchFeed } from './page.ts';

const prices = declarePrices();
const REMOTE = { remoteConfigUrl: '/mesh.json', remoteConfigIntervalMs: 1000 };

test('percentages divide browsers into modes', () => {
  expect([0, 9.99, 10, 39.99, 40, 99.99].map((percentile) => selectMode({ mesh: 10, shadow: 30 }, percentile))).toEqual([
    'mesh', 'mesh', 'shadow', 'shadow', 'direct', 'direct',
  ]);
});

test.for<[string, Partial<RemoteConfig>, string | undefined]>([
  ['{"mode":"direct","maxRequestsPerMinute":0.00667}', { mode: 'direct', maxRequestsPerMinute: 0.00667 }, undefined],
  ['{"mode":"off","maxRequestsPerMinute":0}', { mode: 'off', maxRequestsPerMinute: 0 }, undefined],
  ['{"Mode":" Direct","maxrequestsperminute":"2.5"}', { mode: 'direct', maxRequestsPerMinute: 2.5 }, undefined],
  ['{"mode":"mesh","laterFeature":[1]}', { mode: 'mesh', maxRequestsPerMinute: Infinity }, undefined],
  ['{"mode":"on"}', { mode: 'direct' }, 'mode is "on"'],
  ['{"mdoe":"direct"}', { mode: 'direct' }, 'mode is undefined'],
  ['{"mode":{"mesh":70,"shadow":140}}', { mode: 'direct' }, 'mode.shadow is 140, expected a number from 0 to 100'],
  ['{"mode":{"mesh":70,"shadow":40}}', { mode: { mesh: 70, shadow: 40 } }, undefined],
  ['{"mode":{"mesh":99.9,"shadow":0.1}}', { mode: { mesh: 99.9, shadow: 0.1 } }, undefined],
  ['{"mode":"mesh","sources":{"a":{"mseh":5},"b":"off"}}', { mode: 'mesh', sources: { a: 'direct', b: 'off' } }, 'unknown key "mseh"'],
  ['{"mode":"off","sources":{"a":null}}', { sources: { a: 'off' } }, 'sources["a"] is null'],
  ['{"mode":"mesh","sources":["a"]}', { mode: 'direct' }, 'sources is ["a"]'],
  ['{"mode":"direct","rollbackWindowMs":"1m"}', { mode: 'direct', rollbackWindowMs: 60_000 }, 'rollbackWindowMs is "1m"'],
  ['{"mode":"direct","maxRequestsPerMinute":"1000/150000"}', { mode: 'direct', maxRequestsPerMinute: 1 }, 'maxRequestsPerMinute is "1000/150000"'],
])('each field of the remote configuration %s is read by itself', ([text, expectedConfig, expectedProblem]) => {
  const { config, problems } = parseRemoteConfig(text);
  expect(config).toMatchObject(expectedConfig);
  expect(problems).toEqual(expectedProblem ? [expect.stringContaining(expectedProblem)] : []);
});

test('an invalid cap keeps the previous one', () => {
  expect(parseRemoteConfig('{"mode":"direct","maxRequestsPerMinute":-1}', 0.5).config.maxRequestsPerMinute).toBe(0.5);
});

test('a file with an invalid field still rolls a tab back, and the field is reported once', async () => {
  server.remoteConfig = { mode: 'mesh' };
  const states = await watchFeed(openMesh(REMOTE), prices);
  server.remoteConfig = { mode: 'direct', rollbackWindowMs: 0, maxRequestsPerMinute: -5 };
  await advance(4000);
  expect([states.at(-1), getWorker().isTerminated]).toEqual(['live v1 100', true]);
  expect(events.flatMap((event) => (event.type === 'error' ? event.error.message : []))).toEqual([expect.stringContaining('maxRequestsPerMinute is -5')]);
});

test('off mode ends the mesh at once, sends no request but fetchDirect, and can be undone', async () => {
  server.remoteConfig = { mode: 'mesh' };
  const mesh = openMesh(REMOTE);
  const states = await watchFeed(mesh, prices);
  await getWorker().display(1, 100, { leaseMs: 60_000 });
  server.remoteConfig = { mode: 'off', rollbackWindowMs: 3_600_000 };
  await advance(2000);
  expect([states.at(-1), getWorker().isTerminated]).toEqual(['stale off v1 100', true]);
  await advance(30_000);
  expect(server.requestTimes).toEqual([]);
  await expect(mesh.get(prices, 1)).rejects.toThrow('in off mode');
  await expect(mesh.fetchDirect(prices)).resolves.toMatchObject({ data: 100 });
  server.remoteConfig = { mode: 'direct' };
  await advance(2000);
  expect(states.at(-1)).toBe('live v1 100');
});

test.for(['direct', 'off'] as const)('a tab whose sources are all in %s mode leaves the mesh', async (mode) => {
  server.remoteConfig = { mode: 'mesh', sources: { prices: mode } };
  const mesh = openMesh(REMOTE);
  await watchFeed(mesh, prices);
  await advance(1000);
  expect(mesh.getStats().engine).toBe('stopped');
  expect(FakeWorker.instances.filter((worker) => !worker.isTerminated)).toEqual([]);
});

test('a zero cap stops polling and says so, until it is raised', async () => {
  server.remoteConfig = { mode: 'direct', maxRequestsPerMinute: 0 };
  const states = await watchFeed(openMesh(REMOTE), prices);
  await advance(70_000);
  expect([states.at(-1), server.requestTimes]).toEqual(['loading request_capped', []]);
  server.remoteConfig = { mode: 'direct' };
  await advance(2000);
  expect(states.at(-1)).toBe('live v1 100');
});

test('the total cap and the optional budget reach the engine, and so does the removal of the cap', async () => {
  server.remoteConfig = { mode: 'mesh', maxTotalRequestsPerMinute: 900 };
  await watchFeed(openMesh({ ...REMOTE, optionalRequestBudget: 1.1 }), prices);
  await advance(4000);
  server.remoteConfig = { mode: 'mesh' };
  await advance(60_000);
  expect(getWorker().findMessages('set_request_limits')).toMatchObject([{ maxTotalPerMinute: 900, optionalBudget: 1.1 }, { maxTotalPerMinute: 0 }]);
});

test('the cap reaches the engine, which is told of polls, and the page refuses requests beyond it', async () => {
  server.remoteConfig = { mode: 'shadow', maxRequestsPerMinute: 3 };
  await watchFeed(openMesh(REMOTE), prices);
  await advance(4000);
  const worker = getWorker();
  const httpRequest = { method: 'GET', url: '/prices', headers: [], body: undefined };
  for (const request of [1, 2]) worker.send({ type: 'fetch', request, handle: worker.getHandle(), httpRequest, isStream: false });
  await advance(50_000);
  expect(server.requestTimes).toHaveLength(3);
  expect(worker.findMessages('set_request_cap')).toMatchObject([{ type: 'set_request_cap', perMinute: 3 }]);
  expect(worker.findMessages('charge_request').at(-1)).toEqual({ type: 'charge_request', key: 'prices', isTabWide: true });
  expect(worker.findMessages('request_failed')).toMatchObject([{ request: 2 }]);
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

test('a file that is missing or no JSON object changes no mode, in a new tab too', async () => {
  server.remoteConfig = { mode: 'mesh' };
  const mesh = openMesh(REMOTE);
  await watchFeed(mesh, prices);
  server.remoteConfig = '<html>' as unknown as RemoteConfig;
  await advance(2000);
  server.remoteConfig = undefined;
  const reloaded = openMesh(REMOTE);
  await watchFeed(reloaded, prices);
  expect([mesh, reloaded].map((each) => each.getStats().modes)).toEqual([{ prices: 'mesh' }, { prices: 'mesh' }]);
  expect(server.requestTimes).toEqual([]);
  expect(events).toContainEqual({ type: 'error', error: expect.objectContaining({ message: expect.stringContaining('expected an object') }) });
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

test('the cap of a source covers all its feeds and fetchDirect, for which polling leaves a token', async () => {
  const source = declarePrices({ url: '/prices/{id}', maxRequestsPerMinute: 5 });
  const mesh = openMesh({ mode: 'direct' });
  for (const id of [1, 2]) await watchFeed(mesh, source.withParameters({ id }));
  await advance(59_000);
  await expect(mesh.fetchDirect(source.withParameters({ id: 3 }))).resolves.toMatchObject({ data: 100, origin: 'provider' });
  await expect(mesh.fetchDirect(source.withParameters({ id: 3 }))).rejects.toThrow('reached maxRequestsPerMinute, 5');
  expect(mesh.getStats().paidRequestCount).toBe(5);
  expect(server.requestTimes).toHaveLength(5);
  await advance(2000);
  await expect(mesh.fetchDirect(source.withParameters({ id: 3 }))).resolves.toMatchObject({ data: 100 });
});

test('under a cap of one request a minute, a refused fetchDirect gets the next token', async () => {
  const feed = declarePrices({ maxRequestsPerMinute: 1 });
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  await expect(mesh.fetchDirect(feed)).rejects.toThrow('reached maxRequestsPerMinute, 1');
  await advance(65_000);
  await expect(mesh.fetchDirect(feed)).resolves.toMatchObject({ data: 100 });
  await advance(61_000);
  expect(server.requestTimes).toHaveLength(3);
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

test('shadow mode reports a mesh that is ahead of the provider', async () => {
  await watchFeed(openMesh({ mode: 'shadow' }), prices);
  await getWorker().display(900, 1);
  await advance(6000);
  server.version = 2;
  await advance(2000);
  expect(events.filter(({ type }) => type === 'shadow_compared')).toMatchObject([{ version: 2n, result: 'mismatch' }]);
});

test('without versions, shadow mode reports a mismatch only for content that the provider keeps', async () => {
  const listResults = (): string[] => events.flatMap((event) => (event.type === 'shadow_compared' ? event.result : []));
  await watchFeed(openMesh({ mode: 'shadow' }), declarePrices({ response: { content: 'price' }, pollIntervalMs: 2000 }));
  for (let second = 0; second < 30; second++) {
    server.price++;
    if (second % 2 === 0) await getWorker().display(Date.now(), server.price, { leaseMs: 7000 });
    await advance(1000);
  }
  expect(listResults()).toEqual([]);
  await getWorker().display(Date.now(), 666, { leaseMs: 30_000 });
  await advance(10_000);
  expect(listResults()).toEqual(['mismatch']);
});

test('get asks the engine, and is refused in direct mode', async () => {
  const result = openMesh().get(prices, 7);
  await advance(1);
  const [{ handle = 0, version } = {}] = getWorker().findMessages('get');
  const entry = { epoch: 0, version: 7n, revision: 0n, content: new TextEncoder().encode('107'), record: undefined, publishedAt: 5 };
  getWorker().send({ type: 'record', handle, entry, origin: 'peer' });
  expect(version).toBe(7n);
  await expect(result).resolves.toMatchObject({ data: 107, version: 7n, publishedAt: 5 });
  await expect(openMesh({ mode: 'direct' }).get(prices, 7)).rejects.toThrow('private or in direct mode');
});

test('close in a listener ends the requests of every feed', async () => {
  server.remoteConfig = { mode: 'direct' };
  const mesh = openMesh({ remoteConfigUrl: '/mesh.json', remoteConfigIntervalMs: 1000 });
  mesh.subscribe(prices, ({ staleReason }) => staleReason === 'off' && mesh.close());
  await watchFeed(mesh, declarePrices({ key: 'account', scope: 'private', trust: undefined }));
  server.remoteConfig = { mode: 'off' };
  await advance(2000);
  server.requestTimes.length = 0;
  await advance(10_000);
  expect(server.requestTimes).toEqual([]);
});

test('while localStorage is full, a new tab without the file still uses the last one that its browser read', async () => {
  const readMode = async (remoteConfig: RemoteConfig | undefined): Promise<string | undefined> => {
    server.remoteConfig = remoteConfig;
    const mesh = openMesh(REMOTE);
    await watchFeed(mesh, declarePrices());
    await advance(100);
    const mode = mesh.getStats().modes.prices;
    mesh.close();
    return mode;
  };
  await readMode({ mode: 'shadow' });
  const setItem = vi.spyOn(localStorage, 'setItem').mockImplementation(() => {
    throw new DOMException('the quota is full', 'QuotaExceededError');
  });
  await readMode({ mode: 'off' });
  expect(await readMode(undefined)).toBe('off');
  setItem.mockRestore();
  await readMode({ mode: 'shadow' });
  localStorage.clear();
  expect(await readMode(undefined)).toBe('direct');
});

test('after a reload, invalid signers and an invalid cap are replaced by those of the last valid file', async () => {
  const buildSigners = (key: string): RemoteConfig['signers'] => ({ pyth: [{ threshold: 1, keys: [key] }] });
  const options = { ...REMOTE, signers: buildSigners('aa'.repeat(32)) };
  server.remoteConfig = { mode: 'mesh', maxRequestsPerMinute: 7, signers: buildSigners('bb'.repeat(32)) };
  const first = openMesh(options);
  await advance(1);
  localStorage.clear();
  await advance(2000);
  first.close();
  const invalid: RemoteConfig = { mode: 'mesh', maxRequestsPerMinute: -1, signers: buildSigners('b'.repeat(63)) };
  for (const remoteConfig of [invalid, invalid, undefined]) {
    server.remoteConfig = remoteConfig;
    const reloaded = openMesh(options);
    await advance(1);
    expect(getWorker().findMessages('start')[0]?.options.signers).toBe(JSON.stringify(buildSigners('bb'.repeat(32))));
    expect(getWorker().findMessages('set_request_cap')).toMatchObject([{ perMinute: 7 }]);
    reloaded.close();
  }
});

test('further edits of the file do not postpone a rollback', async () => {
  vi.spyOn(Math, 'random').mockReturnValue(0.5);
  server.remoteConfig = { mode: 'mesh' };
  const mesh = openMesh(REMOTE);
  await watchFeed(mesh, prices);
  const modes = [];
  for (let edit = 0; edit < 4; edit++) {
    server.remoteConfig = { mode: 'direct', rollbackWindowMs: 10_000, maxRequestsPerMinute: 100 + edit };
    await advance(2000);
    modes.push(mesh.getStats().modes.prices);
  }
  expect(modes).toEqual(['mesh', 'mesh', 'direct', 'direct']);
});

test("an oracle's fetchDirect and private feed wait for the file, which may replace the signers", async () => {
  const prepare = vi.spyOn(VerifiedFormat.prototype, 'prepare').mockRejectedValue(new Error('no verifier'));
  vi.stubGlobal('fetch', () => new Promise((resolve) => setTimeout(resolve, 500, Response.json({ mode: 'direct' }))));
  const mesh = openMesh(REMOTE);
  const feed = oracle({ scheme: 'pyth-pro-ed25519', scope: 'private', url: 'https://oracle.test' }).withParameters({ id: 1 });
  mesh.subscribe(feed, () => undefined);
  const result = expect(mesh.fetchDirect(feed)).rejects.toThrow('no verifier');
  await advance(499);
  expect(prepare).toHaveBeenCalledTimes(0);
  await advance(10);
  expect(prepare).toHaveBeenCalledTimes(2);
  await result;
});

test.for(['before it has loaded', 'later'])('the capped fallback starts 10 s after the Worker has begun to hang %s, and ends when that runs', async (when) => {
  vi.spyOn(ConnectionPool.prototype, 'setSpareCount').mockReturnValue();
  vi.stubGlobal('RTCPeerConnection', vi.fn());
  onTestFinished(() => void vi.stubGlobal('RTCPeerConnection', undefined));
  const mesh = openMesh({ directFallback: true });
  const states: string[] = [];
  mesh.subscribe(declarePrices({ maxRequestsPerMinute: 60 }), ({ status }) => states.push(status));
  if (when === 'later') await advance(100);
  getWorker().isHung = true;
  // A Worker that has run counts as silent after 3 s.
  await advance(when === 'later' ? 12_500 : 9500);
  expect(server.requestTimes).toEqual([]);
  await advance(1500);
  expect([server.requestTimes.length, states.at(-1)]).toEqual([1, 'live']);
  getWorker().isHung = false;
  await advance(10_000);
  expect(server.requestTimes).toHaveLength(1);
});
