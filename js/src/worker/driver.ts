import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import type { CoreEventKind, CoreStatus, EngineOptions, ItemCheck, PageMessage, WorkerMessage } from '../engine/messages.ts';
import { toError } from '../errors.ts';
import type { WasmImports } from './abi.ts';
import { CurveLoader } from './curve-loader.ts';
import { EarlyJoin } from './early-join.ts';
import { EntryLogWriter } from './entry-log-writer.ts';
import { HeldStore } from './held-store.ts';
import { Outbox } from './outbox.ts';
import { Requests } from './requests.ts';
import { SiblingWatch } from './sibling-watch.ts';
import { WasmPeer } from './wasm-peer.ts';

/** The statistics are also the Worker's heartbeat. */
const STATS_INTERVAL_MS = 1000;
/** A timer this late in a hidden tab shows that the browser throttles Workers too. */
const THROTTLED_LATENESS_MS = 400;
/** Indexed by core.Origin. */
const ORIGINS = ['peer', 'provider', 'storage'] as const;

const toUnsigned = (value: bigint): bigint => BigInt.asUintN(64, value);
const formatId = (id: bigint): string => toUnsigned(id).toString(16).padStart(16, '0');

/** Connects the WebAssembly module to the page, the data channels and the trackers. */
export class Driver {
  readonly entryLog = new EntryLogWriter();
  private statsTimer: ReturnType<typeof setInterval> | undefined;
  private siblings: SiblingWatch | undefined;
  private linkCount = 0;
  private isHidden = false;
  private isThrottled = false;
  private currentMessage: PageMessage | undefined;
  /** The subscriptions and gets that wait for the curve, by handle. */
  private readonly deferredMessages = new Map<number, PageMessage>();
  private readonly curve: CurveLoader;
  private readonly peer: WasmPeer;
  private readonly earlyJoin: EarlyJoin;
  private readonly requests: Requests;
  private readonly heldStore: HeldStore;
  private readonly options: EngineOptions;
  private readonly outbox: Outbox;

  constructor(options: EngineOptions, postMessages: (messages: WorkerMessage[]) => void) {
    const outbox = new Outbox(postMessages);
    this.outbox = outbox;
    this.options = options;
    this.peer = new WasmPeer({
      onTimer: (latenessMs) => {
        if (this.isHidden && latenessMs > THROTTLED_LATENESS_MS) this.setThrottled(true);
      },
      onSleep: () => outbox.post({ type: 'reference_clock_lost' }),
      onCrash: (error) => outbox.post({ type: 'crashed', message: toError(error).message }),
    });
    this.curve = new CurveLoader(options.curveUrl, (error) => (error ? outbox.post({ type: 'error', message: error.message }) : this.repeatDeferredMessages()));
    this.earlyJoin = new EarlyJoin(options, this.peer, (command) => outbox.post(command));
    this.requests = new Requests(outbox, (report) => this.handleMessage(report));
    this.heldStore = new HeldStore(options.namespace, (message) => outbox.post({ type: 'error', message }));
    // This Worker may replace one of 0.4.0, whose entries an open tab of 0.3.0 deletes within 4 s.
    if (!options.isReceiveOnly) void this.heldStore.format1.synchronize(false);
  }

  /** May precede `start`, while the module loads. */
  startEarlyJoin(trackerIndex: number): void {
    this.earlyJoin.start(trackerIndex);
  }

  async start(module: WebAssembly.Module): Promise<void> {
    const { namespace, trackers, isMobile, isReceiveOnly, hasDirectFallback } = this.options;
    // The page's device id is in localStorage, which an application may clear while the held versions stay.
    const reading = isReceiveOnly ? this.options.device : this.heldStore.readDevice(this.options.device);
    const [device] = await Promise.all([reading, this.peer.instantiate(module, this.createImports())]);
    this.peer.call('start', [Date.now(), device, trackers.length, isMobile, isReceiveOnly, hasDirectFallback], namespace, this.earlyJoin.seed);
    this.peer.call('setSigners', [], this.options.signers);
    this.peer.call('readStats', []);
    this.earlyJoin.handleCoreStart();
    this.statsTimer = setInterval(() => {
      this.peer.call('readStats', []);
      this.repeatDeferredMessages(); // This retries a load that failed.
    }, STATS_INTERVAL_MS);
    if (isReceiveOnly) return;
    const restoreHeld = (): void => void this.heldStore.restore((keysAndValues) => this.peer.call('restoreHeld', [], ...keysAndValues));
    // The mesh gives a version to one tab of a browser, so the others take over its rows when it stops.
    this.siblings = new SiblingWatch(namespace, restoreHeld, this.heldStore.format1);
    restoreHeld();
  }

