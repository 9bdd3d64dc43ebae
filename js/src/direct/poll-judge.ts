import { Contradiction } from '../contradiction.ts';
import { Deadline } from '../deadline.ts';
import type { StoredEntry } from '../entry.ts';
import { withTimeout } from '../errors.ts';
import { getMaxInterval, type Contract, type Sample } from '../lease/contract.ts';
import { Evidence, FRESHNESS_BOUND_MS, LAG_MEMORY, RESOLUTION } from '../lease/evidence.ts';
import { hasSameContent, isAccepted, isOfHigherMagnitude, WALL_CLOCK_TOLERANCE } from '../lease/history.ts';
import { mayLeadTo, type Subscription } from '../lease/stream.ts';
import { Watch } from '../lease/watch.ts';
import type { ReferenceClock } from '../reference-clock.ts';
import type { RefusedVersions } from '../refused-versions.ts';
import type { FeedDefinition, Reading } from '../sources/feed-definition.ts';
import type { FeedValue } from '../types.ts';
import { STORAGE_TIMEOUT_MS } from '../value-store.ts';
import { BatchVersions, type BatchReadings } from './batch-versions.ts';
import type { PolledResponse } from './fetch-reading.ts';
import { findFirstReceipt, getReceiptLimit, PrivateReceipts, type Receipt } from './first-receipt.ts';

/** Added to the monotonic clock, so that zero means unset and times before the page's start are positive. */
const CLOCK_BASE_MS = 36e9;
/** The wall clock gaining this much on the monotonic clock means that the device slept. */
export const SLEEP_THRESHOLD_MS = 1000;
/** How long a shown version has no lease after the responses have been behind it for FRESHNESS_BOUND_MS. */
const LAG_DOUBT_MS = 60_000;
/** The batches of one provider whose versions are kept. Each new token gives a batch another key. */
const MAX_BATCH_COUNT = 256;

/** How a stream's value has arrived. */
export interface StreamOrigin {
  subscription: Subscription;
  isPushed: boolean;
  lag: number;
  mayBeReplayed: boolean;
  /** `isUsable` is unset if the value was not accepted, or the feed's history has withheld its lease. */
  reportVerdict(isUsable: boolean): void;
}

type JudgedResponse = PolledResponse & { origin?: StreamOrigin };

/** What the polls of all feeds of one provider have shown since the device last slept. */
interface ProviderState {
  /** When each feed last met a lagging replica, by its id. */
  readonly lagSeenAt: Map<string, number>;
  /** By `BatchFormat.key`, in the order of their last use. */
  readonly batches: Map<string, BatchVersions>;
  readonly privateReceipts: PrivateReceipts;
}

/** Returns undefined unless `feed` is batched and has versions. */
function getBatchVersions({ batches }: ProviderState, { format, contract }: FeedDefinition): BatchVersions | undefined {
  if (!format.batch || contract.isUnversioned) return undefined;
  const versions = batches.get(format.batch.key) ?? new BatchVersions();
  batches.delete(format.batch.key);
  const [oldestKey = ''] = batches.set(format.batch.key, versions).keys();
  if (batches.size > MAX_BATCH_COUNT) batches.delete(oldestKey);
  return versions;
}

/** The state of each provider that the page polls. */
export class ProviderStates {
  private readonly states = new Map<string, ProviderState>();
  private wallOffsetMs = Infinity;
  /** The reads of stored values that are in progress, by feed id. */
  private readonly restorations = new Map<string, Promise<void>>();

  /** Registers the read of a batched feed's stored value, for up to STORAGE_TIMEOUT_MS. */
  addRestoration(id: string, restored: Promise<void>): void {
    const restoration = withTimeout('restoring', STORAGE_TIMEOUT_MS, restored).catch(() => undefined);
    this.restorations.set(id, restoration);
    void restoration.then(() => this.restorations.get(id) === restoration && this.restorations.delete(id));
  }

  /** Returns the reads of stored values with which `batch` has yet to be compared. */
  listRestorations(batch: BatchReadings | undefined): Promise<void>[] {
    return [...this.restorations].flatMap(([id, restoration]) => (batch?.has(id) ? [restoration] : []));
  }

