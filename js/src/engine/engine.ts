import { createWorker, getCurveUrl, getModuleUrl } from '../asset-urls.ts';
import { Deadline } from '../deadline.ts';
import type { Entry, Row } from '../entry.ts';
import { toError } from '../errors.ts';
import { scheduleGarbageCollection } from '../garbage-collection.ts';
import { getDeviceId } from '../local-settings.ts';
import { detectMobile } from '../page-lifecycle.ts';
import type { ProviderClient } from '../provider-client.ts';
import type { RequestCaps } from '../request-cap.ts';
import { watchServiceWorkers } from '../service-worker.ts';
import type { FeedDefinition } from '../sources/feed-definition.ts';
import type { MeshEvent, MeshOptions, MeshStats, Origin } from '../types.ts';
import { ConnectionPool } from './connection-pool.ts';
import { FIRST_OFFER_COUNT, FirstSocket } from './first-socket.ts';
import { IceServers } from './ice-servers.ts';
import { LeaderElection, type WorkerPort } from './leader-election.ts';
import type { CoreInspection, CoreStats, CoreStatus, PageMessage, Setting, SettingMessage, SocketCommand, WorkerMessage } from './messages.ts';
import { getGroupName } from './peer-group.ts';
import { canWorkerFetch, preconnect, RequestRunner, type RequestOwner } from './request-runner.ts';

/** The Worker sends a heartbeat every second. After this silence it is reported as unresponsive. */
const UNRESPONSIVE_AFTER_MS = 3000;
/** After this silence, counted only while the page runs, the Worker is replaced. */
const RESTART_AFTER_MS = 15_000;
const LOAD_TIMEOUT_MS = 120_000;
const MAX_RESTART_DELAY_MS = 60_000;
/** A Worker that has run in this page and does not load again most likely lacks the network, whose return fires no event behind a router. */
const MAX_RELOAD_DELAY_MS = 4000;
/** The time that a closing peer gets to send its last packets. */
const CLOSE_DELAY_MS = 500;
/** core.GetTimeout. It also covers the time before the Worker runs. */
const GET_TIMEOUT_MS = 30_000;
/** How long the option `preconnection` waits for a Worker, which may wait for the remote configuration. */
const PRECONNECTION_TIMEOUT_MS = 3000;

const EMPTY_STATS: CoreStats = {
  peerId: '',
  isJoined: false,
  isRouter: false,
  linkCount: 0,
  peerCountEstimate: 0,
  tabCountEstimate: 0,
  requestsPerMinuteEstimate: 0,
  watchedFeedCount: 0,
  relayedFeedCount: 0,
  heldVersionCount: 0,
  sentBytes: 0,
  receivedBytes: 0,
};

export interface EngineSubscriber extends RequestOwner {
  /** Called for each Worker that takes the subscription. Returns the record below which the core must display nothing, its epoch, and its age in storage or zero. */
  startSubscription(): { restored: Uint8Array | undefined; restoredEpoch: number; restoredAgeMs: number };
  handleRecord(entry: Entry, origin: Origin): void;
  /** Replaces the lease of the last record. It outlasts the Worker that has given it. */
  handleLease(lease: Deadline | undefined): void;
  /** Follows each `handleLease`. `itemError` is set if the feed has failed in a batch. */
  handleStatus(status: CoreStatus, itemError: string | undefined): void;
  handleInspection(inspection: CoreInspection): void;
  handleInvalidSource(error: Error): void;
  /** Called after `updateCredentials` if a request with the previous credentials is open. */
  handleOutdatedRequest(): void;
}

type FeedMessage<Type> = Omit<Extract<PageMessage, { type: Type }>, 'document' | 'parameters'>;

interface PendingGet {
  feed: FeedDefinition;
  version: bigint;
  hash: string | undefined;
  startedAt: number;
  /** How many Workers have received the call. */
  sendCount: number;
  /** The contents that have arrived, and their number, once the Worker has reported that they are unconfirmed. */
  unconfirmed?: { entries: Entry[]; count: number } | undefined;
  finish(result: Entry | Entry[] | Error | undefined): void;
}

