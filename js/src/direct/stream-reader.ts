import { toError, withTimeout } from '../errors.ts';
import type { Sample } from '../lease/contract.ts';
import { isSameVersion, toSample } from '../lease/stream.ts';
import type { ProviderClient } from '../provider-client.ts';
import type { ReferenceClock } from '../reference-clock.ts';
import type { RequestCaps } from '../request-cap.ts';
import type { FeedDefinition } from '../sources/feed-definition.ts';
import { hasEquivalentFetch } from '../sources/request-settings.ts';
import { checkContentSize, REQUEST_TIMEOUT_MS, type DirectResult } from './fetch-reading.ts';
import type { PollListener } from './poller.ts';
import { ProviderError } from './provider-error.ts';
import { StreamConnection, type StreamValue } from './stream-connection.ts';
import { MIN_RETRY_DELAY_MS, selectSuspects, STALL_RETRY_DELAY_MS, StreamRetry } from './stream-retry.ts';

/** Lets an application subscribe to a list of feeds before the first connection names them. */
const GATHER_DELAY_MS = 20;
/** Another list of feeds takes a new connection: this long after the last one for an added feed, and REMOVAL_DELAY_MS after a feed has left. */
const MIN_CONNECTION_GAP_MS = 1000;
const REMOVAL_DELAY_MS = 10_000;
const MIN_BACKOFF_MS = 500;
const MAX_BACKOFF_MS = 30_000;
/** A connection that has lasted this long ends a backoff. */
const STABLE_MS = 10_000;
/** After this many refusals in a row a connection names one feed, to tell an outage from a feed that the provider does not know. */
const PROBE_REFUSAL_COUNT = 2;
/** How often the feeds are checked for a stall. One is subscribed again each time, which with the pings keeps Binance's limit of 5 messages a second. */
const REVIEW_INTERVAL_MS = 750;
/** A feed whose next value follows within this time shows no failure of one message. */
const ITEM_ERROR_DELAY_MS = 2000;
/** Absorbs the rounding errors in a sum of `BatchFormat.weight`. */
const WEIGHT_TOLERANCE = 1e-9;

export interface StreamContext {
  client: ProviderClient;
  caps: RequestCaps;
  referenceClock: ReferenceClock;
}

/** The streams of each mesh. */
const streamsByClient = new WeakMap<ProviderClient, Set<SharedStream>>();

function getStreams({ client }: StreamContext): Set<SharedStream> {
  const streams = streamsByClient.get(client) ?? new Set();
  streamsByClient.set(client, streams);
  return streams;
}

async function decodeValue<T>(feed: FeedDefinition<T>, value: StreamValue): Promise<DirectResult<T>> {
  checkContentSize(value.reading);
  return { ...value, data: await feed.decode(value.reading.content) };
}

/** `fetchReading` for a stream: reads a connection until it has a value of `feed` that is current. `takeToken` pays for each version after an outdated one, or throws. */
export async function readFirstValue<T>(client: ProviderClient, feed: FeedDefinition<T>, signal: AbortSignal, takeToken?: () => void): Promise<DirectResult<T>> {
  const offsets = await client.measureOffsets();
  let current: StreamValue | undefined;
  let timer: ReturnType<typeof setTimeout> | undefined;
  let versionCount = 0;
  const connection: StreamConnection = new StreamConnection(client, [feed], {
    getOffsets: () => offsets,
    onItemError: (_, error) => connection.close(error),
    onVersion: () => {
      client.requestCount++;
      if (versionCount++ > 0 && !current) takeToken?.();
    },
    onValue: (_, value) => {
      current = value.origin.subscription.isCurrent(offsets, value.receivedAt) ? value : undefined;
      // The rest of the chunk, or of a replay, may have later versions.
      clearTimeout(timer);
      if (current) timer = setTimeout(() => connection.close(), value.origin.subscription.getFinalTime() - performance.now());
    },
  });
  const close = (): void => connection.close(signal.reason);
  signal.throwIfAborted();
  signal.addEventListener('abort', close);
  try {
    const error = await withTimeout('waiting for a current value', REQUEST_TIMEOUT_MS, connection.run());
    if (!current) throw error;
    return await decodeValue(feed, current);
  } finally {
    signal.removeEventListener('abort', close);
    connection.close();
  }
}

