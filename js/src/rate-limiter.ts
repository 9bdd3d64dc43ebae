/** Allows at most `limit` operations in any window of `windowMs`. Waiting operations start in order. */
export class RateLimiter {
  private readonly limit: number;
  private readonly windowMs: number;
  private readonly startTimes: number[] = [];
  private readonly waiting = new Set<() => void>();
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(limit: number, windowMs: number) {
    this.limit = limit;
    this.windowMs = windowMs;
  }

  /** Counts one operation and returns true, unless that would exceed the limit. */
  tryAcquire(): boolean {
    const now = performance.now();
    while ((this.startTimes[0] ?? Infinity) <= now - this.windowMs) this.startTimes.shift();
    if (this.startTimes.length >= this.limit) return false;
    this.startTimes.push(now);
    return true;
  }

  /** Waits for a turn and counts one operation. Rejects if `signal` aborts first. */
  acquire(signal: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const abort = (): void => {
        this.waiting.delete(start);
        this.startWaiting();
        reject(signal.reason as Error);
      };
      const start = (): void => {
        signal.removeEventListener('abort', abort);
        resolve();
      };
      signal.addEventListener('abort', abort);
      this.waiting.add(start);
      this.startWaiting();
    });
  }

  private startWaiting(): void {
    clearTimeout(this.timer);
    for (const start of this.waiting) {
      if (!this.tryAcquire()) {
        const delayMs = (this.startTimes[0] ?? 0) + this.windowMs - performance.now();
        this.timer = setTimeout(() => this.startWaiting(), Math.ceil(delayMs));
        return;
      }
      this.waiting.delete(start);
      start();
    }
  }
}
