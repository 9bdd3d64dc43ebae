import { areBytesEqual } from '../bytes.ts';
import type { Contract, Sample } from './contract.ts';

/** The names of record.Verdict. */
export type Verdict = 'new' | 'same' | 'amended' | 'new_epoch' | 'lagging' | 'held';

/** The error of a device's wall clock that never delays a value. */
export const WALL_CLOCK_TOLERANCE = 60_000;
/** This many consecutive responses over CONTRADICTION_TIME start an epoch where times cannot. */
export const CONTRADICTION_COUNT = 3;
export const CONTRADICTION_TIME = 5000;
/** How many times faster than so far a version must grow to be held back. */
const JUMP_FACTOR = 16;
/** The ratio of two versions that needs no history to be a jump. */
const MAGNITUDE_FACTOR = 1000n;
/** Added to the elapsed time that bounds a version's growth. */
const GROWTH_SLACK = 2000;
/** The lag beyond which an advancing sequence without times is taken for a restart. */
export const MAX_REPLICA_LAG = 600_000;
const DIGEST_COUNT = 8;

/** record.Response: the context of one fetched sample. */
export interface ResponseTimes {
  generatedAfter: number;
  generatedBefore: number;
  receivedAt: number;
  /** The device's wall clock, which dates requests. */
  wallClock: number;
  /** The reference clock at `receivedAt`, if the page has one. */
  utc: number | undefined;
  /** The latest reading that the provider's clock can have at `receivedAt`. */
  maxTime: number;
  /** Set if one subscription has delivered the known sample and then this one. */
  isInOrder?: boolean | undefined;
  /** Set if the same message was judged before, so it is no second response. */
  isRepeated?: boolean | undefined;
}

/** The consecutive responses that contradict the known sample in one direction. */
interface Dispute {
  count: number;
  isLower: boolean;
  hasAdvanced: boolean;
  /** The last response had a lower version and a later publish time than the known sample. */
  isLater: boolean;
  /** The lowest of their versions. */
  version: bigint;
  lastVersion: bigint;
  /** The last two responses can be of one sequence. */
  isConsistent: boolean;
  startedAt: number;
}

/** Responses that disagree confirm a dispute only if it lasts: a new numbering can grow faster than any bound from the old one. */
function isConfirmed(dispute: Dispute, response: ResponseTimes): boolean {
  return dispute.isConsistent || hasLasted(dispute, response);
}

function hasLasted({ count, startedAt }: Pick<Dispute, 'count' | 'startedAt'>, response: ResponseTimes): boolean {
  return count >= CONTRADICTION_COUNT && response.receivedAt - startedAt >= CONTRADICTION_TIME;
}

export function isAccepted(verdict: Verdict): boolean {
  return verdict !== 'lagging' && verdict !== 'held';
}

export function isOfHigherMagnitude(version: bigint, other: bigint): boolean {
  return version / MAGNITUDE_FACTOR > other;
}

/** Reports whether a feed that grows by `rate` per second gets from `fetched` to `known` within MAX_REPLICA_LAG. */
export function isWithinReplicaLag(known: Sample, fetched: Sample, rate: number): boolean {
  const distance = known.version - fetched.version;
  return distance === 1n || (distance < fetched.version && Number(distance) <= (rate * MAX_REPLICA_LAG) / 1000);
}

export function hasSameContent(known: Sample, fetched: Sample): boolean {
  return known.content === undefined || areBytesEqual(fetched.content, known.content);
}

/** record.IsSwapped: reports whether `next`, which has arrived right after `previous` on one connection, was sent before it. */
export function isSwapped(contract: Pick<Contract, 'isUnversioned' | 'hasReorgs'>, previous: Sample, next: Sample): boolean {
  const byPublishTime = next.publishedAt && previous.publishedAt && next.publishedAt - previous.publishedAt;
  const byAsOf = next.asOf && previous.asOf && next.asOf - previous.asOf;
  const distance = previous.version - next.version;
  if (contract.isUnversioned || distance === 0n) return (contract.hasReorgs ? byAsOf : byPublishTime || byAsOf) < 0;
  return distance > 0n && (byPublishTime < 0 || (byPublishTime === 0 && (distance === 1n || distance < next.version)));
}

