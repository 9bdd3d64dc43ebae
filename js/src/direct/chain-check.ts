import type { FailureKind } from './provider-error.ts';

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
  /** What the checks have shown about the node's `eth_call`, as provider.callSupport. */
  private call: 'unknown' | 'failed' | 'retried' | 'refused' | 'supported' = 'unknown';
  /** Set from a check that was denied until the next response, which shows whether that applied to the method alone. */
  private isDenied = false;
  private last: { number: number; timestamp: number } | undefined;
  private pendingRoundCount = 0;
  private requiredRoundCount = MIN_ROUND_COUNT;

  /** Whether the next check is an `eth_call`, and not `eth_chainId`. */
  get isCallDue(): boolean {
    return this.call !== 'failed' && this.call !== 'refused';
  }

  /** Takes in an `eth_chainId` that has named no other chain. */
  confirm(isDenied: boolean): void {
    if (this.call === 'failed') this.call = 'retried';
    else if (this.call === 'refused') [this.isConfirmed, this.isDenied] = [true, isDenied];
  }

  /** Takes in the position of a block whose response has named the declared chain. */
  confirmPosition(number: number, timestamp: number): void {
    [this.isConfirmed, this.isDenied, this.call, this.last, this.pendingRoundCount] = [true, false, 'supported', { number, timestamp }, 0];
  }

  /** Makes the next check an `eth_chainId` and returns true, unless an `eth_call` has passed before. */
  refuseCall(): boolean {
    if (this.call !== 'supported') this.call = 'refused';
    return this.call === 'refused';
  }

  /** Takes in that a check has failed, with or without a response. */
  handleCheckFailure(isCall: boolean, kind: FailureKind): void {
    if (!isCall) this.resetCallSupport();
    else if (kind === 'failed' && this.call === 'unknown') this.call = 'failed';
    else if (kind === 'failed' && this.call === 'retried') this.call = 'refused';
  }

  /** Takes in a sign of another chain. */
  revokeConfirmation(): void {
    if (this.pendingRoundCount > 0 && this.last) this.requiredRoundCount = Math.min(2 * this.requiredRoundCount, MAX_ROUND_COUNT);
    [this.isConfirmed, this.last, this.pendingRoundCount] = [false, undefined, this.requiredRoundCount];
    this.resetCallSupport();
  }

  /** Takes in that the response to a request for a block was a failure. */
  handleFailure(): void {
    if (!this.isDenied) return;
    this.isConfirmed = this.isDenied = false;
    this.resetCallSupport();
  }

  /** Throws, and calls for a new check, if the block may not be of the chain that was confirmed. */
  acceptBlock(number: number, timestamp: number, maxBlocksPerSecond: number): void {
    const { last } = this;
    this.isDenied = false;
    // In one chain a higher number has no earlier timestamp. Timestamps count whole seconds.
    const seconds = last ? Math.max(Math.sign(number - last.number) * (timestamp - last.timestamp), 0) + 1 : 0;
    if (last && Math.abs(number - last.number) > MAX_BLOCK_NUMBER_SLACK + Math.max(maxBlocksPerSecond, MAX_BLOCKS_PER_SECOND) * seconds) {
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

  private resetCallSupport(): void {
    if (this.call !== 'supported') this.call = 'unknown';
  }
}
