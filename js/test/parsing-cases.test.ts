import { expect, test, vi } from 'vitest';
import { fetchReading, fetchReadings, type DirectResult } from '../src/direct/fetch-reading.ts';
import type { ProviderError } from '../src/direct/provider-error.ts';
import { ProviderClient } from '../src/provider-client.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { encodeChainState } from './chain-state.ts';
import { declareFeed, PARSING_CASES, type ResponseCase } from './parsing-cases.ts';

test.for(PARSING_CASES.refusedSources)('a source is refused: $message', ({ source, parameters, message }) => {
  expect(() => declareFeed(source, parameters)).toThrow(message);
  expect(() => declareFeed(source, parameters)).not.toThrow('SECRET');
});

test.for(PARSING_CASES.sourcePairs)('$name gives isSameFeed $isSameFeed', ({ sources, isSameFeed }) => {
  const ids = sources.map((source) => declareFeed(source).id);
  expect(ids[0] === ids[1]).toBe(isSameFeed);
  expect(ids.join()).not.toContain('SECRET');
});

test.for(PARSING_CASES.responses)('direct mode reads $name', async ({ source, parameters, request, status, headers, body, expected }) => {
  const feed = getDefinition(declareFeed(source, parameters));
  if (request) expect(feed.format.buildRequest()).toEqual(request);
  if (expected.failure === undefined) {
    const { content, version, ...times } = feed.format.parseResponse(new TextEncoder().encode(body), new Headers(headers));
    // cache-headers.test.ts covers `ageBoundMs`.
    expect({ content: new TextDecoder().decode(content), version: version?.toString(), ...times, ageBoundMs: undefined }).toEqual(expected);
    return;
  }
  vi.stubGlobal('fetch', () => Promise.resolve(new Response(body, { status, headers })));
  const error = (await fetchReading(new ProviderClient(), feed, new AbortController().signal).catch((thrown: unknown) => thrown)) as ProviderError;
  expect([error.kind, error.retryAfterMs]).toEqual([expected.failure, expected.retryAfterMs ?? 0]);
  expect(error.message).toContain(expected.message);
  expect(error.message).not.toContain('SECRET');
});

const refuseMethod = (): Response => Response.json({ error: { code: -32601 } });

test.for(PARSING_CASES.chainCalls)('hooks-9: the query block meets $name', async ({ fetches }) => {
  const [client, feed, hash] = [new ProviderClient(), getDefinition(declareFeed({ kind: 'ethereum' })), `0x${'ab'.repeat(32)}`];
  for (const [index, { responses, isAccepted }] of fetches.entries()) {
    const bodies: string[] = [];
    vi.stubGlobal('fetch', (_: string, init: RequestInit) => {
      const { method, status, body, chainId = 0, number = 0, timestamp: offset = 0 } = responses[bodies.push(init.body as string) - 1] ?? expect.unreachable();
      const timestamp = 0x6b49d200 + offset;
      const block = { number: `0x${number.toString(16)}`, timestamp: `0x${timestamp.toString(16)}`, hash, parentHash: hash };
      const result = { eth_call: encodeChainState(number, timestamp, chainId), eth_chainId: `0x${chainId.toString(16)}` }[method] ?? block;
      return Promise.resolve(new Response(body ?? JSON.stringify({ result }), { status }));
    });
    const isResolved = await fetchReading(client, feed, new AbortController().signal).then(() => true, () => false);
    const expectedBodies = responses.map(({ method }): unknown => (method === 'eth_call' ? PARSING_CASES.chainCallBody : expect.stringContaining(method)));
    expect([index, bodies, isResolved]).toEqual([index, expectedBodies, isAccepted]);
  }
});

test.for(PARSING_CASES.chainChecks)('clients-12: the query block meets $name', async ({ status, body, expected }) => {
  const hash = `0x${'ab'.repeat(32)}`;
  const fetch = vi.fn(() => Promise.resolve(Response.json({ result: { number: '0x10', timestamp: '0x6b49d200', hash, parentHash: hash } })));
  vi.stubGlobal('fetch', fetch.mockResolvedValueOnce(refuseMethod()).mockResolvedValueOnce(new Response(body, { status })));
  const outcome = await fetchReading(new ProviderClient(), getDefinition(declareFeed({ kind: 'ethereum' })), new AbortController().signal).catch((error: unknown) => error);
  expect(outcome).toMatchObject(expected.failure ? { kind: expected.failure, message: expect.stringContaining(expected.message ?? '') } : { data: { number: 16 } });
  expect(fetch).toHaveBeenCalledTimes(expected.failure ? 2 : 3);
});

test.for(PARSING_CASES.chainSequences)('the query block follows $name', async ({ maxVersionsPerSecond, steps }) => {
  const [client, feed, hash] = [new ProviderClient(), getDefinition(declareFeed({ kind: 'ethereum', maxVersionsPerSecond })), `0x${'ab'.repeat(32)}`];
  for (const [index, { checkStatus, chainId = 1, blockStatus, number, isAccepted }] of steps.entries()) {
    let isChecked = false;
    vi.stubGlobal('fetch', (_: string, { body }: RequestInit) => {
      if (body === PARSING_CASES.chainCallBody) return Promise.resolve(refuseMethod());
      const isCheck = (body as string).includes('eth_chainId');
      isChecked ||= isCheck;
      const result = isCheck ? `0x${chainId.toString(16)}` : { number: `0x${number.toString(16)}`, timestamp: '0x6b49d200', hash, parentHash: hash };
      return Promise.resolve(Response.json({ result }, { status: isCheck ? (checkStatus ?? 200) : blockStatus }));
    });
    const isResolved = await fetchReading(client, feed, new AbortController().signal).then(() => true, () => false);
    expect([index, isChecked, isResolved]).toEqual([index, checkStatus !== undefined, isAccepted]);
  }
});

function checkOutcome(outcome: DirectResult<unknown> | ProviderError | undefined, expected: ResponseCase['expected'] | undefined): void {
  if (outcome instanceof Error) {
    expect([outcome.kind, outcome.message]).toEqual([expected?.failure, expect.stringContaining(expected?.message ?? '')]);
  } else {
    const { content, version, ...times } = outcome?.reading ?? {};
    expect({ content: new TextDecoder().decode(content), version: version?.toString(), ...times }).toEqual(expected);
  }
}

test.for(PARSING_CASES.batches)('direct mode batches $name', async ({ source, feeds: items, request, status, body, expected, isDivisible = false }) => {
  const feeds = items.map((item) => getDefinition(declareFeed({ ...source, ...item.source }, item.parameters)));
  const formats = feeds.map(({ format }) => format);
  expect(new Set(formats.map(({ batch }) => batch?.key)).size).toBe(1);
  if (request) expect(formats[0]?.batch?.buildRequest(formats)).toEqual(request);
  vi.stubGlobal('fetch', () => Promise.resolve(new Response(body, { status })));
  const outcomes = await fetchReadings(new ProviderClient(), feeds, new AbortController().signal).catch((thrown: unknown) => thrown as ProviderError);
  if (outcomes instanceof Error) {
    checkOutcome(outcomes, expected);
    expect(outcomes.isDivisible).toBe(isDivisible);
  } else {
    for (const [index, item] of items.entries()) checkOutcome(await outcomes[index], item.expected);
  }
});