/** The use of one Worker: the page's own, or the leader's. */
interface Session {
  worker: WorkerPort;
  /** Set if the Worker is the page's own. */
  connections: ConnectionPool | undefined;
  firstSocket?: FirstSocket;
  requests: RequestRunner;
  isRunning: boolean;
  startedAt: number;
  silenceMs: number;
  hasServiceWorker: boolean;
  hasEntryLog?: boolean | undefined;
  /** One for each `append_entry` without an answer, in order, also if it has been given up. */
  pendingAppends: ((isStored: boolean) => void)[];
  stopWatching?: () => void;
}

/** Runs the mesh engine in a Worker, or uses that of another tab, and replaces the Worker if it fails. Subscriptions outlive Workers. */
export class Engine {
  /** Why the last Worker could not start, until one does. */
  loadError: Error | undefined;
  /** Set once a Worker has started, which shows that the site serves it and the browser can run it. */
  hasRun = false;
  /** Returns the bounds on UTC minus `performance.now()`, if the page has them. */
  getUtcOffsets: (() => { minOffset: number; maxOffset: number } | undefined) | undefined;
  private session: Session | undefined;
  /** Set while the engine is enabled and shares its peer. */
  private election: LeaderElection | undefined;
  private isEnabled = false;
  private stopCollecting: (() => void) | undefined;
  private restartTimer: ReturnType<typeof setTimeout> | undefined;
  private failureCount = 0;
  /** The option `preconnection`, until a Worker has it or it is closed. */
  private preconnection: MeshOptions['preconnection'];
  private nextHandle = 1;
  private readonly subscribers = new Map<number, EngineSubscriber>();
  private readonly gets = new Map<number, PendingGet>();
  /** The functions that finish each graceful close at once. */
  private readonly closingSessions = new Set<() => void>();
  private sessionStats = EMPTY_STATS;
  /** The bytes are those of the page's earlier Workers. */
  private readonly counters = { displayCount: 0, sharedDisplayCount: 0, sentBytes: 0, receivedBytes: 0 };
  private readonly settings = new Map<Setting['type'], SettingMessage>();
  private readonly options: MeshOptions;
  private readonly client: ProviderClient;
  private readonly caps: RequestCaps;
  private readonly emit: (event: MeshEvent) => void;
  private readonly onStateChange: () => void;
  /** Called after each batch of the Worker's messages. */
  private readonly onBatch: () => void;

  constructor(options: MeshOptions, client: ProviderClient, caps: RequestCaps, emit: (event: MeshEvent) => void, onStateChange: () => void, onBatch: () => void) {
    this.caps = caps;
    this.options = options;
    this.client = client;
    this.emit = emit;
    this.onStateChange = onStateChange;
    this.onBatch = onBatch;
    this.preconnection = options.preconnection;
    if (this.preconnection) setTimeout(() => this.closePreconnection(), PRECONNECTION_TIMEOUT_MS);
  }

  getState(): MeshStats['engine'] {
    if (!this.isEnabled) return 'stopped';
    return this.session?.isRunning ? 'running' : this.loadError ? 'failed' : 'starting';
  }

  isUnresponsive(): boolean {
    return this.session?.isRunning ? this.session.silenceMs > UNRESPONSIVE_AFTER_MS : this.isEnabled && this.failureCount > 0;
  }

  /** Only the leader counts the peer's bytes, so that the sum over tabs is right. */
  getStats(): Omit<MeshStats, 'engine' | 'modes' | 'paidRequestCount'> {
    const { counters, sessionStats } = this;
    const isLeader = this.session?.connections !== undefined;
    const own = isLeader ? sessionStats : EMPTY_STATS;
    return { ...sessionStats, isLeader, ...counters, sentBytes: counters.sentBytes + own.sentBytes, receivedBytes: counters.receivedBytes + own.receivedBytes };
  }

