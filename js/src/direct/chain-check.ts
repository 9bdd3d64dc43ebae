/** How far two block numbers of one chain may differ beyond what their timestamps allow. */
const MAX_BLOCK_NUMBER_SLACK = 64;
/** Four times the rate of a chain with 250 ms blocks. */
export const MAX_BLOCKS_PER_SECOND = 16;

/** What a page knows about the chain of its node, for the query `block`. It has the rules of provider.chainCheck. */
export class ChainCheck {
  isConfirmed = false;
  private last: { number: number; timestamp: number } | undefined;

  /** Throws, and calls for a new check, if the block cannot be of the chain that was confirmed. */
  acceptBlock(number: number, timestamp: number): void {
    const { last } = this;
    if (last && Math.abs(number - last.number) > MAX_BLOCK_NUMBER_SLACK + MAX_BLOCKS_PER_SECOND * Math.abs(timestamp - last.timestamp)) {
      [this.isConfirmed, this.last] = [false, undefined];
      throw new Error(`block ${number} is too far from block ${last.number}, so the next request checks chainId`);
    }
    if (this.isConfirmed) this.last = { number, timestamp };
  }
}
