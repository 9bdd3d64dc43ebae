import type { Deadline } from './deadline.ts';
import { buildEntry, type DirectResult } from './direct/fetch-reading.ts';
import { PollJudge, toSample, type ProviderStates } from './direct/poll-judge.ts';
import { Poller, type PollContext } from './direct/poller.ts';
import type { ProviderError } from './direct/provider-error.ts';
import { StreamReader } from './direct/stream-reader.ts';
import { lacksWebRtc } from './engine/connection-pool.ts';
import type { Engine, EngineSubscriber } from './engine/engine.ts';
import type { CoreInspection, CoreStatus } from './engine/messages.ts';
import type { Entry } from './entry.ts';
import { callListener } from './errors.ts';
import { FeedDisplay, isLive, type Candidate } from './feed-display.ts';
import { FeedStorage } from './feed-storage.ts';
import type { TransportDetails } from './inspection.ts';
import { hasUsableTimes } from './lease/time-bound.ts';
import type { PageFloors } from './page-floors.ts';
import type { ReferenceClock } from './reference-clock.ts';
import type { PolledVersion, RefusedItems } from './refused-items.ts';
import { ShadowComparator } from './shadow-comparator.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';
import { getSubscriptionKey, hasUnknownUser } from './sources/request-settings.ts';
import type { StartEpoch } from './start-epoch.ts';
import type { FeedState, MeshEvent, MeshOptions, Mode, Origin, StaleReason } from './types.ts';
import type { ValueStore } from './value-store.ts';

/** A feed that enters `mesh` mode keeps polling until the mesh is live, but no longer than this. */
const HANDOVER_TIMEOUT_MS = 10_000;

/** `directFallback` starts when no engine has run for this long, as the core's does without a link. */
const FALLBACK_DELAY_MS = 10_000;

/** A restart for other credentials costs a request, and an application may compute a header in every render. */
const MIN_RESTART_INTERVAL_MS = 10_000;

export const LOADING_STATE: FeedState<never> & { status: 'loading' } = /* @__PURE__ */ Object.freeze({ status: 'loading' });

export interface FeedContext extends PollContext {
  options: MeshOptions;
  engine: Engine;
  providers: ProviderStates;
  referenceClock: ReferenceClock;
  refusedItems: RefusedItems;
  store: ValueStore;
  pageFloors: PageFloors;
  startEpoch: StartEpoch;
  /** Set from `pagehide` until the feeds have resumed. */
  hasLeftPage?: boolean;
  /** Set once the remote configuration's `minRelease` has stopped the public feeds. */
  isOutdated?: boolean;
  emit: (event: MeshEvent) => void;
}

/** Runs the transports of one subscribed feed according to its mode, and derives the feed's state. */
export class FeedController<T> implements EngineSubscriber {
  /** Supplies the credentials of the requests. It is the definition of the oldest listener, if there is one. */
  feed: FeedDefinition<T>;
  /** The definition with which each listener has subscribed. */
  readonly listeners = new Map<(state: FeedState<T>) => void, FeedDefinition<T>>();
  /** Undefined while the mode is not yet known, and after `close`. */
  private mode: Mode | undefined;
  private isSuspended = false;
  private isRestored = false;
  private isClosed = false;
  private state: FeedState<T> = LOADING_STATE;
  private notifiedState: FeedState<T> = LOADING_STATE;
  private expiryTimer: ReturnType<typeof setTimeout> | undefined;
  private handoverTimer: ReturnType<typeof setTimeout> | undefined;
  /** Set while no engine runs for a feed that may fall back. */
  private fallbackTimer: ReturnType<typeof setTimeout> | undefined;
  private isEngineOverdue = false;
  private restartTimer: ReturnType<typeof setTimeout> | undefined;
  /** That of the first listener's definition. */
  private readonly decode: FeedDefinition<T>['decode'];
  private readonly storage: FeedStorage;
  private readonly display: FeedDisplay<T>;
  private readonly context: FeedContext;

