import { Activity } from './activity.ts';
import { getMaxInterval, getMinInterval, type Contract, type Sample } from './contract.ts';
import { addPublishDelay, Credibility, getPublishLead, isAsOfRefuted, MAX_PUBLISH_LEAD } from './credible-times.ts';
import { compareVersions, DateClock } from './date-clock.ts';
import { hasSameContent, History, isAccepted, WALL_CLOCK_TOLERANCE, type ResponseTimes, type Verdict } from './history.ts';
import { Lateness } from './lateness.ts';
import { ignoreShortLag, LASTING_LAG_MEMORY, MAX_HEARTBEAT_INTERVAL, type Message } from './message.ts';
import { getUtc, getUtcOffset, type Observation } from './observation.ts';
import { agreesWithClock, DRIFT_DIVISOR, RESOLUTION, Shortfall, UNKNOWN_AGE } from './shortfall.ts';
import { advanceSlot, computeTimeBound, getClockReading, getEarliestNext, hasUsableTimes, type SlotDelays } from './time-bound.ts';
import { MAX_CLOCK_LEAD } from './watch.ts';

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
/** The time before the earliest hit in which no miss counts once one was false. */
const HIT_MARGIN = 1500;
/** A response has stalled if it takes over MIN_STALL_TIME, and STALL_FACTOR times as long as the previous one. */
const MIN_STALL_TIME = 1300;
const STALL_FACTOR = 3;
/** The part of a response time that counts as transit. The rest may have passed before the provider read its clock. */
const MAX_READING_AGE = 200;

/** lease.Evidence: what a feed's responses have shown. */
export class Evidence {
  /** The earliest time at which a newer version can exist; it is long past if nothing bounds that time. With `timeBound` it is only an estimate. */
  leaseAt = 0;
  /** That time in UTC, if the lease rests on the provider's times. `Watch` converts it by the reference clock. */
  timeBound: number | undefined;
  /** Set if the last answer came while a newer version was due, and so extended the lease only until then. */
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
  /** The earliest time at which a request that found its version was sent, carried forward by the declared period, or zero. */
  private hitSentAt = 0;
  private slotDelays: SlotDelays = { min: 0, max: 0 };
  /** The most that the provider has published ahead of its contract, last seen at `earlySeenAt`. */
  private earliness = 0;
  private earlySeenAt = 0;
  private roundTrip = 0;
  /** Set if publish times have kept pace with the local clock, so the provider is not stuck. */
  private hasAdvanced = false;
  /** Set if the known version's publish time may precede a step of the provider's clock. */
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

  constructor(contract: Contract) {
    this.contract = contract;
  }

  /** Judges `fetched`, which it may renumber, and updates the lease. `known` is the accepted sample with the latest `asOf`. */
  observe(known: Sample | undefined, fetched: Sample, observation: Observation): Verdict {
    const { contract } = this;
    const { sentAt, receivedAt, age, message } = observation;
    if (known && isAsOfRefuted(known, fetched, this.checkedAt, observation)) return 'lagging';
    if (this.dateClock.observe(observation, compareVersions(contract, known, fetched), fetched) && !fetched.asOf && known?.publishedAt) this.isPublishTimeOutdated = true;
    const response = this.describeResponse(known, fetched, observation);
    const verdict = this.history.judge(contract, known, fetched, response);
    if (known && verdict === 'lagging' && !fetched.asOf && age === undefined && !message && response.generatedAfter > this.checkedAt + contract.maxLag + this.roundTrip) {
      this.observeOlderResponse(known, observation);
    }
    // The version of a stalled response may have been published long after `sentAt`.
    const hasStalled = this.roundTrip !== 0 && receivedAt - sentAt > Math.max(MIN_STALL_TIME, STALL_FACTOR * this.roundTrip);
    this.roundTrip = receivedAt - sentAt;
    if (verdict === 'held') this.credibility.recordHeldTimes(fetched);
    if (!isAccepted(verdict)) return verdict;
    const missedAt = this.checkedAt;
    const isOutdated = observation.isOutdated && !fetched.asOf && age === undefined;
    if (!isOutdated) this.checkedAt = response.generatedAfter;
    else if (missedAt === 0) this.checkedAt = response.generatedAfter - FRESHNESS_BOUND_MS;
    else if (verdict === 'same') return verdict;
    const latestAsOf = Math.max(fetched.asOf, known && verdict === 'same' ? known.asOf : 0);
    [known, fetched] = this.credibility.reviewTimes(contract, known, fetched, this.confirmedAt && this.publishedBefore, this.confirmedAt, observation);
    this.isInDoubt = false;
    this.carryBounds(known, fetched, verdict, hasStalled ? { ...observation, sentAt: receivedAt } : observation);
    if (hasUsableTimes(contract, fetched)) {
      this.extendByTimes(fetched, latestAsOf, observation);
      // The lease starts no later than the connection was heard.
      if (message) this.leaseAt = Math.min(this.leaseAt, fetched.asOf ? receivedAt : sentAt);
    } else if (message) {
      this.extendByMessage(known && addPublishDelay(contract, known), addPublishDelay(contract, fetched), message, observation);
    } else {
      this.extendByRequests(known && addPublishDelay(contract, known), addPublishDelay(contract, fetched), missedAt, observation);
      this.extendByPublishTime(fetched, observation);
    }
    if (!getMaxInterval(contract, fetched)[1] || fetched.asOf) this.hitSentAt = 0;
    return verdict;
  }

