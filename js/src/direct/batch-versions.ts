import type { Sample } from '../lease/contract.ts';
import type { Reading } from '../sources/feed-definition.ts';

/** How long the version of a feed that is no longer polled is kept. */
export const VERSION_MEMORY_MS = 120_000;
/** core.maxRestoredLag: the most by which a replica whose versions advance is taken to lag behind a stored version. */
export const MAX_RESTORED_LAG_MS = 120_000;

/** The readings of one request, by feed id. */
export type BatchReadings = ReadonlyMap<string, Reading>;

interface KnownVersion {
  version: bigint;
  publishedAt: number;
  /** The feeds that were accepted from the last response in which `version` was. */
  batchIds: ReadonlySet<string>;
  /** When `version` was first accepted, and when last. */
  changedAt: number;
  acceptedAt: number;
  /** The last response from which the previous, lower version was accepted. */
  preceding: Acceptance | undefined;
  /** Unset if no poll has returned `version`, which may then have been replaced long ago. */
  isPolled: boolean;
  /** When `version` was stored, unless a poll has returned it or that is unknown. */
  storedAt?: number | undefined;
  /** When a response last had an older version, unless one has been accepted since. */
  olderAt?: number;
}

type Acceptance = Pick<KnownVersion, 'acceptedAt' | 'batchIds'>;

/** batch.Table.ObserveVersions: compares the items of a batch with the known versions of one provider's feeds. */
export class BatchVersions {
  private readonly known = new Map<string, KnownVersion>();
  /** Each batch is compared once, before any of its items is accepted. */
  private readonly verdicts = new WeakMap<BatchReadings, boolean>();
  private readonly idsByBatch = new WeakMap<BatchReadings, Set<string>>();
  /** The feeds whose versions came from storage or from the mesh. They count as one response. */
  private readonly shownIds = new Set<string>();

  /** Takes in a shown version, unless a poll has returned it. */
  addShown(id: string, { version, publishedAt = 0 }: { version: bigint; publishedAt?: number | undefined }, now: number, storedAt?: number): void {
    if (version <= (this.known.get(id)?.version ?? -1n)) return;
    this.known.set(id, { version, publishedAt, batchIds: this.shownIds.add(id), changedAt: now, acceptedAt: now, preceding: undefined, isPolled: false, storedAt });
  }

  setKnown(id: string, { version, publishedAt }: Sample, acceptedAt: number, batch: BatchReadings = new Map()): void {
    const batchIds = (this.idsByBatch.get(batch) ?? new Set<string>()).add(id);
    this.idsByBatch.set(batch, batchIds);
    const last = this.known.get(id);
    const lower = last?.isPolled && last.version < version ? { acceptedAt: last.acceptedAt, batchIds: last.batchIds } : undefined;
    const { changedAt, preceding } = last?.version === version ? last : { changedAt: acceptedAt, preceding: lower };
    this.known.set(id, { version, publishedAt, batchIds, changedAt, acceptedAt, preceding, isPolled: true });
  }

  /** Reports whether `batch` is from a lagging replica: several of its items, and an eighth of them all, are behind their known versions. */
  isOutdated(batch: BatchReadings, now: number): boolean {
    const verdict = this.verdicts.get(batch) ?? this.countOlderItems(batch, now) >= Math.max(2, Math.floor(batch.size / 8));
    this.verdicts.set(batch, verdict);
    return verdict;
  }

  /** Reports whether a recent response had an older version of the feed, and no later one has refuted that. */
  hasOlderVersion(id: string, now: number): boolean {
    return now - (this.known.get(id)?.olderAt ?? -Infinity) <= VERSION_MEMORY_MS;
  }

  private countOlderItems(batch: BatchReadings, now: number): number {
    // A replica that is ahead in one item is behind no response that had that item. An item that is older than it was there has gone back.
    const aheadIds = [...this.known].filter(([id, { version, isPolled }]) => isPolled && (batch.get(id)?.version ?? 0n) > version).map(([id]) => id);
    // Likewise, a replica that has an item's known version is behind no response that had the previous one.
    const earlierResponses = [...this.known].flatMap(([id, { version, preceding }]) => (preceding && batch.get(id)?.version === version ? [preceding] : []));
    let olderCount = 0;
    for (const [id, known] of this.known) {
      const { version, publishedAt = 0 } = batch.get(id) ?? {};
      // An item that has left the batch while it was older still refutes the items that it was polled with.
      const wasOlder = this.hasOlderVersion(id, now) && [...known.batchIds].some((otherId) => batch.has(otherId));
      const isOlder = version === undefined ? wasOlder : version < known.version && publishedAt <= known.publishedAt;
      if (isOlder && version !== undefined) known.olderAt = now;
      const hasKnownVersion = ({ acceptedAt, batchIds }: Acceptance): boolean => batchIds.has(id) && known.changedAt <= acceptedAt;
      const hasGoneBack = (): boolean => aheadIds.some((aheadId) => known.batchIds.has(aheadId)) || earlierResponses.some(hasKnownVersion);
      // No poll orders a stored version among the responses, and a replica that has yet to reach it advances too.
      if (isOlder && (now - (known.storedAt ?? -Infinity) < MAX_RESTORED_LAG_MS || !hasGoneBack())) olderCount++;
      else if (isOlder || now - known.acceptedAt > VERSION_MEMORY_MS) this.remove(id);
    }
    return olderCount;
  }

  private remove(id: string): void {
    this.known.delete(id);
    this.shownIds.delete(id);
  }
}
