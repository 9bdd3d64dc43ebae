import type { DefaultedQueryObserverOptions, Query, QueryCache, QueryCacheNotifyEvent, QueryKey, QueryObserver, QueryState } from '@tanstack/query-core';
import { removeHeadersFromId } from '../sources/endpoint.ts';
import { getDefinition } from '../sources/feed-definition.ts';
import { getSubscriptionKey, hasUnknownUser } from '../sources/request-settings.ts';
import { subscribeUnlessClosed } from '../subscribe-unless-closed.ts';
import type { Feed, FeedState, Mesh } from '../types.ts';
import { MAX_RESTART_COUNT } from '../unstable-source.ts';
import { hashStorageKey } from '../value-store.ts';
import { enableRenderGuards, setRenderGuard } from './first-render.ts';
import { requestHiddenRender, requestHiddenRenders, trackObserver } from './hidden-observers.ts';
import { LIVE_VALUE_TIMEOUT_MS, StaleFeedError } from './live-data.ts';

/** Marks the id of a private feed, so that its restored data is known as such before the feed is declared. */
const PRIVATE_PREFIX = 'private ';
/** A suspended render may wait for another feed before it is repeated. */
const SUSPENSE_TIMEOUT_MS = LIVE_VALUE_TIMEOUT_MS + 5000;
/** A render follows a result, or the start of a subscription, within this time. */
const RESTART_WINDOW_MS = 250;
/** React repeats a suspended render within this time. After a restart nothing else is due, because the query's state has not changed. */
const REPEATED_RENDER_MS = 50;
/** More restarts would delay a component whose parent keeps rendering. */
const MAX_SUSPENDED_RESTART_COUNT = 3;
const LOADING_STATE = { status: 'loading' } as const;
const EMPTY_STATE: Partial<QueryState> = { status: 'pending', data: undefined, dataUpdatedAt: 0, error: null };

/** An application may connect several meshes to one cache, and `StrictMode` connects one twice. */
const instancesByCache = new WeakMap<QueryCache, Set<QueryBindings>>();

export type FeedQueryKey = readonly ['fetchmesh', key: string, id: string];

export function buildQueryKey(feed: Feed<unknown>): FeedQueryKey {
  const definition = getDefinition(feed);
  return ['fetchmesh', feed.key, (definition.options.scope === 'private' ? PRIVATE_PREFIX : '') + hashStorageKey(feed.id + getSubscriptionKey(definition))];
}

function isFeedQueryKey(key: QueryKey): key is FeedQueryKey {
  return key.length === 3 && key[0] === 'fetchmesh' && typeof key[2] === 'string';
}

const getId = ({ queryKey }: Query): string => (queryKey as FeedQueryKey)[2];
const isPrivate = (query: Query): boolean => getId(query).startsWith(PRIVATE_PREFIX);
const hasOnlyError = ({ state }: Query): boolean => state.status === 'error' && state.data === undefined;
/** A private suspense query has no data without a subscription, so each such render would start one. */
const canRenderHidden = (query: Query, { suspense }: DefaultedQueryObserverOptions): boolean => !suspense || !isPrivate(query);

/** Returns the only data that a private query has without a subscription. TanStack Query would put it back in every render. */
function getInitialData({ options: { initialData } }: Query): unknown {
  return typeof initialData === 'function' ? (initialData as () => unknown)() : initialData;
}

interface Binding {
  feed: Feed<unknown>;
  /** The cache may replace it while a render is suspended. */
  query: Query;
  /** Undefined from the removal of the last observer until the next microtask, in which that observer may return. */
  unsubscribe: (() => void) | undefined;
  /** What `query` was last given. */
  state: FeedState<unknown>;
  /** The data of a private query whose own observer has returned, as under React's `StrictMode`. Without it a suspense query would suspend again. */
  retainedData?: unknown;
  readonly startedAt: number;
  /** The `performance.now()` of the first value or error. */
  resultAt?: number;
  readonly observers: WeakSet<object>;
  /** Set while a suspended render, which has no observer yet, needs the subscription. */
  suspenseTimer?: ReturnType<typeof setTimeout> | undefined;
  /** How many subscriptions in a row that render has ended before their first result. */
  suspendedRestartCount?: number;
}