  private poller: Poller<T> | StreamReader<T> | undefined;
  private pollOutcome: ProviderError | 'succeeded' | undefined;
  /** Set from a response with a status of 2xx until the outcome of its poll. */
  private hasSuccessfulStatus = false;
  /** The last response, which may wait for the stored values of its batch, and for the reference clock. */
  private lastResponse: DirectResult<T> | undefined;
  private readonly pollJudge: PollJudge;
  private comparator: ShadowComparator | undefined;

  private unsubscribeFromEngine: (() => void) | undefined;
  private meshCandidate: Candidate<T> | undefined;
  private meshStatus: CoreStatus = 'unconfirmed';
  private coreInspection: CoreInspection | undefined;
  /** What `inspectTransports` reports of the past. */
  private readonly history: TransportDetails = {};
  private meshRequestError: Error | undefined;
  /** Why the feed has failed in a batch, whichever peer requested it. */
  private itemError: Error | undefined;
  private sourceError: Error | undefined;
  /** The error when another peer's request was rejected. */
  private readonly rejectedError = new Error('the provider rejected the request');

  constructor(feed: FeedDefinition<T>, context: FeedContext) {
    this.feed = feed;
    this.decode = (content, batchedValue) => feed.decode(content, batchedValue);
    this.context = context;
    if (hasUnknownUser(feed.options)) context.client.resetUnknownUser();
    this.storage = new FeedStorage(feed, context.store, context.pageFloors, context.options.namespace, (key, row) => context.engine.appendEntry(key, row));
    this.pollJudge = new PollJudge(feed, context.providers, context.referenceClock, (lease) => this.poller instanceof Poller && this.poller.pollBefore(lease), this.storage.refusedVersions);
    this.display = new FeedDisplay(
      feed,
      this.storage,
      context.startEpoch,
      this.pollJudge,
      () => this.publishState(),
      (cause) => context.emit({ type: 'error', error: new Error(`source "${feed.key}": invalid content from a peer: ${cause.message}`, { cause }) }),
    );
    this.awaitRestoration();
  }

  get lastPolled(): PolledVersion | undefined {
    return this.display.lastPolled;
  }

  /** Reads the clocks, so the result is right even if timers are late. */
  getState(): FeedState<T> {
    const next = this.computeState();
    const { state } = this;
    const isSame = (['status', 'staleReason', 'content', 'epoch', 'version', 'cached'] as const).every((key) => next[key] === state[key]);
    // Each failed retry creates a new Error, which is no change of state.
    if (isSame && next.error?.message === state.error?.message) return state;
    this.state = next;
    queueMicrotask(() => this.notifyListeners());
    return next;
  }

  /** Adds a listener and calls it with the current state. */
  addListener(listener: (state: FeedState<T>) => void, feed: FeedDefinition<T>): void {
    this.updateCredentials(feed);
    this.publishState();
    this.listeners.set(listener, feed);
    callListener(listener, this.state);
  }

  /** Reports whether `listener` was present. */
  removeListener(listener: (state: FeedState<T>) => void): boolean {
    if (!this.listeners.delete(listener)) return false;
    this.updateCredentials(this.feed);
    return true;
  }

  setMode(mode: Mode | undefined, isSuspended: boolean): void {
    if (this.isClosed) return;
    if (mode !== this.mode) {
      this.mode = mode;
      clearTimeout(this.handoverTimer);
      this.handoverTimer = mode === 'mesh' && this.poller ? setTimeout(() => this.endHandover(), HANDOVER_TIMEOUT_MS) : undefined;
      if (mode !== 'mesh') this.display.withdraw('mesh');
      else if (this.meshCandidate) this.display.offer(this.meshCandidate);
    }
    // A page that returns from the back-forward cache shows its old pixels before any script runs.
    if (isSuspended || mode === 'off') this.display.revokeLeases();
    // Another tab's row of a private feed may be another account's. This tab's next page is like a reload.
    const sharesFloor = this.feed.options.scope === 'public' || this.context.hasLeftPage;
    if (this.isSuspended && !isSuspended && sharesFloor && this.display.refreshStoredEntry()) this.awaitRestoration();
    this.isSuspended = isSuspended;
    this.update();
  }

