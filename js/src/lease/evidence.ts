import { Activity } from './activity.ts';
import type { Clock } from './clock.ts';
import { getEarliestNext, getMaxInterval, getMinInterval, hasHint, type Contract, type Sample } from './contract.ts';
import { Credibility, getPublishLead, MAX_PUBLISH_LEAD } from './credible-times.ts';
import { compareVersions, DateClock } from './date-clock.ts';
import { hasSameContent, History, isAccepted, WALL_CLOCK_TOLERANCE, type ResponseTimes, type Verdict } from './history.ts';
import { Lateness } from './lateness.ts';
import type { Observation } from './observation.ts';
import { agreesWithCalendar, DRIFT_DIVISOR, RESOLUTION, Shortfall, UNKNOWN_AGE } from './shortfall.ts';

export { RESOLUTION };

/** How long after `Evidence.leaseAt` a version is live. */
export const FRESHNESS_BOUND_MS = 5000;
/** How long a provider counts as having lagging replicas after one was seen. */
export const LAG_MEMORY = 600_000;
/** How long an early publication shortens leases. */
const EARLINESS_MEMORY = 3_600_000;
/** The widest window of publish times that one lease covers, leaving time for delivery. */
const MAX_COVERED_WINDOW = FRESHNESS_BOUND_MS - 1000;
/** The most by which an old hit or a Date shortens a lease, so that a feed whose phase has really moved stays live. */
const MAX_CORRECTION = 2000;
/** A response has stalled if it takes over MIN_STALL_TIME, and STALL_FACTOR times as long as the previous one. */
const MIN_STALL_TIME = 1300;
const STALL_FACTOR = 3;
/** This many versions must be missing at the end of the calendar's window before a lease relies on a later phase. */
const CALENDAR_TEST_COUNT = 6;
/** How long a series of older responses shortens leases, unless a later version arrives on time. */
const LASTING_LAG_MEMORY = 60_000;

/** lease.Evidence: what a feed's responses have shown. */
export class Evidence {
  /** The earliest time at which a newer version can exist; it is long past if nothing bounds that time. */
  leaseAt = 0;
  /** Set if the last answer came after a newer version was due, and so extended the lease only until then. */
  isInDoubt = false;
  /** When a response without a time last proved to be outdated. */
  lagSeenAt = 0;
  /** The earliest time at which the last accepted response can have been generated. */
  private checkedAt = 0;
  private readonly history = new History();
  /** The `checkedAt` of the last response that was not overdue. */
  private confirmedAt = 0;
  /** The known version existed at this time. */
  private publishedBefore = 0;
  /** The two latest times, each from the requests around another version, at which it did not exist yet. */
  private publishedAfter: [number, number] = [0, 0];
  /** lease.location: the latest misses of three versions that no hit has preceded, the one for the next version, and the latest time that all three have reached. */
  private misses: [number, number, number] = [0, 0, 0];
  private nextMiss = 0;
  private locatedAt = 0;
  /** When the calendar read its `publishedAt`, or zero if the responses refute that. */
  private calendarAt = 0;
  /** The number of versions that were missing at the end of the calendar's window, and before any hit's time. */
  private lateMissCount = 0;
  /** The earliest time at which a request that found its version was sent, carried forward by the publish times or else by the declared period, or zero. */
  private hitSentAt = 0;
  /** Its `publishedAt` lies between `minDelay` and `maxDelay` after its nominal time. */
  private minDelay = 0;
  private maxDelay = 0;
  /** The most that the provider has published ahead of its contract, last seen at `earlySeenAt`. */
  private earliness = 0;
  private earlySeenAt = 0;
  private roundTrip = 0;
  /** Set if publish times have kept pace with the local clock, so the provider is not stuck. */
  private hasAdvanced = false;
  /** Set if the known version's publish time may precede a step of the Date header's clock. */
  private isPublishTimeOutdated = false;
  private lateness = new Lateness();
  private readonly dateClock = new DateClock();
  private readonly credibility = new Credibility();
  /** lease.publishLag: the responses are between `min` and `max` behind, which shortens leases until `until`. */
  private lag = { min: 0, max: 0, until: 0 };
  /** The versions that appeared later than the bound on their publication allows. */
  private lateArrivals = new Shortfall();
  private activity = new Activity();
  private readonly contract: Contract;
  private readonly clock: Clock;