/**
 * Subscribes to the feeds of a cache's queries. Invariants, whoever writes to the cache: a feed's query is a `success`
 * only while a subscription shows that its data is the live value, and a private one has data only from its current subscription.
 */
export class QueryBindings {
  /** A query's `meta` would be persisted, with the source's headers. */
  private readonly feedsByFunction = new WeakMap<object, Feed<unknown>>();
  /** By the id in the query's key. */
  private readonly bindings = new Map<string, Binding>();
  /** By the feed's id without headers: its subscriptions in a row that have ended with their first result, the time of the last such result, their keys, and the last key of a render. */
  private readonly restarts = new Map<string, { count: number; resultAt: number; ids: Set<string>; lastId?: string }>();
  private readonly writtenQueries = new Set<Query>();
  private readonly stopWatching: () => void;
  private readonly mesh: Mesh;
  private readonly cache: QueryCache;

  constructor(mesh: Mesh, cache: QueryCache) {
    this.mesh = mesh;
    this.cache = cache;
    instancesByCache.set(cache, (instancesByCache.get(cache) ?? new Set<QueryBindings>()).add(this));
    this.stopWatching = cache.subscribe((event) => isFeedQueryKey((event.query as Query).queryKey) && this.handleEvent(event));
    for (const query of cache.getAll()) if (isFeedQueryKey(query.queryKey)) this.writeState(query);
  }

  registerFunction(queryFn: object, feed: Feed<unknown>): void {
    this.feedsByFunction.set(queryFn, feed);
    if (hasUnknownUser(getDefinition(feed).options)) setRenderGuard(queryFn, (options) => this.handleFirstRender(options));
  }

  /** Takes in the key that a render has for `feed`. Reports whether every render has had another, so that each result would start a subscription. */
  isUnstable(feed: Feed<unknown>, [, , id]: FeedQueryKey): boolean {
    const feedId = removeHeadersFromId(feed.id);
    const restarts = this.restarts.get(feedId);
    if (!restarts) return false;
    if (this.bindings.has(id) || restarts.ids.has(id) || id === restarts.lastId) this.restarts.delete(feedId);
    restarts.lastId = id;
    return this.restarts.has(feedId) && restarts.count >= MAX_RESTART_COUNT;
  }

  /** Reads the clocks, so the result is right even if timers are late. */
  hasLiveData([, , id]: FeedQueryKey): boolean {
    const binding = this.bindings.get(id);
    return binding?.state.status === 'live' && binding.state === this.mesh.getState(binding.feed);
  }

  close(): void {
    this.stopWatching();
    instancesByCache.get(this.cache)?.delete(this);
    for (const binding of [...this.bindings.values()]) this.endBinding(binding);
  }

  private handleEvent(event: QueryCacheNotifyEvent): void {
    const query = event.query as Query;
    // An observer's listener may remove that observer during a write.
    if (this.writtenQueries.has(query) && (event.type === 'updated' || event.type === 'observerResultsUpdated')) return;
    const binding = this.bindings.get(getId(query));
    if (this.cache.get(query.queryHash) !== query) {
      if (binding?.query === query && binding.suspenseTimer === undefined) this.endBinding(binding);
      return;
    }
    if (binding) binding.query = query;
    switch (event.type) {
      case 'added':
        return this.writeState(query);
      case 'observerAdded':
        return this.handleNewObserver(query, event.observer as QueryObserver);
      case 'observerRemoved':
        if (canRenderHidden(query, (event.observer as QueryObserver).options as DefaultedQueryObserverOptions)) requestHiddenRender(event.observer as QueryObserver);
        return binding && isPrivate(query) && query.getObserversCount() === 0 && binding.suspenseTimer === undefined ? this.detachBinding(binding) : this.updateBinding(query);
      case 'observerOptionsUpdated':
        return this.updateBinding(query);
      case 'observerResultsUpdated':
        return this.holdForSuspense(query);
      case 'updated':
        if (event.action.type === 'fetch') return this.holdForSuspense(query);
        // The function's result arrives some microtasks after its state, which may have been replaced since.
        if (event.action.type === 'success' || event.action.type === 'setState' || (event.action.type === 'error' && binding)) this.writeState(query);
        if (event.action.type === 'error') this.endHold(query);
    }
  }

