export function toError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}

/** Reports whether `thrown` is how the `fetch` of Next.js ends a prerendering, which must reach the framework unchanged so that the route becomes dynamic. */
export function isRenderingSignal(thrown: unknown): boolean {
  return typeof (thrown as { digest?: unknown } | undefined)?.digest === 'string';
}

/** Calls an application callback. What it throws is reported as uncaught, and does not disturb the caller. */
export function callListener<T>(listener: (argument: T) => void, argument: T): void {
  try {
    listener(argument);
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}

/** Throws unless `value` is a number from `minimum` to `maximum`. */
export function checkRange(name: string, value: unknown, minimum: number, maximum: number): asserts value is number {
  if (typeof value !== 'number' || !(value >= minimum && value <= maximum)) {
    const shown = typeof value === 'number' ? value : JSON.stringify(value);
    throw new RangeError(`${name} is ${shown}, expected a number from ${minimum} to ${maximum}`);
  }
}

/** Throws unless `value` is an object whose keys are all in `knownKeys`. */
export function checkKeys(name: string, value: unknown, knownKeys?: readonly string[]): asserts value is object {
  if (typeof value !== 'object' || value === null || Array.isArray(value)) {
    throw new TypeError(`${name} is ${JSON.stringify(value)}, expected an object`);
  }
  const unknownKey = Object.keys(value).find((key) => knownKeys && !knownKeys.includes(key));
  if (unknownKey !== undefined) {
    throw new TypeError(`${name} has the unknown key "${unknownKey}", expected one of ${knownKeys?.join(', ')}`);
  }
}

/** Throws unless the application's check `name` returned exactly `true`. */
export function checkVerdict(name: string, verdict: unknown): void {
  if (verdict === false) throw new Error(`${name} rejected the content`);
  if (verdict !== true) throw new TypeError(`${name} returned a value of the type ${typeof verdict}, expected true or false`);
}

/** The last part of a timeout has its own timer. After a long task the first timer is due at once, and may precede a result that is ready. */
const FINAL_TIMER_MS = 500;

/** Returns the result of `promise`, or rejects if `name` has not settled it within `timeoutMs`. */
export async function withTimeout<T>(name: string, timeoutMs: number, promise: Promise<T>): Promise<T> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const timeout = new Promise<never>((_, reject) => {
    const fail = (): void => reject(new Error(`${name} timed out after ${timeoutMs} ms`));
    timer = setTimeout(() => (timer = setTimeout(fail, Math.min(timeoutMs, FINAL_TIMER_MS))), Math.max(timeoutMs - FINAL_TIMER_MS, 0));
  });
  try {
    return await Promise.race([promise, timeout]);
  } finally {
    clearTimeout(timer);
  }
}
