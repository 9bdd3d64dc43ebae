// Direct mode has its own request builder and response parser, because it must work without WebAssembly.
// These tests run each case through it and through the built module, and expect the same result.
import { readFileSync } from 'node:fs';
import { setImmediate as waitForTask } from 'node:timers/promises';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import { fetchReading } from '../src/direct/fetch-reading.ts';
import type { ProviderError } from '../src/direct/provider-error.ts';
import type { WorkerMessage } from '../src/engine/messages.ts';
import { ethereum, httpSource, type EthereumOptions, type Feed, type HttpSourceOptions } from '../src/index.ts';
import { ProviderClient } from '../src/provider-client.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { Driver } from '../src/worker/driver.ts';

const messages: WorkerMessage[] = [];
const driver = new Driver(
  { namespace: 'test', trackers: ['ws://tracker.test'], device: 1, isMobile: false, isReceiveOnly: false, hasDirectFallback: false },
  (batch) => messages.push(...batch),
);
let nextHandle = 1;

beforeAll(async () => {
  vi.stubGlobal('WebSocket', class { close(): void {} });
  await driver.start(await WebAssembly.compile(readFileSync(new URL('../../dist/fetchmesh.wasm', import.meta.url))));
});
afterAll(() => driver.handleMessage({ type: 'close' }));

function findMessage<Type extends WorkerMessage['type']>(type: Type): (WorkerMessage & { type: Type }) | undefined {
  return messages.findLast((message): message is WorkerMessage & { type: Type } => message.type === type);
}

interface Reply {
  body: string;
  status?: number;
  headers?: Record<string, string>;
}

type Outcome = { content: string; version?: bigint; publishedAt?: number } | { failure: string };

async function runInModule(feed: Feed<unknown>, { body, status = 200, headers = {} }: Reply): Promise<[unknown, Outcome]> {
  const { document, parameters, isVersioned } = getDefinition(feed);
  const handle = nextHandle++;
  messages.length = 0;
  driver.handleMessage({ type: 'subscribe', handle, document, parameters: JSON.stringify(parameters), restored: undefined });
  try {
    await waitForTask();
    expect(findMessage('subscription_failed')).toBeUndefined();
    const { request, httpRequest } = await vi.waitUntil(() => findMessage('fetch'), { timeout: 20_000, interval: 2 });
    driver.handleMessage({ type: 'response', request, status, headers: Object.entries(headers).flat().join('\n'), body: new TextEncoder().encode(body) });
    await waitForTask();
    if (findMessage('check_content')) driver.handleMessage({ type: 'content_accepted', request });
    await waitForTask();
    const entry = findMessage('record')?.entry;
    if (!entry) return [httpRequest, { failure: findMessage('freshness')?.status ?? 'none' }];
    const content = new TextDecoder().decode(entry.content);
    return [httpRequest, { content, publishedAt: entry.publishedAt, ...(isVersioned && { version: entry.version }) }];
  } finally {
    driver.handleMessage({ type: 'unsubscribe', handle });
  }
}

test('the Worker sends a request relative to the page, and aborts it on unsubscribe', { timeout: 30_000 }, async () => {
  const fetch = vi.fn<(url: string, init: RequestInit) => Promise<Response>>(() => new Promise(() => undefined));
  vi.stubGlobal('fetch', fetch);
  const { document } = getDefinition(declareHttp({ url: '/prices' }));
  const handle = nextHandle++;
  driver.handleMessage({ type: 'subscribe', handle, document, parameters: '{}', restored: undefined, workerBaseUrl: 'https://shop.test/cart' });
  const [url, { signal }] = await vi.waitUntil(() => fetch.mock.lastCall, { timeout: 20_000, interval: 2 });
  expect([url, signal?.aborted]).toEqual(['https://shop.test/prices', false]);
  driver.handleMessage({ type: 'unsubscribe', handle });
  expect(signal?.aborted).toBe(true);
  await vi.waitUntil(() => findMessage('finish_fetch')?.durationMs !== undefined, { timeout: 5000 });
  expect(findMessage('fetch_sent')).toMatchObject({ handle });
});

async function runDirect(feed: Feed<unknown>, { body, status, headers }: Reply): Promise<[unknown, Outcome]> {
  const definition = getDefinition(feed);
  vi.stubGlobal('fetch', () => Promise.resolve(new Response(body, { status, headers })));
  const outcome = await fetchReading(new ProviderClient(), definition, new AbortController().signal).then(
    ({ entry: { content, publishedAt, version } }) => ({ content: new TextDecoder().decode(content), publishedAt, ...(definition.isVersioned && { version }) }),
    (error: ProviderError) => ({ failure: `provider_${error.kind}` }),
  );
  return [definition.format.buildRequest(), outcome];
}

