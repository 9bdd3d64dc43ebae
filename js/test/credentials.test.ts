// @vitest-environment happy-dom
import { act, cleanup, render, renderHook } from '@testing-library/react';
import { createElement, StrictMode, useMemo, useState, type ReactElement } from 'react';
import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { httpSource, type Feed, type FeedState, type HttpSourceOptions } from '../src/index.ts';
import { useFeed } from '../src/react.ts';
import { advance, getWorker, openMesh } from './page.ts';

type Options = Partial<HttpSourceOptions<string>>;

/** The user of each request. The response is that name. */
const requestUsers: string[] = [];
let cookie = '';

beforeEach(() => {
  requestUsers.length = 0;
  vi.stubGlobal('fetch', (url: string, { headers }: RequestInit) => {
    requestUsers.push(new Headers(headers).get('Authorization') ?? /alice|bob/.exec(url)?.[0] ?? cookie);
    return Promise.resolve(new Response(JSON.stringify(requestUsers.at(-1))));
  });
});
afterEach(cleanup);

const CREDENTIALS: Record<string, (user: string) => Options> = {
  header: (user) => ({ headers: { Authorization: user } }),
  secret: (token) => ({ url: '/me?token={token}', secrets: { token } }),
  'URL of an endpoint group': (user) => ({ url: `/${user}`, endpointGroup: 'accounts' }),
  fetch: (user) => ({ fetch: (url, init) => fetch(url, { ...init, headers: { Authorization: user } }) }),
};
const KINDS = Object.keys(CREDENTIALS);

function declareAccount(kind: string, user: string, options: Options = {}): Feed<string> {
  return httpSource<string>({ key: 'account', scope: 'private', url: '/me', pollIntervalMs: 1000, ...CREDENTIALS[kind]?.(user), ...options } as HttpSourceOptions<string>);
}

test.for([...KINDS, 'cookie'])('after a change of the %s, a new subscription of a private feed has neither the data nor the credentials of the previous one', async (kind) => {
  const mesh = openMesh({ mode: 'direct' });
  cookie = 'alice';
  const unsubscribe = mesh.subscribe(declareAccount(kind, 'alice'), () => undefined);
  await advance(1500);
  unsubscribe();
  [cookie, requestUsers.length] = ['bob', 0];
  const shown: unknown[] = [];
  mesh.subscribe(declareAccount(kind, 'bob'), ({ data }) => shown.push(data));
  await advance(2500);
  expect([shown, requestUsers]).toEqual([[undefined, 'bob'], ['bob', 'bob', 'bob']]);
});

test.for(KINDS)('concurrent subscriptions of a private feed that differ in the %s have their own data', async (kind) => {
  const mesh = openMesh({ mode: 'direct' });
  const feeds = ['alice', 'bob'].map((user) => declareAccount(kind, user));
  for (const feed of feeds) mesh.subscribe(feed, () => undefined);
  await advance(2500);
  expect(feeds.map((feed) => mesh.getState(feed))).toMatchObject([{ status: 'live', data: 'alice' }, { status: 'live', data: 'bob' }]);
});

test.for(KINDS.flatMap((kind) => [[kind, false], [kind, true]] as const))('a public feed stops using the %s of a listener that has left (overlapping: %s)', async ([kind, isOverlapping]) => {
  const mesh = openMesh({ mode: 'direct' });
  const subscribe = (user: string): (() => void) => mesh.subscribe(declareAccount(kind, user, { scope: 'public', trust: 'trustPeers' }), () => undefined);
  const unsubscribe = subscribe('alice');
  await advance(1500);
  if (!isOverlapping) unsubscribe();
  subscribe('bob');
  unsubscribe();
  requestUsers.length = 0;
  await advance(2500);
  expect(requestUsers).toEqual(['bob', 'bob', 'bob']);
});

