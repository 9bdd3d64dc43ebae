/** How long a rest of the feed is remembered. */
const IDLE_MEMORY = 3_600_000;
/** This many versions, each replaced within MAX_BRIEF_AGE, show that a sampled feed does not rest. */
const CONTINUOUS_VERSION_COUNT = 8;
/** A stream delivers every version of a burst, where polls find one, so it needs more. */
const CONTINUOUS_MESSAGE_COUNT = 15;
const MAX_BRIEF_AGE = 5000;

/** lease.activity: how long the versions of a sampled feed have lasted. It stands in for a longest interval, so that a stall is marked. */
export class Activity {
  /** The last time at which the feed counts as one that rests. */
  private idleUntil = 0;
  /** The highest age at which a version of a continuous feed was current. */
  private longestAge = 0;
  private briefVersionCount = 0;

  /** Takes in that a version, which has now been replaced, was still current at `age`. */
  observe(age: number, receivedAt: number, hasLag: boolean): void {
    // A replica that catches up skips versions, which looks like a rest.
    if (age > MAX_BRIEF_AGE && hasLag) return;
    if (age > MAX_BRIEF_AGE) [this.idleUntil, this.longestAge, this.briefVersionCount] = [receivedAt + IDLE_MEMORY, 0, 0];
    else if (receivedAt > this.idleUntil) [this.longestAge, this.briefVersionCount] = [Math.max(this.longestAge, age), this.briefVersionCount + 1];
  }

  /** Returns the age from which a version has outlasted all recent ones, or Infinity if they give no limit. */
  getMaxAge(isStreamed = false): number {
    return this.briefVersionCount >= (isStreamed ? CONTINUOUS_MESSAGE_COUNT : CONTINUOUS_VERSION_COUNT) ? this.longestAge : Infinity;
  }
}
