import { areBytesEqual } from './bytes.ts';
import { FRESHNESS_BOUND_MS } from './direct/fetch-reading.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';
import type { MeshEvent } from './types.ts';
import type { Entry } from './value-store.ts';

const MAX_REMEMBERED_ENTRY_COUNT = 8;

/** Compares each changed result of a feed's polling with what the mesh delivers for it. */
export class ShadowComparator {
  private readonly meshEntries: Entry[] = [];
  private readonly pending = new Map<Entry, ReturnType<typeof setTimeout>>();
  private lastPolled: Entry | undefined;
  private readonly feed: FeedDefinition;
  private readonly isMeshLive: () => boolean;
  private readonly emit: (event: MeshEvent) => void;

  constructor(feed: FeedDefinition, isMeshLive: () => boolean, emit: (event: MeshEvent) => void) {
    this.feed = feed;
    this.isMeshLive = isMeshLive;
    this.emit = emit;
  }

  addMeshEntry(entry: Entry): void {
    if (this.meshEntries.push(entry) > MAX_REMEMBERED_ENTRY_COUNT) this.meshEntries.shift();
    for (const polled of this.pending.keys()) if (this.isEqual(entry, polled)) this.report(polled, 'match');
  }

  addPolledEntry(polled: Entry): void {
    if (this.lastPolled && this.isEqual(this.lastPolled, polled)) return;
    this.lastPolled = polled;
    if (this.meshEntries.some((entry) => this.isEqual(entry, polled))) return this.report(polled, 'match');
    const { timing } = this.feed.options;
    const timeoutMs = FRESHNESS_BOUND_MS + (timing?.mode === 'sampled' ? timing.periodMs : 0);
    this.pending.set(polled, setTimeout(() => this.handleTimeout(polled), timeoutMs));
  }

  stop(): void {
    this.pending.forEach((timer) => clearTimeout(timer));
  }

  private isEqual(a: Entry, b: Entry): boolean {
    return (!this.feed.isVersioned || a.version === b.version) && areBytesEqual(a.content, b.content);
  }

  private handleTimeout(polled: Entry): void {
    if (!this.feed.isVersioned) return this.report(polled, this.isMeshLive() ? 'mismatch' : 'mesh_missed');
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