/** Returns the FNV-1a hash of the content, plus the version. */
function computeDigest({ content, version }: Sample): bigint {
  return BigInt(content?.reduce((hash, byte) => Math.imul(hash ^ byte, 16_777_619), 2_166_136_261) ?? 0) + version;
}

/** record.History: what the responses so far say about a feed's numbering. */
export class History {
  /** When the known version was first received. */
  private seenAt = 0;
  /** The latest time at which the first response with the known content can have been generated, or the earliest for a later one. */
  private generatedBefore = 0;
  /** The recent peak growth of the version per second, or zero if unknown. */
  private rate = 0;
  /** Identify the latest contents of a feed that has no publish times, and otherwise those of the known version if it can have reorgs. */
  private digests: bigint[] = [];
  private dispute: Dispute | undefined;
  /** The responses with the known content, if a reorg without publish times led to it. `isSettled` means that they have lasted as long as a dispute must. */
  private replacement: { count: number; startedAt: number; isSettled: boolean } | undefined;
  /** The known version is the first after a reorg to a shorter chain, whose withdrawn contents are not in `digests`. */
  private isEpochStart = false;

  /** Compares `fetched` with `known`, and adds it to the history. If the verdict is accepted, it sets the position of `fetched`. */
  judge(contract: Contract, known: Sample | undefined, fetched: Sample, response: ResponseTimes): Verdict {
    const { dispute } = this;
    if (response.isRepeated) this.dispute = undefined;
    const verdict = this.classify(contract, known, fetched, response);
    if (response.isRepeated) this.dispute = dispute;
    if (!isAccepted(verdict)) return verdict;
    // The known sample precedes the disputed ones, so it may be from a lagging replica. It cancels only one of them.
    if (verdict === 'same' && this.dispute?.isLater && this.dispute.count > 1) this.dispute.count--;
    else this.dispute = undefined;
    assignPosition(contract, known, fetched, verdict, BigInt(Math.floor(Math.max(response.wallClock - (response.receivedAt - response.generatedAfter), 1))));
    if (verdict === 'new') this.observeGrowth(contract, known, fetched, response);
    else if (verdict === 'new_epoch') [this.seenAt, this.rate, this.digests] = [response.receivedAt, 0, []];
    else this.seenAt ||= response.receivedAt;
    this.trackReplacement(contract, verdict, fetched, response);
    if (verdict === 'same') {
      // Other content that merely overlaps a confirmation still follows the known content's first response.
      this.generatedBefore = Math.max(this.generatedBefore, response.generatedAfter);
      return verdict;
    }
    this.generatedBefore = response.generatedBefore;
    if (fetched.publishedAt && verdict === 'new') this.digests = [];
    if ((!fetched.publishedAt || contract.hasReorgs) && !contract.isUnversioned) this.digests = [...this.digests, computeDigest(fetched)].slice(-DIGEST_COUNT);
    return verdict;
  }

  /** Takes in an accepted response. */
  private trackReplacement(contract: Contract, verdict: Verdict, fetched: Sample, response: ResponseTimes): void {
    if (verdict === 'new' || verdict === 'new_epoch') this.isEpochStart = verdict === 'new_epoch';
    if (verdict !== 'same') {
      // A version whose contents alternate would otherwise be held back at every change.
      const isFirstSight = !this.digests.includes(computeDigest(fetched));
      this.replacement = verdict === 'amended' && contract.hasReorgs && !fetched.publishedAt && isFirstSight ? { count: 1, startedAt: response.receivedAt, isSettled: false } : undefined;
    } else if (this.replacement) {
      this.replacement.count++;
      this.replacement.isSettled = hasLasted(this.replacement, response);
    }
  }

