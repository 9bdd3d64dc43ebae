import { expect, expectTypeOf, test, vi } from 'vitest';
import { createMesh, ethereum, httpSource, type HttpSourceOptions, type Source, type MeshOptions } from '../src/index.ts';
import { readBody } from '../src/provider-client.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';

const VALID = { key: 'prices/v1', scope: 'public', trust: 'trustPeers', url: 'https://api.test/prices' } as const;
const encode = (text: string): Uint8Array => new TextEncoder().encode(text);

test.for<[object, string]>([
  [{ timing: { mode: 'sampled', periodMs: NaN } }, 'periodMs is NaN, expected a finite number'],
  [{ validate: true }, 'validate has type boolean, expected function'],
  [{ trust: { verify: 'yes' } }, 'trust.verify has type string, expected function'],
  [{ parser: () => 1 }, 'parser is a function, expected one only for'],
  [{ feed: 'x'.repeat(128 << 10) }, 'expected at most 131072'],
])('httpSource refuses option set %#', ([change, message]) => {
  expect(() => httpSource({ ...VALID, ...change } as HttpSourceOptions<unknown>)).toThrow(message);
});

test.for<[object, string]>([
  [{ namespace: '' }, 'namespace is missing'],
  [{ trackers: [] }, 'trackers is missing or empty'],
  [{ trackers: ['https://tracker.test'] }, 'expected ws://HOST'],
  [{ mode: 'p2p' }, 'mode is "p2p"'],
])('createMesh refuses %j', ([change, message]) => {
  expect(() => createMesh({ namespace: 'test', trackers: ['wss://tracker.test'], ...change } as MeshOptions)).toThrow(message);
});

test('a template needs exactly its parameters', () => {
  const source = httpSource({ ...VALID, url: 'https://api.test/balance/{address}' });
  expect(() => getDefinition(source)).toThrow('pass source.withParameters');
  // @ts-expect-error -- The parameter is missing.
  expect(() => source.withParameters({})).toThrow('parameter "address" is "undefined"');
  expect(() => source.withParameters({ address: '..' })).toThrow('parameter "address" is ".."');
  // @ts-expect-error -- The parameter is unknown.
  expect(() => source.withParameters({ address: 'a', other: 1 })).toThrow('unknown key "other"');
  expect(source.withParameters({ address: 1 }).id).toBe(source.withParameters({ address: '1' }).id);
  expect(source.withParameters({ address: 1 }).id).not.toBe(source.withParameters({ address: 2 }).id);
});

test('the types know the parameters of literal templates, and require trust for a public source', () => {
  const origin = String('https://api.test');
  const body = { query: '{ price }', variables: [{ id: '{id}', key: '{apiKey}' }] } as const;
  expectTypeOf(httpSource({ ...VALID, url: `${origin}/{chain}`, body, secrets: { apiKey: 'k' }, response: { content: 'data.{field}' }, parse: Number })).toEqualTypeOf<
    Source<number, 'chain' | 'id' | 'field'>
  >();
  expectTypeOf(httpSource({ ...VALID, url: String(`${origin}/{id}`), feed: 'price/{id}' })).toEqualTypeOf<Source<unknown, 'id'>>();
  expectTypeOf(httpSource({ ...VALID, url: origin })).toEqualTypeOf<Source<unknown>>();
  expectTypeOf(httpSource<number>({ ...VALID, feed: '{id}', body, secrets: { apiKey: 'k' }, response: 'envelope' })).toEqualTypeOf<Source<number>>();
  const source: Source<unknown> = httpSource({ key: 'k', scope: 'private', url: '/p/{id}' });
  expect(source.withParameters({ id: 1 }).parameters).toEqual({ id: 1 });
  // @ts-expect-error -- trust is missing.
  expect(() => httpSource({ key: 'k', scope: 'public', url: '/prices' })).toThrow('trust is missing');
  // @ts-expect-error -- trust is missing.
  expect(() => ethereum({ chainId: 1, scope: 'public', url: '/rpc' })).toThrow('trust is missing');
  // @ts-expect-error -- The key is misspelled.
  expect(() => httpSource({ ...VALID, hasReorg: true })).toThrow('unknown key');
});