  /** `clock` is that of the feed's provider. */
  constructor(contract: Contract, clock: Clock) {
    this.contract = contract;
    this.clock = clock;
  }

  /** Judges `fetched`, which it may renumber, and updates the lease. `known` is the last accepted sample. */
  observe(known: Sample | undefined, fetched: Sample, observation: Observation): Verdict {
    const { sentAt, receivedAt, age } = observation;
    const { maxLag } = this.contract;
    const order = compareVersions(this.contract, known, fetched);
    this.clock.noteLag(known, fetched, order, observation);
    if (this.dateClock.observe(observation, order, fetched) && !fetched.asOf && known?.publishedAt) this.isPublishTimeOutdated = true;
    const response = this.describeResponse(known, fetched, observation);
    const verdict = this.clock.refutesAsOf(fetched, this.checkedAt, observation) ? 'lagging' : this.history.judge(this.contract, known, fetched, response);
    if (verdict === 'lagging' && !fetched.asOf && age === undefined && response.generatedAfter > this.checkedAt + maxLag + this.roundTrip) {
      // After a series of older responses, the next one with the known version is likely from a replica that has only just reached it.
      const isLasting = this.confirmedAt !== 0 && !!known?.publishedAt && !getMaxInterval(this.contract, known)[1] && this.lagSeenAt > this.checkedAt + 2 * this.roundTrip && sentAt - this.checkedAt >= FRESHNESS_BOUND_MS;
      if (isLasting) this.noteLastingLag(sentAt - this.publishedBefore, receivedAt);
      this.lagSeenAt = receivedAt;
    }
    // The version of a stalled response may have been published long after `sentAt`.
    const hasStalled = this.roundTrip !== 0 && receivedAt - sentAt > Math.max(MIN_STALL_TIME, STALL_FACTOR * this.roundTrip);
    this.roundTrip = receivedAt - sentAt;
    if (!isAccepted(verdict)) return verdict;
    const missedAt = this.checkedAt;
    const isOutdated = observation.isOutdated && !fetched.asOf && age === undefined && !this.contract.hasMaxLag;
    if (!isOutdated) this.checkedAt = response.generatedAfter;
    else if (missedAt === 0) this.checkedAt = response.generatedAfter - FRESHNESS_BOUND_MS;
    else if (verdict === 'same') return verdict;
    [known, fetched] = this.credibility.reviewTimes(this.contract, known, fetched, this.confirmedAt && this.publishedBefore, this.confirmedAt, observation);
    this.isInDoubt = false;
    if (receivedAt - this.earlySeenAt > EARLINESS_MEMORY) this.earliness = 0;
    const isPublishedLater = !!known?.publishedAt && fetched.publishedAt > known.publishedAt;
    if (this.isPublishTimeOutdated && known && fetched.publishedAt !== known.publishedAt) this.forgetClock(receivedAt);
    else if (!known || this.confirmedAt === 0 || (verdict === 'new_epoch' && !isPublishedLater) || fetched.publishedAt < known.publishedAt) this.forgetPhase(receivedAt);
    else if (verdict === 'new' || fetched.publishedAt > known.publishedAt) this.observePublication(known, fetched, hasStalled ? { ...observation, sentAt: receivedAt } : observation);
    if (fetched.asOf) this.extendByClock(known, fetched, observation);
    if (fetched.asOf) return verdict;
    if (known && isPublishedLater && missedAt !== 0) this.activity.observe(this.contract, known, fetched, Math.max(this.publishedBefore - missedAt, 0), receivedAt, this.lagSeenAt !== 0 && receivedAt - this.lagSeenAt < LAG_MEMORY);
    if (isPublishedLater && missedAt !== 0) this.observeArrival(fetched, missedAt, observation);
    this.extendByRequest(fetched, observation);
    this.limitByPublishTime(fetched, observation);
    return verdict;
  }

