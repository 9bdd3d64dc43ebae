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
function parseCacheControl(header: string): [lifetimeMs: number | undefined, maxStaleMs: number] {
  const unquoted = header.toLowerCase().replace(/"[^"]*"/g, (quoted) => quoted.replace(/[,;]/g, ''));
  if (unquoted.split(',').some((text) => ['no-store', 'no-cache', 'private'].includes(text.trim()))) return [0, 0];
  // Some caches take a semicolon for a comma. Others do not, so it only ever lengthens the result.
  const directives = unquoted.split(/[,;]/).map((text) => text.trim());
  const listValues = (name: string): number[] => directives.flatMap((text) => (text.startsWith(`${name}=`) ? parseDeltaMs(text.slice(name.length + 1)) : []));
  // Next.js sends the directive without a value, for no limit.
  const staleValues = ['stale-while-revalidate', 'stale-if-error'].flatMap((name) => (directives.includes(name) ? MAX_DELTA_MS : listValues(name)));
  // A cache that parses leniently may find a lifetime where this does not.
  const unparsedMs = /max-age|s-maxage/i.test(header) && !/age=-/i.test(header) ? MAX_DELTA_MS : undefined;
  return [findLargest(listValues('s-maxage')) ?? findLargest(listValues('max-age')) ?? unparsedMs, findLargest(staleValues) ?? 0];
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

/** Returns the longest time for which `headers` let a shared cache serve their response. */
function getReuseMs(headers: Headers, date: number | undefined): number {
  const [lifetimeMs, maxStaleMs] = parseCacheControl(headers.get('Cache-Control') ?? '');
  // Expires gives the end of a lifetime but not its start, because some caches replace Date by the current time.
  if (lifetimeMs === undefined && !hasExpired(headers.get('Expires') ?? '', date)) return MAX_DELTA_MS;
  // A field such as CDN-Cache-Control (RFC 9213) replaces Cache-Control in some caches, and others ignore it.
  const targeted = [...headers].filter(([name]) => /-cache-control$|^surrogate-control$/i.test(name)).map(([, value]) => parseCacheControl(value));
  return Math.max((lifetimeMs ?? 0) + maxStaleMs, ...targeted.map(([targetedMs = 0, staleMs]) => targetedMs + staleMs));
}

/** It has the results of internal/provider/headers.go. */
export function readCacheHeaders(headers: Headers): CacheHeaders {
  const ageMs = findLargest((headers.get('Age') ?? '').split(',').flatMap(parseDeltaMs));
  const date = parseDate(headers.get('Date'));
  return {
    ageMs,
    // CORS hides Age by default, and some caches omit it, so its absence does not show that the origin has answered.
    ageBoundMs: (ageMs === undefined ? getReuseMs(headers, date) : ageMs + 1000) || undefined,
    date,
  };
}