  enable(): void {
    if (this.isEnabled) return;
    this.isEnabled = true;
    this.stopCollecting = scheduleGarbageCollection();
    const groupName = getGroupName(this.options);
    const handlers = { onLead: (isShared: boolean) => this.startWorker(isShared ? groupName : undefined), onFollow: (port: WorkerPort) => this.startSession(port, false) };
    this.election = this.options.sharePeer === false ? undefined : LeaderElection.open(groupName, handlers);
    if (this.election) this.election.rejoin();
    else this.startWorker(undefined);
  }

  /** Leaves the mesh. Unless `isGraceful`, every connection is closed before this returns. */
  disable(isGraceful: boolean): void {
    this.isEnabled = false;
    this.stopCollecting?.();
    this.failureCount = 0;
    clearTimeout(this.restartTimer);
    this.endSession(isGraceful);
    this.election?.close();
    this.election = undefined;
    if (isGraceful) return;
    this.closePreconnection();
    for (const finish of this.closingSessions) finish();
  }

  subscribe(subscriber: EngineSubscriber): () => void {
    const handle = this.nextHandle++;
    this.subscribers.set(handle, subscriber);
    this.sendSubscription(handle, subscriber);
    return () => {
      this.subscribers.delete(handle);
      this.post({ type: 'unsubscribe', handle });
    };
  }

  /** Gives later requests the headers and secrets that the subscriber's feed has now. The core must have taken the subscription. */
  updateCredentials(changed: EngineSubscriber): void {
    for (const [handle, subscriber] of this.subscribers) {
      if (subscriber === changed) this.postFeed(subscriber, { type: 'subscribe', handle, restored: undefined, workerBaseUrl: this.getWorkerBaseUrl(subscriber) });
    }
  }

  /** Resolves to whether the Worker has stored `row` in its log. */
  appendEntry(storageKey: string, row: Row): Promise<boolean> {
    const { session } = this;
    if (!session?.hasEntryLog || this.isUnresponsive()) return Promise.resolve(false);
    this.post({ type: 'append_entry', storageKey, row });
    return new Promise((resolve) => session.pendingAppends.push(resolve));
  }

  /** Resolves to an array if the version may name other contents than those found. */
  get(feed: FeedDefinition, version: bigint, hash: string | undefined): Promise<Entry | Entry[] | undefined> {
    return new Promise((resolve, reject) => {
      const handle = this.nextHandle++;
      const finish: PendingGet['finish'] = (result) => {
        clearTimeout(timer);
        this.gets.delete(handle);
        // What a replaced Worker had found is lost, so the lack of a content shows nothing.
        const isInterrupted = pending.sendCount > (this.session?.isRunning ? 1 : 0);
        if (result instanceof Error) reject(result);
        else if (!result && isInterrupted) reject(new Error(`get found no content of version ${version}, but the peer was replaced during the call: repeat it`));
        else resolve(result);
      };
      const pending: PendingGet = { feed, version, hash, startedAt: performance.now(), sendCount: 0, finish };
      const timer = setTimeout(() => finish(this.loadError), GET_TIMEOUT_MS);
      this.gets.set(handle, pending);
      this.sendGet(handle, pending);
    });
  }

  failGets(error: Error): void {
    for (const pending of this.gets.values()) pending.finish(error);
  }

  reportVisibility(): void {
    this.post({ type: 'visibility', isHidden: document.visibilityState === 'hidden' });
  }

  /** Passes a value of the remote configuration to this and each later Worker, if it has changed. */
  applySetting(setting: Setting): void {
    const previous = this.settings.get(setting.type);
    if (previous && JSON.stringify(previous) === JSON.stringify({ ...previous, ...setting })) return;
    const message = { ...setting, changedAt: Date.now() };
    this.settings.set(setting.type, message);
    this.post(message);
  }

  /** Passes on the current bounds of the reference clock. */
  reportReferenceClock(): void {
    const offsets = this.getUtcOffsets?.();
    const [sentAtWallMs, now] = [Date.now(), performance.now()];
    if (offsets) this.post({ type: 'set_reference_clock', earliestMs: now + offsets.minOffset, latestMs: now + offsets.maxOffset, sentAtWallMs });
  }

