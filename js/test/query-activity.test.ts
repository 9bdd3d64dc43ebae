// @vitest-environment happy-dom
// read-10: the first frame of a memoized query that <Activity> reveals.
import { QueryClient, QueryObserver, useQuery, useSuspenseQuery } from '@tanstack/react-query';
import { beforeEach, expect, onTestFinished, test, vi } from 'vitest';
import type { Feed } from '../src/index.ts';
import { createFeedQueries, type FeedQueries } from '../src/query.ts';
import { renderInActivity } from './activity.ts';
import { advance, declarePrices, openMesh, server } from './page.ts';

let client: QueryClient;
let queries: FeedQueries;

beforeEach(() => {
  client = new QueryClient();
  queries = createFeedQueries(openMesh({ mode: 'direct' }), client);
});

/** Shows `feed` until it is live, and hides it. */
async function hideLiveQuery(feed: Feed<number>, useHook: typeof useSuspenseQuery = useQuery as never): Promise<ReturnType<typeof renderInActivity>> {
  const setMode = renderInActivity(() => {
    const { status, data } = useHook(queries.getOptions(feed), client);
    return `${status} ${data}`;
  });
  void setMode('visible');
  await advanceRendering(2000);
  expect(await setMode('hidden')).toBe('success 100');
  return setMode;
}

/** React renders hidden components in real tasks, of which each step runs some. */
async function advanceRendering(durationMs: number): Promise<void> {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 500) await advance(500);
}

test.for([
  ['public', 'useQuery', 'error 100'],
  ['public', 'useSuspenseQuery', 'error 100'],
  ['private', 'useQuery', 'pending undefined'],
] as const)('a %s feed in %s is revealed as "%s", and costs nothing while hidden', async ([scope, hookName, expected]) => {
  const setMode = await hideLiveQuery(declarePrices({ scope }), { useQuery, useSuspenseQuery }[hookName] as never);
  await advanceRendering(1000);
  const sendRequest = vi.spyOn(globalThis, 'fetch').mockClear();
  await advanceRendering(12_000);
  Object.assign(server, { version: 2, price: 101 });
  expect([sendRequest.mock.calls.length, await setMode('visible')]).toEqual([0, expected]);
  await advanceRendering(2000);
  expect(await setMode('visible')).toBe('success 101');
});

test.for([[false, 'success 103'], [true, 'error 103']] as const)('a query that another observer keeps live is revealed with its last state (that observer has left: %s)', async ([hasLeft, expected]) => {
  const feed = declarePrices();
  const unsubscribe = new QueryObserver(client, queries.getOptions(feed)).subscribe(() => undefined);
  onTestFinished(unsubscribe);
  const setMode = await hideLiveQuery(feed);
  for (const version of [2, 3]) {
    Object.assign(server, { version, price: 100 + version });
    await advanceRendering(5000);
  }
  if (hasLeft) unsubscribe();
  await advanceRendering(1000);
  expect(await setMode('visible')).toBe(expected);
});

test.for([[undefined, 0], ['optimistic', 1]] as const)('a listener with _optimisticResults %s that reads the result gets %d calls after it has unsubscribed', async ([_optimisticResults, expectedCount]) => {
  const options = client.defaultQueryOptions({ ...queries.getOptions(declarePrices()), _optimisticResults });
  const observer = new QueryObserver(client, options);
  onTestFinished(new QueryObserver(client, options).subscribe(() => undefined));
  const listener = vi.fn(() => observer.getOptimisticResult(options));
  const unsubscribe = observer.subscribe(listener);
  await advance(100);
  listener.mockClear();
  unsubscribe();
  Object.assign(server, { version: 2, price: 101 });
  await advance(5000);
  expect(listener).toHaveBeenCalledTimes(expectedCount);
});

test.fails('revealed-query: a private useSuspenseQuery is not revealed with its earlier data', async () => {
  const setMode = await hideLiveQuery(declarePrices({ scope: 'private' }), useSuspenseQuery);
  await advanceRendering(12_000);
  const firstFrame = await setMode('visible');
  await advanceRendering(1000);
  expect(firstFrame).not.toBe('success 100');
});
