// @vitest-environment happy-dom
// A service worker, or a source's fetch, answers the next user with a copy of the previous user's response.
import { beforeEach, expect, onTestFinished, test, vi } from 'vitest';
import type { Feed, HttpSourceOptions } from '../src/index.ts';
import { advance, declarePrices, getUtc, openMesh, watchFeed } from './page.ts';

const declareAccount = (options: Partial<HttpSourceOptions<number>> = {}): Feed<number> => declarePrices({ scope: 'private', url: '/account', response: undefined, ...options });
/** The balance of the user whose cookie the browser has. */
let balance: number;
let requestCount: number;

beforeEach(async () => {
  [balance, requestCount] = [1, 0];
  await advance(1000 - (getUtc() % 1000));
});

/** Answers each request through `respond`, as a service worker that stores nothing in Cache Storage. */
function installServiceWorker(type: ResponseType, respond: (url: string) => Response): void {
  Object.defineProperty(navigator, 'serviceWorker', { value: { controller: {} }, configurable: true });
  Object.defineProperty(navigator, 'locks', { value: { request: (_: string, __: object, run: () => unknown) => run() }, configurable: true });
  onTestFinished(() => ['serviceWorker', 'locks'].forEach((name) => Reflect.deleteProperty(navigator, name)));
  vi.stubGlobal('caches', { keys: () => Promise.resolve([]) });
  vi.stubGlobal('fetch', (url: string) => {
    requestCount++;
    return Promise.resolve(Object.defineProperties(respond(url), { type: { value: type }, url: { value: new URL(url.replace(/#.*/, ''), location.href).href } }));
  });
}

/** It ignores the query, and constructs its responses from a copy that it keeps for `lifetimeMs`. */
function installCopyingWorker(lifetimeMs: number): void {
  let copy = { balance, time: -Infinity };
  installServiceWorker('basic', () => {
    if (getUtc() - copy.time >= lifetimeMs) copy = { balance, time: getUtc() };
    return Response.json(copy.balance, { headers: { Date: new Date(copy.time).toUTCString() } });
  });
}

/** Returns the values that the second user is shown, who signs in just after the first one's response. */
async function listSecondUsersValues(declareFor: (user: string) => Feed<number>, isNewPage = false): Promise<number[]> {
  const mesh = openMesh({ mode: 'direct' });
  const unsubscribe = mesh.subscribe(declareFor('alice'), () => undefined);
  await advance(100);
  expect(mesh.getState(declareFor('alice')).data).toBe(1);
  unsubscribe();
  balance = 2;
  const values = new Set<number>();
  (isNewPage ? openMesh({ mode: 'direct' }) : mesh).subscribe(declareFor('bob'), ({ data }) => data !== undefined && values.add(data));
  await advance(10_000);
  return [...values];
}

const DECLARATIONS: Record<string, (user: string) => Feed<number>> = {
  'a cookie': () => declareAccount(),
  'an owner': (owner) => declareAccount({ owner }),
  'a header': (user) => declareAccount({ headers: { Authorization: user } }),
};

test.for(Object.keys(DECLARATIONS).flatMap((name) => [false, true].map((isNewPage) => ({ name, isNewPage }))))("a service worker's copy of the last seconds does not reach the next user: %j", async ({ name, isNewPage }) => {
  installCopyingWorker(2000);
  expect(await listSecondUsersValues(DECLARATIONS[name] as never, isNewPage)).toEqual([2]);
});

test.for([['an owner', 2], ['a cookie', 3]] as const)('behind a service worker that keeps no copy, two subscriptions in one second with %s cost %d requests', async ([name, expectedCount]) => {
  installCopyingWorker(0);
  await watchFeed(openMesh({ mode: 'direct' }), DECLARATIONS[name]?.('alice') as Feed<number>);
  const states = await watchFeed(openMesh({ mode: 'direct' }), DECLARATIONS[name]?.('alice') as Feed<number>);
  await advance(1200);
  expect([states.at(-1), requestCount]).toEqual([expect.stringMatching(/^live /), expectedCount]);
});

/** Its provider refuses the nonce. */
function installWorkerWithoutNonce(respond: () => Response): void {
  installServiceWorker('cors', (url) => (url.includes('?_fetchmesh') ? new Response('', { status: 400 }) : respond()));
}

/** Returns a `fetch` that passes on only its first request. */
function createCopyingFetch(): NonNullable<HttpSourceOptions<number>['fetch']> {
  let copy: number | undefined;
  return (_, init) => Promise.resolve(Response.json((copy ??= init.signal ? balance : 0)));
}

const declareRemote = (owner: string): Feed<number> => declareAccount({ owner, url: 'https://api.test/account' });

test.for([false, true])('a service worker that forces the HTTP cache, before a provider that refuses the nonce, gives the next owner no copy (new page: %s)', async (isNewPage) => {
  installWorkerWithoutNonce(() => Response.json(1));
  expect(await listSecondUsersValues(declareRemote, isNewPage)).toEqual([]);
});

test('a fetch function that constructs its response from a copy gives the next owner an error that names the remedy', async () => {
  const fetch = createCopyingFetch();
  expect(await listSecondUsersValues((owner) => declareAccount({ owner, fetch }))).toEqual([]);
  const result = openMesh({ mode: 'direct' }).fetchDirect(declareAccount({ owner: 'bob', fetch }));
  await Promise.all([expect(result).rejects.toThrow(/equals the previous owner's.*cacheBusting/), advance(1000)]);
  expect((await openMesh({ mode: 'direct' }).fetchDirect(declareAccount({ owner: 'alice', fetch }))).data).toBe(1);
});

test.for<[string, () => Response, number]>([
  ['another body', () => Response.json(balance), 2],
  ['the same body and no-store', () => Response.json(1, { headers: { 'Cache-Control': 'no-store' } }), 1],
])('without the nonce, the next owner gets a response with %s', async ([, respond, expected]) => {
  installWorkerWithoutNonce(respond);
  expect(await listSecondUsersValues(declareRemote)).toEqual([expected]);
});

test.for<[string, Partial<HttpSourceOptions<number>>]>([
  ['passes on the request', { fetch: (_, init) => Promise.resolve(Response.json({ ...init }.signal ? 1 : 0)) }],
  ['replaces the signal', { fetch: (_, init) => Promise.resolve(Response.json(Object.assign(init, { signal: null }).signal ?? 1)) }],
  ['is declared to keep no copy', { fetch: () => Promise.resolve(Response.json(1)), cacheBusting: false }],
])('two owners get equal bodies from a fetch function that %s', async ([, options]) => {
  expect(await listSecondUsersValues((owner) => declareAccount({ owner, ...options }))).toEqual([1]);
});

/** Returns a `fetch` that ignores `init`, and whose requests get a resource timing entry with `responseStatus` after `durationMs`. It does not wait for that. */
function createRecordedFetch(responseStatus: number | undefined, durationMs = 0, getName = (url: string): string => url): NonNullable<HttpSourceOptions<number>['fetch']> {
  const entries: Partial<PerformanceResourceTiming>[] = [];
  vi.stubGlobal('PerformanceObserver', class {
    observe = vi.fn();
    disconnect = vi.fn();
    takeRecords = (): unknown[] => entries;
  });
  return (url) => {
    entries.push({ name: getName(url), responseEnd: performance.now() + durationMs, ...(responseStatus !== undefined && { responseStatus }) });
    return Promise.resolve(Response.json(1));
  };
}

test('retest-5: two owners get equal bodies from a fetch function whose request the browser has recorded', async () => {
  const fetch = createRecordedFetch(200);
  expect(await listSecondUsersValues((owner) => declareAccount({ owner, fetch }))).toEqual([1]);
});

test.for<[string, Parameters<typeof createRecordedFetch>]>([
  ['has failed', [0]],
  ['was refused', [503]],
  ['ends after it has returned', [200, 50]],
  ['lacks the nonce', [200, 0, (url) => url.split('?')[0] as string]],
])('the next owner gets no equal body from a fetch function whose request %s', async ([, parameters]) => {
  const fetch = createRecordedFetch(...parameters);
  expect(await listSecondUsersValues((owner) => declareAccount({ owner, fetch }))).toEqual([]);
});

test.fails('equal-bodies: two owners get equal bodies from a fetch function whose request is recorded without a status', async () => {
  const fetch = createRecordedFetch(undefined);
  expect(await listSecondUsersValues((owner) => declareAccount({ owner, fetch }))).toEqual([1]);
});

test.fails('private-copy: without an owner, a fetch function that constructs its response from a copy gives the next user none', async () => {
  const fetch = createCopyingFetch();
  expect(await listSecondUsersValues(() => declareAccount({ fetch }))).toEqual([]);
});