  /** Counts a request of the page against the core's caps, so that the tab is not elected without a token. */
  chargeRequest(key: string, isTabWide: boolean): void {
    this.post({ type: 'charge_request', key, isTabWide });
  }

  reportOnline(): void {
    if (!this.isEnabled || this.session?.isRunning) return this.post({ type: 'online' });
    // A load that has failed or is pending began without the network.
    this.disable(false);
    this.loadError = undefined;
    this.enable();
  }

  /** Counts `elapsedMs` of the page's running time toward the Worker's silence. */
  checkHeartbeat(elapsedMs: number): void {
    const { session } = this;
    if (!session) return;
    const wasUnresponsive = this.isUnresponsive();
    session.silenceMs += elapsedMs;
    if (this.isUnresponsive()) for (const resolve of session.pendingAppends) resolve(false);
    const timeoutMs = session.isRunning ? RESTART_AFTER_MS : LOAD_TIMEOUT_MS;
    if (session.silenceMs > timeoutMs) this.handleFailure(`the Worker sent nothing for ${timeoutMs} ms`);
    else if (this.isUnresponsive() !== wasUnresponsive) this.onStateChange();
  }

  private closePreconnection(): void {
    for (const connection of [this.preconnection?.socket, ...(this.preconnection?.peerConnections ?? [])]) connection?.close();
    this.preconnection = undefined;
  }

  private post(message: PageMessage): void {
    if (this.session?.isRunning) this.session.worker.postMessage(message, []);
  }

  private postFeed(owner: { feed: FeedDefinition }, message: FeedMessage<'subscribe'> | FeedMessage<'get'>): void {
    if (this.session?.isRunning) this.post({ ...message, ...this.session.requests.describeFeed(owner) });
  }

  /** A follower sends its own requests, so that they pass its caps, its `Retry-After` delays and its service worker. */
  private getWorkerBaseUrl({ feed }: EngineSubscriber): string | undefined {
    return this.session?.connections && canWorkerFetch(feed) && !this.client.retryDelays.get(feed) ? document.baseURI : undefined;
  }

  private sendSubscription(handle: number, subscriber: EngineSubscriber): void {
    const workerBaseUrl = this.getWorkerBaseUrl(subscriber);
    this.postFeed(subscriber, { type: 'subscribe', handle, ...subscriber.startSubscription(), workerBaseUrl });
  }

  private sendGet(handle: number, pending: PendingGet): void {
    if (!this.session?.isRunning) return;
    pending.unconfirmed = undefined;
    // A later Worker continues within the time limits of the first.
    const elapsedMs = pending.sendCount++ === 0 ? 0 : Math.floor(performance.now() - pending.startedAt);
    this.postFeed(pending, { type: 'get', handle, version: pending.version, hash: pending.hash, elapsedMs });
  }

  private addGetEntry(handle: number, entry: Entry): void {
    const pending = this.gets.get(handle);
    if (!pending?.unconfirmed) pending?.finish(entry);
    else if (pending.unconfirmed.entries.push(entry) === pending.unconfirmed.count) pending.finish(pending.unconfirmed.entries);
  }

  /** Replaces the session. The previous one may have a Worker that has lost the lock. */
  private startSession(worker: WorkerPort, isLeader: boolean): Session {
    this.endSession(true);
    const reportError = (error: Error): void => this.emit({ type: 'error', error });
    const post = (message: PageMessage, transfer: Transferable[] = []): void => worker.postMessage(message, transfer);
    const session: Session = {
      worker,
      connections: isLeader ? new ConnectionPool(new IceServers(this.options, reportError), post, reportError) : undefined,
      requests: new RequestRunner(this.client, this.caps, post, isLeader),
      isRunning: false,
      startedAt: performance.now(),
      silenceMs: 0,
      hasServiceWorker: false,
      pendingAppends: [],
    };
    this.session = session;
    worker.onmessage = ({ data: messages }) => {
      for (const message of messages) {
        if ('link' in message) session.connections?.handleCommand(message);
        else if (message.type === 'socket_command') session.firstSocket?.handleCommand(message);
        else if (this.session === session) this.handleMessage(session, message);
      }
      this.onBatch();
    };
    return session;
  }

