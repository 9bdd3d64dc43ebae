// Every request to a provider, for the remote configuration and for the time goes through this file.
import { deleteQueryNonceEntries, findNetworkResponse, hasOtherEntry, sendWithFragmentNonce } from './cache-storage.ts';
import { readCacheHeaders } from './direct/headers.ts';
import { ProviderError } from './direct/provider-error.ts';
import { encodeBasicCredentials } from './direct/redact.ts';
import { isRenderingSignal, toError } from './errors.ts';
import { HttpCacheBypass, selectCacheMode } from './http-cache.ts';
import { addQueryNonce, createNonce, hasNonce, removeFragment } from './nonce.ts';
import { unprovenResponses } from './private-bodies.ts';
import { PrivateDates } from './private-dates.ts';
import { RedirectMemory, splitQuery } from './redirects.ts';
import { watchNetworkResponse } from './resource-timing.ts';
import { hasCurrentDate, isConstructedResponse, isPageControlled } from './service-worker.ts';
import type { HttpRequest } from './sources/feed-definition.ts';

/** The statuses with which providers refuse an unknown parameter, or a signed URL that has changed. */
const REFUSAL_STATUSES = [400, 401, 403, 404, 422];
const MAX_PATH_COUNT = 4096;
/** After this time the server has another `Date`. */
const DATE_STEP_MS = 1100;

const STORED_MESSAGE = "a cache in the browser has answered with the response to an earlier request: exclude this URL from the service worker's routes";
const CONSTRUCTED_MESSAGE = 'a service worker has constructed the response: exclude this URL from its routes';
const DATE_MESSAGE = "the response's Date is not the time of the request, so a service worker may have constructed it from a copy: exclude this URL from its routes";
const UNPROVEN_MESSAGE =
  "a cache in the browser may have answered, because the response's URL lacks the query parameter _fetchmesh: " +
  "set cacheBusting to false if no service worker caches this URL, and if both that and the source's fetch pass on the request's cache mode";

/** A response that may not be the server's answer to its request. */
export class UnverifiedResponseError extends ProviderError {}

/** The bounds on UTC minus `performance.now()`. */
export interface UtcOffsets {
  minOffset: number;
  maxOffset: number;
}

/** Its result is undefined if the reference clock is unavailable. */
export type OffsetSource = () => Promise<UtcOffsets | undefined>;

export function getWallOffsets(): UtcOffsets {
  const offset = Date.now() - performance.now();
  return { minOffset: offset, maxOffset: offset };
}

export interface FreshRequest extends HttpRequest {
  isStream?: boolean;
  isPrivate?: boolean;
  /** Set for a private request. It differs for requests that may be different users'. */
  user?: string | undefined;
  /** Set if only the headers are read, of a response with any status. */
  isStatusIgnored?: boolean | undefined;
  /** Replaces the global `fetch`. */
  fetch?: ((url: string, init: RequestInit) => Promise<Response>) | undefined;
  /** False is the application's guarantee that its `fetch` and its service worker pass the request on to the network. */
  cacheBusting?: boolean | undefined;
  /** Adds the nonce although nothing in the browser intercepts the request, so that a CDN has no copy. */
  needsNonce?: boolean | undefined;
  /** Called before a second request, which repeats one that the provider has refused. */
  onRepeat?: (() => void) | undefined;
  /** Gets the clone of a response that is refused although it may be the server's: a service worker may have constructed it, or taken it from the HTTP cache. */
  onUnproven?: ((response: Response) => void) | undefined;
}

