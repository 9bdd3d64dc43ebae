/** Replaces a larger Age or max-age (RFC 9111, section 1.2.2). */
const MAX_DELTA_MS = 2 ** 31 * 1000;
/** An Expires before this year is in the past by any clock. */
const FIRST_CURRENT_YEAR = 2025;

/** What the Age, Cache-Control, Expires and Date headers say about a response. */
export interface CacheHeaders {
  /** The Age header, which counts whole seconds. It is a lower bound on the age. */
  ageMs?: number;
  /**
   * The upper bound on the age when the request was sent: `ageMs` + 1,000, or without Age the longest time for which
   * Cache-Control or Expires lets a shared cache serve the response. Undefined means 0.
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

/** Returns the freshness lifetime in a shared cache, and the time after it for which that cache may serve the response stale (RFC 5861). Without a lifetime, Expires applies. */
function parseCacheControl(directives: string[]): [lifetimeMs: number | undefined, maxStaleMs: number] {
  if (directives.some((text) => ['no-store', 'no-cache', 'private'].includes(text))) return [0, 0];
  const listValues = (name: string): number[] => directives.flatMap((text) => (text.startsWith(`${name}=`) ? parseDeltaMs(text.slice(name.length + 1)) : []));
  // Next.js sends the directive without a value, for no limit.
  const staleValues = ['stale-while-revalidate', 'stale-if-error'].flatMap((name) => (directives.includes(name) ? MAX_DELTA_MS : listValues(name)));
  return [findLargest(listValues('s-maxage')) ?? findLargest(listValues('max-age')), findLargest(staleValues) ?? 0];
}

const parseDate = (text: string | null): number | undefined => (text && /^\w+, \d\d \w{3} \d{4} \d\d:\d\d:\d\d GMT$/.test(text) && Date.parse(text)) || undefined;

/**
 * Reports whether `expires` is absent, no date (RFC 9111, section 5.3), or certainly not after `date`.
 * It finds an old year in any format, because servers forbid caching with constants of their own spelling.
 */
function hasExpired(expires: string, date = -Infinity): boolean {
  const hasOldYear = expires.split(/\D+/).some((digits) => Number(digits) >= 1900 && Number(digits) < FIRST_CURRENT_YEAR);
  return hasOldYear || !expires.includes(':') || (parseDate(expires) ?? Infinity) <= date;
}

/** It has the results of internal/provider/headers.go. */
export function readCacheHeaders(headers: Headers): CacheHeaders {
  const splitHeader = (name: string): string[] => (headers.get(name) ?? '').toLowerCase().split(',').map((text) => text.trim());
  const ageMs = findLargest(splitHeader('Age').flatMap(parseDeltaMs));
  const [lifetimeMs, maxStaleMs] = parseCacheControl(splitHeader('Cache-Control'));
  const date = parseDate(headers.get('Date'));
  // Expires gives the end of a lifetime but not its start, because some caches replace Date by the current time.
  const reuseMs = lifetimeMs === undefined && !hasExpired(headers.get('Expires') ?? '', date) ? MAX_DELTA_MS : (lifetimeMs ?? 0) + maxStaleMs;
  return {
    ageMs,
    // CORS hides Age by default, and some caches omit it, so its absence does not show that the origin has answered.
    ageBoundMs: (ageMs === undefined ? reuseMs : ageMs + 1000) || undefined,
    date,
  };
}
