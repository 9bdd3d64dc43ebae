// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import type { Feed } from '../src/index.ts';
import { advance, declarePrices, getWorker, openMesh, server, watchFeed } from './page.ts';

test.for([
  ['direct', 'public'],
  ['direct', 'private'],
  ['mesh', 'public'],
] as const)('a page that resumes in %s mode shows no version of a %s feed below one that another page has shown', async ([mode, scope]) => {
  const feed = declarePrices({ pollIntervalMs: 1000, ...(scope === 'private' && { scope, trust: undefined }) });
  const publish = async (version: number): Promise<void> => {
    [server.version, server.price] = [version, version];
    if (mode === 'mesh') await getWorker().display(version, version);
    await advance(2500);
  };
  server.version = 1000;
  const mesh = openMesh({ mode });
  const states = await watchFeed(mesh, feed);
  await publish(1019);
  window.dispatchEvent(new Event('pagehide'));

  server.version = 1044;
  const nextPage = openMesh({ mode });
  await watchFeed(nextPage, feed);
  await publish(1044);
  nextPage.close();

  server.version = 1040;
  states.length = 0;
  window.dispatchEvent(new Event('pageshow'));
  await advance(100);
  for (const version of [1040, 1042, 1045]) await publish(version);
  expect(states.filter((state) => /v104[02]/.test(state))).toEqual([]);
  expect(mesh.getState(feed)).toMatchObject({ epoch: 0, version: 1045n });
});

test("a frozen page keeps its private value although another tab has stored another account's higher version", async () => {
  const declareAccount = (user: string, version: number): Feed<number> =>
    declarePrices({ scope: 'private', trust: undefined, pollIntervalMs: 1000, headers: { Authorization: user }, fetch: () => Promise.resolve(Response.json({ version, price: version })) });
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareAccount('alice', 5)];
  await watchFeed(mesh, feed);
  await advance(2000);
  document.dispatchEvent(new Event('freeze'));
  await watchFeed(openMesh({ mode: 'direct' }), declareAccount('bob', 105));
  await advance(2000);
  document.dispatchEvent(new Event('resume'));
  await advance(2000);
  expect(mesh.getState(feed)).toMatchObject({ status: 'live', data: 5 });
});
