// @vitest-environment happy-dom
// The user of a private feed changes while it stays subscribed, by a cookie or a token that the declaration does not have.
import { expect, test, vi } from 'vitest';
import { ethereum, type Feed, type HttpSourceOptions } from '../src/index.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { hasUnknownUser } from '../src/sources/request-settings.ts';
import { advance, declarePrices, openMesh, server, watchFeed } from './page.ts';

const declareAccount = (options: Partial<HttpSourceOptions<number>> = {}): Feed<number> => declarePrices({ scope: 'private', pollIntervalMs: 1000, ...options });

/** Returns the states that follow the first user's live value, 100 in version 5000. */
async function listLaterStates(feed: Feed<number>, change: () => unknown, durationMs: number): Promise<string[]> {
  server.version = 5000;
  const states = await watchFeed(openMesh({ mode: 'direct' }), feed);
  expect(states.splice(0).at(-1)).toBe('live v5000 100');
  change();
  await advance(durationMs);
  return states;
}

test.for([{}, { url: `${location.origin}/me` }, { url: 'https://api.test/me', fetch: (url: string, init: RequestInit) => fetch(url, init) }])("the previous user's value ends with its lease when the next one has a lower version: %j", async (options) => {
  expect(await listLaterStates(declareAccount(options), () => Object.assign(server, { version: 7, price: 1 }), 8000)).toEqual(['loading below_stored_version']);
});

test("the next user's value replaces one with the same version", async () => {
  expect((await listLaterStates(declareAccount(), () => (server.price = 1), 8000)).at(-1)).toMatch(/ v5000 1$/);
});

test.for<[string, () => Response, string]>([
  ['HTTP 401', () => new Response('', { status: 401 }), 'error provider returned HTTP 401'],
  ['a login page', () => new Response('<html>'), 'loading provider_failed'],
  ['an outage, which shows no other user', () => new Response('', { status: 503 }), 'stale provider_failed v5000 100'],
])('the state after %s', async ([, respond, expected]) => {
  expect(await listLaterStates(declareAccount(), () => vi.stubGlobal('fetch', () => Promise.resolve(respond())), 8000)).toEqual([expected]);
});

test('a user who signs in after a sign-out has a value after 20 s, in a new epoch', async () => {
  const states = await listLaterStates(declareAccount(), () => (server.status = 401), 1500);
  Object.assign(server, { status: 200, version: 7, price: 1 });
  await advance(23_000);
  expect(states).toEqual(['error provider returned HTTP 401', 'loading below_stored_version', 'live e1 v7 1']);
});

test.for([{ owner: 'alice' }, { headers: { Authorization: 'alice' } }, { url: 'https://api.test/alice' }])('a feed that names its user, or sends no cookie, keeps its value: %j', async (options) => {
  expect(await listLaterStates(declareAccount(options), () => (server.status = 401), 8000)).toEqual(['error provider returned HTTP 401 v5000 100']);
});

test('one response of a lagging replica discards nothing', async () => {
  const states = await listLaterStates(declareAccount(), () => (server.version = 4999), 1200);
  server.version = 5001;
  await advance(3000);
  expect(states.filter((state) => !/ v500\d 100$/.test(state))).toEqual([]);
});

test.fails('unnamed-user: the value of the previous user ends when the cookie changes', async () => {
  expect(await listLaterStates(declareAccount(), () => (server.price = 1), 500)).not.toEqual([]);
});

test("a chain's state belongs to no user", () => {
  expect(hasUnknownUser(getDefinition(ethereum({ url: '/rpc', chainId: 1, scope: 'private', fetch }).blocks()).options)).toBe(false);
});
