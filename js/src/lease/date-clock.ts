import type { Contract, Sample } from './contract.ts';
import { hasSameContent, type ResponseTimes } from './history.ts';
import { getUtcOffset, type Observation } from './observation.ts';
import { agreesWithClock, DRIFT_DIVISOR, RESOLUTION, Shortfall, UNKNOWN_AGE } from './shortfall.ts';

/** Reached by two current Date headers in a row, or by three with old ones between them. */
const CONFIRMING_SUPPORT = 3;
/** This many current Date headers in a row show that no cache answers any more. */
const UNCACHED_COUNT = 4;
/** A shortfall that UTC neither confirms nor refutes must have BLIND_STEP_COUNT readings over BLIND_STEP_TIME. */
const BLIND_STEP_COUNT = 5;
const BLIND_STEP_TIME = 10_000;
/** This many new versions under one old Date show that it is not the time of a cached copy. */
const REFUTING_CHANGE_COUNT = 2;

/** Returns -1 if `fetched` has an older version than `known`, 1 if it may have a newer one, and otherwise 0. */
export function compareVersions(contract: Contract, known: Sample | undefined, fetched: Sample): number {
  if (!known) return 0;
  return contract.isUnversioned ? Number(!hasSameContent(known, fetched)) : Math.sign(Number(fetched.version - known.version));
}

/** Reports whether a clock with at least `offset` had left the second of `date` when the request was sent. */
function isOldDate({ date, sentAt }: Observation, offset: number): boolean {
  return date + RESOLUTION < sentAt + offset;
}

/** lease.dateClock: bounds the offset of the clock of a feed's Date headers from below, which gives the age of a response without Age. */
export class DateClock {
  low = 0;
  private sampledAt = 0;
  private lastDate = 0;
  /** Counts the distinct dates that agree with `low`. */
  private support = 0;
  /** The number of them since the last old one. */
  private currentCount = 0;
  /** Set if a Date was repeated after its second had passed. */
  private isCached = false;
  private shortfall = new Shortfall();
  /** Set if `shortfall` began with an older version, so it is no step of the clock. */
  private isLagging = false;
  /** The number of new versions that have come with `lastDate` since it was old. */
  private changeCount = 0;
  private lastSample: Sample | undefined;
  /** Set if UTC has agreed with `low`, so that dates behind it are old. */
  private isCorroborated = false;

  /** Takes in a response's Date, and reports whether it shows that the clock was set back. `order` is `compareVersions` of `fetched`. */
  observe(observation: Observation, order: number, fetched: Sample): boolean {
    if (!observation.date) return false;
    const hasStepped = this.addDate(observation, order, fetched);
    this.isCorroborated ||= agreesWithClock(this.low, getUtcOffset(observation));
    return hasStepped;
  }

  private addDate(observation: Observation, order: number, fetched: Sample): boolean {
    const { date, sentAt, receivedAt } = observation;
    const [offset, width, isRepeated, isFirst] = [date - receivedAt, receivedAt - sentAt, date === this.lastDate, this.sampledAt === 0];
    const hasChanged = order > 0 && this.lastSample !== undefined && !hasSameContent(this.lastSample, fetched);
    this.low -= Math.max(receivedAt - this.sampledAt, 0) / DRIFT_DIVISOR;
    [this.sampledAt, this.lastDate, this.lastSample] = [receivedAt, date, fetched];
    if (!isRepeated) this.changeCount = 0;
    if (isFirst || offset > this.low + RESOLUTION + width) {
      // One gateway's clock is fast.
      if (!isFirst && !isRepeated && !this.isCached && agreesWithClock(this.low, getUtcOffset(observation))) return false;
      [this.low, this.support, this.currentCount, this.shortfall, this.isCorroborated] = [offset, 1, 1, new Shortfall(), false];
    } else if (isOldDate(observation, this.low)) {
      this.currentCount = 0;
      this.isCached ||= isRepeated;
      if (isRepeated && hasChanged) this.changeCount++;
      if (isRepeated) return false;
      if (this.shortfall.count === 0) this.isLagging = order < 0;
      if (!this.isStep(observation, this.shortfall.add(date, width, receivedAt))) return false;
      [this.low, this.support, this.shortfall] = [this.shortfall.level, CONFIRMING_SUPPORT, new Shortfall()];
      return true;
    } else if (!isRepeated) {
      this.support += 1 + Math.min(this.currentCount, 1);
      [this.low, this.currentCount, this.shortfall] = [Math.max(this.low, offset), this.currentCount + 1, new Shortfall()];
      this.isCached &&= this.currentCount < UNCACHED_COUNT;
    }
    return false;
  }

  private isStep(observation: Observation, hasAdvanced: boolean): boolean {
    const { level, count, startedAt } = this.shortfall;
    const isAbrupt = !this.isCached && !this.isLagging;
    if (this.isCorroborated || this.shortfall.isRefutedBy(getUtcOffset(observation), this.low)) return false;
    if (agreesWithClock(level, getUtcOffset(observation))) return hasAdvanced || isAbrupt;
    return hasAdvanced && isAbrupt && count >= BLIND_STEP_COUNT && observation.receivedAt - startedAt >= BLIND_STEP_TIME;
  }

  /** Narrows the times between which a response that `observe` has taken in was generated. */
  limitResponse(response: ResponseTimes, observation: Observation): void {
    const { date, receivedAt, age } = observation;
    if (!date || this.changeCount >= REFUTING_CHANGE_COUNT) return;
    // Until its dates have advanced, only UTC tells a cache from a slow clock.
    const low = this.support < CONFIRMING_SUPPORT && age === undefined ? Math.max(this.low, getUtcOffset(observation)) : this.low;
    if (isOldDate(observation, low) || (this.isCached && age === undefined)) {
      response.generatedAfter = Math.min(response.generatedAfter, Math.max(date - Math.max(this.getHigh(observation), low), receivedAt - UNKNOWN_AGE));
    }
    response.generatedBefore = Math.max(Math.min(response.generatedBefore, date + RESOLUTION - this.low), response.generatedAfter);
  }

  /** Returns the upper bound on the offset, after `observe` has taken in a Date. */
  getHigh({ sentAt, receivedAt }: Observation): number {
    return this.low + RESOLUTION + Math.min(receivedAt - sentAt, RESOLUTION);
  }

  /** Returns `offset`, that of the times in a sample, or that of the Date header if those times are behind it. Times that are behind by over a second may be behind by up to a second more. */
  raiseOffset(offset: number, observation: Observation): number {
    if (!observation.date) return offset;
    return Math.max(offset, Math.min(this.low + 2 * Math.max(this.low - offset - RESOLUTION, 0), this.getHigh(observation)));
  }
}