test('the engine gets the headers of the remaining listener', async () => {
  const mesh = openMesh();
  const [unsubscribe] = ['alice', 'bob'].map((user) => mesh.subscribe(declareAccount('header', user, { scope: 'public', trust: 'trustPeers' }), () => undefined));
  await advance(1);
  unsubscribe?.();
  const messages = getWorker().received.flatMap((message) => (message.type === 'subscribe' ? /alice|bob/.exec(message.document)?.[0] : message.type === 'unsubscribe' ? message.type : []));
  expect(messages).toEqual(['alice', 'unsubscribe', 'bob']);
});

test.for(KINDS)('useFeed follows a change of the %s without a remount', async (kind) => {
  const mesh = openMesh({ mode: 'direct' });
  const rendered: unknown[] = [];
  const useAccount = (user: string): unknown => rendered.push(useFeed(mesh, useMemo(() => declareAccount(kind, user), [user])).data);
  const { rerender } = renderHook(useAccount, { initialProps: 'alice', wrapper: StrictMode });
  await act(() => advance(1500));
  expect([rendered.at(-1), requestUsers]).toEqual(['alice', ['alice', 'alice']]);
  rendered.length = 0;
  rerender('bob');
  await act(() => advance(1500));
  expect([...new Set(rendered)]).toEqual([undefined, 'bob']);
});

test("a public feed is never requested with the next feed's inline fetch", async () => {
  const mesh = openMesh({ mode: 'direct' });
  const requests = new Set<string>();
  function usePrice(currency: string): unknown {
    const fetch = (url: string): Promise<Response> => Promise.resolve(Response.json(requests.add(`${url.split('?')[0]} ${currency}`).size));
    return useFeed(mesh, declareAccount('cookie', '', { key: currency, url: `/${currency}`, scope: 'public', trust: 'trustPeers', fetch }));
  }
  const { rerender } = renderHook(usePrice, { initialProps: 'usd' });
  await act(() => advance(1500));
  rerender('eur');
  await act(() => advance(1500));
  expect([...requests]).toEqual(['/usd usd', '/eur eur']);
});

test('a component that is remounted for another cookie never renders the previous data', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const account = declareAccount('cookie', '');
  const rendered = new Set<string>();
  function Account({ user }: { user: string }): null {
    rendered.add(`${user} ${useFeed(mesh, account).data}`);
    return null;
  }
  const logIn = (user: string): ReactElement => createElement(Account, { key: (cookie = user), user });
  const { rerender } = render(logIn('alice'));
  await act(() => advance(1500));
  rerender(logIn('bob'));
  await act(() => advance(1500));
  expect([...rendered]).toEqual(['alice undefined', 'alice alice', 'bob undefined', 'bob bob']);
});

const RENDER_OPTIONS: Record<string, (user: string) => Options> = {
  'fetch function': (user) => CREDENTIALS['fetch']?.(user) ?? {},
  'request id': (user) => ({ headers: { Authorization: user, 'Request-Id': String(Math.random()) } }),
  timestamp: (user) => ({ headers: { Authorization: user, Timestamp: String(Date.now()) } }),
  token: (user) => ({ headers: { Authorization: `${user} ${Math.random()}` } }),
};
const RENDER_CASES = Object.keys(RENDER_OPTIONS).flatMap((kind) => [[kind, false], [kind, true]] as const);

/** Renders a hook for 5 s per user, with a provider that answers in 250 ms. Returns its last state, the number of requests, and each user with the data rendered for them. */
async function renderRepeatedly(scope: 'public' | 'private', kind: string, isBuiltInParent: boolean): Promise<[FeedState<string>, number, string[]]> {
  const mesh = openMesh({ mode: 'direct' });
  const respond = vi.fn((_: string, { headers }: RequestInit) => new Promise((resolve) => setTimeout(resolve, 250, Response.json(new Headers(headers).get('Authorization')?.split(' ')[0]))));
  vi.stubGlobal('fetch', respond);
  const buildFeed = (user: string): Feed<string> => declareAccount('cookie', '', { scope, trust: 'trustPeers', ...RENDER_OPTIONS[kind]?.(user) });
  const buildProps = (user: string): { user: string; feed: Feed<string> | undefined } => ({ user, feed: isBuiltInParent ? buildFeed(user) : undefined });
  const rendered = new Set<string>();
  function useAccount({ user, feed }: ReturnType<typeof buildProps>): FeedState<string> {
    const state = useFeed(mesh, feed ?? buildFeed(user));
    rendered.add(`${user} ${state.data}`);
    return state;
  }
  const { result, rerender } = renderHook(useAccount, { initialProps: buildProps('alice'), wrapper: StrictMode });
  for (let step = 0; step < 100; step++) {
    await act(() => advance(100));
    if (isBuiltInParent || step === 50) rerender(buildProps(step < 50 ? 'alice' : 'bob'));
  }
  return [result.current, respond.mock.calls.length, [...rendered]];
}

