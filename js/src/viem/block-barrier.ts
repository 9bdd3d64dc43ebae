import { ForkCheck, type BlockFetcher, type FeedBlock } from './fork-check.ts';
import { BARRIER_TIMEOUT_MS, RecentBlocks } from './recent-blocks.ts';

/** The hashes of this many seen heights are kept. */
const MAX_HASH_COUNT = 256;

/**
 * Invariant: no shared read comes from before a block that the application has seen, in this page or the one before, or from a fork that
 * such a block has replaced. A read waits for the feed to have that block, or bypasses it. The provider may be further ahead by then,
 * so shared reads then wait for the block that it had after the last read that it answered.
 */
export class BlockBarrier {
  /** Reads go to the provider until the feed has these. */
  private readonly bypassBlocks: RecentBlocks;
  /** The provider has had these. Shared reads wait for them. */
  private readonly seenBlocks: RecentBlocks;
  /** Shared reads also wait for these, each of which follows a block that the provider could not be asked about. */
  private readonly awaitedBlocks: RecentBlocks;
  /** For each read that the provider has answered, the lowest block that it can be from. Only the next page uses them. */
  private readonly providerReadBlocks: RecentBlocks;
  /** The hash that the application last saw at each height. */
  private readonly seenHashes = new Map<number, string>();
  private readonly forks: ForkCheck;
  /** The `performance.now()` at which the provider last answered each call that a feed could not. */
  private readonly unsharedTimes = new Map<string, number>();
  private bypassedReadCount = 0;
  /** The `bypassedReadCount` that `seenBlocks` accounts for. */
  private coveredReadCount = 0;
  private lastBypassedAt = -Infinity;
  private headRequest: Promise<void> | undefined;
  private readonly getLiveBlockNumber: () => number | undefined;

  /** `chainKey` identifies the chain and its endpoint. */
  constructor(chainKey: string, getLiveBlockNumber: () => number | undefined) {
    this.bypassBlocks = new RecentBlocks(`bypass ${chainKey}`);
    this.seenBlocks = new RecentBlocks(`seen ${chainKey}`);
    this.awaitedBlocks = new RecentBlocks(`awaited ${chainKey}`);
    this.providerReadBlocks = new RecentBlocks(`provider read ${chainKey}`);
    this.forks = new ForkCheck({ getLiveBlockNumber, onReplacement: (blockNumber) => this.addReplacedBlock(blockNumber), onFailure: (blockNumber) => this.awaitedBlocks.add(blockNumber + 1) });
    this.getLiveBlockNumber = getLiveBlockNumber;
  }

  /** Takes in what the browser's other pages have seen. */
  restore(): void {
    this.bypassBlocks.restore();
    this.awaitedBlocks.restore();
    // Such a block may be above the feed's, and yet a lower one may have shown a reorg.
    if (this.seenBlocks.restore() >= 0) this.forks.addSeenBlock({ blockNumber: 0, timestamp: undefined }, undefined);
    if (this.providerReadBlocks.restore() >= 0) this.countBypassedRead();
  }

  /**
   * A feed that already has the height of the application's own transaction may be on a replaced fork with the same timestamps,
   * and must advance first. A page that lists other people's receipts would then never share, so their blocks are compared by timestamp.
   */
  addReceiptBlock(blockNumber: number, isOwnTransaction: boolean): void {
    if (isOwnTransaction || blockNumber > (this.getLiveBlockNumber() ?? -1)) this.addBypassBlock(blockNumber);
    this.forks.addSeenBlock({ blockNumber, timestamp: undefined }, this.seenHashes.get(blockNumber));
    this.addMinBlock(blockNumber);
  }

  /** Sends reads to the provider until the feed has advanced, and has `blockNumber`. */
  addBypassBlock(blockNumber: number): void {
    this.bypassBlocks.add(Math.max(blockNumber, (this.getLiveBlockNumber() ?? -1) + 1));
  }

  /**
   * Takes in a block that the application has seen, or of which it has seen a log. A refetch cancels the previous one, so reads
   * wait for it only if the feed has the last such block: otherwise the feed is the slower source, and each wait could be canceled.
   */
  addObservedBlock(blockNumber: number, timestamp: number | undefined): void {
    this.forks.addSeenBlock({ blockNumber, timestamp }, this.seenHashes.get(blockNumber));
    this.addObservedNumber(blockNumber);
  }

  /** The same for a block number alone, which belongs to no fork. */
  addObservedNumber(blockNumber: number): void {
    const minBlockNumber = this.getMinBlock();
    if (blockNumber > minBlockNumber && (this.getLiveBlockNumber() ?? Infinity) < minBlockNumber) this.bypassBlocks.add(blockNumber);
    this.addMinBlock(blockNumber);
  }

