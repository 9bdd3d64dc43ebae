import { FRESHNESS_BOUND_MS } from '../lease/evidence.ts';

interface Refetches {
  /** The observed blocks that no answer has reached, lowest first, each with the `performance.now()` of the first read after it. */
  blocks: { blockNumber: number; readAt: number }[];
  pendingCount: number;
  lastReadAt: number;
}

/**
 * Finds the calls that an application keeps refetching without getting the state of a block that it has observed.
 * Their values are outdated although the feed is live. A call without a pending read does not count, because its value may no longer be shown.
 */
export class RefetchMonitor {
  private readonly refetchesByKey = new Map<string, Refetches>();
  private timer: ReturnType<typeof setTimeout> | undefined;
  private hasOverdueCall = false;
  private readonly onChange: () => void;

  /** `onChange` is called when a result of `isOverdue` may have changed. */
  constructor(onChange: () => void) {
    this.onChange = onChange;
  }

  /** Takes in a read that began after `observedBlockNumber`, which is -1 if there is none. Returns the function that ends it, with the block of its answer. */
  beginRead(key: string, observedBlockNumber: number): (answeredBlockNumber: number | undefined) => void {
    if (observedBlockNumber < 0 && !this.refetchesByKey.has(key)) return () => undefined;
    const now = performance.now();
    const earlier = this.refetchesByKey.get(key);
    const refetches = earlier && !isIdle(earlier) ? earlier : { blocks: [], pendingCount: 0, lastReadAt: now };
    // A higher block has expired or been withdrawn.
    refetches.blocks = refetches.blocks.filter(({ blockNumber }) => blockNumber <= observedBlockNumber);
    if (observedBlockNumber > (refetches.blocks.at(-1)?.blockNumber ?? -1)) refetches.blocks.push({ blockNumber: observedBlockNumber, readAt: now });
    refetches.pendingCount++;
    refetches.lastReadAt = now;
    this.refetchesByKey.set(key, refetches);
    this.scheduleCheck(0);
    return (answeredBlockNumber = -1) => {
      refetches.blocks = refetches.blocks.filter(({ blockNumber }) => blockNumber > answeredBlockNumber);
      refetches.pendingCount--;
      this.scheduleCheck(0);
    };
  }

  /** Reports whether a read of `key` is pending, and an observed block has been missing from its answers for FRESHNESS_BOUND_MS. */
  isOverdue(key: string): boolean {
    return performance.now() >= getOverdueTime(this.refetchesByKey.get(key));
  }

  private scheduleCheck(delayMs: number): void {
    clearTimeout(this.timer);
    if (delayMs < Infinity) this.timer = setTimeout(() => this.checkCalls(), delayMs);
  }

  private checkCalls(): void {
    const now = performance.now();
    const hadOverdueCall = this.hasOverdueCall;
    let nextCheckAt = Infinity;
    this.hasOverdueCall = false;
    for (const [key, refetches] of this.refetchesByKey) {
      const overdueAt = getOverdueTime(refetches);
      if (isIdle(refetches)) this.refetchesByKey.delete(key);
      else if (overdueAt <= now) this.hasOverdueCall = true;
      else nextCheckAt = Math.min(nextCheckAt, overdueAt);
    }
    this.scheduleCheck(Math.ceil(nextCheckAt - now));
    if (hadOverdueCall || this.hasOverdueCall) this.onChange();
  }
}

/** An application that reads less often than FRESHNESS_BOUND_MS has chosen the age of its value. */
function isIdle({ pendingCount, lastReadAt }: Refetches): boolean {
  return pendingCount === 0 && performance.now() - lastReadAt > FRESHNESS_BOUND_MS;
}

function getOverdueTime(refetches: Refetches | undefined): number {
  return refetches?.pendingCount ? (refetches.blocks[0]?.readAt ?? Infinity) + FRESHNESS_BOUND_MS : Infinity;
}
