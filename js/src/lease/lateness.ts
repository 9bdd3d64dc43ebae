import type { Contract } from './contract.ts';

/** How far a publication may be outside the declared jitter without counting as late. */
const SLOT_TOLERANCE = 100;

/** How far the known version's publish time may be beyond its slot. One late version does not move the slots. If the next one follows it by a period, they have moved. */
export class Lateness {
  duration = 0;
  /** Set if its predecessor's was too. */
  private isRepeated = false;

  /** Takes in the interval between two publish times. The first was between `minDelay` and `maxDelay` into its slot. */
  observe({ timing, period, jitter }: Contract, interval: number, minDelay: number, maxDelay: number): void {
    if (timing !== 'declared') return;
    const isInSlot = (excess: number, low: number, high: number): boolean => low + excess <= jitter + SLOT_TOLERANCE || high + excess >= period - SLOT_TOLERANCE;
    const sinceSlot = interval + this.duration;
    if (isInSlot(interval % period, minDelay, maxDelay) || (this.duration !== 0 && isInSlot(sinceSlot % period, 0, jitter)) || sinceSlot < period) {
      [this.duration, this.isRepeated] = [0, false];
    } else if (this.duration !== 0 && !this.isRepeated) {
      [this.duration, this.isRepeated] = [Math.max(((sinceSlot + jitter) % period) - jitter, 0), true];
    } else {
      // The delays of a provider that waits a period after each publication do not add up.
      [this.duration, this.isRepeated] = [Math.max(maxDelay + (interval % period) - jitter, 0), false];
    }
  }
}
