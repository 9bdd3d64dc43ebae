import { areBytesEqual } from './bytes.ts';
import type { Entry } from './entry.ts';
import { FRESHNESS_BOUND_MS } from './lease/evidence.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';
import type { MeshEvent } from './types.ts';

const MAX_REMEMBERED_ENTRY_COUNT = 32;

/** Compares each changed result of a feed's polling with what the mesh delivers for it. */
export class ShadowComparator {
  /** The latest entries of the mesh's current epoch, with their times by `performance.now`. */
  private meshEntries: (Entry & { receivedAt: number })[] = [];
  private readonly pending = new Map<Entry, ReturnType<typeof setTimeout> | undefined>();
  private lastPolled: Entry | undefined;
  /** When the content of `lastPolled` first arrived. */
  private changedAt = 0;
  private readonly feed: FeedDefinition;
  private readonly isMeshLive: () => boolean;
  private readonly emit: (event: MeshEvent) => void;

  constructor(feed: FeedDefinition, isMeshLive: () => boolean, emit: (event: MeshEvent) => void) {
    this.feed = feed;
    this.isMeshLive = isMeshLive;
    this.emit = emit;
  }

  addMeshEntry(entry: Entry): void {
    const sameEpoch = this.meshEntries.filter(({ epoch }) => epoch === entry.epoch);
    this.meshEntries = [...sameEpoch, { ...entry, receivedAt: performance.now() }].slice(-MAX_REMEMBERED_ENTRY_COUNT);
    for (const polled of this.pending.keys()) if (this.isEqual(entry, polled)) this.report(polled, 'match');
  }

  /** `sentAt` is the time of the request, by `performance.now`. */
  addPolledEntry(polled: Entry, sentAt: number): void {
    const previous = this.lastPolled;
    if (!previous || !this.isEqual(previous, polled)) {
      // Two tabs that sample a changing value at different times see different values, and both are right.
      if (previous && !this.feed.isVersioned) this.pending.delete(previous);
      this.lastPolled = polled;
      this.changedAt = performance.now();
      if (this.meshEntries.some((entry) => this.isEqual(entry, polled))) return this.report(polled, 'match');
      // The provider still lacks a version that the mesh delivered long before the request.
      const isMeshAhead = this.meshEntries.some(({ version, receivedAt }) => version > polled.version && sentAt - receivedAt > FRESHNESS_BOUND_MS);
      if (isMeshAhead && this.feed.isVersioned) return this.report(polled, 'mismatch');
      this.pending.set(polled, this.feed.isVersioned ? setTimeout(() => this.handleTimeout(polled), this.getTimeoutMs()) : undefined);
    } else if (!this.feed.isVersioned && this.pending.has(previous) && sentAt - this.changedAt > this.getTimeoutMs()) {
      // The provider has kept this content for longer than the mesh may take to show it.
      this.report(previous, this.isMeshLive() ? 'mismatch' : 'mesh_missed');
    }
  }

  stop(): void {
    this.pending.forEach((timer) => clearTimeout(timer));
  }

  private isEqual(a: Entry, b: Entry): boolean {
    return (!this.feed.isVersioned || a.version === b.version) && areBytesEqual(a.content, b.content);
  }

  private getTimeoutMs(): number {
    const { timing, period } = this.feed.contract;
    return FRESHNESS_BOUND_MS + (timing === 'sampled' ? period : 0);
  }

  private handleTimeout(polled: Entry): void {
    // After a reorg or an amendment the provider itself has had two contents for the version.
    const isAmended = this.lastPolled !== polled && this.lastPolled?.version === polled.version;
    if (isAmended) return void this.pending.delete(polled);
    if (this.meshEntries.some(({ version }) => version === polled.version)) return this.report(polled, 'mismatch');
    // A mesh that skipped this version for a newer one was on time, but gave nothing to compare.
    if (this.meshEntries.some(({ version }) => version > polled.version)) this.pending.delete(polled);
    else this.report(polled, 'mesh_missed');
  }

  private report(polled: Entry, result: 'match' | 'mismatch' | 'mesh_missed'): void {
    clearTimeout(this.pending.get(polled));
    this.pending.delete(polled);
    this.emit({ type: 'shadow_compared', key: this.feed.key, parameters: this.feed.parameters, version: polled.version, result });
  }
}
