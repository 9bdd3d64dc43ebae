import { buildFragment, createNonce, removeFragment } from './nonce.ts';
import type { HttpRequest } from './sources/feed-definition.ts';

const MAX_URL_COUNT = 4096;
/** The request headers that need no preflight, by the Fetch standard. `Content-Type` is JSON in practice, which needs one. */
const SAFELISTED_HEADER = /^(accept|accept-language|content-language)$/i;

function isHistoryNavigation(): boolean {
  return performance.getEntriesByType('navigation').some((entry) => (entry as PerformanceNavigationTiming).type === 'back_forward');
}

/** Returns the cache mode that keeps the HTTP cache from answering. Browsers cache no response to a POST, but the `fetch` of a Next.js server does. */
export function selectCacheMode(method: string): RequestCache {
  return method === 'POST' && 'location' in globalThis ? 'default' : 'no-store';
}

/**
 * A static export of Next.js refuses `no-store` before it sends anything. Its cache's key has the URL's fragment,
 * which the provider does not see, so a request with a random one gets no earlier build's response.
 */
async function fetchUncached(url: string, init: RequestInit): Promise<Response> {
  try {
    return await fetch(url, init);
  } catch (error) {
    if ((error as { code?: unknown } | undefined)?.code !== 'NEXT_STATIC_GEN_BAILOUT') throw error;
    return fetch(removeFragment(url) + buildFragment(createNonce(), false), { ...init, cache: undefined });
  }
}

/**
 * Sends requests that the browser's HTTP cache cannot answer.
 * The cache mode `no-store` makes Chromium skip its preflight cache too, so a GET with a preflight uses a
 * `Cache-Control` request header instead, if the provider allows it.
 */
export class HttpCacheBypass {
  /** The URLs whose next GET may use the header, least recently used first. */
  private readonly eligibleUrls = new Set<string>();
  /** Whether the preflight of each URL without its query allows the header, once that is known. */
  private readonly isHeaderAllowed = new Map<string, boolean>();
  /** Until the task of its `load` and `pageshow` events has ended, a page that was reached with Back prefers the cache. */
  private isLoading = typeof document !== 'undefined';

  constructor() {
    const waitForLoad = (): void => {
      if (document.readyState === 'complete') setTimeout(() => (this.isLoading = false));
      else document.addEventListener('readystatechange', waitForLoad, { once: true });
    };
    if (this.isLoading) waitForLoad();
  }

  /** Returns a test of whether the HTTP cache can have answered a GET that is sent now in the default mode. CORS exposes the headers that it reads. */
  createReuseTest(): (response: Response) => boolean {
    const isCachePreferred = this.isLoading && isHistoryNavigation();
    return ({ url, headers }) => {
      const directives = headers.get('Cache-Control') ?? '';
      const hasLifetime = /(max-age|stale-while-revalidate)="?0*[1-9]/i.test(directives) || /\d:\d/.test(headers.get('Expires') ?? '');
      // A revalidation by `Last-Modified` tells neither users nor the changes of one second apart.
      // A response without a URL was constructed by the application, perhaps without the provider's headers.
      return !/no-store/i.test(directives) && (isCachePreferred || url === '' || hasLifetime || headers.has('Last-Modified'));
    };
  }

  async send({ method, url, headers, body, isStream, isPrivate }: HttpRequest & { isStream?: boolean; isPrivate?: boolean }, signal: AbortSignal): Promise<Response> {
    const sendWith = (init: RequestInit): Promise<Response> => fetchUncached(url, { method, headers, body, signal, ...init });
    const hasPreflight = !url.startsWith('/') && headers.some(([name]) => !SAFELISTED_HEADER.test(name));
    // An open stream would hold the cache's lock on its URL.
    if (method !== 'GET' || isStream || !hasPreflight) return sendWith({ cache: selectCacheMode(method) });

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
    if (response.ok && (!isPrivate || /no-store/i.test(response.headers.get('Cache-Control') ?? ''))) this.eligibleUrls.add(url);
    for (const urls of [this.eligibleUrls, this.isHeaderAllowed]) if (urls.size > MAX_URL_COUNT) urls.delete(urls.keys().next().value ?? '');
    return response;
  }
}
