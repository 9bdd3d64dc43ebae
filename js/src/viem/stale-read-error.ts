import { BaseError } from 'viem';
import type { FeedState, StaleReason } from '../types.ts';

/** A shared read had no live value. viem's contract errors have it in their chain of causes. */
export class StaleReadError extends BaseError {
  /** Undefined if the feed's status is `error`, whose error is then the `cause`. */
  readonly staleReason: StaleReason | undefined;

  constructor({ staleReason, error }: Pick<FeedState<unknown>, 'staleReason' | 'error'>) {
    const reason = error ? undefined : (staleReason ?? 'unconfirmed');
    super(`The shared read has no live value: ${error?.message ?? reason}`, { name: 'StaleReadError', cause: error });
    this.staleReason = reason;
  }
}
