import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { ProviderError } from '../src/direct/provider-error.ts';
import { RequestCaps, type CappedFeed } from '../src/request-cap.ts';

const MINUTE_MS = 60_000;
const createCaps = (): RequestCaps<CappedFeed> => new RequestCaps<CappedFeed>(() => undefined, () => undefined);

beforeEach(() => void vi.useFakeTimers({ toFake: ['setTimeout', 'clearTimeout', 'performance'] }));
afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/** Returns the requests in each minute of `tabCount` tabs whose phases are spread evenly, and which poll without pause after `idleMinutes`. */
function countRequests(tabCount: number, perMinute: number, minuteCount: number, { idleMinutes = 0, sourceCap = undefined as number | undefined } = {}): number[] {
  const counts = Array.from({ length: minuteCount }, () => 0);
  const feed: CappedFeed = { key: 'prices', options: { scope: 'public', maxRequestsPerMinute: sourceCap } };
  const tabs = Array.from({ length: tabCount }, (_, index) => {
    vi.spyOn(Math, 'random').mockReturnValue((index + 0.5) / tabCount);
    const caps = createCaps();
    caps.setTabWideLimit(perMinute);
    return caps;
  });
  vi.advanceTimersByTime(idleMinutes * MINUTE_MS);
  const startedAt = performance.now();
  const poll = (caps: RequestCaps<CappedFeed>): unknown =>
    caps.queuePoll(feed, () => {
      const minute = Math.floor((performance.now() - startedAt) / MINUTE_MS);
      counts[minute] = (counts[minute] ?? 0) + 1;
      setTimeout(() => poll(caps), 1000);
    });
  tabs.forEach(poll);
  vi.advanceTimersByTime(minuteCount * MINUTE_MS - 1);
  return counts;
}

test.for([0, 200])('1,500 tabs with a cap of 1/150 send 10 requests in every minute, after %d idle minutes', (idleMinutes) => {
  expect(countRequests(1500, 1000 / 150_000, 5, { idleMinutes })).toEqual([10, 10, 10, 10, 10]);
});

test('a cap has a whole and a fractional part', () => {
  expect(countRequests(10, 2.5, 6)).toEqual([25, 25, 25, 25, 25, 25]);
});

test('two fractional caps allow the lower rate', () => {
  const counts = countRequests(1, 0.25, 100, { sourceCap: 0.1 });
  expect(counts.reduce((total, count) => total + count)).toBe(10);
});

test('requests of the mesh use up the extra tokens of polling', () => {
  vi.spyOn(Math, 'random').mockReturnValue(0.5);
  const feed: CappedFeed = { key: 'prices', options: { scope: 'public' } };
  const caps = createCaps();
  const start = vi.fn();
  caps.setTabWideLimit(0.1);
  caps.takeMeshToken(feed);
  caps.queuePoll(feed, start);
  vi.advanceTimersByTime(15 * MINUTE_MS - 1);
  expect(start).not.toHaveBeenCalled();
  vi.advanceTimersByTime(1);
  expect(start).toHaveBeenCalledOnce();
});

/** Returns how many of 20 calls of `take`, one a second, do not throw. */
function countAllowedCalls(take: () => void): number {
  let count = 0;
  for (let index = 0; index < 20; index++) {
    try {
      take();
      count++;
    } catch (error) {
      expect(String(error)).toContain('has reached maxRequestsPerMinute');
    }
    vi.advanceTimersByTime(1000);
  }
  return count;
}

test.for([0.5, 6.5, 7])('new Workers together get no more than a cap of %d, rounded up, in each minute', (maxRequestsPerMinute) => {
  const caps = createCaps();
  for (let round = 0; round < 3; round++) {
    expect(countAllowedCalls(() => caps.takeMeshToken({ key: 'prices', options: { scope: 'public', maxRequestsPerMinute } }))).toBe(Math.ceil(maxRequestsPerMinute));
    vi.advanceTimersByTime(MINUTE_MS);
  }
});

test.for(['takeExtraToken', 'chargeStreamVersion'] as const)('%s throws when a fractional cap has no token', (method) => {
  vi.spyOn(Math, 'random').mockReturnValue(0.5);
  const counts = [1000 / 150_000, 2.5].map((perMinute) => {
    const caps = createCaps();
    caps.setTabWideLimit(perMinute);
    return countAllowedCalls(() => caps[method]({ key: 'prices', options: { scope: 'public' } }));
  });
  expect(counts).toEqual([0, 2]);
});

test('a connection and a second request wait for Retry-After', () => {
  const getDelay = (): ProviderError | undefined => (performance.now() < delayEndsAt ? new ProviderError('HTTP 429', 'throttled', delayEndsAt - performance.now()) : undefined);
  const [delayEndsAt, caps, start] = [performance.now() + MINUTE_MS, new RequestCaps<CappedFeed>(() => undefined, getDelay), vi.fn()];
  const feed: CappedFeed = { key: 'prices', options: { scope: 'public' } };
  caps.queuePoll(feed, start);
  vi.advanceTimersByTime(MINUTE_MS - 1);
  expect(() => caps.takeExtraToken(feed)).toThrow('HTTP 429');
  expect(start).not.toHaveBeenCalled();
  vi.advanceTimersByTime(1);
  expect(start).toHaveBeenCalledOnce();
});
