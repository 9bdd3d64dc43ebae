import { useMemo, useSyncExternalStore } from 'react';
import type { Feed, FeedState, Mesh } from './types.ts';

export interface UseFeedOptions<T, Selected> {
  /** Derives `data`. It runs again only for a new version or a new function. */
  select?: (data: T) => Selected;
}

const SERVER_STATE: FeedState<never> = { status: 'loading' };
const getServerState = (): FeedState<never> => SERVER_STATE;

/**
 * Subscribes to a feed while the component is mounted. `feed` may be a new object in every render.
 * On a server and during hydration the state is `loading`.
 */
export function useFeed<T, Selected = T>(mesh: Mesh, feed: Feed<T>, { select }: UseFeedOptions<T, Selected> = {}): FeedState<Selected> {
  const { subscribe, getState } = useMemo(
    () => ({ subscribe: (onChange: () => void) => mesh.subscribe(feed, onChange), getState: () => mesh.getState(feed) }),
    [mesh, feed.id],
  );
  const state = useSyncExternalStore<FeedState<T>>(subscribe, getState, getServerState);
  const hasValue = state.version !== undefined;
  const data = useMemo(() => (select && hasValue ? select(state.data) : state.data), [select, hasValue, state.data]);
  return useMemo(() => (select && hasValue ? { ...state, data } : state) as FeedState<Selected>, [select, hasValue, state, data]);
}
