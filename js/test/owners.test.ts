// @vitest-environment happy-dom
// The floors of private feeds in a browser with several users.
import { expect, test, vi } from 'vitest';
import earlierStateCases from '../../testdata/earlier-state-cases.json' with { type: 'json' };
import type { Feed, HttpSourceOptions } from '../src/index.ts';
import type { Sample } from '../src/lease/contract.ts';
import { mayBeEarlierState } from '../src/lease/earlier-state.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { hashStorageKey, ValueStore } from '../src/value-store.ts';
import { advance, declarePrices, openMesh, server, watchFeed } from './page.ts';

const DAY_MS = 86_400_000;
const BELOW_FLOOR = ['loading below_stored_version'];

function declareAccount(options: Partial<HttpSourceOptions<number>> = {}): Feed<number> {
  return declarePrices({ scope: 'private', pollIntervalMs: 1000, ...options });
}

/** Returns the states after `loading` of a page in which the provider answers with `version` for `durationMs`. */
async function runPage(feed: Feed<number>, version: number, durationMs = 0): Promise<string[]> {
  Object.assign(server, { version, price: version });
  const mesh = openMesh({ mode: 'direct' });
  const states = await watchFeed(mesh, feed);
  await advance(durationMs);
  const shownStates = states.slice(1);
  mesh.close();
  return shownStates;
}

test('each owner has its own floor, which outlasts a stuck replica and a new token', async () => {
  const declareFor = (owner: string, token: string): Feed<number> => declareAccount({ owner, headers: { Authorization: token } });
  expect(await runPage(declareFor('alice', 'first'), 50)).toEqual(['live v50 50']);
  expect(await runPage(declareFor('bob', 'first'), 7)).toEqual(['live v7 7']);
  expect(await runPage(declareFor('alice', 'second'), 49, 120_000)).toEqual(BELOW_FLOOR);
  expect(await runPage(declareFor('bob', 'second'), 8)).toEqual(['live v8 8']);
  expect(JSON.stringify(Object.entries(localStorage))).not.toMatch(/alice|bob/);
});

test('two owners in one page share no state', async () => {
  const mesh = openMesh({ mode: 'direct' });
  await watchFeed(mesh, declareAccount({ owner: 'alice' }));
  server.status = 503;
  expect(await watchFeed(mesh, declareAccount({ owner: 'bob' }))).toEqual(['loading', 'loading provider_failed']);
});

test.for([{}, { version: 'version' }])('without an owner, a user with other headers is held back by the stored publish time for only 20 s (%j)', async (layout) => {
  const declareFor = (user: string): Feed<number> => declareAccount({ headers: { Authorization: user }, response: { ...layout, content: 'price', publishedAt: { header: 'Updated-At' } } });
  server.headers = { 'Updated-At': String(Date.now() - DAY_MS) };
  await runPage(declareFor('alice'), 50);
  server.headers = { 'Updated-At': String(Date.now() - 2 * DAY_MS) };
  const expected = 'version' in layout ? /^live e1 v7 7$/ : /^live v\d+ 7$/;
  expect((await runPage(declareFor('bob'), 7, 21_000)).at(-1)).toMatch(expected);
  expect((await runPage(declareFor('bob'), 7)).at(-1)).toMatch(expected);
});

test('without an owner, a new token keeps the floor against a lagging replica, and the same one for good', async () => {
  await runPage(declareAccount({ headers: { Authorization: 'first' } }), 50);
  expect(await runPage(declareAccount({ headers: { Authorization: 'second' } }), 49, 120_000)).toEqual(BELOW_FLOOR);
  expect(await runPage(declareAccount({ headers: { Authorization: 'second' } }), 50)).toEqual(['live v50 50']);
  expect(await runPage(declareAccount({ headers: { authorization: 'second' } }), 49, 120_000)).toEqual(BELOW_FLOOR);
});

test('without an owner, a user with other headers whose version is just below loads once no replica can lag that long', async () => {
  await runPage(declareAccount({ headers: { Authorization: 'alice' } }), 50);
  vi.setSystemTime(Date.now() + 570_000);
  expect(await runPage(declareAccount({ headers: { Authorization: 'bob' } }), 45, 25_000)).toEqual(BELOW_FLOOR);
  expect(await runPage(declareAccount({ headers: { Authorization: 'bob' } }), 45, 21_000)).toEqual([...BELOW_FLOOR, 'live e1 v45 45']);
});

test.for([{}, { version: 'version' }])('without an owner, the next user of a cookie loads once the stored version is older than any lag (%j)', async (layout) => {
  const feed = declareAccount({ response: { ...layout, content: 'price', publishedAt: { header: 'Updated-At' } } });
  server.headers = { 'Updated-At': String(Date.now() - DAY_MS) };
  await runPage(feed, 50);
  server.headers = { 'Updated-At': String(Date.now() - 2 * DAY_MS) };
  vi.setSystemTime(Date.now() + 570_000);
  expect(await runPage(feed, 7, 25_000)).toEqual(BELOW_FLOOR);
  expect((await runPage(feed, 7, 21_000)).at(-1)).toMatch(/^live .*v\d+ 7$/);
});

test('an old floor still holds against a version just below it, and for the same token against any', async () => {
  const withToken = declareAccount({ key: 'token', headers: { Authorization: 'alice' } });
  for (const feed of [declareAccount(), withToken]) await runPage(feed, 50);
  vi.setSystemTime(Date.now() + DAY_MS);
  expect(await runPage(declareAccount(), 45, 30_000)).toEqual(BELOW_FLOOR);
  expect(await runPage(withToken, 7, 30_000)).toEqual(BELOW_FLOOR);
});