test.for(RENDER_CASES)('a public feed with a new %s in every render loads, at about its poll interval (built in the parent: %s)', async ([kind, isBuiltInParent]) => {
  const [{ status }, requestCount] = await renderRepeatedly('public', kind, isBuiltInParent);
  expect(status).toBe('live');
  expect(requestCount).toBeLessThanOrEqual(12);
});

test.for(RENDER_CASES)("a private feed with a new %s in every render names that error, stops its requests and shows no other user's data (built in the parent: %s)", async ([kind, isBuiltInParent]) => {
  const [state, requestCount, rendered] = await renderRepeatedly('private', kind, isBuiltInParent);
  expect(state).toMatchObject({ status: 'error', error: { message: expect.stringContaining('useMemo') } });
  expect(requestCount).toBeLessThanOrEqual(5);
  expect(rendered).toEqual(['alice undefined', 'bob undefined']);
});

test('a private feed loads after many quick changes of user', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const { result, rerender } = renderHook((user: string) => useFeed(mesh, declareAccount('header', user)), { initialProps: 'alice' });
  for (const user of ['bob', 'alice', 'bob', 'alice', 'bob', 'alice', 'bob']) rerender(user);
  await act(() => advance(1100));
  expect(result.current).toMatchObject({ status: 'live', data: 'bob' });
  for (const user of ['alice', 'bob', 'alice', 'bob', 'alice', 'bob', 'alice']) {
    rerender(user);
    expect(result.current).toEqual({ status: 'loading' });
    await act(() => advance(100));
    expect(result.current.data).toBe(user);
  }
});

test.for(['header', 'fetch'])('tokens in the %s that change with the state of the feed do not hide a later change of user', async (kind) => {
  const mesh = openMesh({ mode: 'direct' });
  let token = 'alice';
  vi.stubGlobal('fetch', (_: string, init: RequestInit) => Promise.resolve(Response.json(`${new Headers(init.headers).get('Authorization')} at ${Date.now()}`)));
  const { result, rerender } = renderHook(() => useFeed(mesh, useMemo(() => declareAccount(kind, token), [token])).data);
  for (const refreshed of ['alice 2', 'alice 3', 'alice 4']) {
    await act(() => advance(100));
    token = refreshed;
    await act(() => advance(10_000));
  }
  token = 'bob';
  rerender();
  expect(result.current).toBeUndefined();
  await act(() => advance(100));
  expect(result.current).toMatch(/^bob /);
});

test('a token that is derived during the render, one pass after the feed id, is used', async () => {
  const mesh = openMesh({ mode: 'direct' });
  function useAccount(user: string): unknown {
    const [token, setToken] = useState(user);
    if (token !== user) setToken(user);
    return useFeed(mesh, declareAccount('header', token, { key: user })).data;
  }
  const { result, rerender } = renderHook(useAccount, { initialProps: 'alice' });
  await act(() => advance(500));
  rerender('bob');
  await act(() => advance(500));
  expect([result.current, requestUsers]).toEqual(['bob', ['alice', 'bob']]);
});

test("one user's Retry-After does not stop the next user, whose token is in fetch", async () => {
  const mesh = openMesh({ mode: 'direct' });
  const throttled = declareAccount('cookie', '', { fetch: () => Promise.resolve(new Response('', { status: 429, headers: { 'Retry-After': '600' } })) });
  const unsubscribe = mesh.subscribe(throttled, () => undefined);
  await advance(100);
  unsubscribe();
  const feeds = [declareAccount('fetch', 'bob'), throttled];
  for (const feed of feeds) mesh.subscribe(feed, () => undefined);
  await advance(100);
  expect(feeds.map((feed) => mesh.getState(feed))).toMatchObject([{ status: 'live', data: 'bob' }, { staleReason: 'provider_throttled' }]);
});

