import { hasHint, type Contract, type Sample } from './contract.ts';
import { dropRefutedTimes } from './credible-times.ts';
import { RESOLUTION } from './shortfall.ts';
import { computeTimeBound, getClockReading } from './time-bound.ts';

/** How far a provider's clock may be ahead of UTC. One that is further ahead can hide any lag, and gives no lease. */
export const MAX_CLOCK_LEAD = RESOLUTION;
/** How long a reading of a provider's clock is remembered, at least. */
const READING_WINDOW = 10_000;
/** The time without a reading after which the next one replaces all earlier ones. */
const MAX_READING_GAP = 60_000;

/** lease.Watch for a tab's own responses: converts a bound in UTC to the local clock. */
export class Watch {
  /** The highest offset of the provider's clock in the window that ends at `windowEnd`, and in the last earlier window with a reading. */
  private offset = -Infinity;
  private previousOffset = -Infinity;
  private windowEnd = -Infinity;
  private lastReading = 0;
  private readonly contract: Contract;

  constructor(contract: Contract) {
    this.contract = contract;
  }

  /** Takes in the feed's latest sample. Its time proves a lower bound on the provider's clock, however old the response is. */
  observe(current: Sample, now: number): void {
    const reading = getClockReading(dropRefutedTimes(this.contract, current));
    if (reading === 0 || reading === this.lastReading) return;
    // Only a sample that has replaced a wrong one has an earlier time.
    if (reading < this.lastReading || now >= this.windowEnd + MAX_READING_GAP) [this.offset, this.windowEnd] = [-Infinity, -Infinity];
    this.lastReading = reading;
    if (now < this.windowEnd) this.offset = Math.max(this.offset, reading - now);
    else [this.previousOffset, this.offset, this.windowEnd] = [this.offset, reading - now, now + READING_WINDOW];
  }

  /** Returns the bound in UTC that a hint of `current` gives. It limits the lease also where `Evidence` does not rely on the hint. */
  getHintBound(current: Sample): number | undefined {
    const { contract } = this;
    const credible = dropRefutedTimes(contract, current);
    return hasHint(contract, credible) && !contract.hasMaxLag ? computeTimeBound(contract, credible, contract.jitter, 0) : undefined;
  }

  /** Returns the earliest local time of `timeBound`, or -Infinity. `maxUtcOffset` is the reference clock's upper bound on UTC minus the local time. */
  convert(timeBound: number, maxUtcOffset: number | undefined): number {
    const providerOffset = Math.max(this.offset, this.previousOffset);
    if (maxUtcOffset === undefined || providerOffset > maxUtcOffset + MAX_CLOCK_LEAD) return -Infinity;
    return timeBound - Math.max(maxUtcOffset, providerOffset + this.contract.publishDelay);
  }
}
