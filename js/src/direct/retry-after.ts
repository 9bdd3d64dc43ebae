import { Deadline } from '../deadline.ts';
import type { FeedDefinition } from '../sources/feed-definition.ts';
import { getCredentialsKey } from '../sources/request-settings.ts';
import { ProviderError } from './provider-error.ts';

const MAX_RETRY_AFTER_MS = 86_400_000;

/** Reads a delay in seconds, or a date. CORS hides `Date` by default, and the device's clock then replaces it. */
export function parseRetryAfter(headers: Headers): number {
  const text = headers.get('Retry-After') ?? '';
  const delayMs = Number.isNaN(Number(text)) ? Date.parse(text) - (Date.parse(headers.get('Date') ?? '') || Date.now()) : Number(text) * 1000;
  return Math.min(Math.max(delayMs || 0, 0), MAX_RETRY_AFTER_MS);
}

/** What a response to one of the mesh engine's requests asks for if the engine finds that the request has failed. */
export interface RetryHint {
  status: number;
  retryAfterMs: number;
  isThrottled: boolean;
}

/** A JSON-RPC throttle has the status 200. */
export function readRetryHint({ status, headers }: Response): RetryHint {
  return { status, retryAfterMs: parseRetryAfter(headers), isThrottled: [200, 418, 429].includes(status) };
}

/** A public feed has one state for all headers and secrets, which an application may compute in every render, so it has one delay too. */
function getFeedKey(feed: FeedDefinition): string {
  return (feed.options.scope === 'public' ? feed.options.url : getCredentialsKey(feed)) + feed.id;
}

/** The `Retry-After` delays that a page has received. They outlive subscriptions, freezes and changes of mode. */
export class RetryDelays {
  private readonly delays = new Map<string, { deadline: Deadline; error: ProviderError }>();

  /** A throttle applies to all feeds with the same URL template and credentials, and another failure to `feed` alone. */
  add(feed: FeedDefinition, error: ProviderError): void {
    if (error.retryAfterMs <= 0) return;
    for (const [key, { deadline }] of this.delays) if (deadline.hasPassed()) this.delays.delete(key);
    const delay = { deadline: Deadline.after(error.retryAfterMs), error };
    for (const key of error.kind === 'throttled' ? [getCredentialsKey(feed), getFeedKey(feed)] : [getFeedKey(feed)]) {
      if (error.retryAfterMs > (this.delays.get(key)?.deadline.getRemainingMs() ?? 0)) this.delays.set(key, delay);
    }
  }

  /** Returns the failure whose delay has not ended, with the remaining time. */
  get(feed: FeedDefinition): ProviderError | undefined {
    for (const key of [getCredentialsKey(feed), getFeedKey(feed)]) {
      const delay = this.delays.get(key);
      const remainingMs = delay?.deadline.getRemainingMs() ?? 0;
      if (delay && remainingMs > 0) return new ProviderError(delay.error.message, delay.error.kind, remainingMs);
    }
    return undefined;
  }
}
