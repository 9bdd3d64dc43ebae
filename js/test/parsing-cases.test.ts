import { expect, test, vi } from 'vitest';
import { fetchReading, fetchReadings, type DirectResult } from '../src/direct/fetch-reading.ts';
import type { ProviderError } from '../src/direct/provider-error.ts';
import { ProviderClient } from '../src/provider-client.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { findBalanceResult } from './chain-state.ts';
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
    // cache-headers.test.ts covers `ageBoundMs`, and only the core's schedule needs `maxAgeMs`.
    expect({ content: new TextDecoder().decode(content), version: version?.toString(), ...times, ageBoundMs: undefined }).toEqual({ ...expected, maxAgeMs: undefined });
    return;
  }
  vi.stubGlobal('fetch', () => Promise.resolve(new Response(body, { status, headers })));
  const error = (await fetchReading(new ProviderClient(), feed, new AbortController().signal).catch((thrown: unknown) => thrown)) as ProviderError;
  expect([error.kind, error.retryAfterMs]).toEqual([expected.failure, expected.retryAfterMs ?? 0]);
  expect(error.message).toContain(expected.message);
  expect(error.message).not.toContain('SECRET');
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
  vi.stubGlobal('fetch', (_: string, init: RequestInit) => {
    const result = findBalanceResult(init.body as string, items.map((item) => item.expected?.content).join());
    return Promise.resolve(result ? Response.json({ result }) : new Response(body, { status }));
  });
  const outcomes = await fetchReadings(new ProviderClient(), feeds, new AbortController().signal).catch((thrown: unknown) => thrown as ProviderError);
  if (outcomes instanceof Error) {
    checkOutcome(outcomes, expected);
    expect(outcomes.isDivisible).toBe(isDivisible);
  } else {
    for (const [index, item] of items.entries()) checkOutcome(await outcomes[index], item.expected);
  }
});
