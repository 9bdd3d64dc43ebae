import { readFileSync } from 'node:fs';
import { expect, test } from 'vitest';
import { readCacheHeaders } from '../src/direct/headers.ts';
import { createMesh, httpSource, type Timing } from '../src/index.ts';

/** The table that internal/provider/headers_test.go also runs. */
const CASES = JSON.parse(readFileSync(new URL('../../testdata/age-bound-cases.json', import.meta.url), 'utf8')) as { name: string; headers: Record<string, string>; ageBoundMs: number }[];

test.for(CASES)('the age bound of a response with $name is $ageBoundMs ms', ({ headers, ageBoundMs }) => {
  expect(readCacheHeaders(new Headers(headers)).ageBoundMs ?? 0).toBe(ageBoundMs);
});

test.for(CASES)('fetchDirect refuses a response with $name only if it can be over 5 s old', async ({ headers, ageBoundMs }) => {
  const fetch = (): Promise<Response> => Promise.resolve(new Response('1', { headers }));
  const mesh = createMesh({ namespace: 'test', trackers: ['wss://tracker.test'] });
  const outcome = await mesh.fetchDirect(httpSource({ key: 'price', scope: 'private', url: 'https://api.test/', fetch })).then(({ data }) => data, String);
  expect(outcome).toEqual(ageBoundMs > 5000 ? expect.stringContaining(`a cached copy that is ${ageBoundMs} ms old`) : 1);
});

/** The table that internal/node/cached_response_test.go also runs. */
const TIME_CASES = JSON.parse(readFileSync(new URL('../../testdata/cached-times-cases.json', import.meta.url), 'utf8')) as { name: string; timing: Timing; field: string; offsetMs: number; isCurrent: boolean }[];

test.for(TIME_CASES)('with max-age=60 and $name, the success of fetchDirect is $isCurrent', async ({ timing, field, offsetMs, isCurrent }) => {
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ price: 1, time: Date.now() + offsetMs }, { headers: { 'Cache-Control': 'max-age=60' } }));
  const feed = httpSource({ key: 'price', scope: 'private', url: 'https://api.test/', fetch, timing, response: { content: 'price', [field]: 'time' } });
  const outcome = await createMesh({ namespace: 'test', trackers: ['wss://tracker.test'] }).fetchDirect(feed).then(({ data }) => data, String);
  expect(outcome).toEqual(isCurrent ? 1 : expect.stringContaining('a cached copy'));
});
