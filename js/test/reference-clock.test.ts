// @vitest-environment happy-dom
// The page's reference clock against origins and CDNs, and its way to the Worker.
import { beforeEach, describe, expect, test, vi } from 'vitest';
import { exportConfig } from '../src/index.ts';
import { ReferenceClock } from '../src/reference-clock.ts';
import { advance, declarePrices, events, getUtc, getWorker, openMesh, origin, setDeviceClockError, watchFeed } from './page.ts';

const ROUND_TRIP_MS = 80;
const HOUR_MS = 3_600_000;

type Responder = (method: string) => Record<string, string>;

const formatDate = (timeMs: number): string => new Date(timeMs).toUTCString();
const sendCurrentDate: Responder = () => ({ Date: formatDate(getUtc()) });

/** Returns a cache that has held the response to HEAD for `ageMs`, and passes other methods on. */
function createCache(ageMs: number, keepsDate: boolean, showsAge = true): Responder {
  const storedAt = getUtc() - ageMs;
  return (method) => {
    const [date, age] = method === 'HEAD' ? [keepsDate ? storedAt : getUtc(), Math.floor((getUtc() - storedAt) / 1000)] : [getUtc(), 0];
    return { Date: formatDate(date), 'Cache-Control': 'max-age=86400', ...(showsAge && { Age: String(age) }) };
  };
}