test("the next owner's feed loads at once although its version is below the previous owner's", async () => {
  const mesh = openMesh({ mode: 'direct' });
  let version = 10;
  const declare = (user: string): Feed<string> => declareAccount('cookie', '', { owner: user, response: { version: 'version', content: 'user' }, fetch: () => Promise.resolve(Response.json({ version, user })) });
  const unsubscribe = mesh.subscribe(declare('alice'), () => undefined);
  await advance(100);
  unsubscribe();
  const feed = declare('bob');
  version = 8;
  mesh.subscribe(feed, () => undefined);
  await advance(100);
  expect(mesh.getState(feed)).toMatchObject({ status: 'live', data: 'bob', epoch: 0 });
});

test("polls keep the first listener's parse after it has left", async () => {
  const mesh = openMesh({ mode: 'direct' });
  const declare = (suffix: string): Feed<string> => declareAccount('cookie', '', { scope: 'public', trust: 'trustPeers', parse: (user) => `${String(user)} ${suffix}` });
  const unsubscribe = mesh.subscribe(declare('first'), () => undefined);
  mesh.subscribe(declare('second'), () => undefined);
  unsubscribe();
  cookie = 'alice';
  await advance(100);
  expect(mesh.getState(declare('second')).data).toBe('alice first');
});

test.for([
  ['constant', false, {}],
  ['advancing', true, {}],
  ['constant, with an equal publish time', false, { publishedAt: 'createdAt' }],
] as const)("the next owner's feed loads at once although its asOf is an hour earlier (%s)", async ([, isAdvancing, mapping]) => {
  const [mesh, startTime] = [openMesh({ mode: 'direct' }), Date.now()];
  const declare = (user: string, getTime: () => number): Feed<string> =>
    declareAccount('cookie', '', { owner: user, response: { content: 'user', asOf: 'time', ...mapping }, fetch: () => Promise.resolve(Response.json({ user, time: getTime(), createdAt: startTime - 7_200_000 })) });
  const unsubscribe = mesh.subscribe(declare('alice', Date.now), () => undefined);
  await advance(100);
  unsubscribe();
  const feed = declare('bob', () => (isAdvancing ? Date.now() : startTime) - 3_600_000);
  mesh.subscribe(feed, () => undefined);
  await advance(100);
  expect(mesh.getState(feed)).toMatchObject({ data: 'bob', epoch: 0 });
});

test.for([
  ['Retry-After', 1000, { status: 429, headers: { 'Retry-After': '600' } }, 1],
  ['Retry-After of a refusal', 1000, { status: 403, headers: { 'Retry-After': '600' } }, 1],
  ['pollIntervalMs', 60_000, {}, 2],
  ['backoff', 50_000, { status: 503 }, 2],
] as const)('a public feed with a new header in every render keeps its %s', async ([, pollIntervalMs, init, expectedCount]) => {
  const mesh = openMesh({ mode: 'direct' });
  const fetch = vi.fn(() => Promise.resolve(Response.json('price', init)));
  const { rerender } = renderHook((id: number) => useFeed(mesh, declareAccount('header', String(id), { scope: 'public', trust: 'trustPeers', pollIntervalMs, fetch })), { initialProps: 0 });
  for (let id = 1; id <= 80; id++) {
    await act(() => advance(1000));
    rerender(id);
  }
  expect(fetch).toHaveBeenCalledTimes(expectedCount);
});

