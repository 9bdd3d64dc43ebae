/**
 * A point in time on both clocks. The monotonic clock stops while the device sleeps and the wall
 * clock can be set back, so a deadline has passed as soon as either clock says so.
 */
export class Deadline {
  private readonly monotonicMs: number;
  private readonly wallMs: number;
  private readonly getLimit: (() => number) | undefined;

  private constructor(monotonicMs: number, wallMs: number, getLimit?: () => number) {
    this.getLimit = getLimit;
    this.monotonicMs = monotonicMs;
    this.wallMs = wallMs;
  }

  static after(durationMs: number): Deadline {
    return new Deadline(performance.now() + durationMs, Date.now() + durationMs);
  }

  /** Returns the deadline that another thread set at `sentAtWallMs`, less the time its message was queued. */
  static afterMessage(durationMs: number, sentAtWallMs: number): Deadline {
    return Deadline.after(durationMs - Math.abs(Date.now() - sentAtWallMs));
  }

  /** The result also passes at the `performance.now()` that `getLimit` returns, which may move either way. */
  extend(durationMs: number, getLimit?: () => number): Deadline {
    return new Deadline(this.monotonicMs + durationMs, this.wallMs + durationMs, getLimit);
  }

  getRemainingMs(): number {
    return Math.min(Math.min(this.monotonicMs, this.getLimit?.() ?? Infinity) - performance.now(), this.wallMs - Date.now());
  }

  hasPassed(): boolean {
    return this.getRemainingMs() <= 0;
  }
}
