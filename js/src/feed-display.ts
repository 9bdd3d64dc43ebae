import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { areBytesEqual } from './bytes.ts';
import { Contradiction } from './contradiction.ts';
import { Deadline } from './deadline.ts';
import type { DirectResult } from './direct/fetch-reading.ts';
import { findFirstReceipt, getReceiptLimit } from './direct/first-receipt.ts';
import { toSample, type PollJudge } from './direct/poll-judge.ts';
import { isBefore, type Entry, type StoredEntry } from './entry.ts';
import { toError } from './errors.ts';
import type { FeedStorage, FloorUser } from './feed-storage.ts';
import { dropRefutedTimes } from './lease/credible-times.ts';
import { mayBeEarlierState } from './lease/earlier-state.ts';
import { FRESHNESS_BOUND_MS } from './lease/evidence.ts';
import { MAX_REPLICA_LAG } from './lease/history.ts';
import type { PolledVersion } from './refused-items.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';
import { hasUnknownUser } from './sources/request-settings.ts';
import type { StartEpoch } from './start-epoch.ts';
import type { FeedValue, Origin } from './types.ts';

/** The most by which the evidence of a record's first lease is taken to follow the record's arrival. */
const FIRST_LEASE_TOLERANCE_MS = 1000;
/** The least time for which a floor holds that may be another user's. It is core.catchUpTimeout. */
const FOREIGN_FLOOR_TIMEOUT_MS = 20_000;

export type Transport = 'direct' | 'mesh';

/** The newest version that one transport has delivered. */
export interface Candidate<T> {
  readonly transport: Transport;
  readonly entry: Entry;
  readonly origin: Origin;
  /** The response of a poll, which gets its position and its lease when it is compared with the shown value. */
  readonly polled?: DirectResult<T>;
  /** The Unix millisecond at which the mesh delivered `entry`. */
  readonly receivedAt?: number;
  /** Until when this version may be shown as live. The transport renews or revokes it. */
  lease: Deadline | undefined;
  isInvalid?: boolean;
}

export function isLive(candidate: Candidate<unknown> | undefined): boolean {
  return candidate?.lease?.hasPassed() === false;
}

/** Returns the Unix millisecond at which the lease of `candidate` shows that its content was still current. */
function getEvidenceTime({ lease }: Candidate<unknown>): number {
  return lease ? Date.now() + lease.getRemainingMs() - FRESHNESS_BOUND_MS : -Infinity;
}

export function buildValue<T>({ epoch, version, content, publishedAt }: Entry, data: T, origin: Origin): FeedValue<T> {
  return { data, content: content.slice(), hash: bytesToHex(sha256(content)), epoch, version, origin, publishedAt };
}

/**
 * Decides which version of a feed is shown. A version is decoded and stored before it is shown, and never
 * precedes, by epoch and version, one that this origin has shown, whichever transport, tab or page load delivered either.
 * Storage may be an old copy, so its entry is only a floor: every `value` is one that a transport has delivered.
 * The `epoch` of an entry counts withdrawals, and that of `value` is the count plus the page's start epoch.
 */
export class FeedDisplay<T> {
  value: FeedValue<T> | undefined;
  /** The stored value, while there is no `value`. */
  cached: FeedValue<T> | undefined;
  /** Resolves when the stored entry has been read. */
  restored: Promise<void>;
  /** The last shown version that is from a poll, of this page or an earlier one. */
  lastPolled: PolledVersion | undefined;
  /** Set if the last poll was refused while there was no `value`, so by the stored entry. */
  isPollBelowFloor = false;
  /** Set if the last poll was refused, also while there is a value. */
  private isPollRefused = false;
  /** The floor: the last entry that this page or an earlier one has shown. */
  private lastEntry: StoredEntry | undefined;
  private floorUser: FloorUser = 'same';
  /** Set while `lastEntry` may be another user's: the time after which it may be taken for that. */
  private floorDeadline: Deadline | undefined;
  /** The Unix millisecond at which `lastEntry`, or an entry that it repeats, was first stored, if that is known. */
  storedAt: number | undefined;
  /** Set if the mesh has delivered `lastEntry` to this page, and it repeats no polled or restored entry. */
  private isNewFromMesh = false;
  /** The candidates whose leases apply to `value`. */
  private confirmations: Partial<Record<Transport, Candidate<T>>> = {};
  private readonly pending = new Map<Transport, Candidate<T>>();
  /** The core's own epoch of its last version that was shown. */
  private coreEpoch = 0;
  /** Counts the live versions of the mesh that seem to precede `lastEntry`. */
  private contradiction: Contradiction | undefined;
  /** The latest time at which the provider may have returned `lastEntry`, unless the current subscription of the core has delivered it. */
  private confirmedBy: Deadline | undefined;
  /** The `performance.now()` at which the mesh delivered `lastEntry`, unless it is from a poll or from storage. */
  private deliveredAt: number | undefined;
  private isProcessing = false;
  private needsProcessing = false;
  private readonly feed: FeedDefinition<T>;
  private readonly storage: FeedStorage;
  private readonly startEpoch: StartEpoch;
  private readonly pollJudge: PollJudge;
  private readonly onChange: () => void;
  private readonly onInvalidContent: (error: Error) => void;

