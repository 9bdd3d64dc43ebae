// @vitest-environment happy-dom
import { expect, test, vi } from 'vitest';
import type { PublishDelay, Source } from '../src/index.ts';
import { ReferenceClock } from '../src/reference-clock.ts';
import { advance, declarePrices, events, FakeWorker, formatState, getUtc, getWorker, openMesh, origin, runTasks, server, setDeviceClockError, watchFeed } from './page.ts';

const prices = declarePrices();

test('a feed turns stale when its lease ends, although the Worker hangs', async () => {
  const states = await watchFeed(openMesh(), prices);
  await getWorker().display(3, 100, { leaseMs: 1500 });
  getWorker().isHung = true;
  await advance(1499);
  expect(states).toEqual(['loading', 'live v3 100']);
  await advance(1);
  expect(states.at(-1)).toBe('stale expired v3 100');
  await advance(3000);
  expect(states.at(-1)).toBe('stale worker_unresponsive v3 100');
});

test('a hung Worker is replaced, and the new one starts from the last record', async () => {
  const states = await watchFeed(openMesh(), prices);
  const hung = getWorker();
  await hung.display(3, 100);
  hung.isHung = true;
  await advance(17_000);
  expect(hung.isTerminated).toBe(true);
  expect(new TextDecoder().decode(getWorker().findMessages('subscribe')[0]?.restored)).toBe('100');
  await getWorker().display(9, 101);
  expect(states.at(-1)).toBe('live v9 101');
});

test('sleep, which advances only the wall clock, ends a lease', async () => {
  const mesh = openMesh();
  const states = await watchFeed(mesh, prices);
  await getWorker().display(3, 100);
  vi.setSystemTime(Date.now() + 60_000);
  await advance(250);
  expect(states.at(-1)).toBe('stale expired v3 100');
});

test('getState reads the clocks before any timer runs', async () => {
  const mesh = openMesh();
  await watchFeed(mesh, prices);
  await getWorker().display(3, 100);
  vi.setSystemTime(Date.now() + 60_000);
  expect(formatState(mesh.getState(prices))).toBe('stale expired v3 100');
});

test('a wall clock that is set back does not extend a lease', async () => {
  const states = await watchFeed(openMesh(), prices);
  await getWorker().display(3, 100);
  vi.setSystemTime(Date.now() - 3_600_000);
  await advance(5000);
  expect(states.at(-1)).toBe('stale expired v3 100');
});

test('a lease that waited in the queue of a paused page is not live', async () => {
  const states = await watchFeed(openMesh(), prices);
  await getWorker().display(3, 100, { sentAtWallMs: Date.now() - 20_000 });
  expect(states).toEqual(['loading', 'stale expired v3 100']);
});

test.for([
  [window, 'pagehide', 'pageshow'],
  [document, 'freeze', 'resume'],
] as const)('a suspended page is stale at once, has no Worker, and rejoins (%#)', async ([target, suspendEvent, resumeEvent]) => {
  const states = await watchFeed(openMesh(), prices);
  await getWorker().display(3, 100);
  target.dispatchEvent(new Event(suspendEvent));
  expect(states.at(-1)).toBe('stale suspended v3 100');
  expect(getWorker().isTerminated).toBe(true);

  target.dispatchEvent(new Event(resumeEvent));
  await advance(1);
  expect(FakeWorker.instances).toHaveLength(2);
  expect(states.at(-1)).toBe('stale unconfirmed v3 100');
  await getWorker().display(3, 100);
  expect(states.at(-1)).toBe('live v3 100');
});

test('close leaves listeners with a stale state', async () => {
  const mesh = openMesh();
  const states = await watchFeed(mesh, prices);
  await getWorker().display(3, 100);
  mesh.close();
  expect(states.at(-1)).toBe('stale suspended v3 100');
  expect(getWorker().findMessages('close')).toHaveLength(1);
  expect(() => mesh.subscribe(prices, () => undefined)).toThrow('the mesh is closed');
});

test('the lease of invalid content does not keep the previous value live', async () => {
  const states = await watchFeed(openMesh(), declarePrices({ validate: (price) => price > 0 }));
  await getWorker().display(3, 100, { leaseMs: 1000 });
  await getWorker().display(4, -1);
  await advance(1000);
  expect(states).toEqual(['loading', 'live v3 100', 'stale invalid_content v3 100']);
  expect(events.filter(({ type }) => type === 'error')).toHaveLength(1);
});

const reject = (): Promise<never> => Promise.reject(new Error('invalid'));