  /** Takes in that the responses up to `receivedAt` were at least `lag` behind. */
  noteLastingLag(lag: number, receivedAt: number): void {
    this.lag = { min: Math.max(this.lag.min, lag), max: Math.max(this.lag.max, lag), until: Math.max(this.lag.until, receivedAt + LASTING_LAG_MEMORY) };
  }

  /** Returns how much sooner after the known version than the contract says the next one may be published. */
  private getAdvance(): number {
    return Math.max(this.earliness, this.lateness.duration);
  }

  /** Returns a time at which `fetched` existed, by earlier arrivals, the Date header or the calendar. */
  private getExistenceTime({ publishedAt }: Sample, observation: Observation): number {
    return publishedAt - this.raiseOffset(publishedAt - this.publishedBefore, RESOLUTION, observation);
  }

  /** Returns `offset`, that of the times in a sample, or the least that the Date header or the calendar allows. */
  private raiseOffset(offset: number, tolerance: number, observation: Observation): number {
    const { date, wallClock, receivedAt } = observation;
    return date || this.contract.isDelayed ? this.dateClock.raiseOffset(offset, tolerance, observation) : Math.max(offset, wallClock - receivedAt - WALL_CLOCK_TOLERANCE);
  }

  /** Takes in a later version without `asOf`, which a response from `lastCheckedAt` lacked. */
  private observeArrival(fetched: Sample, lastCheckedAt: number, observation: Observation): void {
    const { receivedAt } = observation;
    const blockTime = this.activity.getBlockTime(this.contract, receivedAt);
    // The latest block is no older than the block time.
    const missedAt = blockTime ? this.checkedAt - blockTime : lastCheckedAt;
    const rounding = blockTime ? 0 : ([60_000, RESOLUTION].find((unit) => fetched.publishedAt % unit === 0) ?? 0);
    const tolerance = this.maxDelay - this.minDelay + RESOLUTION + rounding;
    const [maxInterval] = getMaxInterval(this.contract, fetched);
    const isOverdue = maxInterval !== 0 && this.checkedAt > this.publishedBefore + maxInterval;
    if (!isOverdue && missedAt <= this.publishedBefore + tolerance) this.lateArrivals = new Shortfall();
    else if (this.isPublishClockSetBack(fetched, this.lateArrivals.add(fetched.publishedAt, receivedAt - missedAt, receivedAt), observation)) this.forgetClock(receivedAt);
    const existedAt = this.getExistenceTime(fetched, observation);
    const [min, max] = [missedAt - existedAt, this.checkedAt - existedAt];
    // One replica among current ones shortens no later lease.
    if (min > tolerance) this.lag = { min, max, until: receivedAt + (this.lag.max && LAG_MEMORY) };
    else if (max < this.lag.min) this.lag = { min: 0, max: 0, until: 0 };
    else this.lag.max = Math.min(this.lag.max, max);
  }

  /** Reports whether the calendar agrees with the late arrivals, and puts the earlier ones before their publish times. */
  private isPublishClockSetBack({ publishedAt }: Sample, isRepeated: boolean, { receivedAt, date, wallClock }: Observation): boolean {
    const calendarOffset = date ? this.dateClock.low + RESOLUTION / 2 : wallClock - receivedAt;
    const level = Math.min(this.lateArrivals.level + this.maxDelay - this.minDelay + RESOLUTION, Math.max(calendarOffset, this.lateArrivals.level));
    const excess = publishedAt - this.publishedBefore - calendarOffset;
    // A device's clock can be as slow as replicas lag, so it needs the short interval that a step leaves.
    const isWitnessed = (date !== 0 && (isRepeated || excess > FRESHNESS_BOUND_MS)) || (isRepeated && this.earliness > 0);
    return isWitnessed && excess > RESOLUTION / 2 && agreesWithCalendar(level, calendarOffset);
  }

