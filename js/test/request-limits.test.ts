// @vitest-environment happy-dom
import { expect, test, vi } from 'vitest';
import { ethereum } from '../src/index.ts';
import { advance, declarePrices, FakeWorker, formatState, getWorker, openMesh, server, watchFeed } from './page.ts';

const prices = declarePrices({ pollIntervalMs: 1000 });
const HTTP_REQUEST = { method: 'GET', url: '/prices', headers: [], body: undefined };

function freezeAndResume(): void {
  for (const type of ['freeze', 'resume']) document.dispatchEvent(new Event(type));
}

test.for(['freeze', 'new subscription', 'other feed of the source'])('polling keeps Retry-After across a %s', async (trigger) => {
  Object.assign(server, { status: 429, headers: { 'Retry-After': '60' } });
  const mesh = openMesh({ mode: 'direct' });
  const source = declarePrices({ url: '/prices/{id}', pollIntervalMs: 1000 });
  const unsubscribe = mesh.subscribe(source.withParameters({ id: 1 }), () => undefined);
  await advance(1);
  if (trigger === 'freeze') freezeAndResume();
  else unsubscribe();
  await advance(1500);
  Object.assign(server, { status: 200, headers: {} });
  const states = await watchFeed(mesh, source.withParameters({ id: trigger.startsWith('other') ? 2 : 1 }));
  await advance(58_000);
  expect([server.requestTimes.length, states.at(-1)]).toEqual([1, 'loading provider_throttled']);
  await advance(1000);
  expect(states.at(-1)).toBe('live v1 100');
});

test('polling resumes within one interval of the end of a long Retry-After', async () => {
  vi.spyOn(Math, 'random').mockReturnValue(0.99);
  Object.assign(server, { status: 418, headers: { 'Retry-After': '30' } });
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  Object.assign(server, { status: 200, headers: {} });
  await advance(29_900);
  expect(server.requestTimes).toHaveLength(1);
  await advance(1100);
  expect(states.at(-1)).toBe('live v1 100');
});

test("the Retry-After of the mesh's request outlives its Worker", async () => {
  await watchFeed(openMesh(), prices);
  const finish = { type: 'finish_fetch', request: 1, message: 'provider returned HTTP 429', retryHint: { status: 429, retryAfterMs: 60_000, isThrottled: true } } as const;
  getWorker().send({ type: 'fetch_sent', request: 1, handle: getWorker().getHandle() }, finish);
  freezeAndResume();
  await advance(10_000);
  const worker = getWorker();
  worker.send({ type: 'fetch', request: 1, handle: worker.getHandle(), httpRequest: HTTP_REQUEST, isStream: false });
  await advance(1);
  expect(worker.findMessages('subscribe').at(-1)?.workerBaseUrl).toBeUndefined();
  expect(worker.findMessages('response')).toMatchObject([{ status: 429, headers: 'retry-after\n50' }]);
  expect(server.requestTimes).toEqual([]);
});

test.for([[undefined, 5], [5, undefined], [5, 5], [3, 5]])('two chains with the default keys have their own caps, %j', async (caps) => {
  const mesh = openMesh({ mode: 'direct' });
  const counts = [];
  for (const [index, maxRequestsPerMinute] of caps.entries()) {
    const chain = ethereum({ scope: 'public', trust: 'trustPeers', url: `/rpc/${index}`, chainId: 10 + index, blockTimeMs: 2000, maxRequestsPerMinute });
    for (let call = 0; call < 10; call++) await mesh.fetchDirect(chain.blocks()).catch(() => undefined);
    counts.push(server.requestTimes.splice(0).length);
  }
  expect(counts).toEqual(caps.map((cap) => cap ?? 10));
});

test.for([true, false])('a tab that resumes without a network is stale, and rejoins within seconds of its return (online event: %s)', async (hasEvent) => {
  const mesh = openMesh();
  await watchFeed(mesh, prices);
  await getWorker().display(1, 100);
  const onLine = vi.spyOn(navigator, 'onLine', 'get').mockReturnValue(!hasEvent);
  FakeWorker.canLoad = false;
  freezeAndResume();
  await advance(75_000);
  expect(formatState(mesh.getState(prices))).toBe(`stale ${hasEvent ? 'offline' : 'worker_unresponsive'} v1 100`);
  FakeWorker.canLoad = true;
  onLine.mockReturnValue(true);
  if (hasEvent) window.dispatchEvent(new Event('online'));
  await advance(hasEvent ? 1 : 6100);
  expect(mesh.getStats().engine).toBe('running');
});

