import { useEffect, useLayoutEffect, useMemo, useReducer, useSyncExternalStore } from 'react';
import { removeHeadersFromId } from './sources/endpoint.ts';
import { getDefinition } from './sources/feed-definition.ts';
import { subscribeUnlessClosed } from './subscribe-unless-closed.ts';
import type { Feed, FeedState, Mesh } from './types.ts';
import { buildUnstableSourceError, MAX_RESTART_COUNT } from './unstable-source.ts';
import type { ReadStatus, ReadStatusStore } from './viem/read-status.ts';

export interface UseFeedOptions<T, Selected> {
  /** Derives `data`, also that of `cached`. It runs again only for a new version or a new function. */
  select?: (data: T) => Selected;
  /** While it is false the hook does not subscribe, and its state is `loading`. Default true. */
  enabled?: boolean;
}

const RESTART_DELAY_MS = 1000;

const LOADING_STATE: FeedState<never> = { status: 'loading' };
const getLoadingState = (): FeedState<never> => LOADING_STATE;
const DISABLED_STORE = { subscribe: () => (): void => undefined, getState: getLoadingState };
const IDLE_STATUS: ReadStatus = { status: 'idle' };

/** Counts the subscriptions of one feed with other credentials or headers since a render has shown a result. */
interface Restarts {
  count: number;
  /** The id of the last subscription. */
  feedId?: string;
}

interface FeedStore<T> {
  subscribe: (onChange: () => void) => () => void;
  getState: () => FeedState<T>;
}

function createPublicStore<T>(mesh: Mesh, feed: Feed<T>, restarts: Restarts): FeedStore<T> {
  return {
    subscribe(onChange) {
      restarts.feedId = feed.id;
      return subscribeUnlessClosed(mesh, feed, onChange);
    },
    getState: () => mesh.getState(feed),
  };
}

/**
 * Other credentials of a private feed, and other headers of a public one, may give other data, so they always get a new store.
 * If each render has its own, no result can be shown.
 * The store then reports that, and subscribes only after no render has replaced it for a while, which ends the requests.
 */
function createRestartingStore<T>(mesh: Mesh, feed: Feed<T>, restarts: Restarts): FeedStore<T> {
  const isUnstable = restarts.count >= MAX_RESTART_COUNT;
  // Until it unmounts, the component of the previous user keeps the state of a private feed, so none is read before the subscription.
  // The state is a new object, because React discards a render whose state is unchanged, and would keep the previous subscription.
  let initialState: FeedState<T> | undefined = isUnstable ? { status: 'error', error: buildUnstableSourceError(feed) } : { status: 'loading' };
  return {
    subscribe(onChange) {
      let unsubscribe: (() => void) | undefined;
      const start = (): void => {
        initialState = undefined;
        unsubscribe = subscribeUnlessClosed(mesh, feed, onChange);
      };
      restarts.count++;
      restarts.feedId = feed.id;
      const timer = isUnstable ? setTimeout(start, RESTART_DELAY_MS) : void start();
      return () => {
        clearTimeout(timer);
        unsubscribe?.();
      };
    },
    getState: () => initialState ?? mesh.getState(feed),
  };
}

/** React 18 warns about `useLayoutEffect` on a server, where no effect runs. */
const useClientLayoutEffect = typeof document === 'undefined' ? useEffect : useLayoutEffect;

/**
 * `useSyncExternalStore` with a check of the snapshot before each paint that reveals the component. `<Activity>` ends the
 * subscription of hidden children, and React reveals memoized ones without a render and subscribes only after the paint.
 */
function useCurrentSnapshot<Snapshot extends { status: string }>(subscribe: (onChange: () => void) => () => void, getSnapshot: () => Snapshot, getServerSnapshot: () => Snapshot): Snapshot {
  const snapshot = useSyncExternalStore(subscribe, getSnapshot, getServerSnapshot);
  const [, forceRender] = useReducer((renderCount: number) => renderCount + 1, 0);
  useClientLayoutEffect(() => {
    // `loading` and `idle` have no value that can be outdated, and hydration renders only those.
    if (snapshot.status !== 'loading' && snapshot.status !== 'idle' && getSnapshot() !== snapshot) forceRender();
  }, [snapshot, getSnapshot]);
  return snapshot;
}

/**
 * Subscribes to a feed while the component is mounted. `feed` may be a new object in every render, but a private feed's
 * `fetch`, headers and secrets must stay the same. On a server, during hydration and while `feed` is undefined the state is `loading`.
 */
export function useFeed<T, Selected = T>(mesh: Mesh, feed: Feed<T> | undefined, { select, enabled = true }: UseFeedOptions<T, Selected> = {}): FeedState<Selected> {
  const definition = enabled && feed ? getDefinition(feed) : undefined;
  const restarts = useMemo((): Restarts => ({ count: 0 }), [mesh, feed && removeHeadersFromId(feed.id), enabled]);
  const { subscribe, getState } = useMemo(
    () => (!feed || !definition ? DISABLED_STORE : (definition.options.scope === 'public' && (restarts.feedId ?? feed.id) === feed.id ? createPublicStore : createRestartingStore)(mesh, feed, restarts)),
    [mesh, feed?.id, restarts, definition?.requestSettings, definition?.options.fetch],
  );
  const state = useCurrentSnapshot<FeedState<T>>(subscribe, getState, getLoadingState);
  useEffect(() => {
    if (state.version !== undefined || state.staleReason !== undefined || state.error?.name === 'ProviderError') restarts.count = 0;
  }, [state, restarts]);
  const value = state.version === undefined ? state.cached : state;
  const hasValue = value !== undefined;
  const data = useMemo(() => (select && hasValue ? select(value.data) : undefined), [select, hasValue, value?.data]);
  const cached = useMemo(() => state.cached && { ...state.cached, data }, [state.cached, data]);
  return useMemo(() => (select && hasValue ? { ...state, ...(cached ? { cached } : { data }) } : state) as FeedState<Selected>, [select, hasValue, state, cached, data]);
}

/** Returns the status of a result of `createSharedReads` from `fetchmesh/viem`, for the page's stale mark. */
export function useReadStatus({ subscribe, getStatus }: ReadStatusStore): ReadStatus {
  return useCurrentSnapshot(subscribe, getStatus, () => IDLE_STATUS);
}
