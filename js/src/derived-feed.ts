import { toError } from './errors.ts';
import type { Feed, FeedState, FeedValue } from './types.ts';

/** A view of another feed. It uses that feed's subscription, so it adds no request, and any number of views can coexist. */
export interface DerivedFeed<T, Base = unknown> extends Feed<T> {
  readonly base: Feed<Base>;
  /** Converts the data of `base`. If it throws, the view's status is `error`, or the view lacks `cached` if that was the argument. */
  derive(data: Base): T;
}

/** The results for each state and for each value's content, by the id of the view. They keep both unchanged while the base is. */
const derivedStates = new WeakMap<object, Map<string, unknown>>();
const derivedData = new WeakMap<object, Map<string, unknown>>();

function memoize<T>(cache: WeakMap<object, Map<string, unknown>>, input: object, id: string, compute: () => T): T {
  const results = cache.get(input) ?? new Map<string, unknown>();
  cache.set(input, results);
  if (!results.has(id)) results.set(id, compute());
  return results.get(id) as T;
}

export function isDerived<T>(feed: Feed<T>): feed is DerivedFeed<T> {
  return typeof feed === 'object' && feed !== null && 'derive' in feed;
}

/** Converts a value of the definition of `feed` to one of `feed`. */
export function deriveValue<T>(feed: Feed<T>, value: FeedValue<unknown>): FeedValue<T> {
  if (!isDerived(feed)) return value as FeedValue<T>;
  return { ...value, data: memoize(derivedData, value.content, feed.id, () => feed.derive(value.data)) };
}

/** Converts a state of the definition of `feed` to one of `feed`. */
export function deriveState<T>(feed: Feed<T>, state: FeedState<unknown>): FeedState<T> {
  if (!isDerived(feed) || (state.version === undefined && !state.cached)) return state as FeedState<T>;
  return memoize(derivedStates, state, feed.id, (): FeedState<T> => {
    try {
      if (state.version !== undefined) return { ...state, ...deriveValue(feed, state) };
      return { ...state, cached: state.cached && deriveValue(feed, state.cached) };
    } catch (error) {
      return state.version === undefined ? { ...state, cached: undefined } : { status: 'error', error: toError(error) };
    }
  });
}