  private startWorker(groupName: string | undefined): void {
    const { namespace, trackers, isMobile, receiveOnly, directFallback } = this.options;
    let worker: Worker;
    try {
      worker = createWorker(this.options);
    } catch (error) {
      this.endSession(true);
      queueMicrotask(() => this.handleFailure(`cannot create the Worker: ${toError(error).message}`));
      return;
    }
    const session = this.startSession(worker, true);
    const firstSocket = (session.firstSocket = new FirstSocket(trackers, this.preconnection?.socket, (error) => queueMicrotask(() => this.emit({ type: 'error', error }))));
    // A connection from the HTML need not have the policy.
    if (this.options.iceTransportPolicy !== 'relay') session.connections?.addSpares(this.preconnection?.peerConnections ?? []);
    else for (const peerConnection of this.preconnection?.peerConnections ?? []) peerConnection.close();
    this.preconnection = undefined;
    if (this.election) this.election.isWorkerStarting = true;
    session.stopWatching = watchServiceWorkers(() => {
      if (!session.hasServiceWorker) this.post({ type: 'service_worker_found' });
      session.hasServiceWorker = true;
    });
    worker.onerror = (event) => {
      event.preventDefault();
      if (this.session === session) this.handleFailure(event.message || 'cannot load the Worker: check that worker.js is served, or set workerUrl, and that worker-src allows it');
    };
    worker.postMessage({
      type: 'start',
      groupName,
      firstTrackerIndex: firstSocket.trackerIndex,
      wasmUrl: getModuleUrl(this.options),
      options: {
        namespace,
        trackers: [...trackers],
        device: getDeviceId(namespace),
        isMobile: isMobile ?? detectMobile(),
        isReceiveOnly: receiveOnly ?? false,
        hasDirectFallback: directFallback ?? false,
        curveUrl: getCurveUrl(this.options),
        signers: this.client.signers,
      },
    } satisfies PageMessage);
    firstSocket.relayEvents((report) => worker.postMessage(report));
    session.connections?.setSpareCount(FIRST_OFFER_COUNT);
  }

  private endSession(isGraceful: boolean): void {
    const { session } = this;
    if (!session) return;
    this.post({ type: 'close' });
    const { sentBytes, receivedBytes } = this.getStats();
    Object.assign(this.counters, { sentBytes, receivedBytes });
    this.session = undefined;
    this.sessionStats = EMPTY_STATS;
    session.requests.close();
    for (const resolve of session.pendingAppends) resolve(false);
    session.stopWatching?.();
    const finish = (): void => {
      this.closingSessions.delete(finish);
      session.worker.onmessage = null;
      session.connections?.close();
      session.firstSocket?.close();
      session.worker.terminate();
    };
    if (isGraceful && session.isRunning && session.connections) {
      this.closingSessions.add(finish);
      setTimeout(finish, CLOSE_DELAY_MS);
    } else {
      finish();
    }
  }

  private handleFailure(message: string): void {
    if (!this.isEnabled) return;
    const error = new Error(`the mesh engine failed: ${message}`);
    const maxDelayMs = this.hasRun && !this.session?.isRunning ? MAX_RELOAD_DELAY_MS : MAX_RESTART_DELAY_MS;
    if (!this.session?.isRunning) this.loadError = error;
    else if (performance.now() - this.session.startedAt > MAX_RESTART_DELAY_MS) this.failureCount = 0;
    this.endSession(false);
    const delayMs = Math.min(1000 * 2 ** this.failureCount++, maxDelayMs);
    clearTimeout(this.restartTimer);
    // Another tab's Worker may run meanwhile.
    this.election?.resign();
    this.restartTimer = setTimeout(() => (this.election ? this.election.requestLock() : this.startWorker(undefined)), delayMs * (0.5 + Math.random()));
    this.emit({ type: 'error', error });
    this.onStateChange();
  }

