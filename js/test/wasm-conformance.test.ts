// Direct mode has its own request builder and response parser, because it must work without WebAssembly.
// These tests run the shared cases through the built module, and expect the same requests and results.
import { readFileSync } from 'node:fs';
import { setImmediate as waitForTask } from 'node:timers/promises';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { WorkerMessage } from '../src/engine/messages.ts';
import type { Feed } from '../src/index.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { Driver } from '../src/worker/driver.ts';
import { encodeChainState, findBalanceResult } from './chain-state.ts';
import { declareFeed, PARSING_CASES } from './parsing-cases.ts';

const messages: WorkerMessage[] = [];
const driver = new Driver(
  { namespace: 'test', trackers: ['ws://tracker.test'], device: 1, isMobile: false, isReceiveOnly: false, hasDirectFallback: false, curveUrl: '', signers: '{}' },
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

async function runInModule(feed: Feed<unknown>, { body, status = 200, headers = {} }: Reply, { chainId = 1, nodeContent = '' } = {}): Promise<[unknown, Outcome]> {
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
    const check = findMessage('fetch')?.httpRequest;
    if (check?.body && check !== httpRequest) {
      // The check of a block or of a native balance.
      const result = findBalanceResult(check.body, nodeContent) ?? encodeChainState(Number(/"number":"(\w+)"/.exec(body)?.[1]), 0, chainId);
      driver.handleMessage({ type: 'response', request, status: 200, headers: '', body: new TextEncoder().encode(JSON.stringify({ result })) });
      await waitForTask();
    }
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

test('the module shows no block of another chain, and no balance in another unit', { timeout: 30_000 }, async () => {
  const hash = `0x${'ab'.repeat(32)}`;
  const block = { body: JSON.stringify({ result: { number: '0x10', timestamp: '0x6b49d200', hash, parentHash: hash } }) };
  expect((await runInModule(declareFeed({ kind: 'ethereum', key: 'other-chain', scope: 'private' }), block, { chainId: 31337 }))[1]).toEqual({ failure: 'provider_rejected' });
  const balances = { body: JSON.stringify({ result: `0x${[16, 0x6b49d200, 1, 0x41, 250, 1].map((word) => word.toString(16).padStart(64, '0')).join('')}` }) };
  const feed = declareFeed({ kind: 'ethereum', key: 'other-unit', scope: 'private', query: 'balances', addresses: [hash.slice(0, 42)], multicall: 'deployless' });
  expect((await runInModule(feed, balances, { nodeContent: `"${hash.slice(0, 42)}":"2500000000000"` }))[1]).toEqual({ failure: 'provider_rejected' });
});

test('the Worker sends a request relative to the page, and aborts it on unsubscribe', { timeout: 30_000 }, async () => {
  const fetch = vi.fn<(url: string, init: RequestInit) => Promise<Response>>(() => new Promise(() => undefined));
  vi.stubGlobal('fetch', fetch);
  const { document } = getDefinition(declarePrivateFeed({ url: '/prices' }));
  const handle = nextHandle++;
  driver.handleMessage({ type: 'subscribe', handle, document, parameters: '{}', restored: undefined, workerBaseUrl: 'https://shop.test/cart' });
  const [url, { signal }] = await vi.waitUntil(() => fetch.mock.lastCall, { timeout: 20_000, interval: 2 });
  expect([url, signal?.aborted]).toEqual(['https://shop.test/prices', false]);
  driver.handleMessage({ type: 'unsubscribe', handle });
  expect(signal?.aborted).toBe(true);
  await vi.waitUntil(() => findMessage('finish_fetch')?.durationMs !== undefined, { timeout: 5000 });
  expect(findMessage('fetch_sent')).toMatchObject({ handle });
});

test('a request that times out ends with an error', { timeout: 60_000 }, async () => {
  const { document } = getDefinition(declareFeed({ key: 'unanswered', scope: 'private', url: 'https://api.test/' }));
  const handle = nextHandle++;
  messages.length = 0;
  driver.handleMessage({ type: 'subscribe', handle, document, parameters: '{}', restored: undefined });
  const { request } = await vi.waitUntil(() => findMessage('fetch'), { timeout: 20_000 });
  const finish = await vi.waitUntil(() => messages.find((message) => message.type === 'finish_fetch' && message.request === request), { timeout: 30_000 });
  driver.handleMessage({ type: 'unsubscribe', handle });
  expect(finish).toMatchObject({ message: 'request timed out after 15000 ms' });
});

test('a second subscribe with the same handle replaces the headers of the next request', { timeout: 30_000 }, async () => {
  const handle = nextHandle++;
  const subscribeAs = (user: string): void => {
    const { document } = getDefinition(declareFeed({ key: 'renewed', scope: 'private', url: 'https://api.test/', headers: { Authorization: user }, timing: { mode: 'sampled', periodMs: 1000 } }));
    driver.handleMessage({ type: 'subscribe', handle, document, parameters: '{}', restored: undefined });
  };
  messages.length = 0;
  subscribeAs('alice');
  const { request } = await vi.waitUntil(() => findMessage('fetch'), { timeout: 10_000, interval: 2 });
  messages.length = 0;
  subscribeAs('bob');
  driver.handleMessage({ type: 'response', request, status: 200, headers: '', body: new TextEncoder().encode('1') });
  await waitForTask();
  if (findMessage('check_content')) driver.handleMessage({ type: 'content_accepted', request });
  const { httpRequest } = await vi.waitUntil(() => findMessage('fetch'), { timeout: 15_000, interval: 2 });
  driver.handleMessage({ type: 'unsubscribe', handle });
  expect([findMessage('subscription_failed'), findMessage('record')?.handle]).toEqual([undefined, handle]);
  expect(httpRequest.headers.flat()).toContain('bob');
});

test('a second subscribe reports a request only while it is open', { timeout: 30_000 }, async () => {
  const handle = nextHandle++;
  const subscribeAs = async (user: string): Promise<boolean> => {
    const { document } = getDefinition(declareFeed({ key: 'replaced', scope: 'private', url: 'https://api.test/', headers: { Authorization: user }, timing: { mode: 'sampled', periodMs: 60_000 } }));
    messages.length = 0;
    driver.handleMessage({ type: 'subscribe', handle, document, parameters: '{}', restored: undefined });
    await waitForTask();
    return findMessage('request_outdated')?.handle === handle;
  };
  const reports = [await subscribeAs('alice')];
  const { request } = await vi.waitUntil(() => findMessage('fetch'), { timeout: 10_000, interval: 2 });
  reports.push(await subscribeAs('bob'));
  driver.handleMessage({ type: 'response', request, status: 200, headers: '', body: new TextEncoder().encode('1') });
  await waitForTask();
  if (findMessage('check_content')) driver.handleMessage({ type: 'content_accepted', request });
  reports.push(await subscribeAs('carol'));
  driver.handleMessage({ type: 'unsubscribe', handle });
  expect(reports).toEqual([false, true, false]);
});

// A private feed is fetched at once and alone. Each has its own key, so that no backoff is shared.
const declarePrivateFeed = (source: object, parameters = {}): Feed<unknown> => declareFeed({ ...source, key: `source-${nextHandle++}`, scope: 'private' }, parameters);

test.for(PARSING_CASES.responses)('the module agrees with direct mode on $name', { timeout: 30_000 }, async (testCase) => {
  const feed = declarePrivateFeed(testCase.source, testCase.parameters);
  const { failure, content, version, publishedAt } = testCase.expected;
  const [request, outcome] = await runInModule(feed, testCase, { nodeContent: content });
  expect(request).toEqual(getDefinition(feed).format.buildRequest());
  expect(outcome).toEqual(failure ? { failure: `provider_${failure}` } : { content, version: version && BigInt(version), publishedAt });
});

test('the module names the invalid key of a source', async () => {
  const document = JSON.stringify({ ...PARSING_CASES.defaults.http, timing: { mode: 'hint' } });
  driver.handleMessage({ type: 'subscribe', handle: nextHandle++, document, parameters: '{}', restored: undefined });
  await waitForTask();
  expect(findMessage('subscription_failed')?.message).toContain('needs response.nextAt');
});
