import { FRESHNESS_BOUND_MS } from '../lease/evidence.ts';

/** A chain can set its clock back, and a peer can forge a timestamp, so no sample counts for longer. */
const SAMPLE_LIFETIME_MS = 600_000;
/** After this time the next accepted block replaces a sample, although that is the better bound. */
const SAMPLE_RENEWAL_MS = 60_000;

/**
 * A lower bound of a chain's clock, from a block that was live. A feed notices a node that starts to lag, but that of a new set of calls
 * has seen no punctual block, and would take the lag for a fast device.
 */
export class BlockClock {
  /** `receivedAt` is a `performance.now()`. */
  private sample: { timestampMs: number; receivedAt: number; subscription: object } | undefined;
  private lastTimestampMs = 0;
  private readonly maxIntervalMs: number;

  /** `maxIntervalMs` is the longest time between two blocks, or Infinity. */
  constructor(maxIntervalMs: number) {
    this.maxIntervalMs = maxIntervalMs;
  }

  /** Takes in the highest live block. Returns false if the blocks of another subscription show that its successor has been due for FRESHNESS_BOUND_MS. */
  accept(timestampMs: number, subscription: object): boolean {
    const { sample } = this;
    const now = performance.now();
    const sampleAgeMs = now - (sample?.receivedAt ?? -Infinity);
    const blockAgeMs = sample && sampleAgeMs < SAMPLE_LIFETIME_MS ? sample.timestampMs + sampleAgeMs - timestampMs : 0;
    if (sample?.subscription !== subscription && blockAgeMs > this.maxIntervalMs + FRESHNESS_BOUND_MS) return false;
    if (blockAgeMs <= 0 || (sampleAgeMs >= SAMPLE_RENEWAL_MS && timestampMs !== this.lastTimestampMs)) this.sample = { timestampMs, receivedAt: now, subscription };
    this.lastTimestampMs = timestampMs;
    return true;
  }

  /** Discards the sample, whose block has been withdrawn. */
  reset(): void {
    this.sample = undefined;
  }
}