/** The feeds that share one connection. It reconnects with a backoff, finds a feed for which the provider refuses it, and requests stalled feeds again. */
class SharedStream {
  private readonly readers = new Set<StreamReader<unknown>>();
  private connection: StreamConnection | undefined;
  private lastConnection: StreamConnection | undefined;
  /** The readers that the connection has named, by index. */
  private members: StreamReader<unknown>[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;
  private readonly reviewTimer = setInterval(() => this.reviewFeeds(), REVIEW_INTERVAL_MS);
  private dueAt = Infinity;
  private cancelWait: (() => void) | undefined;
  private openedAt = -Infinity;
  private failure: ProviderError | undefined;
  private failureCount = 0;
  /** The number of connections in a row that have ended without a value, and for no known feed. */
  private refusalCount = 0;
  private readonly context: StreamContext;

  constructor(context: StreamContext) {
    this.context = context;
    getStreams(context).add(this);
  }

  accepts({ format: { batch }, options }: FeedDefinition): boolean {
    const [first] = this.readers;
    const isSameRequest = batch && first?.feed.format.batch?.key === batch.key && hasEquivalentFetch(options, first.feed.options);
    return isSameRequest === true && (this.readers.size + 1) * (batch?.weight ?? 1) <= 1 + WEIGHT_TOLERANCE;
  }

  add(reader: StreamReader<unknown>): void {
    this.readers.add(reader);
    const { failure } = this;
    // During a backoff the feed waits with the others.
    if (failure && !this.connection) queueMicrotask(() => reader.reportFailure(failure));
    else this.scheduleReplacement();
  }

  remove(reader: StreamReader<unknown>): void {
    this.readers.delete(reader);
    if (this.readers.size > 0) return this.connection && this.schedule(REMOVAL_DELAY_MS);
    getStreams(this.context).delete(this);
    clearTimeout(this.timer);
    clearInterval(this.reviewTimer);
    this.cancelWait?.();
    this.disconnect();
  }

  /** Ends a backoff that network errors caused. The provider's `Retry-After` still holds. */
  handleOnline(): void {
    if (this.connection || this.failure?.kind !== 'failed' || this.failure.retryAfterMs > 0) return;
    this.failureCount = 0;
    this.schedule(Math.random() * 1000);
  }

  private disconnect(): void {
    this.connection?.close();
    this.connection = undefined;
  }

  /** Opens the next connection after `delayMs`, unless one is due sooner. */
  private schedule(delayMs: number): void {
    if (performance.now() + delayMs >= this.dueAt) return;
    clearTimeout(this.timer);
    this.dueAt = performance.now() + delayMs;
    this.timer = setTimeout(() => this.queueConnection(), delayMs);
  }

  private queueConnection(): void {
    const [first] = this.readers;
    if (!first) return;
    this.cancelWait?.();
    // The review schedules it again once a suspect is due.
    if (this.selectMembers().length === 0) return void (this.dueAt = Infinity);
    let isWaiting = true;
    const start = (): void => {
      isWaiting = false;
      void this.connect();
    };
    this.cancelWait = this.context.caps.queuePoll(first.feed, start, performance.now(), (delay) => {
      [isWaiting, this.dueAt] = [false, Infinity];
      this.schedule(Math.ceil(delay.retryAfterMs));
      if (!this.connection) this.reportFailure(delay);
    });
    if (isWaiting && !this.connection) for (const reader of this.readers) reader.reportCap();
  }

  /** Returns the readers of the next connection. Only one that replaces a working connection can tell whether suspects are at fault. */
  private selectMembers(): StreamReader<unknown>[] {
    const readers = [...this.readers];
    const regular = readers.filter(({ retry }) => retry.suspectLimit === 0);
    if (regular.length === 0 || this.connection?.isSettled()) return [...regular, ...selectSuspects(readers)];
    if (this.connection || this.refusalCount < PROBE_REFUSAL_COUNT) return regular;
    return [regular[this.refusalCount % regular.length] as StreamReader<unknown>];
  }

  /** Requests the feeds that the connection lacks, or for which it has stalled. */
  private reviewFeeds(): void {
    const { connection, members } = this;
    const readers = [...this.readers];
    if (this.dueAt < Infinity && !connection) return;
    if (!connection) return void (selectSuspects(readers).length > 0 && this.schedule(0));
    if (!connection.isSettled()) return;
    for (const [index, { retry }] of members.entries()) if (!connection.hasFailed(index)) retry.suspectLimit = 0;
    const missing = readers.filter((reader) => !members.includes(reader));
    // A feed that was ignored for a suspect's sake needs no backoff of its own, because the next connection lacks that suspect.
    const dropsSuspect = !connection.canResubscribe() && members.some(({ retry }) => retry.suspectLimit > 0 && !retry.isDue());
    const isDue = ({ retry }: StreamReader<unknown>, index: number): boolean => retry.isDue() || (dropsSuspect && !connection.hasValue(index) && !connection.hasFailed(index));
    const stalled = members.filter((reader, index) => this.readers.has(reader) && connection.isStalled(index) && isDue(reader, index));
    const [first] = stalled;
    if (first && connection.canResubscribe()) {
      this.resubscribe(connection, first);
    } else if (first) {
      for (const { retry } of stalled) if (retry.suspectLimit === 0 && !dropsSuspect) retry.defer(STALL_RETRY_DELAY_MS);
      this.scheduleReplacement();
    }
    if (missing.some(({ retry }) => retry.suspectLimit === 0 || retry.isDue())) this.scheduleReplacement();
  }

  private scheduleReplacement(): void {
    this.schedule(Math.max(this.openedAt + MIN_CONNECTION_GAP_MS - performance.now(), GATHER_DELAY_MS));
  }

  private resubscribe(connection: StreamConnection, reader: StreamReader<unknown>): void {
    let isSent = false;
    const cancelWait = this.context.caps.queuePoll(reader.feed, () => {
      isSent = true;
      if (reader.retry.suspectLimit === 0) reader.retry.defer(STALL_RETRY_DELAY_MS);
      connection.resubscribe(this.members.indexOf(reader));
    });
    // Without a token, a later review tries again.
    if (!isSent) cancelWait();
  }

  private async connect(): Promise<void> {
    const { client, caps, referenceClock } = this.context;
    const members = this.selectMembers();
    const proven = this.connection?.isSettled() ? this.members.filter(({ retry }) => retry.suspectLimit === 0) : [];
    let isCapped = false;
    if (members.length === 0) return void (this.dueAt = Infinity);
    const connection: StreamConnection = new StreamConnection(client, members.map(({ feed }) => feed), {
      getOffsets: () => referenceClock.getOffsets(),
      getStalled: (index) => (members[index]?.retry.hasStalled() ? members[index].accepted : undefined),
      onItemError: (index, error, isRefusal) => members[index]?.reportItemError(error, isRefusal),
      onValue: (index, value, isNew) => {
        [this.failure, this.refusalCount] = [undefined, 0];
        members[index]?.reportValue(value, isNew);
      },
      onVersion: (index) => {
        client.requestCount++;
        isCapped = true;
        caps.chargeStreamVersion((members[index] as StreamReader<unknown>).feed);
        isCapped = false;
      },
    }, this.lastConnection);
    this.disconnect();
    this.lastConnection = connection;
    [this.connection, this.members, this.dueAt, this.openedAt] = [connection, members, Infinity, performance.now()];
    // A message is dated when it arrives, so the clock must be there before.
    if (members[0]?.feed.format.stream?.hasTimes) await referenceClock.measureOffsets();
    const error = await connection.run();
    for (const { feed } of members) client.retryDelays.add(feed, error);
    if (this.connection !== connection) return;
    const unanswered = members.filter((reader, index) => !connection.hasValue(index) && !proven.includes(reader));
    this.handleFailure(error, isCapped || error.kind === 'throttled' ? [] : unanswered);
  }

  /** Takes in the end of the connection. `unanswered` are the members that may have caused it. */
  private handleFailure(error: ProviderError, unanswered: StreamReader<unknown>[]): void {
    const { members } = this;
    const durationMs = performance.now() - this.openedAt;
    const suspects = durationMs <= STABLE_MS && unanswered.length < members.length ? unanswered : [];
    this.failureCount = durationMs > STABLE_MS || suspects.length > 0 ? 1 : this.failureCount + 1;
    this.refusalCount = durationMs <= STABLE_MS && unanswered.length === members.length ? this.refusalCount + 1 : 0;
    [this.connection, this.dueAt] = [undefined, Infinity];
    const isFinal = error.kind === 'rejected' && suspects.length === 0 && !(error.isDivisible && this.readers.size > 1);
    const backoffMs = isFinal ? MAX_BACKOFF_MS : Math.min(MIN_BACKOFF_MS * 2 ** (this.failureCount - 1), MAX_BACKOFF_MS);
    this.schedule(Math.max(backoffMs, error.retryAfterMs) * (1 + Math.random() / 2));
    members[0]?.listener.onRequestFinished(durationMs, error);
    for (const { retry } of suspects) retry.suspectLimit = Math.ceil(suspects.length / 2);
    if (suspects.length === 0) this.reportFailure(error);
    if (suspects.length !== 1) return;
    suspects[0]?.retry.defer(STALL_RETRY_DELAY_MS);
    suspects[0]?.reportFailure(error);
  }

  private reportFailure(error: ProviderError): void {
    this.failure = error;
    for (const reader of this.readers) reader.reportFailure(error);
  }
}

/** Takes the place of a `Poller` for a feed with a stream. */
export class StreamReader<T> {
  /** Set from when the connection has to wait for a cap until its first value. */
  isCapped = false;
  /** It may be replaced by a definition that differs only in `fetch`. */
  feed: FeedDefinition<T>;
  readonly listener: PollListener<T>;
  readonly retry = new StreamRetry();
  /** The last value that the application could use. */
  accepted: Sample | undefined;
  private readonly stream: SharedStream;
  private isStopped = false;
  /** The latest value that the application has not been offered. */
  private pending: StreamValue | undefined;
  private isDelivering = false;
  /** Set if `pending` has a version that the application has not been offered. */
  private hasNewVersion = false;
  private deliveredAt = -Infinity;
  private sampledAt = -Infinity;
  /** Ends the wait of `deliverPending`, whose value has been replaced. */
  private endWait: (() => void) | undefined;
  private errorTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(context: StreamContext, feed: FeedDefinition<T>, listener: PollListener<T>) {
    this.feed = feed;
    this.listener = listener;
    this.stream = [...getStreams(context)].find((stream) => stream.accepts(feed)) ?? new SharedStream(context);
    this.stream.add(this);
  }

