import { useEffect, useMemo, useRef, useSyncExternalStore } from 'react';
import { isDerived } from './derived-feed.ts';
import { useCredentials } from './react-credentials.ts';
import { getDefinition, type CommonSourceOptions } from './sources/feed-definition.ts';
import type { Feed, FeedState, Mesh } from './types.ts';
import type { ReadStatus, ReadStatusStore } from './viem/read-status.ts';

export interface UseFeedOptions<T, Selected> {
  /** Derives `data`. It runs again only for a new version or a new function. */
  select?: (data: T) => Selected;
  /** While it is false the hook does not subscribe, and its state is `loading`. Default true. */
  enabled?: boolean;
}

const LOADING_STATE: FeedState<never> = { status: 'loading' };
const getLoadingState = (): FeedState<never> => LOADING_STATE;
const DISABLED_STORE = { subscribe: () => (): void => undefined, getState: getLoadingState };
const IDLE_STATUS: ReadStatus = { status: 'idle' };

type FetchFunction = CommonSourceOptions['fetch'];

function replaceFetch<T>(feed: Feed<T>, fetch: FetchFunction): Feed<T> {
  const replaced = isDerived(feed) ? { base: replaceFetch(feed.base, fetch) } : { options: { ...getDefinition(feed).options, fetch } };
  return { ...feed, ...replaced };
}

function createStore<T>(mesh: Mesh, feed: Feed<T>, delayMs: number): { subscribe: (onChange: () => void) => () => void; getState: () => FeedState<T> } {
  // Until it unmounts, the component of the previous user keeps the state of a private feed.
  let isReadable = getDefinition(feed).options.scope === 'public';
  return {
    subscribe(onChange) {
      let unsubscribe: (() => void) | undefined;
      const start = (): void => {
        isReadable = true;
        unsubscribe = mesh.subscribe(feed, onChange);
      };
      const timer = delayMs > 0 ? setTimeout(start, delayMs) : void start();
      return () => {
        clearTimeout(timer);
        unsubscribe?.();
      };
    },
    getState: () => (isReadable ? mesh.getState(feed) : LOADING_STATE),
  };
}

/**
 * Subscribes to a feed while the component is mounted. `feed` may be a new object in every render.
 * On a server, during hydration and while `feed` is undefined the state is `loading`.
 */
export function useFeed<T, Selected = T>(mesh: Mesh, feed: Feed<T> | undefined, { select, enabled = true }: UseFeedOptions<T, Selected> = {}): FeedState<Selected> {
  const definition = enabled && feed ? getDefinition(feed) : undefined;
  const hasNewState = useRef((): boolean => false);
  const { generation, fetch, delayMs } = useCredentials(definition, hasNewState.current);
  const { subscribe, getState } = useMemo(
    () => (enabled && feed ? createStore(mesh, replaceFetch(feed, fetch), delayMs) : DISABLED_STORE),
    [mesh, feed?.id, generation, fetch, enabled],
  );
  const state = useSyncExternalStore<FeedState<T>>(subscribe, getState, getLoadingState);
  useEffect(() => void (hasNewState.current = () => getState() !== state));
  const hasValue = state.version !== undefined;
  const data = useMemo(() => (select && hasValue ? select(state.data) : state.data), [select, hasValue, state.data]);
  return useMemo(() => (select && hasValue ? { ...state, data } : state) as FeedState<Selected>, [select, hasValue, state, data]);
}

/** Returns the status of a result of `createSharedReads` from `fetchmesh/viem`, for the page's stale mark. */
export function useReadStatus({ subscribe, getStatus }: ReadStatusStore): ReadStatus {
  return useSyncExternalStore(subscribe, getStatus, () => IDLE_STATUS);
}
