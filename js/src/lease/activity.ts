import type { Contract, Sample } from './contract.ts';
import { RESOLUTION } from './shortfall.ts';

/** A chain is idle if its blocks are this many times the block time apart. */
const IDLE_FACTOR = 2;
/** How long a gap between versions is remembered. */
const IDLE_MEMORY = 3_600_000;
/** This many versions, each replaced within MAX_BRIEF_AGE, show that a sampled feed does not rest. */
const CONTINUOUS_VERSION_COUNT = 8;
const MAX_BRIEF_AGE = 5000;

/** lease.activity: how long the versions of a sampled feed have lasted. It stands in for a longest interval, so that a stall is marked. */
export class Activity {
  /** The last time at which a chain counts as making blocks only on demand, or another feed as one that rests. */
  private idleUntil = 0;
  /** The longest gap of a chain that idles, or the highest age at which a version of a continuous feed was current. */
  private longestAge = 0;
  private briefVersionCount = 0;

  /** Takes in `fetched`, which was published at most `sinceMiss` after the last response with `known`. */
  observe(contract: Contract, known: Sample, fetched: Sample, sinceMiss: number, receivedAt: number, hasLag: boolean): void {
    const interval = fetched.publishedAt - known.publishedAt;
    if (contract.blockTime) {
      if (receivedAt > this.idleUntil) this.longestAge = 0;
      // Too few blocks between two timestamps show that the chain itself made none, which no stalled node can.
      const blockCount = Number(fetched.version - known.version);
      const isIdle = blockCount > 0 && blockCount < Math.floor((interval - 2 * RESOLUTION) / (IDLE_FACTOR * contract.blockTime));
      if (isIdle && 2 * interval >= this.longestAge) [this.idleUntil, this.longestAge] = [receivedAt + IDLE_MEMORY, Math.max(this.longestAge, interval)];
    } else if (contract.timing === 'sampled' && contract.maxInterval === 0 && !contract.isDelayed) {
      const age = interval - sinceMiss;
      // A replica that catches up skips versions, which looks like a rest.
      if (age > MAX_BRIEF_AGE && hasLag) return;
      if (age > MAX_BRIEF_AGE) [this.idleUntil, this.longestAge, this.briefVersionCount] = [receivedAt + IDLE_MEMORY, 0, 0];
      else if (receivedAt > this.idleUntil) [this.longestAge, this.briefVersionCount] = [Math.max(this.longestAge, age), this.briefVersionCount + 1];
    }
  }

  /** Returns the block time of a sampled chain, or zero if its blocks are not regular. */
  getBlockTime({ blockTime }: Contract, now: number): number {
    return now > this.idleUntil ? blockTime : 0;
  }

  /** Returns the age from which a version has outlasted all recent ones, or Infinity if they give no limit. */
  getMaxAge({ blockTime }: Contract, now: number): number {
    return this.briefVersionCount >= CONTINUOUS_VERSION_COUNT || (blockTime !== 0 && now <= this.idleUntil) ? this.longestAge : Infinity;
  }
}