  /** Makes the feed catch up as in a new page. The page must be suspended. */
  restart(): void {
    this.display.restart();
  }

  /** Reports whether the last poll had an older version of this feed, which keeps `other` in the same response from being live. */
  isRefuting(other: FeedController<unknown>): boolean {
    return this.lastResponse?.batchReadings?.has(other.feed.id) === true && this.pollJudge.isRefutingBatch();
  }

  /** Keeps the HTTP status of a request for `requested`, if that is this feed or can share a request with it. */
  recordResponse(requested: FeedDefinition, status: number): void {
    const { feed } = this;
    const isIncluded = feed.format.batch ? feed.format.batch.key === requested.format.batch?.key : feed.id === requested.id && getSubscriptionKey(feed) === getSubscriptionKey(requested);
    if (!isIncluded) return;
    Object.assign(this.history, { lastHttpStatus: status, lastResponseAt: Date.now() });
    this.hasSuccessfulStatus = status < 300 && !feed.format.stream;
  }

  inspectTransports(): TransportDetails {
    const { poller, pollOutcome } = this;
    const pollDelayMs = poller instanceof Poller ? poller.getNextPollDelayMs() : undefined;
    const polling = poller && { nextRequestAt: pollDelayMs === undefined ? null : Math.round(Date.now() + pollDelayMs), lastRequestError: pollOutcome instanceof Error ? pollOutcome.message : null };
    return { isSubscribed: true, mode: this.mode, ...this.history, ...this.coreInspection, lastRequestError: this.meshRequestError?.message, ...polling };
  }

  handleOnline(): void {
    this.poller?.handleOnline();
  }

  close(): void {
    this.listeners.clear();
    this.context.refusedItems.recordUnsubscription(this);
    this.setMode(undefined, true);
    this.isClosed = true;
    clearTimeout(this.restartTimer);
    this.storage.close();
  }

  /** Starts and stops transports to match the mode and the engine's state, and publishes the feed's state. */
  update(): void {
    const { feed, context } = this;
    const mode = this.isSuspended ? undefined : this.mode === 'mesh' && this.mayFallBack() && lacksWebRtc() ? 'direct' : this.mode;
    if (this.handoverTimer !== undefined && isLive(this.meshCandidate)) return this.endHandover();
    this.updateFallbackTimer(mode === 'mesh' && this.mayFallBack() && (context.engine.getState() !== 'running' || context.engine.isUnresponsive()));

    if (mode === 'direct' || mode === 'shadow' || (mode === 'mesh' && (this.handoverTimer !== undefined || this.isFallingBack()))) {
      this.poller ??= this.createPoller();
    } else if (this.poller) {
      this.stopPolling();
      this.display.withdraw('direct');
    }

    if (this.isRestored && (mode === 'mesh' || mode === 'shadow')) {
      this.unsubscribeFromEngine ??= context.engine.subscribe(this);
    } else {
      this.leaveEngine();
    }

    if (mode !== 'shadow') {
      this.comparator?.stop();
      this.comparator = undefined;
    } else if (!this.comparator) {
      this.comparator = new ShadowComparator(feed, () => isLive(this.meshCandidate), context.emit);
      if (this.meshCandidate) this.comparator.addMeshEntry(this.meshCandidate.entry);
    }

    this.display.reconsider();
    this.publishState();
  }

  startSubscription(): ReturnType<EngineSubscriber['startSubscription']> {
    return this.display.startCoreOrder();
  }