/** `fetch` refuses `user:password@` in a URL. As in a native peer, it becomes the `Authorization` header, unless the source has one. */
function moveUserInfo(request: FreshRequest): FreshRequest {
  const [, scheme, userInfo, remainder] = /^(https?:\/\/)([^/?#]*)@(.*)$/i.exec(request.url) ?? [];
  if (userInfo === undefined) return request;
  const url = `${scheme}${remainder}`;
  if (request.headers.some(([name]) => name.toLowerCase() === 'authorization')) return { ...request, url };
  return { ...request, url, headers: [...request.headers, ['Authorization', `Basic ${encodeBasicCredentials(userInfo)}`]] };
}

const resolveUrl = (url: string): string => removeFragment(new URL(url, globalThis.document?.baseURI ?? location.href).href);

function refuseResponse(response: Response, message: string): never {
  response.body?.cancel().catch(() => undefined);
  throw new UnverifiedResponseError(message, message === UNPROVEN_MESSAGE ? 'rejected' : 'failed');
}

/** One request on its way through a service worker or a source's `fetch`. */
interface Attempt {
  request: FreshRequest;
  nonce: string;
  hasQueryNonce: boolean;
  /** Reports whether Cache Storage had an entry before the request that can be the response with `responseUrl`. */
  hadCopy: (responseUrl: string) => boolean;
}

/**
 * Returns only a response that the server has sent for this request, and never one that a cache in the browser has kept.
 *
 * The cache mode is enough while the request goes straight to the network. A service worker or a source's `fetch` can ignore it,
 * so a request that passes through either has a nonce in its URL. No cache has an entry for that URL, and a stored response keeps the URL
 * of its own request. A response without the nonce counts only if no cache can have had a copy, or if Cache Storage has it under this request's nonce.
 * A CDN is beyond the page's control: `readCacheHeaders` bounds the age of its copy.
 */
export class FreshFetcher {
  private readonly httpCache = new HttpCacheBypass();
  private readonly privateDates = new PrivateDates();
  private readonly redirects = new RedirectMemory();
  /** Whether the provider accepts the nonce, by URL without its query, once a request has succeeded. */
  private readonly isNonceAccepted = new Map<string, boolean>();
  private readonly measureOffsets: OffsetSource | undefined;

  /** `measureOffsets` measures UTC, which `Date` must agree with. The device's clock replaces a missing result. */
  constructor(measureOffsets?: OffsetSource) {
    this.measureOffsets = measureOffsets;
  }

  /** The message of its error has no URL, which can hold credentials. */
  async send(declared: FreshRequest, signal: AbortSignal): Promise<Response> {
    const request = moveUserInfo(declared);
    const first = await this.sendPastCaches(request, signal);
    if (!this.mayBeOtherUsersCopy(request, first)) return first;
    first.body?.cancel().catch(() => undefined);
    await new Promise((resolve) => setTimeout(resolve, DATE_STEP_MS));
    signal.throwIfAborted();
    request.onRepeat?.();
    const second = await this.sendPastCaches(request, signal);
    return this.mayBeOtherUsersCopy(request, second) ? refuseResponse(second, DATE_MESSAGE) : second;
  }

  private mayBeOtherUsersCopy({ url, user, cacheBusting }: FreshRequest, { ok, type, headers }: Response): boolean {
    if (user === undefined || cacheBusting === false || !ok || type !== 'basic' || !isPageControlled()) return false;
    return !this.privateDates.acceptDate(splitQuery(url)[0], user, readCacheHeaders(headers).date ?? 0);
  }

  private async sendPastCaches(request: FreshRequest, signal: AbortSignal): Promise<Response> {
    // The HTTP cache keeps no response to a POST.
    const isIntercepted = request.needsNonce || isPageControlled() || (request.fetch !== undefined && request.method !== 'POST');
    if (!isIntercepted || request.cacheBusting === false) return this.sendToUrl(request, request.url, signal);

    const [path] = splitQuery(request.url);
    const isAccepted = this.isNonceAccepted.get(path);
    let hasQueryNonce = isAccepted !== false;
    let response = await this.sendVerified(request, hasQueryNonce, signal);
    const mayBeRefusal = REFUSAL_STATUSES.includes(response.status) && !response.headers.has('Retry-After');
    if (isAccepted === undefined && mayBeRefusal && !request.isStatusIgnored) {
      response.body?.cancel().catch(() => undefined);
      request.onRepeat?.();
      response = await this.sendVerified(request, (hasQueryNonce = false), signal);
    }
    if (this.isNonceAccepted.size >= MAX_PATH_COUNT) this.isNonceAccepted.clear();
    if (response.ok) this.isNonceAccepted.set(path, hasQueryNonce);
    return response;
  }

  /** Rejects if a cache can have answered. */
  private async sendVerified(request: FreshRequest, hasQueryNonce: boolean, signal: AbortSignal): Promise<Response> {
    const nonce = createNonce();
    const url = hasQueryNonce ? addQueryNonce(request.url, nonce) : request.url;
    if (!isPageControlled()) return this.sendAttempt({ request, nonce, hasQueryNonce, hadCopy: () => false }, url, signal);
    const storedUrl = resolveUrl(this.redirects.resolve(request.url));
    const { deletedCount, keptCount } = await deleteQueryNonceEntries(storedUrl);
    // A source's `fetch` may append to the URL, and would then extend the fragment.
    if (!hasQueryNonce && !request.fetch && request.method === 'GET') {
      return sendWithFragmentNonce(storedUrl, nonce, signal, (fragment, hadCopy) => this.sendAttempt({ request, nonce, hasQueryNonce, hadCopy }, removeFragment(url) + fragment, signal));
    }
    return this.sendAttempt({ request, nonce, hasQueryNonce, hadCopy: () => keptCount > 0 || (deletedCount > 0 && !request.fetch) }, url, signal);
  }

  private async sendAttempt(attempt: Attempt, url: string, signal: AbortSignal): Promise<Response> {
    const { request, nonce, hasQueryNonce } = attempt;
    const [sentUrl, sentAt, isReusable] = [this.redirects.resolve(url), performance.now(), this.httpCache.createReuseTest()];
    const response = await this.sendToUrl(request, url, signal, hasQueryNonce ? nonce : undefined);
    if (!response.ok && !request.isStatusIgnored) return response;
    if (isPageControlled()) await this.checkConstruction(request, response, sentAt);
    if (response.url.includes(nonce)) {
      // The source's `fetch` may have chosen another path, whose entries no request would delete.
      if (request.fetch && isPageControlled() && splitQuery(response.url)[0] !== splitQuery(resolveUrl(sentUrl))[0]) deleteQueryNonceEntries(response.url).catch(() => undefined);
      return response;
    }
    const isOtherUrl = isPageControlled() && !request.fetch && !response.redirected && response.url !== resolveUrl(sentUrl);
    if (isOtherUrl || hasNonce(response.url)) refuseResponse(response, STORED_MESSAGE);

    // A response that the source's `fetch` has constructed has no URL. That function has promised to pass on the nonce.
    const mayHaveNonce = hasQueryNonce && response.url === '';
    // Whatever intercepts a request can replace its cache mode.
    const mayBeFromHttpCache = (request.fetch !== undefined || isPageControlled()) && !mayHaveNonce && request.method !== 'POST' && isReusable(response);
    const verified = isPageControlled() ? await ruleOutCacheStorage(attempt, resolveUrl(sentUrl), response) : response;
    if (verified !== response) response.body?.cancel().catch(() => undefined);
    if (!verified || mayBeFromHttpCache) {
      if (verified) request.onUnproven?.(verified.clone());
      // The provider may have refused the nonce's request for another reason, such as an expired token.
      if (!hasQueryNonce) this.isNonceAccepted.delete(splitQuery(request.url)[0]);
      refuseResponse(verified ?? response, UNPROVEN_MESSAGE);
    }
    // A service worker can force the HTTP cache, which then answers with any response that it may store.
    const mayBeForcedCopy = isPageControlled() && !mayHaveNonce && request.method === 'GET' && !/no-store/i.test(verified.headers.get('Cache-Control') ?? '');
    if (mayBeForcedCopy) unprovenResponses.set(verified, true);
    return verified;
  }

  /** Rejects if a service worker may have constructed `response` from a copy. The reference clock judges its own samples' `Date`. */
  private async checkConstruction(request: FreshRequest, response: Response, sentAt: number): Promise<void> {
    let message = isConstructedResponse(response) ? CONSTRUCTED_MESSAGE : undefined;
    if (!message && response.type === 'basic' && !request.isStatusIgnored) {
      const { minOffset, maxOffset } = (await this.measureOffsets?.()) ?? getWallOffsets();
      if (!hasCurrentDate(response, sentAt + minOffset, performance.now() + maxOffset, request.isPrivate ?? false)) message = DATE_MESSAGE;
    }
    if (!message) return;
    request.onUnproven?.(response.clone());
    refuseResponse(response, message);
  }

  private async sendToUrl(request: FreshRequest, declaredUrl: string, signal: AbortSignal, queryNonce?: string): Promise<Response> {
    const { fetch: fetchOption } = request;
    const url = this.redirects.resolve(declaredUrl);
    try {
      const response = await (fetchOption ? callFetchOption(fetchOption, { ...request, url }, signal, queryNonce) : this.httpCache.send({ ...request, url }, signal));
      this.redirects.update(removeFragment(declaredUrl), response);
      return response;
    } catch (error) {
      const message = toError(error).message.replace(/\bhttps?:\/\/\S+/gi, '(URL)').replaceAll(url, url.length > 1 ? '(URL)' : url);
      throw message === toError(error).message || isRenderingSignal(error) ? error : new Error(message);
    }
  }
}

/** A function that constructs a response without reading `signal` may have answered from a copy, unless the browser has recorded a response to `queryNonce`. */
async function callFetchOption(fetchOption: NonNullable<FreshRequest['fetch']>, { url, method, headers, body, isPrivate }: FreshRequest, signal: AbortSignal, queryNonce: string | undefined): Promise<Response> {
  let [isSignalRead, initSignal]: [boolean, RequestInit['signal']] = [false, signal];
  // The function may replace the headers, so only the cache mode can bypass the cache.
  const init: RequestInit = { method, headers, body, cache: selectCacheMode(method) };
  Object.defineProperty(init, 'signal', { get: () => ((isSignalRead = true), initSignal), set: (value: AbortSignal) => (initSignal = value), enumerable: true, configurable: true });
  // A service worker's copy would be recorded too.
  const stopWatching = isPrivate && queryNonce && !isPageControlled() && 'PerformanceObserver' in globalThis ? watchNetworkResponse(queryNonce) : undefined;
  let response: Response | undefined;
  try {
    return (response = await fetchOption(url, init));
  } finally {
    const hasNetworkResponse = stopWatching?.();
    if (response?.url === '') unprovenResponses.set(response, !isSignalRead && (hasNetworkResponse?.then((isRecorded) => !isRecorded) ?? true));
  }
}

/** Returns the network's response to a request whose `response` lacks the nonce, or undefined if that may be from Cache Storage. */
async function ruleOutCacheStorage({ request, nonce, hasQueryNonce, hadCopy }: Attempt, url: string, response: Response): Promise<Response | undefined> {
  // Cache Storage takes only a GET, so a service worker stores other methods under keys of its own.
  if (request.method !== 'GET') return hasQueryNonce && response.url === '' ? response : undefined;
  if (!request.fetch) return findNetworkResponse(url, nonce, response, hadCopy(response.url));
  // A stored response cannot replace one that the source's `fetch` may have changed.
  return hadCopy(response.url) || (await hasOtherEntry(url, nonce)) || (await hasOtherEntry(response.url || url, nonce)) ? undefined : response;
}

interface SiteRequestOptions extends Pick<FreshRequest, 'isStatusIgnored' | 'onUnproven' | 'needsNonce'> {
  signal: AbortSignal;
  method?: 'GET' | 'HEAD' | 'OPTIONS';
}

let siteFetcher: FreshFetcher | undefined;

/** Sends a request of the page that is not a source's. */
export function fetchFresh(url: string, { signal, method = 'GET', isStatusIgnored = method !== 'GET', onUnproven, needsNonce }: SiteRequestOptions): Promise<Response> {
  return (siteFetcher ??= new FreshFetcher()).send({ method, url, headers: [], body: undefined, isStatusIgnored, onUnproven, needsNonce }, signal);
}
