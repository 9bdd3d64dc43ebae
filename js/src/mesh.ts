import { deriveState, deriveValue } from './derived-feed.ts';
import { buildEntry, fetchReading } from './direct/fetch-reading.ts';
import { ProviderStates } from './direct/poll-judge.ts';
import { readFirstValue } from './direct/stream-reader.ts';
import { Engine } from './engine/engine.ts';
import type { Entry } from './entry.ts';
import { callListener, checkKeys, checkRange, toError } from './errors.ts';
import { FeedController, LOADING_STATE, type FeedContext } from './feed-controller.ts';
import { buildValue } from './feed-display.ts';
import { deleteOldestFloors } from './floor-store.ts';
import { buildUnconfirmedError, checkGetArguments } from './get.ts';
import { buildInspection } from './inspection.ts';
import { PageFloors } from './page-floors.ts';
import { watchLifecycle } from './page-lifecycle.ts';
import { ProviderClient } from './provider-client.ts';
import { ReferenceClock } from './reference-clock.ts';
import { RefusedItems } from './refused-items.ts';
import { parseRelease } from './release.ts';
import { checkMode } from './remote-config.ts';
import { RequestCaps } from './request-cap.ts';
import { RolloutController } from './rollout.ts';
import { getDefinition, type FeedDefinition } from './sources/feed-definition.ts';
import { getSubscriptionKey } from './sources/request-settings.ts';
import { parseSigners } from './sources/signers.ts';
import { StartEpoch } from './start-epoch.ts';
import type { Feed, FeedInspection, FeedState, FeedValue, GetOptions, Mesh, MeshEvent, MeshOptions, MeshStats, Mode } from './types.ts';
import { ValueStore } from './value-store.ts';

/** A public feed stays subscribed this long after its last listener, so that a remount costs no request. */
const UNSUBSCRIBE_DELAY_MS = 1000;
/** The longest time for which a page that resumes from sleep can still show a feed as live. */
const CLOCK_CHECK_INTERVAL_MS = 250;
const DEFAULT_OPTIONAL_REQUEST_BUDGET = 1.25;

const OPTION_KEYS =
  'namespace trackers preconnection iceServers iceTransportPolicy mode remoteConfigUrl remoteConfigIntervalMs clockUrl receiveOnly directFallback optionalRequestBudget isMobile sharePeer release workerUrl wasmUrl secp256k1Url signers onEvent';