  /** Reports whether the last accepted message has given a shorter lease than its date allows, because of the feed's history. */
  isLeaseWithheld(): boolean {
    return this.timeBound === undefined && this.leaseAt < this.checkedAt - MAX_HEARTBEAT_INTERVAL;
  }

  /** Takes in that the responses up to `receivedAt` were at least `lag` behind. */
  recordLastingLag(lag: number, receivedAt: number): void {
    this.lag = { min: Math.max(this.lag.min, lag), max: Math.max(this.lag.max, lag), until: Math.max(this.lag.until, receivedAt + LASTING_LAG_MEMORY) };
  }

  /** After a series of older responses, the next one with the known version is likely from a replica that has only just reached it. */
  private observeOlderResponse(known: Sample, { sentAt, receivedAt }: Observation): void {
    const isUnscheduled = known.publishedAt !== 0 && !getMaxInterval(this.contract, known)[1] && this.contract.blockTime === 0;
    const isLasting = this.confirmedAt !== 0 && this.lagSeenAt > this.checkedAt + 2 * this.roundTrip && sentAt - this.checkedAt >= FRESHNESS_BOUND_MS;
    if (isUnscheduled && isLasting) this.recordLastingLag(sentAt - this.publishedBefore, receivedAt);
    this.lagSeenAt = receivedAt;
  }

  /** Returns how much sooner after the known version than the contract says the next one may be published. */
  private getAdvance(): number {
    return Math.max(this.earliness, this.lateness.duration);
  }

  /** Returns how much the time from a version's `publishedAt` to its appearance can vary. */
  private getWindow(): number {
    return this.slotDelays.max - this.slotDelays.min;
  }

  private hasRecentLag(now: number): boolean {
    return this.lagSeenAt !== 0 && now - this.lagSeenAt < LAG_MEMORY;
  }

  private recordEarliness(earliness: number, receivedAt: number): void {
    if (earliness > 0 && 2 * earliness >= this.earliness) [this.earliness, this.earlySeenAt] = [Math.max(this.earliness, earliness), receivedAt];
  }

  private describeResponse(known: Sample | undefined, fetched: Sample, observation: Observation): ResponseTimes {
    const { sentAt, receivedAt, age, ageBound, wallClock } = observation;
    const response = {
      generatedAfter: sentAt - Math.min(ageBound, UNKNOWN_AGE),
      generatedBefore: receivedAt - Math.min(age ?? 0, UNKNOWN_AGE),
      receivedAt,
      wallClock,
      utc: observation.referenceOffset === undefined ? undefined : getUtc(observation),
      maxTime: this.getMaxProviderTime(known, fetched, observation),
      isInOrder: observation.message?.isInOrder,
      isRepeated: observation.message?.isRepeated,
    };
    this.dateClock.limitResponse(response, observation);
    if (!fetched.asOf) response.generatedAfter -= this.contract.maxLag;
    return response;
  }

  /** Returns the latest time in `fetched` that needs no second response. */
  private getMaxProviderTime(known: Sample | undefined, fetched: Sample, observation: Observation): number {
    const { receivedAt, date } = observation;
    if (fetched.asOf && known?.asOf && this.checkedAt !== 0 && !this.credibility.isRefuted(known)) {
      // A known lead of the publish times, or of the provider's clock, needs no further confirmation.
      return Math.max(getUtc(observation), known.asOf + receivedAt - this.checkedAt) + MAX_CLOCK_LEAD + RESOLUTION / 2 + Math.min(this.earliness, MAX_PUBLISH_LEAD);
    }
    const carriedPublishTime = known?.publishedAt && this.confirmedAt !== 0 ? known.publishedAt + receivedAt - this.publishedBefore : 0;
    return Math.max(date || getUtc(observation), carriedPublishTime) + WALL_CLOCK_TOLERANCE;
  }

