/** Far longer than a live feed can lack a block. Without a limit, a restarted development chain would never be shared again. */
const BARRIER_TIMEOUT_MS = 60_000;
/** A receipt this close to the feed's block may be in a block that has replaced the feed's. */
const MAX_REORG_DEPTH = 2;
/** The hashes of this many seen heights are kept. */
const MAX_HASH_COUNT = 256;

/** Block numbers or timestamps that each count for `BARRIER_TIMEOUT_MS`. */
class RecentBlocks {
  private readonly expiryTimes = new Map<number, number>();

  add(blockNumber: number): void {
    if (blockNumber > this.getHighest() || !this.expiryTimes.has(blockNumber)) this.expiryTimes.set(blockNumber, performance.now() + BARRIER_TIMEOUT_MS);
  }

  clear(): void {
    this.expiryTimes.clear();
  }

  /** Returns -1 if there is none. */
  getHighest(): number {
    let highest = -1;
    for (const [blockNumber, expiresAt] of this.expiryTimes) {
      if (performance.now() >= expiresAt) this.expiryTimes.delete(blockNumber);
      else highest = Math.max(highest, blockNumber);
    }
    return highest;
  }
}

/**
 * Invariant: no shared read comes from before a block that the application has seen. A read waits for the feed to have that block, or bypasses it.
 * The provider may be further ahead by then, so shared reads then wait for the block that it had after the last read that it answered.
 */
export class BlockBarrier {
  /** Reads go to the provider until the feed has these. */
  private readonly bypassBlocks = new RecentBlocks();
  /** Shared reads wait for these. */
  private readonly minBlocks = new RecentBlocks();
  /** An answer with a lower timestamp than these is of a fork that a seen block has replaced. */
  private readonly seenTimestamps = new RecentBlocks();
  /** The hash that the application last saw at each height. */
  private readonly seenHashes = new Map<number, string>();
  /** A seen block without a timestamp, at a height that the feed already had. */
  private undatedBlockNumber: number | undefined;
  private timestampRequest: Promise<void> | undefined;
  /** The `performance.now()` at which the provider last answered each call that a feed could not. */
  private readonly unsharedTimes = new Map<string, number>();
  private bypassedReadCount = 0;
  /** The `bypassedReadCount` that `minBlocks` accounts for. */
  private coveredReadCount = 0;
  private lastBypassedAt = -Infinity;
  private headRequest: Promise<void> | undefined;
  private readonly getLiveBlockNumber: () => number | undefined;

  constructor(getLiveBlockNumber: () => number | undefined) {
    this.getLiveBlockNumber = getLiveBlockNumber;
  }

  /**
   * A feed has no block hash, so one that already has the height of the application's own transaction may be on a replaced fork,
   * and must advance first. A page that lists other people's receipts would then never share, so their blocks are compared by timestamp.
   */
  addReceiptBlock(blockNumber: number, isOwnTransaction: boolean): void {
    const liveBlockNumber = this.getLiveBlockNumber() ?? -1;
    if (blockNumber > liveBlockNumber || (isOwnTransaction && blockNumber > liveBlockNumber - MAX_REORG_DEPTH)) this.bypassBlocks.add(Math.max(blockNumber, liveBlockNumber + 1));
    else this.addTimestamp(blockNumber, undefined);
  }

  /**
   * Takes in a block that the application has seen, or of which it has seen a log. A refetch cancels the previous one, so reads
   * wait for it only if the feed has the last such block: otherwise the feed is the slower source, and each wait could be canceled.
   */
  addObservedBlock(blockNumber: number, timestamp: number | undefined): void {
    this.addTimestamp(blockNumber, timestamp);
    const minBlockNumber = this.getMinBlock();
    if (blockNumber > minBlockNumber && (this.getLiveBlockNumber() ?? Infinity) < minBlockNumber) this.bypassBlocks.add(blockNumber);
    this.addMinBlock(blockNumber);
  }

