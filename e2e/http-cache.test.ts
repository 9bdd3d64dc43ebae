// The browser's two caches: that of preflights should answer, and that of responses never.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { firefoxPath, launchChromium, launchFirefox } from './harness/browser.ts';
import { waitForAgreement } from './harness/checks.ts';
import { startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import type { SourceDocument } from './page/types.ts';

const REQUEST_COUNT = 12;
/** The first request and each change of the bypass cost a preflight. */
const PREFLIGHT_COUNTS = { post: 1, uncacheable: 2, cacheable: 2, restricted: Infinity, changing: 3, revalidated: 2 };
/** Expected to fail: without the header, only a second paid request could show that a response is not from the cache. See journal/fixes/browser-5-repeated-request.md. */
const MISSED_TARGETS = ['uncacheable'];
/** Firefox repeats this many by itself. */
const FIREFOX_EXTRA_COUNT = 2;
/** Only the browser may cache it. If a shared cache could, a response would count as 10 minutes old. */
const CACHEABLE = { 'cache-control': 'private, max-age=600', 'last-modified': 'Wed, 01 Jan 2020 00:00:00 GMT' };
const CASES = {
  post: { headers: CACHEABLE, allowedHeaders: 'content-type, x-api-key' },
  uncacheable: { headers: {}, allowedHeaders: 'x-api-key' },
  cacheable: { headers: CACHEABLE, allowedHeaders: 'cache-control, x-api-key' },
  // Only the cache mode can bypass the cache here, so every request has a preflight.
  restricted: { headers: CACHEABLE, allowedHeaders: 'x-api-key' },
  // From its third response on it is cacheable.
  changing: { headers: {}, allowedHeaders: 'cache-control, x-api-key' },
  revalidated: { headers: { ...CACHEABLE, 'cache-control': 'no-cache' }, allowedHeaders: 'cache-control, x-api-key' },
};

for (const [browserName, launch] of [['Chromium', launchChromium], ['Firefox', launchFirefox]] as const) {
  for (const mode of ['direct', 'mesh'] as const) {
    const skip = browserName === 'Firefox' && !firefoxPath && !process.env.CI;
    test(`${browserName} in ${mode} mode caches preflights and uses no cached response`, { skip }, async (context) => {
      const counts = Object.fromEntries(Object.keys(CASES).map((name) => [name, { requests: 0, preflights: 0 }]));
      const { url } = await startHttpServer(context, (request, response) => {
        const name = request.url?.slice(1) as keyof typeof CASES;
        const count = counts[name] ?? assert.fail(`unknown path ${name}`);
        const corsHeaders = { 'access-control-allow-origin': '*', 'access-control-allow-headers': CASES[name].allowedHeaders, 'access-control-max-age': '600' };
        count[request.method === 'OPTIONS' ? 'preflights' : 'requests']++;
        if (request.method === 'OPTIONS') return void response.writeHead(204, corsHeaders).end();
        if (request.headers['if-modified-since']) return void response.writeHead(304, corsHeaders).end();
        const headers = name === 'changing' && count.requests > 2 ? CACHEABLE : CASES[name].headers;
        response.writeHead(200, { ...corsHeaders, ...headers }).end(JSON.stringify({ version: count.requests }));
      });
      const sources = Object.keys(CASES).map((key): SourceDocument => {
        const request = { url: `${url}/${key}`, headers: { 'x-api-key': 'demo' }, body: key === 'post' ? { id: 1 } : undefined };
        return { kind: 'http', key, scope: 'public', trust: 'trustPeers', ...request, response: { version: 'version' }, timing: { mode: 'sampled', periodMs: 500 } };
      });
      const deployment = await Deployment.start(context, (await startTracker(context)).url, sources);
      const tab = await deployment.openTab(await launch(context), { options: { mode } });

      // A version counts the provider's responses, so one from the cache would stop it for 10 minutes.
      for (const key of deployment.keys) await waitForAgreement([tab], key, REQUEST_COUNT);
      context.diagnostic(JSON.stringify(counts));
      assert.deepEqual((await tab.listEventsOfType('request')).filter(({ message }) => message), []);
      for (const [name, { preflights }] of Object.entries(counts)) {
        const maxCount = PREFLIGHT_COUNTS[name as keyof typeof CASES] + (browserName === 'Firefox' ? FIREFOX_EXTRA_COUNT : 0);
        const checkCount = (): void => assert.ok(preflights <= maxCount, `${name} had ${preflights} preflights, expected at most ${maxCount}`);
        if (MISSED_TARGETS.includes(name)) assert.throws(checkCount, /preflights, expected at most/);
        else checkCount();
      }
    });
  }
}

for (const [browserName, launch] of [['Chromium', launchChromium], ['Firefox', launchFirefox]] as const) {
  const skip = browserName === 'Firefox' && !firefoxPath && !process.env.CI;
  test(`in ${browserName} a fetch option that ignores init.cache gets its own user's response`, { skip }, async (context) => {
    const { url } = await startHttpServer(context, (request, response) => {
      response.writeHead(200, { 'access-control-allow-origin': '*', 'access-control-allow-headers': 'authorization', 'cache-control': 'private, max-age=600' });
      response.end(JSON.stringify(request.headers.authorization ?? ''));
    });
    const tab = await (await Deployment.start(context, (await startTracker(context)).url, [])).openTab(await launch(context));
    const users = await tab.page.evaluate(async (origin) => {
      const functions: Record<string, (address: string, init: RequestInit) => Promise<Response>> = {
        overrides: (address, init) => fetch(address, { ...init, cache: 'default' }),
        rebuilds: async (address, { headers }) => new Response(await (await fetch(address, { headers })).text()),
      };
      const results: string[] = [];
      // With cacheBusting off the application vouches for its function, which shows that the cache would answer.
      for (const cacheBusting of [true, false]) {
        for (const [key, send] of Object.entries(functions)) {
          const source = { kind: 'http', key, scope: 'private', url: `${origin}/${key}`, fetch: send, cacheBusting } as const;
          await probe.mesh.fetchDirect(probe.createFeed({ ...source, headers: { Authorization: 'alice' } }));
          results.push(String((await probe.mesh.fetchDirect(probe.createFeed({ ...source, headers: { Authorization: 'bob' } }))).data));
        }
      }
      return results;
    }, url);
    assert.deepEqual(users, ['bob', 'bob', 'alice', 'alice']);
  });
}