test('a relative URL is resolved for the identity, and requested as it is', () => {
  const declareAt = (href: string): ReturnType<typeof getDefinition> => {
    vi.stubGlobal('location', { href });
    return getDefinition(httpSource({ ...VALID, url: '/prices' }));
  };
  const [production, staging] = [declareAt('https://api.test/cart'), declareAt('https://staging.test/cart')];
  vi.unstubAllGlobals();
  expect(production.id).toBe(httpSource(VALID).id);
  expect(staging.id).not.toBe(production.id);
  expect(JSON.parse(staging.document)).toMatchObject({ endpointGroup: 'https://staging.test/prices' });
  expect(staging.format.buildRequest().url).toBe('/prices');
});

test('a feed knows the id under which release 0.1.0 stored it', () => {
  const source = httpSource({ ...VALID, url: '/p/{id}', response: { version: { path: 't', format: 'unixMs' } } });
  expect(getDefinition(source.withParameters({ id: 1 })).format1Id).toBe('["prices/v1",[["id","1"]],"public","trustPeers",{"path":"t","format":"unixMs"}]');
  expect(getDefinition(httpSource(VALID)).format1Id).toBe('["prices/v1",[],"public","trustPeers",null]');
  expect(getDefinition(ethereum({ scope: 'private', url: '/rpc', chainId: 1 }).blocks()).format1Id).toBe('["ethereum/block",[],"private",null,[1,"latest",{"query":"block"}]]');
});

test('the id of a feed, which is stored, has no credentials', () => {
  const secret = { url: 'https://api.test/SECRET', headers: { Authorization: 'SECRET' } };
  expect(httpSource({ ...VALID, ...secret, body: { key: 'SECRET' } }).id).not.toContain('SECRET');
  expect(ethereum({ ...VALID, ...secret, chainId: 1 }).blocks().id).not.toContain('SECRET');
});

test('balances are one feed in any order and letter case of the addresses', () => {
  const chain = ethereum({ ...VALID, chainId: 1 });
  const [a, b] = [`0x${'ab'.repeat(20)}`, `0x${'cd'.repeat(20)}`];
  expect(chain.balances([a, b]).id).toBe(chain.balances([b.toUpperCase(), a]).id);
  expect(chain.balances([a]).id).not.toBe(chain.balances([b]).id);
  expect(() => chain.balances([a, '0x12'])).toThrow('addresses[1] is "0x12"');
  expect(() => ethereum({ ...VALID, chainId: 10 })).toThrow('blockTimeMs is missing');
});

test('integers beyond 2^53 keep their value', async () => {
  const data = await getDefinition(httpSource(VALID)).decode(encode('{"a":[-9007199254740993,9007199254740991,0.1234567890123456789],"__proto__":1}'));
  expect(Object.entries(data as object)).toEqual([['a', [-9007199254740993n, 9007199254740991, 0.12345678901234568]], ['__proto__', 1]]);
});

test('content passes the verifier, parse and validate', async () => {
  const feed = getDefinition(
    httpSource({
      ...VALID,
      trust: { verify: (content) => Promise.resolve(content.length < 12) },
      parse: (json: { p: number }) => json.p,
      validate: (price) => price > 0,
    }),
  );
  await expect(feed.decode(encode('{"p":2}'))).resolves.toBe(2);
  await expect(feed.decode(encode('{"p":0}'))).rejects.toThrow('validate rejected');
  await expect(feed.decode(encode('{"p":2,"forged":1}'))).rejects.toThrow('trust.verify rejected');
});

async function readParts(chunks: string[], isSplit: boolean): Promise<string[]> {
  const body = new ReadableStream({
    pull(controller) {
      const chunk = chunks.shift();
      if (chunk === undefined) controller.close();
      else controller.enqueue(encode(chunk));
    },
  });
  const parts = [];
  for await (const part of readBody(new Response(body), isSplit)) parts.push(new TextDecoder().decode(part));
  return parts;
}

test('a stream is split into lines at any chunk boundary', async () => {
  expect(await readParts(['{"a"', ':1}\r\n\r\n{', '"b":2}\n', '3'], true)).toEqual(['{"a":1}\r', '{"b":2}', '3']);
});

test('a response over 2 MiB is refused', async () => {
  await expect(readParts(['x'.repeat(2 << 20), 'x'], false)).rejects.toThrow('more than 2097152 bytes');
});
