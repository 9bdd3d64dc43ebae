/** Replaces a larger Age or max-age (RFC 9111, section 1.2.2). */
const MAX_DELTA_MS = 2 ** 31 * 1000;

/** What the Age, Cache-Control and Date headers say about a response. */
export interface CacheHeaders {
  /** The Age header, which counts whole seconds. It is a lower bound on the age. */
  ageMs?: number;
  /**
   * The upper bound on the age when the request was sent: `ageMs` + 1,000, or without Age the longest time for which
   * Cache-Control lets a shared cache serve the response. Undefined means 0.
   */
  ageBoundMs?: number;
  /** The Date header, which counts whole seconds, in Unix milliseconds. */
  date?: number;
}

function parseDeltaMs(text: string): number[] {
  const digits = /^[ \t"]*(\d+)[ \t"]*$/.exec(text)?.[1];
  return digits === undefined ? [] : [Math.min(Number(digits) * 1000, MAX_DELTA_MS)];
}

/** Of the values of stacked caches or of a repeated directive, the largest is the safe one. */
const findLargest = (values: number[]): number | undefined => (values.length > 0 ? Math.max(...values) : undefined);

/** Returns the freshness lifetime in a shared cache, and the time after it for which that cache may serve the response stale (RFC 5861). */
function parseCacheControl(directives: string[]): [lifetimeMs: number, maxStaleMs: number] {
  if (directives.some((text) => ['no-store', 'no-cache', 'private'].includes(text))) return [0, 0];
  const listValues = (name: string): number[] => directives.flatMap((text) => (text.startsWith(`${name}=`) ? parseDeltaMs(text.slice(name.length + 1)) : []));
  // Next.js sends the directive without a value, for no limit.
  const staleValues = ['stale-while-revalidate', 'stale-if-error'].flatMap((name) => (directives.includes(name) ? MAX_DELTA_MS : listValues(name)));
  return [findLargest(listValues('s-maxage')) ?? findLargest(listValues('max-age')) ?? 0, findLargest(staleValues) ?? 0];
}

/** It has the results of internal/provider/headers.go. */
export function readCacheHeaders(headers: Headers): CacheHeaders {
  const splitHeader = (name: string): string[] => (headers.get(name) ?? '').toLowerCase().split(',').map((text) => text.trim());
  const ageMs = findLargest(splitHeader('Age').flatMap(parseDeltaMs));
  const [lifetimeMs, maxStaleMs] = parseCacheControl(splitHeader('Cache-Control'));
  const date = headers.get('Date') ?? '';
  return {
    ageMs,
    // CORS hides Age by default, and some caches omit it, so its absence does not show that the origin has answered.
    ageBoundMs: (ageMs === undefined ? lifetimeMs + maxStaleMs : ageMs + 1000) || undefined,
    date: (/^\w+, \d\d \w{3} \d{4} \d\d:\d\d:\d\d GMT$/.test(date) && Date.parse(date)) || undefined,
  };
}
