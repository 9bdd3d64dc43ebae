const EXCLUSION_MS = 600_000;

/** The calls that have, or may have, kept their feed from answering. They are read from the provider for `EXCLUSION_MS`. */
export class ExcludedCalls {
  private readonly entries = new Map<string, { addedAt: number; isRepeated: boolean; isReleased: boolean }>();

  has(key: string): boolean {
    const entry = this.entries.get(key);
    return entry !== undefined && !entry.isReleased && performance.now() - entry.addedAt < EXCLUSION_MS;
  }

  add(key: string): void {
    const addedAt = performance.now();
    for (const [other, entry] of this.entries) if (addedAt - entry.addedAt >= EXCLUSION_MS) this.entries.delete(other);
    if (!this.has(key)) this.entries.set(key, { addedAt, isRepeated: this.entries.has(key), isReleased: false });
  }

  /** Takes in that the provider has answered the call, so that another may have been the cause. It is shared again, unless that has been tried. */
  release(key: string): void {
    const entry = this.entries.get(key);
    if (entry && !entry.isRepeated) entry.isReleased = true;
  }
}