  handleOnline(): void {
    this.stream.handleOnline();
  }

  stop(): void {
    this.isStopped = true;
    clearTimeout(this.errorTimer);
    this.stream.remove(this);
  }

  reportCap(): void {
    this.isCapped = true;
    this.listener.onCapped();
  }

  reportFailure(error: ProviderError): void {
    this.isCapped = false;
    if (!this.isStopped) this.listener.onResult(error);
  }

  reportItemError(error: ProviderError, isRefusal: boolean): void {
    if (isRefusal && this.retry.isDue()) this.retry.defer(MIN_RETRY_DELAY_MS);
    if (isRefusal) this.retry.suspectLimit = 1;
    if (!this.isStopped) this.errorTimer ??= setTimeout(() => this.reportFailure(error), this.deliveredAt + ITEM_ERROR_DELAY_MS - performance.now());
  }

  reportValue(value: StreamValue, isNew: boolean): void {
    const { reading, origin } = value;
    const reportVerdict = (isUsable: boolean): void => {
      origin.reportVerdict(isUsable);
      if (!isUsable) return;
      const sample = toSample(reading);
      // The earlier versions of a replay are no progress.
      if (origin.lag === 0 && this.accepted && !isSameVersion(this.accepted, sample)) this.retry.reset();
      this.accepted = sample;
    };
    clearTimeout(this.errorTimer);
    [this.pending, this.errorTimer, this.isCapped, this.retry.suspectLimit] = [{ ...value, origin: { ...origin, reportVerdict } }, undefined, false, 0];
    this.hasNewVersion ||= isNew;
    this.endWait?.();
    if (!this.isDelivering) void this.deliverPending();
  }