test.for([1, 1.5, 2])('a feed with a new header in every render keeps its position in the queue of a cap of %d', async (maxRequestsPerMinute) => {
  const mesh = openMesh({ mode: 'direct' });
  const urls: string[] = [];
  const fetch = (url: string): Promise<Response> => (urls.push(url), Promise.resolve(Response.json('price')));
  const declarePrice = (path: string, id: number): Feed<unknown> =>
    declareAccount('header', String(id), { scope: 'public', trust: 'trustPeers', url: `https://provider.test/${path}`, maxRequestsPerMinute, fetch });
  for (const path of ['first', 'second']) mesh.subscribe(declarePrice(path, 0), () => {});
  const { rerender } = renderHook((id: number) => useFeed(mesh, declarePrice('computed', id)), { initialProps: 0 });
  for (let id = 1; id <= 370; id++) {
    await act(() => advance(1000));
    rerender(id);
  }
  expect(urls.filter((url) => url.includes('/computed?')).length).toBeGreaterThanOrEqual(Math.floor(urls.length / 3));
  expect(urls.length).toBeGreaterThanOrEqual(6);
});

test('a public feed whose header was refused polls at once with a new one', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const fetch = (_: string, { headers }: RequestInit): Promise<Response> => Promise.resolve(Response.json('price', { status: new Headers(headers).get('Authorization') === 'valid' ? 200 : 401 }));
  const { result, rerender } = renderHook((key: string) => useFeed(mesh, declareAccount('header', key, { scope: 'public', trust: 'trustPeers', pollIntervalMs: 60_000, fetch })), { initialProps: 'expired' });
  await act(() => advance(1000));
  rerender('valid');
  await act(() => advance(100));
  expect(result.current.status).toBe('live');
});

// 0.2.0 loaded all but the last of these. journal/fixes/web-1-* has the reason for the regression.
test.fails.for([
  ['fetch function', true],
  ['request id', false],
  ['timestamp', false],
  ['request id', true],
] as const)('page-2: a private feed with a new %s in every render loads (built in the parent: %s)', async ([kind, isBuiltInParent]) => {
  const [{ status }, requestCount] = await renderRepeatedly('private', kind, isBuiltInParent);
  expect(status).toBe('live');
  expect(requestCount).toBeLessThanOrEqual(16);
});

test.for([
  ['live', []],
  ['provider_rejected', ['unsubscribe']],
] as const)('a feed of the mesh that is %s gets new headers with the messages %j and subscribe', async ([status, expectedTypes]) => {
  const declareFeed = (user: string): Feed<string> => httpSource<string>({ key: 'prices', scope: 'public', trust: 'trustPeers', url: '/prices', headers: { Authorization: user } });
  const mesh = openMesh({ mode: 'mesh' });
  const unsubscribe = mesh.subscribe(declareFeed('alice'), () => undefined);
  await advance(100);
  const worker = getWorker();
  const handle = worker.getHandle();
  await worker.display(1, 'price');
  worker.send({ type: 'freshness', handle, status, leaseMs: 5000, sentAtWallMs: Date.now() });
  const previousCount = worker.received.length;
  unsubscribe();
  mesh.subscribe(declareFeed('bob'), () => undefined);
  await advance(100);
  expect(worker.received.slice(previousCount).flatMap(({ type }) => (type.endsWith('subscribe') ? type : []))).toEqual([...expectedTypes, 'subscribe']);
  expect(worker.findMessages('subscribe').at(-1)?.document).toContain('bob');
  expect(worker.getHandle() === handle).toBe(status === 'live');
});

test('a feed of the mesh restarts if a request with its previous token is open', async () => {
  const declareFeed = (user: string): Feed<string> => httpSource<string>({ key: 'prices', scope: 'public', trust: 'trustPeers', url: '/prices', headers: { Authorization: user } });
  const mesh = openMesh({ mode: 'mesh' });
  const unsubscribe = mesh.subscribe(declareFeed('alice'), () => undefined);
  await advance(100);
  const worker = getWorker();
  const handle = worker.getHandle();
  await worker.display(1, 'price');
  unsubscribe();
  mesh.subscribe(declareFeed('bob'), () => undefined);
  await advance(100);
  worker.send({ type: 'request_outdated', handle });
  expect(worker.findMessages('unsubscribe')).toEqual([{ type: 'unsubscribe', handle }]);
  expect(worker.getHandle()).not.toBe(handle);
  expect(worker.findMessages('subscribe').at(-1)?.document).toContain('bob');
});
