// Every request to a provider, for the remote configuration and for the time goes through this file.
import { ProviderError } from './direct/provider-error.ts';
import { toError } from './errors.ts';
import { HttpCacheBypass, selectCacheMode } from './http-cache.ts';
import { RedirectMemory, splitQuery } from './redirects.ts';
import { deleteStoredResponses, hasStoredResponse, isConstructedResponse, isPageControlled } from './service-worker.ts';
import type { HttpRequest } from './sources/feed-definition.ts';

const NONCE_PARAMETER = '_fetchmesh';
/** The statuses with which providers refuse an unknown parameter, or a signed URL that has changed. */
const REFUSAL_STATUSES = [400, 401, 403, 404, 422];
const MAX_PATH_COUNT = 4096;

const STORED_MESSAGE = "a cache in the browser has answered with the response to an earlier request: exclude this URL from the service worker's routes";
const CONSTRUCTED_MESSAGE = 'a service worker has constructed the response: exclude this URL from its routes';
const EXACT_URL_MESSAGE =
  `a cache in the browser may have answered, because the query parameter ${NONCE_PARAMETER} was refused or dropped: ` +
  "set cacheBusting to false if the source's fetch passes on init.cache and no service worker caches this URL";

export interface FreshRequest extends HttpRequest {
  isStream?: boolean;
  isPrivate?: boolean;
  /** Set if only the headers are read, of a response with any status. */
  isStatusIgnored?: boolean | undefined;
  /** Replaces the global `fetch`. */
  fetch?: ((url: string, init: RequestInit) => Promise<Response>) | undefined;
  /** False is the application's guarantee that its `fetch` and its service worker pass the request on to the network. */
  cacheBusting?: boolean | undefined;
  /** Called before a second request, which repeats one that the provider has refused. */
  onRepeat?: (() => void) | undefined;
}