  handleMessage(message: PageMessage): void {
    const { peer } = this;
    if ('link' in message) return this.earlyJoin.links.handleReport(message);
    if (message.type === 'socket_event') return this.earlyJoin.firstSocket.handleReport(message);
    this.currentMessage = message;
    switch (message.type) {
      case 'subscribe':
        this.requests.setBaseUrl(message.handle, message.workerBaseUrl);
        if (this.requests.hasOpenRequest(message.handle)) this.outbox.post({ type: 'request_outdated', handle: message.handle });
        return peer.call('subscribe', [message.handle, message.tab ?? 0, message.restoredEpoch ?? 0, message.restoredAgeMs ?? 0, message.credentialsNumber ?? 0], message.document, message.parameters, message.restored ?? '');
      case 'unsubscribe':
        this.deferredMessages.delete(message.handle);
        this.requests.setBaseUrl(message.handle, undefined);
        return peer.call('unsubscribe', [message.handle]);
      case 'get':
        return peer.call('get', [message.handle, message.version, message.elapsedMs], message.document, message.parameters, hexToBytes(message.hash ?? ''));
      case 'extra_request':
        return peer.call('countRedirect', [message.request]);
      case 'response':
        return peer.call('handleResponse', [message.request, message.status], message.headers, message.body);
      case 'stream_line':
        return peer.call('handleStreamLine', [message.request], message.headers, message.line);
      case 'stream_data':
        return peer.call('handleStreamData', [message.request], message.data);
      case 'content_accepted':
        return peer.call('acceptContent', [message.request]);
      case 'items_checked':
        return peer.call('acceptItems', [message.request], Uint8Array.from(message.verdicts, Number));
      case 'request_failed':
        return peer.call('failRequest', [message.request, message.isOversized ?? false], message.message);
      case 'set_request_cap':
        this.requests.isCapped = message.perMinute < Infinity;
        return peer.call('setRequestCap', [message.perMinute]);
      case 'subscriptions_sent':
        return this.earlyJoin.replayEvents();
      case 'service_worker_found':
        this.requests.hasServiceWorker = true;
        return;
      case 'set_request_limits':
        return peer.call('setRequestLimits', [message.maxTotalPerMinute, message.optionalBudget]);
      case 'set_signers':
        return peer.call('setSigners', [], message.signers);
      case 'charge_request':
        return peer.call('chargeRequest', [message.isTabWide], message.key);
      case 'visibility':
        this.isHidden = message.isHidden;
        if (!message.isHidden) this.setThrottled(false);
        return;
      case 'online':
        // A peer with no link joins again at once instead of waiting for its backoff.
        if (this.linkCount > 0) return;
        peer.call('handleSleep', []);
        return this.outbox.post({ type: 'reference_clock_lost' });
      case 'set_reference_clock': {
        // The wall clock is the only one that both threads read alike, to a millisecond. If it has stepped, the bounds only widen.
        const queuedMs = Math.abs(Date.now() - message.sentAtWallMs) + 1;
        return peer.call('setReferenceClock', [message.earliestMs, message.latestMs + queuedMs]);
      }
      case 'close':
        peer.call('closePeer', []);
        peer.stop();
        this.heldStore.close();
        this.entryLog.close();
        this.siblings?.close();
        clearInterval(this.statsTimer);
    }
  }

  private repeatDeferredMessages(): void {
    const messages = [...this.deferredMessages.values()];
    this.deferredMessages.clear();
    for (const message of messages) this.handleMessage(message);
  }

  private setThrottled(isThrottled: boolean): void {
    if (isThrottled === this.isThrottled) return;
    this.isThrottled = isThrottled;
    this.peer.call('setTimersThrottled', [isThrottled]);
  }

