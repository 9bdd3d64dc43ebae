// With key={user}, React renders the next user's component before it unmounts the previous user's, whose data is then still in the cache.
// TanStack Query has no option that depends on the observer, so the method with which a render reads the cache is wrapped.
import type { DefaultedQueryObserverOptions, QueryObserver } from '@tanstack/query-core';

/** Reports whether an observer with `options` that has yet to subscribe must get no data. */
type RenderGuard = (options: DefaultedQueryObserverOptions) => boolean;

const guardsByFunction = new WeakMap<object, RenderGuard>();
const wrappedPrototypes = new WeakSet<object>();

/** Applies `guard` to the observers whose options have `queryFn`. No other observer is affected. */
export function setRenderGuard(queryFn: object, guard: RenderGuard): void {
  guardsByFunction.set(queryFn, guard);
}

/** Enables the guards for the class of `observer`. An import could name another copy of the package than the application's. */
export function enableRenderGuards(observer: QueryObserver): void {
  const prototype = Object.getPrototypeOf(observer) as { getOptimisticResult: QueryObserver['getOptimisticResult'] };
  if (wrappedPrototypes.has(prototype)) return;
  wrappedPrototypes.add(prototype);
  const { getOptimisticResult } = prototype;
  prototype.getOptimisticResult = function (this: QueryObserver, options) {
    if (this.hasListeners() || !guardsByFunction.get(options.queryFn as object)?.(options)) return getOptimisticResult.call(this, options);
    // The result is that of a query that nothing fills.
    return getOptimisticResult.call(this, { ...options, queryHash: `${options.queryHash} unsubscribed`, queryKey: [...options.queryKey.slice(0, 2), `${String(options.queryKey[2])} unsubscribed`], placeholderData: undefined });
  };
}
