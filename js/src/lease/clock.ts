import { getLeaseStart, getMinInterval, type Contract, type Sample } from './contract.ts';
import { dropRefutedTimes } from './credible-times.ts';
import { WALL_CLOCK_TOLERANCE } from './history.ts';
import type { Observation } from './observation.ts';
import { DRIFT_DIVISOR, RESOLUTION, Shortfall } from './shortfall.ts';

/** A step of a provider's clock needs STEP_COUNT readings over STEP_TIME. */
const STEP_COUNT = 3;
const STEP_TIME = 2000;
/** How long a feed without a new version waits for a step of the provider's clock to show in a publish time. */
const MAX_AS_OF_REFUSAL_TIME = 20_000;

/** It is finite because a wrong step of the device's calendar looks like a sleep during which a lag has begun. */
const SLEEP_FLOOR_LIFETIME = 300_000;

/** Returns the step of the clock that the times of `fetched` need, to keep the contract after those of `previous`. */
function measureContradiction(contract: Contract, previous: Sample | undefined, fetched: Sample): number {
  if (!previous?.asOf || contract.isUnversioned || fetched.version <= previous.version) return 0;
  const existedAt = fetched.publishedAt ? Math.min(fetched.asOf, fetched.publishedAt + contract.jitter) : fetched.asOf;
  // No replica has a version before the time at which its predecessor was current.
  if (existedAt + RESOLUTION < previous.asOf) return Infinity;
  return Math.max(getLeaseStart(contract, dropRefutedTimes(contract, previous), contract.jitter, 0) - existedAt, 0);
}

/** lease.Clock: bounds the offset of a provider's clock, which is its reading minus the local time. */
export class Clock {
  /** Set if some sample was no whole second. Otherwise the clock can be up to a second ahead of the upper bound. */
  isExact = false;
  private low = 0;
  private width = 0;
  private sampledAt = 0;
  /** Set if the samples do not all come from a replica that is stuck or a version behind. */
  private isConfirmed = false;
  /** A sample that may be a version behind has been kept from lowering the upper bound. A second one lowers it. */
  private hasDeferredNarrowing = false;
  private shortfall = new Shortfall();
  /** The largest step that the provider's own times have shown during the shortfall. */
  private contradiction = 0;
  /** The shortfall of the last higher version with an earlier time, or zero. That proves a step, but none larger. */
  private reversal = 0;
  /** lease.clockFloor: set if a response behind the bound had an older version or repeated its `asOf`, and none has reached the bound since. */
  private isLagShown = false;
  private lastStep: { seenAt: number; acceptedAt: number; size: number } | undefined;
  /** A lower bound from before a sleep. A Date header is a better witness. */
  private sleepFloor: { low: number; until: number } | undefined;

  /** Takes in a response before `observe` does. `order` is `compareVersions` of `known` and `fetched`. */
  noteLag(known: Sample | undefined, fetched: Sample, order: number, { sentAt, age }: Observation): void {
    if (!known || !fetched.asOf || this.sampledAt === 0 || age !== undefined) return;
    this.isLagShown ||= fetched.asOf - sentAt + RESOLUTION < this.low && (order < 0 || (order === 0 && fetched.asOf === known.asOf));
  }

  /** Reports whether `fetched.asOf` is ahead of a bound with which the calendar and its own publish time agree. The feed was last checked at `checkedAt`. */
  refutesAsOf({ publishedAt, asOf }: Sample, checkedAt: number, { receivedAt, date, wallClock }: Observation): boolean {
    const high = this.getHigh(receivedAt);
    if (high === undefined || !publishedAt || receivedAt - checkedAt >= MAX_AS_OF_REFUSAL_TIME) return false;
    return publishedAt <= receivedAt + high && asOf > receivedAt + high + 2 * RESOLUTION && Math.abs(this.low - ((date || wallClock) - receivedAt)) <= 2 * RESOLUTION;
  }