  handleRecord(entry: Entry, origin: Origin): void {
    if (this.meshCandidate && entry.version > this.meshCandidate.entry.version) this.context.refusedItems.recordAdvance(this, entry.version);
    this.meshCandidate = { transport: 'mesh', entry, origin, receivedAt: Date.now(), lease: undefined };
    this.checkProviderTimes(entry);
    this.comparator?.addMeshEntry(entry);
    if (this.mode === 'mesh') this.display.offer(this.meshCandidate);
  }

  handleLease(lease: Deadline | undefined): void {
    if (this.meshCandidate) this.meshCandidate.lease = lease;
  }

  handleStatus(status: CoreStatus, itemError: string | undefined): void {
    this.meshStatus = status;
    this.itemError = itemError === undefined ? undefined : new Error(itemError);
    this.update();
  }

  handleInspection(inspection: CoreInspection): void {
    this.coreInspection = inspection;
  }

  handleInvalidSource(error: Error): void {
    this.sourceError = error;
    this.context.emit({ type: 'error', error });
    this.publishState();
  }

  handleOutdatedRequest(): void {
    // The end of a subscription aborts its request, unless that is a batch.
    if (this.feed.format.batch) return;
    this.leaveEngine();
    this.update();
  }

  handleRequestFinished(durationMs: number, error: Error | undefined): void {
    this.meshRequestError = error;
    this.emitRequest('mesh', durationMs, error);
  }

  /** Takes the credentials of the oldest listener, or without one those of `defaultFeed`. Other settings than `fetch` restart the transports. */
  private updateCredentials(defaultFeed: FeedDefinition<T>): void {
    const [oldest = defaultFeed] = this.listeners.values();
    // Polls, records and the stored value must be decoded alike.
    const feed = { ...oldest, decode: this.decode };
    if (feed.requestSettings === this.feed.requestSettings && Boolean(feed.options.fetch) === Boolean(this.feed.options.fetch)) {
      // The engine's requests read `fetch` from `this.feed`.
      this.feed = feed;
      if (this.poller) this.poller.feed = feed;
    } else if (this.restartTimer === undefined) {
      this.restartTimer = setTimeout(() => {
        this.restartTimer = undefined;
        this.updateCredentials(this.feed);
      }, MIN_RESTART_INTERVAL_MS);
      const isSubscriptionKept = this.canKeepSubscription(feed);
      this.feed = feed;
      const { poller, pollOutcome } = this;
      if (poller) {
        poller.stop();
        this.poller = this.createPoller();
        this.pollOutcome = this.poller instanceof Poller && poller instanceof Poller && this.poller.inheritSchedule(poller) ? pollOutcome : undefined;
      }
      if (isSubscriptionKept) this.context.engine.updateCredentials(this);
      else this.leaveEngine();
      this.update();
    }
  }

  /** Reports whether the core can take the headers and secrets of `next` and keep its election. A failure or an open long poll needs a restart. */
  private canKeepSubscription({ options, contract, format }: FeedDefinition<T>): boolean {
    const { options: previous } = this.feed;
    const isHealthy = (this.meshStatus === 'live' || this.meshStatus === 'expired') && !this.meshRequestError && !this.sourceError;
    const isSameTransport = options.url === previous.url && options.maxRequestsPerMinute === previous.maxRequestsPerMinute && options.pollIntervalMs === previous.pollIntervalMs;
    // A new Worker defers an oracle's subscription until it has the verifier, and a second message would replace the first.
    return isHealthy && isSameTransport && contract.timing !== 'long_poll' && !format.prepare;
  }

  /** Keeps the feed out of the engine until its stored entry has been read. */
  private awaitRestoration(): void {
    const { feed, display: { restored } } = this;
    this.isRestored = false;
    if (feed.format.batch && feed.isVersioned) this.context.providers.addRestoration(feed.id, restored);
    void restored.then(() => {
      this.isRestored = restored === this.display.restored;
      this.update();
    });
  }

