// @vitest-environment happy-dom
import { dehydrate, hydrate, keepPreviousData, QueryClient, QueryObserver, QueryClientProvider, useQuery, type UseQueryResult } from '@tanstack/react-query';
import { cleanup, renderHook, waitFor } from '@testing-library/react';
import { createElement, StrictMode, type ReactNode } from 'react';
import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { httpSource, type Feed } from '../src/index.ts';
import { createFeedQueries, StaleFeedError, type FeedQueries } from '../src/query.ts';
import { createTestMesh, type TestMesh } from '../src/testing.ts';

const declarePrices = (options = {}): Feed<number> => httpSource<number>({ key: 'prices', scope: 'public', trust: 'trustPeers', url: '/prices', ...options });
const prices = declarePrices();
let mesh: TestMesh;
let client: QueryClient;
let queries: FeedQueries;

beforeEach(() => {
  mesh = createTestMesh();
  client = new QueryClient();
  queries = createFeedQueries(mesh, client);
});
afterEach(() => {
  cleanup();
  vi.useRealTimers();
});

function renderQuery(feed = prices, enabled = true): ReturnType<typeof renderHook<UseQueryResult<number>, { feed: Feed<number>; enabled: boolean }>> {
  const wrapper = ({ children }: { children: ReactNode }): ReactNode => createElement(StrictMode, {}, createElement(QueryClientProvider, { client }, children));
  return renderHook((props) => ({ ...useQuery({ ...queries.getOptions(props.feed), enabled: props.enabled }) }), { wrapper, initialProps: { feed, enabled } });
}

test('a query is a success only while its feed is live, and keeps its data', async () => {
  const { result } = renderQuery();
  expect(result.current.status).toBe('pending');
  mesh.publish(prices, 100);
  await waitFor(() => expect(result.current).toMatchObject({ status: 'success', data: 100, isStale: false, isFetching: false }));
  mesh.setStale(prices, 'isolated');
  await waitFor(() => expect(result.current).toMatchObject({ status: 'error', data: 100, isStale: true, isRefetchError: true, error: { name: 'StaleFeedError', staleReason: 'isolated' } }));
  mesh.publish(prices, 101);
  await waitFor(() => expect(result.current).toMatchObject({ status: 'success', data: 101, isStale: false, error: null }));
  const error = new Error('HTTP 401');
  mesh.setError(prices, error);
  await waitFor(() => expect(result.current).toMatchObject({ status: 'error', data: 101, error }));
});

test('the first live value does not replace a state that has followed it in the same task', async () => {
  const { result } = renderQuery();
  mesh.publish(prices, 100);
  mesh.publish(prices, 101);
  mesh.setStale(prices);
  await waitFor(() => expect(result.current.isFetching).toBe(false));
  expect(result.current).toMatchObject({ status: 'error', data: 101 });
});

test('the feed is subscribed once while the query has enabled observers, and its data is no success afterwards', async () => {
  const [first, second] = [renderQuery(), renderQuery(prices, false)];
  mesh.publish(prices, 100);
  await waitFor(() => expect([second.result.current.status, mesh.countListeners(prices)]).toEqual(['success', 1]));
  first.unmount();
  await waitFor(() => expect(second.result.current).toMatchObject({ status: 'error', data: 100 }));
  expect(mesh.countListeners(prices)).toBe(0);
  second.rerender({ feed: declarePrices(), enabled: true });
  await waitFor(() => expect([second.result.current.status, mesh.countListeners(prices)]).toEqual(['success', 1]));
  queries.close();
  expect(mesh.countListeners(prices)).toBe(0);
});

test('a persisted cache is JSON without credentials, and its data is no success until the feed is live', async () => {
  const feed = declarePrices({ headers: { Authorization: 'secret-token' } });
  mesh.publish(feed, 100);
  renderQuery(feed);
  const persisted = JSON.stringify(dehydrate(client));
  expect(persisted).toContain('"data":100');
  expect(persisted).not.toContain('secret-token');

  [mesh, client] = [createTestMesh(), new QueryClient()];
  queries = createFeedQueries(mesh, client);
  hydrate(client, JSON.parse(persisted));
  const { result } = renderQuery(feed);
  await waitFor(() => expect(result.current).toMatchObject({ status: 'error', data: 100, isStale: true }));
});

test('the users of a private feed have different queries', () => {
  const [alice, bob] = ['alice', 'bob'].map((user) => queries.getOptions(declarePrices({ scope: 'private', trust: undefined, headers: { Authorization: user } })));
  expect(alice?.queryKey).not.toEqual(bob?.queryKey);
  expect(alice?.gcTime).toBe(0);
});

