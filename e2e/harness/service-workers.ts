import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import type { Page } from 'puppeteer-core';

/**
 * The strategies of Workbox and of custom service workers. The query parameter `strategy` of a request selects one, and so
 * does the name of a `.json` file. Other requests go to the network.
 */
const SERVICE_WORKER_SCRIPT = `
const openCache = () => caches.open('runtime');
async function fetchAndStore(request, key = request) {
  const response = await fetch(request);
  if (response.ok) await (await openCache()).put(key, response.clone());
  return response;
}
const buildPostKey = async (request) => '/posts/' + btoa(new URL(request.url).pathname + (await request.clone().text()));
const texts = new Map();
const strategies = {
  'network-only': (request) => fetch(request),
  'network-first': (request) => fetchAndStore(request).catch(async () => (await caches.match(request)) ?? Response.error()),
  'network-first-ignore-search': (request) => fetchAndStore(request).catch(async () => (await caches.match(request, { ignoreSearch: true })) ?? Response.error()),
  'cache-first': async (request) => (await caches.match(request)) ?? fetchAndStore(request),
  'cache-first-ignore-search': async (request) => (await caches.match(request, { ignoreSearch: true })) ?? fetchAndStore(request),
  'stale-while-revalidate': async (request) => {
    const stored = await caches.match(request);
    const revalidation = fetchAndStore(request);
    revalidation.catch(() => undefined);
    return stored ?? revalidation;
  },
  'http-cache': (request) => fetch(request.url, { headers: request.headers, cache: 'force-cache' }),
  'add-headers': async (request) => {
    const response = await fetch(request);
    return new Response(response.body, { status: response.status, headers: [...response.headers, ['Cross-Origin-Resource-Policy', 'cross-origin']] });
  },
  // It answers every spelling of a path, from one entry.
  'by-name': (request) => caches.match(decodeURI(new URL(request.url).pathname)),
  post: async (request) => {
    const key = await buildPostKey(request);
    return fetchAndStore(request, key).catch(async () => (await caches.match(key)) ?? Response.error());
  },
  constructed: async (request) => {
    const { pathname } = new URL(request.url);
    const response = await fetch(request).catch(() => undefined);
    if (response) texts.set(pathname, await response.clone().text());
    return response ?? new Response(texts.get(pathname));
  },
};
self.addEventListener('install', (event) => {
  self.skipWaiting();
  const names = new URL(location).searchParams.getAll('precache');
  event.waitUntil(caches.open('precache').then((cache) => cache.addAll(names)));
});
self.addEventListener('activate', (event) => event.waitUntil(self.clients.claim()));
self.addEventListener('fetch', (event) => {
  const { pathname, searchParams } = new URL(event.request.url);
  const strategy = strategies[searchParams.get('strategy') ?? /([\\w-]+)\\.json$/.exec(decodeURI(pathname))?.[1]];
  if (strategy) event.respondWith(strategy(event.request));
});
`;

export const STRATEGIES = [
  'network-only',
  'network-first',
  'network-first-ignore-search',
  'cache-first',
  'cache-first-ignore-search',
  'stale-while-revalidate',
  'http-cache',
  'post',
  'constructed',
] as const;

export function writeServiceWorker(directory: string): void {
  writeFileSync(join(directory, 'service-worker.js'), SERVICE_WORKER_SCRIPT);
}

/** Registers the service worker from the site's page without a mesh, and waits until it is active. It stores `precachedPaths` at once. */
export async function registerServiceWorker(page: Page, siteUrl: string, { scope = '/', precachedPaths = [] as string[] } = {}): Promise<void> {
  if (!page.url().startsWith(siteUrl)) await page.goto(`${siteUrl}/other.html`);
  const scriptUrl = `/service-worker.js?${new URLSearchParams(precachedPaths.map((path) => ['precache', path]))}`;
  await page.evaluate(async (url, options) => {
    const registration = await navigator.serviceWorker.register(url, options);
    while (registration.active?.state !== 'activated') await new Promise((resolve) => setTimeout(resolve, 20));
  }, scriptUrl, { scope });
}