  private createPoller(): Poller<T> | StreamReader<T> {
    return new (this.feed.format.stream ? StreamReader : Poller)<T>(this.context, this.feed, {
      onResult: (outcome) => this.handlePoll(outcome),
      onRequestFinished: (durationMs, error) => this.emitRequest(this.mode === 'shadow' ? 'shadow' : 'direct', durationMs, error),
      onCapped: () => this.publishState(),
    });
  }

  private stopPolling(): void {
    this.poller?.stop();
    this.poller = this.pollOutcome = this.lastResponse = undefined;
  }

  private leaveEngine(): void {
    this.unsubscribeFromEngine?.();
    this.unsubscribeFromEngine = this.meshCandidate = this.sourceError = this.coreInspection = undefined;
    this.meshStatus = 'unconfirmed';
  }

  private handlePoll(outcome: DirectResult<T> | ProviderError): void {
    this.pollOutcome = outcome instanceof Error ? outcome : 'succeeded';
    const { hasSuccessfulStatus } = this;
    this.hasSuccessfulStatus = false;
    if (outcome instanceof Error) {
      // After a sign-out a provider refuses the request, or answers with a login page or an error in the body.
      if (outcome.kind === 'rejected') this.display.discardUnknownUsersValue('other');
      else if (outcome.kind === 'failed' && hasSuccessfulStatus) this.display.discardUnknownUsersValue('unknown');
      this.publishState();
    } else {
      const entry = buildEntry(outcome, 0);
      const offer = (): void => this.display.offer({ transport: 'direct', entry, origin: 'provider', polled: outcome, lease: undefined });
      const { providers, referenceClock } = this.context;
      const hasProviderTimes = Boolean(entry.asOf || entry.publishedAt || entry.nextAt);
      const sample = hasProviderTimes ? referenceClock.waitForSample() : undefined;
      const pending = [...providers.listRestorations(outcome.batchReadings), ...(sample ? [sample] : [])];
      this.checkProviderTimes(entry);
      this.lastResponse = outcome;
      if (pending.length === 0) offer();
      else void Promise.all(pending).then(() => this.lastResponse === outcome && offer());
      this.comparator?.addPolledEntry(entry, outcome.sentAt);
    }
  }

  private checkProviderTimes(entry: Entry): void {
    const { contract } = this.feed;
    // A record's hint does not reach the page.
    if (contract.timing === 'hint' || hasUsableTimes(contract, toSample(entry))) this.context.referenceClock.checkProviderTime(entry.asOf || entry.publishedAt || 0);
  }

  private emitRequest(mode: Mode, durationMs: number, error: Error | undefined): void {
    this.context.emit({ type: 'request', key: this.feed.key, parameters: this.feed.parameters, mode, durationMs, error });
  }

  private endHandover(): void {
    clearTimeout(this.handoverTimer);
    this.handoverTimer = undefined;
    this.update();
  }

  private mayFallBack(): boolean {
    const { options } = this.context;
    return Boolean(options.directFallback && !options.receiveOnly && this.feed.options.maxRequestsPerMinute);
  }

  private updateFallbackTimer(isEngineMissing: boolean): void {
    if (!isEngineMissing) {
      clearTimeout(this.fallbackTimer);
      [this.fallbackTimer, this.isEngineOverdue] = [undefined, false];
      return;
    }
    this.fallbackTimer ??= setTimeout(() => {
      this.isEngineOverdue = true;
      this.update();
    }, FALLBACK_DELAY_MS);
  }

  /** Reports whether the page polls in place of an engine that cannot load, or that hangs. A running engine has its own fallback. */
  private isFallingBack(): boolean {
    return this.mayFallBack() && (this.isEngineOverdue || this.context.engine.loadError !== undefined);
  }