describe('with real requests', () => {
  const site = { respond: sendCurrentDate, type: 'basic', requests: [] as string[], errors: [] as string[] };

  beforeEach(() => {
    Object.assign(site, { respond: sendCurrentDate, type: 'basic', requests: [], errors: [] });
    vi.spyOn(ReferenceClock.prototype, 'requestHeaders').mockRestore();
    const wait = (): Promise<void> => new Promise((resolve) => setTimeout(resolve, ROUND_TRIP_MS / 2));
    vi.stubGlobal('fetch', async (url: string, { method = 'GET' }: RequestInit) => {
      site.requests.push(`${method} ${url}`);
      await wait();
      if (!origin.isReachable) throw new TypeError('Failed to fetch');
      const headers = new Headers(site.respond(method));
      await wait();
      return { type: site.type, url, headers, body: null };
    });
  });

  /** Starts a clock that fails the test if its bounds ever exclude UTC. */
  function startClock(url?: string, isServerCorrect = true): ReferenceClock {
    const check = (): void => void (isServerCorrect && expect.soft(getExcessMs(clock)).toBeGreaterThanOrEqual(0));
    const clock: ReferenceClock = new ReferenceClock(url, check, ({ message }) => site.errors.push(message));
    clock.setRunning(true);
    return clock;
  }

  test('a stopped clock measures once for concurrent callers, also behind a cache', async () => {
    site.respond = createCache(HOUR_MS, true);
    const clock = new ReferenceClock(undefined, () => undefined, () => undefined);
    const measurements = Promise.all([clock.measureOffsets(), clock.measureOffsets()]);
    await advance(HOUR_MS);
    expect(await measurements).toEqual([expect.any(Object), expect.any(Object)]);
    expect(getExcessMs(clock)).toBeLessThan(2000);
    expect(site.requests.map((request) => request.split(' ')[0])).toEqual(['HEAD', 'OPTIONS']);
  });

  /** Returns how far the upper bound is ahead of UTC: negative if the bounds exclude it, and Infinity if there are none. */
  function getExcessMs(clock: ReferenceClock): number {
    const { minOffset = -Infinity, maxOffset = Infinity } = clock.getOffsets() ?? {};
    const offset = getUtc() - performance.now();
    return minOffset > offset + 1 ? -1 : maxOffset - offset;
  }

  test.for([
    ['an origin', () => sendCurrentDate, 'basic', 0],
    ['a cache that sends the stored Date', () => createCache(HOUR_MS, true), 'basic', 5],
    ['a cache with a new copy', () => createCache(900, true), 'basic', 5],
    ['a cache that sends a current Date with its Age', () => createCache(HOUR_MS, false), 'basic', 1],
    ['a cache without Age', () => createCache(HOUR_MS, true, false), 'basic', 5],
    ['a cache whose Age CORS hides', () => createCache(HOUR_MS, true, false), 'cors', 5],
  ] as const)('the bounds from %s contain UTC and narrow to a round trip', async ([, createResponder, type, maxOptionsCount]) => {
    setDeviceClockError(-180_000);
    for (let phaseMs = 0; phaseMs < 1000; phaseMs += 137) {
      await vi.advanceTimersByTimeAsync(1000 - (getUtc() % 1000) + phaseMs);
      Object.assign(site, { respond: createResponder(), type, requests: [] });
      const clock = startClock();
      await vi.advanceTimersByTimeAsync(2 * ROUND_TRIP_MS + 5);
      expect(getExcessMs(clock)).toBeLessThan(2000 + 2 * ROUND_TRIP_MS);
      await vi.advanceTimersByTimeAsync(60_000);
      expect(getExcessMs(clock)).toBeLessThan(ROUND_TRIP_MS + 210);
      expect(site.requests.length).toBeLessThanOrEqual(6);
      expect(site.requests.filter((request) => request.startsWith('OPTIONS')).length).toBeLessThanOrEqual(maxOptionsCount);
      clock.setRunning(false);
    }
  });

  test('an open page stays narrow with about one request in 10 minutes, none of which has its query', async () => {
    history.replaceState(null, '', '/login?token=once');
    const clock = startClock();
    await vi.advanceTimersByTimeAsync(10 * HOUR_MS);
    expect(getExcessMs(clock)).toBeLessThan(400);
    expect(site.requests.length).toBeLessThan(90);
    expect(new Set(site.requests)).toEqual(new Set([`HEAD ${location.origin}/login`]));
  });

  test('the monotonic clock carries the bounds through an outage and a step back of the wall clock', async () => {
    const clock = startClock();
    await vi.advanceTimersByTimeAsync(5000);
    origin.isReachable = false;
    setDeviceClockError(-HOUR_MS);
    await vi.advanceTimersByTimeAsync(HOUR_MS);
    clock.checkProviderTime(getUtc());
    expect(getExcessMs(clock)).toBeGreaterThanOrEqual(HOUR_MS / 10_000);
    expect(getExcessMs(clock)).toBeLessThan(700);
    expect(site.errors).toEqual([]);
  });

  test('a short sleep widens the bounds, and a long one ends them until the network is back', async () => {
    const clock = startClock();
    await vi.advanceTimersByTimeAsync(5000);
    vi.setSystemTime(Date.now() + 900);
    expect(getExcessMs(clock)).toBeGreaterThanOrEqual(0);
    origin.isReachable = false;
    vi.setSystemTime(Date.now() + HOUR_MS);
    expect(clock.getOffsets()).toBeUndefined();
    await vi.advanceTimersByTimeAsync(60_000);
    origin.isReachable = true;
    await vi.advanceTimersByTimeAsync(3200);
    expect(getExcessMs(clock)).toBeLessThan(1200);
  });

  test('a response from before a sleep is no sample', async () => {
    const clock = startClock();
    await vi.advanceTimersByTimeAsync(ROUND_TRIP_MS - 10);
    vi.setSystemTime(Date.now() + HOUR_MS);
    await vi.advanceTimersByTimeAsync(20);
    expect(clock.getOffsets()).toBeUndefined();
    await vi.advanceTimersByTimeAsync(ROUND_TRIP_MS);
    expect(getExcessMs(clock)).toBeLessThan(1200);
  });

  test('an origin without Date gives no bounds, and one error once a feed needs them', async () => {
    site.respond = () => ({});
    const clock = startClock();
    await vi.advanceTimersByTimeAsync(60_000);
    expect([clock.getOffsets(), clock.waitForSample(), site.errors]).toEqual([undefined, undefined, []]);
    clock.checkProviderTime(getUtc());
    await vi.advanceTimersByTimeAsync(HOUR_MS);
    expect(site.errors).toEqual([expect.stringMatching(/the page's origin is unavailable: the response has no Date header.* set clockUrl/)]);
    expect(site.requests.length).toBeLessThan(70);
  });

  test('a cache that also answers OPTIONS gives only wide bounds, for which no value waits, and an error', async () => {
    const cache = createCache(HOUR_MS, true);
    site.respond = () => cache('HEAD');
    const clock = startClock();
    await vi.advanceTimersByTimeAsync(60_000);
    clock.checkProviderTime(getUtc());
    expect([clock.waitForSample(), site.errors]).toEqual([undefined, [expect.stringContaining('a cache answers every request')]]);
    expect(site.requests.length).toBeLessThanOrEqual(10);
  });

  test('the bounds narrow soon after a slow origin has recovered, and a slow link costs few requests', async () => {
    const { fetch: send } = globalThis;
    let delayMs = 3500;
    vi.stubGlobal('fetch', async (url: string, init: RequestInit) => new Promise((resolve) => setTimeout(resolve, delayMs)).then(() => send(url, init)));
    const clock = startClock();
    await vi.advanceTimersByTimeAsync(20_000);
    delayMs = 0;
    await vi.advanceTimersByTimeAsync(30_000);
    expect(getExcessMs(clock)).toBeLessThan(ROUND_TRIP_MS + 210);
    clock.setRunning(false);
    [delayMs, site.requests] = [800, []];
    startClock();
    await vi.advanceTimersByTimeAsync(HOUR_MS);
    expect(site.requests.length).toBeLessThan(25);
  });

  test('a Date that never advances is replaced, although no header shows a cache', async () => {
    const storedDate = formatDate(getUtc() - 60_000);
    site.respond = (method) => (method === 'HEAD' ? { Date: storedDate } : sendCurrentDate(method));
    const clock = startClock(undefined, false);
    await vi.advanceTimersByTimeAsync(10_000);
    expect(getExcessMs(clock)).toBeGreaterThanOrEqual(0);
    expect(getExcessMs(clock)).toBeLessThan(500);
  });

  test('a page without a server sends nothing, unless it has a clockUrl', async () => {
    vi.stubGlobal('location', new URL('chrome-extension://id/popup.html'));
    startClock().checkProviderTime(getUtc());
    const clock = startClock('https://time.test/');
    await vi.advanceTimersByTimeAsync(5000);
    vi.unstubAllGlobals();
    expect(site.errors).toEqual([expect.stringContaining('a chrome-extension: page has no server')]);
    expect(new Set(site.requests)).toEqual(new Set(['HEAD https://time.test/']));
    expect(getExcessMs(clock)).toBeLessThan(300);
  });

  test.for([
    [-60_000, /is \d+ ms behind a provider's timestamp/],
    [60_000, /is \d+ ms ahead of both a provider's timestamp and this device/],
  ] as const)('an origin whose clock is wrong by %d ms is reported once', async ([errorMs, expected]) => {
    site.respond = () => ({ Date: formatDate(getUtc() + errorMs) });
    const clock = startClock(undefined, false);
    await vi.advanceTimersByTimeAsync(5000);
    clock.checkProviderTime(getUtc());
    clock.checkProviderTime(getUtc());
    expect(site.errors).toEqual([expect.stringMatching(expected)]);
  });

  test('neither a wrong device nor a lagging provider is blamed on the origin', async () => {
    setDeviceClockError(-60_000);
    const clock = startClock();
    await vi.advanceTimersByTimeAsync(5000);
    for (const lagMs of [0, 20_000]) clock.checkProviderTime(getUtc() - lagMs);
    expect(site.errors).toEqual([]);
  });
});

test('each Worker gets the bounds before its first subscription, and again when it has lost them', async () => {
  setDeviceClockError(HOUR_MS);
  await watchFeed(openMesh(), declarePrices());
  const types = getWorker().received.map(({ type }) => type);
  expect(types.slice(0, types.indexOf('subscribe'))).toContain('set_reference_clock');
  await advance(5000);
  getWorker().received.length = 0;
  getWorker().send({ type: 'reference_clock_lost' });
  const [{ earliestMs = NaN, latestMs = NaN } = {}] = getWorker().findMessages('set_reference_clock');
  expect([earliestMs <= getUtc(), latestMs >= getUtc(), latestMs - earliestMs < 250]).toEqual([true, true, true]);
  expect(events.filter(({ type }) => type === 'error')).toEqual([]);
});

test('a hinted feed of the mesh also reports a missing clock', async () => {
  origin.isReachable = false;
  await watchFeed(openMesh(), declarePrices({ response: { version: 'version', content: 'price', nextAt: 'next' }, timing: { mode: 'hint' } }));
  await getWorker().display(1, 100);
  await advance(2000);
  expect(events.filter(({ type }) => type === 'error')).toMatchObject([{ error: { message: expect.stringContaining('is unavailable: Failed to fetch') } }]);
});

test('a page without a running feed sends no request for the time', async () => {
  const request = vi.spyOn(ReferenceClock.prototype, 'requestHeaders');
  openMesh();
  await watchFeed(openMesh({ mode: 'off' }), declarePrices());
  expect(request).not.toHaveBeenCalled();
});

test('clockUrl is checked, and exported as an absolute URL', () => {
  expect(() => openMesh({ clockUrl: 'time.test' })).toThrow('clockUrl is "time.test", expected');
  const options = { namespace: 'test', trackers: ['wss://tracker.test'], clockUrl: '/time' };
  expect(JSON.parse(exportConfig(options, [], 'https://app.test'))).toMatchObject({ clockUrl: 'https://app.test/time' });
});
