// lease.Stream and lease.Subscription. Times are those of `performance.now`, and -Infinity is unset.
import type { UtcOffsets } from '../fresh-fetch.ts';
import { getMaxInterval, hasHint, type Contract, type Sample } from './contract.ts';
import { dropRefutedTimes } from './credible-times.ts';
import { FRESHNESS_BOUND_MS } from './evidence.ts';
import { hasSameContent, isSwapped } from './history.ts';
import { ignoreShortLag, LASTING_LAG_MEMORY, MAX_HEARTBEAT_INTERVAL } from './message.ts';
import { isCurrentAt } from './single-response.ts';
import { getClockReading, hasUsableTimes } from './time-bound.ts';
import { MAX_CLOCK_LEAD } from './watch.ts';

/** How much later than its interval a message may arrive: the retransmission of a few segments. */
export const SILENCE_MARGIN = 1500;
/** How long after a message an earlier one counts as swapped with it. */
const SWAP_WINDOW = 1000;
/**
 * A provider may answer a subscription with its recent versions, oldest first. They are at most REPLAY_GAP apart for up to FRESHNESS_BOUND_MS,
 * or else at most MAX_REPLAY_GAP and REPLAY_SPEEDUP times closer than their publish times, or FRESHNESS_BOUND_MS after two that were.
 */
const REPLAY_GAP = 50;
const MAX_REPLAY_GAP = 1000;
const REPLAY_SPEEDUP = 4;
/** Takes the place of that FRESHNESS_BOUND_MS without dates, when a busy feed looks like a replay that never ends. */
const MAX_UNDATED_BURST_TIME = 250;
/** How long a connection that has never been current may take to replay its way to the present. */
const MAX_REPLAY_TIME = 30_000;

/** How a message relates to the last one of its subscription. A swapped one precedes it, and is ignored. */
export type Arrival = 'new' | 'same' | 'swapped';

/** Returns the data of a message as a sample without a position. */
export function toSample({ version = 0n, content, publishedAt = 0, asOf = 0, nextAt = 0 }: { [Key in keyof Sample]?: Sample[Key] | undefined }): Sample {
  return { epoch: 0, version, revision: 0n, content, publishedAt, asOf, nextAt };
}

/** Reports whether `previous` has the version and the content of `fetched`. */
export function isSameVersion(previous: Sample | undefined, fetched: Sample): boolean {
  return previous?.version === fetched.version && hasSameContent(previous, fetched);
}

/** Reports whether `version`, if it may be replayed, can be of a replay that ends with `known`. It is then no sign of a restarted numbering. */
export function mayLeadTo(known: Sample | undefined, version = 0n): boolean {
  const distance = (known?.version ?? 0n) - version;
  return version !== 0n && distance > 0n && (distance <= version || distance <= MAX_REPLAY_TIME / REPLAY_GAP);
}

/** Returns the time within which `contract` requires a version after `last`, or zero. */
export function getRequiredInterval(contract: Contract, last = toSample({})): number {
  return getMaxInterval(contract, dropRefutedTimes(contract, last))[0];
}

/** What one connection has shown of one feed. */
export class Subscription {
  /** A time at which the last version was the provider's latest, or did not exist yet. */
  currentAt = -Infinity;
  /** When the last data arrived, or else when the feed was requested. */
  receivedAt: number;
  firstReceivedAt = Infinity;
  /** The time that the last data has given for its successor. */
  hintedAt = Infinity;
  /** The time before which the last version must not be used, because only a successor could show that it is part of a replay. */
  readyAt = -Infinity;
  /** Unset for the version with which the provider answers a subscription, however old that is. */
  isPushed = false;
  /** Set if the last version has no date, and the subscription has not had a gap of MAX_REPLAY_GAP within MAX_REPLAY_TIME. A busy feed looks the same. */
  mayBeReplayed = false;
  /** How late a pushed version was, if that is over the tolerance. */
  lag = 0;
  /** Set if a message was ignored as swapped. It may have been the provider's latest, so no heartbeat confirms the feed until further data. */
  isInDoubt = false;
  /** Set if the answer has had a gap of over REPLAY_GAP. Its versions are used at once, to end the lease of the one before, and only a heartbeat that follows the last by MAX_REPLAY_GAP confirms that. */
  isPacedReplay = false;
  /** The version at which an earlier subscription has stalled. A replay may repeat the message that followed it, so it waits for that. */
  stalled: Sample | undefined;
  /** The `currentAt` of the last data if that is not the end of the answer to the subscription. */
  unconfirmedAt = -Infinity;
  /** When a version last arrived at the speed of a replay. */
  fastStepAt = -Infinity;
  last: Sample | undefined;
  /** The earliest time at which `last` can have been published. */
  versionAt = -Infinity;
  latestDate = -Infinity;
  /** How far the dates of this feed have been behind those that the connection had delivered for others. */
  ownDelay = 0;
  /** Precedes every message. */
  readonly subscribedAt: number;
  readonly contract: Contract;