  /** Adds `fetched.asOf` as a sample, which a current response took between `checkedAt` and its receipt. `fetched` has only credible times. */
  observe(contract: Contract, previous: Sample | undefined, fetched: Sample, checkedAt: number, observation: Observation): void {
    const { receivedAt, wallClock } = observation;
    const low = fetched.asOf - receivedAt;
    const width = Math.max(receivedAt - checkedAt, 0);
    const wallOffset = wallClock - receivedAt;
    const drift = (receivedAt - this.sampledAt) / DRIFT_DIVISOR;
    if (this.sleepFloor && (observation.date || low + Math.min(width, RESOLUTION) >= this.sleepFloor.low)) this.sleepFloor = undefined;
    const isRecent = low >= wallOffset - WALL_CLOCK_TOLERANCE;
    // A bound in the future came from a wrong response, if this one agrees with the device.
    let isWithdrawn = isRecent && this.low > Math.max(low, wallOffset) + WALL_CLOCK_TOLERANCE;
    const bound = this.low - drift;
    if (this.sampledAt === 0 || low + Math.min(width, RESOLUTION) + RESOLUTION >= bound) {
      [this.shortfall, this.contradiction, this.reversal, this.isLagShown] = [new Shortfall(), 0, 0, false];
    } else if (isWithdrawn || this.observeStep(contract, previous, fetched, width, observation, bound)) {
      isWithdrawn = true;
      this.lastStep = { seenAt: this.shortfall.startedAt || receivedAt, acceptedAt: receivedAt, size: bound - low };
      [this.shortfall, this.contradiction, this.reversal] = [new Shortfall(), 0, 0];
    }
    // A replica that is a version behind reports a time at which the next version was due.
    const isBeforeNext =
      fetched.asOf < fetched.nextAt - 1 || (fetched.publishedAt !== 0 && fetched.asOf - fetched.publishedAt + 1 < getMinInterval(contract, contract.jitter));
    const seemsCurrent = isBeforeNext || contract.timing === 'sampled';
    if (this.sampledAt === 0 || isWithdrawn || low > this.low + this.width + drift) {
      [this.low, this.width, this.sampledAt, this.hasDeferredNarrowing] = [low, width, receivedAt, false];
    } else if (low + width >= this.low - drift) {
      const raisedLow = Math.max(low, this.low - drift);
      const keptWidth = this.low + this.width + drift - raisedLow;
      const isDeferred = !seemsCurrent && !this.hasDeferredNarrowing && keptWidth > width + RESOLUTION;
      this.hasDeferredNarrowing ||= isDeferred;
      [this.low, this.width, this.sampledAt] = [raisedLow, Math.min(isDeferred ? keptWidth : width, this.width + 2 * drift), receivedAt];
    }
    this.isExact ||= fetched.asOf % 1000 !== 0;
    const hasAdvanced = previous !== undefined && previous.asOf !== 0 && fetched.asOf > previous.asOf;
    this.isConfirmed ||= hasAdvanced || (isRecent && seemsCurrent);
  }

  /** Takes in a sample that is behind `bound`, and reports whether the clock has been set back. Replicas that have begun to lag look the same, so a step needs a witness. */
  private observeStep(contract: Contract, previous: Sample | undefined, fetched: Sample, fullWidth: number, { receivedAt, wallClock, date }: Observation, bound: number): boolean {
    const { asOf } = fetched;
    const contradiction = measureContradiction(contract, previous, fetched);
    if (contradiction === Infinity) this.reversal = Math.max(bound - (asOf - receivedAt), 0);
    else this.contradiction = Math.max(this.contradiction, contradiction);
    if (!this.shortfall.add(asOf, fullWidth, receivedAt) || asOf - receivedAt + fullWidth + RESOLUTION >= bound) return false;
    const { level, count, startedAt } = this.shortfall;
    const [size, width, wallOffset, elapsed] = [bound - level, Math.min(fullWidth, RESOLUTION), wallClock - receivedAt, receivedAt - startedAt];
    const agreesWithDate = date !== 0 && asOf + width >= date && asOf - date < RESOLUTION + width;
    const isProven = this.contradiction > RESOLUTION && this.contradiction + 2 * contract.jitter + RESOLUTION >= size;
    if (count < STEP_COUNT || elapsed < STEP_TIME) return false;
    if (this.reversal !== 0 && size <= this.reversal + RESOLUTION) return true;
    if (this.shortfall.isRefutedBy(wallOffset, bound)) return false;
    // A device's clock can be as slow as replicas lag, so its agreement is no witness.
    return isProven || (agreesWithDate && !this.isLagShown);
  }

  /** Reports whether a publication that seemed early at `seenAt` only showed the last step. */
  explainsEarliness({ period, maxInterval, jitter }: Contract, earliness: number, seenAt: number): boolean {
    const step = this.lastStep;
    return step !== undefined && seenAt >= step.seenAt - RESOLUTION && seenAt <= step.acceptedAt + Math.max(period, maxInterval) + step.size && earliness <= step.size + jitter + RESOLUTION;
  }

  /** Returns the upper bound, if there is one. */
  getHigh(now: number): number | undefined {
    if (!this.isConfirmed) return undefined;
    const { sleepFloor: floor } = this;
    const high = this.low + this.width + (now - this.sampledAt) / DRIFT_DIVISOR;
    return floor && now < floor.until && floor.low > high && floor.low - high <= WALL_CLOCK_TOLERANCE ? floor.low + this.width : high;
  }

  /**
   * Returns a clock without samples, for a device whose calendar has stepped from `previousWallOffset` to `wallOffset`.
   * The provider is no further behind the calendar than it was. If it was ahead, the step may have corrected the calendar.
   */
  carryOverSleep(previousWallOffset: number, wallOffset: number, now: number): Clock {
    const next = new Clock();
    const hasRecentSample = this.isConfirmed && now - this.sampledAt < SLEEP_FLOOR_LIFETIME;
    const sampled = hasRecentSample ? { low: this.low - (now - this.sampledAt) / DRIFT_DIVISOR, until: now + SLEEP_FLOOR_LIFETIME } : undefined;
    const floor = this.sleepFloor && now < this.sleepFloor.until ? this.sleepFloor : sampled;
    next.sleepFloor = floor && { low: wallOffset + Math.min(floor.low - previousWallOffset, 0), until: floor.until };
    return next;
  }
}
