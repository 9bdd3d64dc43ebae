// fetchmesh/query: feeds as queries of TanStack Query, in any of its frameworks. A query is `success` only while its feed is live.
import type { Query, QueryClient } from '@tanstack/query-core';
import { getDefinition } from './sources/feed-definition.ts';
import { getSubscriptionKey } from './sources/request-settings.ts';
import type { Feed, FeedState, Mesh, StaleReason } from './types.ts';
import { hashStorageKey } from './value-store.ts';

/** How long a query's function waits for a live value. */
const LIVE_VALUE_TIMEOUT_MS = 30_000;

/** The `error` of a query whose feed is not live. The query keeps its last `data`. */
export class StaleFeedError extends Error {
  override readonly name = 'StaleFeedError';
  readonly staleReason: StaleReason;

  constructor(key: string, staleReason: StaleReason = 'unconfirmed') {
    super(`feed "${key}" is not live: ${staleReason}`);
    this.staleReason = staleReason;
  }
}

/** Options for `useQuery`, `useSuspenseQuery`, `fetchQuery` and the like. Others, such as `select` and `enabled`, may be added. */
export interface FeedQueryOptions<T> {
  /** It has no credential, and is valid JSON. */
  queryKey: readonly ['fetchmesh', key: string, id: string];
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

function waitForLiveData<T>(mesh: Mesh, feed: Feed<T>, signal: AbortSignal): Promise<T> {
  let release = (): void => undefined;
  return new Promise<T>((resolve, reject) => {
    const unsubscribe = mesh.subscribe(feed, (state) => {
      if (state.status === 'live') resolve(state.data);
      else if (state.error) reject(state.error);
    });
    const fail = (): void => reject(new StaleFeedError(feed.key, mesh.getState(feed).staleReason));
    const timer = setTimeout(fail, LIVE_VALUE_TIMEOUT_MS);
    signal.addEventListener('abort', fail);
    release = () => {
      unsubscribe();
      clearTimeout(timer);
      signal.removeEventListener('abort', fail);
    };
  }).finally(() => release());
}

/** Gives `query` the status of its feed. A query without data stays pending until the feed has a value or an error. */
function applyState(query: Query, feed: Feed<unknown>, state: FeedState<unknown>): void {
  if (state.status === 'live') return void query.setData(state.data, { manual: true });
  if (state.version === undefined && !state.error && query.state.data === undefined) return;
  const value = state.version !== undefined && { data: state.data };
  query.setState({ ...value, status: 'error', error: state.error ?? new StaleFeedError(feed.key, state.staleReason), errorUpdatedAt: Date.now(), isInvalidated: true });
}

/** Connects `mesh` to `queryClient`. Create one for each client, beside it. */
export function createFeedQueries(mesh: Mesh, queryClient: QueryClient): FeedQueries {
  // A query's `meta` would be persisted, with the source's headers.
  const feedsByFunction = new WeakMap<object, Feed<unknown>>();
  const bindings = new Map<Query, { feed: Feed<unknown>; unsubscribe(): void }>();

  function unbindQuery(query: Query): void {
    const binding = bindings.get(query);
    if (!bindings.delete(query) || !binding) return;
    binding.unsubscribe();
    applyState(query, binding.feed, { status: 'loading' });
  }

  function bindQuery(query: Query, feed: Feed<unknown>): void {
    const previous = bindings.get(query);
    // The new subscription has the new credentials of a public feed.
    if (previous && getDefinition(previous.feed).requestSettings === getDefinition(feed).requestSettings) return;
    const binding = { feed, unsubscribe: (): void => undefined };
    bindings.set(query, binding);
    binding.unsubscribe = mesh.subscribe(feed, (state) => applyState(query, feed, state));
    previous?.unsubscribe();
  }

  const stopWatching = queryClient.getQueryCache().subscribe((event) => {
    const query = event.query as Query;
    if (event.type === 'updated') {
      // The function's result arrives some microtasks after its state, which may have been replaced since. A reset discards the data.
      const { action } = event;
      const isOverwritten = (action.type === 'success' && !action.manual) || action.type === 'error' || (action.type === 'setState' && query.state.status === 'pending');
      const feed = isOverwritten ? bindings.get(query)?.feed : undefined;
      if (feed) applyState(query, feed, mesh.getState(feed));
    } else if (event.type !== 'observerResultsUpdated') {
      const { queryFn } = query.options;
      const feed = typeof queryFn === 'function' && event.type !== 'removed' && query.isActive() ? feedsByFunction.get(queryFn) : undefined;
      if (feed) bindQuery(query, feed);
      else unbindQuery(query);
    }
  });

  return {
    getOptions<T>(feed: Feed<T>): FeedQueryOptions<T> {
      const definition = getDefinition(feed);
      const queryFn: FeedQueryOptions<T>['queryFn'] = ({ signal }) => waitForLiveData(mesh, feed, signal);
      feedsByFunction.set(queryFn, feed);
      return {
        queryKey: ['fetchmesh', feed.key, hashStorageKey(feed.id + getSubscriptionKey(definition))],
        queryFn,
        staleTime: () => (mesh.getState(feed).status === 'live' ? Infinity : 0),
        retry: false,
        networkMode: 'always',
        ...(definition.options.scope === 'private' && { gcTime: 0 }),
      };
    },
    close(): void {
      stopWatching();
      for (const query of [...bindings.keys()]) unbindQuery(query);
    },
  };
}