  get({ key, options }: FeedDefinition): ProviderState {
    const previousOffsetMs = this.wallOffsetMs;
    this.wallOffsetMs = Date.now() - performance.now();
    if (this.wallOffsetMs - previousOffsetMs > SLEEP_THRESHOLD_MS) this.states.clear();
    const name = `${options.scope} ${options.provider ?? key}`;
    const state = this.states.get(name) ?? { lagSeenAt: new Map(), batches: new Map(), privateReceipts: new PrivateReceipts() };
    this.states.set(name, state);
    return state;
  }
}

export function toSample({ epoch, version, revision, content, publishedAt = 0, asOf = 0 }: StoredEntry): Sample {
  return { epoch, version, revision, content, publishedAt, asOf, nextAt: 0 };
}

function isAtSamePosition(a: Sample | undefined, b: StoredEntry | undefined): boolean {
  return a?.epoch === b?.epoch && a?.version === b?.version && a?.revision === b?.revision;
}

/** record.IsUnordered: reports whether only the times of their requests can show `next` to be later than `previous`. */
function isUnordered(contract: Contract, previous: Sample, next: Sample): boolean {
  const isPublishedLater = previous.publishedAt !== 0 && next.publishedAt > previous.publishedAt;
  return (contract.isUnversioned || next.version === previous.version) && !hasSameContent(previous, next) && !isPublishedLater;
}

/** Gives each polled response of one feed its position and its lease. */
export class PollJudge {
  private provider: ProviderState | undefined;
  private evidence: Evidence | undefined;
  private watch: Watch | undefined;
  private known: Sample | undefined;
  /** Set while `known` is a shown value that no poll has returned. */
  private contradiction: Contradiction | undefined;
  /** A Unix millisecond of this device by which that value had been generated. */
  private shownBy = 0;
  /** When the first and the last response behind that value arrived, until a later one has replaced it. */
  private refusals: { firstAt: number; lastAt: number } | undefined;
  /** The first receipt of the last response's sample. `evidence` lacks it if it was refused or is from storage. */
  private firstReceipt: Receipt | undefined;
  /** Set while `known` has replaced a value from the mesh, as a stuck replica's does by lasting. That value still refutes its batch. */
  private mayBeStuck = false;
  /** Whether the last response's batch was from a lagging replica. */
  private isBatchOutdated = false;
  /** The reading of the last message of a stream, and the subscription that has delivered `known`. */
  private lastReading: Reading | undefined;
  private knownSubscription: Subscription | undefined;
  /** The last arguments of `recordShown`. */
  private noted: { value: FeedValue<unknown>; provider: ProviderState } | undefined;
  private readonly feed: FeedDefinition;
  private readonly providers: ProviderStates;
  private readonly referenceClock: Pick<ReferenceClock, 'getOffsets'>;
  private readonly onDoubt: ((lease: Deadline) => void) | undefined;
  private readonly refusedVersions: RefusedVersions | undefined;

  /** `onDoubt` is called with a lease that is short because a newer version is due. */
  constructor(feed: FeedDefinition, providers: ProviderStates, referenceClock: Pick<ReferenceClock, 'getOffsets'>, onDoubt?: (lease: Deadline) => void, refusedVersions?: RefusedVersions) {
    this.refusedVersions = refusedVersions;
    this.onDoubt = onDoubt;
    this.feed = feed;
    this.providers = providers;
    this.referenceClock = referenceClock;
  }

  /** Reports whether the reference clock shows `providerTime` to be wrong. Without that clock none is. */
  isInFuture(providerTime: number): boolean {
    return providerTime > this.getMaxUtc() + WALL_CLOCK_TOLERANCE;
  }

  /** Returns the reference clock's upper bound on UTC, which is Infinity without a sample. */
  getMaxUtc(): number {
    return performance.now() + (this.referenceClock.getOffsets()?.maxOffset ?? Infinity);
  }

  /** Lets a batch's responses be compared with `value`, which may be from storage or from the mesh. */
  recordShown(value: FeedValue<unknown>): void {
    const { feed } = this;
    const provider = this.providers.get(feed);
    if (this.noted?.value === value && this.noted.provider === provider) return;
    getBatchVersions(provider, feed)?.addShown(feed.id, value, performance.now() + CLOCK_BASE_MS);
    this.noted = { value, provider };
  }

  /** Reports whether the feed is one of the older items that make the responses of its batch outdated. */
  isRefutingBatch(): boolean {
    return this.isBatchOutdated && this.provider !== undefined && getBatchVersions(this.provider, this.feed)?.hasOlderVersion(this.feed.id) === true;
  }

