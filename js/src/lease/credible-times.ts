import { hasHint, type Contract, type Sample } from './contract.ts';
import { WALL_CLOCK_TOLERANCE } from './history.ts';
import { getUtc, type Observation } from './observation.ts';
import { RESOLUTION } from './shortfall.ts';

/** How far a publish time may follow an exact `asOf` without shortening leases. Another host's clock may have given it. */
const PUBLISH_TIME_TOLERANCE = 100;
/** The most that a lease can lose to such a clock and still last until the next version is delivered. */
export const MAX_PUBLISH_LEAD = 2500;
/**
 * Without a declared longest interval, no lease rests on a hint that is far beyond the recent ones: by a quarter once
 * ESTABLISHING_HINT_COUNT versions have had one, and by HINT_JUMP_FACTOR times before.
 */
const ESTABLISHING_HINT_COUNT = 2;
const HINT_JUMP_FACTOR = 16;
/** Each version takes off the longest recent hint the part that its own hint is of HINT_MEMORY, and at most one part in HINT_DECAY_DIVISOR. */
const HINT_MEMORY = 3_600_000;
const HINT_DECAY_DIVISOR = 64;
/** Stands for the recent hints of a new feed. */
const INITIAL_HINT_INTERVAL = 12_000;
/** How long a feed without a new version waits for a step of the provider's clock to show in a publish time. */
const MAX_AS_OF_REFUSAL_TIME = 20_000;

function isPublishTimeRefuted({ publishedAt, asOf }: Sample): boolean {
  return asOf !== 0 && publishedAt - asOf > MAX_PUBLISH_LEAD;
}

/** Returns how far the clock of the publish time is ahead of that of `asOf`, or zero if rounding explains it. */
export function getPublishLead({ publishedAt, asOf }: Sample): number {
  return asOf !== 0 && publishedAt - asOf > (asOf % 1000 === 0 ? RESOLUTION : PUBLISH_TIME_TOLERANCE) ? publishedAt - asOf : 0;
}

/** Reports whether the hint is beyond the longest interval after `publishedBefore`, which may be zero. */
function isHintRefuted(contract: Contract, sample: Sample, publishedBefore: number): boolean {
  return hasHint(contract, sample) && contract.maxInterval !== 0 && publishedBefore !== 0 && sample.nextAt - publishedBefore > contract.maxInterval + contract.jitter + RESOLUTION;
}

/** Returns `sample` without the times that its own fields and the contract refute. */
export function dropRefutedTimes(contract: Contract, sample: Sample): Sample {
  // The hint is on the same clock. The publish time of a proxy's sample only orders it.
  if (contract.hasSampleVersions || isPublishTimeRefuted(sample)) return { ...sample, publishedAt: 0, nextAt: 0 };
  return isHintRefuted(contract, sample, sample.publishedAt || sample.asOf) ? { ...sample, nextAt: 0 } : sample;
}

/** Returns `sample`, which has no `asOf`, with the earliest UTC at which it can have appeared as its publish time. */
export function addPublishDelay({ publishDelay }: Contract, sample: Sample): Sample {
  return { ...sample, publishedAt: sample.publishedAt && sample.publishedAt + publishDelay };
}

/** Reports whether `fetched.asOf` has jumped ahead of UTC, with which its own publish time agrees. `known` was current at `checkedAt`. */
export function isAsOfRefuted(known: Sample, { publishedAt, asOf }: Sample, checkedAt: number, { receivedAt, referenceOffset }: Observation): boolean {
  if (referenceOffset === undefined || !publishedAt || receivedAt - checkedAt >= MAX_AS_OF_REFUSAL_TIME) return false;
  const utc = receivedAt + referenceOffset;
  return publishedAt <= utc && asOf > Math.max(utc, known.asOf + receivedAt - checkedAt) + 2 * RESOLUTION;
}

/** lease.credibility: what earlier responses and UTC say of the times in the known sample. */
export class Credibility {
  /** The last publish time that its own response refuted. It stays refuted when `asOf` has passed it. */
  private refutedPublishedAt = 0;
  /** Set if only its predecessor was, or may have been: a wrong time that is first seen after it has passed looks right. */
  private isRefutationInherited = false;
  /** Replaces a later hint. It is zero if no part of the hint counts. */
  private maxNextAt = Infinity;
  /** The recent peak of the time from a version to its hint, or zero. */
  private longestHint = 0;
  /** The number of versions that have shown it. */
  private hintCount = 0;

  private getCredibleSample(contract: Contract, sample: Sample): Sample {
    const known = dropRefutedTimes(contract, sample);
    if (this.isRefuted(known)) return { ...known, publishedAt: 0, nextAt: 0 };
    return { ...known, nextAt: Math.min(known.nextAt, this.maxNextAt) };
  }

