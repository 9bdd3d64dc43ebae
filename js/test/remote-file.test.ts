// e2e/service-worker.test.ts reads the file behind real service workers.
import { afterEach, expect, test, vi } from 'vitest';
import { RemoteFile } from '../src/remote-file.ts';

const [DIRECT, OFF] = ['{"mode":"direct"}', '{"mode":"off"}'];

afterEach(() => void vi.unstubAllGlobals());

function createResponse(url: string, text: string, headers: Record<string, string> = {}, type = 'cors'): Response {
  return Object.defineProperties(new Response(text, { headers }), { url: { value: url }, type: { value: type } });
}

/** Makes `respond` the service worker of a page that cannot start a Worker, and returns a file on another origin. */
function openBehindServiceWorker(respond: (url: string) => Response): RemoteFile {
  const settings = new Map<string, string>();
  vi.stubGlobal('localStorage', { getItem: (key: string) => settings.get(key), setItem: (key: string, value: string) => settings.set(key, value) });
  vi.stubGlobal('location', new URL('https://site.test'));
  vi.stubGlobal('navigator', { serviceWorker: { controller: {} } });
  vi.stubGlobal('caches', { keys: () => Promise.resolve([]) });
  vi.stubGlobal('fetch', (url: string) => Promise.resolve(url).then(respond));
  return new RemoteFile(new URL('https://assets.test/mesh.json'), 'test', 30_000);
}

test.for([
  [3600, OFF],
  [20, DIRECT],
] as const)("with a lifetime of %i s and an interval of 30 s, a CDN's copy gives way to %s", async ([lifetime, expectedText]) => {
  const url = 'https://cdn.test/mesh.json';
  vi.stubGlobal('fetch', (sentUrl: string) => Promise.resolve(createResponse(sentUrl, sentUrl === url ? DIRECT : OFF, { 'Cache-Control': `max-age=${lifetime}` })));
  const file = new RemoteFile(new URL(url), 'test', 30_000);
  expect([await file.readText(), await file.readText()]).toEqual([expectedText, expectedText]);
});

test('a copy by path gives way to the file at another spelling of the path, but not to a fallback page', async () => {
  let text = OFF;
  const file = openBehindServiceWorker((url) => (url.includes('/mesh.json') ? createResponse('https://assets.test/mesh.json', DIRECT) : createResponse(url, text)));
  expect(await file.readText()).toBe(OFF);
  text = '<!doctype html>';
  await expect(file.readText()).rejects.toThrow('an earlier request');
});

test('the file counts if the service worker constructs every response', async () => {
  expect(await openBehindServiceWorker((url) => createResponse(url, OFF, {}, 'basic')).readText()).toBe(OFF);
});

test('the file counts after a redirect that drops the nonce', async () => {
  const file = openBehindServiceWorker(() => Object.defineProperty(createResponse('https://assets.test/2.json', OFF, { 'Last-Modified': 'x' }), 'redirected', { value: true }));
  expect(await file.readText()).toBe(OFF);
});

test('a constructed copy that the server has replaced does not return in an outage', async () => {
  let isDown = false;
  const file = openBehindServiceWorker((url) => {
    if (url.includes('/mesh.json')) return createResponse(url, DIRECT, {}, 'basic');
    if (isDown) throw new TypeError('Failed to fetch');
    return createResponse(url, OFF);
  });
  expect(await file.readText()).toBe(OFF);
  isDown = true;
  await expect(file.readText()).rejects.toThrow('has constructed the response');
});
