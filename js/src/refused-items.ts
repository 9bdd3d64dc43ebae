import type { FeedDefinition } from './sources/feed-definition.ts';

/** A subscribed feed. */
export interface BatchItem {
  readonly feed: FeedDefinition<unknown>;
  update(): void;
}

function areSiblings({ feed: a }: BatchItem, { feed: b }: BatchItem): boolean {
  return a.format.batch?.key === b.format.batch?.key;
}

/** core.isRefutedByRestoredItems for polled values, which the core does not know: the items whose live records precede them refute their batch. */
export class RefusedItems {
  private readonly items = new Set<BatchItem>();
  private readonly refused = new Set<BatchItem>();
  /** The refused items after which a sibling has advanced, so that the provider is not stuck. */
  private readonly refuted = new WeakSet<BatchItem>();

  /** Sets whether the page refuses the live record of `item` as older than its value. */
  set(item: BatchItem, isRefused: boolean): void {
    this.items.add(item);
    if (!isRefused) this.refuted.delete(item);
    const isCounted = isRefused && !this.refuted.has(item);
    if (isCounted === this.refused.has(item)) return;
    if (isCounted) this.refused.add(item);
    else this.refused.delete(item);
    this.updateSiblings(item);
  }

  remove(item: BatchItem): void {
    if (!this.items.has(item)) return;
    this.set(item, false);
    this.items.delete(item);
  }

  /** Takes in that a record of `item` has replaced one with a lower version. */
  noteAdvance(item: BatchItem): void {
    const siblings = [...this.refused].filter((other) => other !== item && areSiblings(other, item));
    for (const sibling of siblings) {
      this.refused.delete(sibling);
      this.refuted.add(sibling);
    }
    if (siblings.length > 0) this.updateSiblings(item);
  }

  /** Reports whether several siblings of `item`, and an eighth of them all, are refused. */
  isOutdated(item: BatchItem): boolean {
    if (this.refused.size < 2 || !this.items.has(item)) return false;
    const countSiblings = (items: Set<BatchItem>): number => [...items].filter((other) => areSiblings(other, item)).length;
    return countSiblings(this.refused) >= Math.max(2, Math.floor(countSiblings(this.items) / 8));
  }

  private updateSiblings(item: BatchItem): void {
    queueMicrotask(() => {
      for (const other of [...this.items]) if (areSiblings(other, item)) other.update();
    });
  }
}
