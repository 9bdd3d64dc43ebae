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
  /** The items that were unsubscribed while they were refused, by feed id. They count until a record confirms or refutes them. */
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
  recordUnsubscription(item: BatchItem): void {
    if (this.refused.has(item)) this.unsubscribed.set(item.feed.id, { feed: item.feed, lastPolled: item.lastPolled });
  }

  /** Takes in that a record of `item` with `version` has replaced one with a lower version. */
  recordAdvance(item: BatchItem, version: bigint): void {
    // A replica that lags advances too. It is behind no poll whose version of `item` it has passed.
    const passedAt = item.lastPolled && version > item.lastPolled.version ? item.lastPolled.storedAt + SAME_RESPONSE_TOLERANCE_MS : 0;
    const isRefuted = (other: ItemFeed): boolean => other.feed.id !== item.feed.id && areSiblings(other, item) && (other.lastPolled?.storedAt ?? 0) <= passedAt;
    const siblings = [...this.refused].filter(isRefuted);
    for (const sibling of siblings) {
      this.refused.delete(sibling);
      this.refuted.add(sibling);
    }
    const previousCount = this.unsubscribed.size;
    for (const [id, other] of this.unsubscribed) if (isRefuted(other)) this.unsubscribed.delete(id);
    if (siblings.length > 0 || this.unsubscribed.size < previousCount) this.updateSiblings(item);
  }

  /** Reports whether another item of the batch of `item` is refused. */
  isOutdated(item: BatchItem): boolean {
    return this.items.has(item) && [...this.refused, ...this.unsubscribed.values()].some((other) => other !== item && areSiblings(other, item));
  }

  private updateSiblings(item: ItemFeed): void {
    queueMicrotask(() => {
      for (const other of [...this.items]) if (areSiblings(other, item)) other.update();
    });
  }
}
