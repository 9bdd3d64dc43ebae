// @vitest-environment happy-dom
// Private feeds as queries, with React and a mesh that polls. The provider knows the user by a cookie.
import { QueryClient, useQueries, useQuery, useSuspenseQuery } from '@tanstack/react-query';
import { act, cleanup, render } from '@testing-library/react';
import { Component, createElement, Fragment, StrictMode, Suspense, useEffect, useLayoutEffect, useState, type ReactNode } from 'react';
import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { httpSource, type Feed, type Mesh } from '../src/index.ts';
import { createFeedQueries, type FeedQueries } from '../src/query.ts';
import { advance, openMesh } from './page.ts';

const declareAccount = (key: string, owner?: string): Feed<string> => httpSource<string>({ key, scope: 'private', owner, url: `/${key}`, pollIntervalMs: 4000 });
const account = declareAccount('account');
const provider = { user: '', responseMs: 0, requestCount: 0 };
let mesh: Mesh;
let client: QueryClient;
let queries: FeedQueries;
/** The user and the data of each commit. */
let commits: string[];

beforeEach(() => {
  Object.assign(provider, { user: 'alice', responseMs: 300, requestCount: 0 });
  vi.stubGlobal('fetch', async () => {
    const { user } = provider;
    provider.requestCount++;
    await new Promise((resolve) => setTimeout(resolve, provider.responseMs));
    return Response.json(user, { status: user === 'guest' ? 401 : 200 });
  });
  [mesh, client, commits] = [openMesh({ mode: 'direct' }), new QueryClient(), []];
  queries = createFeedQueries(mesh, client);
});
afterEach(cleanup);

async function advanceRendering(durationMs: number): Promise<void> {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) await act(() => advance(100));
}

class ErrorBoundary extends Component<{ children?: ReactNode }, { error?: Error }> {
  override state: { error?: Error } = {};
  static getDerivedStateFromError = (error: Error): object => ({ error });
  override render = (): ReactNode => this.state.error?.message ?? this.props.children;
}

const HOOKS = {
  useQuery: () => useQuery(queries.getOptions(account), client).data,
  useQueries: () => useQueries({ queries: [queries.getOptions(account)] }, client)[0].data,
  useSuspenseQuery: () => useSuspenseQuery(queries.getOptions(account), client).data,
  'useQuery, enabled after its mount'(user: string) {
    const [isReady, setReady] = useState(user !== 'alice');
    useEffect(() => setReady(true), []);
    return useQuery({ ...queries.getOptions(account), enabled: isReady }, client).data;
  },
  'useQuery, disabled for a guest': (user: string) => useQuery({ ...queries.getOptions(account), enabled: user !== 'guest' }, client).data,
};

function Account({ user, useData }: { user: string; useData: (user: string) => string | undefined }): ReactNode {
  const data = useData(user);
  useLayoutEffect(() => void commits.push(`${user}: ${data}`));
  return data;
}

const buildTree = (isStrict: boolean, ...children: ReactNode[]): ReactNode =>
  createElement(isStrict ? StrictMode : Fragment, {}, createElement(ErrorBoundary, {}, createElement(Suspense, { fallback: 'fallback' }, ...children)));

// The first case runs before any other has enabled the guard.
const CASES = (Object.keys(HOOKS) as (keyof typeof HOOKS)[]).sort((a, b) => Number(b.includes('mount')) - Number(a.includes('mount'))).flatMap((name) => [false, true].flatMap((isStrict) => [2000, 100].map((firstVisitMs) => ({ name, isStrict, firstVisitMs }))));