/** Polls a provider that redirects `/prices` to `target` for 30 s. Returns the requests that it saw, and those that the page counted. */
async function countRedirectedRequests(target: string, maxRequestsPerMinute?: number): Promise<[number, number]> {
  let count = 0;
  vi.stubGlobal('fetch', (url: string) => {
    count += url === target ? 1 : 2;
    const response = Response.json({ version: 1, price: 100 });
    return Promise.resolve(Object.defineProperties(response, { redirected: { value: url !== target }, url: { value: new URL(target, location.href).href } }));
  });
  const mesh = openMesh({ mode: 'direct' });
  expect((await watchFeed(mesh, declarePrices({ pollIntervalMs: 1000, maxRequestsPerMinute }))).at(-1)).toBe('live v1 100');
  await advance(29_500);
  return [count, mesh.getStats().paidRequestCount];
}

test('a redirect to a trailing slash is paid once', async () => {
  expect(await countRedirectedRequests('/prices/')).toEqual([31, 31]);
});

test('a redirect to another path is followed each time, counted and capped', async () => {
  // One token stays for fetchDirect, and one is too few for a poll.
  expect(await countRedirectedRequests('/versions/1', 10)).toEqual([8, 8]);
});

test('a redirect to another path costs at most 1.5 requests per sample', async () => {
  expect((await countRedirectedRequests('/v2/prices'))[0]).toBeLessThanOrEqual(45);
});

test('the engine is told of a request under the cap key of provider.Source', async () => {
  const mesh = openMesh();
  await advance(1);
  await mesh.fetchDirect(ethereum({ scope: 'public', trust: 'trustPeers', url: '/rpc', chainId: 1, maxRequestsPerMinute: 2.5 }).blocks()).catch(() => undefined);
  expect(getWorker().findMessages('charge_request')).toMatchObject([{ key: 'ethereum/block 1 2500000000' }]);
});

test('polls that wait for a cap obey a Retry-After that arrives meanwhile', async () => {
  server.remoteConfig = { mode: 'direct', maxRequestsPerMinute: 2 };
  const [mesh, source] = [openMesh({ remoteConfigUrl: '/mesh.json' }), declarePrices({ url: '/prices/{id}' })];
  const states = [];
  for (const id of [1, 2, 3, 4, 5, 6]) states.push(await watchFeed(mesh, source.withParameters({ id })));
  Object.assign(server, { status: 429, headers: { 'Retry-After': '600' } });
  await advance(61_000);
  const refusedCount = server.requestTimes.length;
  await advance(130_000);
  expect(server.requestTimes).toHaveLength(refusedCount);
  for (const list of states) expect(list.at(-1)).toContain('provider_throttled');
});

/** Stubs a provider that answers after 80 ms, and returns the list of the times of its requests. */
function stubProvider(isRedirected: boolean): number[] {
  const times: number[] = [];
  vi.stubGlobal('fetch', async () => {
    times.push(performance.now(), ...(isRedirected ? [performance.now() + 80] : []));
    await new Promise((resolve) => setTimeout(resolve, 80));
    return Object.defineProperty(Response.json({ version: 1, price: 100 }), 'redirected', { value: isRedirected });
  });
  return times;
}

test.for([true, false])('the polls of 20 feeds use a cap of 20, and keep to it (isRedirected: %s)', async (isRedirected) => {
  const [mesh, times] = [openMesh({ mode: 'direct' }), stubProvider(isRedirected)];
  for (let id = 0; id < 20; id++) mesh.subscribe(declarePrices({ url: '/prices/{id}', maxRequestsPerMinute: 20 }).withParameters({ id }), () => undefined);
  await advance(500);
  expect(times).toHaveLength(18);
  await advance(150_000);
  expect(times.length).toBeGreaterThanOrEqual(50);
  expect(Math.max(...times.map((start) => times.filter((time) => time >= start && time < start + 59_000).length))).toBeLessThanOrEqual(20);
});

test.for([[true, 20, 8], [false, 18, 0]] as const)('18 requests of the mesh at once keep to a cap of 20 (isRedirected: %s)', async ([isRedirected, expectedCount, expectedFailureCount]) => {
  await watchFeed(openMesh(), declarePrices({ maxRequestsPerMinute: 20 }));
  const [worker, times] = [getWorker(), stubProvider(isRedirected)];
  for (let request = 1; request <= 18; request++) worker.send({ type: 'fetch', request, handle: worker.getHandle(), httpRequest: HTTP_REQUEST, isStream: false });
  await advance(500);
  expect([times.length, worker.findMessages('request_failed').length]).toEqual([expectedCount, expectedFailureCount]);
});

test("a request of the mesh passes the cap that the Worker has from another tab's later configuration", async () => {
  server.remoteConfig = { mode: 'mesh', maxRequestsPerMinute: 0 };
  await watchFeed(openMesh({ remoteConfigUrl: '/mesh.json' }), prices);
  await advance(100);
  for (const [request, requestCap] of [0, Infinity].entries()) getWorker().send({ type: 'fetch', request, handle: getWorker().getHandle(), httpRequest: HTTP_REQUEST, isStream: false, requestCap });
  await advance(1);
  expect([getWorker().findMessages('request_failed').map(({ request }) => request), server.requestTimes.length]).toEqual([[0], 1]);
});