  /**
   * Returns the response as a sample at or after `shown`, or undefined if it must not be shown.
   * `deliveredAt` is the `performance.now()` at which the mesh delivered `shown`, if it did. `storedAt` is the Unix millisecond at which `shown` was stored.
   */
  judge(shown: StoredEntry | undefined, response: JudgedResponse, deliveredAt = -Infinity, storedAt?: number): { sample: Sample; lease: Deadline } | undefined {
    const judged = this.judgeResponse(shown, response, deliveredAt, storedAt);
    if (judged) this.knownSubscription = response.origin?.subscription;
    this.lastReading = response.origin && response.reading;
    response.origin?.reportVerdict(judged !== undefined && this.evidence?.isLeaseWithheld() === false);
    return judged;
  }

  private judgeResponse(shown: StoredEntry | undefined, response: JudgedResponse, deliveredAt: number, storedAt: number | undefined): ReturnType<PollJudge['judge']> {
    const { feed } = this;
    const { contract } = feed;
    const provider = this.providers.get(feed);
    if (!isAtSamePosition(this.known, shown) || provider !== this.provider) {
      this.known = shown && toSample(shown);
      this.contradiction = shown && new Contradiction(contract, this.refusedVersions);
      this.provider = provider;
      this.shownBy = Math.min(storedAt ?? Infinity, response.wallClock);
      this.evidence = this.watch = this.refusals = this.knownSubscription = undefined;
      this.mayBeStuck = false;
    }
    const evidence = (this.evidence ??= new Evidence(contract));
    const watch = (this.watch ??= new Watch(contract));
    const { version = 0n, content, publishedAt = 0, asOf = 0, nextAt = 0, ageMs, ageBoundMs = 0, date = 0 } = response.reading;
    const fetched: Sample = { epoch: 0, version, revision: 0n, content, publishedAt, asOf, nextAt };
    const receivedAt = response.receivedAt + CLOCK_BASE_MS;
    for (const [id, seenAt] of provider.lagSeenAt) if (receivedAt - seenAt >= LAG_MEMORY) provider.lagSeenAt.delete(id);
    const hasLaggingSibling = [...provider.lagSeenAt.keys()].some((id) => id !== feed.id);
    const batchVersions = getBatchVersions(provider, feed);
    const isOutdated = response.batchReadings !== undefined && batchVersions?.isOutdated(response.batchReadings, receivedAt) === true;
    this.isBatchOutdated = isOutdated;
    const { referenceClock } = this;
    const offsets = referenceClock.getOffsets();
    // The estimate errs early if the bounds are over a second apart.
    const referenceOffset = offsets && offsets.minOffset + Math.min(offsets.maxOffset - offsets.minOffset, RESOLUTION) / 2 - CLOCK_BASE_MS;
    const { origin } = response;
    const isRepeated = response.reading === this.lastReading || (origin?.mayBeReplayed === true && mayLeadTo(this.known, version));
    const message = origin && { isPushed: origin.isPushed, lag: origin.lag, isInOrder: origin.subscription === this.knownSubscription, isRepeated };
    const observation = { sentAt: response.sentAt + CLOCK_BASE_MS, receivedAt, age: ageMs, ageBound: ageBoundMs, date, wallClock: response.wallClock, referenceOffset, hasLaggingSibling, isOutdated, message };

    const stored = shown && storedAt !== undefined ? { sample: toSample(shown), receivedAt: receivedAt - (response.wallClock - storedAt) } : undefined;
    // The stored row of such a feed has nothing that identifies its content.
    const needsHash = feed.options.scope === 'private' && contract.isUnversioned && !asOf && getMaxInterval(contract, fetched)[0] !== 0;
    const firstReceipt =
      findFirstReceipt(contract, fetched, [this.firstReceipt, stored]) ?? (needsHash ? provider.privateReceipts.findOrAdd(feed.id, contract, { sample: fetched, receivedAt }) : undefined);
    this.firstReceipt = firstReceipt ?? { sample: fetched, receivedAt };

    let { known } = this;
    // The request may have been answered before the one whose result the mesh has delivered meanwhile.
    if (known && response.sentAt < deliveredAt && isUnordered(contract, known, fetched)) return undefined;
    const isAbandoned = known !== undefined && this.contradiction !== undefined && this.mayPrecede(known, shown?.record !== undefined, fetched, response);
    if (known && isAbandoned) {
      if (message?.isRepeated) return undefined;
      this.refusals = { firstAt: this.refusals?.firstAt ?? receivedAt, lastAt: receivedAt };
      if (!this.contradiction?.add(known, { ...fetched, version: contract.isUnversioned ? known.version : version }, shown?.record !== undefined, this.getMaxUtc())) return undefined;
      known = undefined;
    }
    // Content that was not stored cannot be compared, so it counts as other content unless the version identifies it.
    if (known && (contract.isUnversioned || contract.hasReorgs)) known.content ??= new Uint8Array();
    const verdict = evidence.observe(known, fetched, observation);
    if (evidence.lagSeenAt !== 0) provider.lagSeenAt.set(feed.id, evidence.lagSeenAt);
    if (!isAccepted(verdict)) return undefined;
    if (isAbandoned) fetched.epoch = (shown?.epoch ?? 0) + 1;
    if (verdict !== 'same') this.mayBeStuck = isAbandoned && shown?.record !== undefined && !isOfHigherMagnitude(shown.version, version);
    // The known sample of a version is the one with the latest `asOf`.
    this.known = verdict === 'same' && known && known.asOf > fetched.asOf ? known : fetched;
    // Without content it would equal every later response of its version.
    this.known.content ??= content;
    watch.observe(this.known, receivedAt);
    this.contradiction = undefined;
    if (!this.mayBeStuck) batchVersions?.addPolled(feed.id, fetched, observation.sentAt, isOutdated);
    if (verdict !== 'same') this.refusals = undefined;
    // The evidence lacks the refused responses. A replica that has only just reached the shown version is still as far behind.
    const lagMs = this.refusals && receivedAt - this.refusals.lastAt < LAG_DOUBT_MS ? this.refusals.lastAt - this.refusals.firstAt : 0;
    if (this.refusals && lagMs >= FRESHNESS_BOUND_MS) evidence.recordLastingLag(lagMs, this.refusals.lastAt);
    let leaseAt = Math.min(evidence.leaseAt, (response.currentAt ?? Infinity) + CLOCK_BASE_MS);
    if (evidence.timeBound === undefined) {
      if (lagMs >= FRESHNESS_BOUND_MS) leaseAt = Math.min(leaseAt, observation.sentAt - lagMs);
      if (firstReceipt) leaseAt = Math.min(leaseAt, getReceiptLimit(contract, fetched, firstReceipt.receivedAt));
    }
    const timeBound = evidence.timeBound ?? watch.getHintBound(this.known);
    // The reference clock may arrive or narrow after the response.
    const getLimit = (): number => {
      if (timeBound === undefined) return Infinity;
      const current = referenceClock.getOffsets();
      return watch.convert(timeBound, current && current.maxOffset - CLOCK_BASE_MS) + FRESHNESS_BOUND_MS - CLOCK_BASE_MS;
    };
    const lease = response.sendTime.extend(leaseAt + FRESHNESS_BOUND_MS - observation.sentAt, getLimit);
    if (evidence.isInDoubt) this.onDoubt?.(lease);
    return { sample: fetched, lease };
  }

  /** Reports whether `fetched` seems to be older than a shown value for which there is no history. */
  private mayPrecede(shown: Sample, isRecord: boolean, fetched: Sample, { reading: { ageBoundMs }, wallClock, sentAt, receivedAt }: PolledResponse): boolean {
    const isEarlier = fetched.publishedAt !== 0 && fetched.publishedAt < shown.publishedAt;
    if (!this.feed.contract.isUnversioned && fetched.version !== shown.version) return fetched.version < shown.version || (isEarlier && shown.epoch > 0);
    if (hasSameContent(shown, fetched)) return false;
    // Without the provider's versions, the version is the earliest time at which the content can have been generated. The latest is about RESOLUTION and a round trip after that.
    const generatedAfter = wallClock - (receivedAt - sentAt) - (ageBoundMs ?? 0);
    // A record's version is on the feed's clock, and a polled version can continue one.
    const shownAt = isRecord ? this.shownBy : Math.min(Number(shown.version), this.shownBy);
    return isEarlier || (this.feed.contract.isUnversioned && !fetched.publishedAt && ageBoundMs !== undefined && generatedAfter - RESOLUTION - (receivedAt - sentAt) < shownAt);
  }
}