test.for<[string, object, boolean]>([
  ['validate resolves to true', { validate: () => Promise.resolve(true) }, true],
  ['validate gets the result of an asynchronous parse', { parse: (price: number) => Promise.resolve(price), validate: (price: number) => price === 100 }, true],
  ['validate resolves to false', { validate: () => Promise.resolve(false) }, false],
  ['validate rejects', { validate: reject }, false],
  ['validate returns an object', { validate: () => ({ success: false }) }, false],
  ['validate returns nothing', { validate: () => undefined }, false],
  ['decode rejects', { decode: reject, parse: () => 1 }, false],
  ['parse rejects', { parse: reject, validate: () => true }, false],
  ['verify resolves to false', { trust: { verify: () => Promise.resolve(false) } }, false],
  ['verify returns a string', { trust: { verify: () => 'false' } }, false],
])('%s', async ([, options, isShown]) => {
  const feed = declarePrices(options);
  const polled = await watchFeed(openMesh({ mode: 'direct', namespace: 'polled' }), feed);
  const shared = await watchFeed(openMesh(), feed);
  await getWorker().display(1, 100);
  expect([polled.at(-1), shared.at(-1)]).toEqual(isShown ? ['live v1 100', 'live v1 100'] : ['loading provider_failed', 'loading invalid_content']);
});

test('a validate that never settles fails one poll, and polling goes on', async () => {
  const validate = vi.fn(() => Promise.resolve(true)).mockReturnValueOnce(new Promise(() => undefined));
  const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ validate }));
  await advance(22_000);
  expect(states).toEqual(['loading', 'loading provider_failed', 'live v1 100']);
});

test('invalid content that this tab fetched is not passed to the core', async () => {
  await watchFeed(openMesh(), declarePrices({ validate: (price) => price > 0 }));
  const worker = getWorker();
  const httpRequest = { method: 'GET', url: '/prices', headers: [], body: undefined };
  worker.send({ type: 'fetch', request: 1, handle: worker.getHandle(), httpRequest, isStream: false });
  await runTasks();
  expect(worker.findMessages('response')).toHaveLength(1);
  worker.send({ type: 'check_content', request: 1, content: new TextEncoder().encode('-1') });
  await runTasks();
  expect(worker.received.at(-1)).toEqual({ type: 'request_failed', request: 1, message: 'validate rejected the content' });
});

test('the Worker sends requests only for a source without a fetch function or a cap', async () => {
  const mesh = openMesh();
  for (const options of [{ key: 'plain' }, { key: 'custom', fetch }, { key: 'capped', maxRequestsPerMinute: 10 }]) await watchFeed(mesh, declarePrices(options));
  expect(getWorker().findMessages('subscribe').map(({ workerBaseUrl }) => workerBaseUrl)).toEqual([document.baseURI, undefined, undefined]);
});

test('a request that the Worker sent is counted, checked and reported', async () => {
  const mesh = openMesh();
  await watchFeed(mesh, declarePrices({ validate: (price) => price > 0 }));
  const worker = getWorker();
  worker.send({ type: 'fetch_sent', request: 1, handle: worker.getHandle() }, { type: 'check_content', request: 1, content: new TextEncoder().encode('-1') });
  await runTasks();
  expect(worker.received.at(-1)).toEqual({ type: 'request_failed', request: 1, message: 'validate rejected the content' });
  worker.send({ type: 'finish_fetch', request: 1, message: 'validate rejected the content', durationMs: 42 });
  expect(events.at(-1)).toMatchObject({ type: 'request', mode: 'mesh', durationMs: 42, error: new Error('validate rejected the content') });
  expect([mesh.getStats().paidRequestCount, server.requestTimes]).toEqual([1, []]);
});

test('polling slower than the freshness bound shows stale between polls', async () => {
  const feed = declarePrices({ timing: { mode: 'declared', periodMs: 2000 }, pollIntervalMs: 8000 });
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  server.version = 5;
  await advance(8000);
  expect(states).toEqual(['loading', 'live v1 100', 'stale expired v1 100', 'live v5 100']);
});

test('a sampled source stays live between samples that are under 5 s apart', async () => {
  const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ pollIntervalMs: 4000 }));
  await advance(41_000);
  expect(states).toEqual(['loading', 'live v1 100']);
  expect(server.requestTimes).toHaveLength(11);
});

test('a sampled source is stale from 5 s after each sample', async () => {
  const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ pollIntervalMs: 20_000 }));
  await advance(5000);
  expect(states).toEqual(['loading', 'live v1 100', 'stale expired v1 100']);
  await advance(36_000);
  expect(states.slice(3)).toEqual(['live v1 100', 'stale expired v1 100', 'live v1 100']);
  expect(server.requestTimes).toHaveLength(3);
});

/** Declares a feed whose responses have the state of `getLagMs()` ago, with that time as `asOf`. */
function declareTimedFeed(getLagMs: () => number, timing?: PublishDelay): Source<number> {
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ version: getUtc() - getLagMs(), price: 100, time: getUtc() - getLagMs() }));
  return declarePrices({ fetch, pollIntervalMs: 2000, timing, response: { content: 'price', version: 'version', asOf: 'time' } });
}

const listStatuses = (states: string[]): string[] => [...new Set(states.map((state) => state.split(' ')[0] ?? ''))];

