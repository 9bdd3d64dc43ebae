import { expect, test, vi } from 'vitest';
import { fetchReading } from '../src/direct/fetch-reading.ts';
import type { ProviderError } from '../src/direct/provider-error.ts';
import { ProviderClient } from '../src/provider-client.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { declareFeed, PARSING_CASES } from './parsing-cases.ts';

test.for(PARSING_CASES.refusedSources)('a source is refused: $message', ({ source, message }) => {
  expect(() => declareFeed(source)).toThrow(message);
  expect(() => declareFeed(source)).not.toThrow('SECRET');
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
    expect({ content: new TextDecoder().decode(content), version: version?.toString(), ...times }).toEqual(expected);
    return;
  }
  vi.stubGlobal('fetch', () => Promise.resolve(new Response(body, { status, headers })));
  const error = (await fetchReading(new ProviderClient(), feed, new AbortController().signal).catch((thrown: unknown) => thrown)) as ProviderError;
  expect([error.kind, error.retryAfterMs]).toEqual([expected.failure, expected.retryAfterMs ?? 0]);
  expect(error.message).toContain(expected.message);
  expect(error.message).not.toContain('SECRET');
});
