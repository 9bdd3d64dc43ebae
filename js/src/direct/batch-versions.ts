// A response that lacks a known version of one item shows a lagging replica, so unchanged answers confirm no item of that batch.
// That has no time limit. It ends when the version returns, an epoch withdraws it, or a response proves to be later than it.
import type { Reading } from '../sources/feed-definition.ts';

/** How long the version of a feed that is no longer polled is kept, unless a response has been behind it. */
const VERSION_MEMORY_MS = 120_000;

/** The readings of one request, by feed id. */
export type BatchReadings = ReadonlyMap<string, Reading>;

interface Position {
  version: bigint;
  publishedAt?: number | undefined;
}

interface KnownVersion extends Position {
  /** When the provider had `version`: the first request that found it, or else when it was shown. */
  knownAt: number;
  /** The last request that found it and was not outdated. A version from storage or from the mesh has none, and so is no evidence. */
  confirmedAt: number | undefined;
  /** The `confirmedAt` of the previous version. A replica that has `version` is no older. */
  precedingAt: number | undefined;
  updatedAt: number;
  /** `seen` means that a response has had an older version since, and `refuted` that one has then proved to be later than `version`. */
  regression?: 'seen' | 'refuted';
}

/** lease.ObserveBatch: compares responses with the known versions of the feeds that have one `BatchFormat.key`. */
export class BatchVersions {
  private readonly known = new Map<string, KnownVersion>();
  /** Each response is compared once, before any of its items is accepted. */
  private readonly verdicts = new WeakMap<BatchReadings, boolean>();

  /** Takes in a version from storage or from the mesh, unless a poll has returned it. */
  addShown(id: string, { version, publishedAt }: Position, now: number): void {
    if (version > (this.known.get(id)?.version ?? -1n)) this.known.set(id, { version, publishedAt, knownAt: now, confirmedAt: undefined, precedingAt: undefined, updatedAt: now });
  }

  /** Takes in an accepted item of the request from `sentAt`. */
  addPolled(id: string, { version, publishedAt }: Position, sentAt: number, isOutdated: boolean): void {
    const last = this.known.get(id);
    const { knownAt, precedingAt } = last?.version === version ? last : { knownAt: sentAt, precedingAt: last && last.version < version ? last.confirmedAt : undefined };
    this.known.set(id, { version, publishedAt, knownAt, confirmedAt: isOutdated ? last?.confirmedAt : sentAt, precedingAt, updatedAt: sentAt });
  }

  /** Reports whether `batch` may be from a lagging replica. */
  isOutdated(batch: BatchReadings, now: number): boolean {
    const verdict = this.verdicts.get(batch) ?? this.observe(batch, now);
    this.verdicts.set(batch, verdict);
    return verdict;
  }

  /** Reports whether a response has had an older version of the feed, and no later one has refuted that. */
  hasOlderVersion(id: string): boolean {
    return this.known.get(id)?.regression === 'seen';
  }

  private observe(batch: BatchReadings, now: number): boolean {
    const generatedAfter = Math.max(...[...batch].map(([id, { version = 0n }]) => this.getGenerationBound(id, version)));
    const lastPublishedAt = Math.max(...[...batch.values()].map(({ publishedAt = 0 }) => publishedAt));
    let isOutdated = false;
    for (const [id, known] of this.known) {
      const { version, publishedAt = 0 } = batch.get(id) ?? {};
      const isOlder = version !== undefined && version < known.version && publishedAt <= (known.publishedAt ?? 0);
      // This response counts even if another item refutes it, because the two items may be from different replicas.
      if (isOlder && !known.regression) [known.regression, isOutdated] = ['seen', true];
      if (known.regression !== 'seen') {
        if (version === undefined && now - known.updatedAt > VERSION_MEMORY_MS) this.known.delete(id);
      } else if (lastPublishedAt > (known.publishedAt || Infinity) || known.knownAt <= generatedAfter) {
        known.regression = 'refuted';
      } else {
        isOutdated ||= isOlder || version === undefined;
      }
    }
    return isOutdated;
  }

  /** Returns a time at which the provider's state was no later than that of a response with `version` of the feed. */
  private getGenerationBound(id: string, version: bigint): number {
    const known = this.known.get(id);
    if (known?.confirmedAt === undefined || version < known.version) return -Infinity;
    if (version > known.version) return known.confirmedAt;
    // After a regression, the replica that lacked the known version has caught up with it, or another one answers.
    return known.regression ? Math.min(known.knownAt, known.confirmedAt) : (known.precedingAt ?? -Infinity);
  }
}
