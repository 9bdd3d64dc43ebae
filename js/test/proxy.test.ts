// These tests use the built package, because a page verifies a proxy's signature in the WebAssembly module.
import { createHash, generateKeyPairSync, sign } from 'node:crypto';
import { createPublicClient, custom } from 'viem';
import { mainnet } from 'viem/chains';
import { afterEach, expect, test, vi } from 'vitest';
import { fetchReadings } from '../src/direct/fetch-reading.ts';
import { ProviderError } from '../src/direct/provider-error.ts';
import { RetryDelays } from '../src/direct/retry-after.ts';
import { FreshFetcher } from '../src/fresh-fetch.ts';
import type * as Package from '../src/index.ts';
import type { Sample } from '../src/lease/contract.ts';
import { Evidence } from '../src/lease/evidence.ts';
import { ProviderClient } from '../src/provider-client.ts';
import { ProxyFailover } from '../src/proxy-failover.ts';
import { getDefinition, type FeedDefinition } from '../src/sources/feed-definition.ts';
import type * as Viem from '../src/viem/index.ts';

const { createMesh, ethereum, exportConfig, httpSource } = (await import(new URL('../../dist/index.js', import.meta.url).href)) as typeof Package;
const MESH_OPTIONS = { namespace: 'test', trackers: ['ws://tracker.test'], mode: 'direct' } as const;

interface ProxyRequest {
  source: string;
  feeds: { name: string; parameters: Record<string, unknown> }[];
}

/** `signItem` signs a result with the provider's `asOf`, or a sample that the proxy has observed `sampleAgeMs` ago. */
function createSigner(): { publicKey: string; signItem(source: string, name: string, text: string, sampleAgeMs?: number): Record<string, unknown> } {
  const keys = generateKeyPairSync('ed25519');
  const publicKey = keys.publicKey.export({ format: 'der', type: 'spki' }).subarray(-32);
  return {
    publicKey: publicKey.toString('hex'),
    signItem(source, name, text, sampleAgeMs) {
      const [now, content, isSample] = [Date.now() - (sampleAgeMs ?? 0), Buffer.from(text), sampleAgeMs !== undefined];
      const [version, publishedAt, asOf] = isSample ? [now, now, 0] : [7, now - 100, now];
      const encodeNumbers = (...values: number[]): Buffer => Buffer.from(values.map((value) => value.toString(16).padStart(16, '0')).join(''), 'hex');
      const prefix = isSample ? [Buffer.from('fetchmesh proxy statement 1\0'), encodeNumbers(now)] : [];
      const statement = Buffer.concat([...prefix, Buffer.from('fetchmesh statement 2\0'), encodeNumbers(version, publishedAt, asOf, 0), createHash('sha256').update(content).digest(), Buffer.from([0, source.length]), Buffer.from(source + name)]);
      const signature = Buffer.concat([sign(null, statement, keys.privateKey), publicKey]).toString('base64');
      return { version: String(version), publishedAt, asOf, nextAt: 0, ...(isSample && { observedAt: now }), content: content.toString('base64'), signature };
    },
  };
}

const signer = createSigner();
const proxy = { url: 'https://proxy.test/', publicKey: signer.publicKey };
const meshes: Package.Mesh[] = [];

function openMesh(options: Partial<Package.MeshOptions> = {}): Package.Mesh {
  meshes.push(createMesh({ ...MESH_OPTIONS, ...options }));
  return meshes.at(-1) as Package.Mesh;
}

afterEach(() => {
  for (const mesh of meshes.splice(0)) mesh.close();
  vi.useRealTimers();
});

function declarePrice(respond: (request: ProxyRequest, url: string, init: RequestInit) => Response): Package.Feed<unknown> {
  const fetch = (url: string, init: RequestInit): Promise<Response> => Promise.resolve(respond(JSON.parse(init.body as string) as ProxyRequest, url, init));
  return httpSource({ key: 'prices', scope: 'public', proxy, feed: 'price/{coin}', url: 'https://api.test/{coin}?key={apiKey}', headers: { 'X-Key': 'SECRET' }, fetch }).withParameters({ coin: 'eth' });
}