  /** Takes in the hash of a seen block. Another one at the same height shows a reorg, whatever the timestamps are. */
  addBlockHash(blockNumber: number, hash: string): void {
    if ((this.seenHashes.get(blockNumber) ?? hash) !== hash) this.addReplacedBlock(blockNumber);
    this.seenHashes.set(blockNumber, hash);
    if (this.seenHashes.size > MAX_HASH_COUNT) this.seenHashes.delete(Math.min(...this.seenHashes.keys()));
  }

  /** A feed has no block hash, so it may be on either fork until it has advanced past `blockNumber` and its own block. */
  addReplacedBlock(blockNumber: number): void {
    this.bypassBlocks.add(Math.max(blockNumber, this.getLiveBlockNumber() ?? -1) + 1);
  }

  /** Makes shared reads wait for a block number from the provider. If that sent reads there, it would never end on a fast chain. */
  addMinBlock(blockNumber: number): void {
    this.minBlocks.add(blockNumber);
  }

  /** Returns the highest block that reads wait for, or -1. */
  getMinBlock(): number {
    return this.minBlocks.getHighest();
  }

  /** Ends the waits for blocks that the chain may have withdrawn. */
  handleWithdrawal(): void {
    this.minBlocks.clear();
    this.seenTimestamps.clear();
  }

  /** Returns the lowest timestamp that an answer may have now. It calls `fetchTimestamp` for a seen block that may have replaced the feed's. */
  async getMinTimestamp(fetchTimestamp: (blockNumber: number) => Promise<number>): Promise<number> {
    const blockNumber = this.undatedBlockNumber;
    this.undatedBlockNumber = undefined;
    if (blockNumber !== undefined && this.mayReplaceLiveBlock(blockNumber)) {
      const nextBlockNumber = (this.getLiveBlockNumber() ?? -1) + 1;
      const request = fetchTimestamp(blockNumber).then((timestamp) => this.seenTimestamps.add(timestamp), () => this.addMinBlock(nextBlockNumber));
      this.timestampRequest = Promise.all([this.timestampRequest, request]).then(() => undefined);
    }
    await this.timestampRequest;
    return this.seenTimestamps.getHighest();
  }

  isBlocking(): boolean {
    return (this.getLiveBlockNumber() ?? -1) < this.bypassBlocks.getHighest();
  }

  /** Returns the result of `read`, which goes to the provider in place of a feed. */
  async trackBypassedRead<Result>(read: Promise<Result>): Promise<Result> {
    const result = await read;
    this.countBypassedRead();
    return result;
  }

  /** Takes in that the provider has answered the calls with `keys` because their feed could not. Other calls need not wait for its block. */
  addUnsharedCalls(keys: string[]): void {
    const now = performance.now();
    for (const [key, time] of this.unsharedTimes) if (now - time >= BARRIER_TIMEOUT_MS) this.unsharedTimes.delete(key);
    for (const key of keys) this.unsharedTimes.set(key, now);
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
    return read(this.getMinBlock());
  }

  private addTimestamp(blockNumber: number, timestamp: number | undefined): void {
    if (timestamp !== undefined) this.seenTimestamps.add(timestamp);
    else if (this.mayReplaceLiveBlock(blockNumber)) this.undatedBlockNumber = Math.max(blockNumber, this.undatedBlockNumber ?? -1);
  }

  private mayReplaceLiveBlock(blockNumber: number): boolean {
    const depth = (this.getLiveBlockNumber() ?? -Infinity) - blockNumber;
    return blockNumber >= 0 && depth >= 0 && depth < MAX_REORG_DEPTH;
  }

  private countBypassedRead(): void {
    this.bypassedReadCount++;
    this.lastBypassedAt = performance.now();
  }

  private async coverBypassedReads(fetchHead: () => Promise<bigint>): Promise<void> {
    const readCount = this.bypassedReadCount;
    // Shared reads must not fail with the application's transport. Without its head they wait for the feed's next block.
    const nextBlockNumber = (this.getLiveBlockNumber() ?? -1) + 1;
    this.addMinBlock(await fetchHead().then(Number, () => nextBlockNumber));
    this.coveredReadCount = readCount;
  }
}
