import { Deadline } from '../deadline.ts';
import type { Entry } from '../entry.ts';
import { isRenderingSignal, toError, withTimeout } from '../errors.ts';
import { FRESHNESS_BOUND_MS } from '../lease/evidence.ts';
import { isCurrentAt } from '../lease/single-response.ts';
import { checkPrivateBody } from '../private-bodies.ts';
import { readBody, type ProviderClient } from '../provider-client.ts';
import { readProxyError } from '../proxy-failover.ts';
import type { FeedDefinition, Reading, ResponseCheck } from '../sources/feed-definition.ts';
import type { BatchReadings } from './batch-versions.ts';
import type { ChainCheck } from './chain-check.ts';
import { EthereumFormat } from './ethereum-format.ts';
import { classifyStatus, ProviderError, RpcError } from './provider-error.ts';
import { parseRetryAfter } from './retry-after.ts';

export const REQUEST_TIMEOUT_MS = 15_000;
const PREPARE_TIMEOUT_MS = 120_000;
const MAX_CONTENT_BYTES = 256 << 10;

/** A parsed response, with the times of its request by `performance.now`. */
export interface PolledResponse {
  reading: Reading;
  sentAt: number;
  receivedAt: number;
  /** The Unix millisecond of `receivedAt`. */
  wallClock: number;
  /** `sentAt` on both clocks. */
  sendTime: Deadline;
  isRedirected?: boolean;
  /** Set for a result that a proxy finds outdated: the last time at which it is known to have been the provider's latest value. */
  currentAt?: number;
  /** All readings of its request. */
  batchReadings?: BatchReadings;
}

export interface DirectResult<T> extends PolledResponse {
  data: T;
}

const toProviderError = (error: unknown): ProviderError => (error instanceof ProviderError ? error : new ProviderError(toError(error).message, 'failed'));

export function checkContentSize({ content: { length } }: Reading): void {
  if (length > MAX_CONTENT_BYTES) throw new ProviderError(`content has ${length} bytes, expected at most ${MAX_CONTENT_BYTES}`, 'rejected');
}

/** The parsed response for the feeds of one request, with the check that it still needs. */
interface UncheckedResponse {
  feeds: FeedDefinition[];
  items: (Reading | ProviderError)[];
  times: Omit<PolledResponse, 'reading'>;
  check: ResponseCheck | undefined;
}

/** For each node, the response whose check the caps did not allow. */
const deferredResponses = new WeakMap<ChainCheck, UncheckedResponse>();

/** Reports whether the times of `reading` and the reference clock prove it current, whichever cache has kept it. */
async function isCurrentByTimes(client: ProviderClient, { contract }: FeedDefinition, { content, publishedAt = 0, asOf = 0, nextAt = 0 }: Reading): Promise<boolean> {
  const offsets = publishedAt || asOf || nextAt ? await client.measureOffsets() : undefined;
  return offsets !== undefined && isCurrentAt(contract, { epoch: 0, version: 0n, revision: 0n, content, publishedAt, asOf, nextAt }, performance.now() + offsets.maxOffset);
}

/** Sends one request for the current value of one feed without the mesh engine. The caller has a token of RequestCaps. */
export async function fetchReading<T>(client: ProviderClient, feed: FeedDefinition<T>, signal: AbortSignal, takeToken?: () => void): Promise<DirectResult<T>> {
  const outcome = await (await fetchReadings(client, [feed], signal, takeToken, true))[0];
  if (outcome instanceof Error) throw outcome;
  const { reading } = outcome as DirectResult<T>;
  const { ageBoundMs = 0, lagMs = 0 } = reading;
  if (ageBoundMs > FRESHNESS_BOUND_MS && !(await isCurrentByTimes(client, feed, reading))) {
    throw new ProviderError(`the response may be a cached copy that is ${ageBoundMs} ms old by its Age, Cache-Control or Expires header, expected at most ${FRESHNESS_BOUND_MS} or times that show it to be current`, 'failed');
  }
  if (lagMs > FRESHNESS_BOUND_MS) {
    throw new ProviderError(`proxy finds the value current only until ${lagMs} ms ago, expected at most ${FRESHNESS_BOUND_MS}: its provider lags or has stalled`, 'failed');
  }
  return outcome as DirectResult<T>;
}

/**
 * Sends one request for `feeds`, which have one `BatchFormat.key` if there are several. Rejects if it fails as a whole.
 * If the response needs a check, `takeToken` takes the token for that request. If it throws, the check replaces the request of the next call,
 * so that any cap lets it pass. That call returns the earlier response, with its times, unless it `needsCurrentValue`.
 */