  private publishState(): void {
    const { feed, meshCandidate } = this;
    if (this.mode === 'mesh' && meshCandidate && feed.format.batch && feed.isVersioned && this.mayRestOnRequests(meshCandidate.entry)) {
      this.context.refusedItems.set(this, this.display.isBehindPoll(meshCandidate), this.display.getRemainingLeaseMs() > 0);
    } else {
      this.context.refusedItems.remove(this);
    }
    const lastValue = this.display.value ?? this.display.cached;
    if (this.poller && lastValue) this.pollJudge.recordShown(lastValue);
    // The lease is read before the state, so that a state that is live always has a timer.
    const remainingMs = this.display.getRemainingLeaseMs();
    this.history.leaseEndsAt = remainingMs > 0 ? Math.round(Date.now() + remainingMs) : this.history.leaseEndsAt && Math.min(this.history.leaseEndsAt, Date.now());
    clearTimeout(this.expiryTimer);
    if (remainingMs > 0 && !this.isSuspended) this.expiryTimer = setTimeout(() => this.update(), Math.ceil(remainingMs));
    this.getState();
    this.notifyListeners();
  }

  /** Reports whether an unchanged answer can have given `entry` its lease. */
  private mayRestOnRequests(entry: Entry): boolean {
    const { contract } = this.feed;
    return !entry.asOf && (contract.hasMaxLag || !hasUsableTimes(contract, toSample(entry)));
  }

  private notifyListeners(): void {
    const { state } = this;
    if (state === this.notifiedState) return;
    this.notifiedState = state;
    for (const listener of [...this.listeners.keys()]) {
      // A listener may unsubscribe another, or cause a newer state to be delivered.
      if (this.listeners.has(listener) && this.notifiedState === state) callListener(listener, state);
    }
  }

  private computeState(): FeedState<T> {
    const { value, cached } = this.display;
    const error = this.getError();
    if (error) return value ? { status: 'error', error, ...value } : { status: 'error', error, ...(cached && { cached }) };
    if (value && !this.isSuspended && this.mode !== 'off' && this.display.getRemainingLeaseMs() > 0 && !this.context.refusedItems.isOutdated(this)) return { status: 'live', ...value };
    const staleReason = this.getStaleReason();
    if (value) return { status: 'stale', staleReason, ...value };
    const state = staleReason === 'unconfirmed' || staleReason === 'expired' ? LOADING_STATE : { status: 'loading' as const, staleReason };
    return cached ? { ...state, cached } : state;
  }

  private getError(): Error | undefined {
    if (this.poller) return this.pollOutcome instanceof Error && this.pollOutcome.kind === 'rejected' ? this.pollOutcome : undefined;
    if (!this.unsubscribeFromEngine) return undefined;
    const requestError = this.meshStatus === 'provider_rejected' ? (this.itemError ?? this.meshRequestError ?? this.rejectedError) : undefined;
    const { loadError, hasRun } = this.context.engine;
    return this.sourceError ?? (navigator.onLine && !hasRun ? loadError : undefined) ?? requestError;
  }

  private getStaleReason(): StaleReason {
    const { pollOutcome, meshStatus } = this;
    if (this.isSuspended) return 'suspended';
    if (this.mode === 'off') return this.context.isOutdated ? 'outdated' : 'off';
    if (!navigator.onLine) return 'offline';
    if (pollOutcome instanceof Error) return pollOutcome.kind === 'throttled' ? 'provider_throttled' : 'provider_failed';
    if (this.poller?.isCapped) return 'request_capped';
    // A private floor may be another user's, which no later response need pass.
    if (pollOutcome && this.feed.options.scope === 'private' && !this.display.value && this.display.isPollBelowFloor) return 'below_stored_version';
    if (this.poller) return pollOutcome ? 'expired' : 'unconfirmed';
    if (this.context.engine.isUnresponsive()) return 'worker_unresponsive';
    if (this.meshCandidate?.isInvalid) return 'invalid_content';
    if (meshStatus === 'provider_rejected') return 'provider_failed';
    if (meshStatus !== 'live') return meshStatus;
    // The core's live version is about to be shown, or is older than the stored one.
    return isLive(this.meshCandidate) && this.state.staleReason === 'unconfirmed' ? 'unconfirmed' : 'expired';
  }
}
