import { Deadline } from '../deadline.ts';
import { toError } from '../errors.ts';
import { readBody, type ProviderClient } from '../provider-client.ts';
import type { FeedDefinition, Reading } from '../sources/feed-definition.ts';
import type { Timing } from '../types.ts';
import type { Entry } from '../value-store.ts';
import { ProviderError } from './provider-error.ts';

/** core.FreshnessBound. */
export const FRESHNESS_BOUND_MS = 5000;
const REQUEST_TIMEOUT_MS = 15_000;
const MAX_RETRY_AFTER_MS = 86_400_000;

export interface DirectResult<T> {
  entry: Entry;
  data: T;
  asOf: number | undefined;
  /** Until then no newer version can be over 5 s old. */
  lease: Deadline;
}

/** Sends one request without the mesh engine. The caller has a token of RequestCaps. */
export async function fetchReading<T>(client: ProviderClient, feed: FeedDefinition<T>, signal: AbortSignal): Promise<DirectResult<T>> {
  const lease = Deadline.after(FRESHNESS_BOUND_MS);
  const controller = new AbortController();
  const abort = (): void => controller.abort(signal.reason);
  const timer = setTimeout(() => controller.abort(new Error(`request timed out after ${REQUEST_TIMEOUT_MS} ms`)), REQUEST_TIMEOUT_MS);
  signal.addEventListener('abort', abort);
  try {
    const response = await client.send(feed, feed.format.buildRequest(), controller.signal);
    if (!response.ok) throw classifyStatus(response);
    let body = new Uint8Array();
    for await (body of readBody(response, false));
    const reading = feed.format.parseResponse(body, response.headers);
    const { version = BigInt(Date.now()), content, publishedAt } = reading;
    return {
      entry: { version, revision: 0n, content, publishedAt, record: undefined },
      asOf: reading.asOf,
      data: await feed.decode(content),
      lease: lease.extend(computeQuietTimeMs(reading, feed.options.timing)),
    };
  } catch (error) {
    controller.abort();
    throw error instanceof ProviderError ? error : new ProviderError(toError(error).message, 'failed');
  } finally {
    clearTimeout(timer);
    signal.removeEventListener('abort', abort);
  }
}

/** Returns the time after the request for which the source's contract rules out a newer version. */
function computeQuietTimeMs({ publishedAt, asOf, nextAt = 0 }: Reading, timing: Timing | undefined): number {
  if (timing?.mode === 'sampled') return timing.periodMs;
  if (asOf === undefined) return 0;
  const minGapMs = timing?.mode === 'declared' ? timing.periodMs - (timing.jitterMs ?? 0) : (timing?.minIntervalMs ?? 0);
  return Math.max(nextAt - asOf, (publishedAt ?? 0) + minGapMs - asOf, 0);
}

function classifyStatus({ status, headers }: Response): ProviderError {
  // Binance answers 418 to clients that ignore 429.
  const isThrottled = status === 429 || status === 418;
  const isRejected = status >= 400 && status < 500 && status !== 408 && status !== 425;
  const retryAfter = headers.get('Retry-After') ?? '';
  const retryAfterMs = Number(retryAfter) * 1000 || Date.parse(retryAfter) - Date.parse(headers.get('Date') ?? '') || 0;
  const kind = isThrottled ? 'throttled' : isRejected ? 'rejected' : 'failed';
  return new ProviderError(`provider returned HTTP ${status}`, kind, Math.min(retryAfterMs, MAX_RETRY_AFTER_MS));
}