  private handleHeartbeat(session: Session, stats: CoreStats): void {
    const hasStateChanged = !session.isRunning || this.isUnresponsive();
    this.sessionStats = stats;
    session.silenceMs = 0;
    // A router answers most offers.
    session.connections?.setSpareCount(stats.isRouter ? 1 : 0);
    if (!session.isRunning) {
      session.isRunning = this.hasRun = true;
      this.loadError = undefined;
      if (this.election) this.election.isWorkerStarting = false;
      this.reportVisibility();
      for (const setting of this.settings.values()) this.post(setting);
      this.reportReferenceClock();
      if (session.hasServiceWorker) this.post({ type: 'service_worker_found' });
      this.subscribers.forEach((subscriber, handle) => this.sendSubscription(handle, subscriber));
      if (session.connections && this.subscribers.size > 0) this.post({ type: 'subscriptions_sent' });
      this.gets.forEach((pending, handle) => this.sendGet(handle, pending));
    }
    if (hasStateChanged) this.onStateChange();
  }

  private handleMessage(session: Session, message: Exclude<WorkerMessage, { link: number } | SocketCommand>): void {
    const subscriber = 'handle' in message ? this.subscribers.get(message.handle) : undefined;
    switch (message.type) {
      case 'record':
        this.addGetEntry(message.handle, message.entry);
        if (subscriber) this.counters.displayCount++;
        if (subscriber && message.origin === 'peer') this.counters.sharedDisplayCount++;
        return subscriber?.handleRecord(message.entry, message.origin);
      case 'entry_appended':
        return session.pendingAppends.shift()?.(message.isStored);
      case 'freshness':
        if (!message.isCatchingUp) subscriber?.handleLease(message.status === 'live' ? Deadline.afterMessage(message.leaseMs, message.sentAtWallMs) : undefined);
        return subscriber?.handleStatus(message.status, message.itemError);
      case 'inspection':
        return subscriber?.handleInspection(message.inspection);
      case 'subscription_failed':
        return subscriber?.handleInvalidSource(new Error(message.message));
      case 'request_outdated':
        return subscriber?.handleOutdatedRequest();
      case 'get_unconfirmed': {
        const pending = this.gets.get(message.handle);
        if (pending) pending.unconfirmed = { entries: [], count: message.count };
        return;
      }
      case 'get_failed':
        return this.gets.get(message.handle)?.finish(message.message ? new Error(message.message) : undefined);
      case 'preconnect':
        return subscriber && preconnect(subscriber.feed);
      case 'fetch':
        return session.requests.start(message, subscriber);
      case 'fetch_sent':
        return session.requests.addSent(message.request, subscriber);
      case 'stream_send':
        return session.requests.sendStreamMessage(message.request, message.text);
      case 'check_content':
        return session.requests.checkContent(message.request, message.content);
      case 'check_items':
        return void session.requests.checkItems(message.request, message.items);
      case 'finish_fetch':
        return session.requests.finish(message);
      case 'event': {
        const { kind: type, feedId, version, hash } = message;
        const reference = subscriber && { key: subscriber.feed.key, parameters: subscriber.feed.parameters };
        if (type === 'held' || type === 'saved') return this.emit({ type, feedId, version, hash, ...reference });
        return this.emit(type === 'joined' || type === 'isolated' ? { type } : { type, feedId, version, ...reference });
      }
      case 'ping':
        return this.post({ type: 'pong' });
      case 'replaced':
        return this.election?.yieldToLeader();
      case 'reference_clock_lost':
        return this.reportReferenceClock();
      case 'stats':
        session.hasEntryLog = message.hasEntryLog;
        return this.handleHeartbeat(session, message.stats);
      case 'error':
        return this.emit({ type: 'error', error: new Error(message.message) });
      case 'crashed':
        return this.handleFailure(message.message);
    }
  }
}
