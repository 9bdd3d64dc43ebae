/** Earlier publish times must persist for this long. */
const MIN_DURATION_MS = 20_000;
/** A time that will reach the stored one within this duration is that of a lagging replica. */
const MAX_CATCH_UP_MS = 600_000;

/** Decides when responses that were published before a private feed's stored entry are another user's, and not a lagging replica's. */
export class OwnerChange {
  private first: { publishedAt: number; time: number } | undefined;

  /** Adds a response that was published before `storedPublishedAt`, and reports whether it must be shown, in a new epoch. */
  add(storedPublishedAt: number, publishedAt: number): boolean {
    const first = (this.first ??= { publishedAt, time: performance.now() });
    const elapsedMs = performance.now() - first.time;
    return elapsedMs >= MIN_DURATION_MS && (storedPublishedAt - publishedAt) * elapsedMs > MAX_CATCH_UP_MS * (publishedAt - first.publishedAt);
  }
}