// A private feed is fetched at once and alone. Each has its own key, so that no backoff is shared.
function declareHttp(options: Partial<HttpSourceOptions<unknown>>, parameters = {}): Feed<unknown> {
  return httpSource({ key: `source-${nextHandle++}`, scope: 'private', url: 'https://api.test/v1', ...options }).withParameters(parameters);
}

function declareChain(options: Partial<EthereumOptions> = {}): ReturnType<typeof ethereum> {
  return ethereum({ key: `source-${nextHandle++}`, scope: 'private', url: 'https://rpc.test', chainId: 1, ...options });
}

const formatWords = (...values: (number | bigint)[]): string => values.map((value) => value.toString(16).padStart(64, '0')).join('');
const replyWith = (result: unknown): Reply => ({ body: JSON.stringify({ jsonrpc: '2.0', id: 1, result }) });
const TIME = 1_790_000_000;
const [ADDRESS_A, ADDRESS_B] = [`0x${'Ab'.repeat(20)}`, `0x${'01'.repeat(20)}`];
const HASH = `0x${'cd'.repeat(32)}`;

/** Encodes the output of aggregate for block 7, with results of one word each. */
function encodeAggregateOutput(chainId: number, ...results: bigint[]): string {
  const elements = [TIME, chainId, ...results];
  const offsets = elements.map((_, index) => 32 * elements.length + 64 * index);
  return `0x${formatWords(7, 64, elements.length, ...offsets, ...elements.flatMap((value) => [32, value]))}`;
}

const FAILED = { failure: 'provider_failed' };
const THROTTLED = { failure: 'provider_throttled' };
const REJECTED = { failure: 'provider_rejected' };