test.fails('open-18: the next user of a cookie loads although their version is just below the stored one', async () => {
  await runPage(declareAccount(), 50);
  vi.setSystemTime(Date.now() + DAY_MS);
  expect((await runPage(declareAccount(), 45, 30_000)).at(-1)).toMatch(/^live/);
});

test.for(earlierStateCases)('record.MayBeEarlierState: $name', ({ isUnversioned, shown, fetched, ageMs, utc, expected }) => {
  const buildSample = (fields: { version: number }): Sample => ({ epoch: 0, revision: 0n, content: undefined, publishedAt: 0, asOf: 0, nextAt: 0, ...fields, version: BigInt(fields.version) });
  expect(mayBeEarlierState({ ...getDefinition(declareAccount()).contract, isUnversioned }, buildSample(shown), buildSample(fetched), ageMs, utc)).toBe(expected);
});

const EARLIER_KEYS: Record<string, (feed: Feed<number>) => string> = {
  '0.1.0': (feed) => `"test"${getDefinition(feed).format1Id}`,
  '0.2.0': (feed) => `"test"${getDefinition(feed).storageId}`,
  '0.3.0': (feed) => hashStorageKey(`"test"${getDefinition(feed).storageId}`),
};

/** Writes version 50 as `release` did, and with content, which no release stored for a private feed. */
function writeEarlierRow(release: string): Promise<void> {
  const entry = { epoch: 0, version: 50n, revision: 0n, content: new TextEncoder().encode('50'), publishedAt: undefined, record: undefined };
  return new ValueStore(() => undefined).write(EARLIER_KEYS[release]?.(declareAccount()) ?? '', entry);
}

test.for(Object.keys(EARLIER_KEYS))('a private row of %s is the floor until an owner has passed it, and is never cached', async (release) => {
  await writeEarlierRow(release);
  expect(await runPage(declareAccount({ headers: { Authorization: 'alice' } }), 49, 120_000)).toEqual(BELOW_FLOOR);
  expect(await runPage(declareAccount({ owner: 'alice' }), 49, 120_000)).toEqual(BELOW_FLOOR);
  expect(await runPage(declareAccount({ owner: 'alice' }), 50)).toEqual(['live v50 50']);
  expect(await runPage(declareAccount({ owner: 'bob' }), 7, 21_000)).toEqual([...BELOW_FLOOR, 'live e1 v7 7']);
  expect(await runPage(declareAccount({ owner: 'bob' }), 7)).toEqual(['live e1 v7 7']);
  expect(await runPage(declareAccount({ owner: 'alice' }), 49, 120_000)).toEqual(BELOW_FLOOR);
});

test.for(Object.keys(EARLIER_KEYS))('a private row of %s that a higher owner has passed still holds for 20 s against a lagging replica', async (release) => {
  await writeEarlierRow(release);
  expect(await runPage(declareAccount({ owner: 'bob' }), 500)).toEqual(['live v500 500']);
  expect(await runPage(declareAccount({ owner: 'alice' }), 49, 19_000)).toEqual(BELOW_FLOOR);
  expect(await runPage(declareAccount({ owner: 'alice' }), 50)).toEqual(['live v50 50']);
});

test.for(Object.keys(EARLIER_KEYS))('an owner whom a private row of %s holds back has a reason, and loads under a new key', async (release) => {
  await writeEarlierRow(release);
  expect(await runPage(declareAccount({ owner: 'bob' }), 7, 120_000)).toEqual(BELOW_FLOOR);
  expect(await runPage(declareAccount({ owner: 'bob', key: 'prices/v2' }), 7)).toEqual(['live v7 7']);
});

test.for(Object.keys(EARLIER_KEYS))('a private row of %s is not shown in a source that has become public', async (release) => {
  await writeEarlierRow(release);
  server.status = 503;
  expect(await runPage(declareAccount({ scope: 'public' }), 50)).toEqual(['loading provider_failed']);
});

test('a public value is not shown in a source that has become private', async () => {
  await runPage(declareAccount({ scope: 'public' }), 50);
  server.status = 503;
  for (const owner of [undefined, 'alice']) expect(await runPage(declareAccount({ owner }), 50)).toEqual(['loading provider_failed']);
});

test('owner must be a nonempty string, of a private source', () => {
  expect(() => declareAccount({ owner: '' })).toThrow('source "prices": owner is empty');
  expect(() => declareAccount({ owner: 7 as unknown as string })).toThrow('owner has type number, expected string');
  expect(() => declareAccount({ owner: 'alice', scope: 'public' })).toThrow('owner is set in a public source');
});

test.for([true, false])('a lagging first response does not keep its replaced content live in a private feed (hasReorgs: %s)', async (hasReorgs) => {
  const response = { price: 20, lagMs: 0 };
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ version: 100, price: response.price, asOf: Date.now() - response.lagMs }));
  const feed = declareAccount({ owner: 'alice', hasReorgs, fetch, response: { version: 'version', content: 'price', asOf: 'asOf' } });
  await runPage(feed, 100, 1000);
  Object.assign(response, { price: 10, lagMs: 4000 });
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  await advance(500);
  Object.assign(response, { price: 20, lagMs: 0 });
  await advance(5000);
  expect(states.at(-1)).toBe('live v100 20');
  if (hasReorgs) expect(states.filter((state) => state.endsWith(' 10'))).toEqual([]);
});
