import { isBefore, type StoredEntry } from './entry.ts';

/** Above the number of feeds that a peer can watch at once. */
export const MAX_PAGE_FLOOR_COUNT = 10_000;

/**
 * The last position that this page has shown of each feed. It outlasts the feed's subscription, so the page keeps its order while site data is blocked or cleared.
 * A feed whose position has been evicted continues above every epoch that it can have had.
 */
export class PageFloors {
  /** The least recently shown is first. */
  private readonly floors = new Map<string, { position: StoredEntry; epochOffset: number }>();
  /** Above the sum of epoch and offset of each evicted floor. */
  private nextEpochOffset = 0;

  getPosition(key: string): StoredEntry | undefined {
    const floor = this.floors.get(key);
    return floor && { ...floor.position };
  }

  /** Returns what the page adds to the epochs of the feed with `key`. */
  getEpochOffset(key: string): number {
    return this.floors.get(key)?.epochOffset ?? this.nextEpochOffset;
  }

  /** Keeps `position`, which has no content, unless the feed has a later one. */
  raise(key: string, position: StoredEntry): void {
    const floor = this.floors.get(key) ?? { position, epochOffset: this.nextEpochOffset };
    if (!isBefore(position, floor.position)) floor.position = position;
    this.floors.delete(key);
    this.floors.set(key, floor);
    for (const [oldestKey, oldest] of this.floors) {
      if (this.floors.size <= MAX_PAGE_FLOOR_COUNT) break;
      this.floors.delete(oldestKey);
      this.nextEpochOffset = Math.max(this.nextEpochOffset, oldest.epochOffset + oldest.position.epoch + 1);
    }
  }
}