test('fetchDirect sends the proxy only names and parameters, and returns the signed value', { timeout: 30_000 }, async () => {
  const respond = vi.fn(() => Response.json({ feeds: [signer.signItem('prices', 'price/eth', '{"usd":1}')] }));
  expect(await openMesh().fetchDirect(declarePrice(respond))).toMatchObject({ version: 7n, data: { usd: 1 } });
  expect(respond).toHaveBeenCalledExactlyOnceWith(
    { source: 'prices', feeds: [{ name: 'price/eth', parameters: { coin: 'eth' } }] },
    'https://proxy.test/v1/feeds',
    expect.objectContaining({ method: 'POST', headers: [['Content-Type', 'text/plain']] }),
  );
});

test.for([
  ['other content', { ...signer.signItem('prices', 'price/eth', '1'), content: btoa('2') }],
  ['a later asOf', { ...signer.signItem('prices', 'price/eth', '1'), asOf: Date.now() + 1000 }],
  ['a later observation time', { ...signer.signItem('prices', 'price/eth', '1', 0), observedAt: Date.now() + 1000 }],
  ['another feed', signer.signItem('prices', 'price/btc', '1')],
  ['another source', signer.signItem('volumes', 'price/eth', '1')],
  ['another key', createSigner().signItem('prices', 'price/eth', '1')],
] as const)('fetchDirect refuses a result with %s', { timeout: 30_000 }, async ([, item]) => {
  await expect(openMesh().fetchDirect(declarePrice(() => Response.json({ feeds: [item] })))).rejects.toThrow('accepted signers');
});

test('fetchDirect refuses a value that the proxy could not sign as current', { timeout: 30_000 }, async () => {
  const headers = { Date: new Date(Date.now() + 20_000).toUTCString() };
  const feed = declarePrice(() => Response.json({ feeds: [signer.signItem('prices', 'price/eth', '1')] }, { headers }));
  await expect(openMesh().fetchDirect(feed)).rejects.toThrow('current only until');
});

test.for([
  ['no cache', 0, 0, undefined],
  ['an old copy', 21_000, 0, 'cached copy'],
  ['a stalled provider', 0, 9000, 'current only until'],
] as const)("fetchDirect judges the provider's response behind the proxy: %s", { timeout: 30_000 }, async ([, ageBoundMs, lagMs, expectedError]) => {
  const feed = declarePrice(() => Response.json({ proxyCache: { date: 0, ageBoundMs }, feeds: [{ ...signer.signItem('prices', 'price/eth', '1', ageBoundMs), lagMs }] }));
  const result = openMesh().fetchDirect(feed);
  await (expectedError ? expect(result).rejects.toThrow(expectedError) : expect(result).resolves.toMatchObject({ data: 1 }));
});

test('samples of a stalled provider extend a lease only until maxIntervalMs', () => {
  const { contract } = getDefinition(httpSource({ key: 'k', scope: 'public', proxy, timing: { mode: 'sampled', periodMs: 2000, maxIntervalMs: 4000 } }) as Package.Feed<unknown>);
  const [evidence, origin] = [new Evidence(contract), 36e9];
  let known: Sample | undefined;
  const observeSample = (elapsed: number, price: number): number => {
    const wallClock = 18e11 + elapsed;
    const fetched = { epoch: 0, version: BigInt(wallClock), revision: 0n, content: Uint8Array.of(price), publishedAt: wallClock, asOf: 0, nextAt: 0 };
    const times = { sentAt: origin + elapsed, receivedAt: origin + elapsed, age: undefined, ageBound: 0, date: 0, wallClock, referenceOffset: undefined };
    evidence.observe(known, fetched, { ...times, hasLaggingSibling: false, isOutdated: false });
    known = fetched;
    return evidence.leaseAt - origin;
  };
  expect([1, 1, 1, 1, 1, 2].map((price, index) => observeSample(2000 * index, price))).toEqual([0, 2000, 4000, 4000, 4000, 10_000]);
});

test('createSharedReads reads through the proxy', { timeout: 30_000 }, async () => {
  const { createSharedReads } = (await import(new URL('../../dist/viem.js', import.meta.url).href)) as typeof Viem;
  const fetch = (_url: string, init: RequestInit): Promise<Response> => {
    const { source, feeds } = JSON.parse(init.body as string) as ProxyRequest;
    return Promise.resolve(Response.json({ feeds: feeds.map(({ name }) => signer.signItem(source, name, '{"blockNumber":7,"timestamp":1,"results":[]}')) }));
  };
  const direct = openMesh();
  // Without a document a mesh subscribes to nothing, so this one delivers each feed's verified value once.
  const subscribe = (feed: Package.Feed<unknown>, listener: (state: unknown) => void): (() => void) => {
    void direct.fetchDirect(feed).then((value) => listener((state = { ...value, status: 'live' })));
    return () => undefined;
  };
  let state: unknown = { status: 'loading' };
  const reads = createSharedReads({ mesh: { subscribe, getState: () => state } as unknown as Package.Mesh, chain: mainnet, proxy, fetch });
  vi.stubGlobal('document', {});
  const client = reads.extend(createPublicClient({ chain: mainnet, transport: custom({ request: () => Promise.reject(new Error('unshared request')) }) }));
  vi.unstubAllGlobals();
  expect(await client.getBlockNumber()).toBe(7n);
});

