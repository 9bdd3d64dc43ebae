// Loads the table that internal/provider/cases_test.go also runs.
import { readFileSync } from 'node:fs';
import { ethereum, httpSource, type EthereumCall, type EthereumOptions, type Feed, type FeedParameters, type HttpSourceOptions } from '../src/index.ts';
import type { HttpRequest } from '../src/sources/feed-definition.ts';

type CaseSource = Record<string, unknown>;

export interface ResponseCase {
  name: string;
  source: CaseSource;
  parameters?: FeedParameters;
  request?: HttpRequest;
  status?: number;
  headers?: Record<string, string>;
  body: string;
  expected: { content?: string; version?: string; publishedAt?: number; failure?: string; message?: string; retryAfterMs?: number };
}

interface BatchCase extends Omit<ResponseCase, 'expected'> {
  feeds: { source?: CaseSource; parameters?: FeedParameters; expected?: ResponseCase['expected'] }[];
  /** Set if the request fails as a whole. */
  expected?: ResponseCase['expected'];
  isDivisible?: boolean;
}

export const PARSING_CASES = JSON.parse(readFileSync(new URL('../../testdata/parsing-cases.json', import.meta.url), 'utf8')) as {
  defaults: Record<'http' | 'ethereum', CaseSource>;
  batches: BatchCase[];
  refusedSources: { source: CaseSource; parameters?: FeedParameters; message: string }[];
  sourcePairs: { name: string; isSameFeed: boolean; sources: CaseSource[] }[];
  responses: ResponseCase[];
};

/** Declares a case's source through the public functions. */
export function declareFeed({ kind, ...members }: CaseSource, parameters: FeedParameters = {}): Feed<unknown> {
  if (kind !== 'ethereum') return httpSource({ ...PARSING_CASES.defaults.http, ...members } as unknown as HttpSourceOptions<unknown>).withParameters(parameters);
  const { query, to, data, addresses, token, calls, isolatesCalls, ...options } = { ...PARSING_CASES.defaults.ethereum, ...members };
  const chain = ethereum(options as unknown as EthereumOptions);
  if (query === 'call') return chain.call({ to: to as string, data: data as string });
  if (query === 'calls') return chain.calls(calls as EthereumCall[], { isolatesCalls: isolatesCalls as boolean | undefined });
  return query === 'block' ? chain.blocks() : chain.balances(addresses as string[], { token: token as string | undefined });
}
