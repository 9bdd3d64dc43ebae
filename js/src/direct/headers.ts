import type { Reading } from '../sources/feed-definition.ts';

/** Replaces a larger Age or max-age (RFC 9111, section 1.2.2). */
const MAX_DELTA_SECONDS = 2 ** 31;

function parseDeltaMs(text = ''): number | undefined {
  const digits = /^[ \t"]*(\d+)[ \t"]*$/.exec(text)?.[1];
  return digits === undefined ? undefined : Math.min(Number(digits), MAX_DELTA_SECONDS) * 1000;
}

/** Returns the readings that Age, Cache-Control and Date give, as internal/provider/headers.go does. */
export function readCacheHeaders(headers: Headers): Pick<Reading, 'ageMs' | 'maxAgeMs' | 'date'> {
  const splitHeader = (name: string): string[] => (headers.get(name) ?? '').toLowerCase().split(',').map((text) => text.trim());
  // Stacked caches may each add an Age. The largest is the safe one.
  const ages = splitHeader('Age').flatMap((text) => parseDeltaMs(text) ?? []);
  const directives = splitHeader('Cache-Control');
  const findDirective = (name: string): string | undefined => directives.findLast((text) => text.startsWith(`${name}=`))?.slice(name.length + 1);
  const isCacheable = !directives.some((text) => ['no-store', 'no-cache', 'private'].includes(text));
  const date = headers.get('Date') ?? '';
  return {
    ageMs: ages.length > 0 ? Math.max(...ages) : undefined,
    maxAgeMs: (isCacheable && parseDeltaMs(findDirective('s-maxage') || findDirective('max-age'))) || undefined,
    date: (/^\w+, \d\d \w{3} \d{4} \d\d:\d\d:\d\d GMT$/.test(date) && Date.parse(date)) || undefined,
  };
}