  private handleNewObserver(query: Query, observer: QueryObserver): void {
    // An observer that is disabled now may be enabled later.
    const feed = this.feedsByFunction.get(observer.options.queryFn as object);
    if (feed ? hasUnknownUser(getDefinition(feed).options) : isPrivate(query)) enableRenderGuards(observer);
    trackObserver(observer, (options) => {
      const rendered = this.cache.get(options.queryHash);
      return rendered && isFeedQueryKey(rendered.queryKey) && canRenderHidden(rendered, options) ? rendered : undefined;
    });
    const previous = this.bindings.get(getId(query));
    if (previous?.observers.has(observer)) return this.updateBinding(query);
    if (previous && !previous.unsubscribe) this.endBinding(previous);
    this.endHold(query);
    this.bindings.get(getId(query))?.observers.add(observer);
  }

  /** Reports whether a new observer must get no data before it has subscribed, because it may be another user's. */
  private handleFirstRender({ queryKey, suspense }: DefaultedQueryObserverOptions): boolean {
    const binding = this.bindings.get((queryKey as FeedQueryKey)[2]);
    if (!binding || hasOnlyError(binding.query)) return false;
    const isGuarded = binding.suspenseTimer === undefined;
    // React keeps the previous component mounted while the next one is suspended, so the subscription would not end.
    if (suspense && isGuarded) this.endBinding(binding);
    if (suspense) this.renewHold(binding.query);
    return isGuarded;
  }

  private holdForSuspense(query: Query): void {
    const isRepeated = this.bindings.get(getId(query))?.suspenseTimer !== undefined && query.getObserversCount() === 0;
    const isSuspending = query.state.fetchStatus === 'fetching' && !query.isActive();
    if (!(query.options as DefaultedQueryObserverOptions).suspense) return;
    if (isRepeated) this.renewHold(query);
    else if (isSuspending) this.startHold(query);
  }

  /** Takes in a render of a suspense query. If the feed names no user, a late render may be another's than the open request. */
  private renewHold(query: Query): void {
    const binding = this.bindings.get(getId(query));
    const restartCount = binding?.suspendedRestartCount ?? 0;
    const isRequestOpen = binding && binding.resultAt === undefined && performance.now() - binding.startedAt > (restartCount === 0 ? RESTART_WINDOW_MS : REPEATED_RENDER_MS);
    const needsRestart = isRequestOpen && restartCount < MAX_SUSPENDED_RESTART_COUNT && hasUnknownUser(getDefinition(binding.feed).options);
    if (needsRestart) this.endBinding(binding);
    this.startHold(query);
    const restarted = needsRestart && this.bindings.get(getId(query));
    if (restarted) restarted.suspendedRestartCount = restartCount + 1;
  }

  private startHold(query: Query): void {
    const binding = this.bindQuery(query);
    if (!binding) return;
    clearTimeout(binding.suspenseTimer);
    binding.suspenseTimer = setTimeout(() => this.endHold(binding.query), SUSPENSE_TIMEOUT_MS);
  }

  private endHold(query: Query): void {
    const binding = this.bindings.get(getId(query));
    if (binding) binding.suspenseTimer = void clearTimeout(binding.suspenseTimer);
    this.updateBinding(query);
  }

  private updateBinding(query: Query): void {
    const binding = this.bindings.get(getId(query));
    if (query.isActive()) this.bindQuery(query);
    else if (binding && binding.suspenseTimer === undefined) this.endBinding(binding);
  }

