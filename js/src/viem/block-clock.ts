import { FRESHNESS_BOUND_MS } from '../lease/evidence.ts';

/** A chain can set its clock back, and a peer can forge a timestamp, so no sample counts for longer. */
const SAMPLE_LIFETIME_MS = 600_000;
/** After this time the next accepted block replaces a sample, although that is the better bound. */
const SAMPLE_RENEWAL_MS = 60_000;
/** A chain is sampled if its block time is below this. */
const MAX_SAMPLED_PERIOD_MS = 2000;

/**
 * A lower bound of a chain's clock, from a block that was live. A feed notices a node that starts to lag, but that of a new set of calls
 * has seen no punctual block, and would take the lag for a fast device.
 */
export class BlockClock {
  /** The `performance.now()` from which `accept` refuses its last arguments, or Infinity. */
  overdueAt = Infinity;
  /** The `performance.now()` until which `accept` refuses a chain without a period, because its last block arrived late. */
  laggingUntil = -Infinity;
  /** `receivedAt` is a `performance.now()`. */
  private sample: { timestampMs: number; receivedAt: number; subscription: object } | undefined;
  private lastTimestampMs = 0;
  /** The `performance.now()` at which `lastTimestampMs` was first passed to `accept`. */
  private lastChangedAt = -Infinity;
  private readonly periodMs: number;

  /** `periodMs` is the declared time between two blocks, or Infinity. */
  constructor(periodMs: number) {
    this.periodMs = periodMs;
  }

  /** Takes in the highest live block. Returns false if the blocks of another subscription show that its successor has been due for FRESHNESS_BOUND_MS. */
  accept(timestampMs: number, subscription: object): boolean {
    const { sample } = this;
    const now = performance.now();
    const sampleAgeMs = now - (sample?.receivedAt ?? -Infinity);
    const blockAgeMs = sample && sampleAgeMs < SAMPLE_LIFETIME_MS ? sample.timestampMs + sampleAgeMs - timestampMs : 0;
    // A late block of another subscription must not end the comparison.
    const isRenewal = sampleAgeMs >= SAMPLE_RENEWAL_MS && timestampMs !== this.lastTimestampMs && (sample?.subscription === subscription || blockAgeMs <= FRESHNESS_BOUND_MS);
    if (blockAgeMs <= 0 || isRenewal) this.sample = { timestampMs, receivedAt: now, subscription };
    if (timestampMs !== this.lastTimestampMs) {
      // Without a period an old block can be the head of an idle chain, but not one that has just replaced another.
      const isAdvancing = this.periodMs === Infinity && timestampMs > this.lastTimestampMs && now - this.lastChangedAt <= FRESHNESS_BOUND_MS;
      const isLate = this.sample?.subscription !== subscription && blockAgeMs > MAX_SAMPLED_PERIOD_MS + FRESHNESS_BOUND_MS;
      this.laggingUntil = isAdvancing && isLate ? now + FRESHNESS_BOUND_MS : -Infinity;
      this.lastChangedAt = now;
    }
    this.lastTimestampMs = timestampMs;
    this.overdueAt = this.sample?.subscription === subscription ? Infinity : now - blockAgeMs + this.periodMs + FRESHNESS_BOUND_MS;
    return now < this.overdueAt && now >= this.laggingUntil;
  }

  /** Discards the sample, whose block has been withdrawn. */
  reset(): void {
    this.sample = undefined;
    this.laggingUntil = -Infinity;
  }
}
