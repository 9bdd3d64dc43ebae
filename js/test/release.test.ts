// @vitest-environment happy-dom
import { expect, test, vi } from 'vitest';
import { isReleaseBefore } from '../src/release.ts';
import { parseRemoteConfig } from '../src/remote-config.ts';
import { advance, declarePrices, events, getWorker, openMesh, server, watchFeed } from './page.ts';

const OPTIONS = { remoteConfigUrl: '/mesh.json', remoteConfigIntervalMs: 1000 };
const listOutdatedEvents = (): unknown[] => events.filter(({ type }) => type === 'outdated');

test.for([
  ['2.9.1', '2.10.0', true],
  ['2.10', '2.10.0', false],
  ['2.10', '2.10.1', true],
  ['V3', ' 2.99 ', false],
  ['2027-01-09', '2027-01-10', true],
  [1042, 1042, false],
  [undefined, 1, true],
] as const)('the release %s is before %s: %s', ([release, minRelease, expected]) => {
  expect(isReleaseBefore(release, minRelease)).toBe(expected);
});

test('a release without an order is refused, and as minRelease it stops no tab', () => {
  expect(() => openMesh({ release: '6a2397b' })).toThrow('release is "6a2397b", expected an integer or a string of numbers');
  for (const text of ['{"mode":"mesh","minRelease":2.10}', '{"mode":"mesh","minRelase":"3"}']) {
    expect(parseRemoteConfig(text)).toMatchObject({ config: { mode: 'mesh', minRelease: undefined }, problems: [expect.stringContaining('minRelease')] });
  }
});

test('an older tab stops its public feeds at its time in the window, with one event, until minRelease is lowered', async () => {
  vi.spyOn(Math, 'random').mockReturnValue(0.5);
  server.remoteConfig = { mode: 'mesh' };
  const mesh = openMesh({ ...OPTIONS, release: '1.9' });
  const states = await watchFeed(mesh, declarePrices());
  const privateStates = await watchFeed(mesh, declarePrices({ key: 'account', scope: 'private', trust: undefined }));
  server.remoteConfig = { mode: 'mesh', minRelease: '1.10', rollbackWindowMs: 20_000 };
  await advance(9000);
  await getWorker().display(1, 100);
  expect([states.at(-1), listOutdatedEvents()]).toEqual(['live v1 100', []]);

  server.remoteConfig = { ...server.remoteConfig, minRelease: '1.11' };
  await advance(3000);
  expect([states.at(-1), privateStates.at(-1), getWorker().isTerminated]).toEqual(['stale outdated v1 100', 'live v1 100', true]);
  await advance(20_000);
  expect(listOutdatedEvents()).toEqual([{ type: 'outdated', minRelease: '1.11' }]);

  server.remoteConfig = { mode: 'mesh', minRelease: '1.9' };
  await advance(2000);
  await getWorker().display(2, 101);
  expect(states.at(-1)).toBe('live v2 101');
});
