// fetchmesh/query: feeds as queries of TanStack Query, in any of its frameworks. A query is `success` only while its feed is live.
import type { QueryClient } from '@tanstack/query-core';
import { buildQueryKey, QueryBindings, type FeedQueryKey } from './query/bindings.ts';
import { waitForLiveData } from './query/live-data.ts';
import { getDefinition } from './sources/feed-definition.ts';
import type { Feed, Mesh } from './types.ts';
import { buildUnstableSourceError } from './unstable-source.ts';

export { StaleFeedError } from './query/live-data.ts';

/** Options for `useQuery`, `useSuspenseQuery`, `fetchQuery` and the like. Others, such as `select` and `enabled`, may be added. */
export interface FeedQueryOptions<T> {
  /** It has no credential, and is valid JSON. */
  queryKey: FeedQueryKey;
  /** Resolves to the data of the first live value. */
  queryFn: (context: { signal: AbortSignal }) => Promise<T>;
  staleTime: () => number;
  /** The mesh retries by itself, and says when the device is offline. */
  retry: false;
  networkMode: 'always';
  /** Zero for a private feed, whose next observer may be another user. */
  gcTime?: number;
}

export interface FeedQueries {
  /** Returns the options of the query for `feed`. The feed is subscribed while that query has an enabled observer. */
  getOptions<T>(feed: Feed<T>): FeedQueryOptions<T>;
  /** Ends all subscriptions. */
  close(): void;
}

/** As defaults of the client, these would make a `success` of another feed's or user's data, or of stored data. */
const DISABLED_DEFAULTS = { placeholderData: undefined, persister: undefined };

/** Connects `mesh` to `queryClient`. Create one for each client, beside it. */
export function createFeedQueries(mesh: Mesh, queryClient: QueryClient): FeedQueries {
  const bindings = new QueryBindings(mesh, queryClient.getQueryCache());
  return {
    getOptions<T>(feed: Feed<T>): FeedQueryOptions<T> {
      const queryKey = buildQueryKey(feed);
      if (bindings.isUnstable(feed, queryKey)) {
        return { ...DISABLED_DEFAULTS, queryKey: ['fetchmesh', feed.key, 'unstable'], queryFn: () => Promise.reject(buildUnstableSourceError(feed)), staleTime: () => 0, retry: false, networkMode: 'always' };
      }
      const queryFn: FeedQueryOptions<T>['queryFn'] = ({ signal }) => waitForLiveData(mesh, feed, signal);
      bindings.registerFunction(queryFn, feed);
      return {
        ...DISABLED_DEFAULTS,
        queryKey,
        queryFn,
        staleTime: () => (bindings.hasLiveData(queryKey) ? Infinity : 0),
        retry: false,
        networkMode: 'always',
        ...(getDefinition(feed).options.scope === 'private' && { gcTime: 0 }),
      };
    },
    close: () => bindings.close(),
  };
}