export async function fetchReadings<T>(
  client: ProviderClient,
  feeds: FeedDefinition<T>[],
  signal: AbortSignal,
  takeToken?: () => void,
  needsCurrentValue = false,
): Promise<Promise<DirectResult<T> | ProviderError>[]> {
  const [first] = feeds as [FeedDefinition<T>];
  const chain = first.format.buildCheck && client.getChainCheck(first);
  const controller = new AbortController();
  const abort = (): void => controller.abort(signal.reason);
  let timer: ReturnType<typeof setTimeout> | undefined;
  let response: Response | undefined;

  async function requestItems(): Promise<UncheckedResponse> {
    const formats = feeds.map(({ format }) => format);
    const { batch } = first.format;
    const [sendTime, sentAt] = [Deadline.after(0), performance.now()];
    const request = batch?.buildRequest(formats) ?? first.format.buildRequest();
    response = await client.send(first, request, controller.signal);
    let body = new Uint8Array();
    if (response.ok || response.status === 403 || first.options.proxy) for await (body of readBody(response, false));
    const proxyError = first.options.proxy && readProxyError(body);
    if (proxyError) throw proxyError;
    if (first.format instanceof EthereumFormat && first.format.recordRefusedOverride(formats, response.status)) throw new ProviderError(`provider returned HTTP ${response.status}`, 'failed');
    if (!response.ok) throw classifyStatus(response, body);
    const times = { sentAt, sendTime, receivedAt: performance.now(), wallClock: Date.now(), isRedirected: response.redirected };
    await checkPrivateBody(first.options, request, response, body);
    const single = batch ? undefined : first.format.parseResponse(body, response.headers, client.signers);
    const readItem = batch?.parseResponse(formats, body, response.headers, client.signers) ?? ((): Reading => single as Reading);
    const items = feeds.map((_, index): Reading | ProviderError => {
      try {
        return readItem(index);
      } catch (error) {
        return toProviderError(error);
      }
    });
    return { feeds, items, times, check: chain && first.format.buildCheck?.(chain, formats, items.map((item) => (item instanceof Error ? undefined : item))) };
  }

  signal.addEventListener('abort', abort);
  try {
    if (first.format.prepare) await withTimeout('loading the verifier', PREPARE_TIMEOUT_MS, first.format.prepare(client.assets));
    signal.throwIfAborted();
    timer = setTimeout(() => controller.abort(new Error(`request timed out after ${REQUEST_TIMEOUT_MS} ms`)), REQUEST_TIMEOUT_MS);
    const deferred = chain && deferredResponses.get(chain);
    const unchecked = deferred ?? (await requestItems());
    const { items, times, check } = unchecked;
    if (chain && check) {
      const sendCheck = async (hasToken: boolean): Promise<ProviderError | undefined> => {
        controller.signal.throwIfAborted();
        deferredResponses.set(chain, unchecked);
        if (!hasToken) takeToken?.();
        deferredResponses.delete(chain);
        response = await client.send(first, check.request, controller.signal);
        return readCheck(check, response).then(() => undefined, toProviderError);
      };
      let failure = await sendCheck(deferred !== undefined);
      // provider.Check.TakeRetry: behind a load balancer the check may have reached a node that lacks the block.
      if (!deferred && failure instanceof RpcError && failure.kind === 'failed') failure = await sendCheck(false);
      // A rejection fails only the feeds that depend on the check.
      if (failure && (failure.kind !== 'rejected' || items.length === 1)) throw failure;
      if (failure) for (const index of check.indexes) items[index] = failure;
      const isAnswer = !deferred || (!needsCurrentValue && feeds.every(({ id }, index) => id === deferred.feeds[index]?.id));
      if (!isAnswer) throw new Error(`the request that maxRequestsPerMinute allows was needed to confirm ${check.subject}`);
    }
    // Every item is added before the first result is returned.
    const batchReadings = new Map<string, Reading>();
    const decodeItem = async (feed: FeedDefinition<T>, index: number): Promise<DirectResult<T>> => {
      const reading = items[index] as Reading | ProviderError;
      if (reading instanceof Error) throw reading;
      batchReadings.set(feed.id, reading);
      checkContentSize(reading);
      // The proxy has seen more responses than this tab.
      const currentAt = reading.lagMs && !reading.asOf ? { currentAt: times.sentAt - reading.lagMs } : undefined;
      return { reading, ...times, ...currentAt, batchReadings, data: await feed.decode(reading.content) };
    };
    return feeds.map((feed, index) => decodeItem(feed, index).catch(toProviderError));
  } catch (error) {
    controller.abort();
    if (isRenderingSignal(error) && typeof document === 'undefined') throw error;
    // A JSON-RPC throttle has the status 200.
    const { message, kind, retryAfterMs, isDivisible } = toProviderError(error);
    const failure = new ProviderError(message, kind, retryAfterMs || (response ? parseRetryAfter(response.headers) : 0), isDivisible);
    for (const feed of feeds) client.retryDelays.add(feed, failure);
    throw failure;
  } finally {
    clearTimeout(timer);
    signal.removeEventListener('abort', abort);
  }
}

/** Throws unless `response` passes `check`. A smaller batch would not change that. */
async function readCheck(check: ResponseCheck, response: Response): Promise<void> {
  try {
    let body = new Uint8Array();
    if (!response.ok) throw classifyStatus(response, body);
    for await (body of readBody(response, false));
    check.acceptResponse(body);
  } catch (error) {
    const { message, kind } = toProviderError(error);
    throw new (error instanceof RpcError ? RpcError : ProviderError)(`cannot confirm ${check.subject}: ${message}`, kind);
  }
}

/** Returns the response as an entry, before it is ordered. Without the provider's version, it has the time of the request. */
export function buildEntry({ reading, wallClock }: PolledResponse, epoch: number): Entry {
  const { version = BigInt(wallClock), content, publishedAt, asOf, nextAt } = reading;
  return { epoch, version, revision: 0n, content, publishedAt, asOf, nextAt, record: undefined };
}
