/** The statuses with which providers refuse a whole batch for one unknown value, or for its size. */
const DIVISIBLE_STATUSES = [400, 404, 413, 414, 422, 431];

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

/** The `error` of a JSON-RPC response. */
export class RpcError extends ProviderError {}

/** Returns the error of a response whose status is not 2xx. */
export function classifyStatus({ status }: Response, body: Uint8Array): ProviderError {
  // Binance answers 418 to clients that ignore 429.
  const isThrottled = status === 429 || status === 418;
  const isRejected = status >= 400 && status < 500 && status !== 408 && status !== 425;
  const kind = isThrottled ? 'throttled' : isRejected ? 'rejected' : 'failed';
  // Pyth refuses a whole request with "403 Not entitled" for one feed outside the key's plan.
  const isDivisible = DIVISIBLE_STATUSES.includes(status) || (status === 403 && /entitle/i.test(new TextDecoder().decode(body)));
  return new ProviderError(`provider returned HTTP ${status}`, kind, 0, isDivisible);
}
