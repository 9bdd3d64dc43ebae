/** Far longer than a live feed can lack a block. Without a limit, a restarted development chain would never be shared again. */
const BARRIER_TIMEOUT_MS = 60_000;
/** A receipt this close to the feed's block may be in a block that has replaced the feed's. */
const MAX_REORG_DEPTH = 2;

/** Block numbers that each count for `BARRIER_TIMEOUT_MS`. */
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
 * Makes an application read its own writes: after a receipt, reads go to the provider until the feed has that block.
 * The provider may be further ahead by then, so shared reads then wait for the block that it had after the last of those reads.
 */
export class ReceiptBarrier {
  private readonly receiptBlocks = new RecentBlocks();
  private readonly providerBlocks = new RecentBlocks();
  /** The results of `getBlockNumber` that came from the provider. */
  private readonly returnedBlocks = new RecentBlocks();
  private readonly observedBlocks = new RecentBlocks();
  private bypassedReadCount = 0;
  /** The `bypassedReadCount` that `providerBlocks` accounts for. */
  private coveredReadCount = 0;
  private lastBypassedAt = -Infinity;
  private headRequest: Promise<void> | undefined;
  private readonly getLiveBlockNumber: () => number | undefined;

  constructor(getLiveBlockNumber: () => number | undefined) {
    this.getLiveBlockNumber = getLiveBlockNumber;
  }

  /**
   * A feed has no block hash, so one that already has the height of the application's own transaction may be on a replaced fork,
   * and must advance first. A page that lists other people's receipts would then never share.
   */
  addReceiptBlock(blockNumber: number, isOwnTransaction: boolean): void {
    const liveBlockNumber = this.getLiveBlockNumber() ?? -1;
    if (blockNumber > liveBlockNumber || (isOwnTransaction && blockNumber > liveBlockNumber - MAX_REORG_DEPTH)) this.receiptBlocks.add(Math.max(blockNumber, liveBlockNumber + 1));
  }

  /**
   * Makes shared reads wait for a block that the application has seen, or of which it has seen a log. A refetch cancels the previous one,
   * so the minimum does not rise while the feed is below it. A log, which may be the last, then sends reads to the provider.
   */
  addObservedBlock(blockNumber: number, isLog: boolean): void {
    const liveBlockNumber = this.getLiveBlockNumber() ?? Infinity;
    const minBlockNumber = this.providerBlocks.getHighest();
    const isFeedBehind = liveBlockNumber < minBlockNumber && blockNumber > minBlockNumber;
    if (isLog && (isFeedBehind || (liveBlockNumber < blockNumber && this.isBlocking()))) this.receiptBlocks.add(blockNumber);
    else if (!isFeedBehind) this.providerBlocks.add(blockNumber);
    this.observedBlocks.add(blockNumber);
  }

  /** Returns the highest recent block of `addObservedBlock`, or -1. */
  getObservedBlock(): number {
    return this.observedBlocks.getHighest();
  }

  /** Takes in a result of `getBlockNumber` that came from the provider. */
  addReturnedBlock(blockNumber: number): void {
    this.returnedBlocks.add(blockNumber);
  }

  /** Returns the highest recent argument of `addReturnedBlock`, or -1. */
  getReturnedBlock(): number {
    return this.returnedBlocks.getHighest();
  }

  /** Ends the waits for blocks that the chain may have withdrawn. */
  handleWithdrawal(): void {
    this.providerBlocks.clear();
    this.returnedBlocks.clear();
    this.observedBlocks.clear();
  }

  isBlocking(): boolean {
    return (this.getLiveBlockNumber() ?? -1) < this.receiptBlocks.getHighest();
  }

  /** Returns the result of `read`, which goes to the provider because the barrier is blocking. */
  async trackBypassedRead<Result>(read: Promise<Result>): Promise<Result> {
    const result = await read;
    this.bypassedReadCount++;
    this.lastBypassedAt = performance.now();
    return result;
  }

  /** Runs `read` with the earliest block that it may come from. It calls `fetchHead` once after a series of bypassed reads. */
  async runSharedRead<Result>(fetchHead: () => Promise<bigint>, read: (minBlockNumber: number) => Promise<Result>): Promise<Result> {
    const requiredCount = performance.now() - this.lastBypassedAt < BARRIER_TIMEOUT_MS ? this.bypassedReadCount : 0;
    while (this.coveredReadCount < requiredCount) await (this.headRequest ??= this.coverBypassedReads(fetchHead).finally(() => (this.headRequest = undefined)));
    return read(this.providerBlocks.getHighest());
  }

  private async coverBypassedReads(fetchHead: () => Promise<bigint>): Promise<void> {
    const readCount = this.bypassedReadCount;
    // Shared reads must not fail with the application's transport. Without its head they wait for the feed's next block.
    const nextBlockNumber = (this.getLiveBlockNumber() ?? -1) + 1;
    this.providerBlocks.add(await fetchHead().then(Number, () => nextBlockNumber));
    this.coveredReadCount = readCount;
  }
}