  /** Drops all that was concluded from publish times before their clock was set back. */
  private forgetClock(receivedAt: number): void {
    this.forgetPhase(receivedAt);
    [this.earliness, this.isPublishTimeOutdated] = [0, false];
  }

  /** Ends the lease of a response whose publish time shows it to be behind. */
  private limitByPublishTime(fetched: Sample, observation: Observation): void {
    const { contract } = this;
    const { receivedAt, date, wallClock } = observation;
    if (getMaxInterval(contract, fetched)[1] || !fetched.publishedAt || contract.isDelayed) return;
    this.leaseAt = Math.min(this.leaseAt, this.publishedBefore + this.activity.getMaxAge(contract, receivedAt));
    const existedAt = this.getExistenceTime(fetched, observation);
    if (this.activity.getBlockTime(contract, receivedAt)) {
      // Until the blocks advance, either the node is stuck or the device's clock is fast.
      const calendarAt = date || this.hasAdvanced ? Infinity : receivedAt - (wallClock - fetched.publishedAt);
      // A healthy node can have every block some seconds after its timestamp.
      const isPrompt = date !== 0 && this.hasAdvanced && this.publishedBefore - (fetched.publishedAt - this.dateClock.low) <= FRESHNESS_BOUND_MS;
      this.leaseAt = Math.min(this.leaseAt, (isPrompt ? this.publishedBefore : Math.min(existedAt, calendarAt)) + contract.blockTime);
    } else if (receivedAt <= this.lag.until) {
      this.leaseAt = Math.min(this.leaseAt, Math.max(existedAt + getMinInterval(contract, this.maxDelay) - this.earliness, this.checkedAt - this.lag.max));
    }
  }

  private describeResponse(known: Sample | undefined, fetched: Sample, observation: Observation): ResponseTimes {
    const { sentAt, receivedAt, age, date, wallClock } = observation;
    let maxTime = (date || wallClock) + WALL_CLOCK_TOLERANCE;
    const high = this.clock.getHigh(receivedAt);
    if (high !== undefined && fetched.asOf && receivedAt + high >= maxTime - 2 * WALL_CLOCK_TOLERANCE) {
      // The bound is not that of a stuck node. A known lead of the publish times needs no further confirmation.
      maxTime = receivedAt + high + RESOLUTION + Math.min(this.earliness, MAX_PUBLISH_LEAD);
    } else if (known?.publishedAt && this.confirmedAt !== 0) {
      // A device whose clock is slow follows the provider's.
      maxTime = Math.max(maxTime, known.publishedAt + receivedAt - this.publishedBefore + WALL_CLOCK_TOLERANCE);
    }
    const minAge = Math.min(age ?? 0, UNKNOWN_AGE);
    const response = { generatedAfter: sentAt - (age === undefined ? 0 : minAge + RESOLUTION), generatedBefore: receivedAt - minAge, receivedAt, wallClock, maxTime };
    this.dateClock.limitResponse(response, observation);
    if (!fetched.asOf) response.generatedAfter -= this.contract.maxLag;
    return response;
  }

  private forgetPhase(receivedAt: number): void {
    const unknown = receivedAt - UNKNOWN_AGE;
    [this.leaseAt, this.confirmedAt, this.publishedAfter, this.publishedBefore] = [unknown, unknown, [unknown, unknown], receivedAt];
    [this.minDelay, this.maxDelay, this.hasAdvanced, this.hitSentAt] = [0, this.contract.jitter, false, 0];
    [this.misses, this.nextMiss, this.locatedAt, this.lateMissCount] = [[unknown, unknown, unknown], unknown, unknown, 0];
    [this.lateness, this.lag, this.lateArrivals, this.activity] = [new Lateness(), { min: 0, max: 0, until: 0 }, new Shortfall(), new Activity()];
  }