test('fetchQuery rejects with the reason if the feed is not live within 30 s', async () => {
  vi.useFakeTimers();
  mesh.setStale(prices, 'tracker_unreachable');
  const outcome = client.fetchQuery(queries.getOptions(prices)).catch((error: unknown) => error);
  await vi.advanceTimersByTimeAsync(30_000);
  expect(await outcome).toEqual(new StaleFeedError('prices', 'tracker_unreachable'));
  expect(mesh.countListeners(prices)).toBe(0);
});

test('fetchQuery returns the current value each time, and leaves no success, while another subscriber keeps the feed live', async () => {
  mesh.subscribe(prices, () => undefined);
  for (const price of [100, 101]) {
    mesh.publish(prices, price);
    expect(await client.fetchQuery(queries.getOptions(prices))).toBe(price);
    expect(client.getQueryState(queries.getOptions(prices).queryKey)).toMatchObject({ status: 'error', data: price });
  }
  expect(mesh.countListeners(prices)).toBe(1);
});

/** Returns what a client of an earlier visit has persisted, with a time that is later than that of any other data. */
function buildPersistedCache(feed: Feed<number>, data: number): ReturnType<typeof dehydrate> {
  const earlier = new QueryClient();
  earlier.setQueryData(queries.getOptions(feed).queryKey, data, { updatedAt: Date.now() + 1000 });
  return dehydrate(earlier);
}

const WRITERS: Record<string, () => unknown> = {
  hydrate: () => hydrate(client, buildPersistedCache(prices, 99)),
  setQueryData: () => client.setQueryData(queries.getOptions(prices).queryKey, 99),
  initialData: () => new QueryObserver(client, { ...queries.getOptions(prices), initialData: 99 }),
};

test.for(Object.keys(WRITERS).flatMap((name) => [[name, true] as const, [name, false] as const]))('data from %s is no success in any render (enabled: %s)', async ([name, enabled]) => {
  WRITERS[name]?.();
  const statuses = new Set<string>();
  renderHook(() => statuses.add(useQuery({ ...queries.getOptions(prices), enabled }, client).status));
  await waitFor(() => expect(client.getQueryData(queries.getOptions(prices).queryKey)).toBe(99));
  expect([...statuses]).toEqual(['error']);
});

test.for(Object.keys(WRITERS))('%s does not change the status of an observed query, or its live data', (name) => {
  renderQuery();
  WRITERS[name]?.();
  expect(client.getQueryState(queries.getOptions(prices).queryKey)).toMatchObject({ status: 'error', data: 99 });
  mesh.publish(prices, 100);
  WRITERS[name]?.();
  expect(client.getQueryState(queries.getOptions(prices).queryKey)).toMatchObject({ status: 'success', data: 100 });
});

test('data that was restored before createFeedQueries is no success, and that of a private feed is discarded', () => {
  const account = declarePrices({ scope: 'private', trust: undefined });
  client = new QueryClient();
  for (const feed of [prices, account]) hydrate(client, buildPersistedCache(feed, 99));
  queries = createFeedQueries(mesh, client);
  expect([prices, account].map((feed) => client.getQueryState(queries.getOptions(feed).queryKey))).toMatchObject([{ status: 'error', data: 99 }, { status: 'pending', data: undefined }]);
});

test("the client's default placeholder does not make a success of the previous feed's data", () => {
  client.setDefaultOptions({ queries: { placeholderData: keepPreviousData } });
  mesh.publish(prices, 100);
  const { result, rerender } = renderQuery();
  rerender({ feed: declarePrices({ key: 'other' }), enabled: true });
  expect(result.current).toMatchObject({ status: 'pending', data: undefined });
});

test('a query that mounts after the mesh has closed fails, and does not throw', async () => {
  mesh.close();
  const { result } = renderQuery();
  await waitFor(() => expect(result.current.error?.message).toBe('the mesh is closed'));
});

test('a second connection of the same client, as StrictMode makes, does not change the queries of the first', async () => {
  createFeedQueries(createTestMesh(), client);
  const { result } = renderQuery();
  mesh.publish(prices, 100);
  await waitFor(() => expect(result.current).toMatchObject({ status: 'success', data: 100, isFetching: false }));
  createFeedQueries(mesh, client);
  expect(client.getQueryState(queries.getOptions(prices).queryKey)?.status).toBe('success');
});
