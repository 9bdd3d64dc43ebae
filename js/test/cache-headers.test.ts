import { readFileSync } from 'node:fs';
import { expect, test } from 'vitest';
import { readCacheHeaders } from '../src/direct/headers.ts';

/** The table that internal/provider/headers_test.go also runs. */
const CASES = JSON.parse(readFileSync(new URL('../../testdata/age-bound-cases.json', import.meta.url), 'utf8')) as { name: string; headers: Record<string, string>; ageBoundMs: number }[];

test.for(CASES)('the age bound of a response with $name is $ageBoundMs ms', ({ headers, ageBoundMs }) => {
  expect(readCacheHeaders(new Headers(headers)).ageBoundMs ?? 0).toBe(ageBoundMs);
});