/** `fetch` refuses `user:password@` in a URL. As in a native peer, it becomes the `Authorization` header, unless the source has one. */
function moveUserInfo(request: FreshRequest): FreshRequest {
  const [, scheme, userInfo, remainder] = /^(https?:\/\/)([^/?#]*)@(.*)$/i.exec(request.url) ?? [];
  if (userInfo === undefined) return request;
  const url = `${scheme}${remainder}`;
  if (request.headers.some(([name]) => name.toLowerCase() === 'authorization')) return { ...request, url };
  const bytes = String.fromCharCode(...new TextEncoder().encode(userInfo.includes(':') ? userInfo : `${userInfo}:`));
  const credentials = btoa(bytes.replace(/%([0-9a-f]{2})/gi, (_, digits: string) => String.fromCharCode(parseInt(digits, 16))));
  return { ...request, url, headers: [...request.headers, ['Authorization', `Basic ${credentials}`]] };
}

function createNonce(): string {
  return Array.from(crypto.getRandomValues(new Uint32Array(2)), (part) => part.toString(16).padStart(8, '0')).join('');
}

/** Leaves the other parameters as they are spelled, which `URLSearchParams` would not. */
function addNonce(url: string, nonce: string): string {
  const [address = ''] = url.split('#');
  return `${address}${address.includes('?') ? '&' : '?'}${NONCE_PARAMETER}=${nonce}`;
}

function isSamePath(responseUrl: string, requestUrl: string): boolean {
  return splitQuery(responseUrl)[0] === splitQuery(new URL(requestUrl, location.href).href)[0];
}

/** Other methods read only headers, at a URL that may be that of the page, whose copy must stay. */
const isBodyRead = (method: string): boolean => method === 'GET' || method === 'POST';

function refuseResponse(response: Response, error: ProviderError): never {
  response.body?.cancel().catch(() => undefined);
  throw error;
}

/**
 * Returns only a response that the server has sent for this request, and never one that a cache in the browser has kept.
 *
 * The cache mode is enough while the request goes straight to the network. A service worker or a source's `fetch` can ignore it,
 * so a request that passes through either has a nonce in its URL. No cache has an entry for that URL, and a stored response keeps the URL
 * of its own request. A response without the nonce counts only if no cache can have had a copy.
 * A CDN is beyond the page's control: `readCacheHeaders` bounds the age of its copy.
 */
export class FreshFetcher {
  private readonly httpCache = new HttpCacheBypass();
  private readonly redirects = new RedirectMemory();
  /** Whether the provider accepts the nonce, by URL without its query, once a request has succeeded. */
  private readonly isNonceAccepted = new Map<string, boolean>();

  /** The message of its error has no URL, which can hold credentials. */
  async send(declared: FreshRequest, signal: AbortSignal): Promise<Response> {
    const request = moveUserInfo(declared);
    // The HTTP cache keeps no response to a POST.
    const isIntercepted = isPageControlled() || (request.fetch !== undefined && request.method !== 'POST');
    if (!isIntercepted) return this.sendToUrl(request, request.url, signal);
    if (request.cacheBusting === false) {
      await deleteCopies(request.method, this.redirects.resolve(request.url));
      return this.sendToUrl(request, request.url, signal);
    }

    const [path] = splitQuery(request.url);
    const isAccepted = this.isNonceAccepted.get(path);
    let nonce = isAccepted === false ? undefined : createNonce();
    let response = await this.sendVerified(request, nonce, signal);
    const mayBeRefusal = REFUSAL_STATUSES.includes(response.status) && !response.headers.has('Retry-After');
    if (isAccepted === undefined && mayBeRefusal && !request.isStatusIgnored) {
      response.body?.cancel().catch(() => undefined);
      request.onRepeat?.();
      response = await this.sendVerified(request, (nonce = undefined), signal);
    }
    if (this.isNonceAccepted.size >= MAX_PATH_COUNT) this.isNonceAccepted.clear();
    if (response.ok) this.isNonceAccepted.set(path, nonce !== undefined);
    return response;
  }

  /** Rejects if a cache can have answered. */
  private async sendVerified(request: FreshRequest, nonce: string | undefined, signal: AbortSignal): Promise<Response> {
    const sentUrl = this.redirects.resolve(request.url);
    const hadCopy = await deleteCopies(request.method, sentUrl);
    const isReusable = this.httpCache.createReuseTest();
    const response = await this.sendToUrl(request, nonce ? addNonce(request.url, nonce) : request.url, signal);
    if (!response.ok && !request.isStatusIgnored) return response;
    if (isPageControlled() && isConstructedResponse(response)) refuseResponse(response, new ProviderError(CONSTRUCTED_MESSAGE, 'failed'));
    const hasNonce = response.url.includes(`${NONCE_PARAMETER}=`);
    // The source's `fetch` may have chosen another path.
    if (hasNonce && isPageControlled() && !isSamePath(response.url, sentUrl)) deleteCopies(request.method, response.url).catch(() => undefined);
    // A response that it has constructed has no URL.
    if (nonce && (response.url === '' || response.url.includes(nonce))) return response;
    const mayDropNonce = !nonce || response.redirected || request.fetch !== undefined;
    if (!mayDropNonce || hasNonce) refuseResponse(response, new ProviderError(STORED_MESSAGE, 'failed'));

    const mayBeFromHttpCache = request.fetch !== undefined && request.method !== 'POST' && isReusable(response);
    if (mayBeFromHttpCache || (isPageControlled() && (await mayBeFromCacheStorage({ ...request, url: sentUrl }, response, hadCopy)))) {
      // The provider may have refused the nonce's request for another reason, such as an expired token.
      if (!nonce) this.isNonceAccepted.delete(splitQuery(request.url)[0]);
      refuseResponse(response, new ProviderError(EXACT_URL_MESSAGE, 'rejected'));
    }
    return response;
  }

  private async sendToUrl(request: FreshRequest, declaredUrl: string, signal: AbortSignal): Promise<Response> {
    const { method, headers, body, fetch: fetchOption } = request;
    const url = this.redirects.resolve(declaredUrl);
    try {
      // That function may replace the headers, so only the cache mode can bypass the cache.
      const response = await (fetchOption ? fetchOption(url, { method, headers, body, signal, cache: selectCacheMode(method) }) : this.httpCache.send({ ...request, url }, signal));
      this.redirects.update(declaredUrl, response);
      return response;
    } catch (error) {
      const message = toError(error).message.replace(/\bhttps?:\/\/\S+/gi, '(URL)').replaceAll(url, url.length > 1 ? '(URL)' : url);
      throw message === toError(error).message ? error : new Error(message);
    }
  }
}

/**
 * Deletes what a service worker has stored for the path of `url`, and reports whether there was anything. A service worker that ignores
 * the query then reaches the network, and one that stores each URL does not fill the origin's quota.
 */
async function deleteCopies(method: string, url: string): Promise<boolean> {
  return isPageControlled() && isBodyRead(method) && deleteStoredResponses(url);
}

/** Judges a response without the nonce. `hadCopy` is the result of `deleteCopies` before its request. */
async function mayBeFromCacheStorage({ method, url, isPrivate }: FreshRequest, response: Response, hadCopy: boolean): Promise<boolean> {
  // Cache Storage takes only a GET, so a service worker stores other methods under keys of its own.
  if (method !== 'GET') return true;
  const isPathCleared = response.redirected || response.url === '' || isSamePath(response.url, url);
  // A request that overlaps this one can store its response after the deletion. That is recent, but may be another user's.
  if (isPathCleared && !isPrivate) return false;
  return hadCopy || hasStoredResponse(isPathCleared ? url : response.url);
}

let siteFetcher: FreshFetcher | undefined;

/** Sends a request of the page that is not a source's. */
export function fetchFresh(url: string, { signal, method = 'GET', isStatusIgnored = method !== 'GET' }: { signal: AbortSignal; method?: 'GET' | 'HEAD' | 'OPTIONS'; isStatusIgnored?: boolean }): Promise<Response> {
  return (siteFetcher ??= new FreshFetcher()).send({ method, url, headers: [], body: undefined, isStatusIgnored }, signal);
}