  constructor(feed: FeedDefinition<T>, storage: FeedStorage, startEpoch: StartEpoch, pollJudge: PollJudge, onChange: () => void, onInvalidContent: (error: Error) => void) {
    this.feed = feed;
    this.storage = storage;
    this.startEpoch = startEpoch;
    this.pollJudge = pollJudge;
    this.onChange = onChange;
    this.onInvalidContent = onInvalidContent;
    this.restored = this.restore();
  }

  /** Reads the stored entry again if another page may have shown a later one, and reports whether it does. */
  refreshStoredEntry(): boolean {
    if (!this.storage.mayHaveLaterEntry(this.lastEntry)) return false;
    this.restored = this.restored.then(() => this.restore());
    return true;
  }

  /** Makes the feed catch up as in a new page, because the start epoch has risen. */
  restart(): void {
    if (this.value && this.feed.options.scope === 'public') this.cached = { ...this.value, epoch: 0, origin: 'storage' };
    this.value = undefined;
    this.confirmations = {};
  }

  /** Discards the value of a private feed that names no user, because that may have changed. The feed then catches up as a new subscription does. */
  discardUnknownUsersValue(floorUser: FloorUser): void {
    if (!this.value || !hasUnknownUser(this.feed.options)) return;
    this.value = undefined;
    this.confirmations = {};
    this.floorUser = floorUser;
    this.floorDeadline = Deadline.after(FOREIGN_FLOOR_TIMEOUT_MS);
    this.isPollBelowFloor = this.isPollRefused;
  }

  /** Returns what a new subscription of the core starts from. */
  startCoreOrder(): { restored: Uint8Array | undefined; restoredEpoch: number; restoredAgeMs: number } {
    this.coreEpoch = this.lastEntry?.epoch ?? 0;
    const restoredAgeMs = this.storedAt === undefined ? 0 : Math.max(Date.now() - this.storedAt, 1);
    return { restored: this.lastEntry?.record, restoredEpoch: this.coreEpoch, restoredAgeMs };
  }

  /** Reports whether `candidate` has an older version than a polled value, and was current after that value had been stored. */
  isBehindPoll(candidate: Candidate<T>): boolean {
    const { lastEntry: last, storedAt = Infinity } = this;
    const { version, publishedAt = 0 } = candidate.entry;
    if (!last?.content || last.record || version >= last.version || publishedAt > (last.publishedAt ?? 0)) return false;
    return getEvidenceTime(candidate) > storedAt;
  }

  /** Returns the time for which `value` stays live; zero or less if it is stale. */
  getRemainingLeaseMs(): number {
    const { direct, mesh } = this.confirmations;
    return Math.max(direct?.lease?.getRemainingMs() ?? 0, Math.min(mesh?.lease?.getRemainingMs() ?? 0, this.getMaxMeshLeaseMs()));
  }

  /** Replaces the transport's earlier candidate, if that is not shown yet. */
  offer(candidate: Candidate<T>): void {
    this.pending.set(candidate.transport, candidate);
    this.reconsider();
  }

  withdraw(transport: Transport): void {
    this.pending.delete(transport);
  }

  revokeLeases(): void {
    for (const candidate of [...Object.values(this.confirmations), ...this.pending.values()]) candidate.lease = undefined;
  }

  /** Processes the pending candidates, whose order can depend on leases. */
  reconsider(): void {
    this.discardRefutedValue();
    this.needsProcessing = this.pending.size > 0;
    if (this.needsProcessing && !this.isProcessing) void this.processCandidates();
  }

