// What a page can learn about the service workers of its origin. Its `fetch` cannot bypass them.
import { readCacheHeaders } from './direct/headers.ts';

/** No event announces a registration whose scope has the Worker's script and not the page. */
const REGISTRATION_CHECK_INTERVAL_MS = 5000;
/** `Date` counts whole seconds, a server may update it late, and an origin's servers differ slightly. */
const DATE_TOLERANCE_MS = 2500;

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

/**
 * Reports whether a service worker has constructed `response`, which then has the URL of the request whatever its content.
 * The browser gives it the type of a same-origin response (Fetch, "main fetch"), and it has no `Date` unless that was copied.
 */
export function isConstructedResponse({ type, url, headers }: Response): boolean {
  return type === 'basic' && (new URL(url, location.href).origin !== location.origin || !headers.has('Date'));
}

/**
 * Reports whether the `Date` of a same-origin response is that of a request between `sentAt` and `receivedAt`, in Unix milliseconds.
 * Nothing else reveals a response that a service worker has constructed from a stored body and its headers. A CDN's copy may be as old
 * as its headers allow, but a private response only as old as its `Age` states.
 */
export function hasCurrentDate({ headers }: Response, sentAt: number, receivedAt: number, isPrivate: boolean): boolean {
  const { date = 0, ageMs = 0, ageBoundMs = 0 } = readCacheHeaders(headers);
  return date >= sentAt - (isPrivate ? ageMs : ageBoundMs) - DATE_TOLERANCE_MS && date <= receivedAt + DATE_TOLERANCE_MS;
}
