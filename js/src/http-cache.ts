import type { HttpRequest } from './sources/feed-definition.ts';

const MAX_URL_COUNT = 4096;
/** The request headers that need no preflight, by the Fetch standard. `Content-Type` is JSON in practice, which needs one. */
const SAFELISTED_HEADER = /^(accept|accept-language|content-language)$/i;

/**
 * How a request avoids the browser's HTTP cache:
 * - `no-store`: by the cache mode, which makes Chromium skip its preflight cache too;
 * - `uncacheable`: not at all, because the provider's responses cannot be reused; each one is checked;
 * - `header`: by a `Cache-Control` request header, if the provider's preflight allows it.
 */
type Bypass = 'no-store' | 'uncacheable' | 'header';

interface UrlState {
  /** The bypass for the next GET. */
  bypass: Bypass;
  /** Whether the preflight allows the header, once that is known. */
  isHeaderAllowed?: boolean;
}

export interface UncachedRequest extends HttpRequest {
  isStream: boolean;
  isPrivate: boolean;
  /** Replaces the global `fetch`. It may add headers that need a preflight. */
  fetch?: ((url: string, init: RequestInit) => Promise<Response>) | undefined;
}

/** Reports whether a browser may have answered with `response` without asking the server (RFC 9111, section 4). */
function isReusable({ headers, status, redirected }: Response): boolean {
  const directives = headers.get('Cache-Control') ?? '';
  if (redirected) return true;
  if (/(^|,)\s*no-(store|cache)\s*(,|$)/i.test(directives)) return false;
  if (/stale-while-revalidate/i.test(directives)) return true;
  const maxAge = /(?:^|,)\s*max-age\s*="?(\d+)/i.exec(directives)?.[1];
  if (maxAge !== undefined) return Number(maxAge) > 0;
  // Chromium keeps these statuses for ever.
  return headers.has('Expires') || headers.has('Last-Modified') || status === 300 || status === 410;
}

/** Sends requests so that a preflight is cached wherever that is possible, and a cached response is never used. */
export class UncachedFetcher {
  /** The state of each URL that needs a preflight, least recently used first. */
  private readonly states = new Map<string, UrlState>();

  async send(request: UncachedRequest, signal: AbortSignal): Promise<Response> {
    const { method, url, body } = request;
    const sendAs = (bypass: Bypass): Promise<Response> => {
      const headers: HttpRequest['headers'] = bypass === 'header' ? [...request.headers, ['Cache-Control', 'no-cache']] : request.headers;
      return (request.fetch ?? fetch)(url, { method, headers, body, cache: bypass === 'no-store' ? 'no-store' : 'default', signal });
    };
    // Browsers do not cache the response to a POST.
    if (method === 'POST') return sendAs('uncacheable');
    const hasPreflight = request.headers.some(([name]) => !SAFELISTED_HEADER.test(name));
    // An open stream would hold the cache's lock on its URL.
    if (url.startsWith('/') || request.isStream || !(hasPreflight || request.fetch)) return sendAs('no-store');

    // Until its load event, a page that was reached with Back prefers the cache, whatever the response says.
    const isLoading = typeof document !== 'undefined' && document.readyState !== 'complete';
    // A request that fails leaves no state.
    const state = this.states.get(url) ?? { bypass: 'no-store' };
    this.states.delete(url);
    const bypass = isLoading ? 'no-store' : state.bypass;
    let response: Response | undefined;
    try {
      response = await sendAs(bypass);
    } catch (error) {
      // If the preflight has refused the header, the provider has not seen the request.
      if (bypass !== 'header' || state.isHeaderAllowed || signal.aborted) throw error;
    }
    if (bypass === 'header') state.isHeaderAllowed = response !== undefined;
    if (!response || (bypass === 'uncacheable' && isReusable(response))) {
      response?.body?.cancel().catch(() => undefined);
      response = await sendAs('no-store');
    }

    // The other two bypasses let the browser write the response to its disk.
    const mayBeStored = !request.isPrivate || /no-store/i.test(response.headers.get('Cache-Control') ?? '');
    if (!response.ok || !mayBeStored) state.bypass = 'no-store';
    else if (!isReusable(response)) state.bypass = 'uncacheable';
    else state.bypass = hasPreflight && state.isHeaderAllowed !== false ? 'header' : 'no-store';
    this.states.set(url, state);
    if (this.states.size > MAX_URL_COUNT) this.states.delete(this.states.keys().next().value ?? '');
    return response;
  }
}