  private createImports(): WasmImports {
    const { peer, earlyJoin, requests, heldStore, outbox } = this;
    const { links } = earlyJoin;
    const itemChecks: ItemCheck[] = [];
    return {
      send: (link, address, size) => links.send(link, peer.viewBytes(address, size)),
      openLink: (link, allowsTurn, ...offer) => earlyJoin.openLink(link, peer.readText(...offer) || undefined, allowsTurn !== 0),
      acceptAnswer: (link, ...answer) => earlyJoin.acceptAnswer(link, peer.readText(...answer)),
      closeLink: (link) => links.close(link),

      dialTracker: (connection, index) => earlyJoin.dialTracker(connection, index),
      disconnectTrackers: () => earlyJoin.disconnectTrackers(),
      sendToTracker: (index, ...message) => earlyJoin.sendToTracker(index, peer.readText(...message)),

      deliverRecord: (handle, epoch, version, revision, publishedAt, asOf, origin, contentAddress, contentSize, ...record) => {
        const entry = {
          epoch,
          version: toUnsigned(version),
          revision: toUnsigned(revision),
          publishedAt: publishedAt || undefined,
          asOf: asOf || undefined,
          content: peer.viewBytes(contentAddress, contentSize).slice(),
          record: peer.viewBytes(...record).slice(),
        };
        outbox.post({ type: 'record', handle, entry, origin: ORIGINS[origin] ?? 'peer' });
      },
      reportFreshness: (handle, address, size, errorAddress, errorSize, staleTimeMs, isCatchingUp) => {
        const status = peer.readText(address, size) as CoreStatus;
        const itemError = errorSize > 0 ? peer.readText(errorAddress, errorSize) : undefined;
        outbox.post({ type: 'freshness', handle, status, itemError, leaseMs: peer.getRemainingMs(staleTimeMs), sentAtWallMs: Date.now(), isCatchingUp: isCatchingUp !== 0 });
      },
      failSubscription: (handle, ...message) => outbox.post({ type: 'subscription_failed', handle, message: peer.readText(...message) }),
      reportUnconfirmed: (handle, count) => outbox.post({ type: 'get_unconfirmed', handle, count }),
      failGet: (handle, ...message) => outbox.post({ type: 'get_failed', handle, message: peer.readText(...message) }),

      deleteHeld: (...key) => heldStore.addChange(peer.viewBytes(...key).slice()),
      putHeld: (keyAddress, keySize, ...value) => heldStore.addChange(peer.viewBytes(keyAddress, keySize).slice(), peer.viewBytes(...value).slice()),
      commitHeld: () => {
        this.siblings?.reportWrite();
        void heldStore.commit().then((isSuccess) => peer.call('handleWriteResult', [isSuccess]));
      },

      preconnect: (handle) => outbox.post({ type: 'preconnect', handle }),
      fetch: (request, handle, ...slices) => requests.start({ type: 'fetch', request, handle, httpRequest: peer.readRequest(slices), isStream: slices[8] !== 0 }),
      sendStreamMessage: (request, ...text) => outbox.post({ type: 'stream_send', request, text: peer.readText(...text) }),
      // No subscription has the handle 0, so the page only counts it.
      countStreamedVersion: (request) => outbox.postTelemetry({ type: 'fetch_sent', request, handle: 0 }),
      checkContent: (request, ...content) => outbox.post({ type: 'check_content', request, content: peer.viewBytes(...content).slice() }),
      addItemCheck: (address, size, ...content) => itemChecks.push({ parameter: peer.readText(address, size), content: peer.viewBytes(...content).slice() }),
      checkItems: (request) => outbox.post({ type: 'check_items', request, items: itemChecks.splice(0) }),
      finishFetch: (request, ...message) => requests.finish(request, peer.readText(...message)),

      ...this.curve.createImports(peer),
      deferCall: () => {
        const message = this.currentMessage;
        if (message && 'handle' in message) this.deferredMessages.set(message.handle, message);
      },
      deliverReading: () => undefined,
      failDirect: () => undefined,

      reportInspection: (handle, parent, isFetcher, nextRequestMs, versionRequestCount, ...reason) => {
        const nextRequestAt = Math.round(Date.now() + peer.getRemainingMs(nextRequestMs)) || null;
        const inspection = { parent: parent ? formatId(parent) : null, isFetcher: isFetcher !== 0, nextRequestAt, versionRequestCount, ledgerReason: peer.readText(...reason) || null };
        outbox.postTelemetry({ type: 'inspection', handle, inspection });
      },
      reportStats: (peerId, isJoined, isRouter, linkCount, peerCountEstimate, watchedFeedCount, relayedFeedCount, heldVersionCount, ...figures) => {
        const [sentBytes, receivedBytes, tabCountEstimate, requestsPerMinuteEstimate] = figures;
        const gauges = { linkCount, peerCountEstimate, tabCountEstimate, requestsPerMinuteEstimate, watchedFeedCount, relayedFeedCount, heldVersionCount };
        const identity = { peerId: formatId(peerId), isJoined: isJoined !== 0, isRouter: isRouter !== 0 };
        this.linkCount = linkCount;
        const stats = { ...identity, ...gauges, sentBytes, receivedBytes };
        // The first statistics tell the page that the engine runs.
        outbox[this.statsTimer === undefined ? 'post' : 'postTelemetry']({ type: 'stats', stats, hasEntryLog: this.entryLog.isOpen });
      },
      reportEvent: (address, size, handle, feed, version, ...hashSlice) => {
        const kind = peer.readText(address, size) as CoreEventKind;
        const isFrequent = kind !== 'joined' && kind !== 'isolated';
        const hash = bytesToHex(peer.viewBytes(...hashSlice));
        outbox[isFrequent ? 'postTelemetry' : 'post']({ type: 'event', kind, handle, feedId: formatId(feed), version: toUnsigned(version), hash });
      },
      reportError: (...message) => outbox.post({ type: 'error', message: peer.readText(...message) }),
    };
  }
}