  constructor(contract: Contract, subscribedAt: number, now: number) {
    [this.contract, this.subscribedAt, this.receivedAt] = [contract, subscribedAt, now];
  }

  /** Reports whether the last data had the version and the content of `fetched`. */
  isLast(fetched: Sample): boolean {
    return isSameVersion(this.last, fetched);
  }

  /** Sets `readyAt` and `isPacedReplay` for `fetched`, a new version that arrives at `now`. */
  awaitSuccessor(fetched: Sample, now: number): void {
    const mayBeReplaced = this.mayBeReplaced(fetched);
    const isStalled = isSameVersion(this.stalled, fetched) && now < this.firstReceivedAt + FRESHNESS_BOUND_MS;
    this.isPacedReplay = mayBeReplaced && this.last !== undefined && (this.isPacedReplay || now - this.receivedAt > REPLAY_GAP);
    this.readyAt = now + (this.isPacedReplay ? 0 : isStalled ? MAX_REPLAY_GAP : mayBeReplaced ? REPLAY_GAP : 0);
  }

  /** `readyAt` for a caller that cannot withdraw the last version, which waits for the successor of an old one in a paced replay too. */
  getFinalTime(): number {
    return this.mayBeReplaced(this.last as Sample) && this.versionAt < this.subscribedAt - FRESHNESS_BOUND_MS ? this.receivedAt + MAX_REPLAY_GAP : this.readyAt;
  }

  /** Reports whether a version with `date` that has arrived at `receivedAt` may continue a replay after a pause. It counts as late, but a further subscription would pay for the same messages. */
  mayBeSlowReplay(date: number, receivedAt: number): boolean {
    return this.fastStepAt > -Infinity && date < this.subscribedAt && receivedAt < this.firstReceivedAt + MAX_REPLAY_TIME;
  }

  /** Reports whether only a successor can show that `fetched`, the latest data, was outdated when the provider sent it. */
  private mayBeReplaced(fetched: Sample): boolean {
    return !this.isPushed && (!hasUsableTimes(this.contract, fetched) || this.contract.hasMaxLag);
  }

  /** Caps `currentAt` by the time at which the contract requires a later version. A subscription that has ended would look like a feed that rests. */
  limitByContract(currentAt: number): number {
    const interval = getRequiredInterval(this.contract, this.last);
    return interval ? Math.min(currentAt, this.versionAt + interval) : currentAt;
  }

  /** Returns when the provider must have sent further data, or Infinity. Only data ends a lag that leaves no lease. */
  getOverdueTime(): number {
    if (this.isInDoubt) return this.receivedAt + SWAP_WINDOW;
    const isRepeatedReplay = this.mayBeSlowReplay(this.latestDate, this.receivedAt) && isSameVersion(this.stalled, this.last as Sample);
    if (this.lag > MAX_HEARTBEAT_INTERVAL && !isRepeatedReplay) return this.receivedAt + FRESHNESS_BOUND_MS;
    const interval = getRequiredInterval(this.contract, this.last);
    return (interval ? this.receivedAt + interval : this.hintedAt + this.contract.jitter) + SILENCE_MARGIN;
  }

  /** Reports whether the messages, without any other evidence, exclude a later version that is FRESHNESS_BOUND_MS old at `now`. */
  isCurrent(offsets: UtcOffsets | undefined, now: number): boolean {
    const { contract, last } = this;
    const current = last && dropRefutedTimes(contract, last);
    if (current && hasUsableTimes(contract, current)) return offsets !== undefined && isCurrentAt(contract, current, now + offsets.maxOffset);
    return now - this.currentAt + contract.maxLag <= FRESHNESS_BOUND_MS;
  }
}

/** Dates the messages of one connection. It gives each the earliest time at which a response with the same content can have been generated. */
export class Stream {
  /** Set if the messages advance, but are over FRESHNESS_BOUND_MS old. */
  isBehind = false;
  /** A time until which the connection has delivered everything. */
  private currentAt: number;
  /** The latest date of any data, and that of the last heartbeat. */
  private dataAt = -Infinity;
  private heartbeatAt = -Infinity;
  /** How far the data of all feeds may be behind the heartbeats, as of `lagSeenAt`. */
  private lag = 0;
  private lagSeenAt = -Infinity;
  private lastDate = -Infinity;
  private wasCurrent = false;
  /** Set if `lag` is that of a version for which `mayBeSlowReplay` holds. */
  private isReplayLag = false;
  /** When the heartbeats without a time became too old to renew a lease. */
  private slowSince = Infinity;
  private readonly startedAt: number;

