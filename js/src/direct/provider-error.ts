/** `rejected` is an error that a retry does not fix, such as HTTP 401. */
export type FailureKind = 'throttled' | 'rejected' | 'failed';

/** An unsuccessful request. Its message has no URL or header, because both can hold credentials. */
export class ProviderError extends Error {
  override readonly name = 'ProviderError';
  readonly kind: FailureKind;
  readonly retryAfterMs: number;
  /** Set if one feed of a batch may have caused the whole request to fail, so that a smaller batch can succeed. */
  readonly isDivisible: boolean;

  constructor(message: string, kind: FailureKind, retryAfterMs = 0, isDivisible = false) {
    super(message);
    this.kind = kind;
    this.retryAfterMs = retryAfterMs;
    this.isDivisible = isDivisible;
  }
}
