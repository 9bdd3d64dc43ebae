// @vitest-environment happy-dom
import { expect, test, vi } from 'vitest';
import type { HttpRequest } from '../src/sources/feed-definition.ts';
import { advance, declarePrices, getWorker, openMesh, watchFeed } from './page.ts';

/** The number of HTTP/1.1 connections that a browser opens to one origin. */
const MAX_CONNECTION_COUNT = 6;

/** Opens `longPollCount` long polls, and returns the last state of a private feed of the same origin after 20 s. */
async function pollBesideLongPolls(longPollCount: number): Promise<string | undefined> {
  const send = fetch;
  let openCount = 0;
  const queue: (() => void)[] = [];
  // The provider holds each long poll until it is aborted, and the browser queues the requests for which it has no connection.
  vi.stubGlobal('fetch', async (url: string, { signal }: RequestInit) => {
    while (openCount >= MAX_CONNECTION_COUNT) await new Promise<void>((resolve) => queue.push(resolve));
    if (!url.startsWith('/stream/')) return send(url);
    openCount++;
    signal?.addEventListener('abort', () => {
      openCount--;
      for (const resolve of queue.splice(0)) resolve();
    });
    return new Response(new ReadableStream());
  });
  const mesh = openMesh();
  const source = declarePrices({ key: 'stream', url: '/stream/{id}', timing: { mode: 'long_poll' } });
  for (let id = 1; id <= longPollCount; id++) {
    await watchFeed(mesh, source.withParameters({ id }));
    const httpRequest: HttpRequest = { method: 'GET', url: `/stream/${id}?after=1`, headers: [], body: undefined };
    getWorker().send({ type: 'fetch', request: id, handle: getWorker().getHandle(), httpRequest, isStream: true });
  }
  const states = await watchFeed(mesh, declarePrices({ scope: 'private' }));
  await advance(20_000);
  return states.at(-1);
}

test('a feed is live beside five long polls to its HTTP/1.1 origin', async () => {
  expect(await pollBesideLongPolls(MAX_CONNECTION_COUNT - 1)).toBe('live v1 100');
});

test.fails('oracle-3: a feed is live beside six long polls to its HTTP/1.1 origin', async () => {
  expect(await pollBesideLongPolls(MAX_CONNECTION_COUNT)).toBe('live v1 100');
});