  /** Returns the time until a version that the mesh has only confirmed is overdue. The core does not know when a poll returned it. */
  private getMaxMeshLeaseMs(): number {
    const { lastEntry: last, storedAt, feed } = this;
    if (!last || last.asOf || storedAt === undefined || this.isNewFromMesh) return Infinity;
    // The page knows neither a record's hint nor the later publish times of the same content, which reach it only as leases.
    if (last.publishedAt && ((!feed.isVersioned && this.mayBeRepublished(last.publishedAt)) || (feed.contract.timing === 'hint' && !last.nextAt))) return Infinity;
    const sample = dropRefutedTimes(feed.contract, { ...toSample(last), nextAt: last.nextAt ?? 0 });
    return getReceiptLimit(feed.contract, sample, storedAt) + FRESHNESS_BOUND_MS - Date.now();
  }

  /** Reports whether the mesh's confirmation has a later time than `publishedAt`, or a lease that outlasts the first one of its record. */
  private mayBeRepublished(publishedAt: number): boolean {
    const { mesh } = this.confirmations;
    return mesh?.entry.publishedAt !== publishedAt || getEvidenceTime(mesh) > (mesh.receivedAt ?? -Infinity) + FIRST_LEASE_TOLERANCE_MS;
  }

  /** Returns `storedAt` if `entry` is the polled or restored entry again, which a private feed or a new round of the mesh stores anew, or a further sample of its content. */
  private findFirstStoredAt(entry: Entry): number | undefined {
    const { lastEntry: last, storedAt } = this;
    if (last?.epoch !== entry.epoch || storedAt === undefined || (this.isNewFromMesh && !this.feed.contract.hasSampleVersions)) return undefined;
    return findFirstReceipt(this.feed.contract, toSample(entry), [{ sample: toSample(last), receivedAt: storedAt }])?.receivedAt;
  }

  private async restore(): Promise<void> {
    const row: (StoredEntry & { storedAt?: number }) | undefined = await this.storage.restore();
    if (this.lastEntry && !(row && isBefore(this.lastEntry, row))) return;
    this.value = this.cached = this.contradiction = this.deliveredAt = undefined;
    this.confirmations = {};
    this.isNewFromMesh = false;
    this.lastEntry = row;
    this.floorUser = row ? this.storage.classifyUser(row) : 'same';
    this.floorDeadline = this.floorUser !== 'same' ? Deadline.after(FOREIGN_FLOOR_TIMEOUT_MS) : undefined;
    this.storedAt = row?.storedAt;
    if (row?.storedAt !== undefined && !row.record) this.lastPolled = { version: row.version, storedAt: row.storedAt };
    this.confirmedBy = Deadline.after(0);
    const content = this.lastEntry?.content;
    if (!this.lastEntry || !content) return;
    try {
      this.cached = buildValue({ ...this.lastEntry, epoch: 0, content }, await this.feed.decode(content), 'storage');
    } catch {
      return; // An earlier release of the application accepted it. Its version still holds.
    }
    this.onChange();
  }

  private async processCandidates(): Promise<void> {
    this.isProcessing = true;
    while (this.needsProcessing) {
      await this.startEpoch.choose();
      await this.restored;
      this.needsProcessing = false;
      for (const candidate of [...this.pending.values()]) {
        const entry = candidate.polled ? this.orderPoll(candidate, candidate.polled) : this.orderRecord(candidate);
        // A poll is judged once. A record waits, because its lease can change its order.
        if (!entry && !candidate.polled) continue;
        if (entry) await this.show(candidate, entry);
        if (this.pending.get(candidate.transport) === candidate) this.pending.delete(candidate.transport);
        this.onChange();
      }
    }
    this.isProcessing = false;
  }

  /** Sets the candidate's lease and returns its entry at or after the last one, or undefined if it must not be shown. */
  private orderPoll(candidate: Candidate<T>, polled: DirectResult<T>): Entry | undefined {
    const foreign = this.isFloorOfOtherUser(candidate.entry) ? this.lastEntry : undefined;
    const judged = this.pollJudge.judge(foreign ? undefined : this.lastEntry, polled, this.deliveredAt, this.storedAt);
    this.isPollBelowFloor = !judged && !this.value && this.lastEntry !== undefined;
    this.isPollRefused = !judged;
    this.discardRefutedValue();
    if (!judged) return undefined;
    const { epoch, version, revision } = judged.sample;
    candidate.lease = judged.lease;
    const entry = { ...candidate.entry, epoch: foreign?.epoch ?? epoch, version, revision };
    return foreign && isBefore(entry, foreign) ? { ...entry, epoch: entry.epoch + 1 } : entry;
  }

