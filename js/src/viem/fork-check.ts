import { BARRIER_TIMEOUT_MS } from './recent-blocks.ts';

/** This many heights are kept, of seen blocks and of the feed's. */
const MAX_BLOCK_COUNT = 256;

export interface SeenBlock {
  blockNumber: number;
  /** Unix seconds. Only some nodes give it with a log, a transaction or a receipt. */
  timestamp: number | undefined;
}

export interface FeedBlock extends SeenBlock {
  timestamp: number;
}

/** Returns the provider's block with `blockNumber`, or its latest block if it has none. */
export type BlockFetcher = (blockNumber: number) => Promise<SeenBlock>;

interface ForkCheckOwner {
  getLiveBlockNumber(): number | undefined;
  /** Called with a height at which the provider has another block than the feed had. */
  onReplacement(blockNumber: number): void;
  /** Called if the provider could not be asked, with the last block that the feed may have read before a reorg. */
  onFailure(blockNumber: number): void;
}

interface Observation extends SeenBlock {
  hash: string | undefined;
  /** The `ForkCheck.observationCount` when it was seen. */
  index: number;
  seenAt: number;
  /** The later of this block and the feed's when it was seen. */
  suspectBlockNumber: number;
  /** Set once the provider has been on the feed's fork since. */
  isConfirmed: boolean;
}

function setBounded<Value>(map: Map<number, Value>, key: number, value: Value): void {
  map.delete(key);
  const [oldestKey = key] = map.set(key, value).keys();
  if (map.size > MAX_BLOCK_COUNT) map.delete(oldestKey);
}

/**
 * Decides whether a feed's block is on the fork of the blocks that the application has seen, at any depth. A call cannot read
 * its own block's hash, so two blocks of one height count as the same if their timestamps are equal.
 */
export class ForkCheck {
  /** By height. */
  private readonly observations = new Map<number, Observation>();
  private observationCount = 0;
  /** The timestamp of each block from which the feed has answered. */
  private readonly feedTimestamps = new Map<number, number>();
  private request: Promise<void> | undefined;
  private readonly owner: ForkCheckOwner;

  constructor(owner: ForkCheckOwner) {
    this.owner = owner;
  }

  addSeenBlock({ blockNumber, timestamp }: SeenBlock, hash: string | undefined): void {
    const known = this.observations.get(blockNumber);
    if (known && hash !== undefined && known.hash === hash && (timestamp ?? known.timestamp) === known.timestamp) return;
    const suspectBlockNumber = Math.max(blockNumber, this.owner.getLiveBlockNumber() ?? -1);
    if (blockNumber >= 0) setBounded(this.observations, blockNumber, { blockNumber, timestamp, hash, index: ++this.observationCount, seenAt: performance.now(), suspectBlockNumber, isConfirmed: false });
  }

  /** Reports whether `block` may answer a read. It calls `fetchBlock` once for all seen blocks that it cannot compare with one of the feed. */
  async acceptsBlock(block: FeedBlock, fetchBlock: BlockFetcher): Promise<boolean> {
    const lastIndex = this.observationCount;
    setBounded(this.feedTimestamps, block.blockNumber, block.timestamp);
    for (;;) {
      const observations = this.listObservations(block);
      if (observations.some((seen) => contradictsBlock(seen, block))) return false;
      const matches = observations.filter(({ blockNumber, timestamp }) => timestamp !== undefined && timestamp === this.feedTimestamps.get(blockNumber));
      this.confirmObservations(block, Math.max(0, ...matches.map(({ index }) => index)));
      if (observations.every(({ isConfirmed, index }) => isConfirmed || index > lastIndex)) return true;
      await (this.request ??= this.compareWithProvider(block, fetchBlock).finally(() => (this.request = undefined)));
    }
  }

  /** Returns those that are no higher than `block`. */
  private listObservations(block: FeedBlock): Observation[] {
    for (const [blockNumber, { seenAt }] of this.observations) if (performance.now() - seenAt >= BARRIER_TIMEOUT_MS) this.observations.delete(blockNumber);
    return [...this.observations.values()].filter(({ blockNumber }) => blockNumber <= block.blockNumber);
  }

  private confirmObservations(block: FeedBlock, lastIndex: number): void {
    for (const seen of this.listObservations(block)) seen.isConfirmed ||= seen.index <= lastIndex;
  }

  private async compareWithProvider(block: FeedBlock, fetchBlock: BlockFetcher): Promise<void> {
    const index = this.observationCount;
    const unconfirmed = this.listObservations(block).filter(({ isConfirmed }) => !isConfirmed);
    const fetched = await fetchBlock(block.blockNumber).catch(() => undefined);
    if (!fetched) {
      this.owner.onFailure(Math.max(...unconfirmed.map(({ suspectBlockNumber }) => suspectBlockNumber)));
    } else if (contradictsBlock(fetched, block)) {
      this.owner.onReplacement(block.blockNumber);
    } else if (fetched.blockNumber < block.blockNumber) {
      // The provider lags, unless it has replaced a block that the feed had.
      const isReplaced = ({ blockNumber, timestamp }: SeenBlock): boolean => timestamp !== undefined && timestamp !== (this.feedTimestamps.get(blockNumber) ?? timestamp);
      if ([fetched, ...unconfirmed].some(isReplaced)) this.owner.onReplacement(block.blockNumber);
    }
    this.confirmObservations(block, index);
  }
}

function contradictsBlock({ blockNumber, timestamp }: SeenBlock, block: FeedBlock): boolean {
  return timestamp !== undefined && (blockNumber === block.blockNumber ? timestamp !== block.timestamp : blockNumber < block.blockNumber && timestamp > block.timestamp);
}
