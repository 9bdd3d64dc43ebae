import { MAX_RESTORED_LAG_MS, VERSION_MEMORY_MS } from './direct/batch-versions.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';

/** The items of one response are stored within this time. */
const SAME_RESPONSE_TOLERANCE_MS = 250;

/** A version that a poll has returned, and the Unix millisecond at which it was stored. */
export interface PolledVersion {
  version: bigint;
  storedAt: number;
}

/** A subscribed feed. */
export interface BatchItem {
  readonly feed: FeedDefinition<unknown>;
  readonly lastPolled: PolledVersion | undefined;
  update(): void;
}

type ItemFeed = Pick<BatchItem, 'feed' | 'lastPolled'>;

function areSiblings({ feed: a }: ItemFeed, { feed: b }: ItemFeed): boolean {
  return a.format.batch?.key === b.format.batch?.key;
}

/** core.isRefutedByRestoredItems for polled values, which the core does not know: the items whose live records precede them refute their batch. */
export class RefusedItems {
  private readonly items = new Set<BatchItem>();
  private readonly refused = new Set<BatchItem>();
  /** The refused items after which a sibling has advanced, so that the provider is not stuck. */
  private readonly refuted = new WeakSet<BatchItem>();
  /** The items that were unsubscribed while they were refused, by feed id. They count for VERSION_MEMORY_MS. */
  private readonly unsubscribed = new Map<string, ItemFeed>();

  /** Sets whether the page refuses the live record of `item` as older than its value, and whether that value has a lease. */
  set(item: BatchItem, isRefused: boolean, isConfirmed = false): void {
    this.items.add(item);
    if ((isRefused || isConfirmed) && this.unsubscribed.delete(item.feed.id)) this.updateSiblings(item);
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

  /** Precedes the `remove` that ends the subscription of `item`. */
  noteUnsubscription(item: BatchItem): void {
    if (!this.refused.has(item)) return;
    const retained = { feed: item.feed, lastPolled: item.lastPolled };
    const { id } = retained.feed;
    this.unsubscribed.set(id, retained);
    setTimeout(() => this.unsubscribed.get(id) === retained && this.unsubscribed.delete(id) && this.updateSiblings(retained), VERSION_MEMORY_MS);
  }

  /** Takes in that a record of `item` with `version` has replaced one with a lower version. */
  noteAdvance(item: BatchItem, version: bigint): void {
    // A replica that lags advances too. It is behind no poll whose version of `item` it has passed.
    const passedAt = item.lastPolled && version > item.lastPolled.version ? item.lastPolled.storedAt + SAME_RESPONSE_TOLERANCE_MS : 0;
    const isRefuted = (other: ItemFeed): boolean => {
      const storedAt = other.lastPolled?.storedAt ?? 0;
      return other.feed.id !== item.feed.id && areSiblings(other, item) && (storedAt <= passedAt || Date.now() - storedAt >= MAX_RESTORED_LAG_MS);
    };
    const siblings = [...this.refused].filter(isRefuted);
    for (const sibling of siblings) {
      this.refused.delete(sibling);
      this.refuted.add(sibling);
    }
    const previousCount = this.unsubscribed.size;
    for (const [id, other] of this.unsubscribed) if (isRefuted(other)) this.unsubscribed.delete(id);
    if (siblings.length > 0 || this.unsubscribed.size < previousCount) this.updateSiblings(item);
  }

  /** Reports whether several siblings of `item`, and an eighth of them all, are refused. */
  isOutdated(item: BatchItem): boolean {
    if (this.refused.size + this.unsubscribed.size < 2 || !this.items.has(item)) return false;
    const countSiblings = (items: Iterable<ItemFeed>): number => [...items].filter((other) => areSiblings(other, item)).length;
    const unsubscribedCount = countSiblings(this.unsubscribed.values());
    return countSiblings(this.refused) + unsubscribedCount >= Math.max(2, Math.floor((countSiblings(this.items) + unsubscribedCount) / 8));
  }

  private updateSiblings(item: ItemFeed): void {
    queueMicrotask(() => {
      for (const other of [...this.items]) if (areSiblings(other, item)) other.update();
    });
  }
}