test.for(CASES.filter(({ name, firstVisitMs }) => name !== 'useSuspenseQuery' || firstVisitMs > 100))("with key={user}, no commit has the previous user's data: %j", async ({ name, isStrict, firstVisitMs }) => {
  const buildPage = (user: string): ReactNode => buildTree(isStrict, createElement(Account, { key: (provider.user = user), user, useData: HOOKS[name] }));
  const page = render(buildPage('alice'), { onCaughtError: () => undefined });
  await advanceRendering(firstVisitMs);
  page.rerender(buildPage('bob'));
  await advanceRendering(2000);
  expect(page.container.textContent).toBe('bob');
  page.rerender(buildPage('guest'));
  await advanceRendering(2000);
  expect(page.container.textContent).toBe(name === 'useSuspenseQuery' ? 'provider returned HTTP 401' : '');
  expect(commits.filter((commit) => !/^(\w+): (\1|undefined)$/.test(commit))).toEqual([]);
  expect(provider.requestCount).toBeLessThanOrEqual(isStrict ? 6 : 3);
});

test('a further component of the same user gets the data, and neither costs a request nor takes it from the first', async () => {
  const buildPage = (count: number): ReactNode => buildTree(false, ['first', 'second'].slice(0, count).map((key) => createElement(Account, { key, user: key, useData: HOOKS.useQuery })));
  const page = render(buildPage(1));
  await advanceRendering(1000);
  commits = [];
  page.rerender(buildPage(2));
  await advanceRendering(500);
  expect([page.container.textContent, provider.requestCount, commits.includes('first: undefined')]).toEqual(['alicealice', 1, false]);
});

test.for([false, true])('a suspended child of a component that shows the same feed renders (StrictMode: %s)', async (isStrict) => {
  const Parent = (): ReactNode => HOOKS.useQuery() && createElement(Account, { user: 'alice', useData: HOOKS.useSuspenseQuery });
  const page = render(buildTree(isStrict, createElement(Parent)));
  await advanceRendering(3000);
  expect(page.container.textContent).toBe('alice');
  expect(provider.requestCount).toBeLessThanOrEqual(3);
});

test.for([{ owner: 'alice' }, { owner: undefined }].flatMap(({ owner }) => [false, true].map((isStrict) => ({ owner, isStrict }))))('two slow feeds of one suspended component render: %j', async ({ owner, isStrict }) => {
  provider.responseMs = 1200;
  const feeds = ['balance', 'orders'].map((key) => declareAccount(key, owner));
  const useData = (): string => feeds.map((feed) => useSuspenseQuery(queries.getOptions(feed), client).data).join(' ');
  const page = render(buildTree(isStrict, createElement(Account, { user: 'alice', useData })));
  await advanceRendering(4500);
  expect(page.container.textContent).toBe('alice alice');
  expect(provider.requestCount).toBeLessThanOrEqual(isStrict ? 4 : 3);
  page.unmount();
  await advanceRendering(100);
  expect(feeds.map((feed) => [mesh.inspect(feed).isSubscribed, client.getQueryData(queries.getOptions(feed).queryKey)])).toEqual([[false, undefined], [false, undefined]]);
});

test('the subscription of a suspended render that never commits ends', async () => {
  render(buildTree(false, createElement(Account, { user: 'alice', useData: HOOKS.useSuspenseQuery }))).unmount();
  await advance(36_000);
  expect([mesh.inspect(account).isSubscribed, client.getQueryData(queries.getOptions(account).queryKey)]).toEqual([false, undefined]);
});

test('fetchQuery leaves no private data in the cache', async () => {
  const result = client.fetchQuery(queries.getOptions(account));
  await advance(500);
  expect([await result, client.getQueryData(queries.getOptions(account).queryKey)]).toEqual(['alice', undefined]);
});

// read-1. React renders a suspended component again by itself after 300 ms.
test.for([false, true])('a render that is suspended when the user changes does not give the next one its response (StrictMode: %s)', async (isStrict) => {
  provider.responseMs = 800;
  const page = render(null);
  for (const [user, durationMs] of [['alice', 400], ['bob', 300], ['bob', 100], ['carol', 2000]] as const) {
    page.rerender(buildTree(isStrict, createElement(Account, { key: (provider.user = user), user, useData: HOOKS.useSuspenseQuery })));
    await advanceRendering(durationMs);
  }
  expect([...new Set(commits)]).toEqual(['carol: carol']);
});

