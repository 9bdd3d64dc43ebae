// @vitest-environment happy-dom
import { act, cleanup, renderHook } from '@testing-library/react';
import { StrictMode } from 'react';
import { afterEach, expect, test, vi } from 'vitest';
import { useFeed, useReadStatus } from '../src/react.ts';
import type { ReadStatus } from '../src/viem/read-status.ts';
import { renderInActivity } from './activity.ts';
import { advance, declarePrices, formatState, getWorker, openMesh, server, watchFeed } from './page.ts';

afterEach(cleanup);

test('StrictMode and a feed declared in every render make one subscription', async () => {
  const mesh = openMesh();
  const { result, rerender, unmount } = renderHook(() => useFeed(mesh, declarePrices()), { wrapper: StrictMode });
  expect(result.current).toEqual({ status: 'loading' });
  await act(() => advance(1));
  await act(() => getWorker().display(3, 100));
  rerender();
  await act(() => advance(2000));
  expect(result.current).toMatchObject({ status: 'live', data: 100, version: 3n, origin: 'peer' });
  expect(getWorker().findMessages('subscribe')).toHaveLength(1);
  expect(getWorker().findMessages('unsubscribe')).toHaveLength(0);
  unmount();
  await advance(1000);
  expect(getWorker().findMessages('unsubscribe')).toHaveLength(1);
});

test('select runs once per version, and its result survives a change of status', async () => {
  const mesh = openMesh();
  const select = vi.fn((price: number) => ({ cents: price * 100 }));
  const { result } = renderHook(() => useFeed(mesh, declarePrices(), { select }));
  await act(() => advance(1));
  await act(() => getWorker().display(3, 2));
  const { data } = result.current;
  await act(() => advance(5000));
  expect(result.current).toMatchObject({ status: 'stale', staleReason: 'expired', data: { cents: 200 } });
  expect(result.current.data).toBe(data);
  expect(select).toHaveBeenCalledTimes(1);
});

test('select also derives the cached value, once', async () => {
  const earlier = openMesh({ mode: 'direct' });
  await watchFeed(earlier, declarePrices());
  earlier.close();
  const mesh = openMesh();
  const select = vi.fn((price: number) => ({ cents: price * 100 }));
  const { result, rerender } = renderHook(() => useFeed(mesh, declarePrices(), { select }));
  await act(() => advance(1));
  const state = result.current;
  expect(state).toEqual({ status: 'loading', cached: expect.objectContaining({ data: { cents: 10_000 }, version: 1n, origin: 'storage' }) });
  rerender();
  expect(result.current).toBe(state);
  expect(select).toHaveBeenCalledTimes(1);
  await act(() => getWorker().display(2, 3));
  expect([result.current.data, result.current.cached]).toEqual([{ cents: 300 }, undefined]);
});

test('a new feed never shows the data of the previous one', async () => {
  const mesh = openMesh();
  const source = declarePrices({ url: '/prices/{id}' });
  const { result, rerender } = renderHook((id: number) => useFeed(mesh, source.withParameters({ id })), { initialProps: 1 });
  await act(() => advance(1));
  await act(() => getWorker().display(3, 100));
  rerender(2);
  expect(result.current).toEqual({ status: 'loading' });
});

test('a hook that is disabled, or has no feed, is loading and does not subscribe', async () => {
  const mesh = openMesh();
  const { result, rerender } = renderHook((enabled: boolean) => [useFeed(mesh, declarePrices(), { enabled }), useFeed(mesh, undefined)], { initialProps: false });
  await act(() => advance(1));
  expect(getWorker().findMessages('subscribe')).toHaveLength(0);
  rerender(true);
  await act(() => advance(1));
  await act(() => getWorker().display(3, 100));
  expect(result.current).toMatchObject([{ status: 'live', data: 100 }, { status: 'loading' }]);
  rerender(false);
  expect(result.current[0]).toEqual({ status: 'loading' });
  await advance(1000);
  expect(getWorker().findMessages('unsubscribe')).toHaveLength(1);
});

test('after close the hook keeps its value, stale', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const { result } = renderHook(() => useFeed(mesh, declarePrices()));
  await act(() => advance(1));
  act(() => mesh.close());
  expect(result.current).toMatchObject({ status: 'stale', staleReason: 'suspended', data: 100 });
});

// oracle-5.
test.each(['public', 'private'] as const)('a %s feed that Activity reveals is not painted with its state from before it was hidden', async (scope) => {
  const mesh = openMesh({ mode: 'direct' });
  const feed = declarePrices({ scope });
  const setMode = renderInActivity(() => formatState(useFeed(mesh, feed)));
  await setMode('visible');
  await advance(1);
  expect(await setMode('hidden')).toBe('live v1 100');
  await advance(12_000);
  server.version = 2;
  expect(await setMode('visible')).toBe('loading');
  await advance(1);
  expect(await setMode('visible')).toBe('live v2 100');
});

test('a read status that Activity reveals is painted with its current value', async () => {
  let status: ReadStatus = { status: 'live' };
  const store = { subscribe: () => () => undefined, getStatus: () => status };
  const setMode = renderInActivity(() => useReadStatus(store).status);
  await setMode('visible');
  await setMode('hidden');
  await advance(1);
  status = { status: 'stale', staleReason: 'expired' };
  expect(await setMode('visible')).toBe('stale');
});

test('a hook whose feed is declared in every render keeps its last state after close, and a new one is loading', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const { result } = renderHook(() => useFeed(mesh, declarePrices({ fetch: (url, init) => fetch(url, init) })));
  await act(() => advance(100));
  act(() => mesh.close());
  expect([formatState(result.current), renderHook(() => useFeed(mesh, declarePrices({ key: 'other' }))).result.current.status]).toEqual(['stale suspended v1 100', 'loading']);
});

test('a public feed whose id has a header that changes in every render is an error, and one whose header changes once loads', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const { result, rerender } = renderHook((currency?: string) => useFeed(mesh, declarePrices({ headers: { 'X-Currency': currency ?? String(Math.random()) } })));
  for (let step = 0; step < 8; step++) await act(() => advance(100));
  expect(result.current.error?.message).toContain('source "prices" gets another header that is part of its id in every render');
  for (const currency of ['usd', 'eur']) {
    rerender(currency);
    await act(() => advance(1500));
    expect(result.current.status).toBe('live');
  }
});