  /** Makes the bounds on the publication of `known` those on that of `fetched`. */
  private carryBounds(known: Sample | undefined, fetched: Sample, verdict: Verdict, observation: Observation): void {
    const { receivedAt } = observation;
    if (receivedAt - this.earlySeenAt > EARLINESS_MEMORY) this.earliness = 0;
    if (this.contract.hasSampleVersions && known?.content && hasSameContent(known, fetched)) verdict = 'same';
    const isPublishedLater = !!known?.publishedAt && fetched.publishedAt > known.publishedAt;
    if (this.isPublishTimeOutdated && known && fetched.publishedAt !== known.publishedAt) this.forgetClock(receivedAt);
    else if (!known || this.confirmedAt === 0 || (verdict === 'new_epoch' && !isPublishedLater) || fetched.publishedAt < known.publishedAt) this.forgetPhase(receivedAt);
    else if (verdict === 'new' || fetched.publishedAt > known.publishedAt) this.observePublication(known, fetched, observation);
  }

  private forgetPhase(receivedAt: number): void {
    const unknown = receivedAt - UNKNOWN_AGE;
    [this.leaseAt, this.timeBound, this.confirmedAt, this.publishedAfter, this.publishedBefore] = [unknown, undefined, unknown, [unknown, unknown], receivedAt];
    [this.slotDelays, this.hasAdvanced, this.hitSentAt] = [{ min: 0, max: this.contract.jitter }, false, 0];
    [this.lateness, this.lag, this.lateArrivals, this.activity] = [new Lateness(), { min: 0, max: 0, until: 0 }, new Shortfall(), new Activity()];
  }

  /** Drops all that was concluded from publish times before their clock was set back. */
  private forgetClock(receivedAt: number): void {
    this.forgetPhase(receivedAt);
    [this.earliness, this.isPublishTimeOutdated] = [0, false];
  }

  /** Shifts the bounds by the interval from `known` to `fetched`, and adds the requests on either side. */
  private observePublication(known: Sample, fetched: Sample, { sentAt, receivedAt, date, message }: Observation): void {
    const { contract } = this;
    const hasPublishTimes = known.publishedAt !== 0 && fetched.publishedAt !== 0;
    const interval = hasPublishTimes ? fetched.publishedAt - known.publishedAt : getMinInterval(contract, 0);
    let before = receivedAt;
    if (hasPublishTimes) {
      const carried = this.publishedBefore + interval + interval / DRIFT_DIVISOR;
      this.hasAdvanced ||= interval > 0 && Math.abs(carried - before) <= WALL_CLOCK_TOLERANCE;
      // A `Stream` measures the lag of each message by itself.
      if (!message) before = Math.min(before, carried);
      this.observeHit(interval, sentAt);
      this.observePublishTime(known, fetched, receivedAt);
    } else if (contract.timing !== 'sampled' && !fetched.asOf) {
      this.recordEarliness(this.publishedAfter[0] + getMinInterval(contract, this.slotDelays.max) - receivedAt, receivedAt);
      // Retries make a hit much later than the earliest one, and probes only a little earlier.
      if (contract.timing === 'declared') this.observeHit(Math.max(Math.floor((sentAt - this.hitSentAt) / contract.period + 1 / 8), 1) * contract.period, sentAt);
    }
    const isTimed = hasUsableTimes(contract, fetched);
    const limit = before + this.getWindow();
    const shift = interval - interval / DRIFT_DIVISOR;
    const misses = isTimed ? [this.confirmedAt] : [this.publishedAfter[0] + shift, this.publishedAfter[1] + shift, this.confirmedAt];
    if (contract.timing !== 'sampled' && fetched.publishedAt && !fetched.asOf) {
      // A response lacked a version that existed, by an earlier arrival or by the provider's clock. That also shortens the leases of the provider's other feeds.
      const isExact = !isTimed && (fetched.publishedAt - known.publishedAt) % RESOLUTION !== 0;
      const isRefutedByDate = isExact && date && this.confirmedAt > receivedAt - (date - fetched.publishedAt - contract.publishDelay) + this.getWindow();
      if (isRefutedByDate || Math.max(...misses) > limit + (isExact ? RESOLUTION / 4 : RESOLUTION)) this.lagSeenAt = receivedAt;
    }
    const unknown = receivedAt - UNKNOWN_AGE;
    const [first = unknown, second = unknown] = isTimed ? [] : misses.filter((after) => after > unknown && after <= limit).sort((a, b) => b - a);
    [this.leaseAt, this.publishedBefore, this.publishedAfter] = [unknown, before, [first, second]];
  }