  /** Offers the latest value, one at a time. A sampled feed gets at most one new version per period. */
  private async deliverPending(): Promise<void> {
    const { timing, period, jitter } = this.feed.contract;
    this.isDelivering = true;
    while (this.pending && !this.isStopped) {
      const { readyAt, isPacedReplay } = this.pending.origin.subscription;
      const sampleAt = timing === 'sampled' && this.hasNewVersion && !isPacedReplay ? this.sampledAt + period - jitter : -Infinity;
      const waitMs = Math.max(sampleAt, readyAt) - performance.now();
      if (waitMs >= 1) {
        let timer: ReturnType<typeof setTimeout> | undefined;
        await new Promise<void>((resolve) => (timer = setTimeout((this.endWait = resolve), waitMs)));
        clearTimeout(timer);
        continue;
      }
      const value = this.pending;
      if (this.hasNewVersion) this.sampledAt = Math.max(sampleAt, value.receivedAt);
      [this.pending, this.hasNewVersion, this.deliveredAt] = [undefined, false, performance.now()];
      const outcome = await decodeValue(this.feed, value).catch((error: unknown) => (error instanceof ProviderError ? error : new ProviderError(toError(error).message, 'failed')));
      if (!this.isStopped) this.listener.onResult(outcome);
    }
    this.isDelivering = false;
  }
}
