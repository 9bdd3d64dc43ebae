// Chromium schedules a major collection by the size of the JavaScript heap, which is about 1 MB in the Worker, so the native objects of
// its events and transactions accumulate for many minutes. V8 does count array buffers, and one that is never written takes no memory.
// journal/browser-cost.md has the measurements.
const COLLECTION_INTERVAL_MS = 20_000;
/** Above the growth of external memory at which V8 starts a collection. */
const PRESSURE_BYTES = 128 << 20;

/** Makes the browser collect the Worker's garbage periodically. The timer ends with the Worker. */
export function scheduleGarbageCollection(): void {
  setInterval(() => {
    try {
      new ArrayBuffer(PRESSURE_BYTES);
    } catch {
      // The device lacks the address space, and has collected its garbage in the attempt.
    }
  }, COLLECTION_INTERVAL_MS);
}
