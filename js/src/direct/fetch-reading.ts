import { Deadline } from '../deadline.ts';
import { toError, withTimeout } from '../errors.ts';
import { readBody, type ProviderClient } from '../provider-client.ts';
import type { FeedDefinition, Reading } from '../sources/feed-definition.ts';
import type { Entry } from '../value-store.ts';
import { ProviderError } from './provider-error.ts';

const REQUEST_TIMEOUT_MS = 15_000;
const PREPARE_TIMEOUT_MS = 120_000;
const MAX_RETRY_AFTER_MS = 86_400_000;

/** A parsed response, with the times of its request by `performance.now`. */
export interface PolledResponse {
  reading: Reading;
  sentAt: number;
  receivedAt: number;
  /** The Unix millisecond of `receivedAt`. */
  wallClock: number;
  /** `sentAt` on both clocks. */
  sendTime: Deadline;
}

export interface DirectResult<T> extends PolledResponse {
  data: T;
}

/** Sends one request without the mesh engine. The caller has a token of RequestCaps. */
export async function fetchReading<T>(client: ProviderClient, feed: FeedDefinition<T>, signal: AbortSignal): Promise<DirectResult<T>> {
  const controller = new AbortController();
  const abort = (): void => controller.abort(signal.reason);
  let timer: ReturnType<typeof setTimeout> | undefined;
  signal.addEventListener('abort', abort);
  try {
    if (feed.format.prepare) await withTimeout('loading the verifier', PREPARE_TIMEOUT_MS, feed.format.prepare());
    signal.throwIfAborted();
    timer = setTimeout(() => controller.abort(new Error(`request timed out after ${REQUEST_TIMEOUT_MS} ms`)), REQUEST_TIMEOUT_MS);
    const [sendTime, sentAt] = [Deadline.after(0), performance.now()];
    const response = await client.send(feed, feed.format.buildRequest(), controller.signal);
    if (!response.ok) throw classifyStatus(response);
    let body = new Uint8Array();
    for await (body of readBody(response, false));
    const [receivedAt, wallClock] = [performance.now(), Date.now()];
    const reading = feed.format.parseResponse(body, response.headers, client.signers);
    return { reading, sentAt, receivedAt, wallClock, sendTime, data: await feed.decode(reading.content) };
  } catch (error) {
    controller.abort();
    throw error instanceof ProviderError ? error : new ProviderError(toError(error).message, 'failed');
  } finally {
    clearTimeout(timer);
    signal.removeEventListener('abort', abort);
  }
}

/** Returns the response as an entry, before it is ordered. Without the provider's version, it has the time of the request. */
export function buildEntry({ reading, wallClock }: PolledResponse, epoch: number): Entry {
  const { version = BigInt(wallClock), content, publishedAt } = reading;
  return { epoch, version, revision: 0n, content, publishedAt, record: undefined };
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
