import { setTimeout as sleep } from 'node:timers/promises';

const POLL_INTERVAL_MS = 100;

/** Generous, because the tests check behavior, not speed, and must pass on 2 cores. */
export const DEFAULT_TIMEOUT_MS = 60_000;

/**
 * Calls `check` until it returns a truthy value, and returns that value. A check that throws
 * counts as false, so it can use `assert`; the timeout error then includes the last error.
 */
export async function waitUntil<T>(
  description: string,
  check: () => T | Promise<T>,
  timeoutMs: number = DEFAULT_TIMEOUT_MS,
): Promise<NonNullable<Exclude<T, false>>> {
  const deadline = performance.now() + timeoutMs;
  for (;;) {
    let lastError: unknown;
    try {
      const result = await check();
      if (result) return result as NonNullable<Exclude<T, false>>;
    } catch (error) {
      lastError = error;
    }
    if (performance.now() > deadline) {
      const detail = lastError instanceof Error ? `: ${lastError.message}` : '';
      throw new Error(`timeout after ${timeoutMs} ms waiting until ${description}${detail}`);
    }
    await sleep(POLL_INTERVAL_MS);
  }
}