test('signers under the public key replace it', { timeout: 30_000 }, async () => {
  const next = createSigner();
  const mesh = openMesh({ signers: { [signer.publicKey]: [{ threshold: 1, keys: [next.publicKey] }] } });
  const fetchFrom = (from: typeof signer): Promise<unknown> => mesh.fetchDirect(declarePrice(() => Response.json({ feeds: [from.signItem('prices', 'price/eth', '1')] })));
  await expect(fetchFrom(next)).resolves.toMatchObject({ data: 1 });
  await expect(fetchFrom(signer)).rejects.toThrow('accepted signers');
});

test.for([200, 429])("the proxy's error counts with the status %i", { timeout: 30_000 }, async (status) => {
  const feed = declarePrice(() => Response.json({ proxyError: { outcome: 'throttled', retryAfterMs: 7000, message: 'over the cap' } }, { status }));
  await expect(openMesh().fetchDirect(feed)).rejects.toMatchObject({ kind: 'throttled', retryAfterMs: 7000, message: 'proxy: over the cap' });
});

test('direct mode polls the feeds of one query together, and fails only the refused one', { timeout: 30_000 }, async () => {
  const requests: ProxyRequest[] = [];
  const fetch = (_url: string, init: RequestInit): Promise<Response> => {
    const request = JSON.parse(init.body as string) as ProxyRequest;
    requests.push(request);
    const content = '{"blockNumber":7,"timestamp":1,"balances":{},"result":"0x"}';
    const refusal = { proxyError: { outcome: 'rejected', cause: 'unknown_item', message: 'not allowed' } };
    return Promise.resolve(Response.json({ feeds: request.feeds.map(({ name, parameters }) => (parameters.token ? refusal : signer.signItem(request.source, name, content))) }));
  };
  const [chain, address] = [ethereum({ chainId: 1, key: 'chain', scope: 'public', proxy, fetch }), `0x${'ab'.repeat(20)}`];
  const feeds = [chain.balances([address], { token: address }), chain.balances([address]), chain.call({ to: address, data: '0x' })].map(getDefinition);
  expect(feeds.map(({ format }) => format.batch?.key === feeds[0]?.format.batch?.key)).toEqual([true, true, false]);
  const outcomes = await Promise.all(await fetchReadings(new ProviderClient(), feeds.slice(0, 2), new AbortController().signal));
  expect(outcomes).toMatchObject([{ message: 'proxy: not allowed' }, { reading: { version: 7n } }]);
  expect(requests.map((request) => request.feeds.map(({ parameters }) => parameters))).toEqual([[{ addresses: [address], token: address }, { addresses: [address] }]]);
});

test('the error for a malformed header name does not repeat it', () => {
  const declare = (): unknown => httpSource({ key: 'k', scope: 'public', trust: 'trustPeers', url: 'https://api.test', headers: { 'Authorization: Bearer SECRET': '' } });
  expect(declare).toThrow(/^(?!.*SECRET).*headers has the invalid name/);
});

test('exportConfig has the declaration, and no stand-in for its URL or trust', () => {
  const { feeds } = JSON.parse(exportConfig(MESH_OPTIONS, [ethereum({ chainId: 1, scope: 'public', proxy }).blocks()])) as { feeds: { source: object }[] };
  expect(feeds[0]?.source).toEqual({ kind: 'ethereum', query: 'block', chainId: 1, scope: 'public', proxy: { ...proxy, url: [proxy.url] } });
});

const buildDatedResponse = (ageMs: number): Response => Response.json({ feeds: [{ asOf: Date.now() - ageMs }] }, { headers: { Date: new Date().toUTCString() } });

