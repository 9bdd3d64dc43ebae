// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import type { HttpSourceOptions, Source } from '../src/index.ts';
import { advance, declarePrices, getWorker, openMesh, server, watchFeed } from './page.ts';

const GLITCH_VERSION = 9_000_000_000_000;
const PERIOD_MS = 2000;
const prices = declarePrices();

interface Answer {
  version: number;
  time: number;
  age?: number;
}

/** A provider that publishes every PERIOD_MS from version 1000 on. A version is also its price. */
class SequenceProvider {
  rewrite: (answer: Answer) => Answer = (answer) => answer;
  private readonly startTime = Date.now();

  getAnswer(lagMs = 0): Answer {
    const index = Math.floor((Date.now() - lagMs - this.startTime) / PERIOD_MS);
    return { version: 1000 + index, time: this.startTime + index * PERIOD_MS };
  }

  declare(hasTimes: boolean, options: Partial<HttpSourceOptions<number>> = {}): Source<number> {
    const fetch = (): Promise<Response> => {
      const { version, time, age } = this.rewrite(this.getAnswer());
      return Promise.resolve(Response.json({ version, price: version, time }, { headers: age === undefined ? {} : { Age: String(age) } }));
    };
    const response = { version: 'version', content: 'price', ...(hasTimes && { publishedAt: 'time' }) };
    return declarePrices({ fetch, response, timing: { mode: 'declared', periodMs: PERIOD_MS }, ...options });
  }
}

/** Shows one value of a peer, and closes the page. */
async function storePeerValue(feed: Source<number>, version: number, price: number, publishedAt?: number): Promise<void> {
  const mesh = openMesh();
  await watchFeed(mesh, feed);
  await getWorker().display(version, price, { publishedAt });
  mesh.close();
}

function listPrices(states: string[]): number[] {
  return states.flatMap((state) => / v\d+ (\d+)$/.exec(state)?.slice(1).map(Number) ?? []);
}

function expectAscending(numbers: number[]): void {
  expect(numbers).toEqual([...numbers].sort((a, b) => a - b));
}

const WITH_AND_WITHOUT_TIMES = [{ hasTimes: true }, { hasTimes: false }];

test("the first poll replaces a peer's absurd version, and a reload keeps the new epoch", async () => {
  await storePeerValue(prices, GLITCH_VERSION, 1);
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  expect(states).toEqual(['loading', `loading cached v${GLITCH_VERSION} 1`, 'live e1 v1 100']);

  expect((await watchFeed(openMesh(), prices)).at(-1)).toBe('loading cached v1 100');
  expect(getWorker().findMessages('subscribe')).toMatchObject([{ restored: undefined, restoredEpoch: 1 }]);
});

test.for([
  { name: '100 versions ahead', hasTimes: false, offset: 100, aheadMs: undefined },
  { name: '100 versions ahead with the time of now', hasTimes: true, offset: 100, aheadMs: 0 },
  { name: 'an hour ahead', hasTimes: true, offset: 1800, aheadMs: 3_600_000 },
  { name: 'another content for the current version', hasTimes: true, offset: 0, aheadMs: 0 },
])("polling replaces a peer's value that is $name", async ({ hasTimes, offset, aheadMs }) => {
  const provider = new SequenceProvider();
  const feed = provider.declare(hasTimes);
  await storePeerValue(feed, 1000 + offset, 1, aheadMs === undefined ? undefined : Date.now() + aheadMs);
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  await advance(8100);
  expect(mesh.getState(feed)).toMatchObject({ status: 'live', data: provider.getAnswer().version });
});

test("a quiet provider's value replaces a peer's higher version", async () => {
  await storePeerValue(prices, 2, 1);
  const states = await watchFeed(openMesh({ mode: 'direct' }), prices);
  await advance(25_000);
  expect(states.at(-1)).toBe('live e1 v1 100');
});

test.for(WITH_AND_WITHOUT_TIMES)('a replica that lags 35 s behind the mesh moves nothing backward (times: $hasTimes)', async ({ hasTimes }) => {
  const provider = new SequenceProvider();
  const feed = provider.declare(hasTimes);
  await storePeerValue(feed, 1000, 1000, hasTimes ? Date.now() : undefined);
  provider.rewrite = () => provider.getAnswer(35_000);
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  await advance(45_000);
  expectAscending(listPrices(states));
  expect(states.join()).not.toContain('e1');
  expect(listPrices(states).at(-1)).toBeGreaterThan(1000);
});

test.for(WITH_AND_WITHOUT_TIMES)('a replica that is stuck behind the mesh moves nothing backward (times: $hasTimes)', async ({ hasTimes }) => {
  const provider = new SequenceProvider();
  const feed = provider.declare(hasTimes);
  await storePeerValue(feed, 1000, 1000, hasTimes ? Date.now() : undefined);
  const stuck = provider.getAnswer(20_000);
  provider.rewrite = () => stuck;
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  await advance(90_000);
  expect(states.at(-1)).toBe('loading cached v1000 1000');
  expect(new Set(listPrices(states))).toEqual(new Set([1000]));
});

