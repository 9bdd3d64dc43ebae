import { ProviderError } from './direct/provider-error.ts';
import { toError } from './errors.ts';
import { RedirectMemory } from './redirects.ts';
import type { HttpRequest } from './sources/feed-definition.ts';

const MAX_URL_COUNT = 4096;
/** The request headers that need no preflight, by the Fetch standard. `Content-Type` is JSON in practice, which needs one. */
const SAFELISTED_HEADER = /^(accept|accept-language|content-language)$/i;

const CACHE_ERROR_MESSAGE = "the source's fetch must pass on init.cache, because the browser's HTTP cache can answer with an outdated or another user's response";

/** Reports whether a response was refused only because the page was still loading after Back. */
export function isRefusedUntilLoad({ kind, message }: ProviderError): boolean {
  return kind === 'failed' && message === CACHE_ERROR_MESSAGE;
}

export interface UncachedRequest extends HttpRequest {
  isStream: boolean;
  isPrivate: boolean;
  /** Replaces the global `fetch`. */
  fetch?: ((url: string, init: RequestInit) => Promise<Response>) | undefined;
}

/** `fetch` refuses `user:password@` in a URL. As in a native peer, it becomes the `Authorization` header, unless the source has one. */
function moveUserInfo(request: UncachedRequest): UncachedRequest {
  const [, scheme, userInfo, remainder] = /^(https?:\/\/)([^/?#]*)@(.*)$/i.exec(request.url) ?? [];
  if (userInfo === undefined) return request;
  const url = `${scheme}${remainder}`;
  if (request.headers.some(([name]) => name.toLowerCase() === 'authorization')) return { ...request, url };
  const bytes = String.fromCharCode(...new TextEncoder().encode(userInfo.includes(':') ? userInfo : `${userInfo}:`));
  const credentials = btoa(bytes.replace(/%([0-9a-f]{2})/gi, (_, digits: string) => String.fromCharCode(parseInt(digits, 16))));
  return { ...request, url, headers: [...request.headers, ['Authorization', `Basic ${credentials}`]] };
}

/** Reports whether the browser's HTTP cache may reuse `response`, if it came from the network or that cache. CORS exposes all three headers. */
function isReusable({ url, headers }: Response, isCachePreferred: boolean): boolean {
  const directives = headers.get('Cache-Control') ?? '';
  if (!url || /no-store/i.test(directives)) return false;
  // A revalidation by `Last-Modified` tells neither users nor the changes of one second apart.
  if (isCachePreferred || headers.has('Last-Modified')) return true;
  if (/no-cache(?!=)/i.test(directives)) return false;
  if (/(max-age|stale-while-revalidate)="?0*[1-9]/i.test(directives)) return true;
  // Any date can lie ahead by the provider's clock. `0` and `-1` mean that the response has expired.
  return !/max-age=/i.test(directives) && /\d:\d/.test(headers.get('Expires') ?? '');
}

function isHistoryNavigation(): boolean {
  return performance.getEntriesByType('navigation').some((entry) => (entry as PerformanceNavigationTiming).type === 'back_forward');
}

/** Calls the application's `fetch` with the cache mode `no-store`. Rejects if it has not read that mode and the cache may have answered. */
async function sendThroughOption(send: NonNullable<UncachedRequest['fetch']>, url: string, init: RequestInit, isCachePreferred: boolean): Promise<Response> {
  let cache: RequestCache | undefined;
  const response = await send(url, {
    ...init,
    get cache() {
      return (cache ??= 'no-store');
    },
    set cache(mode) {
      cache = mode;
    },
  });
  if (['no-store', 'reload'].includes(cache ?? '') || !isReusable(response, isCachePreferred)) return response;
  response.body?.cancel().catch(() => undefined);
  throw new ProviderError(CACHE_ERROR_MESSAGE, isReusable(response, false) ? 'rejected' : 'failed');
}

/**
 * Sends requests that the browser's HTTP cache cannot answer.
 * The cache mode `no-store` makes Chromium skip its preflight cache too, so a GET with a preflight uses a
 * `Cache-Control` request header instead, if the provider allows it.
 */
export class UncachedFetcher {
  /** The URLs whose next GET may use the header, least recently used first. */
  private readonly eligibleUrls = new Set<string>();
  /** Whether the preflight of each URL without its query allows the header, once that is known. */
  private readonly isHeaderAllowed = new Map<string, boolean>();
  private readonly redirects = new RedirectMemory();
  /** Until the task of its `load` and `pageshow` events has ended, a page that was reached with Back prefers the cache. */
  private isLoading = typeof document !== 'undefined';
  /** Resolves when `isLoading` has been cleared. */
  readonly loaded: Promise<unknown>;

  constructor() {
    this.loaded = new Promise((resolve) => {
      const waitForLoad = (): void => {
        if (document.readyState === 'complete') setTimeout(() => resolve((this.isLoading = false)));
        else document.addEventListener('readystatechange', waitForLoad, { once: true });
      };
      if (this.isLoading) waitForLoad();
    });
  }

  /** The message of its error has no URL, which can hold credentials. */
  async send(request: UncachedRequest, signal: AbortSignal): Promise<Response> {
    const prepared = moveUserInfo(request);
    const url = this.redirects.resolve(prepared.url);
    try {
      const response = await this.sendWithoutCache({ ...prepared, url }, signal);
      this.redirects.update(prepared.url, response);
      return response;
    } catch (error) {
      const message = toError(error).message.replace(/\bhttps?:\/\/\S+/gi, '(URL)').replaceAll(url, url.length > 1 ? '(URL)' : url);
      throw message === toError(error).message ? error : new Error(message);
    }
  }

  private async sendWithoutCache(request: UncachedRequest, signal: AbortSignal): Promise<Response> {
    const { method, url, headers, body } = request;
    const sendWith = (init: RequestInit): Promise<Response> => (request.fetch ?? fetch)(url, { method, headers, body, signal, ...init });
    // Browsers do not cache the response to a POST.
    if (method === 'POST') return sendWith({ cache: 'default' });
    // That function may replace the headers, and so drop `Cache-Control`.
    if (request.fetch) return sendThroughOption(request.fetch, url, { method, headers, body, signal }, this.isLoading && isHistoryNavigation());
    const hasPreflight = !url.startsWith('/') && headers.some(([name]) => !SAFELISTED_HEADER.test(name));
    // An open stream would hold the cache's lock on its URL.
    if (request.isStream || !hasPreflight) return sendWith({ cache: 'no-store' });

    const [path = ''] = url.split('?');
    let response: Response | undefined;
    // A request that fails leaves its URL ineligible.
    if (this.eligibleUrls.delete(url) && !this.isLoading && this.isHeaderAllowed.get(path) !== false) {
      try {
        // With `no-cache` alone, Firefox sends a conditional request, whose validator may count whole seconds.
        response = await sendWith({ cache: 'default', headers: [...headers, ['Cache-Control', 'no-cache, no-store']] });
      } catch (error) {
        // If the preflight has refused the header, the provider has not seen the request.
        if (this.isHeaderAllowed.get(path) || signal.aborted) throw error;
      }
      this.isHeaderAllowed.set(path, response !== undefined);
    }
    response ??= await sendWith({ cache: 'no-store' });

    // With the header, the browser may write the response to its disk.
    if (response.ok && (!request.isPrivate || /no-store/i.test(response.headers.get('Cache-Control') ?? ''))) this.eligibleUrls.add(url);
    for (const urls of [this.eligibleUrls, this.isHeaderAllowed]) if (urls.size > MAX_URL_COUNT) urls.delete(urls.keys().next().value ?? '');
    return response;
  }
}