  /** Compares the interval between two publish times with the contract. */
  private observePublishTime(known: Sample, fetched: Sample, receivedAt: number): void {
    const { contract, slotDelays } = this;
    const interval = fetched.publishedAt - known.publishedAt;
    const publishedAt = fetched.publishedAt + this.lateness.duration;
    if (publishedAt < getEarliestNext(contract, known, slotDelays.max)) {
      if (contract.hasReorgs && contract.timing === 'declared' && fetched.version === known.version) {
        // It replaces the content of its slot, and is no early successor.
        this.lateness.duration += interval;
        return;
      }
      this.recordEarliness(getEarliestNext(contract, known, slotDelays.min) - publishedAt, receivedAt);
    }
    this.lateness.observe(contract, interval, slotDelays.min, slotDelays.max);
    // The intervals around an early version say nothing about the slots.
    this.slotDelays = this.earliness === 0 ? advanceSlot(contract, slotDelays, interval, fetched.publishedAt - known.asOf) : { min: 0, max: contract.jitter };
  }

  /** Carries `hitSentAt` forward by `shift`, to a new version that a request from `sentAt` found. */
  private observeHit(shift: number, sentAt: number): void {
    this.hitSentAt = this.hitSentAt === 0 ? sentAt : Math.min(sentAt, this.hitSentAt + shift + shift / DRIFT_DIVISOR);
  }

  /** Sets the lease of a sample with usable times. `latestAsOf` is the highest of its version. */
  private extendByTimes(fetched: Sample, latestAsOf: number, observation: Observation): void {
    const { contract } = this;
    const { receivedAt, referenceOffset } = observation;
    const reading = getClockReading(fetched);
    this.recordEarliness(getPublishLead(fetched), receivedAt);
    const blockTime = fetched.asOf ? 0 : contract.blockTime;
    const timeBound = Math.max(computeTimeBound(contract, fetched, this.slotDelays.max, this.getAdvance()), latestAsOf + contract.publishDelay) + blockTime;
    const offset = Math.max(referenceOffset ?? (reading ? -Infinity : getUtcOffset(observation)), this.getProviderOffset(Math.max(reading, latestAsOf), fetched.asOf, observation));
    // The block time is no shortest interval, so it extends no lease beyond the request.
    [this.leaseAt, this.timeBound] = [Math.min(timeBound - offset, blockTime ? this.checkedAt : Infinity), timeBound];
    if (!fetched.asOf && this.checkedAt > this.leaseAt) {
      const [maxInterval, isScheduled] = getMaxInterval(contract, fetched);
      const existedAt = fetched.publishedAt ? fetched.publishedAt + contract.publishDelay - offset : this.publishedBefore;
      const overdueTime = maxInterval && this.checkedAt - existedAt - maxInterval;
      if (contract.hasMaxLag && overdueTime <= 0) [this.leaseAt, this.timeBound] = [this.checkedAt, undefined];
      else this.isInDoubt = isScheduled && overdueTime <= RESOLUTION / 2;
    }
    this.confirmedAt = this.checkedAt;
    // The correction of a clock that is ahead must not pass for an early publication.
    if (referenceOffset !== undefined && reading > receivedAt + referenceOffset + MAX_CLOCK_LEAD) this.isPublishTimeOutdated = true;
  }

  /** Returns the offset of UTC that the provider's own times show, of which `reading` is the highest. A higher one gives a shorter lease. */
  private getProviderOffset(reading: number, asOf: number, observation: Observation): number {
    const { receivedAt, date, referenceOffset = -Infinity } = observation;
    // The provider has read its clock up to a round trip ago.
    const offset = Math.max(reading, asOf && asOf + Math.min(this.roundTrip, MAX_READING_AGE)) + this.contract.publishDelay - receivedAt;
    // The provider's times may be on the clock of its Date header, which is ahead.
    return date && this.dateClock.low > Math.max(offset, referenceOffset) + RESOLUTION / 2 ? this.dateClock.getHigh(observation) : offset;
  }

