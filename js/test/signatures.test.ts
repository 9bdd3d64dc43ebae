// @vitest-environment happy-dom
// A page checks the provider's signature on the responses that it requests itself.
import { expect, test } from 'vitest';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { declarePrices, openMesh, watchFeed } from './page.ts';
import { PUBLIC_KEY, signStatement } from './provider-key.ts';

const SIGNED = { url: '/prices/{id}', trust: { publicKey: PUBLIC_KEY }, response: { version: 'version', content: 'price', asOf: 'asOf', unchanged: 'unchanged', signature: 'signature' } };
const STATEMENT = { version: 7, content: '100', name: 'id=ETH' };

test.for<[string, object, string]>([
  ['its own statement', {}, 'live v7 100'],
  ['other content', { content: '101' }, 'loading provider_failed'],
  ['another version', { version: 6 }, 'loading provider_failed'],
  ['another time', { asOf: 1_800_000_000_000 }, 'loading provider_failed'],
  ['another feed', { name: 'id=BTC' }, 'loading provider_failed'],
  ['another source', { key: 'staging' }, 'loading provider_failed'],
])('a poll and fetchDirect of a response with the signature on %s', async ([, change, expected]) => {
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ version: 7, price: 100, signature: signStatement({ ...STATEMENT, ...change }) }));
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declarePrices({ ...SIGNED, fetch }).withParameters({ id: 'ETH' })];
  expect((await watchFeed(mesh, feed)).at(-1)).toBe(expected);
  expect(await mesh.fetchDirect(feed).then(({ data }) => data, String)).toEqual(expected.startsWith('live') ? 100 : expect.stringContaining('signature does not match trust.publicKey'));
});

test('a response without a signature is an error', async () => {
  expect((await watchFeed(openMesh({ mode: 'direct' }), declarePrices(SIGNED).withParameters({ id: 'ETH' }))).at(-1)).toContain('error value at response.signature is missing');
});

test("a stream's heartbeat needs a signature on its own time and the delivered content", () => {
  const { format } = getDefinition(declarePrices({ ...SIGNED, stream: {} }).withParameters({ id: 'ETH' }));
  const isAccepted = (message: object): boolean => !(format.stream?.parseMessage([format], new TextEncoder().encode(JSON.stringify(message))).items?.[0]?.outcome instanceof Error);
  const asOf = 1_800_000_000_000;
  const heartbeat = { version: 7, unchanged: true, asOf, signature: signStatement({ ...STATEMENT, asOf }) };
  expect([heartbeat, { version: 7, price: 100, signature: signStatement(STATEMENT) }, heartbeat, { ...heartbeat, asOf: asOf + 1 }].map(isAccepted)).toEqual([false, true, true, false]);
});
