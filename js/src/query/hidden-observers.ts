// React's <Activity> unsubscribes the observers of hidden components. It reveals a memoized one without a render, and subscribes only after the paint.
// The listener of its last subscription still schedules a render if the observer's result has changed, so it is called while the component is hidden.
import type { DefaultedQueryObserverOptions, Query, QueryObserver, QueryObserverResult } from '@tanstack/query-core';

type Listener = (result: QueryObserverResult) => void;

/** Returns the query whose next write outdates a render with `options`, or undefined if that render has nothing to outdate. */
type QueryFinder = (options: DefaultedQueryObserverOptions) => Query | undefined;

interface RenderState {
  /** Those of the last subscription. */
  listeners: Listener[];
  /** React takes the copy of a result for a change. It is set until the next render or subscription. */
  replacement?: { result: QueryObserverResult; copy: QueryObserverResult } | undefined;
  isNotifying?: boolean;
}

const renderStates = new WeakMap<QueryObserver, RenderState>();
/** The observers that have rendered a query since their subscription ended. An unmounted component renders no more, so it is not kept. */
const observersByQuery = new WeakMap<Query, Set<QueryObserver>>();

/** Takes in a subscription of `observer`. Only that of a framework's adapter is tracked, which tolerates a late call of its listener. */
export function trackObserver(observer: QueryObserver, findQuery: QueryFinder): void {
  if (observer.options._optimisticResults === undefined) return;
  const isTracked = renderStates.has(observer);
  const state = Object.assign(renderStates.get(observer) ?? {}, { listeners: [...(observer as unknown as RenderState).listeners], replacement: undefined }) as RenderState;
  renderStates.set(observer, state);
  if (isTracked) return;
  const prototype = Object.getPrototypeOf(observer) as QueryObserver;
  observer.getCurrentResult = () => {
    const result = prototype.getCurrentResult.call(observer);
    return result === state.replacement?.result ? state.replacement.copy : result;
  };
  observer.getOptimisticResult = (options) => {
    state.replacement = undefined;
    // Some adapters read the result inside their listener, also for a component that no longer exists.
    const query = observer.hasListeners() || state.isNotifying ? undefined : findQuery(options);
    if (query) observersByQuery.set(query, (observersByQuery.get(query) ?? new Set<QueryObserver>()).add(observer));
    return prototype.getOptimisticResult.call(observer, options);
  };
}

/** Makes the hidden component of `observer` render again. Any other listener gets the result that it already has. */
export function requestHiddenRender(observer: QueryObserver): void {
  const state = renderStates.get(observer);
  if (!state || observer.hasListeners()) return;
  state.replacement = undefined;
  const result = observer.getCurrentResult();
  [state.replacement, state.isNotifying] = [{ result, copy: { ...result } }, true];
  for (const listener of state.listeners) listener(result);
  state.isNotifying = false;
}

/** Does that for the components that have rendered `query` while hidden. */
export function requestHiddenRenders(query: Query): void {
  const observers = observersByQuery.get(query);
  observersByQuery.delete(query);
  observers?.forEach(requestHiddenRender);
}
