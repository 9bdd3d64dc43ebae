// The built module makes each source's first request twice: from the document, and from the masked one.
import { readFileSync } from 'node:fs';
import { setImmediate as waitForTask } from 'node:timers/promises';
import { expect, test, vi } from 'vitest';
import { CredentialMask } from '../src/engine/credential-mask.ts';
import type { WorkerMessage } from '../src/engine/messages.ts';
import { ethereum, httpSource, oracle, type Feed } from '../src/index.ts';
import { getDefinition, type FeedDefinition } from '../src/sources/feed-definition.ts';
import { Driver } from '../src/worker/driver.ts';

const module = await WebAssembly.compile(readFileSync(new URL('../../dist/fetchmesh.wasm', import.meta.url)));
/** Each place escapes it differently. */
const secrets = { key: 'SECRET "/\\ +&' };
// A private feed is fetched at once.
const common = { key: 'prices', scope: 'private' } as const;
const stream = { subscribe: { key: '{key}' }, match: { type: 'price' }, protocols: ['SECRET-protocol', 'v.{token}'], onOpen: [{ login: 'SECRET "user" {key}', version: 2 }, 'SECRET {key}'] };

const FEEDS: Record<string, Feed<unknown>> = {
  'secrets in the URL, a header and the body': httpSource({ ...common, url: 'https://api.test/{key}/{id}?key={key}', headers: { a: 'SECRET', b: 'Bearer {key}', c: '' }, body: { key: 'x{key}' }, secrets }).withParameters({ id: 'a' }),
  'a key in the URL of an endpoint group': httpSource({ ...common, url: 'https://SECRET0123456789.api.test:8443/v1/SECRET0123456789/{id}', endpointGroup: 'prices' }).withParameters({ id: 'a' }),
  "a node's key": ethereum({ ...common, chainId: 1, url: 'https://node.test/{key}', secrets }).blocks(),
  "a WebSocket's user, protocols and messages": httpSource({ ...common, url: 'wss://SECRET:SECRET@api.test/', secrets: { ...secrets, token: 'SECRET' }, response: { publishedAt: 'time' }, stream }),
  "an oracle's bearer token": oracle({ ...common, scheme: 'pyth-pro-ed25519', url: 'wss://oracle.test/v1/stream', headers: { Authorization: 'Bearer SECRET' }, stream: true }).withParameters({ id: 1 }),
};

async function startDriver(): Promise<{ driver: Driver; messages: WorkerMessage[] }> {
  vi.stubGlobal('WebSocket', class { close(): void {} });
  const messages: WorkerMessage[] = [];
  const options = { namespace: 'test', trackers: ['ws://tracker.test'], device: 1, isMobile: false, isReceiveOnly: true, hasDirectFallback: false, curveUrl: '', signers: '{}' };
  const driver = new Driver(options, (batch) => messages.push(...batch));
  await driver.start(module);
  return { driver, messages };
}

/** Returns the feed's request and, for a stream, its first messages. */
async function buildInModule(feed: Feed<unknown>, document: string): Promise<Extract<WorkerMessage, { type: 'fetch' | 'stream_send' }>[]> {
  const { driver, messages } = await startDriver();
  driver.handleMessage({ type: 'subscribe', handle: 1, document, parameters: JSON.stringify(feed.parameters), restored: undefined });
  await waitForTask();
  expect(messages.filter(({ type }) => type === 'subscription_failed')).toEqual([]);
  const { request } = await vi.waitUntil(() => messages.find((message) => message.type === 'fetch'), { timeout: 20_000, interval: 2 });
  driver.handleMessage({ type: 'stream_data', request, data: new Uint8Array() });
  await waitForTask();
  driver.handleMessage({ type: 'close' });
  return messages.filter((message) => message.type === 'fetch' || message.type === 'stream_send');
}

test.for(Object.entries(FEEDS))('a mask hides and restores %s', { timeout: 60_000 }, async ([, feed]) => {
  const [definition, mask] = [getDefinition(feed), new CredentialMask()];
  const masked = mask.maskDocument(definition);
  expect(masked).not.toContain('SECRET');
  const expected = (await buildInModule(feed, definition.document)).map((message) => (message.type === 'fetch' ? message.httpRequest : message.text));
  const restored = (await buildInModule(feed, masked)).map((message) => (message.type === 'fetch' ? mask.restoreRequest(message.httpRequest) : mask.restoreText(message.text)));
  expect(restored).toEqual(expected);
  expect(JSON.stringify(restored)).toContain('SECRET');
  expect(restored.length > 1).toBe(definition.format.stream !== undefined);
});

test('a token lasts while its value is declared, and for one more document', () => {
  const mask = new CredentialMask();
  const maskUser = (user: string): string => mask.maskDocument(getDefinition(httpSource({ ...common, url: '/me', headers: { user } })));
  const first = maskUser('alice');
  expect([maskUser('alice'), maskUser('alice')]).toEqual([first, first]);
  maskUser('bob');
  expect(mask.restoreText(first)).toContain('alice');
  maskUser('carol');
  expect([mask.restoreText(first), new CredentialMask().restoreText(first)]).toEqual([first, first]);
});

/** Reports whether the module takes two documents for one feed. It refuses a tab's second subscription to that. */
async function isSameFeedInModule(documents: string[]): Promise<boolean> {
  const { driver, messages } = await startDriver();
  for (const [index, document] of documents.entries()) driver.handleMessage({ type: 'subscribe', handle: index + 1, document, parameters: '{}', restored: undefined });
  await waitForTask();
  driver.handleMessage({ type: 'close' });
  const failures = messages.filter((message) => message.type === 'subscription_failed');
  for (const failure of failures) expect(JSON.stringify(failure)).toContain('two different sources');
  return failures.length > 0;
}

// again-7.
test.for<object>([
  {},
  { 'X-Payment-Token': 'SECRET' },
  { 'X-Tier': ' SECRET ', 'x-tier-2': '', 'X-Currency': '{SECRET}', 'X-Api-Key': 'SECRET', 'X-Magic': 'SECRET {key}' },
  { Accept: 'application/json', Authorization: 'Bearer SECRET' },
  { 'X-Tier': undefined, 'X-Region': null },
])("a mask hides every header of a public feed, and keeps the feed's id: %j", { timeout: 60_000 }, async (headers) => {
  const declareWith = (added: object): FeedDefinition => getDefinition(httpSource({ key: 'prices', scope: 'public', trust: 'trustPeers', url: 'https://api.test/{key}', headers: { ...headers, ...added }, secrets }));
  const [masked = '', otherMasked = ''] = [{}, { 'X-Quote-Token': 'SECRET' }].map((added) => new CredentialMask().maskDocument(declareWith(added)));
  expect(masked + otherMasked).not.toContain('SECRET');
  expect([await isSameFeedInModule([declareWith({}).document, masked]), await isSameFeedInModule([masked, otherMasked])]).toEqual([true, false]);
});