test.for([
  [600_000, 0, 'live'],
  [-600_000, 0, 'live'],
  [0, 600_000, 'stale'],
  [0, 30_000, 'stale'],
  [-30_000, 30_000, 'stale'],
  [0, -3000, 'stale'],
] as const)('on a device that is %d ms fast, a provider without Date that has always been %d ms behind is %s', async ([deviceErrorMs, lagMs, expectedStatus]) => {
  setDeviceClockError(deviceErrorMs);
  const states = await watchFeed(openMesh({ mode: 'direct' }), declareTimedFeed(() => lagMs));
  await advance(30_000);
  expect(listStatuses(states)).toEqual(['loading', expectedStatus]);
});

test.for([
  [4000, ['loading', 'live']],
  [0, ['loading', 'live', 'stale']],
] as const)('a provider that publishes 4 s after its timestamps and declares %d ms has the statuses %j', async ([publishDelayMs, expectedStatuses]) => {
  const states = await watchFeed(openMesh({ mode: 'direct' }), declareTimedFeed(() => 4000, { publishDelayMs }));
  await advance(30_000);
  expect(listStatuses(states).sort()).toEqual([...expectedStatuses].sort());
});

test('without a reference clock only feeds with timestamps are stale, an event says why, and its return needs no poll', async () => {
  origin.isReachable = false;
  const mesh = openMesh({ mode: 'direct' });
  expect(await watchFeed(mesh, declarePrices({ key: 'untimed' }))).toEqual(['loading', 'live v1 100']);
  expect(events.filter(({ type }) => type === 'error')).toEqual([]);
  const states = await watchFeed(mesh, declareTimedFeed(() => 0));
  await advance(10_000);
  expect(listStatuses(states)).toEqual(['loading', 'stale']);
  expect(events.filter(({ type }) => type === 'error')).toMatchObject([{ error: { message: expect.stringContaining('the reference clock') } }]);
  origin.isReachable = true;
  window.dispatchEvent(new Event('online'));
  await runTasks();
  expect(states.at(-1)).toMatch(/^live /);
});

test('a first value waits for an origin that is slower than the provider, and is not stale first', async () => {
  vi.spyOn(ReferenceClock.prototype, 'requestHeaders').mockImplementation(async () => {
    await new Promise((resolve) => setTimeout(resolve, 300));
    return { type: 'basic', headers: new Headers({ Date: new Date(getUtc()).toUTCString() }) };
  });
  const states = await watchFeed(openMesh({ mode: 'direct' }), declareTimedFeed(() => 0));
  await advance(300);
  expect(listStatuses(states)).toEqual(['loading', 'live']);
});

test.for([2000, 3000, 7000, 10_000, 12_000].flatMap((periodMs) => [0.1, 0.45, 0.9].map((phase) => ({ periodMs, phase }))))(
  'polling keeps a punctual feed live (period $periodMs ms, phase $phase)',
  async ({ periodMs, phase }) => {
    const startTime = Date.now() - phase * periodMs;
    const fetch = async (): Promise<Response> => {
      const version = 1 + Math.floor((Date.now() + 100 - startTime) / periodMs);
      await new Promise((resolve) => setTimeout(resolve, 200));
      return Response.json({ version, price: 1 });
    };
    const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ fetch, timing: { mode: 'declared', periodMs } }));
    await advance(90_000);
    expect(states.filter((state) => !state.startsWith('live'))).toEqual(['loading']);
  },
);

test('a lagging replica does not renew a lease', async () => {
  server.version = 5;
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  server.version = 4;
  await advance(9000);
  expect(states).toEqual(['loading', 'live v5 100', 'stale expired v5 100']);
});

test.for([
  ['a sleep', 0, 0, 0, 'live'],
  ['a sleep during which a lag began', 0, 0, 25_000, 'stale'],
  ['a sleep of a fast device', 20_000, 20_000, 0, 'live'],
  ['the correction of a slow device', -25_000, 0, 0, 'live'],
  ['a wrong step of the wall clock', 0, 25_000, 0, 'live'],
] as const)('the status for 6 minutes after %s', async ([, errorBeforeMs, errorAfterMs, lagAfterMs, expectedStatus]) => {
  let lagMs = 0;
  setDeviceClockError(errorBeforeMs);
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareTimedFeed(() => lagMs)];
  const states = await watchFeed(mesh, feed);
  await advance(11_000);
  [lagMs, origin.deviceErrorMs] = [lagAfterMs, errorAfterMs];
  vi.setSystemTime(Date.now() + 25_000);
  await advance(5000);
  const startIndex = states.length;
  await advance(360_000);
  expect(listStatuses(states.slice(startIndex))).toEqual([expectedStatus]);
  // A tab that opens now has seen no punctual response.
  expect(listStatuses(await watchFeed(openMesh({ mode: 'direct' }), feed))).toEqual(['loading', expectedStatus]);
});