  /** For a response that a cache may have kept for an unknown time: no copy is older than its publish time. */
  private extendByPublishTime(fetched: Sample, observation: Observation): void {
    const { receivedAt, age, ageBound, referenceOffset } = observation;
    const { publishedAt } = fetched;
    if (ageBound <= 0 || age !== undefined || this.contract.isDelayed || !publishedAt || referenceOffset === undefined || publishedAt > receivedAt + referenceOffset + MAX_CLOCK_LEAD) return;
    const timeBound = computeTimeBound(this.contract, fetched, this.slotDelays.max, this.getAdvance());
    const leaseAt = timeBound - Math.max(referenceOffset, this.getProviderOffset(publishedAt, 0, observation));
    if (leaseAt > this.leaseAt) [this.leaseAt, this.timeBound] = [leaseAt, timeBound];
  }

  /** Sets the lease of a sample without usable times. A response from `missedAt`, which may be zero, had `known`. */
  private extendByRequests(known: Sample | undefined, fetched: Sample, missedAt: number, observation: Observation): void {
    const { contract } = this;
    const { receivedAt } = observation;
    if (this.timeBound !== undefined) [this.leaseAt, this.timeBound] = [receivedAt - UNKNOWN_AGE, undefined];
    if (known?.publishedAt && missedAt !== 0 && fetched.publishedAt > known.publishedAt) {
      this.observeActivity(fetched.publishedAt - known.publishedAt - Math.max(this.publishedBefore - missedAt, 0), receivedAt);
      this.observeArrival(fetched, missedAt, observation);
    }
    if (!this.isOverdue(fetched, observation)) {
      this.leaseAt = Math.max(this.leaseAt, this.computeRequestBound(fetched, observation));
      this.confirmedAt = Math.max(this.confirmedAt, this.checkedAt);
    }
    if (!fetched.publishedAt || contract.isDelayed) return;
    // The publish time can show the response to be behind.
    this.leaseAt = Math.min(this.leaseAt, this.publishedBefore + this.activity.getMaxAge());
    const earliestNext = this.getExistenceTime(fetched, observation) + getMinInterval(contract, this.slotDelays.max) - this.earliness;
    if (receivedAt <= this.lag.until) this.leaseAt = Math.min(this.leaseAt, Math.max(earliestNext, this.checkedAt - this.lag.max));
  }

  /** `extendByRequests` for a stream. A connection misses no version, so no bound needs a second message. */
  private extendByMessage(known: Sample | undefined, fetched: Sample, message: Message, observation: Observation): void {
    const { receivedAt } = observation;
    if (this.timeBound !== undefined) [this.leaseAt, this.timeBound] = [receivedAt - UNKNOWN_AGE, undefined];
    if (known?.publishedAt && fetched.publishedAt > known.publishedAt) this.observeActivity(fetched.publishedAt - known.publishedAt, receivedAt);
    if (!this.isOverdue(fetched, observation)) [this.leaseAt, this.confirmedAt] = [Math.max(this.leaseAt, this.checkedAt), Math.max(this.confirmedAt, this.checkedAt)];
    if (!fetched.publishedAt) return;
    this.leaseAt = Math.min(this.leaseAt, this.publishedBefore + this.activity.getMaxAge(true));
    if (message.isPushed && !message.isRepeated) {
      this.lag = { min: 0, max: message.lag, until: receivedAt + LASTING_LAG_MEMORY };
    } else if (!message.isPushed && this.lag.max !== 0 && receivedAt <= this.lag.until) {
      // The provider of a new connection may lag as that of the last did, but by no more than the age of its version.
      this.lag.max = ignoreShortLag(Math.min(this.lag.max, getUtc(observation) - fetched.publishedAt), 0);
      this.leaseAt = Math.min(this.leaseAt, this.checkedAt - this.lag.max);
    }
  }

  /** Takes in that a version, which has now been replaced, was still current at `age`. */
  private observeActivity(age: number, receivedAt: number): void {
    const { timing, maxInterval, isDelayed } = this.contract;
    if (timing === 'sampled' && maxInterval === 0 && !isDelayed) this.activity.observe(age, receivedAt, this.hasRecentLag(receivedAt));
  }

