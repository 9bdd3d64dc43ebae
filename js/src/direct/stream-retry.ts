// When and with which others a stream requests a feed again, as in internal/core/batch/stream.go.

/** The first delay after an error that names the feed. */
export const MIN_RETRY_DELAY_MS = 2000;
/** The first delay after a request that was in vain, or has ended the connection. */
export const STALL_RETRY_DELAY_MS = 8000;
const DELAY_FACTOR = 4;
const MAX_RETRY_DELAY_MS = 300_000;

export class StreamRetry {
  /** Nonzero while the provider may refuse the feed. It is the most such feeds that one connection may add. */
  suspectLimit = 0;
  private retryAt = -Infinity;
  private delayMs = 0;

  isDue(): boolean {
    return performance.now() >= this.retryAt;
  }

  /** Reports whether the feed was requested again, and has had no progress since. */
  hasStalled(): boolean {
    return this.delayMs >= STALL_RETRY_DELAY_MS;
  }

  /** Starts the next wait of the backoff. */
  defer(minDelayMs: number): void {
    this.delayMs = Math.min(Math.max(DELAY_FACTOR * this.delayMs, minDelayMs), MAX_RETRY_DELAY_MS);
    this.retryAt = performance.now() + this.delayMs;
  }

  /** Ends the backoff. */
  reset(): void {
    [this.retryAt, this.delayMs] = [-Infinity, 0];
  }
}

/** Returns the suspects among `readers` that the next connection may add. */
export function selectSuspects<Reader extends { retry: StreamRetry }>(readers: readonly Reader[]): Reader[] {
  const due = readers.filter(({ retry }) => retry.suspectLimit > 0 && retry.isDue());
  const limit = Math.max(...due.map(({ retry }) => retry.suspectLimit));
  return due.filter(({ retry }) => retry.suspectLimit === limit).slice(0, limit);
}
