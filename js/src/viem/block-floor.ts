import { getFloorKey } from '../floor-store.ts';

const MAX_TIMESTAMP_LEAD_MS = 60_000;

/** The live version of one feed of a chain. */
export interface LiveBlock {
  blockNumber: number;
  /** Unix seconds. */
  timestamp: number;
  /** Both are undefined for a stored block, because each page load begins another epoch. */
  feedId?: string;
  epoch?: number | undefined;
}

/**
 * The highest block that any feed of one chain has had live. A feed orders only its own versions, so that of a new set of calls
 * would accept a lagging node. It is in localStorage too, because the next page can read another set.
 */
export class BlockFloor {
  /** How often the floor has fallen, also from the one that another page has stored. */
  withdrawalCount = 0;
  private floor: LiveBlock | undefined;
  private hasLiveBlock = false;
  private readonly key: string;

  /** `chainKey` identifies the chain and its endpoint. The item has the prefix and the leading time of a floor, so `deleteOldestFloors` covers it. */
  constructor(chainKey: string) {
    this.key = getFloorKey(`block ${chainKey}`);
  }

  getBlockNumber(): number {
    return this.floor?.blockNumber ?? 0;
  }

  /** Moves the floor to the highest of `blocks`, unless that is lower and nothing shows that the floor was withdrawn. Reports whether it did. */
  update(blocks: LiveBlock[]): boolean {
    const head = blocks.reduce<LiveBlock | undefined>((best, block) => (best && best.blockNumber >= block.blockNumber ? best : block), undefined);
    // Another page may have gone further while this one had no live block.
    const stored = head && !this.hasLiveBlock ? this.readStoredFloor() : undefined;
    if (stored && stored.blockNumber > this.getBlockNumber()) this.floor = stored;
    this.hasLiveBlock = head !== undefined;
    if (!head || !isAllowed(this.floor, head, blocks)) return false;
    if (head.blockNumber !== this.floor?.blockNumber && isAllowed(this.readStoredFloor(), head, blocks)) this.storeFloor(head);
    if (head.blockNumber < this.getBlockNumber()) this.withdrawalCount++;
    this.floor = head;
    return true;
  }

  private readStoredFloor(): LiveBlock | undefined {
    try {
      const [, storedAt, blockNumber, timestamp, epoch] = /^(\d+) (\d{1,16}) (\d{1,16})\b( \d)?/.exec(localStorage.getItem(this.key) ?? '') ?? [];
      // 0.3.0, which also stored an epoch, could have a block of the future live. No later timestamp would withdraw that one.
      const isInFuture = epoch !== undefined && Number(timestamp) * 1000 > Number(storedAt) + MAX_TIMESTAMP_LEAD_MS;
      return timestamp && !isInFuture ? { blockNumber: Number(blockNumber), timestamp: Number(timestamp) } : undefined;
    } catch {
      return undefined; // The user blocks site data.
    }
  }

  private storeFloor({ blockNumber, timestamp }: LiveBlock): void {
    try {
      localStorage.setItem(this.key, [Date.now(), blockNumber, timestamp].join(' '));
    } catch {
      // The user blocks site data, or localStorage is full.
    }
  }
}

/** `head` is the highest of `blocks`. */
function isAllowed(floor: LiveBlock | undefined, head: LiveBlock, blocks: LiveBlock[]): boolean {
  return !floor || head.blockNumber >= floor.blockNumber || isWithdrawn(floor, blocks);
}

/** `blocks` are all lower than `floor`. */
function isWithdrawn(floor: LiveBlock, blocks: LiveBlock[]): boolean {
  return blocks.some(({ timestamp, feedId, epoch = 0 }) => timestamp > floor.timestamp || (feedId === floor.feedId && epoch > (floor.epoch ?? 0)));
}