  /** Returns the earliest time of the version after `fetched` by the times of requests. */
  private computeRequestBound(fetched: Sample, observation: Observation): number {
    const { contract } = this;
    // An unchanged answer from as late as a request that found its version is not evidence of the phase.
    const limit = this.publishedBefore + this.getWindow() - this.roundTrip;
    // If any one response may lag, a bound needs two.
    const mayLag = observation.hasLaggingSibling || this.hasRecentLag(observation.receivedAt);
    const after = this.limitMiss(mayLag ? Math.min(this.publishedAfter[1], limit - RESOLUTION / 2) : Math.min(this.publishedAfter[0], limit), mayLag, fetched, observation);
    const earliest = after + getMinInterval(contract, this.slotDelays.max) - this.getAdvance();
    // Where one lease covers the possible publish times, an answer from within them is not relied on.
    const isCovered = contract.timing === 'declared' && contract.jitter + this.getAdvance() <= MAX_COVERED_WINDOW && this.publishedBefore - after <= MAX_COVERED_WINDOW;
    return isCovered ? earliest : Math.max(earliest, mayLag ? Math.min(this.confirmedAt, this.checkedAt) : this.checkedAt);
  }

  /** Caps `after`, a time at which a response lacked the sample, by the earliest hit or the Date header. Lagging replicas move neither. */
  private limitMiss(after: number, mayLag: boolean, { publishedAt }: Sample, { sentAt, date }: Observation): number {
    let limit = Infinity;
    if (publishedAt && date && mayLag) {
      limit = sentAt - (date - publishedAt - this.getWindow()) - RESOLUTION;
    } else if (!publishedAt && this.hitSentAt !== 0) {
      limit = this.hitSentAt + this.getWindow();
      // Some miss was false, so those that kept the schedule from trying earlier may be false too.
      if (mayLag || this.publishedAfter[0] > limit) limit -= HIT_MARGIN;
    }
    return Math.min(after, Math.max(limit, after - MAX_CORRECTION));
  }

  /** Reports whether the contract required a version after `fetched` when the response was generated. It may then be from a replica that lacks it. */
  private isOverdue(fetched: Sample, observation: Observation): boolean {
    const { receivedAt, date } = observation;
    const { isDelayed } = this.contract;
    const [maxInterval] = getMaxInterval(this.contract, fetched);
    // A clock can show that `fetched` existed long before its first receipt.
    const minTime = date && !isDelayed ? date - RESOLUTION : isDelayed && this.hasAdvanced ? 0 : getUtc(observation) - WALL_CLOCK_TOLERANCE;
    const existedAt = Math.min(this.publishedBefore, receivedAt - (fetched.publishedAt && Math.max(minTime - fetched.publishedAt, 0)));
    return maxInterval !== 0 && this.checkedAt > existedAt + maxInterval;
  }

  /** Returns a time at which `fetched` existed, by earlier arrivals and by the Date header or, without one, by UTC with a tolerance. */
  private getExistenceTime({ publishedAt }: Sample, observation: Observation): number {
    if (!observation.date && !this.contract.isDelayed) return Math.min(this.publishedBefore, publishedAt - getUtcOffset(observation) + WALL_CLOCK_TOLERANCE);
    return publishedAt - this.dateClock.raiseOffset(publishedAt - this.publishedBefore, observation);
  }

  /** Takes in a later version, which a response from `missedAt` lacked. */
  private observeArrival(fetched: Sample, missedAt: number, observation: Observation): void {
    const { receivedAt } = observation;
    const rounding = [60_000, RESOLUTION].find((unit) => fetched.publishedAt % unit === 0) ?? 0;
    const tolerance = this.getWindow() + RESOLUTION + rounding;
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

  /** Reports whether the Date header or UTC agrees with the late arrivals, and puts the earlier ones before their publish times. */
  private isPublishClockSetBack({ publishedAt }: Sample, isRepeated: boolean, observation: Observation): boolean {
    const { date } = observation;
    const clockOffset = date ? this.dateClock.low + RESOLUTION / 2 : getUtcOffset(observation);
    const level = Math.min(this.lateArrivals.level + this.getWindow() + RESOLUTION, Math.max(clockOffset, this.lateArrivals.level));
    const excess = publishedAt - this.publishedBefore - clockOffset;
    // A device's clock can be as slow as replicas lag, so it needs the short interval that a step leaves.
    const isWitnessed = (date !== 0 && (isRepeated || excess > FRESHNESS_BOUND_MS)) || (isRepeated && this.earliness > 0);
    return isWitnessed && excess > RESOLUTION / 2 && agreesWithClock(level, clockOffset);
  }
}
