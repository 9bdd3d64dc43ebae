// These tests use the built package, because an oracle needs the WebAssembly module and secp256k1.js next to it.
import { generateKeyPairSync, sign } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { afterAll, expect, test, vi } from 'vitest';
import type { WorkerMessage } from '../src/engine/messages.ts';
import type * as Package from '../src/index.ts';
import { parseRemoteConfig } from '../src/remote-config.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { Driver } from '../src/worker/driver.ts';

const getAssetUrl = (name: string): string => new URL(`../../dist/${name}`, import.meta.url).href;
const { createMesh, oracle } = (await import(getAssetUrl('index.js'))) as typeof Package;
const MESH_OPTIONS = { namespace: 'test', trackers: ['ws://tracker.test'] };
const ADDRESS = 'ab'.repeat(20);
const mesh = createMesh(MESH_OPTIONS);
afterAll(() => mesh.close());

/** Published test data of pyth-network/pyth-crosschain (Apache-2.0). docs/sources.md names the files. */
const vectorDirectory = process.env.FETCHMESH_VECTORS;
const readVector = (name: string): string => readFileSync(join(vectorDirectory ?? '', name), 'utf8').trim();

function declareOracle(options: Partial<Package.OracleOptions>, body: object = {}): ReturnType<typeof oracle> {
  return oracle({ scheme: 'pyth-hermes', scope: 'public', url: 'https://oracle.test', fetch: () => Promise.resolve(Response.json(body)), ...options });
}

const PRO_KEYS = generateKeyPairSync('ed25519');
const PRO_PUBLIC_KEY = PRO_KEYS.publicKey.export({ format: 'der', type: 'spki' }).subarray(-32);

/** Declares a Pyth Pro oracle whose feeds have the price 7, and their id as the confidence. */
function declareProOracle(options: Partial<Package.OracleOptions> = {}): ReturnType<typeof oracle> {
  const encodeInteger = (value: number, size: number): Buffer => Buffer.from(new BigInt64Array([BigInt(value)]).buffer, 0, size);
  const fetch = async (_url: unknown, init?: RequestInit): Promise<Response> => {
    const { priceFeedIds } = (await new Response(init?.body).json()) as { priceFeedIds: number[] };
    const time = encodeInteger(Date.now() * 1000, 8);
    const feeds = priceFeedIds.flatMap((id) => [encodeInteger(id, 4), Buffer.of(4, 0), encodeInteger(7, 8), Buffer.of(4), encodeInteger(-8, 2), Buffer.of(5), encodeInteger(id, 8), Buffer.of(12, 1), time]);
    const payload = Buffer.concat([Buffer.from('75d3c793', 'hex'), time, Buffer.of(4, priceFeedIds.length), ...feeds]);
    const update = Buffer.concat([Buffer.from('b9011a82', 'hex'), sign(null, payload, PRO_KEYS.privateKey), PRO_PUBLIC_KEY, encodeInteger(payload.length, 2), payload]);
    return Response.json({ solana: { encoding: 'base64', data: update.toString('base64') } });
  };
  return declareOracle({ scheme: 'pyth-pro-ed25519', signers: { threshold: 1, keys: [PRO_PUBLIC_KEY.toString('hex')] }, fetch, ...options });
}

test('an absent confidence is undefined, also in a content that release 0.3.0 stored', { timeout: 30_000 }, async () => {
  const source = declareProOracle();
  const values = await Promise.all([0, 5].map((id) => mesh.fetchDirect(source.withParameters({ id }))));
  expect(values.map(({ data }) => [data.price, data.confidence])).toEqual([[7n, undefined], [7n, 5n]]);
  const stored = new TextEncoder().encode('{"price":"7","confidence":"0","exponent":-8,"publishTime":9}');
  expect(await getDefinition(source.withParameters({ id: 0 })).decode(stored)).toMatchObject({ price: 7n, confidence: undefined });
});

test.for([[100, 100], [1000, 255]] as const)('a poll of an oracle with the limit %i has room for %i feeds', ([limit, feedCount]) => {
  const { format } = getDefinition(declareProOracle({ batch: { limit } }).withParameters({ id: 1 }));
  expect(format.batch?.weight).toBe(1 / feedCount);
});

