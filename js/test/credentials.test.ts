// @vitest-environment happy-dom
import { act, cleanup, render, renderHook } from '@testing-library/react';
import { createElement, StrictMode, useMemo, type ReactElement } from 'react';
import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { httpSource, type Feed, type HttpSourceOptions } from '../src/index.ts';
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

test('useFeed keeps one subscription for a fetch function that each render creates, and calls the latest', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const { result, rerender } = renderHook((user: string) => useFeed(mesh, declareAccount('fetch', user)), { initialProps: 'alice', wrapper: StrictMode });
  await act(() => advance(1500));
  rerender('bob');
  await act(() => advance(1000));
  expect([result.current.data, requestUsers]).toEqual(['bob', ['alice', 'alice', 'bob']]);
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

const RENDER_OPTIONS: Record<string, () => Options> = {
  'fetch function': () => ({ fetch: (url, init) => fetch(url, init) }),
  'request id': () => ({ headers: { 'Request-Id': String(Math.random()) } }),
  timestamp: () => ({ headers: { Timestamp: String(Date.now()) } }),
  signature: () => ({ headers: { 'Api-Key': 'alice', Signature: String(Math.random()), Timestamp: String(Math.floor(Date.now() / 1000)) } }),
  authorization: () => ({ headers: { Authorization: String(Math.random()) } }),
};

/** Renders a hook for 10 s, with a provider that answers in 250 ms, and returns its last status and the number of requests. */
async function renderRepeatedly(scope: 'public' | 'private', kind: string, isBuiltInParent: boolean): Promise<[string, number]> {
  const mesh = openMesh({ mode: 'direct' });
  const respond = vi.fn(() => new Promise((resolve) => setTimeout(resolve, 250, Response.json('value'))));
  vi.stubGlobal('fetch', respond);
  const buildFeed = (): Feed<string> => declareAccount('cookie', '', { scope, trust: 'trustPeers', ...RENDER_OPTIONS[kind]?.() });
  const { result, rerender } = renderHook((feed?: Feed<string>) => useFeed(mesh, feed ?? buildFeed()), { initialProps: isBuiltInParent ? buildFeed() : undefined });
  for (let step = 0; step < 100; step++) {
    await act(() => advance(100));
    if (isBuiltInParent || kind === 'authorization') rerender(isBuiltInParent ? buildFeed() : undefined);
  }
  return [result.current.status, respond.mock.calls.length];
}

test.for([
  ['public', 'fetch function', true],
  ['private', 'fetch function', true],
  ['public', 'request id', true],
  ['private', 'request id', false],
  ['private', 'request id', true],
  ['private', 'timestamp', true],
  ['private', 'signature', true],
  ['private', 'timestamp', false],
] as const)('a %s feed with a new %s in every render loads, at about its poll interval (built in the parent: %s)', async ([scope, kind, isBuiltInParent]) => {
  const [status, requestCount] = await renderRepeatedly(scope, kind, isBuiltInParent);
  expect(status).toBe('live');
  expect(requestCount).toBeLessThanOrEqual(scope === 'public' ? 12 : 16);
});

test.for([false, true])('each request of a private feed has the timestamp of the latest render (built in the parent: %s)', async (isBuiltInParent) => {
  const mesh = openMesh({ mode: 'direct' });
  const ages: number[] = [];
  vi.stubGlobal('fetch', (_: string, init: RequestInit) => Promise.resolve(Response.json(ages.push(Date.now() - parseInt(new Headers(init.headers).get('Timestamp') ?? '')))));
  const buildFeed = (): Feed<string> => declareAccount('header', 'alice', { headers: { Authorization: 'alice', Timestamp: `${Date.now()} ${Math.random()}` } });
  const { rerender } = renderHook((feed?: Feed<string>) => useFeed(mesh, feed ?? buildFeed()), { initialProps: isBuiltInParent ? buildFeed() : undefined });
  for (let step = 0; step < 60; step++) {
    await act(() => advance(100));
    rerender(isBuiltInParent ? buildFeed() : undefined);
  }
  expect(ages.length).toBeGreaterThanOrEqual(6);
  expect(ages.every((age) => age <= 100)).toBe(true);
});

test.for(['Authorization', 'X-Signature', 'X-Request-Key'])('a header %s that differs in every render does not hide a change of its user', async (name) => {
  const mesh = openMesh({ mode: 'direct' });
  vi.stubGlobal('fetch', (_: string, init: RequestInit) => {
    requestUsers.push(new Headers(init.headers).get(name)?.split(' ')[0] ?? '');
    return Promise.resolve(Response.json(requestUsers.at(-1)));
  });
  const rendered = new Set<string>();
  const useAccount = (user: string): unknown => rendered.add(`${user} ${useFeed(mesh, declareAccount('cookie', '', { headers: { [name]: `${user} ${Math.random()}` } })).data}`);
  const { rerender } = renderHook(useAccount, { initialProps: 'alice', wrapper: StrictMode });
  for (const user of ['bob', 'carol']) {
    for (let step = 0; step < 5; step++) await act(() => advance(500));
    rerender(user);
  }
  expect([...rendered]).toEqual(['alice undefined', 'alice alice', 'bob undefined', 'bob bob', 'carol undefined']);
  expect(requestUsers.join()).toBe('alice,alice,alice,bob,bob,bob');
});

test('renders that each bring another Authorization header do not each cost a request', async () => {
  expect((await renderRepeatedly('private', 'authorization', false))[1]).toBeLessThanOrEqual(6);
});

test.fails('page-2: a private feed with another Authorization header in each of ten renders a second loads', async () => {
  expect((await renderRepeatedly('private', 'authorization', true))[0]).toBe('live');
});

test('a header that each render computes does not hide a change of another one', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const useAccount = (user: string): unknown => useFeed(mesh, declareAccount('cookie', '', { headers: { Authorization: user, 'Request-Id': String(Math.random()) } })).data;
  const { result, rerender } = renderHook(useAccount, { initialProps: 'alice' });
  for (const user of ['bob', 'alice', 'bob', 'alice', 'bob', 'alice', 'bob']) {
    await act(() => advance(100));
    rerender(user);
    expect(result.current).toBeUndefined();
  }
  await act(() => advance(100));
  expect(result.current).toBe('bob');
});

test('recheck-1: tokens that change with the state of the feed do not hide a later change of user', async () => {
  const mesh = openMesh({ mode: 'direct' });
  let token = 'alice';
  vi.stubGlobal('fetch', (_: string, init: RequestInit) => Promise.resolve(Response.json(`${new Headers(init.headers).get('Authorization')} at ${Date.now()}`)));
  const { result, rerender } = renderHook(() => useFeed(mesh, declareAccount('cookie', '', { headers: { Authorization: token } })).data);
  for (const refreshed of ['alice 2', 'alice 3', 'alice 4']) {
    await act(() => advance(100));
    token = refreshed;
    await act(() => advance(10_000));
  }
  token = 'bob';
  rerender();
  await act(() => advance(100));
  expect(result.current).toMatch(/^bob /);
});
