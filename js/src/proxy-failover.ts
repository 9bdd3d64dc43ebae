// The browser's counterpart of provider.ProxyFailover.
import { ProviderError, type FailureKind } from './direct/provider-error.ts';
import type { FreshFetcher, FreshRequest } from './fresh-fetch.ts';

/** A running proxy sends its response headers in a quarter of this time, however slow its provider is. */
const HEADER_TIMEOUT_MS = 2000;
const DEMOTION_MS = 300_000;
/** This lag is beyond the jitter of any chain, so the instance's node may lag. */
const OVERDUE_MS = 6000;

interface ProxyBody {
  proxyError?: { outcome?: string; cause?: string; message?: string; retryAfterMs?: number };
  feeds?: { asOf?: number; lagMs?: number; proxyError?: ProxyBody['proxyError'] }[];
}

function parseBody(text: string): ProxyBody {
  try {
    return (JSON.parse(text) as ProxyBody | null) ?? {};
  } catch {
    return {}; // The module reports a body that is not a proxy's.
  }
}

/** Returns the error of a whole request to a signing proxy. The status does not show it, because a slow request has its status before its result. */
export function readProxyError(body: Uint8Array): ProviderError | undefined {
  const text = new TextDecoder().decode(body);
  const failure = text.startsWith('{"proxyError"') ? parseBody(text).proxyError : undefined;
  if (!failure) return undefined;
  const kind: FailureKind = failure.outcome === 'throttled' || failure.outcome === 'rejected' ? failure.outcome : 'failed';
  return new ProviderError(`proxy: ${String(failure.message).slice(0, 400)}`, kind, Math.min(Number(failure.retryAfterMs) || 0, 86_400_000), failure.cause !== undefined);
}

/** Reports whether another instance may answer better than `response`, which it consumes. */
async function isUnhealthy(response: Response): Promise<boolean> {
  const { proxyError, feeds } = parseBody(await response.text());
  if (proxyError) return proxyError.cause === undefined;
  if (feeds?.every(({ proxyError: failure }) => failure?.outcome === 'failed' && failure.cause === 'invalid_item')) return true;
  const { asOf = 0, lagMs = 0 } = feeds?.[0] ?? {};
  return !response.ok || lagMs > OVERDUE_MS || (asOf !== 0 && Date.parse(response.headers.get('Date') ?? '') - asOf > OVERDUE_MS);
}

/** Sends a request to the instances of its signing proxy in their declared order, with those last that have lately failed. */
export class ProxyFailover {
  /** The `performance.now()` until which each URL is demoted. */
  private readonly demotedUntil = new Map<string, number>();
  private readonly fetcher: FreshFetcher;

  constructor(fetcher: FreshFetcher) {
    this.fetcher = fetcher;
  }

  /** A request without `instanceUrls` goes to its `url`. `onRepeat` is also called for the request that follows one which an instance may have paid for. */
  async send(request: FreshRequest, signal: AbortSignal): Promise<Response> {
    if (!request.instanceUrls) return this.fetcher.send(request, signal);
    const now = performance.now();
    const getRemainingMs = (url: string): number => Math.max((this.demotedUntil.get(url) ?? 0) - now, 0);
    const urls = [...request.instanceUrls].sort((a, b) => getRemainingMs(a) - getRemainingMs(b));
    const lastUrl = urls.pop() as string;
    for (const url of urls) {
      const attempt = new AbortController();
      const timer = setTimeout(() => attempt.abort(), HEADER_TIMEOUT_MS);
      signal.addEventListener('abort', () => attempt.abort(signal.reason));
      const response = await this.fetcher.send({ ...request, url }, attempt.signal).catch(() => undefined);
      clearTimeout(timer);
      if (response && response.status < 500) return this.judgeInstance(url, response);
      signal.throwIfAborted();
      this.demote(url);
      if (attempt.signal.aborted) request.onRepeat?.();
      attempt.abort();
    }
    return this.judgeInstance(lastUrl, await this.fetcher.send({ ...request, url: lastUrl }, signal));
  }

  /** Returns `response` once its body has arrived. A caller aborts a failed request at once, which would end the read of a copy too. */
  private async judgeInstance(url: string, response: Response): Promise<Response> {
    const sentHeadersAt = performance.now();
    // A body that is canceled late is that of a provider that hangs.
    if (await isUnhealthy(response.clone()).catch(() => performance.now() - sentHeadersAt > HEADER_TIMEOUT_MS)) this.demote(url);
    return response;
  }

  private demote(url: string): void {
    this.demotedUntil.set(url, performance.now() + DEMOTION_MS);
  }
}