  /** The lag of `previous`, the last connection for the same feeds, counts until the messages of this one refute it. */
  constructor(now: number, previous?: Stream) {
    if (previous && now - previous.lagSeenAt <= LASTING_LAG_MEMORY) [this.lag, this.lagSeenAt] = [previous.lag, previous.lagSeenAt];
    [this.startedAt, this.currentAt] = [now, now - this.lag];
  }

  /** Starts a subscription that is requested at `now`. `isRepeated` means that the messages of an earlier one may still be in transit. */
  subscribe(contract: Contract, isRepeated: boolean, now: number): Subscription {
    return new Subscription(contract, isRepeated ? this.currentAt : now, now);
  }

  /** Takes in `fetched`, the data of a message that arrives at `now`. */
  receive(subscription: Subscription, fetched: Sample, reference: UtcOffsets | undefined, now: number): Arrival {
    const { contract, last, subscribedAt } = subscription;
    const isSame = subscription.isLast(fetched);
    subscription.isInDoubt = last !== undefined && now - subscription.receivedAt <= SWAP_WINDOW && isSwapped(contract, last, fetched);
    if (subscription.isInDoubt) {
      if (!subscription.isPushed || now < subscription.readyAt) subscription.currentAt = Math.min(subscription.currentAt, subscription.unconfirmedAt);
      return 'swapped';
    }
    // The wall clock stands in for a missing reference clock, only to show that a message is late.
    const offsets = reference ?? { minOffset: Date.now() - now, maxOffset: Date.now() - now };
    const publishedAt = convertTime(fetched.publishedAt, contract, offsets, now);
    const date = fetched.asOf ? convertTime(fetched.asOf, contract, offsets, now) : publishedAt;
    subscription.firstReceivedAt = Math.min(subscription.firstReceivedAt, now);
    if (!isSame) {
      subscription.isPushed = date > subscribedAt || !this.mayAnswerSubscription(subscription, date, now);
      const isContinued = !last || (subscription.mayBeReplayed && now - subscription.receivedAt <= MAX_REPLAY_GAP);
      subscription.mayBeReplayed = date === -Infinity && now < subscription.firstReceivedAt + MAX_REPLAY_TIME && isContinued;
      subscription.awaitSuccessor(fetched, now);
    }
    const undatedAt = Math.max(this.currentAt, subscribedAt - this.lag);
    let currentAt = date;
    if (date === -Infinity) {
      currentAt = undatedAt;
    } else if (last && isSame && getClockReading(fetched) === getClockReading(last)) {
      currentAt = -Infinity;
    } else if (subscription.isPushed || fetched.asOf) {
      this.observeDate(subscription, date, offsets.maxOffset - offsets.minOffset, now);
    } else {
      // The provider is no further behind than the age of any version that it has.
      this.lag = ignoreShortLag(Math.min(this.lag, now - date), 0);
      currentAt = Math.max(date, subscribedAt - this.lag);
    }
    if (!reference) currentAt = Math.min(currentAt, undatedAt);
    subscription.unconfirmedAt = Math.max(date, subscribedAt - FRESHNESS_BOUND_MS);
    if (subscription.isPacedReplay) currentAt = Math.min(currentAt, subscription.unconfirmedAt);
    [subscription.last, subscription.receivedAt] = [fetched, now];
    subscription.hintedAt = hasHint(contract, fetched) ? Math.max(fetched.nextAt + contract.publishDelay - offsets.minOffset, now) : Infinity;
    if (!isSame) [subscription.currentAt, subscription.versionAt] = [-Infinity, publishedAt === -Infinity ? currentAt : publishedAt];
    subscription.currentAt = Math.max(subscription.currentAt, fetched.asOf ? currentAt : subscription.limitByContract(currentAt));
    return isSame ? 'same' : 'new';
  }

  /** Takes in a heartbeat that has the provider's time `sentAt` or, if that is zero, is at most `age` old. If it has a date, `confirm` must follow. */
  receiveHeartbeat(contract: Contract, sentAt: number, age: number, offsets: UtcOffsets | undefined, now: number): boolean {
    const date = sentAt ? convertTime(sentAt, contract, offsets, now) : now - age;
    const isSlow = !sentAt && this.heartbeatAt > -Infinity && now - this.heartbeatAt > MAX_HEARTBEAT_INTERVAL + SILENCE_MARGIN;
    this.slowSince = isSlow ? Math.min(this.slowSince, now) : Infinity;
    if (date === -Infinity) return false;
    if (now - this.lagSeenAt > LASTING_LAG_MEMORY) this.lag = 0;
    this.heartbeatAt = date;
    // A gateway can answer while the data behind it lags.
    this.recordDate(date - this.lag, now);
    return true;
  }