test.for([[undefined, 4], ['alice', 1]] as const)('a suspense query with the owner %s, whose parent keeps rendering, loads with %d requests', async ([owner, expectedCount]) => {
  provider.responseMs = 800;
  const feed = declareAccount('account', owner);
  const page = render(null);
  for (let step = 0; step < 20; step++) {
    page.rerender(buildTree(false, createElement(Account, { user: 'alice', useData: () => useSuspenseQuery(queries.getOptions(feed), client).data })));
    await advanceRendering(100);
  }
  expect([commits.at(-1), provider.requestCount]).toEqual(['alice: alice', expectedCount]);
});

test.fails('unnamed-user: a render that has just suspended when the user changes does not give the next one its response', async () => {
  const buildPage = (user: string): ReactNode => buildTree(false, createElement(Account, { key: (provider.user = user), user, useData: HOOKS.useSuspenseQuery }));
  const page = render(buildPage('alice'));
  await advanceRendering(100);
  page.rerender(buildPage('bob'));
  await advanceRendering(1000);
  expect(commits).not.toContain('bob: alice');
});

test('initialData is the data of a private query, and no success, until its own user has a value', async () => {
  function useData(): string {
    const { status, data } = useQuery({ ...queries.getOptions(account), initialData: 'nobody' }, client);
    return `${status} ${data}`;
  }
  const buildPage = (user: string): ReactNode => buildTree(false, createElement(Account, { key: (provider.user = user), user, useData }));
  const page = render(buildPage('alice'));
  await advanceRendering(1000);
  page.rerender(buildPage('bob'));
  await advanceRendering(1000);
  expect([...new Set(commits)]).toEqual(['alice: error nobody', 'alice: success alice', 'bob: error nobody', 'bob: success bob']);
});

test.for([false, true])('a private query whose fetch is declared in every render is an error that says so, and loads once that has ended (StrictMode: %s)', async (isStrict) => {
  const declareInline = (): Feed<string> => httpSource<string>({ key: 'account', scope: 'private', url: '/account', fetch: (url, init) => fetch(url, init) });
  function buildPage(feed?: Feed<string>): ReactNode {
    function useData(): string | undefined {
      const { data, error } = useQuery(queries.getOptions(feed ?? declareInline()), client);
      return data ?? error?.message;
    }
    return buildTree(isStrict, createElement(Account, { user: 'alice', useData }));
  }
  const page = render(buildPage());
  await advanceRendering(8000);
  expect(page.container.textContent).toContain('gets another fetch, url, headers or secrets in every render');
  expect(provider.requestCount).toBeLessThanOrEqual(6);
  const feed = declareInline();
  for (let index = 0; index < 2; index++) page.rerender(buildPage(feed));
  await advanceRendering(1000);
  expect(page.container.textContent).toBe('alice');
});

test('stable queries that differ in a header load again after they have unmounted with their first result', async () => {
  const feeds = ['a', 'b', 'c', 'd', 'e', 'f'].map((currency) => httpSource<string>({ key: 'account', scope: 'private', url: '/account', headers: { 'X-Currency': currency } }));
  const rows = feeds.map((feed) => createElement(Account, { user: 'alice', useData: () => useQuery(queries.getOptions(feed), client).data }));
  for (let mountCount = 0; mountCount < 8; mountCount++) {
    const page = render(createElement(Fragment, null, ...rows));
    for (let step = 0; step < 50 && page.container.textContent !== 'alice'.repeat(6); step++) await advanceRendering(100);
    expect(page.container.textContent).toBe('alice'.repeat(6));
    page.unmount();
    await advanceRendering(1000);
  }
});

test('a private query with memoized options follows many changes of its token', async () => {
  function buildPage(token: number): ReactNode {
    const options = queries.getOptions(httpSource<string>({ key: 'account', scope: 'private', url: '/account', headers: { Authorization: `Bearer ${token}` } }));
    const useData = (): string | undefined => useQuery(options, client).data;
    return buildTree(false, createElement(Account, { user: 'alice', useData }));
  }
  const page = render(buildPage(0));
  for (let token = 1; token < 12; token++) {
    page.rerender(buildPage(token));
    await advanceRendering(1000);
    expect(page.container.textContent).toBe('alice');
  }
});
