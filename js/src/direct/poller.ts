import type { ProviderClient } from '../provider-client.ts';
import type { RequestCaps } from '../request-cap.ts';
import type { FeedDefinition } from '../sources/feed-definition.ts';
import { fetchReading, type DirectResult } from './fetch-reading.ts';
import type { ProviderError } from './provider-error.ts';

const MAX_BACKOFF_MS = 60_000;

export interface PollListener<T> {
  onResult(outcome: DirectResult<T> | ProviderError, durationMs: number): void;
  /** A poll is due, and has to wait for a cap. */
  onCapped(): void;
}

/** Polls one feed at its interval, within the caps, and backs off while requests fail. */
export class Poller<T> {
  /** Set from when a poll has to wait for a cap until its result. */
  isCapped = false;
  private cancelWait: (() => void) | undefined;
  private readonly abortController = new AbortController();
  private timer: ReturnType<typeof setTimeout> | undefined;
  private failure: ProviderError | undefined;
  private failureCount = 0;
  private readonly client: ProviderClient;
  private readonly caps: RequestCaps;
  private readonly feed: FeedDefinition<T>;
  private readonly listener: PollListener<T>;

  constructor(client: ProviderClient, caps: RequestCaps, feed: FeedDefinition<T>, listener: PollListener<T>) {
    this.client = client;
    this.caps = caps;
    this.feed = feed;
    this.listener = listener;
    this.schedule(0);
  }

  /** Ends a backoff that network errors caused. The provider's `Retry-After` still holds. */
  handleOnline(): void {
    if (this.timer === undefined || this.failure?.kind !== 'failed' || this.failure.retryAfterMs > 0) return;
    this.failureCount = 0;
    this.schedule(Math.random() * 1000);
  }

  stop(): void {
    this.abortController.abort();
    this.cancelWait?.();
    clearTimeout(this.timer);
  }

  private schedule(delayMs: number): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => this.queuePoll(), delayMs);
  }

  private queuePoll(): void {
    this.timer = undefined;
    let isWaiting = true;
    this.cancelWait = this.caps.queuePoll(this.feed, () => {
      isWaiting = false;
      void this.poll();
    });
    this.isCapped = isWaiting;
    if (this.isCapped) this.listener.onCapped();
  }

  private async poll(): Promise<void> {
    const { client, feed } = this;
    const { signal } = this.abortController;
    const startedAt = performance.now();
    let outcome: DirectResult<T> | ProviderError;
    try {
      outcome = await fetchReading(client, feed, signal);
    } catch (error) {
      outcome = error as ProviderError;
    }
    if (signal.aborted) return;

    const durationMs = performance.now() - startedAt;
    this.failure = outcome instanceof Error ? outcome : undefined;
    this.failureCount = this.failure ? this.failureCount + 1 : 0;
    if (this.failure) {
      const backoffMs = Math.min(feed.pollIntervalMs * 2 ** (this.failureCount - 1), MAX_BACKOFF_MS);
      this.schedule(Math.max(backoffMs, feed.pollIntervalMs, this.failure.retryAfterMs) * (1 + Math.random() / 2));
    } else {
      this.schedule(feed.pollIntervalMs - durationMs);
    }
    this.isCapped = false;
    this.listener.onResult(outcome, durationMs);
  }
}