  /** Carries the bounds on the publication of `known` over to that of `fetched`. */
  private observePublication(known: Sample, fetched: Sample, observation: Observation): void {
    const { sentAt, receivedAt, date } = observation;
    const { contract } = this;
    let interval = getMinInterval(contract, 0);
    let before = receivedAt;
    let narrowing = 0;
    if (known.publishedAt && fetched.publishedAt) {
      interval = fetched.publishedAt - known.publishedAt;
      const carried = this.publishedBefore + interval + interval / DRIFT_DIVISOR;
      this.hasAdvanced ||= interval > 0 && Math.abs(carried - before) <= WALL_CLOCK_TOLERANCE;
      before = Math.min(before, carried);
      this.observeHit(interval, sentAt);
      const publishedAt = fetched.publishedAt + this.lateness.duration;
      if (publishedAt < getEarliestNext(contract, known, this.maxDelay)) this.noteEarliness(getEarliestNext(contract, known, this.minDelay) - publishedAt, receivedAt);
      this.lateness.observe(contract, interval, this.minDelay, this.maxDelay);
      if (hasHint(contract, known) && !fetched.asOf) narrowing = this.observeHintDelay(known, fetched);
      else this.observeDelay(interval, fetched.publishedAt - known.asOf);
    } else if (contract.timing !== 'sampled' && !fetched.asOf) {
      this.noteEarliness(this.publishedAfter[0] + getMinInterval(contract, this.maxDelay) - receivedAt, receivedAt);
      // Retries make a hit much later than the earliest one, and probes only a little earlier.
      if (contract.timing === 'declared') this.observeHit(Math.max(Math.floor((sentAt - this.hitSentAt) / contract.period + 1 / 8), 1) * contract.period, sentAt);
    }
    // Where `publishedAt` is the start of a slot, versions appear at varying times after it.
    const limit = before + this.maxDelay - this.minDelay;
    const [, isTimed] = getMaxInterval(contract, fetched);
    const shift = interval - interval / DRIFT_DIVISOR;
    const candidates = [this.publishedAfter[0] + shift - narrowing, this.publishedAfter[1] + shift - narrowing, this.confirmedAt];
    if (contract.timing !== 'sampled' && fetched.publishedAt && !fetched.asOf) {
      // A response lacked a version that existed, by an earlier arrival or by the provider's clock.
      const isExact = !isTimed && (fetched.publishedAt - known.publishedAt) % RESOLUTION !== 0;
      const isRefutedByDate = isExact && date && this.confirmedAt > receivedAt - (date - fetched.publishedAt) + this.maxDelay - this.minDelay;
      if (isRefutedByDate || Math.max(...candidates) > limit + (isExact ? RESOLUTION / 4 : RESOLUTION)) this.lagSeenAt = receivedAt;
    }
    const isLateMiss = this.nextMiss >= this.calendarAt + shift + this.maxDelay - this.minDelay - RESOLUTION / 2 && this.nextMiss < this.limitFoundTime(before);
    if (isLateMiss && this.isLaterThanCalendar(this.limitFoundTime(before) - shift)) this.lateMissCount++;
    this.countLateHit(fetched, before, observation);
    const unknown = receivedAt - UNKNOWN_AGE;
    const [first = unknown, second = unknown] = candidates.filter((after) => after > unknown && after <= limit).sort((a, b) => b - a);
    [this.leaseAt, this.publishedBefore, this.publishedAfter] = [unknown, before, [first, second]];
    const foundAt = this.limitFoundTime(before);
    const misses = [...this.misses.map((at) => at + shift), this.nextMiss].filter((at) => at < foundAt).sort((a, b) => b - a);
    [this.misses, this.nextMiss] = [[misses[0] ?? unknown, misses[1] ?? unknown, misses[2] ?? unknown], unknown];
    const maxLocatedAt = Math.min(limit, foundAt + this.maxDelay - this.minDelay + RESOLUTION / 2);
    this.locatedAt = Math.max(this.locatedAt + shift > maxLocatedAt ? unknown : this.locatedAt + shift, this.misses[2]);
  }

