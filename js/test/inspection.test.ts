// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import { advance, declarePrices, getWorker, openMesh, server, watchFeed } from './page.ts';

test('a polled feed reports its lease, its last response and its next poll, as JSON without credentials', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declarePrices({ pollIntervalMs: 2000, headers: { Authorization: 'secret-token' } })];
  expect(mesh.inspect(feed)).toMatchObject({ key: 'prices', isSubscribed: false, status: 'loading', version: null });
  await watchFeed(mesh, feed);
  const live = mesh.inspect(feed);
  expect(live).toMatchObject({ mode: 'direct', status: 'live', version: '1', lastHttpStatus: 200, lastRequestError: null, parent: null });
  expect(live.leaseEndsAt).toBeGreaterThan(Date.now());

  Object.assign(server, { status: 429, headers: { 'Retry-After': '30' } });
  await advance(10_000);
  const stale = mesh.inspect(feed);
  expect(stale).toMatchObject({ status: 'stale', staleReason: 'provider_throttled', lastHttpStatus: 429, lastRequestError: expect.stringContaining('429'), leaseEndsAt: live.leaseEndsAt });
  expect(stale.nextRequestAt).toBeGreaterThanOrEqual((stale.lastResponseAt ?? Infinity) + 30_000);
  expect(JSON.parse(JSON.stringify(stale))).toEqual(stale);
  expect(JSON.stringify(stale)).not.toContain('secret-token');
});

test("a feed of the mesh reports the core's figures, and the status of a request that the Worker has sent", async () => {
  const [mesh, feed, other] = [openMesh(), declarePrices(), declarePrices({ key: 'other' })];
  await watchFeed(mesh, other);
  await watchFeed(mesh, feed);
  const [handle, inspection] = [getWorker().getHandle(), { parent: '00000000000000ab', isFetcher: true, nextRequestAt: 123, ledgerReason: 'version_limit', versionRequestCount: 8 }];
  getWorker().send(
    { type: 'fetch_sent', request: 1, handle },
    { type: 'finish_fetch', request: 1, message: 'provider returned HTTP 503', durationMs: 5, retryHint: { status: 503, retryAfterMs: 0, isThrottled: false } },
    { type: 'inspection', handle, inspection },
  );
  expect(mesh.inspect(feed)).toMatchObject({ ...inspection, mode: 'mesh', lastHttpStatus: 503, lastRequestError: 'provider returned HTTP 503' });
  expect(mesh.inspect(other)).toMatchObject({ lastHttpStatus: null, parent: null });
});

test.for<[string, object, object]>([
  ['an error of the provider', { response: { error: 'error' } }, { error: 'invalid credential Bearer SECRET' }],
  ['a value that does not fit', { response: { version: 'version' } }, { version: 'SECRET' }],
  ["the error of the source's parser", { decode: () => JSON.parse('SECRET') as unknown }, { version: 1, price: 1 }],
  ["the error of the source's fetch", { fetch: () => Promise.reject(new Error('cannot refresh SECRET-0123456789')) }, {}],
])('an inspection does not quote %s', async ([, options, body]) => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declarePrices({ fetch: () => Promise.resolve(Response.json(body)), ...options })];
  await watchFeed(mesh, feed);
  expect(mesh.inspect(feed).lastRequestError).toContain('[redacted]');
  expect(JSON.stringify(mesh.inspect(feed))).not.toContain('SECRET');
});

test("an inspection does not quote the provider's error for a request of the mesh", async () => {
  const [mesh, feed] = [openMesh(), declarePrices()];
  await watchFeed(mesh, feed);
  getWorker().send({ type: 'fetch_sent', request: 1, handle: getWorker().getHandle() }, { type: 'finish_fetch', request: 1, message: 'provider returned the error "\\"bad SECRET\\""' });
  expect(mesh.inspect(feed).lastRequestError).toBe('provider returned the error [redacted]');
});