  private classify(contract: Contract, known: Sample | undefined, fetched: Sample, response: ResponseTimes): Verdict {
    const isInFuture = Math.max(fetched.publishedAt, fetched.asOf) > response.maxTime;
    const holdBack = (verdict: Verdict, isImplausible = isInFuture): Verdict => (isImplausible && !isConfirmed(this.addDispute(contract, false, fetched, response), response) ? 'held' : verdict);
    if (!known) return holdBack('new');
    const hasTimes = known.publishedAt !== 0 && fetched.publishedAt !== 0;
    // The reference clock decides only if `fetched` agrees with it.
    const isKnownInFuture =
      response.utc !== undefined &&
      known.publishedAt > Math.max(response.utc, fetched.publishedAt) + WALL_CLOCK_TOLERANCE &&
      Math.abs(fetched.publishedAt - response.utc) <= WALL_CLOCK_TOLERANCE;
    const isEarlier = hasTimes && fetched.publishedAt < known.publishedAt && !isKnownInFuture;
    if (contract.isUnversioned || fetched.version === known.version) {
      if (hasSameContent(known, fetched)) return holdBack('same');
      if (this.mayPrecede(known, fetched, response)) return 'lagging';
      if (contract.isUnversioned) return isEarlier ? 'lagging' : holdBack('new');
      const isUntimed = fetched.publishedAt === 0 && (known.asOf === 0 || fetched.asOf <= known.asOf);
      const isReplaced = contract.hasReorgs && this.digests.includes(computeDigest(fetched));
      // Before `isSettled`, the known content is as likely to be the lagging replica's, and the later fetch wins.
      if (!isEarlier && !(isUntimed && isReplaced && this.replacement?.isSettled)) return holdBack('amended');
      // A lagging replica returns an earlier time or replaced content after a reorg, but a reorg can also lead to either.
      if (!contract.hasReorgs) return 'lagging';
      if (!isReplaced && !this.isEpochStart) return holdBack('amended', true);
      if (hasLasted(this.addDispute(contract, false, fetched, response), response)) return 'amended';
      return isEarlier ? 'lagging' : 'held';
    }
    // A higher version with an earlier time is left over from the previous epoch.
    if (isEarlier && (fetched.version < known.version || known.epoch > 0)) return 'lagging';
    if (fetched.version > known.version) return holdBack('new', isInFuture || this.isJump(contract, known, fetched, response));
    if (hasTimes && fetched.publishedAt > known.publishedAt) {
      const dispute = this.addDispute(contract, true, fetched, response);
      dispute.isLater = true;
      return isConfirmed(dispute, response) ? 'new_epoch' : 'held';
    }
    if (!isKnownInFuture && this.couldBeReplica(known, fetched)) return 'lagging';
    const dispute = this.addDispute(contract, true, fetched, response);
    // Without a history, only the disputed responses show how fast the feed grows. The next version may have been imminent.
    const disputedRate = (1000 * (Number(fetched.version - dispute.version) + 1)) / Math.max(response.receivedAt - dispute.startedAt, 1000);
    if (this.rate === 0 && dispute.hasAdvanced && !isKnownInFuture && isWithinReplicaLag(known, fetched, disputedRate)) return 'lagging';
    // A response that has lost its publish time is the likelier glitch.
    const isKnownGlitch = this.rate === 0 && isOfHigherMagnitude(known.version, fetched.version) && (!known.publishedAt || fetched.publishedAt !== 0);
    return hasLasted(dispute, response) && (dispute.hasAdvanced || isKnownGlitch) ? 'new_epoch' : 'held';
  }

  /** Reports whether `fetched`, whose version does not order it, can be older than `known`. */
  private mayPrecede(known: Sample, fetched: Sample, response: ResponseTimes): boolean {
    if (known.publishedAt && fetched.publishedAt > known.publishedAt) return false;
    if (known.asOf && fetched.asOf && known.asOf <= response.maxTime && fetched.asOf !== known.asOf) return fetched.asOf < known.asOf;
    return !response.isInOrder && this.seenAt !== 0 && response.generatedAfter < this.generatedBefore;
  }