  private bindQuery(query: Query): Binding | undefined {
    const previous = this.bindings.get(getId(query));
    const feed = this.feedsByFunction.get(query.options.queryFn as object);
    // The new subscription has the new credentials of a public feed.
    if (!feed || (previous?.unsubscribe && getDefinition(previous.feed).requestSettings === getDefinition(feed).requestSettings)) return previous;
    const binding: Binding = previous ?? { feed, query, unsubscribe: undefined, state: LOADING_STATE, startedAt: performance.now(), observers: new WeakSet(query.observers) };
    const { unsubscribe } = binding;
    this.bindings.set(getId(query), Object.assign(binding, { feed, unsubscribe: (): void => undefined }));
    binding.unsubscribe = subscribeUnlessClosed(this.mesh, feed, () => this.writeState(binding.query));
    unsubscribe?.();
    return binding;
  }

  /** Ends the subscription of a private query at once, and its data unless the same observer returns. */
  private detachBinding(binding: Binding): void {
    binding.unsubscribe?.();
    [binding.unsubscribe, binding.retainedData] = [undefined, binding.query.state.data];
    this.writeState(binding.query);
    queueMicrotask(() => !binding.unsubscribe && this.bindings.get(getId(binding.query)) === binding && this.endBinding(binding));
  }

  /** Counts a subscription that the render of its first result may have ended. */
  private countRestart({ feed, query, startedAt, resultAt }: Binding): void {
    const feedId = removeHeadersFromId(feed.id);
    if (resultAt === undefined || (!isPrivate(query) && feedId === feed.id)) return;
    if (performance.now() - resultAt > RESTART_WINDOW_MS) return void this.restarts.delete(feedId);
    const restarts = this.restarts.get(feedId) ?? { count: 0, resultAt: -Infinity, ids: new Set<string>() };
    // One that began before the last counted result ran beside that subscription, and did not follow it.
    if (startedAt >= restarts.resultAt) [restarts.count, restarts.resultAt] = [restarts.count + 1, resultAt];
    restarts.ids.add(getId(query));
    this.restarts.set(feedId, restarts);
  }

  private endBinding(binding: Binding): void {
    const { query, unsubscribe, suspenseTimer } = binding;
    this.countRestart(binding);
    this.bindings.delete(getId(query));
    clearTimeout(suspenseTimer);
    unsubscribe?.();
    if (!isPrivate(query)) return this.writeState(query);
    // The query's function has a subscription too. A suspended render has yet to throw its error.
    void query.cancel({ silent: true });
    this.runWrite(query, () => query.setState({ ...(!hasOnlyError(query) && EMPTY_STATE), fetchStatus: 'idle' }));
    if (getInitialData(query) !== undefined) this.writeState(query);
  }

  /** Gives `query` the status of its feed. A query without data stays pending until the feed has a value or an error. */
  private writeState(query: Query): void {
    const binding = this.bindings.get(getId(query));
    if (!binding && [...(instancesByCache.get(this.cache) ?? [])].some(({ bindings }) => bindings.has(getId(query)))) return;
    const state: FeedState<unknown> = binding?.unsubscribe ? this.mesh.getState(binding.feed) : LOADING_STATE;
    const hasValue = state.version !== undefined;
    if (binding) [binding.state, binding.retainedData] = [state, hasValue || state.error ? undefined : binding.retainedData];
    if (binding && (hasValue || state.error)) binding.resultAt ??= performance.now();
    const data = hasValue ? state.data : isPrivate(query) ? (binding?.retainedData ?? getInitialData(query)) : query.state.data;
    this.runWrite(query, () => {
      if (state.status === 'live') return query.setData(data, { manual: true });
      if (!hasValue && data === undefined && !state.error) return query.state.data !== undefined && query.setState(EMPTY_STATE);
      const error = state.error ?? new StaleFeedError(String(query.queryKey[1]), state.staleReason);
      return query.setState({ data, status: 'error', error, errorUpdatedAt: Date.now(), isInvalidated: true });
    });
  }

  /** Runs `write`, whose events need no correction. */
  private runWrite(query: Query, write: () => unknown): void {
    const isNested = this.writtenQueries.has(query);
    this.writtenQueries.add(query);
    try {
      write();
      requestHiddenRenders(query);
    } finally {
      if (!isNested) this.writtenQueries.delete(query);
    }
  }
}
