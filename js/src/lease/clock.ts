import { getMinInterval, type Contract, type Sample } from './contract.ts';
import { WALL_CLOCK_TOLERANCE } from './history.ts';

/** Gives the largest drift between two clocks: 100 parts per million. */
export const DRIFT_DIVISOR = 10_000;

/** lease.Clock: bounds the offset of a provider's clock, which is its reading minus the local time. */
export class Clock {
  private low = 0;
  private width = 0;
  private sampledAt = 0;
  /** Set if the samples do not all come from a replica that is stuck or a version behind. */
  private isConfirmed = false;

  /** Adds `fetched.asOf` as a sample, which a current response took between `checkedAt` and `receivedAt`. */
  observe(contract: Contract, previous: Sample | undefined, fetched: Sample, checkedAt: number, receivedAt: number, wallClock: number): void {
    const low = fetched.asOf - receivedAt;
    const width = Math.max(receivedAt - checkedAt, 0);
    const wallOffset = wallClock - receivedAt;
    const drift = (receivedAt - this.sampledAt) / DRIFT_DIVISOR;
    const isRecent = low >= wallOffset - WALL_CLOCK_TOLERANCE;
    // A bound in the future came from a wrong response, if this one agrees with the device.
    const isWithdrawn = isRecent && this.low > Math.max(low, wallOffset) + WALL_CLOCK_TOLERANCE;
    if (this.sampledAt === 0 || isWithdrawn || low > this.low + this.width + drift) {
      [this.low, this.width, this.sampledAt] = [low, width, receivedAt];
    } else if (low + width >= this.low - drift) {
      [this.low, this.width, this.sampledAt] = [Math.max(low, this.low - drift), Math.min(width, this.width + 2 * drift), receivedAt];
    }
    const hasAdvanced = previous !== undefined && previous.asOf !== 0 && fetched.asOf > previous.asOf;
    // A replica that is a version behind reports a time at which the next version was due.
    const isBeforeNext =
      fetched.asOf < fetched.nextAt - 1 || (fetched.publishedAt !== 0 && fetched.asOf - fetched.publishedAt + 1 < getMinInterval(contract, contract.jitter));
    this.isConfirmed ||= hasAdvanced || (isRecent && (isBeforeNext || contract.timing === 'sampled'));
  }

  /** Returns the upper bound, if there is one. */
  getHigh(now: number): number | undefined {
    return this.isConfirmed ? this.low + this.width + (now - this.sampledAt) / DRIFT_DIVISOR : undefined;
  }
}