const cases: [string, Feed<unknown>, Reply, Outcome][] = [
  [
    'white space, a byte order mark, escapes and long numbers',
    declareHttp({}),
    { body: '\ufeff { "a" : [1.50, 12345678901234567890123, null],\r\n "\\u00e9": "x\\n\\/\\"" }' },
    { content: '{"a":[1.50,12345678901234567890123,null],"é":"x\\u000a/\\""}' },
  ],
  [
    'placeholders in the URL, the body and a path',
    declareHttp({ url: 'https://api.test/{id}?q={id}', body: { ids: ['<{id}>'], n: 1 }, headers: { 'X-Key': 'k' }, response: { content: 'data.{id}' } }, { id: "a.b/'é\"" }),
    { body: '{"data":{"a.b/\'é\\"":5}}' },
    { content: '5' },
  ],
  [
    'a version beyond 2^53',
    declareHttp({ response: { version: 'list.1.v', content: 'a\\.b' } }),
    { body: '{"list":[0,{"v":18446744073709551615}],"a.b":true}' },
    { content: 'true', version: 2n ** 64n - 1n },
  ],
  ['a hex version in a header', declareHttp({ response: { version: { header: 'X-Seq', format: 'hex' } } }), { body: '1', headers: { 'x-seq': 'fF' } }, { content: '1', version: 255n }],
  [
    'a version in seconds, which is also the publish time',
    declareHttp({ response: { version: { path: 't', format: 'unixSeconds' }, select: ['p'] } }),
    { body: `{"t":${TIME}.2509,"p":2}` },
    { content: '{"p":2}', version: BigInt(TIME * 1000 + 250), publishedAt: TIME * 1000 + 250 },
  ],
  [
    'an RFC 3339 publish time',
    declareHttp({ response: { version: 'v', publishedAt: { path: 't', format: 'rfc3339' }, content: 'v' } }),
    { body: '{"v":"3","t":"2026-09-21T15:13:20.1239+01:00"}' },
    { content: '"3"', version: 3n, publishedAt: TIME * 1000 + 123 },
  ],
  [
    'select and omit with wildcards',
    declareHttp({ response: { select: ['rows.*', 'n'], omit: ['rows.*.id'] } }),
    { body: '{"took":4,"rows":[{"id":1,"p":2},{"p":3}],"n":2}' },
    { content: '{"rows":[{"p":2},{"p":3}],"n":2}' },
  ],
  ['the envelope', declareHttp({ response: 'envelope' }), { body: `{"version":4,"published_at":${TIME}000,"content":"eyJhIjoxfQ"}` }, { content: '{"a":1}', version: 4n, publishedAt: TIME * 1000 }],
  ['plain text', declareHttp({ response: { encoding: 'text' } }), { body: 'not JSON\n' }, { content: 'not JSON\n' }],
  ['an empty error field', declareHttp({ response: { error: 'error', content: 'result' } }), { body: '{"error":[],"result":1}' }, { content: '1' }],
  ['an error inside HTTP 200', declareHttp({ response: { error: 'error' } }), { body: '{"error":["busy"]}' }, FAILED],
  ['a missing version', declareHttp({ response: { version: 'v' } }), { body: '{"v":null}' }, FAILED],
  ['a fractional version', declareHttp({ response: { version: 'v' } }), { body: '{"v":1.5}' }, FAILED],
  ['a time in the wrong unit', declareHttp({ response: { publishedAt: 't' } }), { body: `{"t":${TIME}}` }, FAILED],
  ['an HTML page', declareHttp({}), { body: '<html>' }, FAILED],
  ['HTTP 503', declareHttp({}), { body: '', status: 503 }, FAILED],
  ['HTTP 429', declareHttp({}), { body: '', status: 429 }, THROTTLED],
  ['HTTP 401', declareHttp({}), { body: '', status: 401 }, REJECTED],
  [
    'a block',
    declareChain({ blockTag: 'safe' }).blocks(),
    replyWith({ number: '0x10', timestamp: `0x${TIME.toString(16)}`, hash: HASH, parentHash: HASH, gasUsed: '0x0', gasLimit: '0x1c9c380', miner: ADDRESS_A }),
    { content: `{"number":16,"timestamp":${TIME},"hash":"${HASH}","parentHash":"${HASH}","gasUsed":"0","gasLimit":"30000000"}`, version: 16n, publishedAt: TIME * 1000 },
  ],
  [
    'balances through Multicall3',
    declareChain().balances([ADDRESS_A, ADDRESS_B, ADDRESS_A]),
    replyWith(encodeAggregateOutput(1, 5n, 10n ** 30n)),
    {
      content: `{"blockNumber":7,"timestamp":${TIME},"balances":{"${ADDRESS_B}":"5","${ADDRESS_A.toLowerCase()}":"${10n ** 30n}"}}`,
      version: 7n,
      publishedAt: TIME * 1000,
    },
  ],
  [
    'a deployless token balance',
    declareChain({ multicall: 'deployless' }).balances([ADDRESS_B], { token: ADDRESS_A }),
    replyWith(`0x${formatWords(7, TIME, 1, 32, 9)}`),
    { content: `{"blockNumber":7,"timestamp":${TIME},"balances":{"${ADDRESS_B}":"9"}}`, version: 7n, publishedAt: TIME * 1000 },
  ],
  ['a truncated deployless balance', declareChain({ multicall: 'deployless' }).balances([ADDRESS_B]), replyWith(`0x${formatWords(7, TIME, 1, 32)}`), FAILED],
  [
    'a call',
    declareChain({ multicall: ADDRESS_A }).call({ to: ADDRESS_B, data: '0x18160DDD' }),
    replyWith(encodeAggregateOutput(1, 3n)),
    { content: `{"blockNumber":7,"timestamp":${TIME},"result":"0x${formatWords(3)}"}`, version: 7n, publishedAt: TIME * 1000 },
  ],
  ['a node on another chain', declareChain().balances([ADDRESS_A]), replyWith(encodeAggregateOutput(5, 1n)), REJECTED],
  ['a chain without Multicall3', declareChain().balances([ADDRESS_A]), replyWith('0x'), REJECTED],
  ['a JSON-RPC rate limit', declareChain().blocks(), { body: '{"error":{"code":-32005,"message":"limit"}}' }, THROTTLED],
  ['a null block', declareChain().blocks(), replyWith(null), FAILED],
];

test.for(cases)('both parsers agree on %s', { timeout: 30_000 }, async ([, feed, reply, expected]) => {
  const [directRequest, directOutcome] = await runDirect(feed, reply);
  const [moduleRequest, moduleOutcome] = await runInModule(feed, reply);
  expect(directRequest).toEqual(moduleRequest);
  expect(directOutcome).toEqual(expected);
  expect(moduleOutcome).toEqual(expected);
});

test('the module names the invalid key of a source', async () => {
  const { document } = getDefinition(declareHttp({ timing: { mode: 'hint' } }));
  driver.handleMessage({ type: 'subscribe', handle: nextHandle++, document, parameters: '{}', restored: undefined });
  await waitForTask();
  expect(findMessage('subscription_failed')?.message).toContain('needs response.nextAt');
});