  /** Counts a new hinted version that the device's calendar puts over two of its intervals before `foundAt`, the earliest arrival. It tests the calendar as a late miss does. */
  private countLateHit(fetched: Sample, foundAt: number, { date, wallClock, receivedAt }: Observation): void {
    if (this.calendarAt !== 0 || date || !fetched.publishedAt || !hasHint(this.contract, fetched)) return;
    const age = wallClock - fetched.publishedAt - (receivedAt - foundAt);
    if (age > Math.max(2 * (fetched.nextAt - fetched.publishedAt), FRESHNESS_BOUND_MS)) this.lateMissCount++;
  }

  /** Carries `hitSentAt` forward by `shift`, to a new version that a request from `sentAt` found. */
  private observeHit(shift: number, sentAt: number): void {
    this.hitSentAt = this.hitSentAt === 0 ? sentAt : Math.min(sentAt, this.hitSentAt + shift + shift / DRIFT_DIVISOR);
  }

  /** Caps `receivedAt`, a time at which the known version had arrived, by the earliest hit, which is dated by its request as misses are. */
  private limitFoundTime(receivedAt: number): number {
    return this.hitSentAt === 0 ? receivedAt : Math.min(receivedAt, this.hitSentAt + (this.maxDelay - this.minDelay) / 4);
  }

  /** Caps `after`, a time at which a response lacked the sample, by the earliest hit or the Date header. Lagging replicas move neither. */
  private limitMiss(after: number, mayLag: boolean, hasPhase: boolean, { publishedAt }: Sample, { sentAt, receivedAt, date }: Observation): number {
    const window = this.maxDelay - this.minDelay;
    let limit = Infinity;
    if (date && publishedAt) {
      const sinceWindow = date - publishedAt - window;
      // A later located phase means that every replica serves its versions later than their publish times say.
      if (mayLag || (hasPhase && this.locatedAt <= receivedAt - sinceWindow + RESOLUTION)) limit = sentAt - sinceWindow - RESOLUTION;
    } else if (!publishedAt && this.hitSentAt !== 0) {
      limit = this.hitSentAt + window;
      // Some miss was false, so those that kept the schedule from trying earlier may be false too.
      if (mayLag || this.publishedAfter[0] > limit) limit -= 1.5 * RESOLUTION;
    }
    return Math.min(after, Math.max(limit, after - MAX_CORRECTION));
  }

  private noteEarliness(earliness: number, receivedAt: number): void {
    if (earliness > 0 && 2 * earliness >= this.earliness) [this.earliness, this.earlySeenAt] = [Math.max(this.earliness, earliness), receivedAt];
  }

  /** Narrows down where in its jitter a declared feed published, from the difference of two `publishedAt` and the second one's time since the last `asOf`. */
  private observeDelay(interval: number, sinceAsOf: number): void {
    const { timing, period, jitter } = this.contract;
    const shift = interval - Math.round(interval / period) * period;
    const low = Math.max(0, this.minDelay + shift);
    const high = Math.min(jitter, this.maxDelay + shift, jitter + sinceAsOf);
    // The intervals around an early version say nothing about the slots.
    [this.minDelay, this.maxDelay] = timing === 'declared' && 2 * jitter < period && this.earliness === 0 && low <= high ? [low, high] : [0, jitter];
  }

