/** Far longer than a live feed can lack a block. Without a limit, a restarted development chain would never be shared again. */
const BARRIER_TIMEOUT_MS = 60_000;

/** Makes an application read its own writes: after a receipt, reads go to the provider until the feed has that block. */
export class ReceiptBarrier {
  private blockNumber = 0;
  private expiresAt = 0;

  /** Returns `receipt`. */
  addReceipt<Receipt extends { blockNumber: bigint }>(receipt: Receipt): Receipt {
    const blockNumber = Number(receipt.blockNumber);
    if (blockNumber > this.blockNumber || performance.now() >= this.expiresAt) {
      this.blockNumber = blockNumber;
      this.expiresAt = performance.now() + BARRIER_TIMEOUT_MS;
    }
    return receipt;
  }

  isBlocking(liveBlockNumber: number | undefined): boolean {
    return performance.now() < this.expiresAt && (liveBlockNumber ?? -1) < this.blockNumber;
  }
}
