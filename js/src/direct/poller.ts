import type { ProviderClient } from '../provider-client.ts';
import type { FeedDefinition } from '../sources/feed-definition.ts';
import { fetchReading, type DirectResult } from './fetch-reading.ts';
import { LagEstimator } from './lag-estimator.ts';
import type { ProviderError } from './provider-error.ts';

const MAX_BACKOFF_MS = 60_000;

export type PollListener<T> = (outcome: DirectResult<T> | ProviderError, durationMs: number) => void;

/** Polls one feed at its interval, within the caps, and backs off while requests fail. */
export class Poller<T> {
  private readonly abortController = new AbortController();
  private readonly lagEstimator = new LagEstimator();
  private timer: ReturnType<typeof setTimeout> | undefined;
  private failure: ProviderError | undefined;
  private failureCount = 0;
  private readonly client: ProviderClient;
  private readonly feed: FeedDefinition<T>;
  private readonly listener: PollListener<T>;

  constructor(client: ProviderClient, feed: FeedDefinition<T>, listener: PollListener<T>) {
    this.client = client;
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
    clearTimeout(this.timer);
  }

  private schedule(delayMs: number): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => void this.poll(), delayMs);
  }

  private async poll(): Promise<void> {
    const { client, feed } = this;
    const { signal } = this.abortController;
    this.timer = undefined;
    let startedAt = performance.now();
    let outcome: DirectResult<T> | ProviderError;
    try {
      if (feed.options.scope === 'public') await client.pollingLimiter.acquire(signal);
      await client.getSourceLimiter(feed).acquire(signal);
      signal.throwIfAborted();
      startedAt = performance.now();
      outcome = await fetchReading(client, feed, signal);
      if (outcome.asOf !== undefined) outcome.lease = outcome.lease.extend(-this.lagEstimator.measureLagMs(outcome.asOf, startedAt, performance.now()));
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
    this.listener(outcome, durationMs);
  }
}