  /** Applies the last heartbeat to `subscription`, and reports whether that has advanced it. The caller knows of no message for it that was lost. */
  confirm(subscription: Subscription): boolean {
    const currentAt = subscription.limitByContract(Math.min(this.currentAt, this.heartbeatAt - subscription.lag));
    const isReplaying = subscription.isPacedReplay && this.heartbeatAt < subscription.receivedAt + MAX_REPLAY_GAP;
    if (!subscription.last || subscription.isInDoubt || isReplaying || currentAt <= subscription.currentAt) return false;
    subscription.currentAt = currentAt;
    return true;
  }

  /** Reports whether the heartbeats have been too old to renew a lease for FRESHNESS_BOUND_MS. Each lost one ages all later ones. */
  hasSlowHeartbeats(now: number): boolean {
    return now - this.slowSince >= FRESHNESS_BOUND_MS;
  }

  /** Reports whether a new version from before the subscription is no sign of lag. */
  private mayAnswerSubscription(subscription: Subscription, date: number, now: number): boolean {
    const { last, isPushed, subscribedAt, firstReceivedAt, receivedAt, versionAt } = subscription;
    // A provider that sends no current version is likelier to lag than to answer late, unless the lag would be long.
    if (!last) return this.heartbeatAt <= subscribedAt + FRESHNESS_BOUND_MS || now - date > LASTING_LAG_MEMORY;
    const gap = now - receivedAt;
    const isBurst = gap <= REPLAY_GAP && now < firstReceivedAt + (date === -Infinity ? MAX_UNDATED_BURST_TIME : FRESHNESS_BOUND_MS);
    if (date - versionAt > REPLAY_SPEEDUP * Math.max(gap, REPLAY_GAP)) subscription.fastStepAt = now;
    return !isPushed && (isBurst || (gap <= MAX_REPLAY_GAP && now < subscription.fastStepAt + FRESHNESS_BOUND_MS));
  }

  /** Takes in that a message was sent at `date`, or up to `uncertainty` later. */
  private observeDate(subscription: Subscription, date: number, uncertainty: number, now: number): void {
    // A stall of the connection has delayed the heartbeats too, and their own dates show that.
    const lag = Math.min(now, this.heartbeatAt === -Infinity ? now : this.heartbeatAt + MAX_HEARTBEAT_INTERVAL) - date;
    // A connection delivers in order, so a message that is older than another feed's was late before it was sent.
    if (date > subscription.latestDate) [subscription.latestDate, subscription.ownDelay] = [date, Math.min(Math.max(subscription.ownDelay, this.dataAt - date), now - date)];
    subscription.lag = ignoreShortLag(lag, uncertainty);
    [this.lag, this.lagSeenAt, this.dataAt] = [ignoreShortLag(lag - subscription.ownDelay, uncertainty), now, Math.max(this.dataAt, date)];
    this.isReplayLag = subscription.mayBeSlowReplay(date, now);
    this.recordDate(date, now);
  }

  /** Takes in that the connection has delivered everything until `date`. */
  private recordDate(date: number, now: number): void {
    this.currentAt = Math.max(this.currentAt, date);
    this.wasCurrent ||= now - date <= FRESHNESS_BOUND_MS;
    const hasAdvanced = this.isBehind || (this.lastDate > -Infinity && date > this.lastDate);
    // Like a silent connection, it is given up in time for the next to renew the leases.
    const isOld = now - Math.max(date, this.dataAt) > FRESHNESS_BOUND_MS && now - this.currentAt > MAX_HEARTBEAT_INTERVAL + SILENCE_MARGIN;
    this.isBehind = isOld && hasAdvanced && !(this.isReplayLag && this.lag) && (this.wasCurrent || now - this.startedAt > MAX_REPLAY_TIME);
    this.lastDate = date;
  }
}

/** Returns the earliest local time that `providerTime` can stand for, or -Infinity if the reference clock cannot date it. A clock that is ahead could hide any lag. */
function convertTime(providerTime: number, { publishDelay }: Contract, offsets: UtcOffsets | undefined, now: number): number {
  const at = providerTime && offsets ? providerTime + publishDelay - offsets.maxOffset : -Infinity;
  return at > now + MAX_CLOCK_LEAD ? -Infinity : Math.min(at, now);
}
