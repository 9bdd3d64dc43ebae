import { WALL_CLOCK_TOLERANCE } from '../lease/history.ts';

/** The live version of one feed of a chain. */
export interface LiveBlock {
  blockNumber: number;
  /** Unix seconds. */
  timestamp: number;
  feedId: string;
  epoch: number;
}

/**
 * The highest block that any feed of one chain has had live. A feed orders only its own versions, so that of a new set of calls
 * would accept a lagging node.
 */
export class BlockFloor {
  private floor: LiveBlock | undefined;

  getBlockNumber(): number {
    return this.floor?.blockNumber ?? 0;
  }

  /** Moves the floor to the highest of `blocks`, unless that is lower and nothing shows that the floor was withdrawn. Reports whether it did. */
  update(blocks: LiveBlock[]): boolean {
    const { floor } = this;
    const head = blocks.reduce<LiveBlock | undefined>((best, block) => (best && best.blockNumber >= block.blockNumber ? best : block), undefined);
    if (!head || (floor && head.blockNumber < floor.blockNumber && !isWithdrawn(floor, blocks))) return false;
    this.floor = head;
    return true;
  }
}

/** `blocks` are all lower than `floor`. */
function isWithdrawn(floor: LiveBlock, blocks: LiveBlock[]): boolean {
  const isInFuture = floor.timestamp * 1000 > Math.max(Date.now(), ...blocks.map(({ timestamp }) => timestamp * 1000)) + WALL_CLOCK_TOLERANCE;
  return isInFuture || blocks.some(({ timestamp, feedId, epoch }) => timestamp > floor.timestamp || (feedId === floor.feedId && epoch > floor.epoch));
}
