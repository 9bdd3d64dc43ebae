// @vitest-environment happy-dom
import { expect, test, vi } from 'vitest';
import { advance, declarePrices, getWorker, openMesh, server, watchFeed } from './page.ts';

const TIMING = { mode: 'sampled', periodMs: 2000 } as const;

/** Returns the state 110 s after a source without versions has gone back to an earlier publication. */
async function serveEarlierPublication(isReloaded: boolean, hasAsOf: boolean): Promise<string | undefined> {
  let publication = { price: 2, time: Date.now() };
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ ...publication, now: Date.now() }));
  const feed = declarePrices({ fetch, response: { content: 'price', publishedAt: 'time', ...(hasAsOf && { asOf: 'now' }) }, timing: TIMING });
  const mesh = openMesh({ mode: 'direct' });
  let states = await watchFeed(mesh, feed);
  await advance(10_000);
  publication = { price: 1, time: publication.time - 30_000 };
  if (isReloaded) {
    mesh.close();
    states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  }
  await advance(110_000);
  return states.at(-1);
}

test.for([
  { isReloaded: false, hasAsOf: true },
  { isReloaded: true, hasAsOf: true },
  { isReloaded: false, hasAsOf: false },
  { isReloaded: true, hasAsOf: false },
])('a stuck replica of a source without versions does not replace later content (%j)', async ({ isReloaded, hasAsOf }) => {
  expect(await serveEarlierPublication(isReloaded, hasAsOf)).toMatch(isReloaded ? /^loading cached v\d+ 2$/ : /^stale \w+ v\d+ 2$/);
});

// The previous test has the same inputs, and needs the opposite answer.
test.fails('recheck-2: a withdrawn publication is replaced', async () => {
  expect(await serveEarlierPublication(false, true)).toMatch(/^live v\d+ 1$/);
});

test('without times, a fork that a reorg has replaced shows again only if it lasts', async () => {
  let price = 1;
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ version: 100, price }));
  const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ fetch, hasReorgs: true, response: { version: 'version', content: 'price' }, timing: TIMING }));
  price = 2;
  await advance(10_000);
  price = 1;
  await advance(4000);
  expect(states.at(-1)).toMatch(/ v100 2$/);
  await advance(10_000);
  expect(states.at(-1)).toBe('live v100 1');
});

test('without times, the next response undoes one with another fork', async () => {
  const prices: number[] = [];
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ version: 100, price: prices.pop() ?? 1 }));
  const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ fetch, hasReorgs: true, response: { version: 'version', content: 'price' }, timing: TIMING }));
  prices.push(2);
  await advance(5000);
  expect(states).toContain('live v100 2');
  expect(states.at(-1)).toBe('live v100 1');
});

test('after a reload, an earlier publication that Age dates before the stored one is not a withdrawal', async () => {
  const startedAt = Date.now();
  let isCached = false;
  const fetch = (): Promise<Response> =>
    Promise.resolve(isCached ? Response.json({ price: 1, time: startedAt - 30_000 }, { headers: { Age: String(Math.floor((Date.now() - startedAt) / 1000) + 5) } }) : Response.json({ price: 2, time: startedAt }));
  const feed = declarePrices({ fetch, response: { content: 'price', publishedAt: 'time' }, timing: { mode: 'none', minIntervalMs: 2000, maxLagMs: 0 } });
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  await advance(10_000);
  mesh.close();
  isCached = true;
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  await advance(180_000);
  expect(states.at(-1)).toMatch(/^loading cached v\d+ 2$/);
});

async function expectFloorAgainstStuckReplica(scope: 'public' | 'private', firstVersion = 139): Promise<void> {
  let version = 158;
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ version, price: version }));
  const feed = declarePrices({ fetch, scope, response: { version: 'version', content: 'price' }, timing: TIMING });
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  await advance(10_000);
  mesh.close();
  version = firstVersion;
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  for (; version < 145; version++) await advance(1000);
  await advance(180_000);
  expect(states).toEqual(scope === 'public' ? ['loading', 'loading cached v158 158'] : ['loading', 'loading below_stored_version']);
}

test('after a reload, a replica that advances and then sticks does not lower the version', () => expectFloorAgainstStuckReplica('public'));

test('nor does one that is stuck from its first response', () => expectFloorAgainstStuckReplica('public', 145));

test.for([139, 145])('nor does a stuck replica lower the version of a private feed (first version: %i)', (firstVersion) => expectFloorAgainstStuckReplica('private', firstVersion));

test('after a reload, a numbering that has restarted and rested is followed once it advances', async () => {
  let version = 100_000;
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ version, price: version }));
  const feed = declarePrices({ fetch, response: { version: 'version', content: 'price' }, timing: TIMING });
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  mesh.close();
  version = 90_000;
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  await advance(180_000);
  version++;
  await advance(5000);
  expect(states.at(-1)).toMatch(/^live .*90001$/);
});

/** Polls the version 500, and returns the last state of each later visit. A visit is an hour after the last, and has each of its versions for `durationMs`. */
async function listStatesOfVisits(mode: 'direct' | 'mesh', visits: number[][], durationMs = 30_000): Promise<(string | undefined)[]> {
  const feed = declarePrices({ timing: TIMING });
  server.version = 500;
  let mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  const lastStates = [];
  for (const versions of visits) {
    mesh.close();
    vi.setSystemTime(Date.now() + 3_600_000);
    server.version = versions[0] ?? 0;
    const states = await watchFeed((mesh = openMesh({ mode })), feed);
    for (const version of versions) {
      server.version = version;
      for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 2000) {
        if (mode === 'mesh') await getWorker().display(version, 100);
        await advance(2000);
      }
    }
    lastStates.push(states.at(-1));
  }
  return lastStates;
}

test.for(['direct', 'mesh'] as const)('a numbering that has restarted and advances only between visits is followed in %s mode', async (mode) => {
  expect(await listStatesOfVisits(mode, [[1], [1], [2]])).toEqual(['loading cached v500 100', 'loading cached v500 100', 'live e1 v2 100']);
});

test('so is one whose first visit met a lagging replica of the old numbering', async () => {
  expect(await listStatesOfVisits('direct', [[499], [1], [2]])).toEqual(['loading cached v500 100', 'loading cached v500 100', 'live e1 v2 100']);
});

test('a replica that has advanced in one visit and is stuck in the next does not lower the version', async () => {
  expect(await listStatesOfVisits('direct', [[480, 485], [485]])).toEqual(['loading cached v500 100', 'loading cached v500 100']);
});

test('two stuck replicas are no numbering that advances if the shown version was confirmed between them', async () => {
  expect(await listStatesOfVisits('direct', [[480], [500], [485]])).toEqual(['loading cached v500 100', 'live v500 100', 'loading cached v500 100']);
});
