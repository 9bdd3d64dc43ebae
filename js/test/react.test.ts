// @vitest-environment happy-dom
import { act, cleanup, renderHook } from '@testing-library/react';
import { StrictMode } from 'react';
import { afterEach, expect, test, vi } from 'vitest';
import { useFeed } from '../src/react.ts';
import { advance, declarePrices, getWorker, openMesh } from './page.ts';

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