  private addDispute(contract: Contract, isLower: boolean, { version }: Sample, response: ResponseTimes): Dispute {
    if (this.dispute?.isLower !== isLower) {
      this.dispute = { count: 0, isLower, hasAdvanced: false, isLater: false, isConsistent: false, version, lastVersion: version, startedAt: response.receivedAt };
    }
    const { dispute } = this;
    dispute.isConsistent = dispute.count > 0 && this.areVersionsNear(contract, version, dispute.lastVersion, response.receivedAt - dispute.startedAt);
    dispute.lastVersion = version;
    dispute.count++;
    dispute.isLater = false;
    if (version > dispute.version) dispute.hasAdvanced = true;
    else dispute.version = version;
    return dispute;
  }

  /** Reports whether two versions differ by no more than the feed can grow in `elapsed` milliseconds. */
  private areVersionsNear(contract: Contract, version: bigint, other: bigint, elapsed: number): boolean {
    const [low, high] = version < other ? [version, other] : [other, version];
    const distance = Number(high - low);
    const seconds = (elapsed + contract.maxInterval + GROWTH_SLACK) / 1000;
    if (contract.maxVersionsPerSecond > 0 && distance > contract.maxVersionsPerSecond * seconds) return false;
    if (this.rate > 0) return distance <= JUMP_FACTOR * Math.max(this.rate * seconds, 1);
    return distance <= Math.max(Number(low / MAGNITUDE_FACTOR), JUMP_FACTOR * seconds);
  }

  /** Returns the time in which the version grew from that of `known` to that of `fetched`, or zero if unknown. */
  private getElapsed(known: Sample, fetched: Sample, response: ResponseTimes): number {
    const elapsed = this.seenAt && Math.max(response.receivedAt - this.seenAt, 1);
    return known.publishedAt ? Math.max(elapsed, fetched.publishedAt - known.publishedAt) : elapsed;
  }

  private isJump(contract: Contract, known: Sample, fetched: Sample, response: ResponseTimes): boolean {
    const growth = Number(fetched.version - known.version);
    const elapsed = this.getElapsed(known, fetched, response);
    // A lagging replica can return a version that is already one interval old.
    const seconds = (elapsed + contract.maxInterval + GROWTH_SLACK) / 1000;
    if (elapsed > 0 && contract.maxVersionsPerSecond > 0 && growth > contract.maxVersionsPerSecond * seconds) return true;
    if (elapsed > 0 && this.rate > 0) return growth > JUMP_FACTOR * Math.max(this.rate * seconds, 1);
    return isOfHigherMagnitude(fetched.version, known.version);
  }

  private observeGrowth(contract: Contract, known: Sample | undefined, fetched: Sample, response: ResponseTimes): void {
    if (known && !contract.isUnversioned && this.seenAt !== 0) {
      const rate = (1000 * Number(fetched.version - known.version)) / Math.max(this.getElapsed(known, fetched, response), 1000);
      this.rate = this.isJump(contract, known, fetched, response) ? 0 : Math.max((this.rate * 7) / 8, rate);
    }
    this.seenAt = response.receivedAt;
  }

  /** Reports whether the lower version in `fetched` is one that the feed has recently been through. */
  private couldBeReplica(known: Sample, fetched: Sample): boolean {
    return this.digests.includes(computeDigest(fetched)) || isWithinReplicaLag(known, fetched, this.rate);
  }
}

/** Places `fetched` at or after `known`. Where the provider's version cannot, `fetchTime` does: the earliest wall clock time at which it can have been generated. */
function assignPosition(contract: Contract, known: Sample | undefined, fetched: Sample, verdict: Verdict, fetchTime: bigint): void {
  const { epoch = 0, version = 0n, revision = 0n } = known ?? {};
  const getSuccessor = (previous: bigint): bigint => (fetchTime > previous ? fetchTime : previous + 1n);
  fetched.epoch = verdict === 'new_epoch' ? epoch + 1 : epoch;
  if (verdict === 'same') [fetched.version, fetched.revision] = [version, revision];
  else if (contract.isUnversioned) fetched.version = getSuccessor(version);
  else fetched.revision = verdict === 'amended' ? getSuccessor(revision) : fetchTime;
}