  /** Moves on from `known`, which existed at `publishedBefore` or is new if that is zero, and was current at `confirmedAt`, to `fetched`. Returns both with their credible times. */
  reviewTimes(contract: Contract, known: Sample | undefined, fetched: Sample, publishedBefore: number, confirmedAt: number, observation: Observation): [Sample | undefined, Sample] {
    const isSame = known?.version === fetched.version;
    const credibleKnown = known && this.getCredibleSample(contract, known);
    if (known && !isSame && this.maxNextAt === 0 && contract.maxInterval === 0 && publishedBefore !== 0) this.learnKeptHint(known, fetched, publishedBefore, confirmedAt, observation);
    // A version before a hint that was not relied on is not early.
    if (credibleKnown && this.maxNextAt !== Infinity) credibleKnown.nextAt = 0;
    if (isPublishTimeRefuted(fetched)) {
      [this.refutedPublishedAt, this.isRefutationInherited] = [fetched.publishedAt, false];
    } else if (fetched.publishedAt !== this.refutedPublishedAt) {
      this.isRefutationInherited =
        (!known && getPublishLead(fetched) > 0) || (this.refutedPublishedAt !== 0 && fetched.publishedAt > this.refutedPublishedAt && !this.isRefutationInherited);
      this.refutedPublishedAt = this.isRefutationInherited ? fetched.publishedAt : 0;
    }
    this.maxNextAt = Infinity;
    const credible = this.getCredibleSample(contract, fetched);
    if (hasHint(contract, credible)) {
      const localAge = isSame && publishedBefore !== 0 ? observation.receivedAt - publishedBefore : 0;
      this.reviewHint(contract, credible, credible.publishedAt && credible.asOf ? credible.asOf - credible.publishedAt : localAge, !isSame, observation);
    }
    if (contract.isDelayed && contract.timing === 'declared' && !fetched.asOf) {
      // Its publish time is that of a slot long past.
      return [credibleKnown && { ...credibleKnown, publishedAt: 0 }, { ...credible, publishedAt: 0 }];
    }
    return [credibleKnown, this.getCredibleSample(contract, credible)];
  }

  /** Keeps the publish time of a response that was held back from counting once it has passed, if its own `asOf` refutes it. */
  recordHeldTimes(fetched: Sample): void {
    if (isPublishTimeRefuted(fetched)) [this.refutedPublishedAt, this.isRefutationInherited] = [this.refutedPublishedAt || fetched.publishedAt, false];
  }

  /** Reports whether the publish time of `known`, the last accepted sample, has been refuted. */
  isRefuted({ publishedAt }: Sample): boolean {
    return publishedAt !== 0 && publishedAt === this.refutedPublishedAt;
  }

  /** Adds the unproven hint of `known` to the recent ones, if its successor `fetched` did not come before it. */
  private learnKeptHint(known: Sample, fetched: Sample, publishedBefore: number, confirmedAt: number, observation: Observation): void {
    const { receivedAt, date } = observation;
    if ((fetched.publishedAt || fetched.asOf || date || getUtc(observation)) < known.nextAt - RESOLUTION) return;
    // Unless a response has shown that `known` outlasted the recent hints, its successors may have come during an outage.
    if (fetched.version !== known.version + 1n && confirmedAt - publishedBefore < this.longestHint - RESOLUTION / 2) return;
    this.longestHint = Math.max(this.longestHint, known.publishedAt ? known.nextAt - known.publishedAt : receivedAt - publishedBefore);
  }

  /** Limits the hint of `fetched`, a version that has lasted for `age`. */
  private reviewHint(contract: Contract, fetched: Sample, age: number, isNew: boolean, observation: Observation): void {
    const providerStart = fetched.publishedAt || fetched.asOf || observation.date;
    const start = providerStart || getUtc(observation);
    const interval = fetched.nextAt - start;
    const usual = this.longestHint || Math.max(INITIAL_HINT_INTERVAL, contract.minInterval);
    const isEstablished = this.hintCount >= ESTABLISHING_HINT_COUNT;
    if (contract.maxInterval !== 0) {
      if (isHintRefuted(contract, fetched, providerStart || start + WALL_CLOCK_TOLERANCE)) this.maxNextAt = 0;
    } else if (interval <= (isEstablished ? (Math.max(usual, age) * 5) / 4 + RESOLUTION : HINT_JUMP_FACTOR * Math.max(usual, age))) {
      if (isNew) [this.longestHint, this.hintCount] = [this.longestHint * (1 - Math.min(Math.max(interval, 1) / HINT_MEMORY, 1 / HINT_DECAY_DIVISOR)), this.hintCount + 1];
      this.longestHint = Math.max(this.longestHint, fetched.publishedAt ? interval : interval + age, RESOLUTION);
    } else if (isEstablished || age < (this.longestHint ? 2 * usual : usual - RESOLUTION / 2)) {
      this.maxNextAt = 0;
    } else {
      // Each request that finds the version still current earns the hint more credit.
      this.maxNextAt = start + HINT_JUMP_FACTOR * age;
    }
  }
}
