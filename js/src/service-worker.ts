// What a page can learn about the service workers of its origin. It cannot send a request that bypasses them.
import { withTimeout } from './errors.ts';

/** No event announces a registration whose scope has the Worker's script and not the page. */
const REGISTRATION_CHECK_INTERVAL_MS = 5000;
const STORAGE_TIMEOUT_MS = 5000;
const SAME_PATH: CacheQueryOptions = { ignoreSearch: true, ignoreVary: true };

/** It is absent on a server and in an insecure context, and its getter throws in a sandboxed frame. */
function getContainer(): ServiceWorkerContainer | undefined {
  try {
    return navigator.serviceWorker;
  } catch {
    return undefined;
  }
}

/** Reports whether a service worker gets this page's requests. */
export function isPageControlled(): boolean {
  return Boolean(getContainer()?.controller);
}

/**
 * Calls `onFound` once the origin has a service worker, and returns a function that stops watching.
 * A Worker can be controlled although its page is not, and in Chromium it cannot find that out.
 */
export function watchServiceWorkers(onFound: () => void): () => void {
  const container = getContainer();
  if (!container) return () => undefined;
  const checkRegistrations = (): void => {
    if (container.controller) onFound();
    else container.getRegistrations().then(({ length }) => length > 0 && onFound(), () => undefined);
  };
  const timer = setInterval(checkRegistrations, REGISTRATION_CHECK_INTERVAL_MS);
  container.addEventListener('controllerchange', checkRegistrations);
  checkRegistrations();
  return () => {
    clearInterval(timer);
    container.removeEventListener('controllerchange', checkRegistrations);
  };
}

/** Reports whether Cache Storage has a response for the path of `url`. One that fails for the page fails for its service worker too. */
export function hasStoredResponse(url: string): Promise<boolean> {
  const findMatch = async (): Promise<boolean> => (await caches.match(url, SAME_PATH)) !== undefined;
  return withTimeout('reading Cache Storage', STORAGE_TIMEOUT_MS, findMatch().catch(() => false));
}

/** Deletes the responses for the path of `url` from Cache Storage, and reports whether there was one. */
export async function deleteStoredResponses(url: string): Promise<boolean> {
  if (!(await hasStoredResponse(url))) return false;
  const deleteMatches = async (): Promise<unknown> => Promise.all((await caches.keys()).map(async (name) => (await caches.open(name)).delete(url, SAME_PATH)));
  await withTimeout('deleting from Cache Storage', STORAGE_TIMEOUT_MS, deleteMatches());
  return true;
}

/**
 * Reports whether a service worker has constructed `response`, which then has the URL of the request whatever its content.
 * The browser gives it the type of a same-origin response (Fetch, "main fetch"), and it has no `Date` unless that was copied.
 */
export function isConstructedResponse({ type, url, headers }: Response): boolean {
  return type === 'basic' && (new URL(url, location.href).origin !== location.origin || !headers.has('Date'));
}
