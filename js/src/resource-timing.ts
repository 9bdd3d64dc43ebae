// The browser's record of the page's requests shows whether a source's `fetch` has used the network.

/** How long after a response its entry may be queued. */
const ENTRY_TIMEOUT_MS = 200;

/**
 * Watches for a request whose URL has `nonce`. The returned function must be called, and reports whether one had succeeded before that call.
 * A function that answers from a copy has sent none, has not waited for it, or has seen it fail. Safari has no `responseStatus`, so the result is false there.
 */
export function watchNetworkResponse(nonce: string): () => Promise<boolean> {
  const entries: PerformanceResourceTiming[] = [];
  const addEntries = (added: PerformanceEntry[]): number => entries.push(...(added as PerformanceResourceTiming[]).filter(({ name }) => name.includes(nonce)));
  // Unlike the page's buffer of 250 entries, an observer gets all.
  const observer = new PerformanceObserver((list) => addEntries(list.getEntries()));
  observer.observe({ type: 'resource' });
  return async () => {
    const calledAt = performance.now();
    await new Promise((resolve) => setTimeout(resolve, ENTRY_TIMEOUT_MS));
    addEntries(observer.takeRecords());
    observer.disconnect();
    return entries.some(({ responseStatus, responseEnd }) => responseStatus === 200 && responseEnd <= calledAt);
  };
}