  /**
   * Sets the window of a hinted version: the jitter that its own publish time shows cannot also follow that. Whole seconds may come from rounding, and a version after a skipped one had another hint.
   * Returns by how much the window has shrunk, negative if it has grown. An earlier version's miss bounds the end of the window, so it moves with that.
   */
  private observeHintDelay(known: Sample, fetched: Sample): number {
    const { minDelay, contract: { jitter, minInterval } } = this;
    const delay = fetched.publishedAt - known.nextAt;
    this.minDelay = delay % RESOLUTION !== 0 && delay <= jitter && delay < (minInterval || known.nextAt - known.publishedAt) ? Math.max(delay, 0) : 0;
    return this.minDelay - minDelay;
  }

  /** Converts the provider's times. */
  private extendByClock(known: Sample | undefined, fetched: Sample, observation: Observation): void {
    const { contract, clock } = this;
    const { receivedAt } = observation;
    this.noteEarliness(getPublishLead(fetched), receivedAt);
    const previousHigh = clock.getHigh(receivedAt);
    clock.observe(contract, known, fetched, this.checkedAt, observation);
    if (clock.explainsEarliness(contract, this.earliness, this.earlySeenAt)) this.earliness = 0;
    let high = clock.getHigh(receivedAt);
    this.confirmedAt = this.checkedAt;
    if (high === undefined) {
      this.leaseAt = receivedAt - UNKNOWN_AGE;
      return;
    }
    // A response that lags by less than the earlier round trips must not lengthen its own lease.
    if (previousHigh !== undefined && previousHigh - high < RESOLUTION) high = Math.max(high, previousHigh);
    // The rounding of `asOf` cancels out in its own conversion, but not in that of the next version's time.
    const exactHigh = clock.isExact ? high : high + RESOLUTION;
    high = this.raiseOffset(high, 0, observation);
    const isKnownLater = known?.version === fetched.version && hasSameContent(known, fetched) && known.asOf > fetched.asOf && known.asOf <= receivedAt + high;
    const latest = isKnownLater ? known : fetched;
    this.leaseAt = Math.max(latest.asOf - high, getEarliestNext(contract, latest, this.maxDelay) - this.getAdvance() - Math.max(high, exactHigh));
  }