  /** A single response of a lagging replica ends no lease, and so discards nothing. */
  private discardRefutedValue(): void {
    if (this.isPollRefused && this.getRemainingLeaseMs() <= 0) this.discardUnknownUsersValue('unknown');
  }

  /** Reports whether `lastEntry` may be another user's, and no lagging replica explains the polled `entry`. */
  private isFloorOfOtherUser(entry: Entry): boolean {
    const { lastEntry: last, floorDeadline, storedAt } = this;
    if (!last || !floorDeadline?.hasPassed()) return false;
    const ageMs = Math.max(Date.now() - (storedAt ?? Infinity), FOREIGN_FLOOR_TIMEOUT_MS - floorDeadline.getRemainingMs());
    const maxUtc = this.pollJudge.getMaxUtc();
    const isExplained = (lagMs: number): boolean => mayBeEarlierState(this.feed.contract, toSample(last), toSample(entry), lagMs, maxUtc < Infinity ? maxUtc : Date.now());
    // With no sign of another user, a version just below the floor is a stuck replica's at any age.
    return this.floorUser === 'other' ? !isExplained(ageMs) : this.isPollBelowFloor && ageMs >= MAX_REPLICA_LAG && !isExplained(0);
  }

  /** Returns the entry of a record at or after the last one, or undefined if it may be older. The core knows no value that was polled. */
  private orderRecord(candidate: Candidate<T>): Entry | undefined {
    const { entry } = candidate;
    const { lastEntry: last, feed } = this;
    if (!last) return entry;
    const isOrderedByCore = last.record !== undefined;
    const isPreferred = isLive(candidate) && this.getRemainingLeaseMs() <= 0;
    if ((!feed.isVersioned || entry.version === last.version) && !isOrderedByCore && this.isFromLaggingReplica(candidate, last)) return undefined;
    if (entry.version > last.version && !isOrderedByCore && this.mayBeWithdrawn(candidate, last)) return undefined;
    // The core also counts the epochs of records that the page has refused.
    if (entry.version > last.version && this.isVersionReliable(candidate, last)) return entry.epoch === last.epoch ? entry : { ...entry, epoch: last.epoch };
    if (entry.version < last.version && feed.isVersioned) {
      this.contradiction ??= new Contradiction(feed.contract, this.storage.refusedVersions);
      const isAbandoned = (isOrderedByCore && entry.epoch > this.coreEpoch) || (isPreferred && !this.mayBeReplay(entry, last) && this.contradiction.add(toSample(last), toSample(entry), isOrderedByCore, this.pollJudge.getMaxUtc()));
      return isAbandoned ? { ...entry, epoch: Math.max(entry.epoch, last.epoch + 1) } : undefined;
    }
    const asLast = { ...entry, epoch: last.epoch, version: last.version, revision: last.revision };
    if (areBytesEqual(last.content, entry.content)) return asLast;

    // This is a reorg, or a time stamp from a slower clock, so the numbers do not order the two contents.
    const isSuccessor = entry.epoch > this.coreEpoch || (entry.version === last.version && entry.revision > last.revision);
    const isLater = !this.confirmedBy || (isOrderedByCore && isSuccessor) || (isPreferred && getEvidenceTime(candidate) >= this.getConfirmationTime());
    if (!isLater) return undefined;
    if (!feed.isVersioned) return { ...asLast, version: last.version + 1n };
    return { ...asLast, revision: entry.revision > last.revision ? entry.revision : last.revision + 1n };
  }

  /** For a record whose version does not order it, reports whether the provider's times put it before `last`. A reorg can lower the publish time. */
  private isFromLaggingReplica(candidate: Candidate<T>, last: StoredEntry): boolean {
    const { entry, receivedAt = Infinity } = candidate;
    const name = !this.feed.isVersioned && entry.publishedAt && last.publishedAt && entry.publishedAt !== last.publishedAt ? 'publishedAt' : 'asOf';
    const lastTime = last[name] ?? 0;
    // Later responses with the same content advance `asOf`, but reach the page only as leases.
    const renewedMs = name === 'asOf' ? Math.max(Math.min(getEvidenceTime(candidate), Date.now()) - receivedAt - FRESHNESS_BOUND_MS, 0) : 0;
    return (entry[name] || Infinity) + renewedMs < lastTime && !this.pollJudge.isInFuture(lastTime) && !(last.content && areBytesEqual(last.content, entry.content));
  }