  /** Takes in the hash of a seen block, before the block. Another one at the same height shows a reorg, whatever the timestamps are. */
  addBlockHash(blockNumber: number, hash: string): void {
    if ((this.seenHashes.get(blockNumber) ?? hash) !== hash) this.addReplacedBlock(blockNumber);
    this.seenHashes.set(blockNumber, hash);
    if (this.seenHashes.size > MAX_HASH_COUNT) this.seenHashes.delete(Math.min(...this.seenHashes.keys()));
  }

  /** A feed has no block hash, so it may be on either fork until it has advanced past `blockNumber` and its own block. Its next block is compared too. */
  addReplacedBlock(blockNumber: number): void {
    const nextBlockNumber = Math.max(blockNumber, this.getLiveBlockNumber() ?? -1) + 1;
    this.bypassBlocks.add(nextBlockNumber);
    this.forks.addSeenBlock({ blockNumber: nextBlockNumber, timestamp: undefined }, undefined);
  }

  /** Makes shared reads wait for a block number from the provider. If that sent reads there, it would never end on a fast chain. */
  addMinBlock(blockNumber: number): void {
    this.seenBlocks.add(blockNumber);
  }

  /** Returns the highest block that the provider has had, or -1. */
  getMinBlock(): number {
    return this.seenBlocks.getHighest();
  }

  /** Ends the waits for blocks that the chain may have withdrawn. */
  handleWithdrawal(): void {
    this.seenBlocks.clear();
    this.awaitedBlocks.clear();
  }

  /** Returns where a read goes whose answer is from `block`: `feed` uses that answer, and `retry` waits for a later one. */
  async selectRoute(block: FeedBlock, fetchBlock: BlockFetcher): Promise<'feed' | 'provider' | 'retry'> {
    if (!(await this.forks.acceptsBlock(block, fetchBlock)) || this.isBlocking()) return 'provider';
    return block.blockNumber < this.awaitedBlocks.getHighest() ? 'retry' : 'feed';
  }

  isBlocking(): boolean {
    return (this.getLiveBlockNumber() ?? -1) < this.bypassBlocks.getHighest();
  }

  /** Returns the result of `read`, which goes to the provider in place of a feed. */
  async trackBypassedRead<Result>(read: Promise<Result>): Promise<Result> {
    const result = await read;
    this.countBypassedRead();
    this.storeProviderRead();
    return result;
  }

  /** Takes in that the provider has answered the calls with `keys` because their feed could not. Other calls need not wait for its block. */
  addUnsharedCalls(keys: string[]): void {
    const now = performance.now();
    for (const [key, time] of this.unsharedTimes) if (now - time >= BARRIER_TIMEOUT_MS) this.unsharedTimes.delete(key);
    for (const key of keys) this.unsharedTimes.set(key, now);
    this.storeProviderRead();
  }

  /** Takes in that a feed answers the calls with `keys`. Reports whether that answer may precede the provider's, and so must be read again. */
  resumeSharedCalls(keys: string[]): boolean {
    const isRecent = keys.some((key) => performance.now() - (this.unsharedTimes.get(key) ?? -Infinity) < BARRIER_TIMEOUT_MS);
    for (const key of keys) this.unsharedTimes.delete(key);
    if (isRecent) this.countBypassedRead();
    return isRecent;
  }

  /** Runs `read` with the earliest block that it may come from. It calls `fetchHead` once after a series of bypassed reads. */
  async runSharedRead<Result>(fetchHead: () => Promise<bigint>, read: (minBlockNumber: number) => Promise<Result>): Promise<Result> {
    const requiredCount = performance.now() - this.lastBypassedAt < BARRIER_TIMEOUT_MS ? this.bypassedReadCount : 0;
    while (this.coveredReadCount < requiredCount) await (this.headRequest ??= this.coverBypassedReads(fetchHead).finally(() => (this.headRequest = undefined)));
    return read(Math.max(this.getMinBlock(), this.awaitedBlocks.getHighest()));
  }

  private storeProviderRead(): void {
    this.providerReadBlocks.add(Math.max(this.getLiveBlockNumber() ?? 0, this.getMinBlock()));
  }

  private countBypassedRead(): void {
    this.bypassedReadCount++;
    this.lastBypassedAt = performance.now();
  }

  private async coverBypassedReads(fetchHead: () => Promise<bigint>): Promise<void> {
    const readCount = this.bypassedReadCount;
    // Shared reads must not fail with the application's transport. Without its head they wait for the feed's next block.
    const nextBlockNumber = (this.getLiveBlockNumber() ?? -1) + 1;
    await fetchHead().then((head) => this.addMinBlock(Number(head)), () => this.awaitedBlocks.add(nextBlockNumber));
    this.coveredReadCount = readCount;
  }
}
