import { RateLimiter } from './rate-limiter.ts';
import type { FeedDefinition, HttpRequest } from './sources/feed-definition.ts';

const MAX_RESPONSE_BYTES = 2 << 20;
const NEWLINE = 0x0a;

/** The one path of the page's requests to providers, so that the caps and the count cover every mode. */
export class ProviderClient {
  requestCount = 0;
  /** The remote configuration's cap on the polling of public sources. */
  readonly pollingLimiter = new RateLimiter(Infinity, 60_000);
  private readonly sourceLimiters = new Map<string, RateLimiter>();

  /** The caller acquires one operation of this limiter before each call of `send`. */
  getSourceLimiter({ key, options }: FeedDefinition): RateLimiter {
    const limiter = this.sourceLimiters.get(key) ?? new RateLimiter(options.maxRequestsPerMinute ?? Infinity, 60_000);
    this.sourceLimiters.set(key, limiter);
    return limiter;
  }

  /** Acquires one operation of the source's limiter, and throws if there is none left. */
  acquireOrThrow(feed: FeedDefinition): void {
    if (!this.getSourceLimiter(feed).tryAcquire()) {
      throw new Error(`source "${feed.key}" has reached maxRequestsPerMinute, ${feed.options.maxRequestsPerMinute}`);
    }
  }

  send({ options }: FeedDefinition, request: HttpRequest, signal: AbortSignal): Promise<Response> {
    this.requestCount++;
    return (options.fetch ?? fetch)(request.url, buildRequestInit(request, signal));
  }
}

export function buildRequestInit({ method, headers, body }: HttpRequest, signal: AbortSignal): RequestInit {
  return { method, headers, body, cache: 'no-store', signal };
}

/** Yields the body of `response` whole or, if `isSplit`, each of its lines that is not blank. */
export async function* readBody(response: Response, isSplit: boolean): AsyncGenerator<Uint8Array<ArrayBuffer>, void> {
  const reader = response.body?.getReader();
  let parts: Uint8Array[] = [];
  let size = 0;
  const addPart = (part: Uint8Array): void => {
    parts.push(part);
    size += part.length;
    if (size > MAX_RESPONSE_BYTES) throw new Error(`response has more than ${MAX_RESPONSE_BYTES} bytes`);
  };
  function* flushParts(): Generator<Uint8Array<ArrayBuffer>> {
    const joined = new Uint8Array(size);
    parts.reduce((offset, part) => (joined.set(part, offset), offset + part.length), 0);
    parts = [];
    size = 0;
    if (!isSplit || joined.some((byte) => byte > 0x20)) yield joined;
  }
  try {
    for (let chunk; (chunk = (await reader?.read())?.value); ) {
      for (let end; isSplit && (end = chunk.indexOf(NEWLINE)) >= 0; chunk = chunk.subarray(end + 1)) {
        addPart(chunk.subarray(0, end));
        yield* flushParts();
      }
      addPart(chunk);
    }
    yield* flushParts();
  } finally {
    reader?.cancel().catch(() => undefined);
  }
}
