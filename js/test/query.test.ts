// @vitest-environment happy-dom
import { dehydrate, hydrate, QueryClient, QueryClientProvider, useQuery, type UseQueryResult } from '@tanstack/react-query';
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
  expect(await client.fetchQuery(queries.getOptions(feed))).toBe(100);
  const persisted = JSON.stringify(dehydrate(client));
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
