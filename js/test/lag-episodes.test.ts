// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import { advance, declarePrices, getUtc, openMesh, setDeviceClockError, watchFeed } from './page.ts';

/** Declares a sampled feed with a version every `intervalMs`, whose responses have the state at `getTime()`. */
function declareReplica(intervalMs: number, getTime: () => number, hasDate = false): ReturnType<typeof declarePrices> {
  const startedAt = Date.now() - 60_000;
  const fetch = (): Promise<Response> => {
    const version = Math.floor((getTime() - startedAt) / intervalMs);
    return Promise.resolve(Response.json({ version, price: version, time: startedAt + version * intervalMs }, { headers: hasDate ? { Date: new Date().toUTCString() } : {} }));
  };
  return declarePrices({ fetch, response: { version: 'version', content: 'price', publishedAt: 'time' }, timing: { mode: 'sampled', periodMs: 2000 } });
}

test('the stall of a busy sampled feed is marked after an episode of lag', async () => {
  let getTime = (): number => Date.now();
  const states = await watchFeed(openMesh({ mode: 'direct' }), declareReplica(1000, () => getTime()));
  await advance(25_000);
  getTime = () => Date.now() - 8000;
  await advance(20_000);
  getTime = () => Date.now();
  await advance(35_000);
  expect(states.at(-1)).toMatch(/^live /);
  const stalledAt = Date.now();
  getTime = () => stalledAt;
  await advance(10_000);
  expect(states.at(-1)).toMatch(/^stale /);
});

test('after a reload, a replica that was seen to lag is not live when it reaches the stored version', async () => {
  let lagMs = 0;
  const feed = declareReplica(10_000, () => Date.now() - lagMs);
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  await advance(35_000);
  mesh.close();
  lagMs = 20_000;
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  await advance(22_000);
  expect(states.filter((state) => state.startsWith('live '))).toEqual([]);
});

test.for([true, false])('a replica that was seen to lag is not live at the known version or the next, until it is current (reloaded: %s)', async (isReloaded) => {
  let lagMs = 0;
  const feed = declareReplica(10_000, () => Date.now() - lagMs, true);
  const mesh = openMesh({ mode: 'direct' });
  let states = await watchFeed(mesh, feed);
  await advance(35_000);
  lagMs = 20_000;
  if (isReloaded) {
    mesh.close();
    states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  }
  await advance(8000);
  const startIndex = states.length;
  await advance(50_000);
  expect(states.slice(startIndex).filter((state) => state.startsWith('live '))).toEqual([]);
  lagMs = 0;
  await advance(25_000);
  expect(states.at(-1)).toMatch(/^live /);
});

test.for([false, true])('a device that is 2 minutes slow does not follow a replica that is 90 s behind (reloaded: %s)', async (isReloaded) => {
  setDeviceClockError(-120_000);
  let lagMs = 0;
  const startedAt = getUtc() - 200_000;
  const fetch = (): Promise<Response> => {
    const version = Math.floor((getUtc() - lagMs - startedAt) / 2000);
    return Promise.resolve(Response.json({ version, price: version, time: startedAt + version * 2000 }));
  };
  const feed = declarePrices({ fetch, response: { version: 'version', content: 'price', publishedAt: 'time' }, timing: { mode: 'declared', periodMs: 2000 } });
  let mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, feed);
  await advance(6000);
  const { version } = mesh.getState(feed);
  lagMs = 90_000;
  if (isReloaded) {
    mesh.close();
    await watchFeed((mesh = openMesh({ mode: 'direct' })), feed);
  }
  await advance(30_000);
  expect(mesh.getState(feed)).toMatchObject(isReloaded ? { status: 'loading', cached: { version } } : { status: 'stale', version });
});

test('a device that is 20 s fast is live from the first version with irregular hints', async () => {
  const intervalsMs = [3000, 11_000, 2000, 4000, 3000, 12_000, 2500];
  setDeviceClockError(20_000);
  let [version, publishedAt] = [0, getUtc()];
  const getNextTime = (): number => publishedAt + (intervalsMs[version % intervalsMs.length] ?? 0);
  const fetch = (): Promise<Response> => {
    while (getNextTime() <= getUtc()) [publishedAt, version] = [getNextTime(), version + 1];
    return Promise.resolve(Response.json({ version, price: version, time: publishedAt, next: getNextTime() }));
  };
  const timing = { mode: 'hint', minIntervalMs: 2000, maxIntervalMs: 12_000 } as const;
  const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ fetch, response: { version: 'version', content: 'price', publishedAt: 'time', nextAt: 'next' }, timing }));
  await advance(105_000);
  expect(states.filter((state) => !state.startsWith('live '))).toEqual(['loading']);
});