test.for([
  ['is healthy', () => buildDatedResponse(0), 'a a', 0],
  ['refuses one feed', () => Response.json({ proxyError: { cause: 'unknown_item' } }, { status: 400 }), 'a a', 0],
  ['refuses the connection', () => Promise.reject(new TypeError('Failed to fetch')), 'a b b', 0],
  ['has the status 502', () => new Response('', { status: 502 }), 'a b b', 0],
  ['sends no headers', (signal: AbortSignal) => new Promise<Response>((_, reject) => signal.addEventListener('abort', () => reject(new Error('aborted')))), 'a b b', 1],
  ['has a failing provider', () => Response.json({ proxyError: { outcome: 'failed' } }), 'a b', 0],
  ['has only failed items', () => Response.json({ feeds: [{ proxyError: { outcome: 'failed', cause: 'invalid_item' } }] }), 'a b', 0],
  ['has an item that the provider lacks', () => Response.json({ feeds: [{ proxyError: { outcome: 'rejected', cause: 'unknown_item' } }] }), 'a a', 0],
  ['has a provider without asOf', () => Response.json({ feeds: [{ asOf: 0 }] }, { headers: { Date: new Date().toUTCString() } }), 'a a', 0],
  ['has a provider with an old asOf', () => buildDatedResponse(60_000), 'a b', 0],
  ['has a stalled node', () => Response.json({ feeds: [{ asOf: 0, lagMs: 60_000 }] }), 'a b', 0],
] as const)('two requests fail over if needed when the first instance %s', async ([, respond, expectedHosts, expectedRepeatCount]) => {
  vi.useFakeTimers({ toFake: ['setTimeout', 'clearTimeout', 'performance'] });
  const [failover, hosts, onRepeat] = [new ProxyFailover(new FreshFetcher()), [] as string[], vi.fn()];
  const fetch = async (url: string, { signal }: RequestInit): Promise<Response> => {
    hosts.push(new URL(url).host);
    return url.startsWith('https://a') ? respond(signal as AbortSignal) : buildDatedResponse(0);
  };
  const send = async (): Promise<void> => {
    const request = { method: 'POST', url: 'https://a', instanceUrls: ['https://a', 'https://b'], headers: [], body: '', fetch, onRepeat };
    await Promise.all([failover.send(request, new AbortController().signal).then((response) => response.text()), vi.advanceTimersByTimeAsync(2000)]);
  };
  await send();
  await send();
  expect([hosts.join(' '), onRepeat.mock.calls.length]).toEqual([expectedHosts, expectedRepeatCount]);
  await vi.advanceTimersByTimeAsync(300_000);
  hosts.length = 0;
  await send();
  expect(hosts[0]).toBe('a');
});

test('an instance is demoted although its caller aborts the request as soon as it has the response', async () => {
  const [failover, hosts] = [new ProxyFailover(new FreshFetcher()), [] as string[]];
  // As in a browser, the abort fails every copy of the body that is not read yet.
  const fetch = (url: string, { signal }: RequestInit): Promise<Response> => {
    hosts.push(new URL(url).host);
    const start = (controller: ReadableStreamDefaultController<Uint8Array>): void => {
      controller.enqueue(new TextEncoder().encode('{"proxyError":{"outcome":"failed"}}'));
      const timer = setTimeout(() => controller.close(), 10);
      signal?.addEventListener('abort', () => (clearTimeout(timer), controller.error(new Error('aborted'))));
    };
    return Promise.resolve(new Response(new ReadableStream({ start }), { status: 424 }));
  };
  for (const controller of [new AbortController(), new AbortController()]) {
    await failover.send({ method: 'POST', url: 'https://a', instanceUrls: ['https://a', 'https://b'], headers: [], body: '', fetch }, controller.signal);
    controller.abort();
  }
  expect(hosts).toEqual(['a', 'b']);
});

test("one source's throttle does not delay another source of the same proxy", () => {
  const declare = (key: string, coin: string): FeedDefinition => getDefinition(httpSource({ key, scope: 'public', proxy, feed: '{coin}' }).withParameters({ coin }));
  const declareChain = (chainId: number): FeedDefinition => getDefinition(ethereum({ chainId, blockTimeMs: 2000, scope: 'public', proxy }).blocks());
  const delays = new RetryDelays();
  for (const feed of [declare('a', 'eth'), declareChain(1)]) delays.add(feed, new ProviderError('over the cap', 'throttled', 600_000));
  expect([declare('a', 'btc'), declare('b', 'eth'), declareChain(1), declareChain(10)].map((feed) => delays.get(feed)?.kind)).toEqual(['throttled', undefined, 'throttled', undefined]);
});