function checkOptions(options: MeshOptions): void {
  checkKeys('the argument of createMesh', options, OPTION_KEYS.split(' '));
  const { namespace, trackers, mode = 'mesh', remoteConfigIntervalMs = 100 } = options;
  if (typeof namespace !== 'string' || namespace === '') {
    throw new TypeError('namespace is missing: name the deployment, such as "shop-production"');
  }
  if (!Array.isArray(trackers) || trackers.length === 0) throw new TypeError('trackers is missing or empty, expected an array of WebSocket URLs');
  for (const url of options.trackers) {
    if (!/^wss?:\/\/[^\s/#]+[^\s#]*$/i.test(url)) throw new TypeError(`tracker URL is ${JSON.stringify(url)}, expected ws://HOST or wss://HOST`);
  }
  if (options.preconnection !== undefined) checkKeys('preconnection', options.preconnection, ['socket', 'peerConnections']);
  if (options.clockUrl !== undefined && !/^(https?:\/\/[^\s/#]|\/(?!\/))\S*$/i.test(options.clockUrl)) {
    throw new TypeError(`clockUrl is ${JSON.stringify(options.clockUrl)}, expected http://HOST, https://HOST or /path`);
  }
  for (const name of ['workerUrl', 'wasmUrl', 'secp256k1Url'] as const) {
    const url: unknown = options[name];
    if (url !== undefined && (!url || !['string', 'object'].includes(typeof url))) throw new TypeError(`${name} is ${JSON.stringify(url)}, expected a URL`);
  }
  if (options.release !== undefined) parseRelease('release', options.release);
  checkMode('mode', mode);
  checkRange('optionalRequestBudget', options.optionalRequestBudget ?? DEFAULT_OPTIONAL_REQUEST_BUDGET, 1, 1.5);
  checkRange('remoteConfigIntervalMs', remoteConfigIntervalMs, 100, 86_400_000);
}

/** Creates this tab's peer. On a server it starts nothing: every feed is `loading`, and only `fetchDirect` works. */
export function createMesh(options: MeshOptions): Mesh {
  checkOptions(options);
  return new PageMesh({ ...options, signers: parseSigners(options.signers ?? {}) });
}

function needsEngine(mode: Mode | undefined): boolean {
  return mode === 'mesh' || mode === 'shadow';
}

interface Subscription {
  controller: FeedController<unknown>;
  removalTimer?: ReturnType<typeof setTimeout>;
}

class PageMesh implements Mesh {
  private readonly subscriptions = new Map<string, Subscription>();
  /** The mode last reported for each subscribed source. */
  private modes = new Map<string, Mode>();
  /** The feed of each pending `get`. */
  private readonly pendingGets = new Set<{ feed: FeedDefinition; onModeKnown(): void }>();
  /** The calls of `fetchDirect` that wait for the remote configuration. */
  private readonly configWaiters: (() => void)[] = [];
  private readonly abortController = new AbortController();
  private readonly context: FeedContext;
  /** Undefined on a server. */
  private readonly rollout: RolloutController | undefined;
  private isSuspended = false;
  private clockTimer: ReturnType<typeof setTimeout> | undefined;
  private lastClockCheck = { monotonicMs: performance.now(), wallMs: Date.now() };

  constructor(options: MeshOptions) {
    const emit = (event: MeshEvent): void => options.onEvent && callListener(options.onEvent, event);
    const reportError = (error: Error): void => emit({ type: 'error', error });
    const client = new ProviderClient(options);
    client.signers = JSON.stringify(options.signers);
    const caps = new RequestCaps((key, isTabWide) => engine.chargeRequest(key, isTabWide), (feed) => client.retryDelays.get(feed));
    client.onExtraRequest = (feed) => caps.chargeExtraRequest(feed);
    client.onRequestEnd = (feed, isRedirected) => caps.finishRequest(feed, isRedirected);
    client.onResponse = (feed, status) => this.subscriptions.forEach(({ controller }) => controller.recordResponse(feed, status));
    const engine: Engine = new Engine(options, client, caps, emit, () => this.updateFeeds(), () => this.checkClocks());
    const handleClockChange = (): void => {
      engine.reportReferenceClock();
      this.updateFeeds();
    };
    const referenceClock = new ReferenceClock(options.clockUrl, handleClockChange, reportError);
    engine.getUtcOffsets = () => referenceClock.getOffsets();
    this.context = { options, client, caps, engine, emit, referenceClock, pollers: new Map(), providers: new ProviderStates(), refusedItems: new RefusedItems(), store: new ValueStore(reportError), pageFloors: new PageFloors(), startEpoch: new StartEpoch(options.namespace, referenceClock) };
    if (typeof document === 'undefined') return;

    client.measureOffsets = () => referenceClock.measureOffsets();
    deleteOldestFloors();
    this.rollout = new RolloutController(options, () => this.applyModes(), reportError);
    watchLifecycle(
      {
        onSuspend: (isLeavingPage) => {
          this.context.hasLeftPage ||= isLeavingPage;
          this.setSuspended(true);
        },
        onResume: () => this.setSuspended(false),
        onVisibilityChange: () => {
          engine.reportVisibility();
          referenceClock.refresh();
          this.updateFeeds();
        },
        onConnectivityChange: () => this.handleConnectivityChange(),
      },
      this.abortController.signal,
    );
    this.checkClocks();
    this.applyModes();
  }

  subscribe<T>(feed: Feed<T>, listener: (state: FeedState<T>) => void): () => void {
    const definition = getDefinition(feed);
    this.abortController.signal.throwIfAborted();
    if (!this.rollout) {
      callListener(listener, LOADING_STATE);
      return () => undefined;
    }
    const key = getSubscriptionKey(definition);
    const existing = this.subscriptions.get(key);
    const subscription: Subscription = existing ?? { controller: new FeedController<unknown>(definition, this.context) };
    clearTimeout(subscription.removalTimer);
    if (!existing) {
      this.subscriptions.set(key, subscription);
      this.applyModes([subscription]);
    }
    const { controller } = subscription;
    // The wrapper keeps two subscriptions with one function apart.
    const wrapper = (state: FeedState<unknown>): void => listener(deriveState(feed, state));
    controller.addListener(wrapper, definition);
    return () => {
      if (!controller.removeListener(wrapper) || controller.listeners.size > 0) return;
      const removeSubscription = (): void => {
        controller.close();
        this.subscriptions.delete(key);
        this.applyModes([]);
      };
      // Only the items that a stuck replica lacks show whether it still answers, so they stay in the request of their siblings.
      const removeUnlessRefuting = (): void => {
        const isRefuting = [...this.subscriptions.values()].some(({ controller: other }) => other.listeners.size > 0 && controller.isRefuting(other));
        if (isRefuting) subscription.removalTimer = setTimeout(removeUnlessRefuting, UNSUBSCRIBE_DELAY_MS);
        else removeSubscription();
      };
      // The next listener of a private feed may be another user, whose cookie or token the library cannot see.
      if (definition.options.scope === 'private') removeSubscription();
      else subscription.removalTimer = setTimeout(removeUnlessRefuting, UNSUBSCRIBE_DELAY_MS);
    };
  }

  getState<T>(feed: Feed<T>): FeedState<T> {
    return deriveState(feed, this.subscriptions.get(getSubscriptionKey(getDefinition(feed)))?.controller.getState() ?? LOADING_STATE);
  }

  async get<T>(feed: Feed<T>, version: bigint | number, options: GetOptions = {}): Promise<FeedValue<T> | undefined> {
    const definition = getDefinition(feed);
    checkGetArguments(version, options);
    this.abortController.signal.throwIfAborted();
    if (!this.rollout) throw new Error('get needs a browser');

    const pending = { feed: definition, onModeKnown: (): void => undefined };
    try {
      await new Promise<void>((resolve) => {
        pending.onModeKnown = resolve;
        this.pendingGets.add(pending);
        this.applyModes([]);
      });
      this.abortController.signal.throwIfAborted();
      const mode = this.getMode(definition);
      if (!needsEngine(mode)) throw new Error(`get needs the mesh, but source "${feed.key}" is private or in ${mode} mode`);
      const found = await this.context.engine.get(definition, BigInt(version), options.hash);
      const decodeEntry = async (entry: Entry): Promise<FeedValue<T>> =>
        deriveValue(feed, buildValue({ ...entry, epoch: this.getEpoch(definition) }, await definition.decode(entry.content), 'peer'));
      if (Array.isArray(found)) throw await buildUnconfirmedError(BigInt(version), found.map(decodeEntry));
      return found && (await decodeEntry(found));
    } finally {
      this.pendingGets.delete(pending);
      this.applyModes([]);
    }
  }

  async fetchDirect<T>(feed: Feed<T>): Promise<FeedValue<T>> {
    const definition = getDefinition(feed);
    const { client, caps, emit } = this.context;
    this.abortController.signal.throwIfAborted();
    if (this.lacksSigners(definition)) {
      await new Promise<void>((resolve) => this.configWaiters.push(resolve));
      this.abortController.signal.throwIfAborted();
    }
    caps.takeDirectToken(definition);
    const startedAt = performance.now();
    let error: Error | undefined;
    try {
      const { signal } = this.abortController;
      const result = await (definition.format.stream ? readFirstValue(client, definition, signal, () => caps.takeDirectToken(definition)) : fetchReading(client, definition, signal, () => caps.takeDirectToken(definition)));
      return deriveValue(feed, buildValue(buildEntry(result, this.getEpoch(definition)), result.data, 'provider'));
    } catch (thrown) {
      error = toError(thrown);
      throw error;
    } finally {
      emit({ type: 'request', key: feed.key, parameters: feed.parameters, mode: 'direct', durationMs: performance.now() - startedAt, error });
    }
  }

  inspect(feed: Feed<unknown>): FeedInspection {
    const definition = getDefinition(feed);
    return buildInspection(definition, this.getState(feed), this.subscriptions.get(getSubscriptionKey(definition))?.controller.inspectTransports() ?? {});
  }

  getStats(): MeshStats {
    const { engine, client } = this.context;
    return { engine: engine.getState(), ...engine.getStats(), paidRequestCount: client.requestCount, modes: Object.fromEntries(this.modes) };
  }

  close(): void {
    const { engine, store } = this.context;
    const error = new Error('the mesh is closed');
    this.abortController.abort(error);
    this.rollout?.close();
    this.context.referenceClock.setRunning(false);
    clearTimeout(this.clockTimer);
    for (const [key, { controller, removalTimer }] of this.subscriptions) {
      clearTimeout(removalTimer);
      // The others stay, because React reads a listener's last state from `getState` in a later render.
      if (controller.listeners.size === 0) this.subscriptions.delete(key);
      // Listeners get a last state that is stale, because nothing will tell them when the lease ends.
      controller.setMode(undefined, true);
      controller.close();
    }
    this.modes.clear();
    for (const pending of this.pendingGets) pending.onModeKnown();
    for (const resolve of this.configWaiters.splice(0)) resolve();
    engine.failGets(error);
    engine.disable(true);
    store.close();
  }

  private getEpoch(feed: Feed<unknown>): number {
    return this.getState(feed).epoch ?? 0;
  }

  /** Reports whether `feed` is an oracle's, and the first read of the remote configuration, which may replace its signers, has not ended. */
  private lacksSigners(feed: FeedDefinition): boolean {
    return feed.format.prepare !== undefined && this.rollout !== undefined && this.rollout.getMode() === undefined;
  }

  private checkFallback({ key, options }: FeedDefinition): void {
    if (!this.context.options.directFallback || options.maxRequestsPerMinute !== undefined) return;
    const error = new Error(`directFallback does not apply to source "${key}", which has no maxRequestsPerMinute`);
    // A listener must not run while the modes are being replaced.
    queueMicrotask(() => this.context.emit({ type: 'error', error }));
  }

  private getMode(feed: FeedDefinition): Mode | undefined {
    return feed.options.scope === 'private' && !this.lacksSigners(feed) ? 'direct' : this.rollout?.getMode(feed.key);
  }

  /** Gives `changed` their modes. The engine runs if a public feed needs it or, in a tab without one, if the default mode does. */
  private applyModes(changed: Iterable<Subscription> = this.subscriptions.values()): void {
    const { rollout, context } = this;
    if (!rollout || this.abortController.signal.aborted) return;
    context.caps.setTabWideLimit(rollout.getMaxRequestsPerMinute());
    context.engine.applySetting({ type: 'set_request_cap', perMinute: context.caps.tabWide.perMinute });
    const optionalBudget = context.options.optionalRequestBudget ?? DEFAULT_OPTIONAL_REQUEST_BUDGET;
    context.engine.applySetting({ type: 'set_request_limits', maxTotalPerMinute: rollout.getMaxTotalRequestsPerMinute() ?? 0, optionalBudget });
    context.client.signers = JSON.stringify({ ...context.options.signers, ...rollout.getSigners() });
    context.engine.applySetting({ type: 'set_signers', signers: context.client.signers });
    if (rollout.getMode()) for (const resolve of this.configWaiters.splice(0)) resolve();

    const [previousModes, wasOutdated, minRelease] = [this.modes, context.isOutdated, rollout.outdatedBy];
    context.isOutdated = minRelease !== undefined;
    this.modes = new Map();
    const publicModes: (Mode | undefined)[] = [];
    for (const { controller } of this.subscriptions.values()) {
      const mode = this.getMode(controller.feed);
      if (controller.feed.options.scope === 'public') publicModes.push(mode);
      if (mode === 'mesh' && previousModes.get(controller.feed.key) !== mode && !this.modes.has(controller.feed.key)) this.checkFallback(controller.feed);
      if (mode) this.modes.set(controller.feed.key, mode);
    }
    for (const pending of this.pendingGets) {
      const mode = this.getMode(pending.feed);
      if (needsEngine(mode)) publicModes.push(mode);
      if (mode) pending.onModeKnown();
    }

    context.referenceClock.setRunning(!this.isSuspended && [...this.subscriptions.values()].some(({ controller }) => this.getMode(controller.feed) !== 'off'));
    if (!this.isSuspended && (publicModes.length > 0 ? publicModes : [rollout.getMode()]).some(needsEngine)) context.engine.enable();
    else context.engine.disable(!this.isSuspended);
    for (const { controller } of [...changed]) controller.setMode(this.getMode(controller.feed), this.isSuspended);
    for (const [key, mode] of this.modes) if (previousModes.get(key) !== mode) context.emit({ type: 'mode_changed', key, mode });
    if (minRelease !== undefined && !wasOutdated) context.emit({ type: 'outdated', minRelease });
  }

  private updateFeeds(): void {
    for (const { controller } of this.subscriptions.values()) controller.update();
  }

  /** A suspended page holds no connection, Worker or database, so that the back-forward cache admits it. */
  private setSuspended(isSuspended: boolean): void {
    if (isSuspended === this.isSuspended) return;
    // The tab may have shown a later page's epoch, so a return from the back-forward cache is a start.
    if (!isSuspended && this.context.hasLeftPage && this.context.startEpoch.resetUnlessLastPage()) {
      for (const { controller } of this.subscriptions.values()) controller.restart();
    }
    this.isSuspended = isSuspended;
    this.applyModes();
    if (isSuspended) this.context.store.close();
    else this.context.hasLeftPage = false;
  }

  private handleConnectivityChange(): void {
    if (navigator.onLine) {
      this.context.engine.reportOnline();
      this.context.referenceClock.refresh();
      for (const { controller } of this.subscriptions.values()) controller.handleOnline();
    }
    this.updateFeeds();
  }

  /**
   * Timers do not count the time asleep, so a step of the wall clock must make every feed check its lease.
   * Each batch of the Worker's messages also runs this check and postpones the timer, which saves a task.
   */
  private checkClocks(): void {
    if (this.abortController.signal.aborted) return;
    clearTimeout(this.clockTimer);
    this.clockTimer = setTimeout(() => this.checkClocks(), CLOCK_CHECK_INTERVAL_MS);
    const previous = this.lastClockCheck;
    this.lastClockCheck = { monotonicMs: performance.now(), wallMs: Date.now() };
    const elapsedMs = this.lastClockCheck.monotonicMs - previous.monotonicMs;
    this.context.referenceClock.detectSleep();
    if (this.lastClockCheck.wallMs - previous.wallMs - elapsedMs > CLOCK_CHECK_INTERVAL_MS / 10) this.updateFeeds();
    // A long gap means that the page itself was paused, which says nothing about the Worker.
    this.context.engine.checkHeartbeat(Math.min(elapsedMs, 1000));
  }
}
