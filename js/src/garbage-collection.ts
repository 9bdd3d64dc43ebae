// Chromium schedules a major collection by the growth of the JavaScript heap. The Worker's is about 1 MB and a plain page's little more, so the
// native objects of their events and transactions accumulate for many minutes. V8 does count array buffers, and one that is never written
// takes no memory. journal/browser-cost.md has the measurements.
const COLLECTION_INTERVAL_MS = 20_000;
/** Above the growth of external memory at which V8 starts a collection. */
const PRESSURE_BYTES = 128 << 20;
/** A larger heap takes too long to mark, for the few megabytes that it would gain. */
const MAX_PAGE_HEAP_BYTES = 20e6;
/** It keeps an application's minifier from removing the allocation. */
const pressureBuffers = /* @__PURE__ */ new WeakSet<ArrayBuffer>();

/** Only Chromium has `performance.memory`, and only in a page. */
function isCollectionCheap(): boolean {
  return typeof document === 'undefined' || ((performance as { memory?: { usedJSHeapSize: number } }).memory?.usedJSHeapSize ?? Infinity) < MAX_PAGE_HEAP_BYTES;
}

/** Makes the browser collect this thread's garbage periodically, and returns the function that ends that. */
export function scheduleGarbageCollection(): () => void {
  const timer = setInterval(() => {
    try {
      if (isCollectionCheap()) pressureBuffers.add(new ArrayBuffer(PRESSURE_BYTES));
    } catch {
      // The device lacks the address space, and has collected its garbage in the attempt.
    }
  }, COLLECTION_INTERVAL_MS);
  return () => clearInterval(timer);
}
