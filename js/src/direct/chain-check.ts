/** How far two block numbers of one chain may differ beyond what their timestamps allow. */
const MAX_BLOCK_NUMBER_SLACK = 64;
/** Four times the rate of a chain with 250 ms blocks. */
export const MAX_BLOCKS_PER_SECOND = 16;
/** After a sign of another chain, this many checks in a row must pass, each followed by a block that fits the previous one. */
const MIN_ROUND_COUNT = 3;
/** The count doubles up to this whenever such a series fails, as it does at a URL that leads to several chains. */
const MAX_ROUND_COUNT = 12;

/** What a page knows about the chain of its node, for the query `block`. It has the rules of provider.chainCheck. */
export class ChainCheck {
  isConfirmed = false;
  /** Set from a check that was denied until the next response, which shows whether that applied to the method alone. */
  private isDenied = false;
  private last: { number: number; timestamp: number } | undefined;
  private pendingRoundCount = 0;
  private requiredRoundCount = MIN_ROUND_COUNT;

  confirm(isDenied: boolean): void {
    [this.isConfirmed, this.isDenied] = [true, isDenied];
  }

  /** Takes in a sign of another chain. */
  revokeConfirmation(): void {
    if (this.pendingRoundCount > 0 && this.last) this.requiredRoundCount = Math.min(2 * this.requiredRoundCount, MAX_ROUND_COUNT);
    [this.isConfirmed, this.last, this.pendingRoundCount] = [false, undefined, this.requiredRoundCount];
  }

  /** Takes in that the response to a request for a block was a failure. */
  handleFailure(): void {
    if (this.isDenied) this.isConfirmed = this.isDenied = false;
  }

  /** Throws, and calls for a new check, if the block may not be of the chain that was confirmed. */
  acceptBlock(number: number, timestamp: number, maxBlocksPerSecond: number): void {
    const { last } = this;
    this.isDenied = false;
    // Timestamps count whole seconds.
    if (last && Math.abs(number - last.number) > MAX_BLOCK_NUMBER_SLACK + Math.max(maxBlocksPerSecond, MAX_BLOCKS_PER_SECOND) * (Math.abs(timestamp - last.timestamp) + 1)) {
      this.revokeConfirmation();
      throw new Error(`block ${number} is too far from block ${last.number}, so the next request checks chainId`);
    }
    if (this.isConfirmed) [this.last, this.pendingRoundCount] = [{ number, timestamp }, Math.max(this.pendingRoundCount - 1, 0)];
    if (this.pendingRoundCount > 0) {
      this.isConfirmed = false;
      throw new Error(`the URL may lead to several chains, so ${this.pendingRoundCount} more checks of chainId must pass`);
    }
    this.requiredRoundCount = MIN_ROUND_COUNT;
  }
}