test.for(WITH_AND_WITHOUT_TIMES)('polling never shows a single absurd version (times: $hasTimes)', async ({ hasTimes }) => {
  const provider = new SequenceProvider();
  const states = await watchFeed(openMesh({ mode: 'direct' }), provider.declare(hasTimes));
  await advance(9000);
  provider.rewrite = (answer) => ((provider.rewrite = (next) => next), { ...answer, version: GLITCH_VERSION });
  await advance(9100);
  expect(listPrices(states)).not.toContain(GLITCH_VERSION);
  expect(states.at(-1)).toBe('live v1009 1009');
});

test.for(WITH_AND_WITHOUT_TIMES)('polling recovers from an absurd first version (times: $hasTimes)', async ({ hasTimes }) => {
  const provider = new SequenceProvider();
  provider.rewrite = (answer) => ((provider.rewrite = (next) => next), { ...answer, version: GLITCH_VERSION });
  const states = await watchFeed(openMesh({ mode: 'direct' }), provider.declare(hasTimes));
  await advance(12_100);
  expect(states.at(-1)).toBe('live e1 v1006 1006');
});

test.for(WITH_AND_WITHOUT_TIMES)('polling follows a restarted sequence in a new epoch (times: $hasTimes)', async ({ hasTimes }) => {
  const provider = new SequenceProvider();
  const states = await watchFeed(openMesh({ mode: 'direct' }), provider.declare(hasTimes));
  await advance(9000);
  provider.rewrite = (answer) => ({ ...answer, version: answer.version - 1005 });
  await advance(11_100);
  expect(states.at(-1)).toBe('live e1 v5 5');
});

test('without versions, responses from caches of different ages never move content backward, across a reload too', async () => {
  const provider = new SequenceProvider();
  const feed = provider.declare(false, { response: { content: 'price' }, pollIntervalMs: 1000 });
  let requestCount = 0;
  provider.rewrite = () => {
    const age = [0, 3, 1, 3][requestCount++ % 4] ?? 0;
    return { ...provider.getAnswer(age * 1000 + 500), age };
  };
  const shownPrices = [];
  for (let load = 0; load < 3; load++) {
    const mesh = openMesh({ mode: 'direct' });
    const states = await watchFeed(mesh, feed);
    await advance(12_500);
    mesh.close();
    shownPrices.push(...listPrices(states));
  }
  expectAscending(shownPrices);
  expect(shownPrices.at(-1)).toBeGreaterThanOrEqual(provider.getAnswer(5000).version);
});

test("the core's new epoch reaches the application, and a reload passes it back", async () => {
  const states = await watchFeed(openMesh(), prices);
  await getWorker().display(500, 100);
  await getWorker().display(3, 101, { epoch: 1 });
  await getWorker().display(4, 102, { epoch: 1 });
  expect(states).toEqual(['loading', 'live v500 100', 'live e1 v3 101', 'live e1 v4 102']);
  expect((await watchFeed(openMesh(), prices)).at(-1)).toBe('loading cached v4 102');
  expect(getWorker().findMessages('subscribe')).toMatchObject([{ restored: new TextEncoder().encode('102'), restoredEpoch: 1 }]);
});

test('the mesh replaces an absurd version that this browser polled', async () => {
  server.version = GLITCH_VERSION;
  const polling = openMesh({ mode: 'direct' });
  await watchFeed(polling, prices);
  polling.close();
  const states = await watchFeed(openMesh(), prices);
  for (const version of [7, 8, 9]) await getWorker().display(version, version);
  await getWorker().display(2, 2, { epoch: 1 });
  expect(states.slice(-2)).toEqual(['live e1 v9 9', 'live e2 v2 2']);
});

test('a reload starts from the newest content of two tabs whose epochs differ', async () => {
  await watchFeed(openMesh(), prices);
  const remaining = getWorker();
  const closing = openMesh();
  await watchFeed(closing, prices);
  await getWorker().display(GLITCH_VERSION, 1);
  await getWorker().display(10, 110, { epoch: 1 });
  closing.close();
  await advance(1000);
  await remaining.display(11, 111);
  expect((await watchFeed(openMesh(), prices)).at(-1)).toBe('loading cached v11 111');
  expect(getWorker().findMessages('subscribe')).toMatchObject([{ restoredEpoch: 1 }]);
});

// The core must not replace the stored value by the result of a request that may have overlapped its own.
test('a reload tells the core how long ago the value was stored', async () => {
  await storePeerValue(prices, 500, 100);
  await advance(3000);
  await watchFeed(openMesh(), prices);
  const [subscription] = getWorker().findMessages('subscribe');
  expect(subscription?.restoredAgeMs).toBeGreaterThanOrEqual(3000);
  expect(subscription?.restoredAgeMs).toBeLessThan(4000);
});
