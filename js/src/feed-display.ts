import { areBytesEqual } from './bytes.ts';
import type { Deadline } from './deadline.ts';
import { toError } from './errors.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';
import type { FeedValue, Origin } from './types.ts';
import type { Entry, StoredEntry, ValueStore } from './value-store.ts';

export type Transport = 'direct' | 'mesh';

/** The newest version that one transport has delivered. */
export interface Candidate<T> {
  readonly transport: Transport;
  readonly entry: Entry;
  readonly origin: Origin;
  /** Set if the transport has already decoded the content. */
  readonly decoded?: { data: T };
  /** Set if the Worker has stored `entry`, which saves the main thread almost half of its time per update. */
  readonly isStored?: boolean;
  /** Until when this version may be shown as live. The transport renews or revokes it. */
  lease: Deadline | undefined;
  isInvalid?: boolean;
}

export function isLive(candidate: Candidate<unknown> | undefined): boolean {
  return candidate?.lease?.hasPassed() === false;
}

export function buildValue<T>({ version, content, publishedAt }: Entry, data: T, origin: Origin): FeedValue<T> {
  return { data, content, version, origin, publishedAt };
}

/**
 * Decides which version of a feed is shown. A version is decoded and stored before it is shown, and never
 * precedes one that this origin has shown, whichever transport, tab or page load delivered either.
 */
export class FeedDisplay<T> {
  value: FeedValue<T> | undefined;
  /** Resolves when the stored entry has been read. */
  readonly restored: Promise<void>;
  readonly storageKey: string;
  /** The last entry shown. `value` lacks it if its content is not stored or no longer decodes. */
  private lastEntry: StoredEntry | undefined;
  /** The candidates whose leases apply to `value`. */
  private confirmations: Partial<Record<Transport, Candidate<T>>> = {};
  private readonly pending = new Map<Transport, Candidate<T>>();
  private isProcessing = false;
  private needsProcessing = false;
  private readonly feed: FeedDefinition<T>;
  private readonly store: ValueStore;
  private readonly onChange: () => void;
  private readonly onInvalidContent: (error: Error) => void;

  constructor(feed: FeedDefinition<T>, store: ValueStore, namespace: string, onChange: () => void, onInvalidContent: (error: Error) => void) {
    this.feed = feed;
    this.store = store;
    this.storageKey = JSON.stringify(namespace) + feed.id;
    this.onChange = onChange;
    this.onInvalidContent = onInvalidContent;
    this.restored = this.restore();
  }

  getRecord(): Uint8Array | undefined {
    return this.lastEntry?.record;
  }

  /** Returns the time for which `value` stays live; zero or less if it is stale. */
  getRemainingLeaseMs(): number {
    const { direct, mesh } = this.confirmations;
    return Math.max(direct?.lease?.getRemainingMs() ?? 0, mesh?.lease?.getRemainingMs() ?? 0);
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
    this.needsProcessing = this.pending.size > 0;
    if (this.needsProcessing && !this.isProcessing) void this.processCandidates();
  }

  private async restore(): Promise<void> {
    this.lastEntry = await this.store.read(this.storageKey);
    const content = this.lastEntry?.content;
    if (!this.lastEntry || !content) return;
    try {
      this.value = buildValue({ ...this.lastEntry, content }, await this.feed.decode(content), 'storage');
    } catch {
      return; // An earlier release of the application accepted it. Its version still holds.
    }
    this.onChange();
  }

  private async processCandidates(): Promise<void> {
    this.isProcessing = true;
    await this.restored;
    while (this.needsProcessing) {
      this.needsProcessing = false;
      for (const candidate of [...this.pending.values()]) {
        const entry = this.orderAfterLast(candidate);
        if (!entry) continue;
        await this.show(candidate, entry);
        if (this.pending.get(candidate.transport) === candidate) this.pending.delete(candidate.transport);
        this.onChange();
      }
    }
    this.isProcessing = false;
  }

  /** Returns the candidate's entry with a version and revision not below the last ones, or undefined if it may be older. */
  private orderAfterLast(candidate: Candidate<T>): Entry | undefined {
    const { entry, transport } = candidate;
    const { lastEntry: last, feed } = this;
    if (!last) return entry;
    const isSameContent = areBytesEqual(last.content, entry.content);
    const asLast = { ...entry, version: last.version, revision: last.revision };
    // A poll of a source without versions is stamped with its own time, which counts only if the content changed.
    if (isSameContent && !feed.isVersioned && transport === 'direct') return asLast;
    if (entry.version > last.version) return entry;
    if (entry.version < last.version && feed.isVersioned) return undefined;
    if (isSameContent) return asLast;

    // This is a reorg, or a time stamp from a slower clock, so the numbers do not order the two contents.
    const isOrderedByCore = entry.record !== undefined && last.record !== undefined;
    const isLater = transport === 'direct' || isOrderedByCore || (isLive(candidate) && this.getRemainingLeaseMs() <= 0);
    if (!isLater) return undefined;
    if (!feed.isVersioned) return { ...asLast, version: last.version + 1n };
    return entry.revision > last.revision ? entry : { ...asLast, revision: last.revision + 1n };
  }

  private async show(candidate: Candidate<T>, entry: Entry): Promise<void> {
    const { lastEntry: last, feed } = this;
    const isShown = this.value && last?.version === entry.version && last.revision === entry.revision;
    if (isShown) {
      this.confirmations[candidate.transport] = candidate;
      last.record = entry.record ?? last.record;
      return;
    }
    let data: T;
    try {
      data = candidate.decoded ? candidate.decoded.data : await feed.decode(entry.content);
    } catch (error) {
      candidate.isInvalid = true;
      this.onInvalidContent(toError(error));
      return;
    }
    if (!candidate.isStored || entry !== candidate.entry) {
      await this.store.write(this.storageKey, feed.options.scope === 'public' ? entry : { ...entry, content: undefined });
    }
    this.lastEntry = { ...entry };
    this.value = buildValue(entry, data, candidate.origin);
    this.confirmations = { [candidate.transport]: candidate };
  }
}