  /** Bounds the next publication by the times of requests, for a response without `asOf`. */
  private extendByRequest(fetched: Sample, observation: Observation): void {
    const { contract } = this;
    const [maxInterval, isTimed] = getMaxInterval(contract, fetched);
    const age = (observation.date || observation.wallClock) - fetched.publishedAt;
    const hasPhase = isTimed && fetched.publishedAt !== 0;
    const window = this.maxDelay - this.minDelay;
    if (this.checkedAt < this.limitFoundTime(this.publishedBefore) + maxInterval - contract.jitter) this.nextMiss = this.checkedAt;
    const calendarAt = observation.receivedAt - age;
    const minCalendarAt = Math.max(this.publishedBefore - 2 * maxInterval + contract.jitter, this.lateMissCount >= CALENDAR_TEST_COUNT ? this.locatedAt - window : 0);
    this.calendarAt = hasPhase && calendarAt >= minCalendarAt && calendarAt <= this.publishedBefore + RESOLUTION ? calendarAt : 0;
    // A newer version must exist, so the response may be from a replica that lacks it.
    if (maxInterval !== 0 && this.checkedAt > this.getLatestPublication(fetched, observation) + maxInterval) return;
    // Either the response lags or the device's clock is fast.
    const seemsOverdue = hasPhase && !this.hasAdvanced && age > maxInterval;
    const hasLag = observation.hasLaggingSibling || (this.lagSeenAt !== 0 && observation.receivedAt - this.lagSeenAt < LAG_MEMORY);
    const mayLag = seemsOverdue || hasLag;
    const isCovered = isTimed && contract.jitter + this.getAdvance() <= MAX_COVERED_WINDOW;
    // If any one response may lag, a bound needs a second one or the calendar.
    const needsTwo = mayLag && (!isCovered || this.calendarAt === 0);
    // An unchanged answer from as late as a request that found its version is not evidence of the phase.
    const limit = this.publishedBefore + window - this.roundTrip;
    const secondAfter = Math.min(this.publishedAfter[1], limit - RESOLUTION / 2, hasPhase ? this.getMissLimit(window) : Infinity);
    const after = this.limitMiss(needsTwo ? secondAfter : Math.min(this.publishedAfter[0], limit), mayLag, hasPhase, fetched, observation);
    const confirmedAt = needsTwo ? Math.min(this.confirmedAt, this.checkedAt) : this.checkedAt;
    this.confirmedAt = Math.max(this.confirmedAt, this.checkedAt);
    const minInterval = getMinInterval(contract, this.maxDelay);
    const publishInterval = fetched.publishedAt ? getEarliestNext(contract, fetched, this.maxDelay) - fetched.publishedAt : minInterval;
    // A miss can be up to a window after `publishedAt`, which must not delay the hint.
    const interval = (hasPhase && hasHint(contract, fetched) ? Math.max(publishInterval - window, minInterval) : publishInterval) - this.getAdvance();
    let earliest = after + interval;
    if (isCovered && hasPhase) {
      // From when the next version is due, a lagging replica can lack it. Without a calendar, the earliest hit is taken for a late one.
      const nextDueAt = (this.calendarAt || this.publishedBefore - window) + publishInterval - this.getAdvance() + (contract.timing === 'declared' ? window : 0);
      earliest = Math.max(secondAfter + interval, Math.min(Math.max(earliest, confirmedAt), nextDueAt));
      const maxEarliest = this.isCalendarBinding(hasLag) ? nextDueAt : Infinity;
      this.isInDoubt = confirmedAt > Math.min(earliest, maxEarliest);
      earliest = Math.min(this.limitMiss(earliest - interval, mayLag, hasPhase, fetched, observation) + interval, maxEarliest);
    } else if (!isCovered || this.publishedBefore - after > MAX_COVERED_WINDOW) {
      // One lease cannot cover the possible publish times. Where it can, an answer from within them is not relied on.
      earliest = Math.max(earliest, confirmedAt);
    }
    this.leaseAt = Math.max(this.leaseAt, earliest);
  }

  /** Reports whether the earliest hit, at `hitAt`, is after the calendar's window. Either the device is fast or the answers lag. */
  private isLaterThanCalendar(hitAt: number): boolean {
    return this.calendarAt !== 0 && hitAt > this.calendarAt + this.maxDelay - this.minDelay + RESOLUTION / 2;
  }

  /** Reports whether the misses may be from lagging replicas, so that a lease ends when the calendar expects the next version. */
  private isCalendarBinding(hasLag: boolean): boolean {
    if (this.isLaterThanCalendar(this.limitFoundTime(this.publishedBefore))) return this.lateMissCount < CALENDAR_TEST_COUNT;
    return this.calendarAt !== 0 && (hasLag || this.publishedAfter[0] > this.calendarAt + this.maxDelay - this.minDelay + RESOLUTION);
  }

  /** Returns the latest time at which a miss counts: near a located phase, or within the calendar's window. */
  private getMissLimit(window: number): number {
    const reach = Math.max((window * 3) / 4, RESOLUTION);
    const limit = Math.min(this.locatedAt + reach, this.publishedBefore + (window * 5) / 8);
    return this.calendarAt === 0 ? limit : Math.max(limit, Math.min(this.calendarAt + window, this.misses[1] + reach));
  }

  /** Returns a time at which `fetched` existed, which a calendar can show to be long before its first receipt. */
  private getLatestPublication({ publishedAt }: Sample, { receivedAt, date, wallClock }: Observation): number {
    const minTime = date && !this.contract.isDelayed ? date - RESOLUTION : this.hasAdvanced && this.contract.isDelayed ? 0 : wallClock - WALL_CLOCK_TOLERANCE;
    return Math.min(this.publishedBefore, receivedAt - (publishedAt && Math.max(minTime - publishedAt, 0)));
  }
}