test.skipIf(!vectorDirectory)('production payloads verify, and not under other signers', { timeout: 30_000 }, async () => {
  const { priceFeedIds, priceUpdateData } = JSON.parse(readVector('pyth-hermes-20-feeds.json')) as { priceFeedIds: string[]; priceUpdateData: string };
  const hermes = declareOracle({}, { binary: { encoding: 'base64', data: [priceUpdateData] } });
  const values = await Promise.all(priceFeedIds.map((id) => mesh.fetchDirect(hermes.withParameters({ id }))));
  expect(values[0]).toMatchObject({ version: 0x858d667c0n, publishedAt: 1_792_509_232_000, data: { price: 0x77a556d6591n, exponent: -8, value: 0x77a556d6591 / 1e8 } });
  expect(new Set(values.map(({ data }) => data.price)).size).toBe(20);

  const pro = declareOracle({ scheme: 'pyth-pro-ecdsa' }, { leEcdsa: { encoding: 'hex', data: readVector('pyth-pro-leecdsa.hex') } }).withParameters({ id: 1 });
  const rotated = createMesh({ ...MESH_OPTIONS, signers: { 'pyth-pro-ecdsa': [{ threshold: 1, keys: [ADDRESS] }] } });
  await expect(rotated.fetchDirect(pro)).rejects.toThrow('accepted signers');
  expect((await mesh.fetchDirect(pro)).data.price).toBe(0x755891940fen);
});

test.for([
  [{ trust: 'trustPeers' }, 'trust is set'],
  [{ scheme: undefined }, 'scheme is missing'],
  [{ timing: { mode: 'hint' } }, 'timing.mode must be "sampled"'],
  [{ url: 'https://oracle.test/{id}' }, 'expected its value in secrets'],
  [{ signers: { threshold: 2, keys: [ADDRESS] } }, 'signers.threshold is 2, expected 1 to 1'],
  [{ signers: { threshold: 2, keys: [ADDRESS, `0x${ADDRESS.toUpperCase()}`] } }, 'signers.keys has an element twice'],
] as const)('the declaration %j throws', ([options, message]) => {
  expect(() => declareOracle(options as Partial<Package.OracleOptions>)).toThrow(message);
});

test.for([
  [{ scheme: 'other' }, '1', 'scheme is "other", expected one of: pyth-hermes'],
  [{}, 'BTC', 'parameter "id" is "BTC", expected 64 hex digits'],
  [{ scheme: 'pyth-pro-ed25519', signers: { threshold: 1, keys: [ADDRESS] } }, '1', 'expected 64 hex digits'],
] as const)('%j with the id %s is an error before any request', { timeout: 30_000 }, async ([options, id, message]) => {
  const fetch = vi.fn();
  await expect(mesh.fetchDirect(declareOracle({ ...options, fetch }).withParameters({ id }))).rejects.toMatchObject({ kind: 'rejected', message: expect.stringContaining(message) });
  expect(fetch).not.toHaveBeenCalled();
});

test('the spellings of an id are one feed', () => {
  const [first, second] = ['ab'.repeat(32), `0x${'AB'.repeat(32)}`].map((id) => declareOracle({}).withParameters({ id }).id);
  expect(first).toBe(second);
});

test('invalid signers in the remote file leave the previous ones', () => {
  const previous = { prices: [{ threshold: 1, keys: [ADDRESS] }] };
  const { config, problems } = parseRemoteConfig('{"mode": "mesh", "signers": {"prices": [{"threshold": 1, "keys": ["ab"]}]}}', Infinity, previous);
  expect([config.mode, config.signers, problems]).toEqual(['mesh', previous, ['signers.prices.keys has an invalid element, expected 40 hex digits']]);
});

test('while secp256k1 cannot be loaded, only the feeds that need it wait, and none of them pays', { timeout: 30_000 }, async () => {
  vi.stubGlobal('WebSocket', class { close(): void {} });
  const messages: WorkerMessage[] = [];
  const options = { ...MESH_OPTIONS, device: 1, isMobile: false, isReceiveOnly: false, hasDirectFallback: false, curveUrl: getAssetUrl('missing.js'), signers: '{}' };
  const driver = new Driver(options, (batch) => messages.push(...batch));
  await driver.start(await WebAssembly.compile(readFileSync(new URL(getAssetUrl('fetchmesh.wasm')))));
  for (const [handle, scheme] of ['pyth-pro-ecdsa', 'pyth-pro-ed25519'].entries()) {
    const { document, parameters } = getDefinition(declareOracle({ scheme, scope: 'private' }).withParameters({ id: 1 }));
    driver.handleMessage({ type: 'subscribe', handle, document, parameters: JSON.stringify(parameters), restored: undefined });
  }
  const countLoadErrors = (): number => messages.filter((message) => message.type === 'error' && message.message.includes('missing.js')).length;
  await vi.waitUntil(() => countLoadErrors() === 2, { timeout: 25_000 });
  driver.handleMessage({ type: 'close' });
  expect(new Set(messages.flatMap((message) => (message.type === 'fetch' ? [message.handle] : [])))).toEqual(new Set([1]));
});