  /** Reports whether a higher version can be from a numbering that the provider had left when it returned `last`. */
  private mayBeWithdrawn(candidate: Candidate<T>, { epoch, publishedAt: lastTime = 0 }: StoredEntry): boolean {
    const { publishedAt = 0 } = candidate.entry;
    const hasTimes = publishedAt !== 0 && lastTime !== 0 && !this.pollJudge.isInFuture(lastTime);
    const isSuspect = hasTimes ? publishedAt < lastTime : epoch > 0 && this.feed.isVersioned;
    return isSuspect && getEvidenceTime(candidate) < this.getConfirmationTime();
  }

  /** Any relay can repeat what the provider has signed, so only a signed time shows that a lower version is the later one. */
  private mayBeReplay({ publishedAt = 0 }: Entry, { publishedAt: lastTime = 0 }: StoredEntry): boolean {
    const { trust, proxy } = this.feed.options;
    return (proxy !== undefined || (typeof trust === 'object' && 'publicKey' in trust)) && publishedAt <= lastTime && !this.pollJudge.isInFuture(lastTime);
  }

  /** Without the provider's versions, a version is a time on the feed's clock, which can be wrong by any amount, and does not order a record after a poll of this browser. */
  private isVersionReliable(candidate: Candidate<T>, last: StoredEntry): boolean {
    if (this.feed.isVersioned || last.record) return true;
    const isLaterByProvider = (['publishedAt', 'asOf'] as const).some((name) => (candidate.entry[name] ?? 0) > (last[name] || Infinity));
    return isLaterByProvider || getEvidenceTime(candidate) >= Math.min(Number(last.version), this.getConfirmationTime());
  }

  private getConfirmationTime(): number {
    return Date.now() + (this.confirmedBy?.getRemainingMs() ?? 0);
  }

  private async show(candidate: Candidate<T>, entry: Entry): Promise<void> {
    const { lastEntry: last, cached, feed } = this;
    this.contradiction = undefined;
    this.storage.refusedVersions.clear();
    const isStored = (this.value ?? cached) && last?.epoch === entry.epoch && last.version === entry.version && last.revision === entry.revision;
    const coreEpoch = candidate.polled ? this.coreEpoch : candidate.entry.epoch;
    const confirmedBy = candidate.polled?.sendTime;
    if (isStored) {
      this.value ??= cached && { ...cached, epoch: this.startEpoch.getEpoch(this.storage.recordShown(entry)), origin: candidate.origin };
      this.cached = undefined;
      this.confirmedBy = confirmedBy;
      this.coreEpoch = coreEpoch;
      this.confirmations[candidate.transport] = candidate;
      last.record = entry.record ?? last.record;
      if (candidate.polled) last.nextAt = entry.nextAt;
      return;
    }
    let data: T;
    try {
      data = candidate.polled ? candidate.polled.data : await feed.decode(entry.content);
    } catch (error) {
      candidate.isInvalid = true;
      this.onInvalidContent(toError(error));
      return;
    }
    const firstStoredAt = this.findFirstStoredAt(entry);
    await this.storage.save(entry, firstStoredAt);
    // The page may have returned from the back-forward cache meanwhile, and a later entry may have been restored.
    await this.startEpoch.choose();
    if (this.lastEntry !== last) return;
    this.confirmedBy = confirmedBy;
    this.coreEpoch = coreEpoch;
    this.lastEntry = { ...entry };
    this.floorDeadline = undefined;
    this.storedAt = firstStoredAt ?? Date.now();
    if (candidate.polled) this.lastPolled = { version: entry.version, storedAt: this.storedAt };
    this.isNewFromMesh = !candidate.polled && firstStoredAt === undefined;
    this.deliveredAt = candidate.polled ? undefined : performance.now();
    this.value = buildValue({ ...entry, epoch: this.startEpoch.getEpoch(this.storage.recordShown(entry)) }, data, candidate.origin);
    this.cached = undefined;
    this.confirmations = { [candidate.transport]: candidate };
  }
}
