import { getDefinition } from './sources/feed-definition.ts';
import type { Feed } from './types.ts';

/** This many subscriptions of a feed, of which no render has shown a result, come from rendering and not from changes of user. */
export const MAX_RESTART_COUNT = 5;

/** Returns the error of a feed whose declaration gives another subscription in every render. */
export function buildUnstableSourceError(feed: Feed<unknown>): TypeError {
  const subject = getDefinition(feed).options.scope === 'private' ? `private source "${feed.key}" gets another fetch, url, headers or secrets` : `source "${feed.key}" gets another header that is part of its id`;
  return new TypeError(`${subject} in every render: declare it outside the component or in useMemo, and compute per-request values inside fetch`);
}
