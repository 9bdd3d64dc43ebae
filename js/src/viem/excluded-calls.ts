const EXCLUSION_MS = 600_000;
/** The duration of the second exclusion in a row of a call that the provider answers. It doubles with each further one. */
const RETRY_DELAY_MS = 15_000;

/** The calls that have, or may have, kept their feed from answering. They are read from the provider for up to `EXCLUSION_MS`. */
export class ExcludedCalls {
  /** `count` is the number of exclusions since the call was last in a live feed. */
  private readonly entries = new Map<string, { addedAt: number; count: number; durationMs: number }>();

  has(key: string): boolean {
    const entry = this.entries.get(key);
    return entry !== undefined && performance.now() - entry.addedAt < entry.durationMs;
  }

  add(key: string): void {
    const addedAt = performance.now();
    for (const [other, entry] of this.entries) if (addedAt - entry.addedAt >= 2 * EXCLUSION_MS) this.entries.delete(other);
    if (!this.has(key)) this.entries.set(key, { addedAt, count: (this.entries.get(key)?.count ?? 0) + 1, durationMs: EXCLUSION_MS });
  }

  /** Takes in that the provider has answered the call, so that another or an outage may have been the cause. It is shared again, the first time at once. */
  release(key: string): void {
    const entry = this.entries.get(key);
    if (entry) entry.durationMs = entry.count === 1 ? 0 : Math.min(RETRY_DELAY_MS * 2 ** (entry.count - 2), EXCLUSION_MS);
  }

  /** Takes in that a live feed has the call, and that none of its calls may have lacked gas. */
  resetCount(key: string): void {
    if (!this.has(key)) this.entries.delete(key);
  }
}
