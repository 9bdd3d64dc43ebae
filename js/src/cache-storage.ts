// Cache Storage belongs to the application. The library reads it, and deletes only entries whose key has the nonce of one of its requests.
import { withTimeout } from './errors.ts';
import { buildFragment, hasNonce, removeFragment } from './nonce.ts';

const STORAGE_TIMEOUT_MS = 5000;
/** The pauses between lookups of a request's entry. A service worker may store a response after it has returned it, or after a copy. */
const LOOKUP_DELAYS_MS = [10, 20, 50, 120, 300, 500, 1000];
const SAME_PATH: CacheQueryOptions = { ignoreSearch: true, ignoreVary: true };

interface Entry {
  cache: Cache;
  key: Request;
}

/** Returns the results of `read` for each cache that has an entry for the path of `url`. */
function readCaches<T>(url: string, read: (cache: Cache) => Promise<T[]>): Promise<T[]> {
  const readAll = async (): Promise<T[]> => {
    // A Cache Storage that fails for the page fails for its service worker too.
    const names = await caches.keys().catch(() => []);
    // `open` would create a cache that the application has just deleted.
    const readCache = async (cacheName: string): Promise<T[]> => ((await caches.match(url, { ...SAME_PATH, cacheName })) ? read(await caches.open(cacheName)) : []);
    return (await Promise.all(names.map(readCache))).flat();
  };
  return withTimeout('reading Cache Storage', STORAGE_TIMEOUT_MS, readAll());
}

function listEntries(url: string): Promise<Entry[]> {
  return readCaches(url, async (cache) => (await cache.keys(url, SAME_PATH)).map((key) => ({ cache, key })));
}

/** A stored response keeps the URL at which it was received, whatever its key. */
function listResponseUrls(url: string): Promise<string[]> {
  return readCaches(url, async (cache) => (await cache.matchAll(url, SAME_PATH)).map((response) => response.url));
}

async function deleteEntries(entries: Entry[]): Promise<void> {
  await withTimeout('deleting from Cache Storage', STORAGE_TIMEOUT_MS, Promise.all(entries.map(({ cache, key }) => cache.delete(key))));
}

/** Reports whether the path of `url` has an entry that the request with `nonce` has not stored. */
export async function hasOtherEntry(url: string, nonce: string): Promise<boolean> {
  return (await listEntries(url)).some(({ key }) => !key.url.includes(nonce));
}

/**
 * Deletes the entries for the path of `url` that have a nonce in their query, and counts them and the others. A service worker that
 * ignores the query then reaches the network, and one that stores each URL does not fill the origin's quota.
 */
export async function deleteQueryNonceEntries(url: string): Promise<{ deletedCount: number; keptCount: number }> {
  const entries = await listEntries(url);
  const ownEntries = entries.filter(({ key }) => hasNonce(removeFragment(key.url)));
  await deleteEntries(ownEntries);
  return { deletedCount: ownEntries.length, keptCount: entries.length - ownEntries.length };
}

async function findOwnResponse(url: string, nonce: string): Promise<Response | undefined> {
  const findEntry = async (): Promise<Entry | undefined> => (await listEntries(url)).find(({ key }) => key.url.includes(nonce));
  const entry = await findEntry();
  const response = await entry?.cache.match(entry.key);
  // `match` ignores the fragment, so it may have found an entry that has replaced this one.
  return response && (await findEntry()) && response;
}

/**
 * Returns the network's response to the GET of `url` with `nonce`, or undefined if there is no proof of one. `response` is the service worker's
 * answer, whose URL lacks the nonce. The proof is an entry whose key has the nonce, or that Cache Storage has no copy and has had none (`hadCopy`).
 */
export async function findNetworkResponse(url: string, nonce: string, response: Response, hadCopy: boolean): Promise<Response | undefined> {
  if (!hadCopy && !(await listResponseUrls(url)).includes(response.url)) return response;
  for (const delayMs of [0, ...LOOKUP_DELAYS_MS]) {
    // The timers of a hidden tab are throttled, so the first lookup has none.
    if (delayMs > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
    const ownResponse = await findOwnResponse(url, nonce);
    if (ownResponse) return ownResponse.url === response.url ? ownResponse : undefined;
  }
  return undefined;
}

/** `hadCopy` reports whether Cache Storage had a response with that URL, or one to an earlier request of the library, before this request. */
type ExactSender = (fragment: string, hadCopy: (responseUrl: string) => boolean) => Promise<Response>;

/**
 * Calls `send` with a fragment for the absolute `url` that has `nonce`. The provider does not get the fragment, but the key of a stored response keeps it.
 * If the service worker stores this URL, its requests in all tabs take turns, so that none replaces or deletes the entry that is another's proof.
 */
export async function sendWithFragmentNonce(url: string, nonce: string, signal: AbortSignal, send: ExactSender): Promise<Response> {
  const sendWithLock = (mode: LockMode): Promise<Response | undefined> =>
    navigator.locks.request(`fetchmesh/request/${url}`, { mode, signal }, async () => {
      const responseUrls = await listResponseUrls(url);
      const entries = (await listEntries(url)).filter(({ key }) => removeFragment(key.url) === url);
      if (entries.length > 0 && mode === 'shared') return undefined;
      // The service worker may replace the application's entry with this response, which then has to stay in its stead.
      const isReplacement = entries.some(({ key }) => !hasNonce(key.url));
      // A cache-first service worker would never reach the network again.
      if (!isReplacement) await deleteEntries(entries);
      return send(buildFragment(nonce, isReplacement), (responseUrl) => entries.length > 0 || responseUrls.includes(responseUrl));
    });
  return (await sendWithLock('shared')) ?? ((await sendWithLock('exclusive')) as Response);
}
